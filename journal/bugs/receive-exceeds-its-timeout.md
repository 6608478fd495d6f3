# `receive` exceeds its timeout

**Found by** a model tester: with holders that failed during a backlog, the command took twice its timeout.

**Cause.** Two steps restarted the timeout without any progress. A poll did so at the end of a round that had had any response, even if that round had ended by the
timeout. The command did so for its next poll, if the last had delivered anything.

**Fix.** A poll counts from the round's last response, and the command from the last delivery or the end of a privacy wait.

**Cost.** If acknowledgements to dead holders use up the timeout, no time is left for a round with a newer directory. The command then exits with 3, and the next one continues.

**Tests.** `a_full_poll_ends_one_timeout_after_its_holders_have_failed_during_a_backlog` and `incomplete_polls_end_one_timeout_after_the_last_delivery`.
