# Consent, shared values and reply identities

**Problem.** Confirmations, reports, announcements and groups each had their own rule for writing to a peer unasked, and only the schedulers knew of
unchecked contacts. Testers (models) showed 17 scripts with the results: provoked replies, leaked links, lost timers and linked identities.

## One gate

`resolve_message`, which every seal and every put of a stored seal passes, now calls `messaging/consent.rs`.

| Question | Options | Choice |
| --- | --- | --- |
| The origin of a message | A new field of the outbox record, or `due_at`, which only automatic messages have | `due_at`, so no format changes |
| The end of a membership, whose recipient has no consent | Never tell it; tell it at each request; tell it once | Once per membership, and only of one that the user has chosen. Never would leave a member that the administrator's backup lacks writing to nobody |
| A copy and a queued removal | Send both at once, or hold the copy | The copy's attempt sends the removal first. It drops its own lock for that: an instruction can need the waiting announcement, which would deadlock |
| A blocked member and a new link | A warning; a refusal; per-member routes at the administrator; a hold | A hold with a reason. `recover` must not be refused. Per-member routes would cost no availability, but tell the administrator of the block and change the protocol. They were not built. The hold deadlocked, and [permitted routes](listed-routes.md) have replaced it |
| `mailbox retire --move-to` after a restore | Count it as a request for all contacts, or wait for `contact list` | Wait. The backup may predate the block of the person from whom the user is moving |

The first version tested consent only after the route had resolved. The model-based test then found a confirmation that stayed in the outbox for a revoked and removed member.

## Reply identities

Refusing every reply from an identity that only the contact had selected broke six existing tests of the promise that a reply comes from the identity last
written to. The refusal therefore applies only if the user has chosen another identity for the contact, and one of the two is published or a pseudonym. Between two private
mailboxes, a text that the user sees still selects the identity.

## Shared values

An instruction is deleted at its confirmation, so a hash and its id per value tell whether the value is acknowledged, in transit or due. Hooks in each
command were rejected: the hash has both devices, so a recovery or a replaced link needs none. A restored peer shows itself by its new stream, and an old
disk by a text with another timer. No limit per epoch is needed, because each automatic repeat takes a message of an accepted contact.
