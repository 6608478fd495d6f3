# old-link-decides-conflict-for-thief

- Found by: a model tester, by reading, and confirmed on a local network with a copy of a data directory.
- Symptom: A contact had followed the thief's successor, and then saw the owner's as a conflict. Adding the old link again, as the reason of the held message suggests, ended the conflict for good, and the next message was read by the thief.
- Cause: `contact add` resolved every claim, although it already knew that a link of generation 0 does not vouch for a successor.
- Fix: One condition decides both.
- Test: `lost_devices::the_link_of_generation_0_does_not_decide_a_conflict_of_its_successors`.
- Cost: None.
