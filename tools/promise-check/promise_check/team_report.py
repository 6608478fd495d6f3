"""Runs every check on the record of `local-teams`, and summarizes the run."""

import math
import signal
from collections import Counter
from collections.abc import Iterator
from itertools import pairwise

from . import credit_checks, team_access_checks, team_message_checks
from .record import Json
from .run import Record
from .team_record import Teams, get_sent_key


def sum_credit(samples: list[Json]) -> int:
    claims = {(claim["relay"], claim["key_id"]): claim for sample in samples for claim in sample["claims"]}
    return sum(claim["state"].get("credit", 0) for claim in claims.values())


def check_credit(record: Teams) -> Iterator[str]:
    """The supply is constant, no honest claim fails, and the operators own what their claims were paid."""
    yield from credit_checks.check_supply(record)
    yield from credit_checks.find_changed_payments(record)
    yield from credit_checks.find_failed_claims(record)
    samples = record.list_events("ledger")
    for index, sample in enumerate(samples[:-1]):
        # A sample reads the claims before the balances.
        minimum, maximum = sum_credit(samples[: index + 1]), sum_credit(samples[: index + 2])
        if not minimum <= (balance := credit_checks.sum_operator_balances(sample)) <= maximum:
            yield f"the operators own {balance} units at {sample['time']:.1f}, expected {minimum} to {maximum}"


def check_quota(record: Teams) -> Iterator[str]:
    """No device sees its voucher's quota grow, although the issuer returns with an old disk."""
    statuses = record.list_results("status")
    for device in record.users:
        counts = [status["vouchers"][0]["remaining_count"] for status in statuses if status["device"] == device]
        for earlier, later in pairwise(counts):
            if later > earlier:
                yield f"the voucher's remaining_count grew from {earlier} to {later} at {device}"


def count_covered_cases(record: Teams) -> dict[str, int]:
    deliveries = list(record.list_known_deliveries())
    killed_keys = {get_sent_key(send) for send in record.list_events("send") if send["exit_code"] == -signal.SIGKILL}
    return {
        "files_delivered_after_a_kill": sum(
            delivery.key in killed_keys and "file" in delivery.item for _, delivery in deliveries
        ),
        "deliveries_after_expiry": sum(
            delivery.earliest > record.get_expiry_time(copy.saved_at) + record.network.epoch_s
            for message, delivery in deliveries
            if (copy := message.copies.get(delivery.user)) and math.isfinite(copy.saved_at)
        ),
        "deliveries_with_a_timer": sum("expires_at_ms" in delivery.item for _, delivery in deliveries),
        "deliveries_from_a_revoked_device": sum("revoked_contact" in delivery.item for _, delivery in deliveries),
        "deliveries_to_a_thief": sum(
            delivery.earliest > record.seizure_times.get(delivery.device, math.inf) for _, delivery in deliveries
        ),
        "sends_after_a_lockout": len(list(team_access_checks.list_messages_after_lockout(record))),
        "sends_after_a_removal": len(list(team_access_checks.list_messages_after_removal(record))),
        "backups_beside_a_timer": sum(
            any("expires_at_ms" in item for item in items) for _, items in team_access_checks.list_backups(record)
        ),
        "confirmed": sum(
            math.isfinite(copy.confirmed_at) for message in record.messages.values() for copy in message.copies.values()
        ),
        "paid_claims": len(record.paid_claims),
    }


def check_coverage(record: Teams) -> Iterator[str]:
    """Every device finished, and no other check passes for lack of data."""
    for device in record.current_devices - {event["device"] for event in record.list_events("final_receive")}:
        yield f"{device} recorded no final receive"
    yield from (f"{name} is 0" for name, count in count_covered_cases(record).items() if not count)


CHECKS = {
    "durability": team_message_checks.check_durability,
    "outbox": team_message_checks.check_outbox,
    "uniqueness": team_message_checks.check_uniqueness,
    "integrity": team_message_checks.check_integrity,
    "names": team_message_checks.check_names,
    "completeness": team_message_checks.check_completeness,
    "confirmations": team_message_checks.check_confirmations,
    "missing": team_message_checks.check_missing_reports,
    "exit codes": team_message_checks.check_exit_codes,
    "revocations": team_access_checks.check_revocations,
    "forgery marks": team_access_checks.check_forgery_marks,
    "removals": team_access_checks.check_removals,
    "probes": team_access_checks.check_probes,
    "timers": team_access_checks.check_timers,
    "backups": team_access_checks.check_backups,
    "credit": check_credit,
    "quota": check_quota,
    "coverage": check_coverage,
}


def build_team_report(record: Record) -> Json:
    teams = Teams(record)
    copies = [copy for message in teams.messages.values() for copy in message.copies.values()]
    violations = {name: sorted(set(check(teams))) for name, check in CHECKS.items()}
    return {
        "commands": sum("arguments" in event for event in record.events),
        "killed_commands": sum(
            "arguments" in event and event["exit_code"] == -signal.SIGKILL for event in record.events
        ),
        "faults": Counter(f"{fault['role']} {fault['kind']}" for fault in record.list_events("fault")),
        "sent": len(teams.messages),
        "saved_copies": sum(math.isfinite(copy.saved_at) for copy in copies),
        "delivered": len(list(teams.list_known_deliveries())),
        **count_covered_cases(teams),
        "violations": {name: descriptions for name, descriptions in violations.items() if descriptions},
    }
