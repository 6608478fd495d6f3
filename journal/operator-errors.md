# Operators' mistakes, and the TLS hello

Model testers found one case of each kind on real processes. Each fix is in one place that all three roles use. The rejected options were not built.

| Fault | Fix | Rejected |
| --- | --- | --- |
| `"100 Kb"` was read as 100,000 bytes, because `bytesize` ignores case | A unit must end in `B` or `bit` | Reading `Mb` as bits: those who meant bytes would silently get an eighth |
| `010.0.0.1`, `10.1` and IPv6 without brackets were accepted. Validators and issuers did not check an edited `config.toml` at all | `is_unambiguous_address`, at each read of a configuration, option or description | Tightening `validate_address`, which stored blocks replay |
| A `reserve_token_count` below 64 silently became 64, and an invalid `GULLWING_LOG` the default | The value applies or is rejected; the filter gives a warning | |
| An empty mount point started as a new node. The next mount hides what it has acknowledged | `NAME.location` records whether the directory was on another file system. Only its loss refuses a start | Refusing every empty directory: a node with a new disk must start and catch up. A bind mount within one file system therefore gets only the warning |
| `issuer voucher` as root wrote a file that the issuer could not read. Its user waited 60 s for "overloaded" | Commands check the owner of `identity.key`. `StorageFailure` is a refusal of its own, and disk errors name their file | Changing the new file's owner, which misses the files that commonware creates |
| SIGHUP ended a node, and systemd counts that as a clean exit | Nodes ignore it. `localnet` and `demo` stop their nodes on it | `Restart=always`, which would restart a retired relay for ever |
| 957 idle monitoring connections aborted a validator | One request per connection, 10 s, and 64 connections, of which a new one closes the oldest | Refusing beyond a limit, with which a leaking scraper would hide `/health` |
| An issuer with a fast clock reported a stopped ledger, and could refuse the current key | It runs on the validators' time, as relays do. The directory's age uses the last confirmed time plus the monotonic clock | |

## The TLS hello

ALPN carried `gullwing-cells/3` in cleartext.

| Option | Assessment |
| --- | --- |
| No ALPN | Earlier listeners accept that, so a mismatch with them would go unnoticed. |
| A hash of the version and the node's id | A random identifier is as easy to match as a name. |
| `h2`, and the version in a first frame | A further round trip on links with client authentication, which get no 0.5-RTT data. |
| **`h2`, and the version in the OCSP field of the listener's key** | Encrypted, in the first flight, and no frame changes. |

With the binary of a67b550 at either end, both directions reported the mismatch. The hello is still recognizable: it offers only raw Ed25519 keys and has no server name. Anyone who
connects can also read the version. Imitating a browser needs another TLS library.
