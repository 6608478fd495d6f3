# old-link-mark-never-clears

- Found by: a model tester, on real processes.
- Symptom: After a wrong link was corrected with `--mailbox`, a retirement sent the right one a notice from a mailbox that it never had. `has_unacknowledged_move` then stayed true, as it did for any contact that wrote to only one of two successors.
- Cause: The endpoints of the replaced link stayed in use, and only an envelope at each endpoint cleared the mark.
- Fix: Such an endpoint gets no notice until either side uses it again. `contact add` clears the mark of the endpoints from which replies do not come, once the contact has written to the other.
- Cost: Two bytes per endpoint. If the new link's owner does know the other mailbox and has not used it, it is not told of its retirement.
- Test: in `contact_changes`, `a_retirement_notifies_a_corrected_link_only_of_a_mailbox_that_it_has_used` and `an_exchange_of_links_clears_the_mark_of_a_contact_that_knew_two_mailboxes`, which failed without the fix.
