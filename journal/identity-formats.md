# Formats of certificates, links and envelopes

**Problem.** A mailbox's keys were its address, its owner's identity and the authority to name a successor. A thief copied all three. After the
documented procedure for a lost phone, a contact's next `send` was still read on that phone, and 18 more cases were known. The envelope had to gain a certificate,
a signed route, a stream, a content kind, a group id and a timer, and keep 1,024 bytes of body: 338 bytes for all of that. Stored links and waiting envelopes had to stay valid.

All lengths are calculated from the encodings, and checked by `every_certificate_and_header_fits_beside_a_body_of_1024_bytes`. The rejected options were not built.

## Who can revoke

| Option | Certificate | Result |
| --- | --- | --- |
| A 16-byte secret on the device, whose hash is in the certificate | 163 bytes | Any 16 bytes are an entry. A thief can revoke. Identities that a backup lacks need their secrets to be derivable from the code and a link. Old links need a second kind of entry. |
| A signature by the device key | 147 | The same derivation problem: the device key and the recovery key's blinding factor would each depend on the other. |
| **A signature by the recovery key of a generation number** | 147 | One kind of entry. Later device keys are random. The ledger verifies 99 bytes, and logs 16. |

The cost is that validators see the recovery key and the generation, so they can link two revocations of one identity. They cannot link two identities.

## Identities without a recovery code

The first design left a contact with an old link *unbound* until it had received a certificate. It then recognized no revocation, and a thief could bind it after the recovery.

Instead, such an identity's device key is the mailbox's root key with a fixed blinding factor. An old link, contact or envelope then *is* a certificate of generation 0, and there is no unbound state.
Its 175-character link stays current.

The mailbox's X25519 key was the obvious device key, and is wrong: a device key outlasts a retired mailbox, and that key would decrypt its envelopes. The blinded root key reveals the root
scalar, which can authorize fetches of the retired mailbox, but decrypts nothing.

The successor of generation 0 needs its proof. A second MAC (16 bytes) can be forged by the thief of the *recipient's* mailbox, who would pin an identity of their own under a contact's name for good.
So it is a signature (96 bytes with the key), which always fits beside generation 1.

## Mistakes found while writing it

- An endorsement needs only the successor's public id, so a third party could attach itself to someone's link as the predecessor. The route's signature now covers the endorsement.
- A signed route does not prove that its signer holds the mailbox, which the old MAC did. Mallory can route her contacts' replies to Bob. A second signature by the mailbox would add 64 bytes to
  envelopes and 102 characters to links. A 4-byte tag of the recipient's id can be matched with 2^32 attempts. Each envelope has the whole 16-byte id instead.
- BIP 39's checksum accepts one in 16 miscopied codes. `recover` would then report success for an identity that nobody knows, and leave the real one unrevoked. Codes now have 12 more check bits. A search still costs one hash for each of 2^128 values.
- A successor with a random device key cannot be recovered from the code and a backup that precedes the code. It is now derived from both.

## Budget beside a full body

| Sender | Mandatory bytes, with the longest header | Route | Fits |
| --- | --- | --- | --- |
| Generation 0 | 176 | 96, or 160 after a move | Implicit route |
| Generation 1 | 208 | 160 | With a shorter body |
| Generation 1 with an endorsement | 304 | 160 | With a shorter body |
| From generation 2 | 291 | 160 | With a shorter body |

A route that does not fit, and that the contact lacks, costs one more token for a control message.

No field marks the old formats. Another HPKE `info` would double the trial decryptions of every undecryptable envelope, and a marker byte would match one in 256 old MACs. The decoder therefore tries the current format's MAC first, and then the old one.
