# Check of the tests that changed with identities and complete polls

A fault test that is wrong may be replaced only by one as strict, and someone other than its author must check that. The checker here is a model that wrote none of the changes.
It compared the test names and bodies of a67b550 with today's, read the diffs, and ran an old scenario on the new code wherever a replacement looked weaker. Nobody has checked
its own additions. Of 1,539 test names, 105 were gone and 123 had another body.

## What the replacements had hidden

| Lost scenario | Result on the new code | Now |
| --- | --- | --- |
| A follower starts with a pending message, while an announcement waits in its second mailbox | The message went to the old mailbox. While the validators are down, that is the lost phone | Fixed: the follower polls first again. `crossed_moves.rs` |
| Repair is blocked, one member falsely lists an index, and all holders leave apart. Stranding reports covered that | Every departure was confirmed, which allows a false exit code 0 | Fixed for one liar, with `a_false_listing_confirms_no_later_departure_while_repair_is_blocked`. [Complete polls](complete-polls.md) has the remaining bound |
| Forged senders, keys of low order and invalid parts in the formats 1 to 3, which anyone can still seal | All rejected, but the decoder had no negative test | `envelope/legacy.rs` |
| A sender's data directory is rolled back. Most tests had changed to a restore, which starts a new stream | No false confirmation, false report or loss. Confirmations are slower, and the order is worse | `rollbacks.rs` |
| A thief uses a number from before a move of format 2. The test's thief had changed to the next number | It gets the name | A known issue, with an expected-to-fail test |
| The deleted unit tests of the migration, a real gap after a recovery, and six scenarios of crossed moves | All hold | `waiting_envelopes.rs`, `contacts.rs`, `crossed_moves.rs` |

## Checkers

| Change | Verdict |
| --- | --- |
| The excuse for the outbox hold | Gone. `unsaved`, the scenarios and the existing workloads are those of a67b550 |
| `late_deletion` after a rollback needs every part of the seal | Right, and now has a unit test. It also excuses such a part after its epoch has closed, which only `acknowledges_the_parts_of_an_abandoned_seal_once_its_epoch_is_closed` checks |
| `unrepaired` counts members that hold another envelope of the token | Stricter |
| The repair deadline starts at k honest indexes | Right, but it sampled twice, and so allowed up to 180 s. It now allows 90 to 100 s. An envelope that is read before its deadline is not checked, as before |
| The recorder ignores saves of control messages | Right. A scenario's message whose save it ignored would be reported as `unsaved` |
| Settlement reads the balances again until they agree around the query of the relays | Right. It removes a race of the checker, and compares the same amounts |
| The relay fixture starts a promoted member with an intact store | Right. Every earlier storage test also passes without that |

Another model then made two of those stricter. After a rollback, the deadline of a recoverable part starts with the first poll of the drain that can close its epoch. A deferred
repair has 80 to 90 s. One that honest relays cannot start within 90 s of the last fault is not checked, as at a67b550.

**`check_late_confirmations`** of the testers' history checker is wrong as claimed: it expects a reply to confirm a message whose only delivery so far a rollback had undone. Exempting recipients
with a rollback would be too lenient. The strict rule expects the confirmation if the recipient printed or listed the message before the reply started, at a time that does not lie between
a copy and a rollback to it that precedes the reply. On three constructed records, that accepted the reported history, and still rejected the two in which the recipient had the message.
No recorded history was checked with it.

`tools/promise-check` has no check of late confirmations, and its check of false ones rightly takes the first delivery. Its `durability` made the opposite error: an undone first delivery excused
the loss of a second. It now takes the last one.

## As strict as before

- The client's tests against a false exit code 0 or a false `saved` have their assertions and timing. The two exceptions were expected to fail, and are under the limits below.
- The count of a routine poll's fetches is taken at 23:56, because polls now ask the next day from 23:58. A new test pins that boundary.
- The issuer's restore tests restart the validators, or the debit log would bypass the checkpoint that they test. `restore.rs` has the case without a restart.
- The resumption tests' tap still silences the guard from the first flight. That flight is now padding of 250 bytes instead of puts. No test bounds a guard that fails after its greeting, which took 1,049 ms.
- The follower's byte budget holds with the revocation log (1,315,488 of 1,350,000), so the test includes it again.
- The send of 60 kB has 59 envelopes instead of 57, and the old limit per envelope. With 57 it takes 302 to 308 kB of the old 312.
- `catch_up.rs` asserted an order and a complete first poll that held for one placement only. It has 20 now. The acknowledgements are again required after the first poll, and every gap must be reported
  exactly once. Only 5 of the 20 polls with gaps are complete at once.

