"""Checks of who no longer gets a message in `local-teams`. Each yields a description of every violation."""

import math
from collections.abc import Iterator

from .record import Json
from .team_device import TIMER_S
from .team_record import TeamMessage, Teams, get_message_key, get_team


def list_messages_after_lockout(record: Teams) -> Iterator[tuple[TeamMessage, str]]:
    """Yields each message that had to avoid a seized device, with that device."""
    for seized_device in record.seizure_times:
        user = record.users[seized_device]
        lockout_times = {device: record.get_lockout_time(device, user) for device in record.current_devices}
        for message in record.messages.values():
            if user in message.copies and message.sent_at > lockout_times.get(message.device, math.inf):
                yield message, seized_device


def check_revocations(record: Teams) -> Iterator[str]:
    """After the lockout, a seized device gets no message, and none of its own has the owner's name."""
    for message, seized_device in list_messages_after_lockout(record):
        if seized_device in record.deliveries[message.key]:
            yield f"{message} reached the revoked device {seized_device}"
    for message, delivery in record.list_known_deliveries():
        if message.device in record.seizure_times and "revoked_contact" not in delivery.item:
            if delivery.earliest > record.get_lockout_time(delivery.device, message.user):
                yield f"{message} is from a revoked device, and has its owner's name at {delivery.device}"


def check_forgery_marks(record: Teams) -> Iterator[str]:
    """After a recovery from a backup, the contacts' histories mark all that the thief has written."""
    for device in record.current_devices:
        for item in record.histories[device][-1]["result"]:
            message = record.messages.get(get_message_key(item) or "")
            if message and item["status"] == "delivered" and record.is_from_thief(message):
                is_marked = item["may_be_forged"] or "revoked_contact" in item
                recovery = record.recoveries.get(message.user)
                if recovery and "--network" not in recovery["arguments"] and not is_marked:
                    yield f"{message} is from a thief, and is not marked in the last history of {device}"


def get_removal_time(record: Teams, device: str, user: str, departure: Json) -> float:
    """Returns when `device` had learned of `departure`: by its own command, a notice, or a complete poll."""
    if device == departure["device"]:
        return float(departure["time"])
    times = [
        item["time"]
        for item in record.notices[device].values()
        if user in (record.resolve_name(record.users[device], name) for name in item["notice"].get("removed", []))
    ]
    is_first_device = any(event["device"] == device for event in record.list_events("setup"))
    if departure["event"] == "group_remove" and departure["exit_code"] == 0 and is_first_device:
        # An earlier device could have fetched the removal. It expires, and is void once its sender is revoked.
        revocations = [event["start"] for event in record.list_events("recover") if event["user"] == departure["user"]]
        deadline = min([record.get_expiry_time(departure["start"]), *revocations])
        polls = record.complete_polls[device]
        times += [poll["time"] for poll in polls if departure["time"] < poll["start"] and poll["time"] < deadline]
    return float(min((time for time in times if time > departure["start"]), default=math.inf))


def list_exclusions(record: Teams) -> Iterator[tuple[str, str, Json, float]]:
    """Yields each (device, departed user, departure, time from which the device knew of it)."""
    for user in set(record.users.values()):
        for departure in record.list_departures(user):
            for device, device_user in record.users.items():
                if get_team(device_user) == get_team(user) and device_user != user:
                    if device not in record.seizure_times or device == departure["device"]:
                        yield device, user, departure, get_removal_time(record, device, user, departure)


def list_messages_after_removal(record: Teams) -> Iterator[tuple[TeamMessage, str]]:
    """Yields each message to the group that had to omit a former member, with that member."""
    for device, user, departure, known_at in list_exclusions(record):
        for message in record.messages.values():
            if message.is_for_group and message.device == device and known_at < message.sent_at < departure["end"]:
                yield message, user


def check_removals(record: Teams) -> Iterator[str]:
    """A device that knows of a removal writes nothing to that member, and shows nothing that it wrote afterwards."""
    for message, user in list_messages_after_removal(record):
        if user in message.copies or record.get_earliest_delivery_time(message, user) < math.inf:
            yield f"{message} has a copy for the former member {user}"
    for device, user, departure, known_at in list_exclusions(record):
        for message in record.messages.values():
            if message.user == user and departure["time"] < message.sent_at < departure["end"]:
                delivery = record.deliveries[message.key].get(device)
                if delivery and "group" in delivery.item and delivery.earliest > known_at:
                    yield f"{message} is from a former member, and is shown at {device}"


