"""The measured operations, in the order in which they run, each as a command, a daemon method and a binding call."""

import random
import shlex
from collections.abc import Mapping
from dataclasses import dataclass, field
from datetime import timedelta

from .fixture import SEND_TIMEOUT_S, Fixture, generate_text
from .processes import PASSPHRASE

TIMEOUT = timedelta(seconds=SEND_TIMEOUT_S)
# Stands for the result of `recovery.create`.
CREATED_CODE = "$recovery_code"


@dataclass(frozen=True)
class Reference:
    """A binding argument that the worker supplies: an enum value, the file, or the result of an earlier call."""

    name: str


@dataclass(frozen=True)
class Operation:
    """An interface that has no form of the operation omits it. `binding` is a name and its arguments."""

    label: str
    command: str | None = None
    method: tuple[str, Mapping[str, object]] | None = None
    binding: tuple[object, ...] | None = None
    data_directory: str = "bob"
    needs_teams: bool = field(default=False, kw_only=True)


@dataclass(frozen=True)
class FillOutbox:
    """Not measured: queues messages while the stored proxy refuses connections."""

    message_count: int
    label: str = "pending outbox"


POLL = ("Client.poll", Reference("PollMode.IMMEDIATE"), TIMEOUT)
RECEIVE = (f"receive --no-wait --timeout {SEND_TIMEOUT_S}", ("receive", {"no_wait": True, "timeout": SEND_TIMEOUT_S}))


def build_named_operation(command: str, binding: str | None, *extra_arguments: object, **values: object) -> Operation:
    """Builds an operation whose three forms take the same `values`, in the same order."""
    words = [word for value in values.values() for word in (value if isinstance(value, list) else [value])]
    return Operation(
        command,
        f"{command} {shlex.join(map(str, words))}",
        (command.replace(" ", "."), values),
        (f"Client.{binding}", *values.values(), *extra_arguments) if binding else None,
    )


def build_send(label: str, name: str, text: str, needs_teams: bool = False) -> Operation:
    method = ("send", {"name": name, "text": text})
    binding = ("Client.send_message", name, text.encode(), TIMEOUT)
    return Operation(label, shlex.join(["send", name, text]), method, binding, needs_teams=needs_teams)


def build_binding(name: str, *arguments: object) -> Operation:
    return Operation(name, binding=(name, *arguments))


def list_reading_operations(fixture: Fixture) -> list[Operation]:
    before = fixture.message_id
    return [
        Operation("first open", "status", binding=("Client.open", "bob", PASSPHRASE)),
        Operation("receive, backlog", *RECEIVE, POLL),
        Operation("receive, nothing new", *RECEIVE, POLL),
        build_named_operation("status", "get_status"),
        build_named_operation("outbox", "list_outbox"),
        build_named_operation("invite", "get_link"),
        build_named_operation("contact list", "list_contacts"),
        build_named_operation("contact verify", "get_safety_number", name="alice"),
        build_named_operation("mailbox list", "list_mailboxes"),
        build_named_operation("group show", "list_groups"),
        Operation("mailbox", "mailbox"),
        Operation("history, all", "history", ("history", {}), ("Client.list_history",)),
        Operation("history, page", "history --limit 20", ("history", {"limit": 20}), ("Client.list_history", None, 20)),
        Operation(
            "history, earlier page",
            f"history --contact alice --limit 20 --before {before}",
            ("history", {"contact": "alice", "limit": 20, "before": before}),
            ("Client.list_history", "alice", 20, before),
        ),
        Operation(
            "history, search",
            "history --search absentword",
            ("history", {"search": "absentword"}),
            ("Client.search_history", "absentword"),
            needs_teams=True,
        ),
        Operation(
            "history export",
            f"history export {fixture.file_id} exported.bin",
            ("history.export", {"id": fixture.file_id}),
            ("Client.read_file", fixture.file_id),
            needs_teams=True,
        ),
        Operation(
            "send, cost",
            "send team --file file.bin --dry-run",
            ("send.cost", {"name": "team", "length": fixture.sizes.file_length}),
            ("Client.compute_file_cost", "team", fixture.sizes.file_length),
            needs_teams=True,
        ),
        Operation("subscribe", method=("subscribe", {}), binding=("Client.open_event_log",)),
        Operation("directory export", "directory export directory.bin", binding=("Client.export_directory",)),
        Operation(
            "directory import",
            "directory import directory.bin",
            binding=("Client.import_directory", Reference("Client.export_directory")),
        ),
        Operation("proxy show", method=("proxy.show", {})),
        Operation("recovery generate", method=("recovery.generate", {}), binding=("generate_recovery_code",)),
        Operation("completions", "completions bash"),
        build_binding("Client.read_event_log", 0, 100),
        build_binding("Client.draw_poll_delay", timedelta(minutes=15)),
        build_binding("Client.requires_recovery", "mailbox-1", None, Reference("Retirement.GRACEFUL")),
        build_binding("generate_passphrase"),
        build_binding("is_passphrase_guessable", PASSPHRASE),
        build_binding("export_store_key", "bob", PASSPHRASE),
        build_binding("Client.open_with_key", "bob", Reference("export_store_key")),
        build_binding("Client.confirm_contact_list"),
    ]


