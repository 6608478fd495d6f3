# Failures that are open without a test

Models found each of these. None has a fix, so none has a cost.

- At f8d6914, seed 20072 has `lost` after three of four indexes were destroyed within 18 s, which exceeds n − k. Seed 20003 has `unrepaired`.
  Seeds 20001 and 20290 have `unpaid_claim` by about one bond. They were not run again, but seed 10092 had that symptom, and its cause is
  [fixed](simulator-settlement.md).
- `a_shared_receive_guard_pairs_correspondents_no_better_than_chance` observes send and receive guards together. One run without the send guards found nothing above chance.
- `every_founder_is_replaced_across_settlements_and_the_expiry_of_tokens` failed once on an overloaded machine with "no token key for epoch 10".
  The guess is that `localnet` reported `ready` just before the last founding key expired.
- `a_relay_joins_a_founded_network_goes_silent_moves_and_retires` once saw a vote for a relay that did not listen on its new address. The run kept no log. By reading, its heartbeat
  overtook its change of address, so one validator probed the old address, where it still listened. A vote outlasts a change of address until probes fail. In the test the relay now leaves the old address too.
  Another model found that slightly weaker, so the relay then returns to the old address, and must still get no vote.
- Seed 7213 had `unsaved` with "no guard relay is reachable" on a build before the last fixes of version 0.4.0. It passes at 66b103de, and was not traced.
- Two tests of `recovery` once got exit code 3 for an overdue directory, while four test suites and a build shared the machine. The guess is that the validators stalled for 46 s.
- `delivers_a_pending_send_once_after_a_restart_and_a_rollover` once got exit code 3, "too few relays answered", with its message delivered. A run of 1,000 other processes shared the machine. It then passed 12 of 12 repeats.
- A reduced `churn.toml` with seed 9103 had a send of 40 s and a poll of 33 s at 6d468a6b. With seed 9101 on starved cores, it had 26 `lost` and 83 late deletions, and none with enough CPU time.

## A restarted ledger at a load average of 300

With about 300 runnable tasks on 32 cores, `a_restart_repeats_each_payment_of_the_lost_blocks_once` once timed out while it waited for the restarted validators to be healthy. None
had panicked or logged a cause. Two other tests with short epochs failed in that run, for an expired token key and an incomplete poll. All three passed in the one run on
a less loaded machine, with the same binary.

## Version 0.5.0

- Simulator seed 10057 had `unrepaired`, and the other 449 seeds that ran had no violation. It passes at 6d1ad785 and bc4e7d2f, so it could not be traced.
- A history of real processes with seed 7741 failed five checks on b2938f55. Three came from redemptions that waited in turn for an overloaded issuer, and one
  from a file's chunk; both causes are fixed. One `expired` is untraced, and the history was not run again.
- In 1 of 18 runs of `clock-correction-during-wait-erases-group-messages`, the second `receive` was incomplete, on a loaded machine.
- `saved-file-expires-before-retention` once did not save its file, at a load average of about 120. The guess is that renewals outlasted its epochs of 20 s.
- After the procedure for a lost phone with three mailboxes, a tester's second and third contacts saw a stranger even with the successor's link. It may have given them the wrong link.
- Simulator seed 20031, one of 60, reported `unrepaired` with the changes to relays' links, and passes at 789cc867. Its links work, and two of its three spare relays had tried other indexes, which suggests [the known limit](../limits-of-repair.md).
  At 6d1ad785 those two had full disks. Each failed to log its reservation, still asked the helpers, and so was bound to an index that another relay then rebuilt. The third logged nothing. The seed passes at bc4e7d2f.
- `concurrent-sends-stall-daemon` left 1,578 sends `pending` in one of six runs, at a load average near 100. All were saved within 52 s.
- Seed 3 of the congestion test at 50% load fell from 99% to 89% of its calls. e7134196 restored it, but the commit that lowered it was not found.
- A daemon that repeated explicit polls against rejected ports made about 280 TCP dials in the minute after its directory became stale, at 6d69e10c and 2dde69cc. A tester (a model) saw that once each, with epochs of 20 minutes.

These leads come from reading, and nobody has run them:

- Four members with permanently unreadable slots renew their losses at a joint restart.
