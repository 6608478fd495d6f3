# A shared receive guard pairs correspondents, and an active one recognizes cover (open)

Model reviews found both. Apart from the attempts below, these are arguments.

**Pairing.** Either two contacts never share a receive guard, or its view must not depend on their messages.

| Option | Why it fails |
| --- | --- |
| Halves, as for sends | One poll fetches the messages of all contacts. Three mutual contacts need three disjoint sets, and any number can be mutual contacts |
| Many sets, selected by the mailbox | Two mailboxes get the same guard at least as often as by chance, and a link's holder learns which guards see its owner |
| Contacts agree on guards | A contact learns the guard, and can move its victim to a guard of its own by claiming all others |
| More cover | Any finite random cover leaves a correlation that grows with observation |
| A constant rate | It must cap deliveries per poll and abolish pushes. A complete poll must return every saved message, so a burst above the cap shows |

No other option exists. If a client's guard is independent of its contacts, two clients with the same rule share one of G guards with probability at least 1/G. If it depends on them, a hostile
contact learns something about it, and among G + 1 mutual contacts two still share one. That guard counts each client's bytes. A poll must return every saved message, and senders can save
any number, so no bounded padding makes the count independent of a conversation. Only a further hop before the guard, such as Tor, hides whose bytes they are.

An attempt replaced pushes by a poll every 40 s. In `a_shared_receive_guard_pairs_correspondents_no_better_than_chance`, correct guesses fell from 39 to 20%, where chance is 5%.
Padding every page to two or eight envelopes left 20 and 25%, so it was not kept. That test is no fair measure of it, though: its observer includes the send guards of a network of 24 relays.
Without them it found nothing above chance, even in unchanged code (one run, whose number of trials was not recorded). So it probably shows [shared send guards](late-guards-move-send-to-other-half.md),
and only `gullwing-bench shared-guard` measures receive guards separately.

**Cover.** An attempt requested cover again if fewer than k of its relays had responded. In `the_poll_after_withheld_responses_is_the_same_for_cover_as_for_a_message`,
cover then caused 18 fetches and a message 16, because a message's fragments are stored between polls. Storing incomplete cover too would pass that test, but not stop an active guard.

A fetch fixes its cover when it is sealed, and a relay adds the messages that it has when the fetch arrives. A guard can withhold a fetch, forward the client's retry, which asks for the
same cover, and release the first later. If the later page is longer, a real message has arrived. The client takes no part in that, so no rule of the client prevents it. The relays would have
to schedule, store and delete cover like messages, which is storage without a token.

Cost: None: the bug is open.
