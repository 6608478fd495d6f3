# retirement-erases-during-read-errors

- Found by: a model tester.
- Symptom: A retiring relay erased the only copy of its index while another holder's reads failed and two had lost their state.
- Cause: A quarantined slot leaves the inventory, so its holder looked like an empty member and the envelope looked unrecoverable.
- Fix: The summary says whether the relay may have unreadable fragments of that epoch, and such a member counts as a possible holder. Cost: a permanent bad block can delay a retirement until an unrecoverable envelope expires.
- Test: `retirement::a_retirement_waits_for_a_holder_whose_fragment_is_unreadable`.

A second model tester showed that the retiring relay also ignored its own unreadable slots. It now waits until they are readable or expired
(`a_retiring_relay_waits_for_its_own_unreadable_fragment`). Cost: a permanent bad block delays its exit for up to 9 epochs.
