# An interrupted `init` of a relay, issuer or validator could not be repeated

- **Found by:** A model tester, on real processes.
- **Symptom:** After a full disk, `init` said that the directory already held a node, and `run` advised `init`.
- **Cause:** `init` wrote `identity.key` first, and refused each directory that had it.
- **Fix:** `config.toml` is written last. Without it and without `state/`, `init` keeps the existing keys and creates the rest.
- **Cost:** None.
- **Test:** `completes_an_interrupted_creation_and_overwrites_no_key`.
