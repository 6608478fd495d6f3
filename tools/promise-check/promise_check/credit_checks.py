"""Checks of the ledger, for a network that audits every receipt. Each yields a description of every violation."""

import math
from collections.abc import Iterator

from .record import Json
from .run import Record, Run

DISK_LOSS_FAULTS = ("wipe", "old_disk", "destroy")


def count_delivered_fragments(run: Run) -> int:
    """Returns an upper bound: a message is sealed, and paid for, once in each epoch until it is saved."""
    get_epoch = run.network.get_epoch
    return run.network.fragment_count * sum(
        message.envelope_count
        * (get_epoch(min(message.saved_at, run.schedule.history_time)) - get_epoch(message.sent_at) + 1)
        for message in run.messages.values()
        if math.isfinite(message.delivered_at)
    )


def check_credit_limit(run: Run) -> Iterator[str]:
    """No more receipts are paid than fragments were delivered, and none above the payout ratio."""
    receipt_count = sum(claim["unique_leaf_count"] for claim in run.paid_claims)
    if receipt_count > (limit := count_delivered_fragments(run)):
        yield f"{receipt_count} receipts were paid for at most {limit} delivered fragments"
    for claim in run.paid_claims:
        if claim["credit"] > math.ceil(claim["unique_leaf_count"] * run.network.payout_percent / 100):
            yield f"a claim was paid above the payout ratio: {claim}"


def find_changed_payments(record: Record) -> Iterator[str]:
    payments: dict[tuple[str, str], Json] = {}
    samples = record.list_events("ledger")
    for claim in (claim for sample in samples for claim in sample["claims"] if claim["state"]["name"] == "paid"):
        if (first := payments.setdefault((claim["relay"], claim["key_id"]), claim)) != claim:
            yield f"a payment changed from {first} to {claim}"


def sum_operator_balances(sample: Json) -> int:
    return sum(account["balance"] for account in sample["balances"] if account["role"] == "operator")


def check_payments(run: Run) -> Iterator[str]:
    """A payment never changes, and the operators own exactly what their claims were paid."""
    yield from find_changed_payments(run)
    credit = sum(claim["credit"] for claim in run.paid_claims)
    for sample in run.list_events("ledger")[-1:]:
        if (balance := sum_operator_balances(sample)) != credit:
            yield f"the operators own {balance} units, but their claims were paid {credit}"


def find_failed_claims(record: Record) -> Iterator[str]:
    disk_loss_times = record.get_fault_times(*DISK_LOSS_FAULTS)
    for claim in record.claims.values():
        is_excused = claim["relay"] in disk_loss_times and claim["state"].get("reason") == "missing_response"
        if claim["state"]["name"] == "failed" and not is_excused:
            yield f"an honest claim failed: {claim}"


def check_honest_claims(run: Run) -> Iterator[str]:
    """Every claim is paid in full, unless its relay lost the disk with which to answer the audit."""
    yield from find_failed_claims(run)
    for claim in run.paid_claims:
        expected_credit = claim["leaf_count"] * run.network.payout_percent // 100
        if claim["unique_leaf_count"] != claim["leaf_count"] or claim["credit"] < expected_credit:
            yield f"an honest claim was not paid in full: {claim}"


def check_receipts(run: Run) -> Iterator[str]:
    """Every receipt that a relay reported since its last disk loss is in a paid claim."""
    disk_loss_times = run.get_fault_times(*DISK_LOSS_FAULTS)
    last_epoch = run.network.get_epoch(run.schedule.last_token_time)
    receipt_counts: dict[tuple[str, str], int] = {}
    for status in run.list_events("relay_status"):
        for item in status["receipts"]:
            if status["time"] > disk_loss_times.get(status["relay"], 0) and item["epoch"] <= last_epoch:
                key = status["relay"], item["key_id"]
                receipt_counts[key] = max(receipt_counts.get(key, 0), item["receipt_count"])
    paid_counts = {(claim["relay"], claim["key_id"]): claim["leaf_count"] for claim in run.paid_claims}
    for (relay, key_id), receipt_count in receipt_counts.items():
        if (paid_count := paid_counts.get((relay, key_id), 0)) < receipt_count:
            yield f"relay {relay} had {receipt_count} receipts of key {key_id}, and was paid for {paid_count}"


def check_supply(run: Record) -> Iterator[str]:
    """In every sample, the balances sum to the supply of network.toml."""
    for sample in run.list_events("ledger"):
        if (total := sum(account["balance"] for account in sample["balances"])) != run.network.supply:
            yield f"the balances at {sample['time']:.1f} sum to {total}, expected {run.network.supply}"
