# overloaded-relay-misses-claim-window

Open. Found by a model developer in the fleet runs, whose epochs were compressed: 18 honest relays published no claim within the window.

The cause was not traced, and no fix was built. The window must end, because the audit's beacon must follow every claim, and the ledger
cannot tell an overloaded relay from one that has left. With the default epoch it lasts 48 hours. Expected-to-fail test:
`pays_a_relay_whose_disk_is_overloaded_for_the_whole_claim_window`.
