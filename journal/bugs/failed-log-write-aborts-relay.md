# A failed log write aborted the process

A model tester found that relays whose stderr was a file on a full disk died with SIGABRT, and again at each start.

**Cause.** `tracing-subscriber` reports a failed write with `eprintln!`, which panics. The commands used that macro too.

**Fix.** The report is off, and the `gullwing` crate shadows `eprintln!` with a macro that ignores the error.

**Cost.** Such lines are lost.

**Test.** `commands_work_when_stderr_refuses_writes`.
