# A claim before the first start lost the time of the upgrade

**Found by** a model tester, on real processes.

**Symptom.** `receive` exited with 3 until expiry, after departures that 0.2.0 had repaired.

**Cause.** Opening the store raised its version at once, but recorded the upgrade only in memory.

**Fix.** `repair-times` records the upgrade before the version is raised.

**Cost.** On a full disk, the version is raised only at a later start.

**Test.** `only_the_first_start_after_an_upgrade_assumes_earlier_repairs`.
