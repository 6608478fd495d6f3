# Running holders were not asked while unlisted

**Found by** a model tester, on real processes.

**Symptom.** A message expired on five holders that only lacked their connection to the validators.

**Cause.** No poll asked an inactive relay.

**Fix.** Inactive members are asked while an envelope is pending or k left together, with backoff in routine polls. Such polls also wait for relays that are really gone.

**Test.** `possible_holders::receives_from_running_holders_that_are_listed_as_inactive`.

**Cost.** Such polls wait for relays that are gone.
