# Fixed: repeated floods unlisted a relay for days

- **Found by:** A model review.
- **Symptom:** Four floods of 9 minutes unlisted a relay for 3.5 days.
- **Cause:** Each exclusion was eight times as long as the last, against a relay that forwards only while it is unlisted.

A flood that returns at each listing gives the same probe results as that relay. A report of overload would not separate them, because clients are anonymous and a relay
can flood itself. Nor would failures that continue while it is unlisted: that rule passes both old tests unchanged, but a dishonest relay only has to fail a few minutes longer.

So any rule relists both after the same time. The wrong guess was that only the exclusion's length can protect clients. What matters is the share of the time for which
a failing relay is listed, since it fails requests and gets paid fragments only then. A shorter listing lowers that share too.

| Rule | Longest exclusion | A dishonest relay is listed in 4 simulated hours | Its share later, computed |
| --- | --- | --- | --- |
| 10, 80, 640 and 5,120 minutes | 3.5 days | 11 minutes | 0.1% |
| Always 10 minutes | 10 minutes | 76 minutes | 32% |
| **10, 10, 80 and 240 minutes, with probation** | 4 hours | 6.4, 6.7 and 10.2 minutes (three seeds) | 0.5% |

In *probation*, the time to the next trial is a quarter of the time since the exclusion ended, and at least 7.5 s. A failure in the first 4 minutes is verified at once.
Six failures with several partners are still needed, and an inconclusive trial is never repeated early, so congestion adds no probes.

- **Cost:** A flood needs about 65 s in place of 3 to 7 minutes to unlist a relay in probation. A relay that forwards for 80 minutes can then fail twice for 10 minutes' exclusion
  each, about 7% of the time in place of 6%. Selective dropping already lets it do more. The simulation has one validator; with several, each has its own exclusions.
- **Tests:** `lists_a_relay_again_soon_after_a_second_flood` is unchanged. `excludes_a_relay_that_forwards_only_while_unlisted_for_ever_longer` asserted the old lengths, which the
  fix must change. `lists_a_relay_that_forwards_only_while_unlisted_for_under_11_minutes_in_4_hours` asserts the protection itself on three seeds: the old rule's total,
  and for each listing a bound that is calculated from the trial timers.
