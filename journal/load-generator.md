# The load generator

One program has to run a 14-second smoke test and a 1,000-machine fleet, inject every fault of the workload format
without a test-only path in the product, and be believed when it reports zero violations.

## Decisions

The alternatives were rejected by reasoning, and were not built.

| Problem | Choice | Rejected |
| --- | --- | --- |
| A killed relay must be silent, but the kernel resets a dead process's connections | SIGSTOP at the crash, SIGKILL at the restart. A replacement gets a new port. | Masking the reset in a socket wrapper: the accepting side would need a preamble to know its peer, on every connection. |
| Delay and partitions | The dialing side queues both directions | Kernel traffic control needs root, and cannot tell the devices of one process apart. |
| Setup takes an unknown time, but the genesis fixes the rollover | The calendar stands still until t = 0 | A jump at t = 0 is a fault of its own. |
| 5 million tokens | Each machine signs its own with the issuer's key | One issuer needs 1,600 core-seconds. |
| Conversations make the schedule sequential | Every agent derives all of it and keeps its part. Polls, contacts and offline periods have a stream per device. Deriving all of fleet.toml's messages and polls takes 39 s on a loaded core. | Sending schedules from the coordinator |
| A machine's history dies with it | Records stream to one checker every 2 s | Checking on the recipient's machine |
| An overloaded agent looks like a partitioned one | Only a lost agent is excused automatically. Other faults need the injector's record. | Excusing every gap would hide losses under overload. |

## Mistakes in the harness

- `duplicate_claims` passed without testing anything: the honest claim worker omitted the copies, because they named
  groups of another relay. `failed_claim_count` was 0 instead of 4. The report now counts the effect of probes, second
  receipts and failed claims, and the tests assert on those counts.
- churn.toml once reported 13,534 `invalid_credit`, and 0 in a second run of the same build. The agent read and verified
  one relay's receipts after another, and relays remove receipts at settlement. An instrumented run showed 11,112 receipts
  vanishing 10 s into the 11 s scan. The agent now reads every file first, in 0.3 s.
- The simulator's seed 118 gave a false `late_deletion`: a pending message was delivered and then sealed again. The second
  envelope's deadline now starts at its first qualifying poll.
- `capacity` first reported 90 messages/s. It divided by the time until the last spare fragment was erased, which waits
  for anti-entropy. The rate now ends at the last delivery; the CPU time still ends at the last deletion.

## What a one-core machine carries

Each machine ran 3 relays and its devices through a rollover, on a tunnelled network. Processor speed differs by up to a
factor of 2 between machines. One run per row, with 60 to 120 s of load. The 10-machine rows precede the client's
overload fixes.

| Machines | Devices each | Peak messages/s each | Rollover send to saved p50 / p99, ms | Lag p99, ms | `lost` |
| --- | --- | --- | --- | --- | --- |
| 10 | 1,000 | 2.2 | 585 / 1,026 | 58 | 0 |
| 10 | 500 | 8.7 | 580 / 914 | 1,143 (11 before the drain) | 0 |
| 10 | 2,000 | 4.4 | 1,414 / unfinished | 10,789 | 515 of 2,131 |
| 100 | 800 | 1.7 | 1,640 / unfinished | 9,683 | 188 of 12,166 |
| 100 | 300 | 0.65 | 582 / 1,027 | 5 | 0 |
| 99 | 200 | 4.4 | 479 / 1,048 | 335 | 0 |
| 100, with faults | 300 | 0.65 | 584 / 11,993 | 7 | 0 |

- The fleet's share is 4,000 devices and 8.7 messages/s. With 1,000 devices, three sampled machines were 35 to 74% busy:
  about half in the tunnel and the host's agent, a quarter in the relays and a sixth in the devices.
- The 10-machine result predicted that 800 devices would fit on 100 machines, and that was wrong. Relay CPU per poll,
  all work included, was 4.3 ms with 30 relays, and 6.5 and 9.1 ms with 300 (800 and 300 devices each). Without traffic a
  relay used 0.8% of a core.
- In the saturated rows, `lost` counts messages undelivered at the end. Whether they would have arrived later was not tested.
- The faults were a power loss with a restart, 5 machines partitioned for 25 s across the rollover, a 15 s pause and a
  destroyed machine. 7,101 of 7,218 messages were saved (134 had their sender on a failed machine), 6,958 delivered, 149
  pending and 33,163 fragments credited. The p99 includes the senders inside the partition.

`scaling.md` has the later runs, on up to 1,000 machines.

## steady.toml on a contended machine

With other jobs on the machine (load average 24 to 84), all 119,777 messages were saved and delivered. In an earlier
run, which ended at a load average of 145, saves stopped for a minute (about 700 in 60 s) while 700 messages a second
were still delivered, and the run ended with 74,147 saved and 1 `lost`. Fragments were stored, but their senders did not
get five acknowledgements. The cause is not established: late acknowledgements and a slow shared disk both fit.

## Sends before polls

In the fleet run, 93% of the slow sends came from machines whose devices lagged. Thousands of phones shared one thread and one FIFO run queue, so a send waited behind
other phones' polls at each of its steps. I confined 8,000 devices and the services to one core, about half of what their rollover of 30 s needs. One run each, on a busy machine:

| Variant | Send p50 / p99, ms | Poll to delivered p50 / p99, s | Lag p99 of sends, ms | Violations |
| --- | --- | --- | --- | --- |
| One thread, as before | 9,208 / 16,826 | 9.4 / 18.6 | 1,441 | 4 |
| A limit on concurrent polls | 726 / 1,243 | 10.6 / 15.3 | 260 | 0 |
| A thread for sends | 454 / 657 | 15.3 / 24.9 | 39 | 54 |
| Both | 459 / 688 | 14.5 / unfinished | 36 | 329 |
| **Both, and polls in batches** (`device-cpu.md`) | 453 / 634 | 12.8 / 16.8 | 36 | 1 |

Without overload that build's sends took 430 / 590 ms. The second thread gives the sends to the kernel's scheduler, which prefers a thread that mostly sleeps. The limit is
still needed, because responses that wait in a long queue cause retries. I kept only the violations' sum; the drain of 20 s began with up to 20 s of polls still waiting.

Three changes followed those runs:

- A device's waiting polls were each executed, although the client merges overlapping ones. They are now merged before they start.
- The limit first followed the wall-clock delay of the run queue. At a load average of 130, three fault tests then failed with lags of 5 to 11 s. Their sends took 3 s too, so the
  limit may not have been the cause, but fewer polls cannot shorten a wait for other processes. It now follows the thread's CPU time. Two of them failed again at a load average of
  150 to 230, in which the device process got 6 s of CPU time and needs 11. So did one of three runs of `faults/mixed.toml` near 100, with a lag of 4 s. In the other two, the
  earlier generator ran beside it: neither had a violation, and the lag's p99 was 574 and 735 ms against 366 and 447.
- Each process had a consecutive range of devices, so the third that returns in `return-from-shutdown.toml` loaded two of six. Processes now take turns.
