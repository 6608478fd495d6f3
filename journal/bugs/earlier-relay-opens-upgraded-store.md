# A relay of 0.4.0 starts on a store that 0.5.0 has run

- **Found by:** A model tester.
- **Symptom:** Every other node refused its upgraded state, but the relay started.
- **Cause:** The losses were added to the padding of the metadata, and the files kept their version. 0.4.0 reads no such field and omits it at its next write of the metadata, so the relay would vouch for fragments that it has lost, also after the next upgrade. That is from reading its code.
- **Fix:** A start raises the slot file to version 3.
- **Test:** `raises_the_format_version_so_that_earlier_releases_refuse_the_store`.
