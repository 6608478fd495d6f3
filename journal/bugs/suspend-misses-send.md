# `suspend()` misses a send that is not waiting yet

- **Found by:** A model tester, on real processes.
- **Symptom:** A send that was committing its message on another thread ran for its whole timeout. A file that was checking its tokens left two connections open.
- **Cause:** The interruption was a notification, which only the waiting steps saw.
- **Fix:** It is a token that each call takes at its start, so it ends all later steps too. A call of the bindings that ends after a suspension closes the
  connections again, unless another call has started, because it can dial between two checks.
- **Cost:** None.
- **Test:** `an_interruption_ends_the_send_of_a_call_that_has_not_committed_its_message_yet`, `a_file_that_is_interrupted_during_its_token_check_opens_no_connection`.
