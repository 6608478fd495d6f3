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

## Without the boot clock

After a reboot, and on systems other than Linux and Android, a clock that was set gives the same readings as time that has passed. No rule is right for both, so each step
takes the side that loses no message, and the right clock pays for it:

| Step | Rule | Cost with a right clock |
| --- | --- | --- |
| A call that asks no guard finds an expired message | It hides the message. A poll or a follower erases it once it has tried the guards, and so does any call 10 minutes after the first. | Someone who runs only one `history` leaves the message in the store, although it is not listed. |
| The check finds a pending message that was written offline | Its day for the transfer starts again. | It is sent although a day has passed, unless an offline poll has withdrawn it. |
| The check finds an offline removal | It counts from the check. No peer has been told earlier. | The administrator sees what the member wrote in between, as the members that polled then do. |

Letting `history` ask a guard was rejected: a command that has never used the network would connect, perhaps without the proxy that its user passes to the others.

## What remains

A disappearing message must be erased without a network. So a clock that was set forward still erases it early if no guard answers, or none is asked for 10 minutes. The
device then has exactly the store and the readings of one whose message has expired.

[Revisions](revision-times.md) have their own entry. A link that is printed offline could take its revision from the last certified time. But that is the backup's, so with a
right clock the link would lose against the lost device's later routes, and a contact that adds it would write to a mailbox that the backup lacks. That case needs no wrong clock.
