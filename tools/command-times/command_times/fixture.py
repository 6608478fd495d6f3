"""A stopped local network with a well-used client, Bob. Every count is its usual value times a scale."""

import contextlib
import dataclasses
import json
import random
import shutil
import string
import sys
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import TypeVar

from .processes import Json, Program, call_method, reserve_closed_port

Item = TypeVar("Item")
SEND_TIMEOUT_S = 300


@dataclass(frozen=True)
class Sizes:
    message_count: int = 2_000
    contact_count: int = 100
    mailbox_count: int = 2
    group_count: int = 3
    member_count: int = 9
    message_length: int = 6_000
    file_length: int = 1_000_000
    backlog_count: int = 200
    outbox_count: int = 50
    client_voucher_count: int = 2
    issuer_voucher_count: int = 100

    def multiply(self, scale: int) -> "Sizes":
        """Returns `scale` times the sizes. Those with a limit in the product stop at ten times."""
        limited_names = ("member_count", "message_length", "file_length")
        sizes = dataclasses.asdict(self).items()
        return Sizes(**{name: size * (min(scale, 10) if name in limited_names else scale) for name, size in sizes})


@dataclass
class Fixture:
    """What the operations need to know about the data. Releases before 0.4.0 leave `has_teams` false."""

    sizes: Sizes = field(default_factory=Sizes)
    has_teams: bool = False
    network: str = ""
    voucher: str = ""
    issuer_directory: str = "issuer"
    relay_directory: str = "relay"
    issued_voucher: str = ""
    spare_link: str = ""
    invitation: str = ""
    second_invitation: str = ""
    message_id: str = ""
    sent_id: str = ""
    file_id: str = ""

    @staticmethod
    def load() -> "Fixture":
        values = json.loads(Path("fixture.json").read_text())
        return Fixture(**values | {"sizes": Sizes(**values["sizes"])})


def generate_text(generator: random.Random, length: int | None = None) -> str:
    """Returns random words, by default with a log-normal length whose median is 55 characters."""
    length = length or 1 + min(int(generator.lognormvariate(4, 1)), 4_000)
    return "a" + "".join(generator.choices(string.ascii_lowercase + " " * 5, k=length - 1))


def run_concurrently(function: Callable[[Item], object], items: Iterable[Item], thread_count: int = 24) -> None:
    with ThreadPoolExecutor(thread_count) as pool:
        list(pool.map(function, items))


def receive_messages(name: str) -> None:
    call_method(name, "receive", {"no_wait": True, "timeout": SEND_TIMEOUT_S})


def wait_until(description: str, predicate: Callable[[], bool]) -> None:
    deadline = time.monotonic() + SEND_TIMEOUT_S
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"expected {description} within {SEND_TIMEOUT_S} s")
        time.sleep(0.5)


