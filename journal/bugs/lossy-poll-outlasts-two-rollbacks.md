# lossy-poll-outlasts-two-rollbacks

- Found by: the simulator, seed 1199 at 4df0ece, as `lost` (K9).
- Trace: The coding was 2-of-3. The recipient's link dropped a third of the cells in each direction, inside TCP too. Its poll kept retrying, and had one fragment after 30 s. Two of the three holders were then restored from backups that lacked the message.
- Result: The message was late, and then destroyed by more than n − k losses, which P1 does not cover. The poll reported it as pending. Neither the client nor the checker was changed, so another seed can report the same.
- Cost: None.
