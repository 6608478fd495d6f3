# An unreadable holder made a poll complete

**Found by** a model tester, on real processes.

**Symptom.** With four holders down and read errors at the fifth, `receive` exited with 0 and printed nothing.

**Cause.** The unreadable fragment had left its listing, and the scan did not count its holder as absent. So it saw no envelope, and confirmed
the four departures. A damaged slot, which the tester listed as a lead, had the same effect.

**Fix.** Both are losses, which count like departures until they are repaired.

**Cost.** See [absent holders](../absent-holders.md).

**Test.** `no_mixture_of_losses_and_departures_of_all_holders_is_confirmed`.
