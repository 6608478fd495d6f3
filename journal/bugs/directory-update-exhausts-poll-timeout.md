# A directory update exhausted the timeout of a poll

- Found by: a model developer, with `--tcp-only` at 10 kbit/s.
- Symptom: a new identity's first `receive` exited with 1, "no relay answered", while its guard was sending it the directory. Later runs on real processes, at 6 to 16 kbit/s, did not repeat that. In simulation it repeats once the update takes over 20 s.
- Cause: the responses waited behind the update, whose chunks did not count as progress.
- Fix: until a relay has answered, each chunk restarts the timeout of a `Full` or `Immediate` poll. A second round follows the update.
- Cost: such a poll can last as long as the download. A guard that forwards nothing and serves an endless update prolongs it until a spare guard or the download's timeout ends that.
- Tests: `the_timeout_of_a_poll_restarts_while_a_directory_update_fills_the_link`, `a_poll_times_out_after_its_directory_update_has_stalled`.
