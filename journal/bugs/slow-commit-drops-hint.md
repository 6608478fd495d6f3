# A slow commit dropped its hint

**Found by** a model tester, on real processes.

**Symptom.** A message was saved beyond the first three relays while `fdatasync` took 13 s. Routine polls found nothing and reported no failure.

**Cause.** A hint covered the fragments that were younger than the last accepted one. A fragment's age starts at its put, but it is listed only from its commit.

**Fix.** The store records each commit, and the fragment stays in a queue for each of the first n relays until that one accepts the hint. No age is used.

**Cost.** At most 129 keys of 12 bytes per group and unreachable target.

**Test.** `a_fragment_is_hinted_however_long_its_commit_takes`.
