# A shared receive guard pairs correspondents, and an active one recognizes cover (open)

Model reviews found both. These are arguments, not measurements.

**Pairing.** Either two contacts never share a receive guard, or its view must not depend on their messages.

| Option | Why it fails |
| --- | --- |
| Halves, as for sends | One poll fetches the messages of all contacts. Three mutual contacts need three disjoint sets, and any number can be mutual contacts |
| Many sets, selected by the mailbox | Two mailboxes get the same guard at least as often as by chance, and a link's holder learns which guards see its owner |
| Contacts agree on guards | A contact learns the guard, and can move its victim to a guard of its own by claiming all others |
| More cover | Any finite random cover leaves a correlation that grows with observation |
| A constant rate | It must cap deliveries per poll and abolish pushes. A complete poll must return every saved message, so a burst above the cap shows |

**Cover.** Storing incomplete cover as pending would pass `the_poll_after_withheld_responses_is_the_same_for_cover_as_for_a_message`, but not stop the attack. A guard can drop either
the acknowledgements or only their responses. The client sees the same, so it requests the same cover next, but the relays serve a real message again only in the first case.
No client can imitate both. Relays would have to store and delete cover like messages, which is storage without a token.
