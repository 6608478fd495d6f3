# After an upgrade, a removed contact's delivered messages are `missing`

- **Found by:** A model tester, on real processes.
- **Symptom:** Five messages that were read under 0.3.0 were reported as missing, when the sixth was pending and the seventh arrived.
- **Cause:** That release deleted a removed contact's log. The id of a gap's last message shows that it was delivered, but only the pending successor names that id.
- **Fix:** A legacy gap from number 1 whose last id is unknown is treated like one beside a pending envelope: the sender is told at once, and the user once
  the id is known or the statement has expired. Dropping the report would have hidden a real loss.
- **Cost:** A real loss of that shape is reported later. If neither the successor nor a repeat arrives before the expiry, the false reports remain.
- **Test:** `a_legacy_gap_before_a_pending_message_is_reported_once_that_message_identifies_it`.
