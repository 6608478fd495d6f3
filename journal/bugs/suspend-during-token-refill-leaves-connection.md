# A suspension during a token refill left a connection open

- Found by: a model tester, with the Python bindings.
- Symptom: 5 s after `send` and `suspend`, a socket to a guard was open.
- Cause: an aborted task runs until it next yields. The refill was blinding tokens on another thread, and dialed after the links had been closed. The tasks for the clock and the directory could do the same.
- Fix: every task of a client knows whether a suspension has followed its start, and then gets no link and starts no recovery. That is checked under the lock that closes the links.
- Cost: in the Rust library, a redemption that a suspension interrupts can fail with a network error instead of reconnecting. Its batches are stored, and a send retries.
- Test: `a_refill_that_is_running_during_a_suspension_opens_no_connection`.
