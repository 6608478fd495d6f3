# suspended-notice-stays-pending-forever

- Found by: a model tester, on real processes.
- Symptom: A notice that a block had suspended stayed in the outbox if the mailbox that it announced was erased meanwhile. The mailbox that it left could then not be retired.
- Cause: Since [block-discards-pending-move-notice](block-discards-pending-move-notice.md), a notice could outlast its sender's key.
- Fix: An attempt withdraws any control message without that key.
- Cost: One more store read per check of a control message.
- Test: `moves::a_notice_leaves_the_outbox_if_the_mailbox_that_it_announces_is_erased`.
