# `relay retire` reported success without `identity.key`

- **Found by:** A model tester, on real processes.
- **Symptom:** The command exited with 0, and the relay stayed `inactive` with its bond.
- **Cause:** It only creates a file for the relay, which cannot start without that key.
- **Fix:** It fails without the key.
- **Cost:** Such a relay still needs the validators' `eject-relay`, since no command signs a retirement with `operator.key`.
- **Test:** `refuses_a_retirement_without_the_identity_key`.
