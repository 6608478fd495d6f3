# A lost phone's later message was opened before the notice of the move

**Found by** a model tester, on real processes, in four scenarios.

**Symptom.** The lost phone confirmed a message that its owner never got, was announced under the owner's name by a follower, or prevented the move.

**Cause.** The epochs of a poll are listed in parallel, and each envelope was opened on arrival. A notice that came later corrected only the history entry.

**Fix.** A visit opens no envelope until the visits to the older epochs of its mailbox, in the same round, have committed their listings or ended.
It keeps fetching until it has 1,024 envelopes in memory. Cover waits too.

**Cost.** A slow or lying relay of an older epoch can delay the newer messages of that mailbox, and their acknowledgements, until the older visit ends.

**Second fix.** That order does not hold if the notice's holders are deferred or silent, or if it is in another mailbox. So the notice reverts the effects.
Each confirmation records its mailbox and its time of arrival, and a move reverts those that arrived after it was announced. Until the next complete poll,
a contact's endpoints keep a log of their updates, and a notice that seems to be outside the conversation is judged again without the later ones.
A later message in a conversation that gets no notice now also loses the name within the notice's epoch, which the test of all orders found.
Nothing follows a move that opening in order would not have followed.

**Its cost.** One record per confirmation for the retention period, and with several mailboxes one more write per envelope and per complete poll. A genuine confirmation
that waited beside the notice is reverted too, unless the notice repeats it, as if the notice had been opened first. A thief that backdates its move within the epoch
can now also precede the owner's unfetched messages to another mailbox.

**Rejected.** Keeping the confirmations of messages that the notice's chain vouches for: a thief can `resend` such a message with its own acknowledgements.

**Open.** Until the notice is fetched, the message has the contact's name and its confirmations count. The client's inputs are the same as without a move. It would have to
withhold every contact's message, or its name, while any older address is deferred or silent, although `receive` promises to print what it has before its wait.
Repeating the notice in each epoch does not help either: the owner need not be online in that epoch before the thief.
No protocol can do better: the lost phone has all of its owner's state, so its envelope can be the very one that the owner would have sent, and any other channel for the notice
can be silent too. A client that passes the test therefore gives a genuine message a stranger's name in every incomplete poll. The cost of leaving it open is a wrong name until the notice arrives.

**Tests.** The module `epoch_order`. `a_lost_phone_is_announced_as_a_stranger_before_the_notice_is_fetched` is expected to fail.
