# Repair and anti-entropy

## Problem

At 5% permanent departures an hour, 3-of-5 without repair loses 85% of day-old messages (model). Sending k fragments to
the new holder would give a relay a whole envelope, so repair is masked. What remained open was how to find the missing
fragments among 12,000 per group cheaply, with members that may lie.

## Finding what is missing

Only the last option was built; the other figures are arithmetic.

| Option | Result |
| --- | --- |
| Exchange inventories | 600 KB per group, relay and round |
| Pairwise range digests | Members rightly differ: five of ten hold nothing, and each hedged put is a permanent difference |
| Remember each token's holders, and exchange changes | 24 MB more memory, and 240 MB of traffic after a restart |
| One coordinator per group | A fifth of the traffic, but one liar stops all repair |
| Weights that sum to zero over a token's n indexes | Under 3 KB per minute for a whole group with 2,500 envelopes, 300 duplicates and 500 tombstones |

A liar can choose its digest so that the sum is zero. So a large change in any member's count forces a full listing.

## One index per operator

| Option | Why not |
| --- | --- |
| Fix the index as `H(token, operator) mod n` | Stateless, but none of five candidates qualifies a third of the time |
| Helpers remember in memory | A restart forgets, and so do the helpers' successors |
| Inherit every reported grant | One liar bars all honest candidates |

Grants are stored beside the fragment and inherited when two operators report them. The same threshold decides which
tombstones are forwarded: with a quota alone, one liar's forgeries would fill the quotas of the honest relays that carry
them. The price is that a needless attempt binds a candidate to that index.

A relay that only claims a fragment cannot be challenged against the manifest, which has just a hash. Random linear
projections of the shards would expose it, but also leak the shards. A holder that repairs its own index learns nothing,
and needs no new message.

## Measured changes

Five departures from a group of 12,000 envelopes, on simulated time:

| Version | Repair time | Anti-entropy, MB | Repair, MB | Cells |
| --- | --- | --- | --- | --- |
| First | 92–102 s | 29–36 | 42–47 | 226,000–238,000 |
| No tombstone lookups after a departure, no extra rounds on request while busy, 24 s instead of 30 s of silence (together) | 71–87 s | 13–14 | 42–46 | 200,000–204,000 |
| Repairs start in bursts instead of 1 ms apart | 70–87 s | 11–14 | 42–46 | 60,000–66,000 |

Even pacing looked like the gentle choice, but it defeated the batching per peer.

## Faults that the tests found

- A rolling restart caused repairs. The bound on waiting for a silent member ran on from one restarting relay to the
  next. Each undecided member now explains one missing index. One of 24 timer seeds still made a spare copy afterwards.
- Five holders that retired together could leave early. Each was inactive, so none asked the others, and the tokens
  looked unrecoverable. A retiring relay now asks inactive members too.
- Several candidates rebuilt the same index, because one request started all their rounds. Helpers now reserve an index
  for 2 s, and retries have jitter.
- A test on real processes once timed out waiting for a repair, on 12 storage relays under heavy load. Four more runs
  did not reproduce it. The likely cause is that timer floors below one request timeout used up the spare candidates,
  so the floors were raised. That cause is not confirmed.
- Listing all of a relay's groups at each directory change would stall it for about 40 ms at 3,000 relays. After the
  catch-up it now follows only the groups of which it stores something.

## A late deletion

Two runs of `workloads/faults/dishonest.toml --settle` ended with fragments of one message in the files 17 s after its
delivery, against a compressed deadline of 15 s. Twenty-six other runs did not reproduce it. The wrong guesses were a
stalled round and a postponed acknowledgement.

The clue was that both deliveries were at 23 s. A repair helper that found a tombstone in its probe removed the fragment
from its index, refused the term and never committed. On a busy relay the next put commits. After the last request,
only the checkpoint did, every 30 s: at about 24 s and 54 s of that run. Each maintenance tick now commits,
whichever path erased. `a_helper_that_finds_a_tombstone_erases_the_fragment_from_its_files` fails without that.
The two failed runs were not traced, so their attribution to this fault rests on the timing.

## The 122 s repair, and spare copies

Other values of `GULLWING_TEST_SEED` broke two tests. Seed 107 took 122 s when the first candidate's disk was full, and 3
of 41 seeds made a spare copy in a rolling restart.

