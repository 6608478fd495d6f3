# A fast clock made new hints look old

**Found by** a model tester, on real processes.

**Symptom.** A follower did not find a displaced message within 120 s.

**Cause.** The time of a full poll was read before the clock was corrected. The creation time of a mailbox had the same use.

**Fix.** The start is computed from the corrected clock, and is not stored during a correction. The creation time excludes no hint, which can cost a new mailbox one full poll.

**Test.** `possible_holders::a_full_poll_with_a_fast_clock_does_not_hide_later_hints`.