## What stays weaker

| Case | Why |
| --- | --- |
| A poll trusts a confirmed repair of up to four joint departures | The purpose of the change. By reading, false listings together with the loss of every holder can still give exit code 0 |
| A move locks out no copy, and of two moves the later wins | The design. Only `recover` does, and it wins in every order. Without a code from before the loss, each contact must add the new link |
| A pending message can overtake an announcement that a poll failed to fetch | The hold is gone. The log protects it, except after a plain move or while the validators are down |
| A lost phone's messages from before the loss are a stranger's if fetched after the revocation | They cannot be told from the thief's |
| After `mailbox move`, a contact that adds that mailbox's own link sees a stranger | That link is another identity. Equal mailboxes prove nothing, since a thief can name any. The test now uses a retirement, whose successor keeps the identity |
| Envelopes of the formats 1 and 2: a second move, and the names around a move | Names are never revised. a67b550 handled most of these, so they are a price, not impossible |
| Two copies of a directory can be listed out of order for good | A position is assigned once, and the header has no flag for monotonic timestamps. a67b550 passed the first of the two new expected-to-fail tests, and by reading the second |
| Confirmations after a restore take an automatic exchange, and after a rollback up to three replies | A query names one message. Before, the first reply sufficed up to about 130 forgotten messages, and not beyond |
| A rolled-back sender repeats more messages, and a lost message below a deleted one is reported without its id | Headers no longer carry prefixes or withdrawals |
| A day of directory updates may have 51,000 bytes instead of 50,000 | It has 50,404 with the log's summary. The replacement had allowed 57,500 |
| A phone's old byte budgets hold only without the log | With it, the test's idle phone takes 35,277 bytes against 30,500, and has its own limits. `docs/performance.md` reports the missed goal |
| The upgrade tests poll until the relays are empty | A restore sends reports. Those polls could also repeat a failed deletion |

## Reproduction scripts

The replacements in [identity.md](identity.md) and [streams.md](streams.md) omitted steps of most scripts. These tests follow the scripts' steps, on the scripted network instead of real processes.

| Script | Test in `crossed_moves.rs` | As strict? |
| --- | --- | --- |
| `three-moves-split-contact` | `a_long_message_between_three_moves_is_delivered_in_every_order` | Yes |
| `move-to-known-link-defeats-block` | `a_move_to_a_mailbox_that_was_another_contact_keeps_confirmations_and_blocks` | Yes |
| `retirement-makes-untrusted-mailbox-default` | `a_new_contact_after_a_retirement_gets_the_successor_and_no_untrusted_mailbox` | Yes |
| `thief-suppresses-conflict-report` | `a_strangers_move_to_a_former_mailbox_takes_over_no_contact_and_hides_no_conflict` | Yes, with `recover` as the procedure |
| `outbox-overtakes-waiting-move-notice` | `a_message_that_waits_for_three_epochs_reaches_only_the_device_that_recovered_without_a_code` | Nothing leaks, but the delivery needs `contact add` |
| `retirement-omits-contact-of-two-mailboxes` | `a_recovery_reaches_both_names_of_a_contact_that_last_wrote_to_the_tip_line` | Yes with a code. Without one, as above |
| `former-mailbox-writes-under-contact-name` | The listed replacements | Yes after `recover`, and not after a plain retirement |
| `upgrade-reports-second-move-as-conflict` | The listed replacement | No. It now expects the conflict that the script forbade |
| `restored-sender-ignores-missing-report` | `rollbacks::the_messages_that_a_recipient_has_lost_are_repeated_although_their_sender_went_back_too` | Yes, after a check of the contacts |
| `restored-sender-gets-no-confirmation` | The listed replacement | The same |

## Limits that are called impossible to fix

