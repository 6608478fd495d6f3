# A lost handover was requested from the founders only

- **Found by:** A model tester, at 5404910.
- **Symptom:** With no founder left and no quorum without it, a validator stayed in term 0.
- **Cause:** Its peers came from its own term and from certified state only.
- **Fix:** The validators of a newer `network.directory` are peers too.
- **Cost:** None.
- **Test:** The last step of `every_founder_is_replaced_and_nodes_that_were_offline_follow`.
