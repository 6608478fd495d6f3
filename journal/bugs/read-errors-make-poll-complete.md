# read-errors-make-poll-complete

- Found by: a model tester.
- Symptom: With two holders down and read errors at three, `receive` exited with 0. 0.2.0 exited with 3.
- Cause: The fix that serves the readable rest of a mailbox ended the page like any other.
- Fix: The last page of a mailbox with a quarantined slot ends with a refusal, after its fragments. A slot that was unreadable at the start is [a bug of its own](unreadable-slots-at-start-look-empty.md).
- Test: `mailbox::a_page_of_a_mailbox_with_an_unreadable_fragment_does_not_end_as_an_answer`.
- Cost: A relay with a quarantined slot no longer counts towards a complete poll of that mailbox.
