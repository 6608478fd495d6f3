# added-link-detaches-moved-contact

- Found by: a model tester, on release 0.4.0.
- Symptom: After a moved contact added a later link, the safety numbers differed, and the next retirement omitted it.
- Cause: The link outranked the conversation's route, which the owner did not notice.
- Fix: The conversation adopts a higher proven route. A retirement also tells the contacts that may have added its link.
- Cost: A token per such contact.
- Test: `used_routes::a_contact_that_has_added_a_later_link_follows_its_retirement`.
