# validator-restart-overfills-prefix

Found by a model tester, at f96b7b2. After a rolling restart of the validators, 12 relays were active in one /24. A refused relay that was probed before
the listed ones found the prefix empty.

A listed host name now counts in every prefix until its first probe. Cost: after a start, a validator may vote for a new relay a few heartbeats later.
Test: `refuses_a_relay_that_is_probed_before_the_listed_relays_of_its_full_prefix`.
