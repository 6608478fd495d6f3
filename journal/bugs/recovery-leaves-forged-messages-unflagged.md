# recovery-leaves-forged-messages-unflagged

- Found by: a model tester, on release 0.4.0.
- Symptom: A thief's messages lacked `may_be_forged` after a send before `recover`, a recovery without a code, a contact that the backup lacked, or one fetch order (four scripts). A replaced link erased the flags.
- Cause: The recipient inferred the lost device's messages from one stream end and the streams' order of arrival.
- Fix: A recovery disowns all earlier streams, and control messages vouch for the last message of each. A replaced link first copies the flags into the history.
- Cost: Genuine messages are flagged until a statement arrives, and beyond the latest 18 streams.
- Test: `recovery_order::flags`, and `successions::a_replaced_link_keeps_the_flags_of_the_former_identity`.
