# connections-stop-validator

- **Found by:** A model tester, at c1dd56f, in 3 of 3 runs.
- **Symptom:** With a hard limit of 1,024 open files, 1,100 unfinished handshakes aborted a validator. An issuer could not read its vouchers.
- **Cause:** Only the relay derived its numbers of sockets from that limit. Consensus opens a file per view, and panics if it cannot.
- **Fix:** One `DescriptorBudget` bounds links, handshakes on both ports, probes and forwarding trials, and leaves 256 descriptors for the rest.
  Links of registered nodes displace the others. The monitoring port, which is not meant to be public, has no bound.
- **Cost:** Below a limit of 32,768, fewer handshakes run at once. A limit of 1,024 leaves 560 links for registered nodes, and 4,096 leaves 3,056.
- **Tests:** `a_validator_keeps_descriptors_for_its_files`, `an_issuer_keeps_descriptors_for_its_files` and
  `registered_nodes_displace_all_but_the_minimum_of_other_links`.
