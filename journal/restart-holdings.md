# What a restart knows of the lost blocks' money

## Problem

A restart from an older state inferred the lost payments from each relay's settled credit and the issuers' totals, and
took what was missing from the treasury. Each kind of lost movement that it could not see gave a wrong balance: a
transfer was charged twice, a bond was paid twice, a grant was undone, and an earlier term's removal was forgotten.

## Options

| Option | Result |
| --- | --- |
| Add each account's net amount of transfers to the credits, and repeat them in a fixed order with refunds and bonds | Built. It fixed both transfer scripts, but not grants or removals, and paid a transfer of a lost grant out of the treasury. It also changed version 4 of the rules and snapshot format 3 in place, so a ledger of 0.4.0 with any transfer would not have opened |
| Certify the whole snapshot | Not built. It has every open claim, and would be written with each block |
| **Certify who owns each unit** | Chosen, as version 5 of the rules |

The *holdings* have the treasury and each account's balance together with its bonds and escrow. The restart still
selects the relays and keys as before, and then takes each bond and escrow from its owner's total. So it infers nothing,
unless the directory is newer than every `credits` file. The last transfers and the ids of the grants make a repetition harmless.

## Cost

- 40 bytes of `credits` per account and per unsettled key, 80 per payer, and 32 per grant and removed relay: about 0.2 MB with 3,000 operators (calculated).
- A validator now also writes that file, before it serves the state, after a grant, a transfer or a top-up of escrow.
- New rules, snapshot format 4, and an upgrade of all validators together.
- Credits that 0.4.0 certified have no holdings, so a restart whose newest credits are that old has its faults.
