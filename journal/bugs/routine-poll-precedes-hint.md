# A routine poll before a hint calls itself complete

**Found by** the simulator, with seed 60264.

**Symptom.** A poll 22 ms after a displaced save missed the message.

**Cause.** Until the hint arrives, the first relays answer as for an empty mailbox.

**Open.** No code was tried. Every narrow poll is in that position, so all would have to be incomplete, and a program that repeats incomplete polls would never stop. A separate field of the report is left to try.

**Test.** `possible_holders::a_routine_poll_before_the_hint_of_a_displaced_message_is_incomplete`, expected to fail.
