# A shared wrong clock saves a message under a future epoch

**Found by** a model tester, on real processes.

**Symptom.** Polls exited with 0 without the message for five epochs.

**Cause.** Without validators, relays use their hosts' clocks, and clients follow their guards.

**Open.** No code was tried. Refusing the correction would stop a device with a slow clock from sending during an outage of the validators. Queueing the message again after a later correction is left to try.

**Test.** `possible_holders::a_wrong_clock_of_all_relays_saves_no_message_under_a_future_epoch`, expected to fail.
