# After a mass departure, a recipient got nothing from running holders

**Found by** a model tester, with the load generator.

**Symptom.** 2 of 7 load runs reported `lost`.

**Cause.** In the one case that was traced in full, three holders of an earlier message were destroyed between its fetch and its acknowledgement. Two polls then repeated those acknowledgements, which they may do until their 30 s timeout, and held both slots of the poll gate, so no later poll sent a fetch. The ordinary traces omit operations that have not ended. Dead guards and middles were a wrong first guess.

**Fix.** A poll that only waits for acknowledgements, and has had no response for 2 s, ends when it blocks another poll, which takes them over.

**Test.** `acknowledgements::polls_that_only_repeat_acknowledgements_do_not_block_the_next_poll`.
