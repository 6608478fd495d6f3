"""Checks of the texts and files of `local-teams`. Each yields a description of every violation."""

import math
import signal
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import pairwise

from .command_line_client import INCOMPLETE_EXIT_CODE
from .record import Json
from .team_device import GROUP_NAME
from .team_record import (
    RECEIVE_EVENTS,
    TeamMessage,
    Teams,
    get_administrator,
    get_message_key,
    get_sent_key,
    get_team,
    list_deliveries,
)

ENDED_MEMBERSHIP_ERROR = "you or its recipient are no longer in the group"
REVOKED_LIST_ERROR = f'the member list of group "{GROUP_NAME}" is from a revoked device'
NON_MEMBER_ERRORS = (
    f'unknown contact "{GROUP_NAME}"',
    f'group "{GROUP_NAME}" is not accepted yet',
    f'group "{GROUP_NAME}" is one that you have left',
    f'group "{GROUP_NAME}" no longer has you as a member',
)


def is_between_members(
    record: Teams, message: TeamMessage, recipient: str, sender_end: float, recipient_end: float
) -> bool:
    """Returns whether the sender stays until `sender_end`, and `recipient` until `recipient_end`.

    An invitee that later accepts counts as a recipient of the administrator's messages.
    """
    if not message.is_for_group:
        return True
    is_recipient = record.is_member(recipient, message.sent_at, recipient_end) or (
        message.user == get_administrator(recipient)
        and record.is_accepting_invitee(recipient, message.sent_at, recipient_end)
    )
    return is_recipient and record.is_member(message.user, message.sent_at, sender_end)


def is_due(record: Teams, message: TeamMessage, recipient: str) -> bool:
    """Returns whether `recipient` must be shown its copy: after a poll in time, or else by a repeat.

    A repeat needs the device that sent the message, and goes only to the device for which it was saved.
    """
    saved_at = message.copies[recipient].saved_at
    if record.is_polled_before_expiry(message, recipient):
        return is_between_members(record, message, recipient, saved_at, record.get_poll_time(message, recipient))
    has_new_device = recipient in record.recoveries and message.sent_at < record.get_lockout_time(
        message.device, recipient
    )
    is_repeatable = message.device in record.current_devices and not message.has_timer and not has_new_device
    has_no_departure = is_between_members(record, message, recipient, math.inf, math.inf)
    return math.isfinite(saved_at) and is_repeatable and has_no_departure


def is_withdrawn(record: Teams, message: TeamMessage, report: Json) -> bool:
    """Returns whether a departure preceded the first `report` that the copy has failed."""
    recipient = record.resolve_name(message.user, report.get("to", message.to))
    if report["status"] != "failed" or not message.is_for_group:
        return False
    failed_at = message.copies[recipient].failed_at
    return any(
        record.is_invited_by_thief(user) or any(item["start"] < failed_at for item in record.list_interruptions(user))
        for user in (message.user, recipient)
    ) and not is_between_members(record, message, recipient, failed_at, failed_at)


def check_durability(record: Teams) -> Iterator[str]:
    """A saved message reaches its recipient, even after its expiry. Only a timer removes it from a history."""
    for message in record.messages.values():
        for recipient in message.copies:
            if is_due(record, message, recipient) and record.get_earliest_delivery_time(message, recipient) == math.inf:
                yield f"{message} was saved, and never reached {recipient}"
    final_keys = {device: set(map(get_message_key, items[-1]["result"])) for device, items in record.histories.items()}
    for message, delivery in record.list_known_deliveries():
        if "expires_at_ms" not in delivery.item and message.key not in final_keys[delivery.device]:
            yield f"{message} was delivered, and is not in the last history of {delivery.device}"
    for message in record.messages.values():
        if message.copies and message.has_timer is not True and message.key not in final_keys[message.device]:
            yield f"{message} is not in the last history of its sender"


def check_outbox(record: Teams) -> Iterator[str]:
    """Every copy ends up saved, also after a kill, unless a departure withdraws it."""
    for device in record.current_devices:
        for item in record.histories[device][-1]["result"]:
            if "to" in item and (message := record.messages.get(get_message_key(item) or "")):
                for report in item.get("recipients", [item]):
                    if report["status"] != "saved" and not is_withdrawn(record, message, report):
                        yield f"{message} is {report['status']} for {report['to']} in the last history of {device}"


