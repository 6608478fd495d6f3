# Checked time

Thirteen scripts of testers (models) lost or hid messages after a wrong clock, its correction or a sleep. In each, an irreversible step
had used `Router::now`, which is the device's clock plus the last measured offset.

## Decision

- `CheckedTime` comes only from the router, after a guard has agreed with the offset and before the next jump or dispute. Polls report
  their times in that type, and the erasure of withheld messages and the conclusions of a poll need one.
- A time that has to be stored before the check is *provisional*. One table, keyed by the stored value, holds the device's clock at that
  moment, so no released record changes. The first check corrects all of them in one transaction, and a seal waits for that if it could
  tell one to a peer.
- The device's clock may have been set between the reading and the check, so the correction takes the later of the two possible times.
  A timer can then end late, but not early.
- Opening a client no longer erases by the device's clock. A poll, a follower and each command erase after their chance to ask a guard.

## Rejected, without building them

| Option | Why not |
| --- | --- |
| Shift all expiries at each correction | A device without a real-time clock would extend every timer at each start. |
| Hold deliveries until the check | One disputing guard and no other would block reception. |
| Check the clock before `group remove` commits | Offline, the removal would wait for a timeout. |
| Rank offline choices by the certified time | With a right clock, a peer's earlier choice would win. |
| Repeat a poll after any sleep | A phone sleeps many times in a wait of 10 minutes, and would never complete one. |

## A wrong guess

The first version took a round's start to be known unless the calendar had jumped against the monotonic clock. The property test drew a
sleep and a step that cancel, as in a paused virtual machine, and got a complete poll that lacked a message. So a guard's dispute now
voids a running round too.

## The boot clock

At first a new process could not tell a step of the clock from time that had passed. `Clock::read_boot_time` now gives the boot's id and `CLOCK_BOOTTIME`, which nobody can set
and which runs during a sleep. It gives a provisional time its true age, and one stored check limits each erasure by the device's clock. It stops in a paused virtual machine, so it
can make an erasure late, but not early. The property tests run with and without it.

## What remains

After a reboot, and on systems other than Linux and Android, a clock that is set forward looks like time that has passed, and a disappearing message must be erased without a
network. So a call that asks no guard erases by it. That includes a pending message that was written offline with a slow clock, which is then set right.
[Revisions](revision-times.md) have their own entry.
