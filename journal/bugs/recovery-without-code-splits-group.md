# recovery-without-code-splits-group

- Found by: a model tester.
- Symptom: An administrator without a recovery code recovered. After the members had added her link, their sends stayed refused, and later reached only her.
- Cause: Her list was acknowledged and ignored while she was only a claimant, so a later difference began the era. A member's recovery had the mirror fault: its report was answered with a dismissal.
- Fix: A claimant's instructions are withheld until its link is added, and only a whole list completes an era.
- Cost: they are `pending` until then.
- Test: `group_restores::the_instructions_of_a_recovery_without_a_code_apply_once_its_link_is_added`.
