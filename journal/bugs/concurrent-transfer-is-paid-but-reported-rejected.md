# concurrent-transfer-is-paid-but-reported-rejected

Found by a model tester.

- Symptom: about 13 of 48 transfers that started 25 ms apart were paid, but exited with "the ledger rejected the transaction".
- Cause: success was read only from `last_transfer`, which the next transfer replaces, and the resubmission was stale.
- Fix: the transfer goes to every validator at once. If a later one has replaced it, the reports of more than a third prove the
  payment. With fewer reports, the command says that the outcome is unknown.
- Cost: a link to each validator. An exact answer in every case needs a history of transfers in the ledger.
- Test: `reports_no_paid_transfer_as_rejected_when_a_later_one_follows_at_once`.
