# Fuzzing and property tests

## Problem

The fuzz targets were 15 binaries outside the workspace, of which CI checked only the formatting. Several decoders had a
fuzz target or a property test but not both, and five families had neither.

## Options

| Option | Result |
| --- | --- |
| Build the binaries in CI | Not tried: one instrumented build took 21 minutes on a loaded machine |
| Write the missing property tests in each crate | Each check would exist twice |
| Public entry points for private decoders | Test-only code in the shipped crates |
| One library of checks in the workspace, used by proptest and by one libFuzzer binary | Chosen. 19 targets add 3 s to the suite |

The price is that the library compiles private source files of four crates, so a new dependency of those must be added to it.

## Samples must be accepted

A target that rejects every input at its first check still passes. So each check returns whether a decoder accepted the
input, and the suite requires that of every sample. Writing the samples showed two faults in the old `store` target. Its
checksum covered a slot's grants, so no slot ever reached the decoder. And it listed the receipts before the header was
repaired, which found none.

The handshake and the key generation use randomness that cannot be seeded. Their input is a mask that is XORed into a live
message, which reaches the later rounds, but may not replay exactly.
