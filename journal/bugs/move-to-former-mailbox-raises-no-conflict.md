# move-to-former-mailbox-raises-no-conflict

- Found by: a model developer. Not reproduced on real processes.
- Symptom: After its owner's move, a lost phone moves to one of the contact's earlier mailboxes, and no `conflict` is reported. The link stays the owner's, and the phone's messages have a stranger's name.
- Cause: `MoveProof::apply` takes every proof from a former mailbox to one that the contact has had for a repeated notice.
- Open: no fix was tried. It must tell that proof from the owner's repeated, late or overtaking ones. Only the last move from each mailbox outlasts a backlog, and a restored backup reuses move counts, so a simple comparison risks false conflicts.
- Test: `conversation_logs::a_lost_phone_that_moves_to_a_former_mailbox_is_a_conflict` is expected to fail. `arrival_order::check_competing_moves` exempts this case from its check for a `conflict`; a fix must remove that exemption.
- Cost: None: the bug is open.