class FixtureBuilder:
    """Writes the fixture in the working directory, through the program's own commands and methods."""

    def __init__(self, program: Program, sizes: Sizes, seed: int) -> None:
        self.program, self.sizes, self.generator = program, sizes, random.Random(seed)
        self.fixture = Fixture(sizes, has_teams="group create" in program.list_commands())
        self.members = [f"member-{index}" for index in range(sizes.member_count)]

    def build_fixture(self) -> None:
        with self.program.start_network():
            self.fixture.network = Path("network/network.toml").read_text()
            self.fixture.voucher = Path("network/voucher").read_text().strip()
            run_concurrently(self.create_client, ["alice", "bob", "carol", "others", *self.members], 8)
            with contextlib.ExitStack() as daemons:
                daemons.enter_context(self.program.start_daemon("alice"))
                with self.program.start_daemon("bob"), self.program.start_daemon("carol"):
                    steps = [self.issue_vouchers, self.add_contacts, self.exchange_history, self.create_mailboxes]
                    for step in steps + [self.add_team_data] * self.fixture.has_teams:
                        print(step.__name__, file=sys.stderr)
                        step()
                    receive_messages("bob")
                    wait_until("an empty outbox", lambda: not call_method("bob", "outbox"))
                self.send_texts([("alice", "bob")] * self.sizes.backlog_count)
        for name in ["alice", "carol", "others", *self.members]:
            shutil.rmtree(name)
        Path("fixture.json").write_text(json.dumps(dataclasses.asdict(self.fixture)))

    def create_client(self, name: str) -> None:
        self.program.run_command(name, "init", "--network", "network/network.toml", "--voucher", self.fixture.voucher)

    def issue_vouchers(self) -> None:
        nodes = json.loads(Path("network/nodes.json").read_text())
        directories = {node["role"]: str(Path(node["data_dir"]).resolve().relative_to(Path.cwd())) for node in nodes}
        self.fixture.issuer_directory, self.fixture.relay_directory = directories["issuer"], directories["relay"]
        vouchers: list[str] = []

        def issue_voucher(_index: int) -> None:
            [record] = self.program.run_command(directories["issuer"], "issuer", "voucher", "--tokens", "5000")
            vouchers.append(record["voucher"])

        run_concurrently(issue_voucher, range(self.sizes.issuer_voucher_count), 4)
        self.fixture.issued_voucher = vouchers.pop()
        for voucher in vouchers[: self.sizes.client_voucher_count - 1]:
            call_method("bob", "voucher.add", {"code": voucher})

    def add_contacts(self) -> None:
        for name in ("alice", "carol"):
            call_method("bob", "contact.add", {"name": name, "link": call_method(name, "invite")["link"]})
            call_method(name, "contact.add", {"name": "bob", "link": call_method("bob", "invite")["link"]})

        def add_member(name: str) -> None:
            [record] = self.program.run_command(name, "invite")
            for owner in ("alice", "bob"):
                call_method(owner, "contact.add", {"name": name, "link": record["link"]})

        run_concurrently(add_member, self.members, 8)
        self.fixture.spare_link = self.program.run_command("others", "invite")[0]["link"]
        # These contacts never write. Their links are the mailboxes of offline identities, 100 each.
        for first_index in range(0, self.sizes.contact_count, 100):
            shutil.copytree("others", "batch")
            with reserve_closed_port() as proxy, self.program.start_daemon("batch", "--socks5", proxy):
                for index in range(first_index, min(first_index + 100, self.sizes.contact_count)):
                    link = call_method("batch", "mailbox.create", {"name": f"mailbox-{index}"})["link"]
                    call_method("bob", "contact.add", {"name": f"contact-{index}", "link": link})
            shutil.rmtree("batch")

    def send_texts(self, pairs: list[tuple[str, str]]) -> None:
        def send_text(message: tuple[str, str, str]) -> None:
            sender, name, text = message
            result = call_method(sender, "send", {"name": name, "text": text, "timeout": SEND_TIMEOUT_S})
            if result["status"] != "saved":
                raise RuntimeError(f"a send from {sender} returned {result}, expected saved")

        run_concurrently(send_text, [(*pair, generate_text(self.generator)) for pair in pairs])

    def exchange_history(self) -> None:
        pairs = [("bob", "alice"), ("alice", "bob"), ("bob", "carol"), ("carol", "bob")]
        self.send_texts(self.generator.choices(pairs, weights=[40, 50, 5, 5], k=self.sizes.message_count))
        receive_messages("bob")
        messages: list[Json] = call_method("bob", "history", {"contact": "alice"})
        self.fixture.message_id = messages[len(messages) // 2]["id"]
        self.fixture.sent_id = call_method("bob", "send", {"name": "contact-0", "text": "Unconfirmed"})["id"]

    def create_mailboxes(self) -> None:
        for index in range(1, self.sizes.mailbox_count):
            call_method("bob", "mailbox.create", {"name": f"mailbox-{index}"})

    def add_team_data(self) -> None:
        """Bob administers `team`, whose members have accepted, and is invited to Alice's `club`."""
        options = {"timeout": SEND_TIMEOUT_S}
        call_method("bob", "group.create", {"name": "team", "contacts": self.members} | options)

        def accept_invitation(name: str) -> None:
            with self.program.start_daemon(name):
                receive_messages(name)
                [group] = call_method(name, "group.show")
                call_method(name, "group.accept", {"name": group["name"]} | options)

        run_concurrently(accept_invitation, self.members, 8)
        wait_until("all acceptances", lambda: not call_method("bob", "group.show", {"name": "team"})[0]["invited"])
        call_method("alice", "group.create", {"name": "club", "contacts": ["bob", *self.members]} | options)
        for index in range(2, self.sizes.group_count):
            contacts = self.generator.sample(self.members, 5)
            call_method("bob", "group.create", {"name": f"group-{index}", "contacts": contacts} | options)

        Path("file.bin").write_bytes(self.generator.randbytes(self.sizes.file_length))
        file = {"path": str(Path("file.bin").resolve())}
        self.fixture.file_id = call_method("bob", "send", {"name": "carol", "file": file} | options)["id"]

        def create_invitation(inviter: str, name: str) -> str:
            parameters = {"single_use": True, "name": name, "voucher": self.fixture.voucher}
            return str(call_method(inviter, "invite", parameters)["link"])

        with self.program.start_daemon("member-0"), self.program.start_daemon("others"):
            self.fixture.invitation = create_invitation("member-0", "robert")
            self.fixture.second_invitation = create_invitation("others", "robert")
        self.program.run_command("newcomer", "join", "--name", "bob", create_invitation("bob", "newcomer"))
        shutil.rmtree("newcomer")
