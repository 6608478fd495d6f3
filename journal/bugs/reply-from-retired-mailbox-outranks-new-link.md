# reply-from-retired-mailbox-outranks-new-link

- Found by: a model tester, on release 0.4.0.
- Symptom: After a reply from a retired mailbox, adding the current link had no effect, and saved messages were lost.
- Cause: A new conversation got a new revision, also in a retired mailbox.
- Fix: `issue_route` gives a retired mailbox no new revision, and a retirement renews the routes that it outranks.
- Cost: A link can change at the retirement of another mailbox of its identity.
- Test: `used_routes::the_current_link_outranks_every_route_to_a_retired_mailbox`.
