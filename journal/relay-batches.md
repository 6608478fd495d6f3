# Batches in the relay's event loop

## Problem

The target was 0.4 of the relay CPU of 989ba4b in `rollover.toml`. **These changes do not reach it.**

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

## Not built

- **An arena for cells, and a thread without Tokio.** Allocation, copies and Tokio together are 19%, of which the mailbox service,
  replication and the emulated network have a part.
- **`sendmmsg`.** The prototype measured 4.4 µs per packet against 4.6.
- **An interval of 8 ms at busy storage relays.** Their puts already share a commit every 8 ms.
- **Skipping the authorization of an empty fetch** would remove most Ed25519 work. The response time would then tell anyone
  with the address whether the mailbox is empty.
