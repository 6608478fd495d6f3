# A restore with a slow clock causes a false conflict

- **Found by:** A tester (a model), with the script `restore-with-slow-clock-causes-false-conflict`.
- **Symptom:** The contact saw a `conflict`, and its messages waited.
- **Cause:** The revisions of the restored routes were below those of an earlier restore.
- **Fix:** They are renewed at the first check of the clock, before any seal, if their time is over 10 minutes from the checked one. Renewing them always failed three end-to-end tests, which expect a restored link to stay.
- **Cost:** A link that is printed after such a check has a later revision than one before it. Two restores within 10 minutes can still be misordered.
- **Test:** `a_restore_with_a_slow_clock_outranks_an_earlier_one`.
