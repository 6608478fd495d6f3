# Repeating `admit-issuer` after `restart-ledger` failed

- **Found by:** A model tester, on real processes.
- **Symptom:** The manual says to cast the lost votes again, but this one failed with "the node id belongs to another node".
- **Cause:** A restart keeps a listed issuer, but not the record of its admission.
- **Fix:** After that rejection, the command reports the proposal as decided if certified state has an issuer with exactly that description.
- **Cost:** One query after the rejection.
- **Test:** `a_founded_network_carries_messages_paid_by_its_founding_issuer_and_by_an_admitted_one` votes for a founding issuer, which has no such record either.
