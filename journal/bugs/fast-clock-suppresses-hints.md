# A fast clock made new hints look old

**Found by** a model tester, on real processes.

**Symptom.** A follower did not find a displaced message within 120 s.

**Cause.** The time of a full poll was read before the clock was corrected. The creation time of a mailbox had the same use.

**Fix.** The start is computed from the corrected clock, and is not stored during a correction. The creation time excludes no hint.

**Cost.** A relay's start counts as a hint. A new mailbox therefore makes one full poll, of 14 relays instead of 3, for each address at which
a polled relay started between the opening of puts and the mailbox's creation. That can be two addresses around a rollover, and no later one.
In `gullwing-bench run` every relay and mailbox is new, so every device pays for both: about 22 fetches and 7 kB.

| `rollover.toml`, medians of three runs on 32 cores | 5404910 | c1dd56f, with other fixes too |
| --- | --- | --- |
| Bytes per device | 9,712 | 16,659 |
| Relay CPU | 224 s | 393 s |
| Poll to delivered, p99 | 971 ms | 1,122 ms |

In a lossy run of 8,000 devices, restoring only the old comparison reduced the fetches from 253,747 to 82,821, and the bytes per device from
22,533 to 15,688. Commit 5404910 had 85,307 and 15,569 (one run each). A phone's day still meets its targets: one `gullwing-bench bandwidth` run
of c1dd56f counted 0.49 MB idle, and 1.25 MB with 62 messages each way.

**Test.** `possible_holders::a_full_poll_with_a_fast_clock_does_not_hide_later_hints`.
