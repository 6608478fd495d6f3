# A lost phone's later message was opened before the notice of the move

**Found by** a model tester, on real processes, in four scenarios.

**Symptom.** The lost phone confirmed a message that its owner never got, was announced under the owner's name by a follower, or prevented the move.

**Cause.** The epochs of a poll are listed in parallel, and each envelope was opened on arrival. A notice that came later corrected only the history entry.

**Fix.** A visit opens no envelope until the visits to the older epochs of its mailbox, in the same round, have committed their listings or ended.
It keeps fetching until it has 1,024 envelopes in memory. Cover waits too.

**Cost.** A slow or lying relay of an older epoch can delay the newer messages of that mailbox, and their acknowledgements, until the older visit ends.

**Open.** The order does not hold if the notice's holders are deferred or silent, or if it is in another mailbox. Waiting for a deferred visit would withhold
every message for up to 10 minutes, and waiting for another mailbox would link the two by timing. The remedy left to try is to undo each effect when the notice arrives.
All four scripts of the tester still fail. With their 20 s epochs the poll defers relays, and two use a second mailbox. The other two hold with 90 s epochs and one trial.

**Tests.** `epoch_order::a_notice_is_opened_before_the_envelopes_of_later_epochs`. The other two tests of `epoch_order` are expected to fail.