| Limit | Verdict on the argument |
| --- | --- |
| A shared wrong clock without validators | Sound, while sends must work without them. A complete poll then misses a `saved` message. The new test pins only its late arrival |
| A restored issuer without any validator, a relay without CPU time, a restart without `credits`, a validator's old disk, invented traffic, false hints, the first successor | Sound: each shows two executions that the deciding party cannot tell apart |
| A token on a silently failed link | Sound for a failure just before the puts. The longer window of a resumed send is a choice that saves a round trip |
| A reused token | Sound under the rule that sends need no ledger. Paying the lowest hash is rightly rejected, since a sender can grind it |
| Three lagging guards | Not impossible: asking all five would end it, at a cost in privacy. The answer is true, so it is no known issue |
| Every member has had another index, no spare relay, half of a group | Sound only for today's code of n fragments, as [the entry](limits-of-repair.md) says. A permanent index per operator would remove them |
| Two colluding operators | Sound for n − k = 2. It can lose a saved message under churn, so it stays a known issue |
| Two old shares | Sound for that key. A recovery with a new key is possible, and was not built |

## With the retry budgets and the rollover's changes

A model that wrote none of these changes compared each with the test that it replaced.

| Commit | Change | Verdict |
| --- | --- | --- |
| 7a03f368 | Three settlement tests also damage the journal | As strict. 3a60444f adds their former scenarios |
| 7097c7af, b4db65fe, 679b9d6a, b618e3d2, c83fb48d, 5c0ba3c6, 4230cbd2, 224dcd1b, fae79ce6, 7182e9c9, ea2926ce, af50a350 | Tests that pinned a replaced mechanism | As strict |
| f5d73ff1 | A stream's timestamps arrive sorted | Weaker. e2b9b826 adds unsorted ones of an earlier release, and was not checked |
| 9074937b | The tests of six deleted limiters | Dropped three assertions, which 2d575786 restores |
| 16de33ea | A silent guard's limit went from 800 to 1,000 ms | Weaker. bccfdea9 fixes the client and restores 800 ms |
| 8e531d6e | The idle phone's byte budget is measured over many losses. The old one had failed, at 31,354 of 30,500 bytes | As strict |
| ae9bdbed | A silently failed idle link costs one token, not none | Weaker by design |
| a339c21a | A ticket lasts until the guards change, so it crosses midnight | Accepted |
| 4477cc01 | The poll waits until all five departed holders are unlisted. It had once exited with 0, which the invariant allows before that | As strict, but no test polls in that interval |
| fc9a4a34 | New: no collapse at 70 or 90% load | Not checked. Its limits were set after the results were known |

## With chains, one-datagram polls and teams

A model that wrote none of these changes read their diffs.

| Change | Verdict |
| --- | --- |
| ad7e2663: the checker's deadline after a rollback, and the simulator's repair deadline | Stricter. It ends two excuses that a67b550 did not have |
| The reserved relays, possession proofs, the retry budget's counts, sessions that end after 90 s, shared channel ids, a chain's timeout of 850 ms, and the ledger's recovery | As strict, or a consequence of the design |
| The lossy phone's limit for sends went from 95,000 bytes on one seed to a mean of 99,000 on four | Weaker. The first seed has its limit again. The mean is 96,652, because in seed 2 a late greeting of the first guard ends its link, and five puts are repeated |
| A decoder's lengths were narrowed. Resumption from the same address lost its two-loss test. The units' exposure limit rose from 1.5 to 1.7 | Weaker, and restored |
| The generator's polls have a lower priority, and follow `draw_poll_delay` | Accepted. Send latencies, and delivery tails under faults, are not comparable with those of earlier builds |
| `the_treasury_gains_from_every_sample_however_much_escrow_is_unused` has 21 leaves and 48 seeds, for 20 and 16 | In 4 of 160 runs its random leaves gave no sample above the claim, so that it tested nothing and failed |

## With late relays, probation and converging groups

A model that wrote none of these changes read the diffs from f4fde224 to 8e1bc8ab, and three earlier ones. It ran nothing.

