# Relays that forward nothing

## Problem

A validator voted for any relay that sent heartbeats and completed a handshake. One that forwarded nothing stayed listed, was paid on its
storage days, and cost each client that had it as a guard about 3 s per send.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| Clients report failed hops | A report is anonymous and free, so anyone can frame anyone. It also names the reporter's guard. |
| Relays probe each other on their sessions | Those are authenticated, so the relay knows that the cell is a probe. |
| Validators count the success rate of random paths | Needs many probes per relay to separate it from its partners, and overload lowers every rate. |
| Validators act as clients, and repeat a failed path with one hop replaced | Chosen. Six failures decide, and what affects a whole class cancels out. |

With a failure probability p on every path, a conclusive trial fails with probability p / (1 + p), which is under a half however bad the
overload is. An hour with a fifth of all requests lost unlisted nobody in the simulator. A `rollover.toml` run that collapsed at a load
average of 188 ended with the 57 relays that its churn leaves.

- An unlisted relay has no clients, so everything that it gets is a probe. It could forward until it is listed again, and repeat. Each
  exclusion is therefore eight times as long as the last.
- The first probe was one request on a new connection. Once clients had tickets, most of their requests looked different, so a probe now
  comes back with its ticket and the same channels. It does so within 5 s, where a phone takes minutes.
- A guard still sees the validator's IP address. Sending probes from relays would not help, because their addresses are public too. Only a
  proxy hides it, and none can be a default.

## Measurement

One run of `workloads/drop-forwarding.toml` at commit 35ebbd7, at a load average of 80 or more on 32 cores. Six of 60 relays stop forwarding.
The run ended with 54 active relays and no violation.

| Minute after the start of the fault | Before | 1 | 4 | 5 | 6 | 7 | 10 | 11 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Send to saved, p99 in ms | under 896 | 3,247 | 3,147 | 1,411 | 1,050 | 1,039 | 1,037 | 1,028 |
| Sends of 896 ms or more | 0.1% | 12.5% | 7.9% | 6.2% | 3.6% | 2.2% | 1.8% | 1.2% |

**The target, a normal p99 within 10 minutes, was missed.** The wrong guess was that unlisting is enough. The likely cause of the rest, not
isolated, is that a phone learns of it only at its next connection, so its first send still goes to the same guard. With a ticket it dials no
spare guard that could report it. The client was later changed to leave an unlisted guard, which this run does not include.
[Later runs](latency-tails.md#relays-that-forward-nothing) found the cause, which was another.
