# Partly fixed: separate floods unlisted a relay for days

- **Found by:** A model review.
- **Symptom:** Four floods of 9 minutes, up to 3.5 days apart, unlisted a relay for 3.5 days.
- **Cause:** A validator remembered even a first exclusion of 10 minutes for 3.5 days, and made the next eight times as long.
- **Fix:** It forgets the exclusions of a relay that has since been listed for as long as the next would last.
- **Cost:** A dishonest relay can stop forwarding for about 8 minutes in every 90 without a longer exclusion. Selective dropping already lets it do more.
- **Test:** `resets_the_exclusion_of_a_relay_that_has_forwarded_for_eight_times_as_long`.

**Still open.** A flood that returns each time the relay is listed produces the same probe results as a relay that forwards only while it is unlisted.
`lists_a_relay_again_soon_after_a_second_flood` requires 10 minutes after those results, and `excludes_a_relay_that_forwards_only_while_unlisted_for_ever_longer` 80.
A relay's report of overload would not separate them, because clients are anonymous and a relay can flood itself.

So any rule relists both after the same time. One attempt made every exclusion 10 minutes long, which passed the first test and failed the second. In 4 simulated
hours, a relay that forwards only while it is unlisted was then listed for 76 minutes instead of 11. Clients' requests through it fail meanwhile, and it is given paid
fragments, so the attempt was reverted. The open case costs the flooded relay its pay for up to 3.5 days.
