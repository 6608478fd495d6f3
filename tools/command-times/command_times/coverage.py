"""Checks that every command, daemon method and binding is measured, or skipped for a stated reason."""

import re
from pathlib import Path

from .fixture import Fixture
from .interfaces import find_command
from .operations import Operation, list_operations
from .processes import Program

CRATES = Path(__file__).resolve().parents[3] / "crates"

SERVER = "It runs until it is stopped. gullwing-bench measures the nodes."
CONSTANT_SIZE = "It writes one node's files or one ledger transaction, whatever the size of the data."
# A name also covers its subcommands.
SKIPPED_REASONS = {
    "command": {
        "daemon": "Its start is the daemon's `first open`.",
        "ui": "experiments/app-latency measures the app, which calls the daemon's methods.",
        "demo": "It has no input, and waits for an epoch.",
        "network": "Founding has no input but a few descriptions.",
        "relay claim": "It waits for an ended epoch. gullwing-bench measures settlement.",
        **dict.fromkeys(["localnet start", "relay run", "issuer run", "validator run"], SERVER),
        **dict.fromkeys(["relay init", "relay retire", "issuer init", "issuer write-off"], CONSTANT_SIZE),
        **dict.fromkeys(["validator", "ledger transfer"], CONSTANT_SIZE),
    },
    "method": {},
    "binding": {
        "Client.follow": "It runs until `suspend`. The daemon runs the same function.",
        "Client.set_recovery_code": "An identity gets one code, and `create_recovery_code` calls the same function.",
        **dict.fromkeys(["Client.set_event_handler", "Client.set_event_listener"], "It stores one pointer."),
    },
}


def list_methods() -> set[str]:
    """Returns the serde names of the variants of the daemon's enums, and `subscribe`, which the connection serves."""
    methods = {"subscribe"}
    for path in (CRATES / "gullwing/src/daemon").glob("*.rs"):
        for body in re.findall(r'^#\[serde\(tag = "method".*?\n}', path.read_text(), re.MULTILINE | re.DOTALL):
            variants = re.findall(r'^(?:    #\[serde\(rename = "(.+)"\)\]\n)?    ([A-Z]\w+)', body, re.MULTILINE)
            methods |= {name or re.sub(r"\B([A-Z])", r"_\1", variant).lower() for name, variant in variants}
    return methods - {"unknown"}


def list_bindings() -> set[str]:
    """Returns the functions, and the methods of `Client`, that uniffi exports."""
    bindings = set()
    for path in (CRATES / "gullwing-bindings/src").rglob("*.rs"):
        for item in re.findall(r"^#\[uniffi::export.*?\n}", path.read_text(), re.MULTILINE | re.DOTALL):
            prefix = "Client." if "\nimpl Client" in item else ""
            bindings |= {prefix + name for name in re.findall(r"pub (?:async )?fn (\w+)", item)}
    return bindings


def list_coverage_errors(program: Program) -> list[str]:
    operations = [operation for operation in list_operations(Fixture()) if isinstance(operation, Operation)]
    commands = program.list_commands()
    measured_names = {
        "command": {find_command(item.command, commands) or item.command for item in operations if item.command},
        "method": {item.method[0] for item in operations if item.method},
        "binding": {str(item.binding[0]) for item in operations if item.binding},
    }
    errors = []
    for kind, names in {"command": set(commands), "method": list_methods(), "binding": list_bindings()}.items():
        skipped = SKIPPED_REASONS[kind]
        uncovered_names = [name for name in names - measured_names[kind] if not find_command(name, skipped)]
        errors += [f"the {kind} `{name}` is neither measured nor skipped" for name in uncovered_names]
        stale_names = measured_names[kind] - names | (skipped.keys() - {find_command(name, skipped) for name in names})
        errors += [f"the {kind} `{name}` does not exist" for name in stale_names]
    return sorted(errors)
