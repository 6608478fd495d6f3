# An outage of the validators makes a client forget its slow clock

- **Found by:** A tester (a model), with the script `validator-outage-forgets-slow-clock`.
- **Symptom:** Its sends after each midnight were `pending`.
- **Cause:** A save overwrote the stored lag with one that was too small by the directory's age.
- **Fix:** The lag falls only as far as the checked time shows.
- **Cost:** None.
- **Test:** `a_save_during_an_outage_of_the_validators_keeps_the_known_lag_of_the_clock`.
