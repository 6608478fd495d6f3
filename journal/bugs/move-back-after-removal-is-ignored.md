# move-back-after-removal-is-ignored

- Found by: a model tester, on real processes.
- Symptom: After its sender had removed the contact or restored a backup, a move back to an earlier mailbox was neither followed nor reported.
- Cause: The sender counted its moves from 1 again, and the recipient took the low count for a delayed proof.
- Fix: A header states whether its sender still writes from that mailbox. Such a proof is followed if it is later than the departure from that mailbox, and so is one that reuses the count of that departure.
- Rejected: comparing only times. The notice of an earlier move is repeated with a new timestamp, and would undo the return.
- Cost: One flag in the header. It authorizes nothing new, since the holder of the current mailbox can choose any count.
- Test: in `contact_changes`, `a_return_is_followed_after_its_sender_has_lost_its_move_count`, which failed without the fix, and `a_notice_that_is_repeated_in_a_later_epoch_undoes_no_return`.
