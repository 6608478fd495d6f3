# replies-reveal-fetch-times-to-stranger

- Found by: a model tester, on release 0.4.0.
- Symptom: The link in a reply showed when its question had been fetched.
- Cause: Each new conversation took the current time as its revision.
- Fix: All conversations of a mailbox share the highest route, and a new one takes no time.
- Cost: None.
- Test: `used_routes::the_revision_of_a_reply_does_not_show_when_its_question_was_fetched`.
