"""Checks of sending, delivery and erasure. Each yields a description of every violation."""

import math
import signal
from collections import Counter
from collections.abc import Iterator
from itertools import chain

from .credit_checks import DISK_LOSS_FAULTS
from .record import Json
from .run import Run


def check_acknowledgements(run: Run) -> Iterator[str]:
    """A saved message names n distinct relays of the directory."""
    for report in run.list_results("send_result", "saved_notification"):
        relay_count = len(set(report["relays"]) & run.network.relay_phases.keys())
        if report["status"] == "saved" and relay_count < run.network.fragment_count:
            yield f"message {report['id']} is saved on {relay_count} distinct known relays"


def check_durability(run: Run) -> Iterator[str]:
    """A message that was reported saved or delivered is in its recipient's final history."""
    received = {(item["client"], item.get("text")) for item in run.deliveries["history"]}
    for message in run.messages.values():
        is_confirmed = math.isfinite(min(message.saved_at, message.delivered_at))
        if is_confirmed and (message.recipient, message.text) not in received:
            yield f"{message} is not in the recipient's history"


def check_outbox(run: Run) -> Iterator[str]:
    """A send that got an id, even a pending one, is saved in its sender's final history."""
    saved_ids = {item["id"] for item in run.list_results("history_result") if item["status"] == "saved"}
    for message in run.messages.values():
        if message.id is not None and message.id not in saved_ids:
            yield f"{message} is not saved in the sender's history"


def check_uniqueness(run: Run) -> Iterator[str]:
    """No interface reports a message twice, across all restarts."""
    for source, deliveries in run.deliveries.items():
        for text, count in Counter(item.get("text", "") for item in deliveries).items():
            if count > 1:
                yield f"{run.messages.get(text)} appears {count} times in the {source}"


def check_integrity(run: Run) -> Iterator[str]:
    """A delivered message has the text, id and sender of a send."""
    for item in chain(*run.deliveries.values()):
        message = run.messages.get(item.get("text", ""))
        if message is None:
            yield f"{item['client']} received message {item['id']} with a text that nobody sent"
        elif (item["id"], item["from"]) != (message.id, message.sender):
            yield f"{message} arrived with id {item['id']} from {item['from']}"


def check_recipients(run: Run) -> Iterator[str]:
    """Only the recipient gets a message, although every client has every contact link."""
    for item in chain(*run.deliveries.values()):
        if (message := run.messages.get(item.get("text", ""))) and message.recipient != item["client"]:
            yield f"{message} was delivered to {item['client']}"


def check_storage_phases(run: Run) -> Iterator[str]:
    """A message is saved only on the phase that stores its epoch, however many relays of that phase have failed."""
    for message in run.messages.values():
        phases = {phase for relay, phase in run.network.relay_phases.items() if relay in message.relays}
        if phases and not phases <= (expected := run.network.get_storage_phases(message.sent_at, message.saved_at)):
            yield f"{message} is saved on phases {sorted(phases)}, expected {sorted(expected)}"


def get_remaining_fragment_counts(run: Run) -> dict[str, int]:
    """Returns each relay's first fragment count between the erasure deadline and the final polls."""
    return {
        status["relay"]: status["fragment_count"]
        for status in reversed(run.list_events("relay_status"))
        if run.schedule.erasure_deadline <= status["time"] < run.schedule.history_time
    }


def count_abandoned_fragments(run: Run) -> int:
    """Counts the unexpired fragments of envelopes that were sealed again before k of them were stored.

    They count only if their recipient reported them as pending, and a send to it outlasted their epoch.
    """
    get_epoch, deadline = run.network.get_epoch, run.schedule.erasure_deadline
    possible: Counter[tuple[str, int]] = Counter()
    for message in run.messages.values():
        first_epoch = max(get_epoch(message.sent_at), run.oldest_unexpired_epoch)
        for epoch in range(first_epoch, get_epoch(min(message.saved_at, deadline))) if message.id else ():
            possible[message.recipient, epoch] += (run.network.required_count - 1) * message.envelope_count
    reported = sum_pending_fragments(run.list_results("receive_notification"))
    for poll in run.list_results("receive_result"):
        reported |= sum_pending_fragments([poll | item for item in poll["pending"]])
    return (possible & reported).total()


def sum_pending_fragments(reports: list[Json]) -> Counter[tuple[str, int]]:
    """Sums by recipient and epoch. A report with an id counts the parts of a message, not fragments."""
    counts: Counter[tuple[str, int]] = Counter()
    for report in reports:
        if report["status"] == "pending" and report["id"] is None:
            counts[report["client"], report["epoch"]] += report["available_count"]
    return counts


def count_undelivered_fragments(run: Run) -> int:
    """Returns the most fragments that may remain at the erasure deadline, with a hedged copy on each listed relay."""
    deadline = run.schedule.erasure_deadline
    undelivered = [message for message in run.messages.values() if message.id and message.delivered_at > deadline]
    envelope_count = sum(message.envelope_count for message in undelivered)
    return count_abandoned_fragments(run) + run.network.preference_list_length * envelope_count


def count_stale_fragments(run: Run) -> int:
    """Counts the fragments that were delivered while their relay was unreachable, and that nothing else removes.

    An expiry before the deadline would, and so would the loss of the disk.
    """
    disk_losses = [
        (fault["node"], fault["time"])
        for fault in run.list_events("fault")
        if fault["kind"] in DISK_LOSS_FAULTS and fault["time"] < run.schedule.erasure_deadline
    ]
    counts = {
        (message.text, fault["node"]): message.envelope_count
        for fault in run.list_events("fault")
        if fault.get("end", 0) > run.schedule.load_end - run.schedule.epoch_s
        for message in run.messages.values()
        if run.network.get_epoch(message.sent_at) >= run.oldest_unexpired_epoch
        if fault["node"] in message.relays and message.saved_at < fault["time"] < message.delivered_at < fault["end"]
        if not any(node == fault["node"] and time > message.saved_at for node, time in disk_losses)
    }
    return sum(counts.values())


def check_erasure(run: Run) -> Iterator[str]:
    """At the erasure deadline, the relays store no more fragments than are undelivered."""
    counts = {relay: count for relay, count in get_remaining_fragment_counts(run).items() if count}
    if sum(counts.values()) > (limit := count_undelivered_fragments(run)):
        yield f"{sum(counts.values())} fragments remain at the erasure deadline, expected at most {limit}: {counts}"


def check_recovery(run: Run) -> Iterator[str]:
    """No request fails, no daemon exits unless it is killed, and each surviving relay serves at the end."""
    for event in run.list_events("rpc_error"):
        yield f"{event['method']} failed on {event['client']}: {event['error']}"
    for event in run.list_events("daemon_exit"):
        if event["exit_code"] != -signal.SIGKILL:
            yield f"the daemon of {event['client']} exited with {event['exit_code']}"
    end = max((sample["time"] for sample in run.list_events("ledger")), default=run.schedule.history_time)
    statuses = [status for status in run.list_events("relay_status") if status["time"] > end - 2 * run.network.epoch_s]
    for relay in run.surviving_relays - {status["relay"] for status in statuses if status["state"] == "serving"}:
        yield f"relay {relay} did not serve in the last two epochs"