def list_sending_operations(fixture: Fixture, members: list[str], file_path: str) -> list[Operation]:
    generator = random.Random(0)
    text = generate_text(generator, 80)
    return [
        Operation(
            "voucher add",
            f"voucher add {fixture.issued_voucher}",
            ("voucher.add", {"code": fixture.issued_voucher}),
            ("Client.redeem_voucher", fixture.issued_voucher),
        ),
        build_binding("Client.add_voucher", fixture.voucher),
        build_binding("Client.refill_tokens"),
        build_send("send", "alice", text),
        build_binding("Client.send", "alice", text.encode(), TIMEOUT),
        build_send("send, long text", "alice", generate_text(generator, fixture.sizes.message_length)),
        build_named_operation("resend", "resend_message", TIMEOUT, id=fixture.sent_id),
        Operation(
            "send, file",
            "send alice --file file.bin",
            ("send", {"name": "alice", "file": {"path": file_path}}),
            ("Client.send_file", "alice", Reference("file"), TIMEOUT),
            needs_teams=True,
        ),
        build_named_operation("list create", "create_broadcast_list", name="news", contacts=members),
        build_named_operation("list add", "add_list_member", name="news", contact="carol"),
        build_named_operation("list drop", "remove_list_member", name="news", contact="carol"),
        build_named_operation("list show", "list_broadcast_lists"),
        build_send("send, list", "news", text),
        build_named_operation("list remove", "remove_broadcast_list", name="news"),
        build_send("send, group", "team", text, needs_teams=True),
        build_named_operation("group create", "create_group", TIMEOUT, name="crew", contacts=members),
        build_named_operation("group add", "add_group_member", TIMEOUT, name="team", contact="carol"),
        build_named_operation("group remove", "remove_group_member", TIMEOUT, name="team", contact=members[-1]),
        build_named_operation("group accept", "accept_group", TIMEOUT, name="club"),
        build_named_operation("group rename", "rename_group", name="club", new_name="society"),
        build_named_operation("timer set", "set_timer", TIMEOUT, name="team", seconds=3600),
        build_named_operation("timer clear", "set_timer", None, TIMEOUT, name="team"),
        Operation(
            "confirmations",
            "confirmations team immediate",
            ("confirmations.set", {"name": "team", "is_immediate": True}),
            ("Client.set_immediate_confirmations", "team", True),
        ),
        build_named_operation("group leave", "leave_group", TIMEOUT, name="team"),
        build_named_operation("group delete", "delete_group", name="team"),
    ]


def list_identity_operations(fixture: Fixture) -> list[Operation]:
    return [
        build_named_operation("contact add", "add_contact", name="dave", link=fixture.spare_link),
        build_named_operation("contact rename", "rename_contact", name="dave", new_name="david"),
        build_named_operation("contact block", "block_contact", name="contact-1"),
        build_named_operation("contact unblock", "unblock_contact", name="contact-1"),
        build_named_operation("contact accept", "accept_contact", name="newcomer"),
        build_named_operation("contact remove", "remove_contact", name="david"),
        Operation(
            "invite, single use",
            "invite --single-use --name erin",
            ("invite", {"single_use": True, "name": "erin"}),
            ("Client.create_invitation", "erin"),
            needs_teams=True,
        ),
        Operation(
            "join",
            f"join --name frank {fixture.second_invitation}",
            ("join", {"link": fixture.second_invitation, "name": "frank"}),
            ("Client.join", fixture.second_invitation, "frank", TIMEOUT),
        ),
        build_named_operation("mailbox create", "create_mailbox", name="tips"),
        build_named_operation("mailbox publish", "check_and_publish_mailbox", name="tips"),
        build_binding("Client.publish_mailbox", "tips"),
        build_named_operation("mailbox move", "move_contact", contact="carol", mailbox="mailbox-1"),
        Operation(
            "mailbox reports",
            "mailbox reports tips off",
            ("mailbox.reports", {"name": "tips", "is_enabled": False}),
            ("Client.set_automatic_reports", "tips", False),
        ),
        build_named_operation("mailbox retire", "retire_mailbox", None, Reference("Retirement.GRACEFUL"), name="tips"),
        Operation(
            "passphrase change",
            "passphrase change",
            ("passphrase.change", {"passphrase": PASSPHRASE, "new_passphrase": PASSPHRASE}),
            ("change_passphrase", "bob", PASSPHRASE, PASSPHRASE),
        ),
        Operation(
            "backup", "backup backup.bin", ("backup", {"passphrase": PASSPHRASE}), ("Client.create_backup", PASSPHRASE)
        ),
        Operation(
            "restore",
            "restore backup.bin",
            binding=("Client.restore_backup", "restored", PASSPHRASE, Reference("Client.create_backup")),
            data_directory="restored",
        ),
        Operation(
            "init",
            "init --network network/network.toml",
            binding=("Client.create", "created", PASSPHRASE, fixture.network),
            data_directory="created",
        ),
        Operation(
            "join, new identity",
            f"join --name grace {fixture.invitation}",
            binding=("Client.create_from_invitation", "joined", PASSPHRASE, fixture.invitation),
            data_directory="joined",
        ),
    ]


