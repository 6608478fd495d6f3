# A contact that is restored before it has answered a move keeps the former mailbox

- **Found by:** The model-based test of conversations, seeds 1012 and 1084. Not shown on separate processes.
- **Symptom:** Bob fetched Carol's move, and restored an earlier backup. He wrote to her retired mailbox until her weekly repeat, which comes about when that stops receiving.
- **Cause:** During an unacknowledged move, an envelope for the former mailbox caused no announcement, because one was assumed to be waiting.
- **Fix:** It causes one if it is from a restored stream, and was written after the last announcement.
- **Cost:** A contact that has ever been restored can cause a needless announcement, for one token, by writing before it has fetched the move.
- **Test:** `a_contact_that_is_restored_before_it_has_answered_a_move_is_told_again`.
