# Builds, installs and module structure

## The client-only build

It is not in the product, which takes no new features for now, but in `experiments/client-only-build.patch`.

`commonware-runtime`, which only the validator needs, does not build for macOS or 32-bit ARM. A client needs none of
the node roles.

| Option | Result |
| --- | --- |
| One feature per role | Not built. `demo`, `localnet` and `network` need all three roles, and CI would check eight combinations |
| A second binary | Not built. It would have another name in every document |
| One default feature, `operator` | Chosen. The default build's dependencies and their features are unchanged |

The static aarch64 client has 20.5 MB, against 30.1 MB for the whole binary of 0.3.0. Under QEMU it exchanged messages
over UDP and TCP, a file and a backup with a native client. No other target was built.

The omitted commands are hidden subcommands, because the parser's own error would call them unknown. The build allows
dead code, which the default build reports: otherwise each helper of an operator's command would need an attribute.

## The systemd units

`packaging/check-units` passed under systemd 252, in a Debian 12 container, with every node on port 443. The units needed
no change. The container had no cgroup controllers, so `MemorySwapMax=0` had no effect there, and its hard limit of
20,000 open files was below `LimitNOFILE`. No unit has run across a reboot.

## Upgrades

Each earlier fixture was written by one release. A real network is run by all of them in turn, so
`upgraded-network-v3` is too. Its test passed without a change to the product.

## CI

A warm run of 1,085 s ran its test binaries in sequence: 220 s for the end-to-end tests, 78 s for the simulations, 190 s
for the upgrades and 48 s for the app. The upgrade tests mostly wait, and passed at a load average above 100 on 32
cores, so the simulations and the app now run beside them. The tests with real-time limits still run alone.

Clippy compiled the dependencies' macros and C code at `opt-level = 3`. For the client-only build that took 12.1 CPU
minutes, against 4.8 at level 0, in one run each on a loaded machine.

## Import cycles

| Crate | Top-level modules in a cycle, before | After |
| --- | --- | --- |
| `protocol` | 25 of 39 | 0 |
| `consensus` | 4 of 16 | 0 |
| `relay` | 11 of 30 | 0 |
| `validator` | 4 and 2 of 19 | 2 and 2: `service` holds the tables of `reachability`, and `data_directory` names a `ChainNumber` |

In `protocol`, a directory contains its recoveries, and each contains the certificate of an earlier directory. Leaf
modules alone did not cut that. The types stay below `directory`, and their checks against a version moved into it. That
made some fields visible to the crate. `routing` has a cycle of 16 modules around its shared context, which was not cut.

## Code for earlier releases

| Code | Decision |
| --- | --- |
| The return from pages to a whole directory update, for a guard of 0.2.0 | Deleted. Such a guard cannot connect |
| `apply_version_1_tombstone` | Kept. It applies stored deletion orders, without which a fragment stays until it expires |
| `predates_version_3`, `accepts_version_1_snapshots` | Kept in the main loop. They decide which stored blocks and snapshots are valid |
| The ALPN case of `is_mismatch` | Kept. It lets no old program run, and only names the cause of its refusal |
| `send::Sender` | Not renamed, because it is public. The private type of the same name was |

A scan for repeated runs of five or more lines in the changes since 0.3.0 found signatures, imports, delegating trait
methods and the records that the bindings must mirror, but no repeated logic.