def list_outbox_operations(fixture: Fixture, proxy: str) -> list[Operation | FillOutbox]:
    return [
        Operation(
            "proxy set",
            f"proxy set {proxy}",
            ("proxy.set", {"passphrase": PASSPHRASE, "address": proxy}),
            ("change_proxy", "bob", PASSPHRASE, proxy),
        ),
        FillOutbox(fixture.sizes.outbox_count),
        Operation("outbox, pending", "outbox", ("outbox", {}), ("Client.list_outbox",)),
        Operation("status, pending", "status", ("status", {}), ("Client.get_status",)),
        Operation(
            "proxy clear",
            "proxy clear",
            ("proxy.clear", {"passphrase": PASSPHRASE}),
            ("change_proxy", "bob", PASSPHRASE, None),
        ),
        Operation("receive, pending outbox", *RECEIVE, POLL),
    ]


def list_final_operations(fixture: Fixture) -> list[Operation]:
    return [
        build_named_operation("history delete", "delete_message", id=fixture.message_id),
        build_named_operation("history clear", "delete_conversation", name="alice"),
        build_named_operation("recovery create", "create_recovery_code"),
        Operation("receive, after recovery create", *RECEIVE, POLL),
        Operation("recover, dry run", "recover --dry-run", ("recover", {"dry_run": True}), ("Client.plan_recovery",)),
        Operation(
            "recover",
            "recover",
            ("recover", {"recovery_code": CREATED_CODE}),
            ("Client.recover", Reference("Client.create_recovery_code"), TIMEOUT),
        ),
        build_binding("Client.suspend"),
        Operation("wipe", "wipe --yes", ("wipe", {"yes": True}), ("wipe", "bob")),
    ]


def list_operator_operations(fixture: Fixture) -> list[Operation]:
    voucher = fixture.issued_voucher
    issuer_arguments = {
        "status": "",
        "voucher": "--tokens 100",
        "vouchers": "",
        "label": f"{voucher} field-office",
        "refill": f"{voucher} --tokens 100",
        "limit": f"{voucher} --daily-tokens 1000",
        "expire": f"{voucher} --days 30",
        "revoke": voucher,
    }
    ledger_arguments = dict.fromkeys(["status", "relays", "claims", "balances", "committee", "votes"], "")
    return [
        *(
            Operation(f"issuer {name}", f"issuer {name} {arguments}", data_directory=fixture.issuer_directory)
            for name, arguments in issuer_arguments.items()
        ),
        *(
            Operation(f"ledger {name}", f"ledger {name} --network network/network.toml {arguments}")
            for name, arguments in (ledger_arguments | {"directory": "--output ledger-directory.bin"}).items()
        ),
        Operation("relay status", "relay status", data_directory=fixture.relay_directory),
    ]


def list_operations(fixture: Fixture, proxy: str = "", file_path: str = "") -> list[Operation | FillOutbox]:
    """`proxy` is an address that refuses connections, and `file_path` the absolute path of the fixture's file."""
    members = [f"member-{index}" for index in range(fixture.sizes.member_count)]
    return [
        *list_reading_operations(fixture),
        *list_sending_operations(fixture, members, file_path),
        *list_identity_operations(fixture),
        *list_operator_operations(fixture),
        *list_outbox_operations(fixture, proxy),
        *list_final_operations(fixture),
    ]
