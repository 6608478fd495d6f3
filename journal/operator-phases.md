# Three operator phases

## Problem

With even and odd operators, today's guards stored yesterday's mailboxes. `gullwing-bench linkability` paired an address
with its recipient in 21.3% of trials, against 15.0% by chance. The client skipped its own guards, but their peers sent
them the tombstone (`linkability.md`). Skipping also had costs: a routine poll missed 43 of 200 messages with two lying
holders, and a skipped holder was not paid. Commit 987f74e is the last with that design.

## Options

| Option | Result |
| --- | --- |
| Delay the tombstone by hours | Deletion must finish within minutes, and a phone can only send during a session that its guard sees. |
| Pick a guard that is not on the mailbox's list | The choice would depend on the mailbox, which leaks its placement group (`onion-routing.md`). |
| Three phases, with guards that change at the rollover | The first plan. In the grace period before a rollover, subscriptions and full polls already ask tomorrow's storage, which is then still the guard. After it, a retried put uses yesterday's guard, which is today's storage. |
| Three phases, with guards that change when the next epoch opens for puts | Chosen. The guards never store an epoch that accepts puts, and the rollover keeps its connections. |
| Nine phases, so that no operator stores two retained epochs | Not built. It would protect a full poll after a week offline, but needs 72 operators and triples the peak load again. |

## Catching up

`deferred-visits.md` describes what replaced this scheme. Commit 8726cf4 is the last with it.

Three open epochs cover all phases, so some guard stores one of them. The first measurement had no gap long enough for
one operator to store two open epochs, and nobody wrote during its outages. The `absent` population does not poll for
almost seven epochs while messages arrive. Success against chance in percent, by coincidence, at 60 relays:

| Client behaviour | Seeds | (a) two addresses | (b) address and recipient |
| --- | --- | --- | --- |
| All epochs at once, each through the guards of its own day | 2 | 81.9 / 1.4 | 51.5 / 10.2 |
| All at once, with overlapping relays asked last (a full poll) | 2 | 66.9 / 1.4 | 23.8 / 9.5 |
| Two epochs per poll, through the third phase | 3 | 2.0 / 1.5 | 14.3 / 10.3 |
| The same, with an older epoch in only one poll of three | 3 | 1.8 / 1.6 | 13.8 / 10.3 |
| Two epochs per poll, and replies through the idle phase | 3 | 2.3 / 1.5 | 13.1 / 10.1 |
| Both | 3 | 2.1 / 1.6 | 10.9 / 10.3 |
| `follow`, with older epochs within 10 minutes | 2 | 1.8 / 1.5 | 7.5 / 6.7 |

The margin of (b) is about 3.4 with three seeds.

- The wrong guess was that the third row's excess came only from the order of the polls. Listing the correct guesses by
  epoch and by time offset showed two causes. For the epochs that the forwarding phase stores, the guard saw the *reply*,
  2 to 30 s after it had served the message. For those of the idle phase, it saw the client's few detours a poll or two
  from its own visit. Each fix removes one, and neither is enough alone.
- Postponing trades against loss: an epoch can expire while the device is offline again. So nothing is postponed within
  two epochs of expiry, or by a device that polls rarely, is online only between gaps, or follows only briefly. A model review
  then found a phone that is online for one hour between two gaps, with four polls. `draw_poll_delay` now averages at
  most three minutes during a catch-up. A device that leaves within minutes, for days, can still lose an old epoch.
- Cover envelopes cancelled what skipping is left. A catch-up collected them from all five holders, its own guard
  included, even for an empty mailbox. A session with an overlapping holder now asks for no cover.
- A full poll must return everything within seconds, and stays linkable. Delays of seconds hide almost nothing
  (`linkability.md`), and leaving out a holder would not pay it.

## What the phases cost and gain

A third of the relays forward and a third store, in place of a half each, so each has 1.5 times the clients on its busy
days. A network of 24 has 8 storage relays per epoch in place of 12. That is too few to replace all five holders, so
`localnet` now starts 36.

The rollover workload with 20,000 devices and 44 messages/s, for 80 s on 12 shared cores, alternately. The last column is
the generator's lag, which shows how busy the machine was.

| Design | Rollover send to saved, p50 / p99 (ms) | Poll to delivered, p99 (ms) | Bytes per device | Undeleted fragments | Lag (ms) |
| --- | --- | --- | --- | --- | --- |
| Three phases | 267 / 573 | 1,167 | 9,285 | 11 | 2 |
| Two phases | 592 / 731 | 1,319 | 10,839 | 1,203 | 33 |
| Three phases | 364 / 713 | 1,396 | 9,574 | 13 | 28 |
| Two phases | 581 / 656 | 1,229 | 10,697 | 1,128 | 14 |

The median falls because a connected sender keeps its guard across the rollover. That reconnection now happens an hour
earlier, without the surge of polls. In one run across that instant, the slowest send took 1,326 ms in the second before
it, then 675, 624 and 571 ms. That run's delivery p99 of 2,355 ms was not investigated.

The p99 figures follow the lag more than the design. The expected return of
`poll_to_delivered` to 958 ms did not show. A likely reason, not isolated: one dead guard is now 1 in 14, not 1 in 20.

## The ratio of receive to send relays

The same workload with 40,000 devices, one run each. CPU is in percent of a core during the rollover window.

| `receive_class_weight` | Receive and send relays per phase | CPU per receive relay | CPU per send relay | CPU seconds of all relays |
| --- | --- | --- | --- | --- |
| 2 | 14 and 6 | 13.2 | 3.1 | 237 |
| 4 | 16 and 4 | 11.4 | 4.2 | 251 |

The default stays 2. A weight of 4 relieves the busiest relays by only 14%, while each send guard would see, and each
failed one would delay, half as many senders again.

## With disjoint send guards off

The figures above had `separates_send_guards` on. The default run at 471d233, with it off, gave the same verdicts: (b) was
10.7 against 10.1 for routine polls (9.8 with it on), and only full polls after a gap were above chance.

## The middle of a reply

Deferred visits keep a reply's guards out of a catch-up, but a model review found that its middle could be a relay that had just
served the message. A send now ranks such middles last for 10 minutes. `linkability` has no guess for this pair, so only a client
test shows the change. The record is in memory, so it does not reach a later `gullwing send`.

## 300 relays, before deferred visits

The largest run had 300 relays and 400 pairs (`--relay-count 300 --pair-count 400
--seed-count 1 --population polling --skip-controls`; 16 CPU minutes for the passive experiment, shortly before commit
af6f080, with disjoint send guards, and with an earlier catch-up that postponed whole epochs).

| Clients, at 300 relays | Two addresses of a mailbox | Address and its recipient | Address and its sender |
| --- | --- | --- | --- |
| Routine polls, with common outages (`polling`) | 0.6 / 0.7 (0.3) | 6.5 / 6.3 (2.7) | 5.0 / 6.6 (3.9) |
| Routine polls after the absence (`absent`) | 0.8 / 0.8 (0.6) | 7.4 / 6.4 (3.0) | 5.8 / 6.4 (3.9) |
