# restart-ledger-undoes-retirement

Found by a model tester, at 949caa0. After a restart from before a relay's retirement, the relay was `inactive` and its bond never returned.
The restart block imported the relay's directory entry, but only a running relay submits its retirement.

An imported entry that shows a completed hand-over now retires the relay. A retirement under 0.2.0 left no such mark, so that relay must run
once more. Test: `a_restart_keeps_a_completed_retirement_and_returns_the_bond`.

Open variant, from a second tester: a relay that was never listed has no directory entry, so nothing that survives shows its retirement. It must
run once more. Expected-to-fail test: `a_restart_keeps_the_retirement_of_a_relay_that_was_never_listed`.
