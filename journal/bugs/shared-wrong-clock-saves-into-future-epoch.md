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

**Open.** A device that shared the wrong clock reports `saved`, and the message is late until that device polls again. Its move notices are not repeated.

**Tests.** Those of `future_epochs`. `a_poll_finds_a_message_whose_sender_shared_the_wrong_clock_and_stays_offline` is expected to fail.
