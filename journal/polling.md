# How many relays a poll asks

## Problem

Empty polls are most of the network's load: a phone polls 96 times a day and receives 62 messages, many of them in
bursts. Each relay asked costs the middle and that relay two packets each, and on a new channel an X25519 agreement and
a signature check. But `poll_to_delivered` has a p99 target of 1.5 s, the first round on a new connection takes 550 ms,
each later one 250 ms, and 5% of the relays are silent.

## Options

Measured on the scripted network of the client's tests, on simulated time: 60 relays, 3 of them silent from just after
the save and unknown to guards and middles, 1,500 recipients with one message each and no open connection. Only the
count in `Plan::select_scope` differs between the rows.

| Relays asked first | Fetches per empty poll | Request layer | Fetches per message | p50 | p90 | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 3 (chosen) | 3 | 688 B | 5.2 | 550 ms | 880 ms | 1,175 ms |
| 5 | 5 | 1,357 B | 5.2 | 550 ms | 550 ms | 925 ms |
| 6 | 6 | 1,357 B | 6.0 | 550 ms | 550 ms | 925 ms |

Three is n−k+1, the fewest holders of which one must be honest. It saves 40% of the fetches of the commonest operation
for one more round in the tail, which is inside the target. In the first two rows one poll in 1,500 delivered nothing;
three silent holders are expected 0.4 times per row, and the cases were not examined.

## Other decisions

- **Acknowledgements wait until the search for holders ends.** If the first three holders got the tombstone at once,
  anti-entropy could delete the other two fragments before they are fetched, and those relays would never be paid.
- **The client verifies tokens.** The first plan bounded a lying relay by a budget of useless fragments. Any such budget
  also lets a sender hide real messages behind that many one-fragment envelopes at honest relays. With verified tokens,
  each page must advance past a paid token, so paging needs no budget, and a relay cannot invent a pending envelope that
  keeps an epoch open. It costs one RSA verification per envelope.
- **Pending fragments are stored** with the final answers, in one record. Without them a relay with a final answer would
  have to be asked on every poll, and one junk fragment would widen each routine poll to ten relays for a day.
- **Two polls may run at once.** One lock would make a poll wait up to 5 s behind one that awaits a silent relay. No
  lock would fetch a busy mailbox several times over. A second slot opens after 400 ms, and all other waiters merge.
- **Overlapping relays are skipped only if no message is found.** The first version asked them in every full poll, after a
  delay of up to 2 s, which hides nothing among polls that are minutes apart. The second left out up to k−1 of them, holders
  included, which paid 8 of 10 receipts in a 24-relay test with 4 s epochs. With three phases an overlap is rare, and every
  holder is asked (`operator-phases.md`).

## What failed

The first test for a stale directory compared only preference lists, and tolerated n−k differences. It missed put
candidates of a past epoch that had returned while the phone slept, because an epoch with no active relay left to ask
opens no session at all. `keeps_an_epoch_open_while_the_honest_holders_are_inactive` caught it. A poll now plans every
address again when the directory changes under it.

## The tail of a delivery

`poll_to_delivered` on `rollover.toml` had risen from 958 ms at the `baseline` tag to 1,483 ms. I traced every attempt of the
slow polls, in runs with 30,000 to 40,000 devices.

| Cause | Time to delivery | Change |
| --- | --- | --- |
| The first guard's process is stopped: 42 of a sample of 50 polls above 950 ms. Its kernel answers the dial, and a routine poll then waited 460 ms for the handshake. | 1,270 ms | The second and third guards get a hello at intervals of one timeout, and a dial's answer cancels no hello |
| The first two guards | 2,370 ms | The same |
| The guard of an idle link. It was probed only with the first retry. | 1,070 ms over datagrams | A link that was idle for 10 s is probed with the first attempt |
| One of the top three storage relays | 230 ms more | None |
| Batching at the relays | About 50 ms more | None |

With 30,000 devices on an 8-core machine, one run each, the p99 was 1,082 ms after the first change, and 929 ms (p99.9 1,195)
after both. These include the 150 ms that datagrams save, and the schedule lagged by 445 and 173 ms.

**Not built: asking a substitute at once for a storage relay that the guard reports as silent.** The guard would see the extra
cell. By varying its reports it could find the relays of a client's mailbox.
