# lost-message-disowns-reused-number

- Found by: a model developer's property test, `convergence`. Not reproduced on real processes.
- Symptom: A restored sender wrote a message with a reused number, and moved. If a later message was lost, the first one went to a stranger for good.
- Cause: Only an unbroken chain of ids vouched for a reused number, and one was required from every proof of the move, also from a later message at another local mailbox.
- Fix: Only the earliest proof counts, and the notice's list of predecessors vouches too. Its entries are salted with the notice's id, because a thief could find another id with the same first 4 bytes.
- Cost: One hash per entry, and 48 more bytes per stored list.
- Test: in `contact_changes`, `a_notice_vouches_for_a_reused_number_whose_successor_is_lost` and `a_later_proof_at_another_local_mailbox_disowns_no_message`, which failed without the fix.
