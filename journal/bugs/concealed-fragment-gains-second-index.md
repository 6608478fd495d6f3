# Open: a relay can obtain a second index

It is a documented limit. A relay that conceals the fragment that it got from the sender is helped to another index.

**Cause.** No holder knows to which relay the sender gave an index, so concealment looks like a lost put.

**Attempt.** Helpers assumed that the first n put candidates had the index of their rank. That refused the test's request, but broke two
tests of repair, since a relay that missed its put could then take no other index. It would not cover a hedge's recipient either.

**Why it is open.** The manifest is signed before the sender chooses spare relays. A relay that keeps a put without acknowledging it
looks to the sender and to every holder like one whose put was lost, so any rule that stops the first also bars the second from repairs.
The relay gains only ciphertext.

**Test.** `a_relay_that_conceals_its_fragment_obtains_no_second_index`, expected to fail.

**Cost.** None: the bug is open.
