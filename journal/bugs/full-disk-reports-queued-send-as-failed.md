# full-disk-reports-queued-send-as-failed

- Found by: a model tester, on real processes.
- Symptom: On a nearly full disk, `send` reported `failed` for a message that was then delivered.
- Cause: The write that withdraws a failed message failed too, and its error was returned like that of a withdrawn message.
- Fix: After an error the result is read from the store, so a message that is still in the outbox is `pending`. A failure of the store withdraws nothing, because the relays may have the message. Cost: none.
- Test: `store::a_send_whose_disk_is_full_at_any_write_fails_only_if_nothing_is_delivered`.
