# An interrupted catch-up lets messages expire

**Found by** a model tester, on real processes.

**Symptom.** 17 of 20 messages expired after polls that were interrupted at their wait, with exit code 3.

**Cause.** The relays that several epochs share are asked after a random delay.

**Failed attempt.** The assignment gave each address k of its first relays, the least contested ones, before any address got the rest.
These are the messages that 20 identities had when their full poll began to wait, with one message a day:

| Relays per phase | Days offline | Before | With the attempt |
| --- | --- | --- | --- |
| 8 | 3 | 19 of 60 | 33 |
| 8 | 4 | 17 of 80 | 36 |
| 8 | 7 | 45 of 140 | 45 |
| 20 | 3 | 46 of 60 | 47 |
| 20 | 4 | 45 of 80 | 56 |
| 20 | 7 | 50 of 140 | 54 |

All 120 polls still had to wait for messages. The first address also lost two of its holders to later ones, so that its deletions waited too. The change was dropped.

**A second attempt** uses a maximum matching, and [delivers more](immediate-poll-links-addresses.md) before the wait. In one run of the tester's script, 5 of 20 messages then expired.

**Why no assignment works.** Epochs three apart share a phase, and can have the same five holders. Each needs three of them, so one relay must be asked about both.
Asking it at once links the two addresses, and asking it later needs the device. Privacy and exit code 3 therefore stay.

**Tests.** `possible_holders::a_catch_up_that_is_interrupted_at_its_wait_delivers_every_message`, expected to fail.
`catch_up::reports_each_message_that_an_interrupted_catch_up_saw_as_missing_after_its_expiry` passes.

**Cost.** None: the bug is open.
