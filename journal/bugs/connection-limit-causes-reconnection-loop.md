# connection-limit-causes-reconnection-loop

Found by a model tester on separate processes.

- Trigger: 320 idle followers share four guards with `connection_limit = 64`.
- Actual: each opened 77 connections a minute, always to the same guard, and the relays used 30 s of CPU a minute instead of 0.9 s.
- Cause: a guard evicts one client for each that it admits. The evicted follower's last round had succeeded, so it reconnected within a second. That dial succeeded too, and
  the greeting refilled the retry budget.

Fix: a follower's link that ends within 2 minutes counts as evicted. Its guard then ranks last for 2 minutes, and the eviction costs two dials that no status refills. After
about three in a row, a follower reconnects every 24 s ± 25%. Nothing is stored, and the sample does not grow. A link that has lasted longer is replaced at the same guard.

Refusing new connections at the limit was rejected: whoever holds idle connections could then keep everyone out.

Cost: a follower whose network drops its link three times in a row within seconds waits up to 30 s for the next, and after one such drop it uses its second guard. Sends and
polls do not wait.

In three runs of the script with a development build, each follower opened 2.9, 2.8 and 2.9 connections a minute.

Tests: `an_evicted_follower_moves_to_its_next_guard`, `a_follower_that_every_guard_evicts_dials_within_the_budget_and_receives`.
