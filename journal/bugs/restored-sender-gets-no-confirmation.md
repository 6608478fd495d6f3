# restored-sender-gets-no-confirmation

- Found by: a model tester.
- Symptom: No reply confirmed the messages in a backup that lacked a later message. `restored-sender-never-gets-confirmations` is the same bug.
- Cause: One unknown id voided the checksum of a range, and ranges were never split.
- Fix: A range ends at each fork, and a header fills its padding with the longest prefixes of its ranges.
- Test: `conversation_logs::a_restored_sender_is_confirmed_at_once_or_after_its_next_message`, `conversation_logs::every_arrival_order_gives_the_same_history_reports_and_confirmations`.
- Limit: a header has room for about 130 prefixes, and the recipient cannot know where a backup ends. A sender that has forgotten more must write once first. Confirming without a checksum could be false.
- Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
