"""What happens to each team while its devices run random commands. Times are in epochs since the start of the load."""

import asyncio
import time

from .schedule import sleep_until
from .team import Scenario, Team
from .team_device import GROUP_NAME
from .team_record import REVOCATION_DELAY_S

# Every message of the first two epochs of an absence expires unread.
ABSENCE_EPOCH_COUNT = 10


async def change_members(team: Team) -> None:
    """A removed member returns to a snapshot in which it is still a member.

    Another leaves, and is added again. A third restores a backup that lacks the group.
    """
    await team.set_timer("bob", "carol")
    await team.sleep_until_epoch(1, 3)
    snapshot_path = await team.create_snapshot("bob")
    earlier_backup_path = await team.devices["eve"].create_backup()
    await team.add_member("eve")
    await team.sleep_until_epoch(4, 7)
    await team.remove_member("bob")
    await team.sleep_until_epoch(8, 10)
    await team.restore_snapshot("bob", snapshot_path)
    await team.set_timer("admin")
    await team.sleep_until_epoch(11, 13)
    await team.leave_group("carol")
    await team.wait_for_group("admin", None, lambda group: team.get_name("carol") not in group["members"])
    await team.sleep_until_epoch(15, 17)
    await team.devices["admin"].send_message(GROUP_NAME)
    await team.devices["admin"].create_backup()
    await team.add_member("carol")
    await team.sleep_until_epoch(18, 20)
    await team.clear_group_timer()
    team.devices["eve"].recorder.write_event("group_loss", start=time.time())
    await team.restore_snapshot("eve", earlier_backup_path)
    await team.accept_invitation("eve")


async def seize_member(team: Team) -> None:
    """A member recovers from a backup that lacks a removal. Another returns to a snapshot that lacks a new member."""
    await team.sleep_until_epoch(0.5, 2)
    backup_path = await team.devices["bob"].create_backup()
    await team.sleep_until_epoch(2, 3)
    await team.remove_member("dave")
    team.seize_device("bob")
    await team.sleep_until_epoch(4, 6)
    await team.recover_identity("bob", backup_path)
    await team.sleep_until_epoch(7, 12)
    snapshot_path = await team.create_snapshot("carol")
    await team.add_member("eve")
    await team.set_timer("bob", "admin")
    await team.sleep_until_epoch(15, 18)
    await team.restore_snapshot("carol", snapshot_path)


async def seize_administrator(team: Team) -> None:
    """The administrator recovers from a backup that lacks a removal, after its thief has added a member."""
    await team.sleep_until_epoch(0.5, 1.5)
    backup_path = await team.devices["admin"].create_backup()
    await team.sleep_until_epoch(1.5, 2.5)
    await team.remove_member("dave")
    await team.wait_for_group("bob", None, lambda group: team.get_name("dave") not in group["members"])
    team.seize_device("admin")
    await team.add_member_as_thief("eve")
    await team.sleep_until_epoch(5, 7)
    await team.recover_identity("admin", backup_path)
    await team.sleep_until_epoch(12, 16)
    await team.set_timer("admin")


async def recover_without_backup(team: Team) -> None:
    """A member has only its code. Then the administrator returns to a snapshot that lacks a removal.

    One of the member's contacts learns of the recovery only from the revocation log.
    """
    await team.give_link("bob", "eve")
    await team.give_link("eve", "bob")
    await team.sleep_until_epoch(2, 3)
    team.seize_device("bob")
    await team.sleep_until_epoch(3, 6)
    await team.recover_identity("bob", None)
    lockout_time = time.time() + REVOCATION_DELAY_S
    await team.give_link("bob", "admin")
    await team.remove_member("bob")
    await team.add_member("bob")
    await team.sleep_until_epoch(12, 13)
    snapshot_path = await team.create_snapshot("admin")
    await team.sleep_until_epoch(14, 15)
    await team.remove_member("dave")
    await team.sleep_until_epoch(17, 19)
    await team.restore_snapshot("admin", snapshot_path)
    await sleep_until(lockout_time)
    await team.devices["eve"].send_message(team.get_name("bob"))
    await team.seized_devices[0].send_message(team.get_name("eve"))
    await team.seized_devices[0].receive_messages()
    await team.devices["eve"].receive_messages()
    await team.give_link("eve", "bob")
    await team.give_link("bob", "eve")


async def stay_offline(team: Team) -> None:
    """Two members are offline for longer than the retention, and miss a removal."""

    async def leave_for_absence(role: str, earliest: float) -> None:
        await team.sleep_until_epoch(earliest, earliest + 2)
        await team.devices[role].stay_offline(ABSENCE_EPOCH_COUNT * team.schedule.epoch_s)

    async def remove_member() -> None:
        await team.sleep_until_epoch(3.5, 4.5)
        await team.remove_member("dave")

    await asyncio.gather(leave_for_absence("bob", 1), leave_for_absence("carol", 6), remove_member())


SCENARIOS: dict[str, Scenario] = {
    "changes": change_members,
    "member": seize_member,
    "leader": seize_administrator,
    "code": recover_without_backup,
    "absence": stay_offline,
}
