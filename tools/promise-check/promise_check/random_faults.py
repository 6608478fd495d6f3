"""A seeded plan of node faults that stays within the fault model."""

import random
from collections.abc import Iterator

from .faults import OLD_DISK_AGE_EPOCHS, Fault, FaultKind, Node
from .network import Network

# In epochs. No fault covers a claim or audit window, which has two.
DURATION_RANGE = (0.1, 1.2)
RESTART_EPOCHS = 0.5
RELAY_FAULTS_PER_EPOCH = 2
# The validators and the issuer fail in turn, so that at most one validator is behind, and the debit log survives.
AUTHORITY_FAULT_INTERVAL_EPOCHS = 3
OUTAGE_INTERVAL_EPOCHS = 6


def draw_authority_faults(nodes: list[Node], epoch_count: int, generator: random.Random) -> Iterator[Fault]:
    validators, issuers = ([node for node in nodes if node.role == role] for role in ("validator", "issuer"))
    choices: list[tuple[FaultKind, list[Node]]] = [
        ("wipe", generator.sample(validators, 1)),
        ("old_disk", generator.sample(validators, 1)),
        ("pause", generator.sample(validators, 2)),
        ("kill", validators),
        ("old_disk", issuers),
        ("pause", issuers),
        ("kill", issuers),
    ]
    generator.shuffle(choices)
    starts = range(OLD_DISK_AGE_EPOCHS, epoch_count - 2, AUTHORITY_FAULT_INTERVAL_EPOCHS)
    for start, (kind, targets) in zip(starts, choices, strict=False):
        end = start + generator.uniform(0.1, AUTHORITY_FAULT_INTERVAL_EPOCHS - OLD_DISK_AGE_EPOCHS - RESTART_EPOCHS)
        yield from (Fault(kind, node, start, end) for node in targets)


def draw_relay_faults(
    relays: list[Node], network: Network, epoch_count: int, generator: random.Random
) -> Iterator[Fault]:
    def draw_fault(kind: FaultKind, targets: list[Node], earliest: float, latest: float) -> list[Fault]:
        start, duration = generator.uniform(earliest, latest), generator.uniform(*DURATION_RANGE)
        return [Fault(kind, node, start, start + duration) for node in targets]

    kinds: list[FaultKind] = ["kill", "pause"]
    disk_kinds: list[FaultKind] = ["wipe", "old_disk"]
    last_start = epoch_count - DURATION_RANGE[1]
    phases = [
        [node for node in relays if network.relay_phases[node.id] == phase]
        for phase in sorted(set(network.relay_phases.values()))
    ]
    # Each phase loses n - k disks, which P1 allows, and again only after those messages have expired.
    for members in phases:
        for earliest in range(OLD_DISK_AGE_EPOCHS, epoch_count - 4, network.retention_epochs + 6):
            lost_relays = generator.sample(members, network.fragment_count - network.required_count)
            for index, node in enumerate(lost_relays):
                yield from draw_fault(disk_kinds[index % 2], [node], earliest, earliest + 3)
    for earliest in range(1, epoch_count - 4, OUTAGE_INTERVAL_EPOCHS):
        members = generator.choice([relays, *phases])
        targets = generator.sample(members, len(members) - network.required_count + 1)
        yield from draw_fault(generator.choice(kinds), targets, earliest, earliest + 3)
    for _ in range(RELAY_FAULTS_PER_EPOCH * epoch_count):
        yield from draw_fault(generator.choice(kinds), generator.sample(relays, 1), 0, last_start)


def get_exclusive_interval(fault: Fault) -> tuple[float, float]:
    """Returns the epochs during which the fault's node can have no other."""
    return fault.start - (OLD_DISK_AGE_EPOCHS if fault.kind == "old_disk" else 0), fault.end + RESTART_EPOCHS


def draw_faults(nodes: list[Node], network: Network, epoch_count: int, generator: random.Random) -> list[Fault]:
    """Returns faults that end within `epoch_count` epochs. Of two that overlap at a node, the first drawn is kept."""
    faults = list(draw_authority_faults(nodes, epoch_count, generator))
    for fault in draw_relay_faults([node for node in nodes if node.role == "relay"], network, epoch_count, generator):
        start, end = get_exclusive_interval(fault)
        intervals = [get_exclusive_interval(other) for other in faults if other.node is fault.node]
        if all(other_end < start or end < other_start for other_start, other_end in intervals):
            faults.append(fault)
    return faults