def check_uniqueness(record: Teams) -> Iterator[str]:
    """No history has a message twice or regains one, and no device prints one that it has reported before."""
    reported: dict[tuple[str, str], set[str | None]] = defaultdict(set)
    stored: dict[str, set[str | None]] = defaultdict(set)
    for event in record.list_events("history", "receive_notification", *RECEIVE_EVENTS):
        source = "receive" if event["event"] in RECEIVE_EVENTS else event["event"]
        device, counts = event["device"], Counter(map(get_message_key, list_deliveries(event)))
        earlier = reported[device, source] - (stored[device] if source == "history" else set())
        for key, count in counts.items():
            if count > 1 or key in earlier:
                yield f"{device} got message {key} again at {event['time']:.1f}, by {source}"
        reported[device, source] |= counts.keys()
        if source == "history" and event["exit_code"] == 0:
            stored[device] = set(counts)


def check_integrity(record: Teams) -> Iterator[str]:
    """A delivered text or file has the bytes and the id of a send to that user."""
    for key, deliveries in record.deliveries.items():
        for delivery in deliveries.values():
            if (message := record.messages.get(key)) is None:
                yield f"{delivery.device} got message {key}, which nobody sent"
            elif get_team(delivery.user) != get_team(message.user) or message.to not in (GROUP_NAME, delivery.user):
                yield f"{message} was delivered to {delivery.device}"
            elif delivery.hash != message.hash and (delivery.hash or "expires_at_ms" not in delivery.item):
                yield f"{message} has the hash {delivery.hash} at {delivery.device}, expected {message.hash}"
            elif (copy := message.copies.get(delivery.user)) and copy.id != delivery.item["id"]:
                yield f"{message} has the id {delivery.item['id']} at {delivery.device}, expected {copy.id}"


def check_names(record: Teams) -> Iterator[str]:
    """A message is shown under its author's name and in its group. Only a seized device's may be a stranger's."""
    for message, delivery in record.list_known_deliveries():
        item = delivery.item
        shown = record.resolve_name(delivery.user, item["from"]), item.get("group")
        if "revoked_contact" in item:
            is_correct = record.resolve_name(delivery.user, item["revoked_contact"]) == message.user
            is_correct &= message.device in record.seizure_times and item["from"].startswith("stranger-")
            is_correct &= "group" not in item
        else:
            is_correct = shown == (message.user, GROUP_NAME if message.is_for_group else None)
        if not is_correct:
            yield f"{message} is shown at {delivery.device} as {shown}, revoked_contact={item.get('revoked_contact')}"


def list_missed_messages(record: Teams, receive: Json) -> list[TeamMessage]:
    """Returns the unexpired direct messages that were saved before `receive`, and were undelivered after it."""
    return [
        message
        for message in record.messages.values()
        if message.to == receive["user"] and (copy := message.copies.get(message.to))
        if copy.saved_at < receive["start"]
        if receive["time"] < record.get_expiry_time(message.sent_at)
        if receive["time"] < record.get_earliest_delivery_time(message, message.to)
    ]


def check_completeness(record: Teams) -> Iterator[str]:
    """An owner's `receive` that exits with 0 reports every saved message as delivered or pending."""
    for receive in record.list_events(*RECEIVE_EVENTS):
        if receive["exit_code"] == 0 and receive["device"] not in record.seizure_times:
            missed = list_missed_messages(record, receive)
            if (recovery := record.recoveries.get(receive["user"])) and "--network" in recovery["arguments"]:
                # The code alone does not recover the old mailbox.
                missed = [item for item in missed if item.sent_at > record.get_lockout_time(item.device, item.to)]
            if len(missed) > sum(item["status"] == "pending" for item in receive["result"]):
                yield f"the receive of {receive['device']} at {receive['start']:.1f} exited with 0 without {missed[0]}"


def may_be_hidden(record: Teams, message: TeamMessage, recipient: str, time: float) -> bool:
    """Returns whether a device may have a copy at `time` without showing it: either end is no member in its view."""
    is_introduced_later = any(
        item["time"] > time and record.resolve_name(recipient, name) == message.user
        for device, user in record.users.items()
        for item in (record.notices[device].values() if user == recipient else [])
        for name in item["notice"].get("added", [])
    )
    are_members = all(record.is_member(user, message.sent_at, time) for user in (message.user, recipient))
    return message.is_for_group and (is_introduced_later or not are_members)


def check_confirmations(record: Teams) -> Iterator[str]:
    """No history lists a copy as `confirmed` before its recipient has had it."""
    for message in record.messages.values():
        for recipient, copy in message.copies.items():
            is_early = copy.confirmed_at < record.get_earliest_delivery_time(message, recipient)
            if is_early and not may_be_hidden(record, message, recipient, copy.confirmed_at):
                yield f"{message} was confirmed at {copy.confirmed_at:.1f}, before {recipient} had it"