| Change | Verdict |
| --- | --- |
| c4aa192c: from the first claim window, a settle epoch lasts 10 ms per relay if that exceeds 2 s | Looser above 200 relays: at 3,000, the claim and audit windows have 60 s instead of 4 s. Accepted, since 4 s is below the 5 s that the validators need, the product has 48 hours, and no assertion changed. Such runs' credit is not comparable with earlier ones |
| 89d13be1: exclusions of 10, 10, 80 and 240 minutes | Weaker by design: by calculation a dishonest relay is listed 0.5% of the time, for 0.1%. The flood test is unchanged and now passes |
| 729b4213: the simulation that asserts the probation | Weaker than at 89d13be1. It has one seed instead of three, and a bound that omits the first listing and was set after the result |
| 9e2cb23b: the second close poll asks three holders | Stricter |
| ca56b523: `week.test.js` replaces two browser tests | Weaker. It does not assert that a removed member lacks a later message, which the client's tests do, and omits the dialog for confirmations. A tip has 150 s instead of 120 |
| 842dccbd, 231bb04c: the tests of groups and of a deleted message's repeat | As strict or stricter. Links are exchanged only where both ends have a revoked one |
| 5d73e575: a suspect gets two probes instead of four, a monitor's hint needs 450 ms of delays, and a late chain causes no probe | Tests that pinned a replaced mechanism |
| 58b35ae5, 071153c6, 63f581bb: distinct message seeds, traces, and the refactored `promise-check` | No verdict changes |
| 0ddc3243: `.ci/run` runs the simulations separately | Every test still runs, since one list gives both the skips and the filters. The app's and the upgrade tests now share the machine with the simulations |
| 3c6350de: the cover attacker also compares bursts of three fragments | Right, since routine deliveries had left the sample. The pooled 0.516 dilutes an untraced 0.539 (standard error 0.015) on bursts of five, which has no bound of its own |
| d504488c: `group_order.rs` accepts `RevokedAdministrator` | As strict. Only a random step may be refused, and every listed member's final send must succeed |
| 4606ca72: the fuzz target `daemon` denies paths | Right, since an input could otherwise write any file. The parameters are still parsed, but what follows a valid path is not fuzzed |

A further model read the last changes, and made two tests stricter. Nobody has checked those additions.

| Change | Verdict |
| --- | --- |
| 729b4213: the simulation that asserts the probation | Restored: three seeds, and under 11 minutes in total. It keeps the later bound, and also bounds each listing by the trial timers |
| ca56b523: `week.test.js` | Restored: the removed member lacks the later message, and a tip has 120 s |
| 2da07ebc, ff9868cb, cfc3ac6e: late routine polls | They only add tests, and change no existing limit, workload or seed |

## The last fixes of 0.4.0

A second model read abf14569, 1d32512c, 32237f0f, eee304b1, ff8930af and 55a11481, and found no looser test and no wrong answer. It found four rules of the team checker [too loose](promise-checks-teams.md). Nobody has reviewed their stricter versions, or 0df6d565.
Two gaps are open. A validator ignores the names of other validators that do not resolve, so one private answer can make it treat a public network as local, and probe private addresses. The balance in `relay status` is stale while the relay is unreachable.

## Version 0.5.0

Model testers who had not written these changes read them. The changes that are not listed were as strict or stricter.

| Change | Verdict |
| --- | --- |
| b2938f55: `an_update_that_changes…` and five dropped regression seeds | Narrower. `group_restores/memberships.rs` restores the coverage |
| b2938f55: the fuzz target `typed_content` | Looser for the encodings of 0.4.0. **Open** |
| ac89d998: `a_timer_that_follows_an_invitation…` | Looser: the erasure needs the recipient's poll, as documented |
| `an_idle_follower_learns…` | Weaker: it needs `follow_revocations`, which a daemon does not run |
| `server.test.js`, the wipe | It no longer covered `app.restore` without contacts. A second test now does |
| c35261a1 | It dropped `mod model;` by mistake. 927eb718 restored that |
| `confirms_joint_departures_…`, `a_wiped_relay_gives_no_final_response_…` | Stricter for safety and weaker for liveness: four absent members prevent a confirmation |
| `gullwing-bench completeness` | Weaker: it bounded no `relistings`. It now counts `excess_relistings` as violations |
| The simulator's `check_repairs` and `check_acknowledgements` | The same for earlier seeds. They excused damaged slots even after their detection, and now only until then |
| `compares_a_checkpoint_only…` | As exact, but the guarantee is weaker: a later run that is unknown can hide losses |
| `opens_a_version_1_backup_with_an_nfd_passphrase_and_names`, `a_wrong_code_changes_nothing` | They no longer compare the restored link's certificate. **Open** |
| `…pays_once_for_each_confirmed_chunk` | Weaker: no test bounds the tokens of unconfirmed chunks. **Open** |
| The unit test of the strangers' shares | As exact, but narrower: nothing tests the share of unidentified parts. **Open** |

