"""A recorded run, indexed for the checks."""

import math
from collections import defaultdict
from dataclasses import dataclass
from functools import cached_property
from itertools import chain

from .network import Network
from .record import Json
from .schedule import Schedule

ENVELOPE_BYTES = 1024


@dataclass
class Message:
    """A send and its outcome. A time is infinite if the event was never observed."""

    sender: str
    recipient: str
    text: str
    sent_at: float
    id: str | None = None
    saved_at: float = math.inf
    delivered_at: float = math.inf
    relays: tuple[str, ...] = ()

    @property
    def envelope_count(self) -> int:
        return math.ceil(len(self.text) / ENVELOPE_BYTES)

    def __str__(self) -> str:
        return f"message {self.id} from {self.sender} to {self.recipient}, sent at {self.sent_at:.1f},"


@dataclass
class Record:
    network: Network
    events: list[Json]

    @cached_property
    def events_by_type(self) -> dict[str, list[Json]]:
        events = defaultdict(list)
        for event in self.events:
            events[event["event"]].append(event)
        return events

    def list_events(self, *types: str) -> list[Json]:
        return sorted(chain(*(self.events_by_type[name] for name in types)), key=lambda event: event["time"])

    def list_results(self, *types: str) -> list[Json]:
        """Returns the daemon's objects in events of `types`, each merged with the fields of its event."""
        return [
            event | item
            for event in self.list_events(*types)
            for item in (event["result"] if isinstance(event["result"], list) else [event["result"]])
        ]

    def get_fault_times(self, *kinds: str) -> dict[str, float]:
        """Returns the end of each node's last fault of `kinds`, or its start if it has no end."""
        faults = self.list_events("fault")
        return {fault["node"]: fault.get("end") or fault["time"] for fault in faults if fault["kind"] in kinds}

    @cached_property
    def surviving_relays(self) -> set[str]:
        return self.network.relay_phases.keys() - self.get_fault_times("destroy").keys()

    @cached_property
    def claims(self) -> dict[tuple[str, str], Json]:
        """The last sample of each claim, by relay and issuer key."""
        samples = self.list_events("ledger")
        return {(claim["relay"], claim["key_id"]): claim for sample in samples for claim in sample["claims"]}

    @cached_property
    def paid_claims(self) -> list[Json]:
        return [claim | claim["state"] for claim in self.claims.values() if claim["state"]["name"] == "paid"]


class Run(Record):
    """The record of daemons that followed `schedule`."""

    def __init__(self, network: Network, schedule: Schedule, events: list[Json]) -> None:
        super().__init__(network, events)
        self.schedule = schedule

    @cached_property
    def deliveries(self) -> dict[str, list[Json]]:
        """The delivered messages, by the interface that reported them."""
        reports = {
            "notifications": self.list_results("receive_notification"),
            "polls": [poll | item for poll in self.list_results("receive_result") for item in poll["delivered"]],
            "history": self.list_results("history_result"),
        }
        return {source: [item for item in items if item["status"] == "delivered"] for source, items in reports.items()}

    @cached_property
    def messages(self) -> dict[str, Message]:
        """Every attempted send, by its random text."""
        messages = {
            send["text"]: Message(send["client"], send["to"], send["text"], send["time"])
            for send in self.list_events("send")
        }
        reports = self.list_results("send_result", "saved_notification", "initial_history_result", "history_result")
        for report in reports:
            if (message := messages.get(report.get("text"))) and message.sender == report["client"]:
                message.id = message.id or report["id"]
        messages_by_id = {message.id: message for message in messages.values()}
        for report in reversed(reports):
            if report["status"] == "saved" and (message := messages_by_id.get(report["id"])):
                message.saved_at, message.relays = report["time"], tuple(report.get("relays", ()))
        for report in chain(reports, *self.deliveries.values()):
            if report["status"] == "delivered" and (message := messages.get(report.get("text"))):
                message.delivered_at = min(message.delivered_at, report["time"])
        return messages

    @cached_property
    def oldest_unexpired_epoch(self) -> int:
        """The oldest epoch whose fragments have not expired at the erasure deadline."""
        return self.network.get_epoch(self.schedule.erasure_deadline) - self.network.retention_epochs