def check_probes(record: Teams) -> Iterator[str]:
    """In the end, a direct message reaches its contact, and one to the group exactly the expected members."""
    members = {user for event in record.list_events("final_members") for user in event["members"]}
    for message in record.messages.values():
        if message.is_probe and message.device in record.current_devices:
            deliveries = record.deliveries[message.key].values()
            reached = {delivery.user for delivery in deliveries if delivery.device in record.current_devices}
            if not message.is_for_group:
                expected = {message.to}
            elif message.user in members:
                expected = {user for user in members if get_team(user) == get_team(message.user)} - {message.user}
            else:
                expected, reached = set(), reached & members
            if reached != expected or (expected and message.copies.keys() != expected):
                yield f"{message} went to {sorted(message.copies)} and reached {reached}, expected {expected}"


def must_have_timer(record: Teams, message: TeamMessage) -> bool:
    """Returns whether the sender had set the timer or shown its notice, and nobody had cleared it."""
    times = [
        event["time"]
        for event in record.list_events("timer_set")
        if (event["device"], event["arguments"][2]) == (message.device, message.to)
    ] + [
        item["time"]
        for item in record.notices[message.device].values()
        if item["notice"].get("seconds") and item.get("group", item["from"]) == message.to
    ]
    is_cleared = any(
        (get_team(event["user"]), event["arguments"][2]) == (get_team(message.user), message.to)
        for event in record.list_events("timer_clear")
        if event["start"] < message.sent_at
    )
    return min(times, default=math.inf) < message.sent_at and not is_cleared


def find_untimely_erasures(record: Teams, key: str, device: str, earliest: float, latest: float) -> Iterator[str]:
    """Checks a message whose timer started on `device` between `earliest` and `latest`, and that it had by then."""
    for history in record.histories[device]:
        is_too_late, is_too_early = history["start"] > latest + TIMER_S, latest < history["start"] < earliest + TIMER_S
        if is_too_late or (is_too_early and history["time"] < earliest + TIMER_S):
            if (key in map(get_message_key, history["result"])) == is_too_late:
                yield f"message {key} {'outlasts' if is_too_late else 'ends before'} its timer at {device}"


def check_timers(record: Teams) -> Iterator[str]:
    """A message that is sent under a timer has it at all ends, and lasts exactly that long at each."""
    for message in record.messages.values():
        if message.has_timer is False and must_have_timer(record, message):
            yield f"{message} has no timer"
        saved_at = max((copy.saved_at for copy in message.copies.values()), default=math.inf)
        if message.has_timer:
            yield from find_untimely_erasures(record, message.key, message.device, message.sent_at, saved_at)
    for message, delivery in record.list_known_deliveries():
        if message.has_timer == ("expires_at_ms" not in delivery.item):
            yield f"{message} has a timer either at its sender or at {delivery.device}"
        if "expires_at_ms" in delivery.item:
            yield from find_untimely_erasures(record, message.key, delivery.device, delivery.earliest, delivery.latest)


def list_backups(record: Teams) -> Iterator[tuple[Json, list[Json]]]:
    """Yields the history of each backup, with the items of its device's last history before it."""
    for backup in record.list_events("backup_history"):
        earlier = [history for history in record.histories[backup["device"]] if history["time"] < backup["start"]]
        yield backup, earlier[-1]["result"] if earlier else []


def check_backups(record: Teams) -> Iterator[str]:
    """A backup has every entry of the history, except those with a timer."""
    for backup, items in list_backups(record):
        description = f"the backup of {backup['device']} at {backup['start']:.1f}"
        for item in backup["result"]:
            message = record.messages.get(get_message_key(item) or "")
            if "expires_at_ms" in item or (message and message.has_timer):
                yield f"{description} has message {get_message_key(item)}, which has a timer"
        backed_up_ids = {item["id"] for item in backup["result"]}
        for item in items:
            if "expires_at_ms" not in item and item["id"] not in backed_up_ids:
                yield f"{description} lacks message {item['id']}"