Only their authors have read these later changes: the bound for a fast clock in the test of an offline `group accept`,
`a timer erases a draft once its conversation is closed`, `an_administrator_passes_a_new_link_to_no_blocked_member`,
the oracle of the groups' property test, `guards_that_withhold_the_log_cannot_stop_a_delivery_while_it_is_confirmed`, the model's excuse "erased at both ends",
and the fixture `conversations-v4`, which has no conflict to resolve.

## With spares, boot clocks and fewer links

A model that wrote none of these changes read every altered or removed line of a test from 789cc867 to 14011723. It ran nothing.
No workload file, checker, bandwidth budget or CI step changed.

| Change | Verdict |
| --- | --- |
| 6fccf2e3: the model ignored its check `timer` | No weaker than the marker before it. The exception is gone, so the test is now stricter |
| 6fccf2e3, 3c1c369a: the false `missing` report lost its seed 432, and then its test | Weaker in between. A directed test returned with the fix, and asserts the same absence |
| Other removed `should_panic` markers, and the app's dialog test | Stricter. Each keeps or extends its steps and assertion, except those in the next two rows. The routes' property test also lost a message that avoided a bug |
| `a_recovery_can_be_repeated_after_only_one_former_validator…` | **Narrower:** the survivors now start before the repetition, and two new validators are lost instead of one. That step is in the manual. A repetition without it has no test. The result is stricter, because the recovery must complete. So must that of `a_second_recovery…` |
| Three tests of a stepped clock pass only with a boot clock | As strict together with their `…at_a_reboot` twins, which keep the old conditions and are still expected to fail. The property tests run both kinds on the old seeds |
| ec9bbbe3: `backs_off_in_a_long_silence…` expects 0 to 1 redials, for 2 to 3 | **No lower bound is left**, so it passes if the redials stop. A new test requires 2 to 4 dials in 10 minutes while requests continue |
| e9812ad7: `relays_that_respond_late…` requires a dial, and no longer a link with a frame | **A weaker precondition:** its limits count links with a frame, of which there may be none. The limits, delays and seed are the same, and `congestion/sockets.rs` adds three tests |
| 34d43f30: `late_polls.rs` takes percentages of 276 datagrams and 72 requests, for those of a timely poll | As strict in absolute counts, since those were the timely poll's. It is looser as a ratio if timely polls get cheaper. Both tests of "no further request" still compare with the measured poll |
| a1ce4953: `acknowledges_up_to_three_requests…` became `…up_to_seven…` | As strict. It pins both sides of the new boundary, and the old one on a slow link |
| 34d43f30: a guard's longest wait is 1,000 ms for 600, and the chains' allowance follows a count | Tests that pinned a replaced mechanism. The new values are exact |
| 3b0384ff: `frequent_polls.rs` and the linkability population call `draw_poll_delay` | As strict. Without that call no holder is omitted, so the old tests would have tested less |
| 48b7ab71: the limits of stored acknowledgements are a fifth | Equal, since a record now has five. The test of an old tombstone goes through the migration |
| 2c04d3c7: the onion tests' batch has one channel | As strict. The test of spares covers a batch to two relays |
| 17db332e: the scripted network drops spares, and omits them from its observations | The old hedges stay tested. `dishonest_middles.rs` and `spare_puts.rs` cover spares, but no test that reads the observations sees them |
| `worker_tests.rs`, `operator_errors.rs`, `recovery_order/flags.rs`, and further seeds in `congestion.rs` | As strict or stricter |
| b042e5ce: the generator's polls have the priority of its sends | Harder for sends and easier for polls on a busy machine. Latencies are not comparable across it |

Another model, which wrote none of them, read these later changes:

| Change | Verdict |
| --- | --- |
| afbbbf46: the outage test lets a recipient that has never polled exit with 3 after epoch 0 has expired | Before that expiry nothing changed, and after it the old assertion contradicted the manual. A second model calls it **narrower**: only one poll of the outage, just after its start, must then be complete |
| 05b364da: the test of short polls erases envelopes with k receipts | Its limit on downloads is as strict, because nothing is erased before a poll has downloaded nothing. **It no longer requires a receipt for the last two holders** |
| The adaptation of `timer-links-two-mailboxes` | As strict. It adds the refusal, and requires the reply to be the only record |
| fb5a0d91: the new test of short polls allows 1.5 times the downloads, for 1.25 | **Looser**, without a measured reason. It is the required factor |
| 1af622db, 5a8afd9e, 9d07c433, 6cc6e5ab | Stricter |
| 174f700b: the storage test's first poll may exit with 3 | The old assertion was wrong, and the new one is as strict on what is promised. **Open:** it should also check the warning, the record's status, and that the later polls print nothing. `delivers_after_every_original_holder_has_left…` may have the same race |
| The bindings' memory test omits the pages of mapped files, and allows 1 MB for the rest | The old test was wrong, but **the new one is not as strict**: nothing bounds the code or the total. `run-tests --release` now asserts the former 15 MB, outside CI |

