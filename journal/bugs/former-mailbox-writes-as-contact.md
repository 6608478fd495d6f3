# former-mailbox-writes-as-contact

- Found by: a model tester.
- Symptom: The lost phone wrote under the contact's name.
- Cause: Numbers of superseded ranges counted as outstanding.
- Fix: A number of any generation is used up. Cost: a genuine message with a reused number can get a stranger's name, which is open.
- Test: `moves::a_former_mailbox_cannot_use_a_number_of_an_earlier_generation`, which failed without the fix.
