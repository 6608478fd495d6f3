# added-link-after-two-moves-causes-conflict

- Found by: a model tester.
- Symptom: A contact moved from A to B and C. A user who added the link of C and then polled got a false `conflict`.
- Cause: The move from A to B left a former mailbox for one that the contact never had, and was judged without the move from B to C.
- Fix: none yet.
- Test: `conversation_logs::moves_that_lead_to_an_added_link_are_no_conflict`.
