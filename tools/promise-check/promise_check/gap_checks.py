"""Checks of the record of `gap_client`. Each yields a description of every violation."""

import signal
from collections import Counter
from collections.abc import Iterator

from .command_line_client import INCOMPLETE_EXIT_CODE
from .gap_client import RECEIVE_MODES
from .record import Json
from .run import Record
from .schedule import MAX_ERASURE_TIMEOUT_S

ALLOWED_EXIT_CODES = {"gap_send": [INCOMPLETE_EXIT_CODE], "gap_interruption": [INCOMPLETE_EXIT_CODE, -signal.SIGKILL]}


def count_sends(record: Record) -> Counter[tuple[str, ...]]:
    return Counter((send["pair"], send["id"], send["arguments"][-1]) for send in record.list_results("gap_send"))


def count_deliveries(record: Record, *types: str) -> Counter[tuple[str, ...]]:
    items = record.list_results(*types)
    return Counter((item["pair"], item["id"], item["text"]) for item in items if item["status"] == "delivered")


def list_waits(record: Record, *types: str) -> list[Json]:
    return [event for event in record.list_events(*types) if "Waiting" in event["stderr"]]


def count_incomplete_seals(record: Record) -> int:
    """Counts the sends of the last epoch that returned with fewer than k acknowledgements, but at least one."""
    sends, network = record.list_results("gap_send"), record.network
    last_epoch = max((network.get_epoch(send["start"]) for send in sends), default=0)
    return sum(
        network.get_epoch(send["start"]) == last_epoch and 0 < len(send["relays"]) < network.required_count
        for send in sends
    )


def get_final_fragment_counts(record: Record) -> dict[str, int]:
    """Returns each relay's last fragment count within the erasure timeout of the last history."""
    end = max((event["time"] for event in record.list_events("gap_history")), default=0)
    statuses = record.list_events("relay_status")
    return {
        item["relay"]: item["fragment_count"] for item in statuses if 0 < item["time"] - end <= MAX_ERASURE_TIMEOUT_S
    }


def check_history(record: Record) -> Iterator[str]:
    """Each recipient's history has exactly the messages that were sent to it."""
    sent, stored = count_sends(record), count_deliveries(record, "gap_history")
    for message in (sent - stored) + (stored - sent):
        yield f"{message} appears {stored[message]} times in the history, expected {sent[message]}"


def check_output(record: Record) -> Iterator[str]:
    """One `receive` prints every message that an interrupted one has not. SIGKILL may leave one only in the history."""
    sent, printed = count_sends(record), count_deliveries(record, "gap_interruption", "gap_receive")
    killed_pairs = {event["pair"] for event in list_waits(record, "gap_interruption") if event["mode"] == "SIGKILL"}
    yield from (f"{message} was not printed" for message in sent - printed if message[0] not in killed_pairs)
    yield from (f"{message} was printed more often than sent" for message in printed - sent)
    yield from (f"{message} was printed by a later call" for message in count_deliveries(record, "gap_extra_receive"))


def check_commands(record: Record) -> Iterator[str]:
    """No command fails, and `--no-wait` never waits."""
    for event in (event for event in record.events if "arguments" in event):
        if event["exit_code"] and event["exit_code"] not in ALLOWED_EXIT_CODES.get(event["event"], ()):
            yield f"{event['arguments']} of {event['pair']} exited with {event['exit_code']}: {event['stderr']}"
    for event in list_waits(record, "gap_receive", "gap_extra_receive"):
        if "--no-wait" in event["arguments"]:
            yield f"receive --no-wait of {event['pair']} announced a wait"


def check_completeness(record: Record) -> Iterator[str]:
    """An interrupted `receive` does not exit with 0 if it leaves a message for the next one."""
    complete_pairs = {event["pair"] for event in record.list_events("gap_interruption") if event["exit_code"] == 0}
    for message in count_deliveries(record, "gap_receive"):
        if message[0] in complete_pairs:
            yield f"{message} was missed by an interrupted receive that exited with 0"


def check_erasure(record: Record) -> Iterator[str]:
    """No fragment remains, not even of an incomplete seal."""
    for relay, count in get_final_fragment_counts(record).items():
        if count:
            yield f"relay {relay} stores {count} fragments, expected 0"


def check_coverage(record: Record) -> Iterator[str]:
    """Each mode ran, a wait was completed and interrupted by each signal, and a seal was incomplete."""
    for mode in set(RECEIVE_MODES) - {item["mode"] for item in record.list_results("gap_history")}:
        yield f"no recipient of mode {mode} has a message"
    waits = list_waits(record, "gap_interruption")
    waits += [event for event in list_waits(record, "gap_receive") if event["mode"] == "default"]
    for mode in set(RECEIVE_MODES) - {"no_wait"} - {event["mode"] for event in waits}:
        yield f"no receive of mode {mode} announced a wait"
    if not count_incomplete_seals(record):
        yield "no seal of the last epoch was incomplete"
    for relay in record.surviving_relays - get_final_fragment_counts(record).keys():
        yield f"relay {relay} recorded no status after the last history"


CHECKS = {
    "history": check_history,
    "output": check_output,
    "commands": check_commands,
    "completeness": check_completeness,
    "erasure": check_erasure,
    "coverage": check_coverage,
}


def build_gap_report(record: Record) -> Json:
    return {
        "send_results": Counter(send["status"] for send in record.list_results("gap_send")),
        "delivered": count_deliveries(record, "gap_history").total(),
        "printed": count_deliveries(record, "gap_interruption", "gap_receive").total(),
        "completed_waits": len(list_waits(record, "gap_receive")),
        "interrupted_waits": len(list_waits(record, "gap_interruption")),
        "incomplete_seals": count_incomplete_seals(record),
        "remaining_fragments": sum(get_final_fragment_counts(record).values()),
        "violations": {name: violations for name, check in CHECKS.items() if (violations := list(check(record)))},
    }
