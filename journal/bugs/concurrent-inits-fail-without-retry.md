# Concurrent `init` commands failed

A model tester found it. A request that the issuer shed was not repeated. It now is, for up to a minute.
Test: `a_redemption_waits_up_to_a_minute_for_an_overloaded_issuer`.

Cost: `init` can take a minute to report an overloaded issuer.
