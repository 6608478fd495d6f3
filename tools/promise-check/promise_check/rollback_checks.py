"""Checks of the record of `rollback_client`. Each yields a description of every violation."""

import math
import signal
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass

from .command_line_client import INCOMPLETE_EXIT_CODE
from .record import Json
from .rollback_client import CONTACT_NAME
from .run import Message, Record

RECEIVE_EVENTS = ("rollback_receive", "rollback_final_receive")
# SIGINT terminates a `receive` that is still opening its store.
ALLOWED_EXIT_CODES = {
    "rollback_send": [INCOMPLETE_EXIT_CODE],
    "rollback_receive": [INCOMPLETE_EXIT_CODE, -signal.SIGINT],
}


@dataclass
class ConversationMessage(Message):
    """`delivered_at` is the start of the `receive` after which the recipient's history first had the message.

    `last_delivered_at` is later if a rollback undid that delivery, and the message arrived again.
    """

    last_delivered_at: float = math.inf
    confirmed_at: float = math.inf


def list_deliveries(event: Json) -> list[Json]:
    return [item for item in event["result"] if item["status"] == "delivered"]


class Conversations(Record):
    """The record, with every send indexed by its random text."""

    def __init__(self, record: Record) -> None:
        super().__init__(record.network, record.events)
        self.final_histories = {event["client"]: event for event in self.list_events("rollback_history")}
        self.messages: dict[str, ConversationMessage] = {}
        for send in self.list_results("rollback_send"):
            text, saved_at = send["arguments"][-1], send["time"] if send["status"] == "saved" else math.inf
            message = ConversationMessage(send["client"], send["peer"], text, send["start"], send["id"], saved_at)
            self.messages[text] = message
        receive_starts: dict[str, float] = {}
        texts: dict[str, set[str]] = {}
        for event in self.list_events(*RECEIVE_EVENTS, "rollback_history"):
            if event["event"] in RECEIVE_EVENTS:
                receive_starts[event["client"]] = event["start"]
            else:
                client = event["client"]
                self._index_history(event, receive_starts.get(client, math.inf), texts.get(client, set()))
                texts[client] = {item.get("text", "") for item in list_deliveries(event)}

    def _index_history(self, history: Json, receive_start: float, previous_texts: set[str]) -> None:
        for item in history["result"]:
            if (message := self.messages.get(item.get("text"))) is None:
                continue
            if item["status"] == "delivered" and history["client"] == message.recipient:
                message.delivered_at = min(message.delivered_at, receive_start)
                if message.text not in previous_texts:
                    message.last_delivered_at = receive_start
            if item["status"] == "saved":
                message.saved_at = min(message.saved_at, history["time"])
            if item.get("delivery") == "confirmed":
                message.confirmed_at = min(message.confirmed_at, history["time"])

    def list_missed_messages(self, receive: Json) -> list[ConversationMessage]:
        """Returns the messages that were saved before `receive` started, and were still undelivered after it."""
        return [
            message
            for message in self.messages.values()
            if message.recipient == receive["client"] and message.saved_at < receive["start"] < message.delivered_at
        ]

    def count_undone_operations(self, operations: list[tuple[str, float]]) -> int:
        """Counts the (client, time) of `operations` that lie between a copy of that client and its restoration."""
        rollbacks = self.list_events("rollback")
        return sum(
            any(event["client"] == client and event["copy_time"] < time < event["time"] for event in rollbacks)
            for client, time in operations
        )


def check_durability(record: Conversations) -> Iterator[str]:
    """A saved message reaches its recipient, and only the recipient's own rollback removes it from the history."""
    stored = {item.get("text") for history in record.final_histories.values() for item in list_deliveries(history)}
    for message in record.messages.values():
        if math.isfinite(min(message.saved_at, message.delivered_at)) and message.text not in stored:
            if not record.count_undone_operations([(message.recipient, message.last_delivered_at)]):
                yield f"{message} is not in the recipient's history"


def check_completeness(record: Conversations) -> Iterator[str]:
    """A `receive` that exits with 0 has missed no message that was saved before it started."""
    for receive in record.list_events(*RECEIVE_EVENTS):
        if receive["exit_code"] == 0:
            for message in record.list_missed_messages(receive):
                yield f"{message} was missed by the receive at {receive['start']:.1f}, which exited with 0"


def check_confirmations(record: Conversations) -> Iterator[str]:
    """No history lists a message as `confirmed` before its recipient has had it."""
    for message in record.messages.values():
        if message.confirmed_at < message.delivered_at:
            yield f"{message} was confirmed at {message.confirmed_at:.1f} and delivered at {message.delivered_at:.1f}"


