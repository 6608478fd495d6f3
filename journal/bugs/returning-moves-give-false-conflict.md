# returning-moves-give-false-conflict

- Found by: a model tester, on real processes.
- Symptom: Several unfetched moves with a return gave a `conflict` and an outdated link, if the recipient had moved too.
- Cause: The sender repeated its notices at the recipient's new mailbox, which ended the trust in those at the retired one. The end of the backlog selected the earliest proof of each move, and refused the whole path because those were at the retired mailbox.
- Wrong guess: that the later timestamps of the repeats had misordered the path.
- Fix: Unless a competing move exists, a move counts if any of its proofs is in the conversation.
- Cost: One more read per move at the end of a backlog.
- Test: the seeded `contact_changes::returning_moves_that_are_repeated_at_a_second_mailbox_are_no_conflict`. Without the fix, its path of six moves failed in one order of 12.
