# misaddressed-sender-causes-false-missing

- Found by: a model tester, on release 0.4.0.
- Symptom: A removed contact that created a recovery code caused `missing` reports of delivered messages.
- Cause: It was keyed as misaddressed under its new id, with an empty conversation.
- Fix: Its proven route is accepted. A sender that is misaddressed keeps the key of its generation 0.
- Cost: None.
- Test: `used_routes::a_sender_without_a_conversation_causes_no_missing_report_by_creating_a_code`.
