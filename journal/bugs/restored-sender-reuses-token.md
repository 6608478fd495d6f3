# restored-sender-reuses-token

- Found by: a model tester.
- Symptom: A restored client with over 32 spent tokens reused one, which links two envelopes.
- Cause: A send skipped at most 32 tokens of a stock of up to 512.
- Fix: The first reuse refusal replaces the whole stock. Cost: the unspent tokens of that stock, once per process.
- Test: `tokens::a_restored_sender_replaces_its_whole_stock_of_spent_tokens`.
