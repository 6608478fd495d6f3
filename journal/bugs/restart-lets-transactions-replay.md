# A restart let a registration or an address change be replayed

- **Found by:** A model tester, by reading. A model developer reproduced it on the ledger's state machine, and found the second case.
- **Symptom:** After `restart-ledger` had cancelled a registration, anyone with its transaction could bond the operator's units again. A lost address change
  could also replace a later one that the restart had kept.
- **Cause:** A registration's only protection was that its id stays in use. Sequences returned to their values in the backup, although the directory did not.
- **Fix:** The restart block raises the next sequence of every relay and issuer to its timestamp, like every other number. `RegisterRelay` has sequence 0, and a
  relay that knows of a restart signs `RegisterAfterRestart`, with that time as its sequence.
- **Cost:** One more action. A cancelled relay registers again only once it has the restart's directory.
- **Tests:** `a_registration_that_a_restart_cancelled_cannot_be_replayed` and `an_address_change_that_a_restart_kept_cannot_be_replayed`.
