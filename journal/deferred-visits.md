# Deferring relays, not epochs

## Problem

`gullwing-bench linkability` exited with 1. After a week's absence, a full poll let one operator pair two addresses in 67%
of trials (chance 1.5), and an address with its client in 25% (chance 10). Routine polls avoided that by postponing whole
epochs, for 9 minutes each, so a phone that left early could lose one. `follow` had a third mechanism. Two mailboxes of one
identity were not measured. With overlap avoidance off, a storage relay pairs them in 96% of trials, and a middle in 22%.

The earlier work assumed that a full poll must end within seconds. Nothing requires that.

## Options

| Option | Result |
| --- | --- |
| Postpone whole epochs in full polls too | Not built. At 3,000 relays an overlap is one relay of ten, and would hold back a day's messages. |
| Defer single relays, and the acknowledgements that would reach them | Chosen, for all three kinds of poll. Messages come at once from k other holders. |
| A minimum delay | Not built. It would put the harness's nearest-event attacker below chance, while a better one would look at the known offset. |
| Delays in proportion to the epoch | Not built. A few seconds at 60 s would make the harness's delays differ from a real day's. With the quadratic rule its 16 and 48 minute epochs get the production delay. |

## The delay

Full polls after the absence, at 60 relays with two seeds (`--max-deferral-seconds`). Percent of right guesses by
coincidence. Chance is 1.4 for (a) and 10.0 for (b), and the margin of (b) about 4.

| Longest delay | (a) two addresses | (b) address and recipient |
| --- | --- | --- |
| Before: overlapping relays last, within 250 ms | 67.1 | 24.7 |
| 5 s | 39.1 | 49.3 |
| 1 minute | 7.4 | 27.3 |
| 3 minutes | 3.4 | 17.7 |
| 10 minutes | 1.5 | 12.3 |
| 10 minutes, with the last two fixes below | 1.5 | 10.3 |

A short delay is worse than none for (b), probably because the client now asks guards that it used to skip. Five runs
with 10 minutes, on successive versions, gave 10.3 to 13.9, so a small excess probably remains.

## What failed

| Finding | Cause | After the fix |
| --- | --- | --- |
| (b) 14.2 against 7.2 with pushes | A deferred visit closed all idle links, so a send guard saw its link close just after it had served the address. Replies also kept using the idle phase after a message had come from it. The two were fixed together. | 8.1 |
| A middle paired circuits in 14.2% against 1.4, with drops | Middles were kept apart only when an exchange opened, not in a failover. | 1.9 to 4.0, inside the margin |
| A model review found that a phone could lose its second-oldest epoch | Only the oldest was protected, and the test had been relaxed to match. | Both are completed at once |
| (b) 14.8 against 7.8, with drops, after that fix | One late relay beside two deferred ones triggered the immediate visit, and the spare guard was not deferred. Fixed together. | 7.2 to 9.2 |
| Address and sender: 13.2 against 10.3 | To keep an expiring epoch clear of its guard, others went through the phase that stores the current epoch. That guard then stored the reply. | 9.6 |
| One fragment of 35 was never acknowledged | A pending envelope kept a fragment from a relay that a later poll deferred. | None |

## What remains

- A phone that leaves within the 10 minutes, and stays away for more than two epochs, can lose a message that needed a
  deferred relay. With all five holders up, that takes three overlaps among them: about one address in 100,000 at 3,000
  relays, by calculation, but common at 60.
- A device that ignores `draw_poll_delay` completes only one conflicting address per poll.
- The exceptions that prefer delivery to unlinkability are listed in `docs/threat-model.md`.

## The cost of the harness

A profile is flat: the largest function is X25519 at 5%, and the observer has about as much. One control now reuses the
polling simulation, and the longest runs start first. Three experiments were added, so the default is 38 simulations in
place of 34, of 55 to 110 CPU seconds each on a loaded machine.