| Finding | Cause | Change |
| --- | --- | --- |
| 122 s | A candidate stores nothing of the group, so it ran no round until a holder had waited 24 s. It then waited 24 s itself | Holders ask for the round at the first timeout. The fleet-sized repair went from 70–87 s to 53–72 s |
| Spare copy | A silent member counted as empty because it had no fragment at the last scan, which preceded the first put | Counts of an empty group are ignored |
| Spare copy | A holder that stopped between its summary and its listing counted as holding nothing | It is excused for that round |

- Trusting the holders' word on a silence would also have saved the 24 s, but lets them cause repairs at will.
- The third row was the first guess for the second, and did not cure it. It was removed again when a test for it passed
  without it, and seed 1 then failed. That test had stopped the best-ranked holder, which the scan takes for the first
  candidate, so the real one waited for its turn.
- The first excuse applied whenever a member had not failed the previous scan. A model review showed that two members
  that fail in turn then block every repair, and that an excuse restarted the takeover timeouts. A member is now excused
  once in ten round intervals, and the timeouts keep running.
- The test of a member that claims the missing index began to fail: its liar is an honest relay with rewritten answers,
  which now reached its turn and really rebuilt the index. It has a full disk now. The same review found that as strict.

With 300 seeds, only the test that replaces a lying holder still failed, on 3. Once nothing was repaired within the hour, as
random audits allow in about 0.4% of runs. Twice there were spare copies, 2 and 8 of 50. Their probable cause, not confirmed, is that helpers
reserve an index only for a new grant, so a retry can coincide with the takeover. Reserving it for retries too would let
one requester block the index for good, so that stays.

## Candidates that were used up without a copy

The test on real processes timed out a second time: the fifth repair on 12 storage relays never ended, and no spare copy
had been made. So raising the timer floors had not been the cure. Two causes gave that symptom on simulated time. The
failed run's files were gone, so it is not known which of them occurred there.

| Cause | Candidates lost, of 4 | Change |
| --- | --- | --- |
| Candidates start together, as after a stall. Helpers refuse all but one, but their probes see each other's tentative grants and store them | 3 | Probes report tentative grants separately. They still cause refusals, but are never stored |
| The helpers' fsync stalls. The 2 s reservation ends, and each next candidate gets a grant and times out | 3 | The reservation lasts through the commit, and then as long again. A retry with a stalled commit renews it |

A candidate that does get a grant and then fails is still bound to that index, and the test of a stalled fsync still fails
with 1 of 300 seeds (13). The test on real processes then passed 9 of 9 runs, which proves little for so rare a failure. The
survival measurement was repeated: 3,000 new weeks without a loss, and the longest repair took 92 s.

## The four remaining seeds

| Seed | Cause | Change |
| --- | --- | --- |
| 48 | Audits were memoryless, and each covered three of four holders: no audit of the liar in 0.3% of hours | Each audit covers all holders, at most 48 rounds apart. The random rate is halved |
| 96, 154 | Candidates acted on an exclusion up to a minute before the helpers knew of it. Those that knew granted, the rest refused, and three candidates were bound to one index. Their retries then coincided | A relay that adopts an exclusion asks all members for a round, and repairs in its next one |
| 13 | Two helpers had recovered from the stall and two had not. The next candidate found three without a reservation | Probes report reservations, and a takeover waits for them, at most three rounds. A stalled retry reserves during its commit too |

The earlier guess for 96 and 154, a retry without a reservation, was only the last step. Reserving for retries would have hidden
the bound candidates, and delayed the takeover from a full disk. Seeds 0 to 299 now pass these tests.

The first version waited after every exclusion. A model review showed that two members with alternating suspects then stop all
repair, and a test confirmed it. The wait now has a cooldown of ten rounds.

## The choice of index

Each relay is bound to one index, so the repairs of a token are a matching that is built online, and a wrong choice is permanent.

| Option | Result |
| --- | --- |
| Unbind a relay that says that it lost its fragment | A liar collects k |
| Record every holder's index after each put | A probe and a slot write per fragment, and none yet for a new envelope |
| Prefer indexes without a grant | Kept. It knows nothing before the first repair or audit |
| A candidate takes the index to which it is bound, and the others leave it | Kept |
| Infer a wiped holder's index from its neighbours, since senders assign in rank order | Kept. It needs no state, and a wrong guess is no worse than the old arbitrary one |

