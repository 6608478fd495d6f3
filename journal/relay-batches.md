# Batches in the relay's event loop

## Problem

The target was 0.4 of the relay CPU of 989ba4b in `rollover.toml`. **Neither these changes nor [the later ones](#cold-caches) reach it.**

A profile of 24 relays at that workload's rates per relay, through a rollover, in percent of the relays' samples:

| Part | Before | With the 25 ms interval, batched sockets and the store's shared commits |
| --- | --- | --- |
| X25519 and Ed25519 | 24 | 23 |
| AES-GCM, hashes and RSA | 6 | 7 |
| Sending, including the receiver's wake-up | 12 | 13 |
| `fdatasync`, file reads and writes | 7 | 6 |
| Other kernel time | 10 | 10 |
| Allocation and copies | 11 | 12 |
| Tokio | 8 | 7 |
| Everything else, no function above 1% | 22 | 22 |

The first four rows are 49% of the old cost, and a different event loop barely changes them. At the rollover every device opens a
channel to each of its storage relays, which costs a key agreement and a signature. A forwarder has about one cell per peer in 25 ms,
so packets are rarely shared.

## Changes

1. Polls wait up to 25 ms instead of 12, and a middle holds their replies for 50 ms. The admission controller no longer counts a
   pause as delay: its target is 30 ms.
2. Sockets use `recvmmsg` and segmentation offload, through `quinn-udp`. A burst now stays in its session instead of moving to TCP.
3. The interval is bounded by the receive buffer that the kernel grants.
4. `handle_batch` takes the time and the events, and reads no socket. Received datagrams share one clock reading, busy sessions
   keep their AES key schedules, and responses are no longer kept for a reset.

The interval starts when an iteration's work ends, unless that took more than a quarter of it. The load generator releases delayed
packets from the relay's thread, so an interval of exactly its 25 ms delay would have doubled that delay.

## Measurements

All are single runs at a load average of 60 to 170, where identical code varied by nearly a factor of two. No change was
measured by itself, and the fourth only in `capacity`.

| Measure | Before | After |
| --- | --- | --- |
| The profiled workload, relay CPU | 64.9 s | 49.8 s, with lagging devices, and undelivered messages after a drain of 8 s: 83 against 1 |
| `capacity`, messages per core-second, alternated | 560, 303 | 587, 409 |
| Empty poll on a new connection, µs | 1,310, 1,095 | 1,115, 1,065 |
| Empty poll, resumed, µs | | 805, 870 |

The `capacity` rows compare two builds without link-time optimization. The released binary gave 639 and 715 µs a few
minutes earlier, beside 381 and 1,210 µs for the new code without it.

## Cold caches

A second study looked for the remaining factor of two, and found about 14%, of which a part is the load generator's.

### Where the time goes

This is 16 s of `rollover.toml` before its rollover, at 22bcc0f without link-time optimization.

| Part | Percent of the relays' samples |
| --- | --- |
| X25519 and Ed25519 | 16, and 33 during the rollover of a smaller network |
| AES-GCM, hashes and RSA | 7 |
| Sending, including the receiver's wake-up | 13 |
| Other kernel time | 19 |
| Tokio, allocation and copies | 16 |
| Everything else | 29 |

Cryptography and the kernel are 55%, or about 0.47 of 989ba4b. So even a core that cost nothing would miss the target.

The next table has the rates per relay and second that `strace` counted after the changes, with 24 relays, 70 sends and about 470 polls a second.

| Role | Wake-ups by input | By a timer | Sends | Reads | Commits |
| --- | --- | --- | --- | --- | --- |
| Recipients' guard and middle | 0 | 36 | 460 | 96 | |
| Senders' guard and middle | 170 | 44 | 240 | 195 | |
| Storage | 58 | 34 | 120 | 64 | 16, and more on another thread |
| Idle | 1.5 | 5 | 2 | 2 | |

A send wakes its guards and middle 12 times. Over all roles, there are about 330 µs of CPU time per voluntary context switch.

Code runs 12 to 20 times slower after a sleep of 10 ms than it does a second time (`experiments/cold-caches`). A wake-up therefore
costs in proportion to the distinct code that it runs. These are medians of 200 on a busy virtual machine. A relay with a core
of its own may keep its caches, which was not measured.

| Operation | Cold, µs | Warm, µs |
| --- | --- | --- |
| AES-GCM with key setup, seal and open of 200 and of 1,350 bytes: AWS-LC | 21 and 28 | 1.0 and 1.4 |
| The same with `ring` | 11 and 12 | 1.0 and 1.5 |
| The same with `aes-gcm` | 12 and 16 | 1.4 and 3.0 |
| Formatting, parsing and maps | 32 | 2.7 |
| The same after a prefetch of each page, which takes 6 µs | 26 | |
| The same after a prefetch of each line of 433 kB, which takes 25 µs | 15 | |

### What was changed

| Change | Gain by itself |
| --- | --- |
| [The emulated delay left the relays](network-emulation.md#the-delay-line) | 0% and 9% in two pairs of 989ba4b. It is no gain of the product |
| AES-GCM comes from `ring` | Its share of the samples fell from 5.2% to 2.4% |
| A relay that only stores reads polls every 40 ms instead of 25 | Not measured. It saves 15 wake-ups a second, and adds at most 15 ms to a poll's round trip |
| Cells are parsed in place in an arena, and queues keep their allocations | Allocation and copies fell from 8.1% to between 6.2% and 6.9%, in different runs |
| Rare sources are polled only when woken, the timer is set only before a wait, lookups use faster hashes, and sockets report no packet metadata | Within the noise |

Unlike AWS-LC, `ring` does not erase a key schedule. A session overwrites those that it keeps on the heap. The others are on the stack.

The new timer exposed an older fault. A datagram without cells did not end the loop's wait, so the answer to a probe, or the segments that a
client's acknowledgement released, waited for the next cell, tick or timer.

### Results

The "after" builds are from shortly before 4d58baa, and include the store's shared commits. Neither side had link-time optimization, and the load average was 140 to 300.

| Measure | 22bcc0f | After | After, without GRO |
| --- | --- | --- | --- |
| A rollover of 24 relays and 20,000 devices, side by side: relay CPU, s | 48.6, 46.6, 51.8 | 41.8, 39.3, 45.2 | |
| Its voluntary context switches, thousands | 151, 90, 144 | 124, 84, 116 | |
| `capacity` with 4,000 mailboxes, alternated: messages per core-second | 556, 536, 487 | 272, 605, 630 | 671, 755, 732 |
| Empty poll on a new connection, µs | 1,100, 1,040, 745 | 855, 875, 730 | 960, 1,525, 560 |
| Empty poll, resumed, µs | 810, 760, 555 | 705, 650, 380 | 720, 1,100, 370 |

The run with 272 hedged 0.86 puts per message, and was not examined further. GRO was turned off with `experiments/no-gro.c`. A fourth pair in the opposite
order gave 708 with it and 545 without, with equal shares for the socket calls, so its effect is below the noise.

The devices lagged by 0.3 to 0.9 s in those rollovers, and every run of every version ended its 12 s drain with undelivered messages. One run of
the new code with a lag of 6 ms and a drain of 60 s had none.

### What did not help

| Attempt | Outcome |
| --- | --- |
| Reading deferred polls in a put's wake-up (`experiments/early-poll-reads.patch`) | Withdrawn before it was run. The answers would tell any poller when a put arrived, and a guard which push is real |
| Linking the 1,816 sampled functions together, with `--symbol-ordering-file` | 19.5 s without and 18.7 s with it in one pair, but X25519's share was the same. So the rest did not get faster |
| Prefetching the code at each wake-up | Not built. The sampled functions have 1.7 MB, which would take longer than it saves |
| Plain counters per batch | Not built. The atomic ones do not appear in the profile |

One wrong guess was that the misses are mostly in the TLB. The prefetch of pages removes a fifth of the penalty, and that of lines
three fifths. The rest may be branch prediction. A [profile-guided build](profile-guided-build.md) shortens the code that runs, but was not measured on this workload.

## Not built

- **A thread without Tokio.** Tokio has 3% to 6% of the samples, and TCP links would then need a wake-up of another thread.
- **`sendmmsg`.** The prototype measured 4.4 µs per packet against 4.6.
- **An interval of 8 ms at busy storage relays.** Their puts already share a commit every 8 ms.
- **Skipping the authorization of an empty fetch** would remove most Ed25519 work. The response time would then tell anyone
  with the address whether the mailbox is empty.
