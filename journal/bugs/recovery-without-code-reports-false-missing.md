# recovery-without-code-reports-false-missing

- Found by: a model tester, on release 0.4.0.
- Symptom: After a contact recovered without a code, delivered messages were reported as missing.
- Cause: The claimant's queries were applied to its own empty conversation.
- Fix: An open claimant's statements about its streams are ignored. It repeats its queries after its link is added.
- Cost: A claimant's own lost messages are not reported until then.
- Test: `successions::a_recovery_without_a_code_causes_no_missing_report_of_a_delivered_message`.