## Promises and checkers since 0.4.0

Two models that wrote none of it read the changes since f4fde224 to `docs/promises.md`, the checker, the simulator, `tools/promise-check` and `workloads/FORMAT.md`. They ran nothing, and did not read the new team checks.

| Change | Verdict |
| --- | --- |
| P1 to P7 | The same wording. The note on P5 had lost its bound of 10 minutes for a deferred deletion, which is restored |
| The page names 14 tests, for 119 | The others still exist, except one stale name. **Open:** the other pages' promises have no list of tests, and the table of adverse conditions is gone, with "a send without a network spends nothing" |
| `replication.md` admits two more cases of a complete poll without a message | **Weaker.** They are now a known issue |
| `completeness` counts fetches of closed addresses from the age of 4 epochs as relistings | **Weaker.** They are now bounded per address and poll |
| The simulator excuses a damaged slot also after its detection | It concerns only a new fault. Corrected, as above |
| Claim windows of 60 s at 3,000 relays, for 4 s | Looser, and set after missed claims. The product allows 48 hours. The fleet's "no missed claim" is with these windows |
| The checker, the rest of the simulator, and the modified files of `tools/promise-check` | As strict or stricter |

## With receive halves and certified saves

A model that wrote none of them read the altered and removed lines of tests, and the changed promises, from 6d1ad785 to 6d69e10c. It ran nothing. No workload file changed.
A further model then restored the former assertions. Those that the product misses are expected failures, with rows in the known issues.

| Change | Verdict |
| --- | --- |
| a4a3c976: the follower's byte budget, `late_polls`, two `chains` and three `cover` tests had higher limits, or ran only without halves | **Weaker.** 3e80fe28 runs the former limits with halves. Nine tests that passed before are now expected to fail, two of them on cover |
| a4a3c976: `check_mailbox_separation`. bc4e7d2f: the group's timer | Weaker, and restored |
| 473bfc1a: a restored contact has 31 days for one hour, and the model excuses a former member's erased file | Weaker. Both are expected failures again |
| 83d3d107: false hints | As strict for one liar. Two are an expected failure again |
| 29f564dd: the outage test's sender polls first. 83d3d107: a rebooted sender gets `pending` without validators | **Weaker for availability, and open.** No test has a sender that has never polled |
| bc4e7d2f: an immediate or routine catch-up may leave two holders of an envelope unpaid, with their fragments | **Weaker, and open** |
| 06035536: after a reboot, `history` hides an expired message and erases it later. The test with a fast clock no longer requires it to be listed | **Weaker, and open** |
| c6d9ded0: beside a follower, an erasure can be 15 s late. The app's notice of an outage has a measurement instead of a bound | **Weaker promises** |
| 0b90fce5: three tests of files use `retry_outbox` | No test covers a daily `resend`. **Open** |
| 438c8d73: the specified envelope compares 12 bytes of its tag, and has no link mark | **Open** |
| a4a3c976: the test of a shared receive guard allows chance plus 0.1, and its figures come from 2 seeds | The former test is intact, and still expected to fail |
| The app's own changes and a used invitation | `history` still omits the former, and the second joiner still cannot tell |
| b830b8b6, 6c26c9c8, 94091cad: the storage test, `typed_content`, restored certificates, the tokens of unconfirmed chunks, unidentified parts, redials, late relays' dials, the app's wipe, the tables of `promises.md`. 93f09ca3: both checkers | Stricter. They close those rows above. The bindings' bound of 15 MB on a release build is written, but its one run timed out |

Another model read the changes from 6d69e10c to 2dde69cc, and found none weaker, including the two setups of 1ae20da0. **Three restorations are incomplete.** The group's timer reads the history
at the delivery, and not after the poll. The late holder's test with halves also passes with a move to the other half. And any panic satisfies the two expected failures of `chains`.
