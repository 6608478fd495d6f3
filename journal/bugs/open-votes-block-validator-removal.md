# One validator's open votes prevented its removal

- **Found by:** A model tester, at 5404910.
- **Symptom:** After 3,400 `set-mirrors` votes, `ledger committee`, `validator remove` and `validator reshare` failed.
- **Cause:** Open votes were limited in number only, and their report exceeded a response.
- **Fix:** Each validator has an equal part of 2 MiB, and its oldest votes lapse. This runs after every block of `Rules::V3`, so it also repairs a stored ledger.
- **Cost:** In a committee of 64, a validator keeps about 270 open grants.
- **Test:** `one_validators_open_votes_neither_fill_the_report_nor_displace_those_of_others`, whose report had 9.2 MB without the fix.
