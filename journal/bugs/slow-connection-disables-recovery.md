# One slow connection disabled the directory recovery

- Found by: a model tester, in the fix for [slow connections](slow-connections-never-complete.md). No release had it.
- Symptom: after one connection of 21 s, a client whose guards had left failed every default `receive`, also on a fast network.
- Cause: a recovery started after half the stored connection timeout, which outlasted the command. Without a connection that timeout never fell.
- Fix: a recovery starts after 5 s, also if a stored round trip has postponed the next hedge. Its connections also lower the timeout, and with it a send's wait for its own half of the guards.
- Cost: on a network whose connections take over 5 s, operations start recoveries within their dial budget, as in 0.2.0.
- Test: `an_earlier_slow_connection_does_not_postpone_a_recovery`.