def check_uniqueness(record: Conversations) -> Iterator[str]:
    """No history has a message twice, and `receive` prints none that the history already has."""
    stored: dict[str, Counter[str]] = {}
    for event in record.list_events(*RECEIVE_EVENTS, "rollback_history"):
        counts = Counter(item["id"] for item in list_deliveries(event))
        if event["event"] in RECEIVE_EVENTS:
            counts += stored.get(event["client"], Counter())
        stored[event["client"]] = counts
        yield from (f"{event['client']} got message {key} {count} times" for key, count in counts.items() if count > 1)


def check_integrity(record: Conversations) -> Iterator[str]:
    """A delivered message has the text, id, sender and recipient of a send."""
    for event in record.list_events(*RECEIVE_EVENTS, "rollback_history"):
        for item in list_deliveries(event):
            message = record.messages.get(item.get("text", ""))
            actual = item["id"], item["from"], event["client"]
            if message is None or actual != (message.id, CONTACT_NAME, message.recipient):
                yield f"{event['client']} received message {item['id']} from {item['from']}, which matches no send"


def check_missing_reports(record: Conversations) -> Iterator[str]:
    """No message is reported as `missing` in a conversation without a rollback."""
    affected_clients = {event[role] for event in record.list_events("rollback") for role in ("client", "peer")}
    for item in record.list_results(*RECEIVE_EVENTS):
        if item["status"] == "missing" and item["client"] not in affected_clients:
            yield f"{item['client']} reported message {item['id']} as missing at {item['time']:.1f}"


def is_during_outage(record: Conversations, event: Json) -> bool:
    outages = (fault for fault in record.list_events("fault") if fault["kind"] in ("partition", "power_loss"))
    return any(fault["time"] < event["time"] and event["start"] < fault["end"] for fault in outages)


def check_recovery(record: Conversations) -> Iterator[str]:
    """No command fails, unless an outage hid every relay. The last `receive` is complete, and every send is saved."""
    for event in (event for event in record.events if event.get("exit_code")):
        is_offline = event["event"] == "rollback_receive" and "no relay answered" in event["stderr"]
        is_offline = is_offline and is_during_outage(record, event)
        if event["exit_code"] not in ([1] if is_offline else ALLOWED_EXIT_CODES.get(event["event"], [])):
            yield f"{event['event']} of {event['client']} exited with {event['exit_code']}: {event['stderr']}"
    for client, history in record.final_histories.items():
        for item in history["result"]:
            if item["status"] in ("pending", "failed"):
                yield f"message {item['id']} is {item['status']} in the final history of {client}"


def count_covered_cases(record: Conversations) -> dict[str, int]:
    messages = record.messages.values()
    sends = [(message.sender, message.sent_at) for message in messages if math.isfinite(message.saved_at)]
    return {
        "undone_sends": record.count_undone_operations(sends),
        "undone_deliveries": record.count_undone_operations([(item.recipient, item.delivered_at) for item in messages]),
        "confirmed": sum(math.isfinite(message.confirmed_at) for message in messages),
        "incomplete_receives_with_missed_message": sum(
            receive["exit_code"] == INCOMPLETE_EXIT_CODE and bool(record.list_missed_messages(receive))
            for receive in record.list_events(*RECEIVE_EVENTS)
        ),
    }


def check_coverage(record: Conversations) -> Iterator[str]:
    """Every client finished, and no other check passes for lack of data."""
    clients = {event[role] for event in record.list_events("rollback_send") for role in ("client", "peer")}
    for client in clients - {event["client"] for event in record.list_events("rollback_final_receive")}:
        yield f"client {client} recorded no final receive"
    yield from (f"{name} is 0" for name, count in count_covered_cases(record).items() if not count)


CHECKS = {
    "durability": check_durability,
    "completeness": check_completeness,
    "confirmations": check_confirmations,
    "uniqueness": check_uniqueness,
    "integrity": check_integrity,
    "missing": check_missing_reports,
    "recovery": check_recovery,
    "coverage": check_coverage,
}


def build_rollback_report(record: Record) -> Json:
    conversations = Conversations(record)
    messages = conversations.messages.values()
    violations = {name: sorted(set(check(conversations))) for name, check in CHECKS.items()}
    return {
        "send_results": Counter(send["status"] for send in record.list_results("rollback_send")),
        "saved": sum(math.isfinite(message.saved_at) for message in messages),
        "delivered": sum(math.isfinite(message.delivered_at) for message in messages),
        "receive_exit_codes": Counter(event["exit_code"] for event in record.list_events(*RECEIVE_EVENTS)),
        "receive_results": Counter(item["status"] for item in record.list_results(*RECEIVE_EVENTS)),
        "rollbacks": len(record.list_events("rollback")),
        **count_covered_cases(conversations),
        "violations": {name: descriptions for name, descriptions in violations.items() if descriptions},
    }
