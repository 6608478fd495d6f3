# withheld-group-message-is-not-reported

- Found by: a model tester.
- Symptom: A message that overtook the update with its sender was neither shown nor reported, and its sender saw `confirmed`.
- Cause: Its header was acknowledged before it was withheld, and only files were reported.
- Fix: Only the transaction that shows or merges a group's message or a file acknowledges it. Until then it is `pending`, and at its expiry `missing`.
- Cost: one more write of the conversation per such message. One that is never shown is repeated like any unconfirmed one.
- Test: `group_delivery::a_message_that_overtakes_the_update_with_its_sender_is_confirmed_only_once_it_is_shown`, `a_message_whose_sender_is_never_listed_is_reported_as_missing`.
