# Two of the model's first 2,200 seeds fail (open)

- **Found by:** The model-based test of conversations. Not shown on separate processes. `MODEL_SEEDS=776..777` and `MODEL_SEEDS=1195..1196` repeat them.
- **Seed 776:** The administrator fetches a part of a member's file, removes that member, and restores a backup. His `resend` does not complete the file. Probably a former
  member may no longer send it; that is not traced.
- **Seed 1195:** Carol learns Bob's new route from a member list, and blocks him. After the unblock their safety numbers differ. Probably the block has withdrawn the
  message that tells him which route she has, which her next one does too.
- **Fix:** None tried.
