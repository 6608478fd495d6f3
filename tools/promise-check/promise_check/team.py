"""Five users with a group, and the steps of which their scenarios consist."""

import asyncio
import itertools
import random
import time
from collections.abc import Awaitable, Callable
from pathlib import Path

from .command_line import ENVIRONMENT, CommandError
from .command_line_client import INCOMPLETE_EXIT_CODE
from .record import Json, Recorder
from .schedule import Schedule, sleep_until
from .team_device import GROUP_NAME, TIMER_S, Device

STEP_TIMEOUT_S = 90
RETRY_INTERVAL_S = 2
RECOVERY_DELAY_S = 10
# Longer than the delay of a confirmation, report or repeat on a local network.
ROUND_INTERVAL_S = 2.5
# A message reveals a gap, a reply reports it, the sender repeats the missing message, and its recipient fetches it.
FINAL_ROUND_COUNT = 4
ROLES = ("admin", "bob", "carol", "dave", "eve")

Scenario = Callable[["Team"], Awaitable[None]]


class Team:
    """`admin` has a group with `bob`, `carol` and `dave`, who all name each other. `eve` knows only `admin`.

    A user's name is the team's name and its role. Each method takes roles.
    """

    def __init__(
        self, name: str, seed: int, binary: Path, output_directory: Path, network_path: Path, voucher: str
    ) -> None:
        self.name, self.seed, self.binary, self.output_directory = name, seed, binary, output_directory
        self.account_options = ("--network", str(network_path), "--voucher", voucher)
        self.generator = random.Random(f"{seed}/{name}")
        self.recorder = Recorder(output_directory / "record" / f"{name}.jsonl", team=name)
        self.device_numbers = itertools.count()
        self.devices = {role: self._create_device(role) for role in ROLES}
        self.seized_devices: list[Device] = []
        self.recovery_codes: dict[str, str] = {}
        self.links: dict[str, str] = {}
        self.members = set(ROLES) - {"eve"}
        self.schedule = Schedule(0, 0, 0, 0, {})

    def get_name(self, role: str) -> str:
        return f"{self.name}-{role}"

    def list_contacts(self, role: str) -> list[str]:
        return [other for other in ROLES if other != role and ("eve" not in (role, other) or "admin" in (role, other))]

    def _create_device(self, role: str) -> Device:
        path = self.output_directory / "clients" / f"{self.get_name(role)}-{next(self.device_numbers)}"
        path.parent.mkdir(exist_ok=True)
        device = Device(self.binary, path, self.get_name(role), self.recorder.path.parent, self.seed)
        device.contacts = [self.get_name(other) for other in self.list_contacts(role)]
        return device

    async def _wait_until(self, description: str, attempt: Callable[[], Awaitable[bool]]) -> None:
        deadline = time.time() + STEP_TIMEOUT_S
        while not await attempt():
            if time.time() > deadline:
                self.recorder.write_event("step_timeout", description=description)
                return
            await asyncio.sleep(RETRY_INTERVAL_S)

    async def _run_setup_command(self, role: str, *arguments: str) -> list[Json]:
        outcome = await self.devices[role].record_command_once("setup", *arguments)
        if outcome["exit_code"] not in (0, INCOMPLETE_EXIT_CODE):
            raise CommandError(f"{arguments[0]} of {self.get_name(role)} failed: {outcome}")
        return list(outcome["result"])

    async def _create_identity(self, role: str) -> None:
        await self._run_setup_command(role, "init", *self.account_options)
        self.recovery_codes[role] = (await self._run_setup_command(role, "recovery", "create"))[0]["recovery_code"]
        self.links[role] = (await self._run_setup_command(role, "invite"))[0]["link"]

    async def _add_contacts(self, role: str) -> None:
        for other in self.list_contacts(role):
            await self._run_setup_command(role, "contact", "add", self.get_name(other), self.links[other])

    async def wait_for_group(self, role: str, device: Device | None, condition: Callable[[Json], bool]) -> None:
        """Polls on `device`, or on the device of `role`, until its group meets `condition`."""
        polled_device = device or self.devices[role]

        async def poll_once() -> bool:
            await polled_device.receive_messages()
            return (group := await polled_device.show_group()) is not None and condition(group)

        await self._wait_until(f"the group of {polled_device.name} did not change", poll_once)

    async def accept_invitation(self, role: str) -> None:
        await self.wait_for_group(role, None, lambda group: group["state"] == "invited")
        await self.devices[role].run_command("group_accept", "group", "accept", GROUP_NAME)

    async def create_group(self) -> None:
        await asyncio.gather(*map(self._create_identity, ROLES))
        await asyncio.gather(*map(self._add_contacts, ROLES))
        invitees = sorted(self.members - {"admin"})
        await self._run_setup_command("admin", "group", "create", GROUP_NAME, *map(self.get_name, invitees))
        await asyncio.gather(*map(self.accept_invitation, invitees))
        await self.wait_for_group("admin", None, lambda group: not group["invited"])
        await asyncio.gather(
            *(self.wait_for_group(role, None, lambda group: len(group["members"]) == 3) for role in invitees)
        )

    async def sleep_until_epoch(self, earliest: float, latest: float) -> None:
        """Sleeps until a random time between these numbers of epochs after the start of the load."""
        await sleep_until(self.schedule.load_start + self.generator.uniform(earliest, latest) * self.schedule.epoch_s)

    async def _change_group(self, device: Device, action: str, *names: str) -> None:
        await device.run_command(f"group_{action}", "group", action, GROUP_NAME, *names)

    async def add_member(self, role: str) -> None:
        self.members.add(role)
        await self._change_group(self.devices["admin"], "add", self.get_name(role))
        await self.accept_invitation(role)

    async def add_member_as_thief(self, role: str) -> None:
        await self._change_group(self.seized_devices[-1], "add", self.get_name(role))
        await self.accept_invitation(role)

    async def remove_member(self, role: str) -> None:
        self.members.remove(role)
        await self._change_group(self.devices["admin"], "remove", self.get_name(role))

    async def leave_group(self, role: str) -> None:
        self.members.remove(role)
        await self._change_group(self.devices[role], "leave")

    async def set_timer(self, role: str, other_role: str | None = None) -> None:
        """Sets the timer of the conversation with `other_role`, or of the group."""
        name = self.get_name(other_role) if other_role else GROUP_NAME
        await self.devices[role].run_command("timer_set", "timer", "set", name, str(TIMER_S))

    async def clear_group_timer(self) -> None:
        await self.devices["admin"].run_command("timer_clear", "timer", "clear", GROUP_NAME)

    def seize_device(self, role: str) -> None:
        """The device continues its random commands, now for a thief."""
        self.seized_devices.append(self.devices[role])
        self.devices[role].recorder.write_event("seizure")

    async def create_snapshot(self, role: str) -> Path:
        """Returns either a backup or a copy of the data directory."""
        device = self.devices[role]
        return await self.generator.choice([device.create_backup, device.copy_data_directory])()

    async def restore_snapshot(self, role: str, path: Path) -> None:
        """Discards the user's device, and continues from the snapshot."""
        await self.devices[role].stop_load()
        self.devices[role].recorder.write_event("discard")
        device = self.devices[role] = self._create_device(role)
        if path.is_dir():
            path.rename(device.data_directory)
            device.recorder.write_event("fault", kind="old_disk", role="client", node=device.name)
        else:
            await device.run_command("restore", "restore", str(path))
        await device.run_command("contact_list", "contact", "list")
        device.start_load()

    async def recover_identity(self, role: str, backup_path: Path | None) -> None:
        """Follows docs/safety.md on a new device. The first `recover` may be killed."""
        device = self.devices[role] = self._create_device(role)
        device.environment = {**ENVIRONMENT, "GULLWING_RECOVERY_CODE": self.recovery_codes[role]}
        if backup_path:
            await device.run_command("restore", "restore", str(backup_path))
        arguments = ("recover", "--timeout=20", *(() if backup_path else self.account_options))
        kill_probabilities = itertools.chain([0.5], itertools.repeat(0))

        async def recover_once() -> bool:
            outcome = await device.record_command_once("recover", *arguments, kill_probability=next(kill_probabilities))
            self.links[role] = next((item["link"] for item in outcome["result"]), self.links[role])
            return bool(outcome["exit_code"] == 0)

        await self._wait_until(f"{device.name} did not recover", recover_once)
        if not backup_path:
            await self._add_contacts(role)
        device.start_load()

    async def give_link(self, role: str, other_role: str) -> None:
        device, name = self.devices[other_role], self.get_name(role)
        await device.run_command("new_link", "contact", "add", name, self.links[role])
        device.contacts = sorted({*device.contacts, name})

    async def _run_final_commands(self, device: Device) -> None:
        """Lets the team converge, and then sends a probe to the group and to each contact."""
        for recipients in ([GROUP_NAME, *device.contacts], []):
            for _ in range(FINAL_ROUND_COUNT):
                await self._receive_in_step(device, "receive")
            for recipient in recipients:
                await device.send_message(recipient, is_probe=True)
        await self._receive_in_step(device, "final_receive")
        await device.show_group()

    async def _receive_in_step(self, device: Device, event: str) -> None:
        await asyncio.sleep(ROUND_INTERVAL_S)
        await self.round_barrier.wait()
        await device.receive_messages(event)

    async def run_scenario(self, scenario: Scenario, schedule: Schedule) -> None:
        self.schedule = schedule
        for device in self.devices.values():
            device.start_load()
        await scenario(self)
        await sleep_until(schedule.load_end)
        devices = [*self.devices.values(), *self.seized_devices]
        await asyncio.gather(*(device.stop_load() for device in devices))
        await sleep_until(schedule.load_end + RECOVERY_DELAY_S)
        self.recorder.write_event("final_members", members=sorted(map(self.get_name, self.members)))
        self.round_barrier = asyncio.Barrier(len(devices))
        await asyncio.gather(*map(self._run_final_commands, devices))
