# Holes in the slot file stopped expiry on a full disk

A model tester found that about 1,050 expired fragments stayed in a slot file with holes after its disk filled.

**Cause.** The erasure of truncated journal slots extended the file with holes. A put into one then failed every later
commit, and a failed metadata commit skipped the expiry.

**Fix.** Truncation forgets those slots, an allocation tests its slot with a write, and each maintenance step runs
whether or not the previous one failed.

**Cost.** One more write to the page cache for most puts. It was not measured.

**Tests.** `a_truncated_slot_file_does_not_grow_again_with_holes` and
`a_put_into_a_hole_of_a_full_disk_is_refused_and_fails_no_commit`. Both failed without the fix.
