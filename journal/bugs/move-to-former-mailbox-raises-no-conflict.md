# move-to-former-mailbox-raises-no-conflict

- Found by: a model developer. Not reproduced on real processes.
- Symptom: After its owner's move, a lost phone moved to one of the contact's earlier mailboxes, and no `conflict` was reported. It got neither the name nor the link.
- Cause: Every proof from a former mailbox to one that the contact had had was taken for a repeated notice.
- Fix: A departure records its target. A later proof with another target is a `conflict` at the end of the backlog, if its count exceeds that with which the contact left that target.
- Cost: 33 bytes per departure.
- Test: `conversation_logs::a_lost_phone_that_moves_to_a_former_mailbox_is_a_conflict`, and `arrival_order::check_competing_moves` without its exemption.
- Open: a copy from before the owner left the target has a lower count. Its notice can equal the owner's own, which is repeated with a new timestamp until it is acknowledged, so reporting it would give false conflicts. `an_old_copy_that_moves_to_a_mailbox_which_its_owner_has_since_left_is_a_conflict` is expected to fail.
- No fix is possible: an id per move would identify the owner's repeats, but the procedure for a lost phone makes a restored backup send exactly the old copy's notice. `contact_changes::the_lost_phone_procedure_repeats_two_moves_without_a_conflict` requires no `conflict` for it.
