# Open limits of tokens, downloads and privacy

Model reviews found these. No fix was attempted. Each test is expected to fail.

| Bug | Why it is open | Test |
| --- | --- | --- |
| A send on a dead link loses a token | A lost request looks like a lost response, and a second seal would link two envelopes | `a_send_on_a_link_that_has_silently_failed_costs_no_token` |
| An interrupted directory download restarts | Relays serve only their newest version. A fix needs them to keep checkpoints | `interrupted_directory_downloads_add_up_to_an_update` |
| A token is reused elsewhere, or pays its holder's relays | Refusal needs a global record per token, and blind tokens hide who sends | `refuses_a_token_that_was_spent_at_another_relay` (reuse only) |
| Three false reports of reuse cost tokens | A fix needs a proof of the earlier use in the refusal | `three_relays_that_falsely_report_reuse_cost_no_further_token` |
| Three false delays throttle a guard | Any median yields to a majority of its samples | `three_false_reports_do_not_raise_the_delay` |
| An immediate catch-up links addresses | It must ask a relay about both epochs at once, or omit one | `an_immediate_poll_shows_each_relay_one_address` |
| A small issuer's key links addresses | A relay needs the key to verify the token and to be paid | `the_issuer_key_of_a_single_sender_does_not_link_two_addresses` |
| An active guard recognizes cover | Only a real envelope is stored as pending. A fix would retry cover too | `the_poll_after_withheld_responses_is_the_same_for_cover_as_for_a_message` |
| A shared receive guard pairs correspondents | Only traffic at a constant rate hides the rhythm | None. `linkability` counts it in `expected_failure_count` |
| Floods exceed the bandwidth limit or unlist a relay; a guard recognizes probes; small networks share send guards | Not examined | None |
