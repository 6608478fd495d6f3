# Reordering between relays was classified as a low MTU

**Found by** a model developer, who compared `rollover-lossy.toml` at 5404910 and c1dd56f. The p99 of sends had risen from 528 to 975 ms.

**Cause.** The [fix for a low MTU](low-mtu-between-relays-blocks-sends.md) sent a padded and a short probe together, and counted the padded one as lost
if the first acknowledgement omitted it. With jitter, the short one arrives first half of the time. Three such rounds ended a working
session, and its cells used TCP until the next handshake. No release had the bug.

**Fix.** The first omission causes another short probe. The padded probe is lost only if it is still missing when that or a later packet is acknowledged.

**Cost.** Detecting a low MTU takes six round trips instead of three. Reordering by more than a round trip still counts as loss.

One run each of `rollover-lossy.toml`, reduced to 8,000 devices, 40 s and 8 cores, without relay failures. Both builds logged the verdicts, and omitted
the [full polls of new mailboxes](fast-clock-suppresses-hints.md). The p99 of 5404910 was 558 ms.

| | Before | After |
| --- | --- | --- |
| False verdicts of a low MTU | 1,046 | 0 |
| Send to saved, p99 | 997 ms | 569 ms |

**Tests.** `keeps_a_session_whose_short_packets_overtake_the_long_ones` failed without the fix.
`detects_a_low_mtu_when_a_padded_probe_leaves_the_acknowledgement_mask_before_its_loss_is_confirmed` covers a busy session.
