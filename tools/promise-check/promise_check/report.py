"""Runs every check on a record, and summarizes the run."""

import math
from collections import Counter
from collections.abc import Iterator

from . import credit_checks, message_checks
from .record import Json
from .run import Run

# An excused fragment could be a stale one, so a run proves the erasure of at least 90% of the stale fragments.
MIN_STALE_PER_EXCUSED_FRAGMENT = 10


def check_coverage(run: Run) -> Iterator[str]:
    """The record is complete, and no other check passes for lack of data."""
    for name in run.schedule.links.keys() - {event["client"] for event in run.list_events("history_result")}:
        yield f"client {name} recorded no final history"
    remaining_counts = message_checks.get_remaining_fragment_counts(run)
    for relay in run.surviving_relays - remaining_counts.keys():
        yield f"relay {relay} recorded no status at the erasure deadline"
    if not any(sample["is_settled"] for sample in run.list_events("ledger")):
        yield "the tokens of the load did not settle"
    if not run.paid_claims:
        yield "no claim was paid"
    stale_count, limit = message_checks.count_stale_fragments(run), message_checks.count_undelivered_fragments(run)
    excused_count = min(sum(remaining_counts.values()), limit)
    if stale_count <= limit or stale_count < MIN_STALE_PER_EXCUSED_FRAGMENT * excused_count:
        yield "the last fault left too few stale fragments to test their erasure"


CHECKS = {
    "P1 acknowledgements": message_checks.check_acknowledgements,
    "P1 durability": message_checks.check_durability,
    "P1 outbox": message_checks.check_outbox,
    "P2 uniqueness": message_checks.check_uniqueness,
    "P2 integrity": message_checks.check_integrity,
    "P3 recipients": message_checks.check_recipients,
    "P4 credit limit": credit_checks.check_credit_limit,
    "P4 payments": credit_checks.check_payments,
    "P5 erasure": message_checks.check_erasure,
    "P5 honest claims": credit_checks.check_honest_claims,
    "P5 receipts": credit_checks.check_receipts,
    "P6 phases": message_checks.check_storage_phases,
    "P7 supply": credit_checks.check_supply,
    "recovery": message_checks.check_recovery,
    "coverage": check_coverage,
}


def find_violations(run: Run) -> dict[str, list[str]]:
    """Returns the violations of each check that fails."""
    return {name: violations for name, check in CHECKS.items() if (violations := list(check(run)))}


def compute_percentiles(durations_s: list[float]) -> dict[str, int]:
    values = sorted(round(1000 * duration) for duration in durations_s)
    return {f"p{rank}": values[math.ceil(len(values) * rank / 100) - 1] for rank in (50, 99, 100) if values}


def build_report(run: Run) -> Json:
    messages = run.messages.values()
    return {
        "faults": Counter(fault["kind"] for fault in run.list_events("fault")),
        "sent": len(messages),
        "send_results": Counter(result["status"] for result in run.list_results("send_result")),
        "saved": sum(math.isfinite(message.saved_at) for message in messages),
        "delivered": len(run.deliveries["history"]),
        "send_to_saved_ms": compute_percentiles([item.saved_at - item.sent_at for item in messages if item.relays]),
        "stale_fragments": message_checks.count_stale_fragments(run),
        "remaining_fragments": sum(message_checks.get_remaining_fragment_counts(run).values()),
        "remaining_fragment_limit": message_checks.count_undelivered_fragments(run),
        "claims": Counter(claim["state"]["name"] for claim in run.claims.values()),
        "paid_receipts": sum(claim["unique_leaf_count"] for claim in run.paid_claims),
        "paid_receipt_limit": credit_checks.count_delivered_fragments(run),
        "credit": sum(claim["credit"] for claim in run.paid_claims),
        "ledger_samples": len(run.list_events("ledger")),
        "violations": find_violations(run),
    }
