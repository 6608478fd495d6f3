# move-in-one-group-loses-messages-of-another

- Found by: a model tester, on release 0.4.0.
- Symptom: After a member moved one administrator, the other members' messages to another group were never shown, and their direct messages and confirmations came from strangers (also `moved-member-gets-no-confirmations`).
- Cause: The route that an administrator passed on was accepted only for its own group.
- Fix: A proven route is accepted from any sender, and adopted.
- Cost: None beyond the proof.
- Test: `used_routes::a_route_that_only_the_administrator_was_given_works_for_a_named_member_until_its_retirement`.
