# unannounced-recovery-flags-nothing

- Found by: a model tester.
- Symptom: Alice has named Bob, who answers her as a stranger and makes a backup. His thief writes to her, and Bob recovers from the backup, which announces nothing to a stranger. Alice listed him as revoked, but the thief's message had no `may_be_forged`.
- Cause: Only a higher certificate disowned the streams of the earlier generations.
- Fix: `apply_new_revocations` disowns them too. A later statement vouches for the genuine messages, as before.
- Test: `a_revocation_flags_all_messages_until_an_announcement_vouches_for_some`.
- Cost: Genuine messages have the flag from the revocation until a statement arrives, as the manual says.
- Upgrade: The migration does the same for a revocation that 0.4.0 has applied. Test: `an_upgrade_flags_the_messages_of_a_device_whose_revocation_is_known`.
