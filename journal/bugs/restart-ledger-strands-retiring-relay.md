# A retiring relay never exited after `restart-ledger`

- **Found by:** A model tester, on real processes.
- **Symptom:** If the ledger was lost between a relay's hand-over statement and the next directory, the relay stayed at "the relay is retiring" until it was restarted.
- **Cause:** Once the certified state had the statement, the relay only waited for the directory. The restart had undone the statement.
- **Fix:** The relay checks and repeats the statement until a directory lists it.
- **Cost:** One query per heartbeat interval during that wait.
- **Test:** `repeats_a_hand_over_statement_that_the_ledger_has_lost`.
