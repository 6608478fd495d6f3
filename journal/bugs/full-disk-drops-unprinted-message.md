# full-disk-drops-unprinted-message

- Found by: a model tester.
- Symptom: If the output of `receive` filled the store's disk, no later `receive` printed that message.
- Cause: The event was deleted before its output. Storing it again failed for the same reason as the output.
- Fix: The event is deleted after its output. Meanwhile the length of a locked, sparse file `output-KEY` in the data directory records that the output has started. Resetting that needs no space.
- Cost: two more synchronizations per printed line. A failure leaves an empty file until that event is printed or deleted.
- Test: `output_faults::the_next_receive_prints_a_message_whose_output_failed_while_the_store_was_unwritable`, which failed without the fix.
