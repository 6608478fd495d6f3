# A lying helper disqualified an honest one

- Found by: `a_retiring_holder_is_replaced_within_90_seconds` (seed 11479), once other changes had moved its schedule.
- Cause: With 2-of-3, a liar told the candidates one index and the honest holder another. That holder rightly refused the set of the two. A candidate then omitted every set with a helper
  that had refused, so it never tried the honest holder together with the retiring one. Each round began with the same set, and the hand-over took until 160 s after the faults.
- Fix: A repair that is overdue, and so already overrides claims, then tries the omitted sets too, within the same limit of ten.
- Cost: An overdue repair that all helpers refuse makes up to ten attempts in a round, where it made one.
- Test: Only that seed, whose schedule may move again.
