# Fragments without repeated manifests

## Problem

A phone with 62 messages each way used up to 1.97 of its 2 MB a day. A fragment is a 764-byte manifest and a 470-byte
shard, so each envelope crossed the sender's and the recipient's link as five full cells, three fifths of them manifests.

## Towards the recipient

| Option | Verdict |
| --- | --- |
| One holder sends the manifest | Its failure costs a timeout. |
| No token and no signature, about 510 bytes | The recipient could not check that an envelope was paid for, nor submit a receipt record. |
| The whole manifest, coded k of n, about 750 bytes | Two do not fit a cell. |
| **The token and the signature coded k of n, the rest computed: 614 bytes** | Chosen, and the only one built. Two fit a cell with 9 bytes to spare. |

With k = 2, or 3 of 4, a cell can have room for only one. It is then shorter than before.

A compact fragment cannot be verified alone. Trying every subset of k grows exponentially with n, so the client decodes
once. On any failure it lists the relays involved again in the full form, where the old code finds the culprit. Each failure
moves at least one relay to that form, so a visit has at most one failed decoding per relay.

- **Price.** One forging holder can cost the recipient another round trip and about 1.6 times the old bytes. An invented
  fragment also starts a search of the other candidates, which used to cost the relay a token. The client stores each
  manifest until it expires, or a late holder would look like an incomplete envelope.
- **Small-order keys.** Under ZIP 215 one signature by such a key fits every manifest. A sender could have stored wrong
  receipt hashes while the recipient computed right ones, and had its message delivered unpaid. Such a key takes the full form.
- **Paging.** Invented envelopes could fill the window that pauses the honest relays. They now count only for their own relay.
- **Cover** in a page falls back as well. A middle could otherwise recognize it by withholding three answers. **Open:** a
  subscription that falls back repeats its cover request, so until its next renewal a guard can recognize cover pushes. Ending
  the subscription at once would let a forging holder cause a renewal every half second.

The onion layers got lengths that fit the new contents, and page cursors shrank to 16 bytes. These were not measured separately.

## From the sender

Puts were then the largest part, at 426 kB. The middle now copies the encrypted manifest from the first put into the other four.
An explicit key would not fit the first put's cell, so that one derives it from its channel, and the others carry it.

The first version had a fault. If the first cell of one envelope of a long message was lost, all five relays looked late,
and the hedges moved the whole envelope out of the three relays that a routine poll asks. Now a follower whose leader may be
lost is retried before it is hedged, a retry is never abbreviated, and no two of those three puts share a cell.

## Bytes

`gullwing-bench bandwidth`, MB a day for seeds 1, 2 and 3.

| Build | Idle | 62 messages each way |
| --- | --- | --- |
| Before | 0.79, 0.73, 0.89 | 1.91, 1.84, 1.97 |
| Compact fragments and layer lengths | 0.58, 0.54, 0.65 | 1.55, 1.50, 1.59 |
| Also shared prefixes, and the unrelated Noise handshakes | 0.52, 0.49, 0.59 | 1.20, 1.15, 1.23 |

By the count of cells, shared prefixes save 0.19 MB of the last step: 124 cells of 1,229 bytes replace 248 of 1,374.

| What remains for seed 1, kB | Idle | 62 messages each way |
| --- | --- | --- |
| Fragments, page summaries and answers to acknowledgements | 218 | 358 |
| Puts and token requests | | 281 |
| Fetches and acknowledgements | 158 | 229 |
| Handshakes and packet headers | 62 | 154 |
| Status and directory | 81 | 95 |
| Answers to puts, and tokens | | 83 |

## Server CPU

`perf record` of `capacity --mailbox-count 3000 --duration-s 6` on three server cores of a busy machine, in µs per message.
The three builds alternated. The last also has other changes at storage.

| Build | Cells | Recipient's guard and middle | Sender's guard and middle | Storage |
| --- | --- | --- | --- | --- |
| Before | 47.5 | 214, 216, 210 | 343, 337, 336 | 1,311, 1,272, 1,245 |
| Compact fragments | 44.8 | 169, 197, 168 | 281, 333, 296 | 1,145, 1,274, 1,197 |
| Also shared prefixes | 40.0 | 164, 167, 159 | 288, 276, 277 | 975, 987, 928 |

Only the cell counts are reliable. The recipient's side fell by 17% with compact fragments, but the roles that hardly changed
fell by 6% to 10% in the same runs, so **the gain is about a tenth**. That of shared prefixes is within the noise.

Nothing was changed in the onion layers' or the middle's code for speed. On the recipient's side all AES-GCM, that of the links
included, takes about 13 µs per message, of which key schedules are 2. The middle's own functions take under 2. Cached key
schedules would cost 1,100 bytes per channel. The rest is sockets and a flat remainder.

## Privacy

| `shared-guard` with cover, before → after | Receive guard's right guesses, % | Cover detection (0.5 is none) |
| --- | --- | --- |
| Polling, 8 seeds | 28 → 27 | 0.509 → 0.508 |
| Pushed, 4 seeds of 4 epochs | 57 → 57 | 0.534 → 0.531 |

The send guard's figures moved by less than a point. `linkability --skip-controls` found no violation in any population, and
`simulate` none in 800 seeds. Four of the nine populations and half of the seeds ran before the fix of lost leaders.

The first run gave a cover detection of 0.62. The instrument took five long cells for one envelope, which now has three, so it
selected irregular bursts. It now counts fragments, and treats a layer of over 700 bytes as one, not only of over 1,000.

A model review found that a subscription's fallback requested its cover pushes again. They then came twice, once in each form,
while a real push came once, so a guard could tell them apart. A cover push now follows the channel's current lease, and the
fallback requests none.

## Not built

Five acknowledgements in one cell need 27 bytes less in each, and would save about 330 bytes per envelope.
