# Short routine polls made no progress

A model tester found it. At half of its timeout, a poll discarded compact fragments whose pages were still arriving. It now waits while
the first pages arrive. `a_short_routine_poll_keeps_the_fragments_of_pages_that_are_still_arriving` failed without the fix.

Cost: None known beyond the shared changes of format in the changelog. Not measured separately.
