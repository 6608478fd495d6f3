# Unlisted holders that returned started no repair

A model tester found that a message stayed at two listed fragments for 150 s after three unlisted holders returned while
the validators were down.

**Cause.** The survivors had marked their fragments as spare, and unlisted members are left out of the sums of digests,
so no range was listed.

**Fix.** The appearance of an uncounted member with fragments makes the scan exhaustive.

**Test.** `repairs_when_holders_return_that_the_directory_still_lists_as_inactive`, which failed without the fix.

**Still open.** With this fix alone, the tester's script still found no repair. Real holders restart with a cached
directory that lists them all, so as helpers they see no missing index. Relays would have to fetch the certified
directory from their peers. `repairs_when_unlisted_holders_return_with_an_old_directory` is expected to fail.
