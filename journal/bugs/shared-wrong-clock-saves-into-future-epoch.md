# A shared wrong clock saved a message under a future epoch

**Found by** a model tester, on real processes.

**Symptom.** Polls exited with 0 without the message for five epochs.

**Cause.** Without validators, relays use their hosts' clocks, and clients follow their guards.

**Fix.** The puts are still sent, because the device's clock may be the wrong one. But the message stays pending until the device's clock or a certified
directory shows that its epoch has opened, and is sealed again if the corrected time goes back. A device that shared the wrong clock repeats its messages
when a poll finds that their epoch has not opened.

**Cost.** During an outage of the validators, a device whose clock is in an earlier epoch reports its messages as pending, although they arrive, and spends a
token per envelope and epoch on them. That does not apply if it had the same lag at an earlier save with a current directory.

**Failed attempt.** The first version did not store the acknowledgements of such a message. Each retry repeated the puts, which restarted the send's timeout for ever.

**A wrong conclusion.** That fix still trusted a device that shared the wrong clock, because it seemed unable to tell that from a right clock after five days without validators.
But its boot clock can: a certified timestamp has passed when the device sees it, and so has the time that this clock has measured since.

**Second fix.** Only that lower bound now confirms an epoch, and the device's calendar clock no longer does. It is stored with the boot time, and replaces the stored lag of the clock.

**Its cost.** After a reboot in an outage of the validators, messages are `pending` from the next rollover on, although they arrive, and each is sealed again daily. Files wait. A slow
device that has not rebooted now reports `saved`. A day's first send can wait up to 5 s for the bound, and a poll writes it once per boot.

| Option | Why not |
| --- | --- |
| Report `saved` only for an epoch near the newest certificate | Every outage that spans a rollover makes all sends `pending`. Each message then spends a token a day, while no token can be issued |
| Seal for the certified epoch during an outage | The address stops rotating, and after an outage of over a week the message expires when the validators return |
| Seal for both epochs | Doubles the tokens of every outage, and shows a middle two addresses at once |
| Poll future epochs | Any number may be needed. Tomorrow's storage relays are today's guards |
| Let relays move the fragments | They cannot derive another epoch's address |

**A narrower hole.** The check accepted an epoch from the opening of its puts, an hour before routine polls ask it. It now allows one minute
([the rollover](../rollover-clocks.md)).

**Tests.** Those of `future_epochs`, and `fast_relays_save_no_message_under_an_epoch_that_only_accepts_puts`.
