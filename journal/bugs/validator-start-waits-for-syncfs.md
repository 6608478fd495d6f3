# A validator seemed to hang while it replayed its blocks

- **Found by:** A model tester, in 1 of 910 starts, on a machine that other work saturated. `/health` said "replaying the stored blocks" for the 30 s until
  the tester gave up, while the other validators kept their block rate. That start lacked one of two copies of marshal's metadata.
- **Wrong guesses:** A race between the replay height and marshal's reports: by reading, marshal dispatches every contiguous block, and any later finalization releases its
  barrier. A deadlock of the ledger's fair lock: no task reads it twice. The missing file: 774 starts with and without it did not hang.
- **Likely cause:** commonware's runner calls `syncfs` before any task runs. That waits for every program's cached writes on the file system, which the running validators'
  `fsync` calls do not. `has_replayed` was false meanwhile.
- **Evidence:** With `strace -e inject=syncfs:delay_enter=12000000`, the binary of a67b550 gave that same answer after 8 s, and went on by itself after the delay. The original run has no trace, so this shows
  a sufficient cause, and reading found no other.
- **Fix:** The call stays: a vote that is read from the page cache must be durable before it is repeated. `/health` now names the wait, and the guide advises a separate file system.
- **Test:** `reports_a_wait_for_its_file_system_and_no_replay` holds the lock that precedes that call.
