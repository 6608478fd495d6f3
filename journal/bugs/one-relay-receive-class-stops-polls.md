# Polls failed while the receive class had one relay

**Found by** a model tester, on real processes.

**Symptom.** Every poll exited with 1, although all holders ran.

**Cause.** Only sends had a substitute class.

**Fix.** Polls use the other phase that does not store the epoch, and defer the relays that would have two roles.

**Test.** `possible_holders::polls_through_another_phase_if_the_receive_class_has_one_relay`.

**Cost.** Such polls can wait for deferred relays.
