# The reproduction scripts and an upgrade, after the new identity

The tester is a model that wrote none of the code under test. It ran optimized debug builds on a shared machine with 32 cores, at a load average of 30 to 530.

## Scripts

Of 175 scripts (all but the four about overload and operators), 137 ran, and 117 of those hold unchanged. The first 103 used the CI build of 70a9eaf7, and the others a build
just before 5f59f4e6. **Not run, for lack of time:** all of `ledger` (20), `stress` (6) and `platform` (4), 7 of `storage`,
and `known/staggered-departures-hide-saved-message`.

Four of the 117 hold in a second run. The tester had ended the compiler of three. `peer-reports/idle-metrics-connections-abort-validator` had failed in its setup at a load near 500,
with a validator that was still catching up. It was not compared with the released binary.

| Script that does not hold | Cause | Replacement |
| --- | --- | --- |
| `known/restored-issuer-miscounts-vouchers`, `operator/issuer-restart-hides-lost-debits` | They spend a voucher exactly with 1,067 bytes per envelope, which now holds 1,024 | Both hold with 1,024 |
| `field/backlog-selects-wrong-reply-mailbox` | A published link gets a pseudonym, so its messages are a stranger's | Holds with `contact add --mailbox default`; `replies_from_the_mailbox_last_written_to_after_a_move_and_in_any_arrival_order` |
| `client/former-mailbox-writes-as-contact`, `validation/former-mailbox-writes-as-contact` | Their setup expects a move after a restore without a recovery code, which is now a conflict | Those of `history/former-mailbox-writes-under-contact-name` |
| `validation/known-seed-suppresses-resend` | Its impostor does not compile against the new `ContactLink` and `SealInput` | `moves::another_text_with_the_same_seed_suppresses_no_message` |
| `connectors/bindings-handler-omits-pending-events`, `connectors/short-routine-polls-make-no-progress`, `connectors/suspend-during-list-send-opens-connections` | No result: the tester had not generated the Python bindings, and replaced the binary while the first ran | None |
| `client/three-moves-split-contact`, `client/move-to-known-link-defeats-block`, `client/retirement-omits-contact-of-two-mailboxes`, `field/retirement-makes-untrusted-mailbox-default`, `field/outbox-overtakes-waiting-move-notice`, `history/former-mailbox-writes-under-contact-name`, `validation/thief-suppresses-conflict-report`, `operator/upgrade-reports-second-move-as-conflict` | By design | [identity.md](identity.md#earlier-scripts-about-moves) |
| `known/restored-sender-ignores-missing-report`, `client/restored-sender-gets-no-confirmation`, `known/deferred-holders-let-message-expire` | By design | [streams.md](streams.md#earlier-scripts) |

The failures of the last two rows match what those entries state. The tester did not check that their replacements are as strict.

## An upgrade of real processes

A network and 48 pairs of clients of a67b550 ran 24 scenarios, each with two orders of sends and polls after the upgrade: waiting and pending long messages, one to three moves, returns,
crossing moves, retirements, blocks, lists, published mailboxes, a backup and `recovery create`. The first command of each upgraded client was started three times with a SIGKILL after 0.1 to 1 s,
which does not always hit the migration. The script, which is not kept, compared the listings before and after, and checked each text, name and order, the outbox and the safety numbers.

In two runs no message was lost, altered or printed twice, and the relays ended empty. 45 and then 47 pairs were right. All faults had one cause: a move of an earlier release
changes the identity, and its result depended on which envelope a poll opened first.

| Overtaking envelope | Result | Test in `messaging::accept::tests` |
| --- | --- | --- |
| One with the sender's new recovery code | The contact stayed a stranger | `a_recovery_code_that_is_created_after_a_move_is_pinned_in_every_order` |
| A message to a mailbox from which the recipient had moved its sender | Two conversations, and a history out of order | `crossing_moves_leave_one_conversation_in_every_order` |
| A return to the first mailbox (second run; its fix was not run on processes) | The contact stayed at the intermediate link | `follows_a_return_to_the_first_mailbox_in_every_order` |
| A second move of format 2 (known before) | The same | `follows_three_version_2_moves_in_every_order` |

An early proof is now kept, and applied directly after the move that it continues. Its author could have chosen that order, so a thief gains nothing.

Two limits remain. A contact that was blocked while its mailbox was erased can get no proof, because only a MAC key of the old format is left, and accepting that format after the upgrade
would give a thief its moves back. A contact whose notice expired unread would need an announcement from the former identity too, which is not built. Neither was reproduced on processes.

## Scripts that a held proxy changes

Since version 0.5.0, a message that is queued with `--socks5` waits for a process with that option. Four scripts of `client` use a dead `--socks5` to leave a message
pending: `concurrent-retries-spend-extra-tokens`, `naming-stranger-cancels-pending-reply`, `outbox-flush-causes-false-missing` and `pending-message-goes-to-replaced-link`.
Unchanged, the second fails and the last passes without a check. A model tester replaced the option by `proxy set` before the sends and `proxy clear` directly after them. All four then hold.

## A script that the choice of an identity changes

`privacy/timer-links-two-mailboxes` ends in a harness error. Its owner sets a timer for a stranger as the default identity, the stranger writes to the tip line, and the reply is
refused. The check is right: the owner has written to that name as one identity, and the reply would show that the tip line is the same person. An unnamed member of a group
[has done that](bugs/contact-switches-reply-identity.md). A source that writes only to the tip line is never refused.

A model developer adapted the script. It requires the refusal, runs `contact add NAME LINK --mailbox tips` as the error says, and then checks that the stranger gets only the
reply, from `tips` and without a timer. It holds, also with `--control`. Another model read the adaptation and found it as strict. That choice also names the stranger, which then gets confirmations.

## A script that certified saves break

At 2dde69cc, 56 of the 57 scripts for the worst bugs, clocks and polls hold. `rollover/validator-outage-forgets-slow-clock` gets `pending` after midnight, and expects `saved`. By reading, it advances
every calendar by two hours but not the boot clock, so the certified time stays before midnight, as after a reboot. It is not adapted. On simulated time,
`a_save_during_an_outage_of_the_validators_keeps_the_known_lag_of_the_clock` covers its case and passes.
