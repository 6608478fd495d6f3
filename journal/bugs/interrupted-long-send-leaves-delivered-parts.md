# The parts of an interrupted send outlasted the delivery

**Found by** a model tester, on real processes.

**Symptom.** A long send was finished in the next epoch. The poll that delivered it exited with 0, and left the parts of the first seal until another poll.

**Cause.** A visit sends only the acknowledgements of its own address, and closing an epoch released its parts after the visit.

**Fix.** Releasing parts that no running visit acknowledges schedules a deferred visit. Its delay keeps the two seals from being related by their timing. An immediate poll makes it at once.

**Tests.** `long_messages::the_poll_that_delivers_a_later_seal_erases_the_parts_of_the_earlier_one` and
`acknowledges_the_parts_of_an_abandoned_seal_once_its_epoch_is_closed`, which now allows one poll in place of two.

**Cost.** One more deferred visit.
