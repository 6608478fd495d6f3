# named-member-keeps-retired-mailbox

- Found by: a model tester, on release 0.4.0.
- Symptom: A member that had named another kept writing to its retired mailbox (also `members-keep-retired-mailbox-of-administrator-move`).
- Cause: The administrator's routes were ignored for named contacts, and the owner did not know that the member had the retired one.
- Fix: The exception is deleted: the highest route counts from any source, and its owner adopts it.
- Cost: Moving the administrator can also move a member that was moved elsewhere before.
- Test: `used_routes::a_route_that_only_the_administrator_was_given_works_for_a_named_member_until_its_retirement`.
