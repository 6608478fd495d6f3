# Identity in the client

[identity-formats.md](identity-formats.md) has the formats. This entry is about what the client does with them. Its tests were written and run by a model.

## Problem

A mailbox's keys were an address, a sender's identity and the authority to name a successor. A thief copies all three, so the client guessed the owner from epochs,
timestamps and the order of arrival, and reverted wrong guesses. `contacts/` grew from 657 to 2,914 lines in one round, twelve tables waited for the end of a poll, and
18 known issues remained. After the owner had completed the documented procedure, a contact's next `send` was still read on the seized phone.

## Decision

Each conversation stores one `PeerState`, the merge of all certificates and routes that it has seen. The merge is a join in a semilattice, so order cannot matter and
nothing is reverted. The log is not part of that state: `select_route` and the attribution ask it when they run. That made "every order of log entries" true by construction.
One function attributes an envelope (`messaging/attribution.rs`), and one decides whether anything may be sealed (`messaging/routes.rs`).

| Part | What it removes by itself |
| --- | --- |
| A certificate in each envelope | Proofs of moves, their chains and sequence numbers in attribution: false conflicts after two moves, full envelopes, backlogs above 130 messages |
| The merge | Reverting, finality, backdated notices, the repetition of moves after a restore |
| The log | Holds of the outbox, the order of epochs, and the dependence on reaching each contact |
| A device key that outlasts the mailbox | Retained keys per contact, and the unblock after an erasure |

None of the options below was built and measured. Each was decided by a counterexample.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Is the state per conversation or per contact? | Routes per conversation, the certificate per contact | All per conversation: while the log is unavailable, a thief writes to another of Alice's mailboxes, gets the name there, and selects the conversation of replies. All per contact: a route that is sent to a tip line visibly redirects the reporter's private identity. |
| Does an envelope's unsigned revision count? | Only to detect two running copies | Holding messages for a higher revision without its route: the thief of the *recipient's* mailbox forges the maximum. |
| The offset of revisions | Per identity, in seconds | Per conversation: a link's revision cannot be ordered against a conversation's, and one identity is recognizable by its id anyway. Minutes: a restore within the minute of a move did not replace it. |
| What is generation 0 after `recovery create`? | The same device as generation 1 | A lower generation: every message that was waiting at the time would become a stranger's. |
| Where does a revoked device write? | To a stranger keyed by its certificate | To a stranger keyed by its identity: a later `contact add` would give its messages the name. |
| Does the default mailbox's successor take the default identity? | Yes, unless either is published | No: after one retirement, the code alone would recover an identity whose link nobody is given any more. |
| A sender without a route | `Contact::link` is optional | Withholding its message: a removed contact's full envelope would never be delivered. |
| A first code's second successor | A conflict that holds messages | Ignoring it: the pinned successor may be the thief's, and the two cases look the same. The price is that a copy of generation 0 can hold messages until a link is added. |
| Which generation does `recover` issue? | The first unrevoked one after an unrevoked one | The one after the lowest that the log lacks: if an interrupted recovery left a hole, that generation is already revoked. |

## Cost

One run each of a test build, on an SQLite store, on a 32-core machine under other load. Times are in milliseconds.

| Contacts | Add one | Remove one | List | `recovery create` | Retire with a successor | `recover`, without the network |
| --- | --- | --- | --- | --- | --- | --- |
| 100 | 1.0 | 8 | 4 | 17 | 19 | 65 |
| 1,000 | 0.6 | 12 | 31 | 100 | 152 | 311 |
| 8,000 | 0.7 | 14 | 207 | 1,051 | 1,319 | 3,019 |

The estimate was a net saving of 1,550 lines, and it was wrong. The code for contacts, mailboxes and incoming envelopes went from about 3,800 lines to about 3,600, of which 650 are the new recovery.
The rules shrank far more than that, because the indexes, pseudonyms, endorsements and moves of earlier releases are new.

## What went wrong

- The first design let anyone attach an endorsement to any link, because it signs only the successor's id. Mallory could have written under Bob's name with equal safety numbers. The route's
  signature now covers the endorsement.
