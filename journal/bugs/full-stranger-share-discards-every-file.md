# A full share discarded a part of each of a stranger's files

- **Found by:** A model tester, at f4fde224.
- **Symptom:** Of six files of which five fit, none arrived.
- **Cause:** Each chunk was admitted by itself, in random order.
- **Fix:** Past the share, the stranger's longest incomplete file is refused whole. The share is rounded up to whole chunks, so five files of 10 MiB fit.
- **Cost:** A refused file needs a `resend` of all its chunks.
- **Test:** `the_files_that_fit_the_share_arrive_in_any_order_and_the_others_leave_nothing`.
