# An interrupted catch-up lets messages expire

**Found by** a model tester, on real processes.

**Symptom.** 17 of 20 messages expired after polls that were interrupted at their wait, with exit code 3.

**Cause.** The relays that several epochs share are asked after a random delay.

**Open.** No code was tried. A week has up to three addresses in one phase, each needs k holders, and a phase of eight relays cannot give them nine. Asking one relay for two at once links them, so privacy stays.

**Test.** `possible_holders::a_catch_up_that_is_interrupted_at_its_wait_delivers_every_message`, expected to fail.
