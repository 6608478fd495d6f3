# After a mass departure, a recipient got nothing from running holders

**Found by** a model tester, with the load generator.

**Symptom.** 2 of 7 load runs reported `lost`.

**Cause.** In the one case that was traced in full, three holders of an earlier message were destroyed between its fetch and its acknowledgement. Two polls then repeated those acknowledgements, which they may do until their 30 s timeout, and held both slots of the poll gate, so no later poll sent a fetch. The ordinary traces omit operations that have not ended. Dead guards and middles were a wrong first guess.

**Fix.** A poll that only waits for acknowledgements, and has had no response for 2 s, ends when it blocks another poll, which takes them over.

**Test.** `acknowledgements::polls_that_only_repeat_acknowledgements_do_not_block_the_next_poll`.

**Reruns.** The workload ran 18 times with 15 seeds, on 32 cores that other work kept at a load of 45 to 540. The generator is overloaded above a `schedule_lag_p99_ms` of 50, which all but two runs exceeded.

| Schedule lag | Runs | Runs with `lost` | `lost` per run |
| --- | --- | --- | --- |
| 14 to 362 ms | 8 | 0 | |
| 371 to 498 ms | 4 | 2 | 7, 11 |
| 677 to 1,796 ms | 6 | 6 | 145 to 1,159 |

Eight more runs polled for 50 s longer. At a lag of 1.3 to 1.7 s, four had no `lost`, among them three seeds that had had it, and one had 2. At 3.4 to 7.2 s, three had 1, 13 and 913.
No run had a `false_complete`. So most of these messages were late.

Four recipients of the last three runs were traced. After the saves, none of their polls got an answer that listed the message, and all were incomplete. The last polls of each dialed
destroyed guards, seconds apart, and timed out or were refused by an overloaded guard. The hedge of a dial grew with the device's scheduling delay, while its 10 s timeout did not, which probably explains that.
`transports::a_busy_device_leaves_two_failed_guards` showed it for a device that is suspended between polls. Without the suspension, that scripted device gets past three
failed guards, so the traced recipients also needed the overload. That is [fixed](busy-device-keeps-failed-guards.md).

At 8f0da34, on a machine with spare cores, seeds 312 to 318 had a lag below 3 ms and no violation in 56,402 saved messages.

**Not shown.** That the remaining messages of the overloaded runs arrive once the starvation ends. Their other losses were not traced.
A poll that waits for silent storage relays, not for acknowledgements, also keeps its slot of the poll gate.

**Cost.** None known beyond the shared changes of format in the changelog. Not measured separately.
