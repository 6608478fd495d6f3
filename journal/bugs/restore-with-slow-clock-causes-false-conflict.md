# A restore with a slow clock causes a false conflict

- **Found by:** A tester (a model), with the script `restore-with-slow-clock-causes-false-conflict`.
- **Symptom:** The contact saw a `conflict`, and its messages waited.
- **Cause:** The revisions of the restored routes were below those of an earlier restore.
- **Fix:** They are renewed at the first check of the clock, before any seal, if the clock proves to have been wrong, or the check is over 10 minutes later. Renewing them always failed three end-to-end tests, which expect a restored link to stay. The 10 minutes alone failed the script, whose slow clock was raised to a recent directory.
- **Cost:** A link that is printed after such a check has a later revision than one before it. Two restores within 10 minutes can still be misordered.
- **Test:** `a_restore_with_a_slow_clock_outranks_an_earlier_one`.