def is_expired_unread(record: Teams, message: TeamMessage, report: Json) -> bool:
    """Returns whether the copy was saved, expired without a complete poll, and was undelivered before `report`."""
    delivery = record.deliveries[message.key].get(report["device"])
    return (
        math.isfinite(message.copies[report["user"]].saved_at)
        and record.get_expiry_time(message.sent_at) <= report["time"]
        and not record.is_polled_before_expiry(message, report["user"])
        and (delivery is None or delivery.latest >= report["start" if "start" in report else "time"])
    )


def check_missing_reports(record: Teams) -> Iterator[str]:
    """A user with one device reports a message as `missing` only if it expired unread in a gap between complete polls.

    The record has no ids of chunks and automatic messages. For those and for a null id, any earlier gap suffices.
    """
    device_counts = Counter(record.users.values())
    messages = {(user, copy.id): item for item in record.messages.values() for user, copy in item.copies.items()}
    for item in record.list_results("receive_notification", *RECEIVE_EVENTS):
        if item["status"] == "missing" and device_counts[item["user"]] == 1:
            polls = [poll for poll in record.complete_polls[item["device"]] if poll["time"] < item["time"]]
            has_gap = any(
                later["time"] >= record.get_expiry_time(poll["start"]) for poll, later in pairwise([*polls, item])
            )
            message = messages.get((item["user"], item["id"]))
            if not (is_expired_unread(record, message, item) if message else has_gap):
                yield f"{item['device']} reported message {item['id']} as missing at {item['time']:.1f}"


def is_justified_refusal(record: Teams, send: Json) -> bool:
    """Returns whether the record supports the error of a `send` to the group: a revoked list, or no membership."""
    user, administrator = send["user"], get_administrator(send["user"])
    if REVOKED_LIST_ERROR in send["stderr"]:
        return any(
            item["user"] == administrator and item["start"] < send["time"] for item in record.list_events("recover")
        )
    acceptances = [item for item in record.list_events("group_accept") if item["user"] == user]
    recovery = record.recoveries.get(user)
    if recovery and recovery["device"] == send["device"] and "--network" in recovery["arguments"]:
        # The code alone does not recover the group.
        acceptances = [item for item in acceptances if item["device"] == send["device"]]
    has_joined = user == administrator or any(item["time"] < send["start"] for item in acceptances)
    is_member = has_joined and record.is_member(user, send["start"], send["time"])
    return not is_member and any(error in send["stderr"] for error in NON_MEMBER_ERRORS)


def is_expected_error(record: Teams, event: Json) -> bool:
    """A send to the group may be refused or withdrawn. No relay may answer while most of a phase have failed."""
    if event["event"] == "send" and event["result"]:
        message = record.messages[get_sent_key(event)]
        failures = [report for report in event["result"] if report["status"] == "failed"]
        return bool(failures) and all(
            ENDED_MEMBERSHIP_ERROR in report.get("reason", "") and is_withdrawn(record, message, report)
            for report in failures
        )
    if event["event"] == "send":
        return event["arguments"][1] == GROUP_NAME and is_justified_refusal(record, event)
    faults = [item for item in record.list_events("fault") if item["role"] == "relay"]
    failed_relays = {item["node"] for item in faults if item["time"] < event["time"] and event["start"] < item["end"]}
    phases = record.network.relay_phases
    failed_counts, counts = Counter(phases[relay] for relay in failed_relays), Counter(phases.values())
    is_outage = any(2 * failed_counts[phase] > count for phase, count in counts.items())
    return event["event"] == "receive" and "no relay answered" in event["stderr"] and is_outage


def check_exit_codes(record: Teams) -> Iterator[str]:
    """No command fails or hangs, the last `receive` is complete, and exit code 0 means that nothing is pending."""
    for event in (event for event in record.events if "exit_code" in event):
        name, exit_code = event["event"], event["exit_code"]
        statuses = {item.get("status") for item in event.get("result", [])}
        if name == "daemon_exit":
            is_correct = exit_code == -signal.SIGKILL
        elif exit_code == 0:
            is_correct = name in ("history", "backup_history", *RECEIVE_EVENTS) or not statuses & {"pending", "failed"}
        elif exit_code == INCOMPLETE_EXIT_CODE:
            is_correct = name == "receive" or (name != "final_receive" and "pending" in statuses)
        elif exit_code == -signal.SIGKILL:
            is_correct = name in ("send", "receive", "recover")
        else:
            is_correct = exit_code == 1 and is_expected_error(record, event)
        if not is_correct:
            yield f"{name} of {event['device']} exited with {exit_code} at {event['time']:.1f}: {event.get('stderr')}"
    yield from (event["description"] for event in record.list_events("step_timeout"))
