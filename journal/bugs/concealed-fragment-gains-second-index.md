# Open: a relay can obtain a second index

It is a documented limit. A relay that conceals the fragment that it got from the sender is helped to another index.

**Cause.** No holder knows to which relay the sender gave an index, so concealment looks like a lost put.

**Why it is open.** No change was built. The manifest is signed before the sender chooses spare relays, so it cannot
name the holders. The relay gains only ciphertext.

**Test.** `a_relay_that_conceals_its_fragment_obtains_no_second_index`, expected to fail.
