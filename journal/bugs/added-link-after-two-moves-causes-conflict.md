# added-link-after-two-moves-causes-conflict

- Found by: a model tester.
- Symptom: A contact moved from A to B and C. A user who added the link of C and then polled got a false `conflict`.
- Cause: The move from A to B left a former mailbox for one that the contact never had, and was judged without the move from B to C.
- Fix: A move from a replaced link is judged at the end of the backlog. It is no conflict if proofs with increasing move counts lead on to a later mailbox of the contact.
- Cost: a real conflict at a replaced link is reported only after a complete poll, or up to about 2 minutes later at a client that follows. Messages go to the added link meanwhile. What B wrote keeps a stranger's name, because the user vouched only for C.
- Test: `conversation_logs::moves_that_lead_to_an_added_link_are_no_conflict`.
