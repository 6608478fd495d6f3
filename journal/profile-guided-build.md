# Profile-guided optimization

## Problem

Much of a relay's CPU time is [a flat remainder](cost-by-role.md) that looks like cache and TLB misses. Fat LTO had gained
nothing. A profile lets the compiler move cold code out of the hot paths.

## Result

`capacity` with 2,000 mailboxes and files in memory, alternated on eight cores of a busy machine at 9949aee. The training had
the same seed and size.

| Build | Messages per core-second | Empty poll, µs |
| --- | --- | --- |
| Plain | 716, 583, 525 | 650, 840, 835 |
| Profile-guided | 932, 726, 669 | 370, 505, 850 |

**That gain of a quarter did not hold** at the default size with another seed, on an idle machine and a real disk, at 446b314:

| Build | Messages per core-second | Empty poll, µs | Saved p99 at half the rate, ms |
| --- | --- | --- | --- |
| 541c15c, plain | 660, 687, 665 | 550, 760, 620 | 42, 29, 28 |
| Plain | 840, 842, 942 | 565, 590, 655 | 43, 38, 47 |
| Profile-guided | 887, 904, 823 | 495, 495, 495 | 33, 38, 26 |

An empty poll is 16% cheaper, and the gain per message is within the noise. Polls are most of a fleet's load, so the script was
kept. It needs an LLVM tool and about ten minutes, so `cargo build --release` remains the default.

The plain build's longer tail in the last column is why the [adaptive pause for pushes](wake-up-cost.md#pauses) was withdrawn.
Without it, on another idle machine:

| Plain build | Messages per core-second | Empty poll, µs | Saved p99 at half the rate, ms |
| --- | --- | --- | --- |
| 541c15c | 661, 708, 711 | 600, 665, 655 | 42, 38, 49 |
| 8d33a78 | 738, 801, 794 | 570, 505, 550 | 34, 43, 28 |

The tail is now shorter than that of 541c15c, but the gain per message is 12% and not 27%. So the adaptive pause may have helped
throughput, against the earlier guess. The two variants were not alternated here. Only the last row waited for the deletion of hedged copies.

## Options

| Option | Outcome |
| --- | --- |
| A committed profile | Not built. It has 4 MB, and goes stale with each compiler, feature set and code change. |
| LLVM's continuous mode, for killed processes | `llvm-profdata` rejected each file as truncated. The benchmark's nodes now exit normally. |
| Training on `capacity` alone | Used only for the first table. Code that never runs is optimized for size, which would include repair and a restart. |

Rust compiles a future into the crate that polls it. `run_node` therefore returns a boxed one, so that the benchmark's relays
train the code that `gullwing` links. The gain was measured only in `gullwing-bench`.

## Training on a rollover

The device workers used to be killed before they wrote a profile, so the client's code was optimized for size. They now exit, and the training includes a tenth of `rollover.toml` with another seed.
One run of `rollover-window.toml --scale 0.08` each, side by side on eight cores of a busy machine, near f4fde224:

| Build | Relay CPU in the window, s | Device CPU, s |
| --- | --- | --- |
| Plain, without LTO | 44.5 | 41.2 |
| Profile-guided, with LTO | 35.2 | 29.6 |

That is 0.79 and 0.72, and includes the gain of LTO, which I did not separate. The script took 120 core-minutes.
