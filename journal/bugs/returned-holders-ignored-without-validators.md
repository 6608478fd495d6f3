# Unlisted holders that returned started no repair

A model tester found that a message stayed at two listed fragments for 150 s after three unlisted holders returned while
the validators were down.

**Cause.** The survivors had marked their fragments as spare, and unlisted members are left out of the sums of digests,
so no range was listed.

**Fix.** The appearance of an uncounted member with fragments makes the scan exhaustive.

**Test.** `repairs_when_holders_return_that_the_directory_still_lists_as_inactive`, which failed without the fix.

**Second cause.** Real holders restart with a cached directory that lists them all, so as helpers they saw no missing index. Their
search for the committee already downloaded the newer directory from other relays, but only the ledger client used it.

**Second fix.** `follow_directory` publishes the newest directory from either source. Searches repeat within 60 s instead of 300 s.

**Test.** `relay_operation::holders_that_return_with_an_old_directory_help_to_repair_without_validators`. It replaces an
expected-to-fail test whose harness had no source of directories. Its first version passed without the fix, probably because
holders that start one by one see each other as missing, so it also checks their directories.

**Cost.** An exhaustive scan for each such member.
