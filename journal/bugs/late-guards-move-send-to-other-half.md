# Late guards moved a send to its correspondent's half (partly open)

- Found by: a model, while it examined the known case of failed guards.
- Symptom: on a network with under five operators per half, a send whose handshakes took 2 s dialed guards of the other half, although none had failed. Such a guard can see both directions of a conversation.
- Cause: a guard counted as failed as soon as its hedge was due.
- Fix: a connecting guard of the own half keeps the other half out for half the connection timeout, which is 5 s, or more on a slow network.
- Cost: if every guard of a small half is silent, a send takes about 5 s longer.
- Test: `a_send_keeps_to_its_half_of_a_small_class_whose_guards_are_only_late`.

**What stays open.** An attempt never used the other half. It passed `a_send_keeps_to_its_half_of_a_small_class_whose_guards_have_failed`, and broke two failover tests and two
overload tests. A half can have one or two operators, so faults that a send must tolerate would block it. No rule can have both: a sender does not know which guards
its correspondent can reach, so any guard outside a fixed half may be the correspondent's only one. The same half of another phase is no substitute, because it stores
the neighbouring epoch, and would see both a client and its address.

A second attempt kept to a half only if it has three active operators, so that two failures stay tolerated. It passed that test and broke the same kinds of tests: a send
stayed pending while the three refused it, and one past five silent relays took 61 s.
