# recovered-administrator-omits-dismissal

- Found by: the property test of groups.
- Symptom: A member that the recovered administrator's backup had as removed was never told, and kept writing.
- Cause: Her backup recorded that she had answered it in this epoch, before its new invitation.
- Fix: That record is per era.
- Cost: none.
- Test: `group_order`, with `GROUP_SEEDS=174..175`.
