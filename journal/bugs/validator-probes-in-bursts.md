# A validator's probes come in bursts

The counters of the congestion tests showed it: a shared link that had just recovered was filled again by a validator. Forwarding trials that the retry budget had refused stayed overdue, and all began at the first success.
Relays that were dialed together once were also dialed together every five minutes.

A refused trial is now postponed by up to two minutes, and each relay has its own period between five and six minutes.

**Cost:** an unreachable address is noticed up to a minute later. While trials fail, a relay that forwards nothing can be tested up to two minutes later.

Test: `a_validator_probes_few_relays_at_once_also_after_an_outage_between_them`. Without the fix, the validator dialed all 60 relays within 5 s, and began trials at 47.
