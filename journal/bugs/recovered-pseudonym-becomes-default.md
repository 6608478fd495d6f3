# recovered-pseudonym-becomes-default

- Found by: a model tester, by reading, and confirmed on real processes.
- Symptom: A user whose default mailbox is published recovered a pseudonym with `--link`. The next added contact was written to from that pseudonym, which the tip line knows too.
- Cause: `recovered-N` was an ordinary private mailbox, and those precede published ones as the default.
- Fix: A link does not show what its identity was used for, so `recovered-N` ranks as a pseudonym.
- Test: `recovery::a_pseudonym_that_its_link_has_recovered_does_not_become_the_default`.
