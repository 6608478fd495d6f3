# restart-ledger-undoes-retirement

Found by a model tester, at 949caa0. After a restart from before a relay's retirement, the relay was `inactive` and its bond never returned.
The restart block imported the relay's directory entry, but only a running relay submits its retirement.

An imported entry that shows a completed hand-over now retires the relay. A retirement under 0.2.0 left no such mark, so that relay must run
once more. Test: `a_restart_keeps_a_completed_retirement_and_returns_the_bond`.

A second tester found a variant: a relay that was never listed has no directory entry, so nothing that survives shows its retirement. The same
holds for a relay whose entry has expired.

- **Fix:** The restart block takes each retirement from the validators' [certified credits](restart-ledger-loses-payments.md). If there are none,
  as after a loss under 0.2.0, it cancels each registration without an entry, returns its bond and leaves its id free. Such a relay has no placement
  and no unsettled receipt, and registers again if it runs. No released version has a restart block, so stored blocks replay as before.
- **Rejected:** Listing a retired relay with an empty active period. Every client would have to tell that from a departure.
- **Cost:** That of the credits. Without them, an unlisted relay that has not retired registers again under the current limits, and its report loses its past claims. A restart
  that has no directory cancels nothing.
- **Tests:** `a_restart_keeps_the_retirement_of_a_relay_that_was_never_listed`, `a_restart_with_credits_keeps_an_unlisted_registration`,
  `a_restart_returns_the_bond_of_a_retired_relay_that_was_never_listed`, `a_restart_returns_the_bond_of_a_retired_relay_whose_entry_has_expired`
  and `an_unlisted_relay_registers_again_after_a_restart_without_another_grant`.
- **Open:** Without credits, nothing shows the retirement, so the relay is unregistered instead of `retired`.
  `a_restart_without_credits_keeps_the_retirement_of_an_unlisted_relay` is expected to fail.
