"""The record of `local-teams`, indexed for the checks. A time is infinite if its event was never observed."""

import hashlib
import math
import re
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field

from .record import Json
from .run import Record
from .team_device import GROUP_NAME

REVOCATION_DELAY_S = 120
RECEIVE_EVENTS = ("receive", "final_receive")


def get_message_key(item: Json) -> str | None:
    """Returns the key of a text or file, and None for any other record."""
    return item["file"]["name"] if "file" in item else item["text"].partition(" ")[0] if "text" in item else None


def get_sent_key(send: Json) -> str:
    """Returns the key in the last argument of `send`, which is a text or a path."""
    return str(send["arguments"][-1].partition(" ")[0].rpartition("/")[2])


def get_team(user: str) -> str:
    return user.partition("-")[0]


def get_administrator(user: str) -> str:
    return f"{get_team(user)}-admin"


def list_deliveries(event: Json) -> list[Json]:
    items = event["result"] if isinstance(event["result"], list) else [event["result"]]
    return [item for item in items if item["status"] == "delivered"]


@dataclass
class Copy:
    """What the sender reported about one recipient of a message."""

    id: str
    saved_at: float = math.inf
    confirmed_at: float = math.inf
    failed_at: float = math.inf


@dataclass
class TeamMessage:
    key: str
    device: str
    user: str
    to: str
    hash: str
    sent_at: float
    is_probe: bool
    copies: dict[str, Copy] = field(default_factory=dict)
    has_timer: bool | None = None

    @property
    def is_for_group(self) -> bool:
        return self.to == GROUP_NAME

    def __str__(self) -> str:
        return f"message {self.key} to {self.to}, sent at {self.sent_at:.1f},"


@dataclass
class Delivery:
    """A device got `item` between `earliest` and `latest`. `earliest` is -inf if it came from a backup."""

    device: str
    user: str
    key: str
    item: Json
    earliest: float
    latest: float
    hash: str | None = None


