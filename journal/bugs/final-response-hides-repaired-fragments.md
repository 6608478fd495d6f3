# Repair moved a message to relays that were never asked again

**Found by** a model tester, on real processes.

**Symptom.** One poll missed the restarting holders. They later left, and the repaired message expired.

**Cause.** Final responses accumulated over polls, although they exclude only puts, not repairs.

**Fix.** They count only after a single visit has had enough of them. A migration clears the stored ones. An incomplete poll is therefore repeated in full. Keeping them until the directory changes was rejected, because repair also runs without validators.

**Test.** `possible_holders::finds_fragments_that_were_repaired_at_relays_with_a_final_response`. `no_sequence_of_partial_polls_and_repairs_hides_a_message` has 40 seeds.

**Cost.** An incomplete poll is repeated in full.
