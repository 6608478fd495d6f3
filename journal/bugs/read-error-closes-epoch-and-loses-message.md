# A read error closed an epoch and lost its message

**Found by** a model tester, on real processes.

**Symptom.** Two holders left, two were down for 30 s and the fifth had read errors. The recipient polled meanwhile, and never got the message.

**Cause.** A [false confirmation](unreadable-holder-makes-poll-complete.md), and then the [closing rule](closed-epoch-loses-message-of-returned-holders.md).

**Fix.** Those of both causes.

**Cost.** See [absent holders](../absent-holders.md).

**Test.** Theirs, and `seeds_in_which_all_holders_fail_together_keep_every_promise`.