- A stranger's endorsement indexed its generation 0 even if that was revoked, so adding the old link bound the name to the thief's successor. Found by reading; it has a test.
- A thief that had last written to another mailbox kept that conversation selected after the recovery, so replies waited forever. Replies then preferred a conversation with the new route, which [was worse](bugs/recovery-switches-identity-of-replies.md).
- A contact that had lost the route got it again only after a message, and a recovered device sends only an announcement. The test of a backup that lacks the contact's move found it.
- Each moved conversation took the next revision, which told a contact its rank, and made its link differ from the owner's. One operation now uses one revision.
- A poll on an open link opened envelopes before the log was current, so a revoked device had the contact's name. Only the variant of the test without a new connection failed.

## Earlier scripts about moves

Of the 25 reproduction scripts about moves, recovery and tip lines, 17 hold unchanged. The others depend on behaviour that this design replaces. Their replacements are in
`crates/gullwing-client/tests/client`.

| Script | Why it no longer applies | Replacement |
| --- | --- | --- |
| `client/three-moves-split-contact` | It compares links, and a moved contact keeps its identity. All its messages are delivered. | `move_backlogs::five_moves_with_returns_are_followed_in_every_order`, `arrival_order` |
| `client/move-to-known-link-defeats-block` | The same. Reading it showed that a block missed the identity of a replaced link, which is fixed. | `moves::a_shared_mailbox_stays_with_the_contact_that_remains`, `contacts::a_block_covers_the_identity_of_a_replaced_link` |
| `field/retirement-makes-untrusted-mailbox-default` | The successor's link changes to the default identity | `moves::the_successor_of_the_default_mailbox_is_the_default` |
| `validation/thief-suppresses-conflict-report` | Two moves are no longer a conflict: the later wins, and a recovery outranks both | `lost_devices::a_copy_that_moves_is_reported_as_a_move_or_a_conflict_which_a_recovery_ends` |
| `history/former-mailbox-writes-under-contact-name` | Its identity has no code, so the contact sees a conflict, not a move | `lost_devices::the_successors_of_a_device_without_a_code_conflict_until_the_user_adds_a_link`, `a_contact_pins_a_new_recovery_code_and_follows_its_recovery_in_every_order` |
| `field/outbox-overtakes-waiting-move-notice` | The same, so its message waits for `contact add` | The first of those, and `lost_devices::a_message_to_a_revoked_device_waits_for_the_announcement_of_the_next` |
| `client/retirement-omits-contact-of-two-mailboxes` | Its second retirement needs the code that the first has printed | `moves::a_retirement_notifies_a_contact_that_last_wrote_to_another_mailbox`, `recovery::each_mailbox_keeps_its_name_its_settings_and_its_own_identity` |
| `operator/upgrade-reports-second-move-as-conflict` | A second move of format 1 looks like a thief's, and is now always a conflict | `fixtures::waiting_envelopes` |

## Limits that no design removes

- **The first successor.** Before a recovery code exists, owner and thief have the same secrets, so every statement of one can be made by the other. The order of arrival decides the pin, and a conflict reports the rest.
- **A contact's move that the backup lacks.** Any address that the recovered device can compute from the backup, the thief can too. The contact stops writing, and one link reconnects them.
- **Generation 0 and the code alone.** The key of generation 0 and the code are independent random values. A holder of the old link knows only the first, and the new device only the second, so
  it can compute no entry that the holder recognizes. Only a record that the old device leaves in the ledger could relate them, and that would publish an entry per user. Revoking generation 0 at `recovery create` would end all old links.
- **An unread notice of an earlier release.** Such a move changed the identity. The mover's store is the same whether the contact has read the notice or it has expired, and an envelope has one identity, so one of the two
  contacts sees a stranger. A proof from the former identity would help only while its secret is not erased, and would give its thief a move that no revocation ends. One link reconnects them.
- **Simultaneous revocations.** A holder of two links sees both entries. Delaying one leaves that identity to the thief, and hides little.

## Size

The goal was fewer than the 19,273 lines of a67b550, and it is missed: the client and the delivery crate had 22,762 before the last fixes of identities and streams, which added about 450.
A search for functions without a caller, and a reading of the identity, conversation and migration code, found under 100 lines of duplicates and dead code. The migrations alone have 1,800 lines, and the streams 1,600.
