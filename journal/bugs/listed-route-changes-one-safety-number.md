# listed-route-changes-one-safety-number

- Found by: the model-based test.
- Symptom: After a member moved its administrator, a member that had named it had another safety number.
- Cause: Only an envelope tells the owner that its peer has selected the listed route.
- Fix: A member that takes another mailbox of a named contact from a list sends it a control message.
- Cost: A token per such move.
- Test: `used_routes::two_named_members_have_one_safety_number_after_one_has_moved_the_administrator`.
