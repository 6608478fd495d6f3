# read-errors-make-poll-complete

- Found by: a model tester.
- Symptom: With two holders down and read errors at three, `receive` exited with 0. 0.2.0 exited with 3.
- Cause: The fix that serves the readable rest of a mailbox ended the page like any other.
- Fix: The last page of a mailbox with a quarantined slot ends with a refusal, after its fragments. A slot that was unreadable at the start has no known mailbox and counts as lost state: refusing for it would exclude the relay from every poll for good.
- Test: `mailbox::a_page_of_a_mailbox_with_an_unreadable_fragment_does_not_end_as_an_answer`.

A second model tester reproduced that case with a restart. It is open, and `a_page_reports_a_fragment_that_was_unreadable_at_the_start` is
expected to fail. Untried: refuse only for the epochs that were live at the start.
