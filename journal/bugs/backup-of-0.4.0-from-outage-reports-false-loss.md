# Fixed: a backup that 0.4.0 made during an outage reported a false loss

- **Found by:** A tester (a model), on real processes.
- **Symptom:** An issuer of 0.4.0 restarted without a quorum, signed, and was backed up. After the upgrade, the restored backup had every debit but reported 84 lost ones, and `/health` was 503.
- **Cause:** `count_debits_through` read the random run ids of version 3 as start times. 58% of them lie in the future, and counted as runs after the checkpoint.
- **Fix:** Opening an earlier version appends an empty run with start time 0 to the unconfirmed runs, at which the comparison of times stops.
- **Cost:** None. Against the checkpoint of an unknown run, the runs of 0.4.0 count as earlier, so their debits can hide as many lost ones.
- **Test:** `orders_the_unconfirmed_runs_of_a_version_3_file_before_any_unknown_run`.
