# The interface between delivery and the client

## Problem

`Client::poll` scheduled the outbox, the outbox read the poll's listings, and the plan of a poll read contacts and conversations. Work on polls
and work on identities touched the same files.

## Decisions

- **A crate, with an `Inbox` trait object.** A type parameter for the client's events would have appeared on every type of a poll. Instead the client
  collects its own report, and a poll returns only what the relays showed.
- **One sink per address fetch.** Events must follow the commit and be dropped with a failed one. A buffer in the inbox would be shared by concurrent fetches.
- **Searches instead of gaps.** The inbox names a mailbox and a time after which every relay must be asked. That one call replaced two that read conversations.
- **The revocation log is confirmed when k fragments have arrived, not beside each fetch.** Asking with each fetch would save a round trip on an
  old connection, but add two packets per 90 s to empty polls, which are most of the load. Cover takes the same path. Neither option was measured.

## What failed

- **Opening epochs oldest first had a second effect.** It decided which past epoch's storage the guards of a reply avoid, because the last delivery won.
  `a_reply_to_messages_from_both_phases_avoids_the_phase_of_the_newer_one` failed once that order was deleted. A round now records its newest epoch.
- **Looking up revocations before a poll** connected to a guard that the plan had not chosen, and preceded the greeting that reveals which are unknown.
- **Two tests of several mailboxes passed by their placement.** With 40 sets of keys, on the code before the new identity, 17 delivered three conversations in another order.
  With a gap in each, 34 polls were incomplete, because the search needed a second deferral. Both are documented behaviour, and the tests now run 20 placements.
