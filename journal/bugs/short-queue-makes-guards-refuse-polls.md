# A short queue makes guards refuse every poll

`is_stable_and_recovers_within_a_minute_at_50_percent_load` failed with 89% of its first minute's calls, after unrelated changes had altered its course. Two of six further seeds were as bad.
A burst of sends queued for 1.7 s. Guards admitted no poll from 0.8 s on, and the refused devices dialed other guards, which kept the queue.

The guaranteed polls now halve with each 0.3 s of delay in place of 0.11 s. [The measurements](../traffic-budget.md#where-each-multiplication-starts) show no cost beyond their noise.

Tests: that one, and `guards_serve_polls_through_the_queue_of_a_burst_at_50_percent_load`. Its seeds had 89 and 85% without the fix.
