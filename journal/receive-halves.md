# Receive halves

**Decision: a receive guard carries only the envelopes of its own half, and a message and its reply have opposite halves.**
[The bug](bugs/receive-guard-pairs-correspondents.md) was thought to have no fix, because one poll fetches the messages of all contacts. That assumed one
path per mailbox. With two, each pair of contacts chooses for itself, as it does for [sends](shared-guard.md#send-guards-disjoint-halves).

## What differs from the first design

That design took the half from the token id, and let routine polls alternate between two ranges of ids.

| First design | Built | Why |
| --- | --- | --- |
| The sender picks a token with the right first bit | It repeats the encryption until the first shard's hash has the bit | A wallet can lack such a token, and a send must not wait for the issuer. No stored format changes: an envelope of 0.4.0 has a random half |
| Polls alternate, which doubles the delivery delay | Holders report the other half in one bit, and only then is its guard dialed | An empty poll is unchanged, and one poll still finds every message |
| Each half has its own progress | A fetch with an omitted fragment counts for nothing, and an unfiltered one follows | Completeness, closing and pending envelopes keep resting on one whole listing |

The first guard is still the first of the whole class, so an upgrade keeps it, and its failover is unchanged.

## Results

`gullwing-bench shared-guard` at 60 relays. Each cell is a shared receive guard's right guesses / chance (99.99% margin) in percent, with cover.

| Clients | Before | After |
| --- | --- | --- |
| Pushed | 72 / 13.5 (20), 6 seeds of 8 epochs | 4.2 / 7.0 (8), 2 seeds of 4 epochs |
| Polling | 37 / 15 (11), 18 seeds of an earlier commit | 9.2 / 7.2 (11), 2 seeds of 4 epochs |

Three times as many pairs share a guard, 57% in place of 19%, because each client has two. Cover detection was 0.55 with pushes and 0.58 with polls in those short runs,
against 0.53 with pushes before. They predate the longer second lease. Longer runs and a full `linkability` run were started and not finished; the tests of both pass.

## Cost

| | Before | After |
| --- | --- | --- |
| An empty poll, and any routine poll that asks both days at the rollover | | The same packets and bytes |
| A send | | The same packets, and one more HPKE encryption per envelope on average, which was not timed |
| `bandwidth`, idle: MB; datagrams; connections a day | 0.42; 682; 96 | 0.45; 760; 108 |
| The same with 62 messages each way | 1.19; 2,341; 209 | 1.26; 2,559; 233 |
| An idle follower without cover, MB a day | Under 1.35 | 1.61 |
| Poll to delivered with 1% loss, p99 in the simulator | Under 1.5 s | 1.74 s |

The phone's figures are one seed, from before a poll's cover was limited to 8 envelopes for both halves together.

- A poll waits twice for a silent holder if its message has the second half.
- A follower takes two connections, which halves the followers that fit the guards' `connection_limit`.
- A client shows its IP address to two receive guards per class, and after failures to up to ten in place of five.
- A holder learns one bit per envelope. It is the same for one sender's envelopes of an epoch, so it shows when an address has several senders.

## Failures on the way

- Renewing both leases in every round took an idle follower from 1.37 to 2.61 MB a day, above the target of 2. The second lease now lasts three rounds. Its cover pushes
  then needed a unit of 6 ms, whose grid a guard could have seen, so holders add an offset that depends on the address.
- Two links doubled an evicted follower's dials. After two evictions it takes one.
- A fetch that waited for due cover of the other half withheld a follower's messages for 2 s.
- A poll committed a removed member's message from the first half before the removal from the second. A first fetch now leaves a group's messages to the second,
  if the other half has an envelope. The second guard then sees them too.
- Each half had its own 8 cover envelopes, which doubled the cost of a rare poll.

## What remains

These are from reading the code, and were not measured separately.

- Two conversations of one user at the same time can have opposite halves. A guard then sees one at each end.
- [Undivided fetches](../docs/routing.md#hiding-a-conversation-from-a-guard) show the first guard both halves. So does one round after a failover to the other half.
  The second guard sees what the first fetch has left: parts of an unfinished message, envelopes whose acknowledgements are deferred, and what follows a first page.
- A [hint](../docs/replication.md#hints) has no half, so both guards of a follower see when a sender has used a spare.
- A phone that closes a TCP link after its poll shows the first guard, by that time, whether a second fetch has followed. Cover hides that as it did before.
- A guard that fails a whole poll gets the next one undivided.

## The rollover

`rollover-window.toml --unshared-packets` ran three times per commit, alternately, on a quiet 32-core machine with thin link-time optimization. ca259793 has the halves and all other fixes since 6d1ad785,
so the differences cannot be assigned to one of them. Each run saved and delivered everything, without a violation. No fleet ran.

| Median (range) | 6d1ad785 | ca259793 |
| --- | --- | --- |
| The window's sends, p99 in ms | 424 (424–425) | 424 (424–425) |
| Poll to delivered, p99 in ms | 1,265 (1,220–1,422) | 1,348 (1,280–1,426) |
| Packets in the window, millions | 2.67 (2.67–2.68) | 2.62 (2.62–2.62) |
| Relay CPU in it, s | 163 (162–163) | 165 (159–171) |
| Device CPU in it, s | 194 (192–194) | 203 (193–210) |
| CPU of the whole run, s | 1,173 (1,170–1,181) | 1,208 (1,206–1,247) |