Seed 161 then failed, having passed by luck: the sender had given one relay two fragments, and the only candidate rebuilt the
one that did not count. Probes now report all stored indexes. One candidate for two silent holders, of which one will return,
remains a guess.

## Two sets of helpers

A hedged put makes six holders, so with the default coding a relay that reached both sides of a partition obtained two indexes.
With the one that it can conceal from the sender, that is k. A test reproduced the two.

| Rule for a new grant | Result |
| --- | --- |
| Fewer than k active members are silent | Stops repair after the third departure while the validators are down |
| Fewer than k fell silent together | Built. A test showed that the larger side of a partition then repairs nothing without a new directory |
| The same, unless the helper's side is the larger | Kept. `docs/replication.md` lists what it leaves open |

A helper cannot tell a departure from a partition, so closing the rest costs repairs whenever the validators are unreachable. That
would risk saved messages to protect ciphertext.

## A member that claims the index under repair

A model review found that one member could stop all repair. It probed each helper back, read the index from its tentative
grants, and claimed that index. The helper refused, since the index was "held". The same claim aborted audits, so the member
was never suspected, and three departures lost the message.

| Option | Result |
| --- | --- |
| A helper records the claim that caused a refusal, and ignores an operator that has claimed two indexes | Not built. With three holders left and two indexes missing, the member claims index 0 at one helper and index 1 at another, consistently. Each blocks one index for good |
| Count a claim only after an audit has confirmed it | Not built. With k honest holders and a lying one, every set contains the liar, so no honest claim is confirmed either |
| A helper answers whenever *any* index is missing | Kept, for audits and for repairs that are 30 s overdue. It needs no state: one response claims one index, so it cannot hide two. Unconditionally, it would bind a candidate to a duplicate whenever only that candidate cannot reach a holder |
| Holders publish sample gaps, and whoever hears a claim to one suspects its source | Kept. It exposes a member that lies only to candidates, which cannot audit |
| One index per operator | Kept. An operator with two relays among the members could otherwise hide two indexes |

The third rule gives colluders nothing new: two operators could already have honest members excluded, and each operator still
obtains one index. The bound of one withheld index is tight, because a member can also repair honestly and refuse the recipient.

Fewest honest indexes of 40 envelopes after each of three departures (`tests/storage/false_claims.rs`):

| The member claims | Without the third and fourth rule | With them |
| --- | --- | --- |
| The requested index, to helpers | 4, 4, 4 | 5, 5, 5 |
| A missing index, to candidates only | 4, 4, 4 | 5, 5, 5 |
| A missing index in listings, and each auditor's index in probes | 4, 4, 4 | 5, 5, 5 |
| Any index, except of the tokens that summaries name | 4, 4, 3 | at least 4 |

The first version of that test passed without the fix in two cases: its liar answered only one of several concurrent probes.

Inventories are keyed by token. If a rolled-back sender saves two envelopes of one token in one group, which needs all the first
holders to be silent, each hides the other's missing indexes until one is delivered. Both still have n holders.

## Honest suspects, and a sole witness

Three simulator seeds ended `unrepaired` through faults of the rules above. A log of the decoded replication messages showed why.

| Seed | Cause | Change |
| --- | --- | --- |
| 2442 | A member claimed the missing index only to the one candidate. That candidate caught the contradiction, but an exclusion needs two operators | A relay stops counting a member that it has caught itself. The helpers still check every request, so this grants nothing new |
| 4324 | Two envelopes shared a token. The holders of one reported index 0 as a gap, and the honest holder of the other's index 0 listed it. It was excluded, and its whole store was copied, which used up the candidates | An index that a member holds of another envelope is not reported |
| 3351 | One candidate, two absent grantees: one replaced 58 s earlier, and one partitioned for 31 s. It took the lower index, whose holder returned | It takes the index whose grantee left first |

My first guess for 2442 was a candidate bound to the wrong index. It had never sent a request.

Reading the rule again for other ways to suspect an honest member gave two more, and a test reproduced each. A holder that the
directory lists as inactive does not count, so its index is a gap that it truthfully claims. And a relay that stops scanning, as
an inactive one does, published its last gaps for ever, so two of them made the next honest repair look like a false claim.
Claims of uncounted members are now ignored, and reports expire.

With 4-of-7, an operator could have two indexes and still fewer than k, which would let the holder of a duplicate take a lost
index. That was not built: it does nothing for the default coding, and weakens a privacy rule.