class Teams(Record):
    def __init__(self, record: Record) -> None:
        super().__init__(record.network, record.events)
        self.histories: dict[str, list[Json]] = defaultdict(list)
        for history in self.list_events("history"):
            if history["exit_code"] == 0:
                self.histories[history["device"]].append(history)
        self.users = {event["device"]: event["user"] for event in self.events if "device" in event}
        self.seizure_times: dict[str, float] = {event["device"]: event["time"] for event in self.list_events("seizure")}
        discarded_devices = {event["device"] for event in self.list_events("discard")}
        self.current_devices = self.users.keys() - self.seizure_times.keys() - discarded_devices
        self.complete_polls: dict[str, list[Json]] = defaultdict(list)
        for receive in self.list_events(*RECEIVE_EVENTS):
            if receive["exit_code"] == 0 and all(item["status"] != "pending" for item in receive["result"]):
                self.complete_polls[receive["device"]].append(receive)
        self.recoveries = {event["user"]: event for event in self.list_events("recover") if event["exit_code"] == 0}
        self.messages = {
            event["key"]: TeamMessage(
                event["key"],
                event["device"],
                event["user"],
                event["to"],
                event["hash"],
                event["time"],
                event["is_probe"],
            )
            for event in self.list_events("message")
        }
        self.deliveries: dict[str, dict[str, Delivery]] = defaultdict(dict)
        self.notices: dict[str, dict[str, Json]] = defaultdict(dict)
        self.suggested_names: dict[tuple[str, str], str] = {}
        self._index_notices()
        self._index_sends()
        self._index_deliveries()

    def _index_notices(self) -> None:
        """Keeps each notice with the first history that has it."""
        for group in self.list_results("group_show"):
            self.suggested_names |= {(group["user"], name): user for name, user in group["suggested_names"].items()}
        for device, histories in self.histories.items():
            for history in histories:
                for item in history["result"]:
                    if "notice" in item and item["id"] not in self.notices[device]:
                        self.notices[device][item["id"]] = item | {"time": history["time"]}
                        for name, user in re.findall(r"(stranger-\w+) \(([\w-]+)\)", str(item["notice"])):
                            self.suggested_names[history["user"], name] = user

    def resolve_name(self, user: str, name: str) -> str:
        """Returns the user whom `user` calls `name`, which a notice follows with a suggested name."""
        name = name.partition(" ")[0]
        return self.suggested_names.get((user, name), name)

    def _index_copy(self, message: TeamMessage, report: Json, time: float) -> None:
        recipient = self.resolve_name(message.user, report.get("to", message.to))
        copy = message.copies.setdefault(recipient, Copy(report["id"]))
        if report["status"] == "saved":
            copy.saved_at = min(copy.saved_at, time)
        if report["status"] == "failed":
            copy.failed_at = min(copy.failed_at, time)
        if report.get("delivery") == "confirmed":
            copy.confirmed_at = min(copy.confirmed_at, time)

    def _index_sends(self) -> None:
        for event in self.list_events("send", "history"):
            for item in event["result"]:
                if event["event"] == "send":
                    self._index_copy(self.messages[get_sent_key(event)], item, event["time"])
                elif "to" in item and (message := self.messages.get(get_message_key(item) or "")):
                    message.has_timer = "expires_at_ms" in item
                    for report in item.get("recipients", [item | {"to": message.to}]):
                        self._index_copy(message, report, event["time"])

    def _index_deliveries(self) -> None:
        earliest_times: dict[str, float] = {}
        for event in self.list_events("history", "receive_notification", *RECEIVE_EVENTS):
            device = event["device"]
            for item in list_deliveries(event):
                if device not in self.deliveries[key := get_message_key(item) or item["id"]]:
                    earliest = earliest_times.get(device, -math.inf)
                    delivery = Delivery(device, event["user"], key, item, earliest, event["time"])
                    if "text" in item:
                        delivery.hash = hashlib.sha256(item["text"].encode()).hexdigest()
                    self.deliveries[key][device] = delivery
            if event["event"] == "history" and event["exit_code"] == 0:
                earliest_times[device] = event["start"]
        for event in self.list_events("exported_file"):
            self.deliveries[event["key"]][event["device"]].hash = event["hash"]

    def list_known_deliveries(self) -> Iterator[tuple[TeamMessage, Delivery]]:
        for key, message in self.messages.items():
            yield from ((message, delivery) for delivery in self.deliveries[key].values())

    def get_earliest_delivery_time(self, message: TeamMessage, user: str) -> float:
        """Returns a time before which no device of `user` had `message`."""
        deliveries = [delivery for delivery in self.deliveries[message.key].values() if delivery.user == user]
        first_delivery = min(deliveries, key=lambda delivery: delivery.latest, default=None)
        return first_delivery.earliest if first_delivery else math.inf

    def is_from_thief(self, message: TeamMessage) -> bool:
        return message.sent_at > self.seizure_times.get(message.device, math.inf)

    def get_lockout_time(self, device: str, user: str) -> float:
        """Returns the time from which `device` must treat the seized device of `user` as revoked."""
        if user not in self.recoveries:
            return math.inf
        times = [self.recoveries[user]["time"] + REVOCATION_DELAY_S]
        for item in self.list_results("receive_notification", "new_link", *RECEIVE_EVENTS):
            if (item["device"], item.get("name"), item.get("is_recovery")) == (device, user, True):
                times.append(item["time"])
        return float(min(times))

    def list_departures(self, user: str) -> list[Json]:
        """Returns the commands that ended a membership of `user`, each with the `end` at which it was invited again."""
        additions = [event for event in self.list_events("group_add") if event["arguments"][-1] == user]
        return [
            event
            | {"end": min((item["start"] for item in additions if item["start"] > event["start"]), default=math.inf)}
            for event in self.list_events("group_remove", "group_leave")
            if user == (event["arguments"][-1] if event["event"] == "group_remove" else event["user"])
        ]

    def list_interruptions(self, user: str) -> list[Json]:
        """Returns the departures of `user`, and its restores of a backup that lacks the group."""
        return self.list_departures(user) + [event for event in self.list_events("group_loss") if event["user"] == user]

    def is_invited_by_thief(self, user: str) -> bool:
        additions = self.list_events("group_add")
        return any(event["arguments"][-1] == user and event["device"] in self.seizure_times for event in additions)

    def is_accepting_invitee(self, user: str, start: float, end: float) -> bool:
        """Returns whether `user` was invited at `start`, accepted, and did not depart before that or before `end`."""
        additions = [event["start"] for event in self.list_events("group_add") if event["arguments"][-1] == user]
        invited_at = max((time for time in additions if time < start), default=math.inf)
        acceptances = [event["time"] for event in self.list_events("group_accept") if event["user"] == user]
        accepted_at = min((time for time in acceptances if time > invited_at), default=-math.inf)
        has_departed = any(invited_at < item["start"] < max(accepted_at, end) for item in self.list_interruptions(user))
        return start <= accepted_at and not has_departed and not self.is_invited_by_thief(user)

    def is_member(self, user: str, start: float, end: float) -> bool:
        """Returns whether `user` was a member from `start` to `end`, and not through a thief's invitation."""
        if self.is_invited_by_thief(user):
            return False
        acceptances: list[float] = [
            event["time"] for event in self.list_events("group_accept") if event["user"] == user
        ]
        joined_at = max((time for time in acceptances if time < start), default=math.inf if acceptances else -math.inf)
        return joined_at < start and not any(joined_at < item["start"] < end for item in self.list_interruptions(user))

    def get_expiry_time(self, sent_at: float) -> float:
        """Returns the time until which the relays keep a message that was sent at `sent_at`, at least."""
        epoch_count = self.network.get_epoch(sent_at) + self.network.retention_epochs
        return self.network.origin_s + epoch_count * self.network.epoch_s

    def get_poll_time(self, message: TeamMessage, user: str) -> float:
        """Returns the end of the first complete poll of `user` between the save of its copy and the expiry."""
        polls = (poll for polls in self.complete_polls.values() for poll in polls if poll["user"] == user)
        saved_at, expiry_time = message.copies[user].saved_at, self.get_expiry_time(message.sent_at)
        times: list[float] = [poll["time"] for poll in polls if saved_at < poll["start"] and poll["time"] < expiry_time]
        return min(times, default=math.inf)

    def is_polled_before_expiry(self, message: TeamMessage, user: str) -> bool:
        return math.isfinite(self.get_poll_time(message, user))
