# `receive` printed a message and then reported that no relay had answered

**Found by** a model tester, as a lead. It was not reproduced on real processes.

**Cause.** The command repeats an incomplete poll that has delivered a message, and took its exit code from the last poll alone.

**Fix.** It counts the answers of all its polls, and a delivery as an answer, so it exits with 3.

**Test.** `cli::receive::tests::counts_the_answers_of_a_poll_that_delivered_before_the_connection_was_lost`.

**Cost.** None known beyond the shared changes of format in the changelog. Not measured separately.
