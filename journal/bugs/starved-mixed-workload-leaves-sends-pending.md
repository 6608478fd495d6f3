# Open: sends of the mixed workload stay pending on starved cores

- **Found by:** One full CI run at 6d69e10c, at a load average of 120 to 260.
- **Symptom:** `keeps_the_promises_under_mixed_faults` had 515 of 517 messages saved when the drain ended. All were delivered, without a violation. The two began just after the rollover, and the schedule lag's p99 was 5.2 s.
- **Wrong guess:** That `saved` now waits for a certified time. With two runs on four busy cores, 6d1ad785 also ended with 515 in one of six runs, and 6d69e10c in none of six. Alone on two cores, all six runs of both saved everything.
- **Cause:** Untraced. The slowest sends of three passing runs took 23 to 25 s, which suggests the [wait for a reserved relay](hedged-puts-prevent-repair.md) while a third of the relays are down or late. None of those senders was traced.
- **Fix:** None. The test and its workload are unchanged.
