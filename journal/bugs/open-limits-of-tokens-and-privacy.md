# Open limits of tokens, floods and privacy

Model reviews found these. Each test is expected to fail. A row or entry that names no attempt rests on an argument.

| Bug | Why it is open | Test |
| --- | --- | --- |
| A send on a dead link loses a token | See [its entry](silent-link-loses-token.md) | `a_send_on_a_link_that_has_silently_failed_costs_no_token` |
| A token is reused elsewhere, or pays its holder's relays | Refusal needs a global record per token, which the design excludes. Blind tokens make a message to oneself look like any other | `refuses_a_token_that_was_spent_at_another_relay`, `pays_nothing_for_the_receipts_that_a_voucher_holder_signs_for_its_own_relay` |
| Three false reports of reuse cost tokens on a small network | See [its entry](false-reports-of-reuse-cost-tokens.md) | `three_relays_of_a_small_network_that_falsely_report_reuse_cost_no_further_token` |
| Small networks share send guards | See [its entry](late-guards-move-send-to-other-half.md) | `a_send_keeps_to_its_half_of_a_small_class_whose_guards_have_failed` |
| An immediate catch-up links addresses | It must ask a relay about both epochs at once, or omit one | `an_immediate_poll_shows_each_relay_one_address` |
| A small issuer's key links addresses | See [below](#why-a-token-names-its-issuer) | `the_issuer_key_of_a_single_sender_does_not_link_two_addresses` |
| An active guard recognizes cover | See [its entry](receive-guard-pairs-correspondents.md) | `the_poll_after_withheld_responses_is_the_same_for_cover_as_for_a_message` |
| Three false delays throttle a guard | A relay can also really delay its status, so nothing disproves a report. An attempt with a median of seven passed the test, but only moves the bound to four liars, and failed two tests because it reacts later to overload | `three_false_reports_do_not_raise_the_delay` |
| A guard recognizes probes | See [below](#why-a-guard-can-recognize-probes) | `unlists_a_guard_that_serves_only_the_address_of_the_probes` |

## Why invented traffic and token reuse stay open

**Invented traffic has no fix.** A voucher holder can run an honest sender, recipient and relay, and really deliver each message. The ledger, the issuer and every other
relay then see what they see when three strangers do so, and L2 requires payment in that case. Telling them apart means linking a sender or recipient to
an operator, which B3 and B5 exclude. No credit is minted, and the sponsor loses at most the quota that it gave away.
The tests show the conflict: `pays_nothing_for_the_receipts_that_a_voucher_holder_signs_for_its_own_relay` and `is_paid_once_despite_power_losses_at_every_stage` claim
the receipts of the same `Scenario::start`, and expect 0 and 270 units.

**Reuse has no safe fix.** A prefetched token is signed before its message exists, so it is valid for every group. Let a partition separate two groups while the validators are down.
The second group then receives the same bytes whether or not the first has accepted the token. A1 requires it to accept in one case, so it does in both.
These designs were assessed on paper:

| Design | What it breaks |
| --- | --- |
| Bind the token to its group or manifest at issuance | Tokens could not be fetched in advance. Each send would need the issuer, which would learn when each voucher writes. |
| Record each token on the ledger | B10, and sending while the validators are down. |
| Ask relays that are drawn by the token's id | If their silence refuses the put, or their word is trusted, relays outside the group can block a send. If not, a flood or partition permits reuse. They also learn the time and holders of envelopes that they do not store. |
| Pay the relays of both uses | Pay is capped by the key's escrow, so one reused token would dilute the pay for all the others. |

## Why a guard can recognize probes

A guard sees each connection's source address, and the directory publishes those of all validators, relays and issuers. Take a guard that serves exactly those, and an honest
guard that some clients falsely accuse. Every probe from a listed node succeeds at both, even through another relay, and both have the same reports from clients, who are
anonymous and unlimited in number. So a rule that unlists the first lets anyone unlist an honest guard, and thereby move its clients to other guards. Only a probe from an address
that the guard cannot tell from a client's separates them. The program cannot create one: `probe_socks5_proxy` uses one that the operator has. Clients leave such a guard by themselves (A4).

A simulation tested whether middles could tell by the cells that each guard forwards, with 40 clients and four seeds. In 5 minutes honest guards forwarded 94 to 476, a guard that served
only probes 2 to 6, and one that also served a single client 45 to 51. Two or three clients of its own would therefore hide it, and an idle honest guard would be unlisted, so no such rule
was built. All 800 calls of each run succeeded.

## Why a token names its issuer

A relay verifies a token without any other node (A1), and must refuse it once its issuer is suspended (L12). So it can run its check on a stored token with each issuer marked as
suspended in turn, and the refusal identifies the issuer. That holds for any token that is complete when it is issued, including one under a key that issuers share. Only a proof that the sender
makes for each put, of one among the unsuspended issuers' keys, avoids it. That is a new cryptographic primitive, and the audit could no longer charge the signer's escrow (L1, L11).

## Cost

No code changed for these. The threat model states what each limit costs.

## Why a reused token still pays nobody

A token has n units of escrow, and two uses have 2n honest holders. Paying all of them from the key's unused escrow would let one token of a voucher cost its sponsor
up to 600 envelopes. Paying the manifest with the lowest hash stays within n, but a sender can grind that hash. It would send a real message, reuse the token at its own relays, and
take the pay of the honest holders: 4.5 units and a free message, instead of one or the other. Voiding is the only rule of the three under which reuse gains nothing.
`docs/credit.md` states the limits of reuse and of invented traffic.
