# Fixed: a long revocation log admitted the revoked device of an unnamed group member

- **Found by:** A model that tested the revocation log.
- **Symptom:** With over 4,096 entries, a member's seized device was shown in the group under her suggested name, if her revocation preceded the reader's fetch of the member list.
- **Cause:** Only named contacts were looked up, and an unknown status counted as not revoked.
- **Fix:** The transaction that opens an envelope leaves it pending if its sender has an unknown status, and would get a contact's name or writes to a stored group. The fetch then makes that lookup. The lookups before each envelope now include the members. Checking only listed members was rejected: a text can precede the list, and attribution is never revised.
- **Cost:** One proof per member. If a sender's first envelope precedes that proof, the lookup shows the guard that the envelope was real. That also applies to a contact's first certificate with a recovery code. A text that precedes the group's invitation still counts as a stranger's, and is not looked up.
- **Test:** `a_long_log_admits_no_revoked_device_of_an_unnamed_member`.
