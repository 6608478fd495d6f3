"""A correct record passes, and each check fails on a modified copy of it."""

import copy
import unittest

from promise_check.network import Network
from promise_check.record import Json
from promise_check.report import find_violations
from promise_check.run import Run
from promise_check.schedule import Schedule

RELAYS = [f"relay-{index}" for index in range(5)]
NETWORK = Network(
    origin_s=0,
    epoch_s=10,
    retention_epochs=7,
    required_count=3,
    fragment_count=5,
    preference_list_length=10,
    payout_percent=90,
    supply=1000,
    relay_phases=dict.fromkeys(RELAYS, "zero"),
)
# The load ends at 100, the erasure deadline is 130, and the histories are due at 140.
SCHEDULE = Schedule(
    load_start=0, load_epoch_count=10, epoch_s=10, messages_per_second=1, links={"alice": "", "bob": ""}
)


def build_events() -> dict[str, Json]:
    """Returns the labelled events of one message that is delivered while relay-0 is paused."""
    saved = {"id": "1", "status": "saved"}
    delivered = {"id": "1", "status": "delivered", "from": "alice", "text": "hello"}
    alice, bob = {"client": "alice", "time": 61}, {"client": "bob", "time": 80}
    paid = {"name": "paid", "unique_leaf_count": 1, "credit": 1}
    events: dict[str, Json] = {
        "send": {**alice, "event": "send", "to": "bob", "text": "hello"},
        "saved": {**alice, "event": "send_result", "text": "hello", "result": {**saved, "relays": RELAYS}},
        "pause": {"event": "fault", "time": 70, "end": 100, "kind": "pause", "node": "relay-0"},
        "notification": {**bob, "event": "receive_notification", "result": delivered},
        "poll": {**bob, "event": "receive_result", "result": {"delivered": [], "pending": []}},
        "sender_history": {**alice, "event": "history_result", "time": 140, "result": [{**saved, "text": "hello"}]},
        "recipient_history": {**bob, "event": "history_result", "time": 140, "result": [delivered]},
        "ledger": {
            "event": "ledger",
            "time": 300,
            "is_settled": True,
            "claims": [{"relay": relay, "key_id": "key", "leaf_count": 1, "state": dict(paid)} for relay in RELAYS],
            "balances": [{"role": "treasury", "balance": 995}, {"role": "operator", "balance": 5}],
        },
    }
    for relay in RELAYS:
        status = {"event": "relay_status", "relay": relay, "state": "serving", "fragment_count": 0}
        events[relay] = {**status, "time": 131, "receipts": [{"key_id": "key", "epoch": 6, "receipt_count": 1}]}
        events[f"final_{relay}"] = {**status, "time": 299, "receipts": []}
    return {label: copy.deepcopy(event) for label, event in events.items()}


class CheckTest(unittest.TestCase):
    def setUp(self) -> None:
        self.events = build_events()
        self.claim = self.events["ledger"]["claims"][0]
        self.treasury, self.operator = self.events["ledger"]["balances"]

    def assert_failed_checks(self, *expected: str) -> None:
        violations = find_violations(Run(NETWORK, SCHEDULE, list(self.events.values())))
        self.assertCountEqual(violations, expected, violations)

    def transfer_to_operator(self, amount: int) -> None:
        self.treasury["balance"] -= amount
        self.operator["balance"] += amount

    def test_correct_record_passes(self) -> None:
        self.assert_failed_checks()

    def test_repeated_or_unknown_relay_fails(self) -> None:
        for relay in ("relay-0", "unknown"):
            self.events["saved"]["result"]["relays"][4] = relay
            self.assert_failed_checks("P1 acknowledgements")

    def test_saved_message_that_never_arrives_fails(self) -> None:
        del self.events["notification"]
        self.events["recipient_history"]["result"] = []
        self.assert_failed_checks("P1 durability", "P4 credit limit", "coverage")

    def test_delivered_message_missing_from_history_fails(self) -> None:
        self.events["recipient_history"]["result"] = []
        self.assert_failed_checks("P1 durability")

    def test_send_that_stays_pending_fails(self) -> None:
        self.events["sender_history"]["result"][0]["status"] = "pending"
        self.assert_failed_checks("P1 outbox")

    def test_send_may_disappear_only_if_it_had_no_result(self) -> None:
        self.events["second_send"] = self.events["send"] | {"text": "second"}
        self.assert_failed_checks()
        result = {"id": "2", "status": "pending", "relays": []}
        self.events["second_result"] = self.events["saved"] | {"text": "second", "result": result}
        self.assert_failed_checks("P1 outbox", "coverage")

    def test_repeated_notification_fails(self) -> None:
        self.events["second_notification"] = self.events["notification"]
        self.assert_failed_checks("P2 uniqueness")

    def test_repeated_history_entry_fails(self) -> None:
        self.events["recipient_history"]["result"] *= 2
        self.assert_failed_checks("P2 uniqueness")

    def test_wrong_text_id_or_sender_fails(self) -> None:
        delivered = self.events["notification"]["result"]
        for field in ("text", "id", "from"):
            self.events["poll"]["result"]["delivered"] = [delivered | {field: "wrong"}]
            self.assert_failed_checks("P2 integrity")

    def test_wrong_recipient_fails(self) -> None:
        self.events["notification"]["client"] = "carol"
        self.assert_failed_checks("P3 recipients")

    def test_relay_of_another_phase_fails_unless_the_send_reached_its_epoch(self) -> None:
        self.events["send"]["time"] = self.events["saved"]["time"] = 71
        self.events["pause"]["time"] = 75
        self.assert_failed_checks("P6 phases")
        self.events["send"]["time"] = 69
        self.assert_failed_checks()

    def test_more_receipts_than_fragments_fails(self) -> None:
        self.claim["leaf_count"] = self.claim["state"]["unique_leaf_count"] = 2
        self.assert_failed_checks("P4 credit limit")

    def test_credit_above_payout_ratio_fails(self) -> None:
        self.claim["state"]["credit"] = 2
        self.transfer_to_operator(1)
        self.assert_failed_checks("P4 credit limit")

    def test_balance_without_claim_fails(self) -> None:
        self.transfer_to_operator(1)
        self.assert_failed_checks("P4 payments")

    def test_changed_payment_fails(self) -> None:
        self.events["earlier_ledger"] = self.events["ledger"] | {
            "time": 290,
            "claims": [self.claim | {"leaf_count": 2}],
        }
        self.assert_failed_checks("P4 payments")

    def test_remaining_fragment_fails_unless_abandoned_at_a_rollover_and_reported_pending(self) -> None:
        self.events["relay-0"]["fragment_count"] = 1
        self.assert_failed_checks("P5 erasure")
        self.events["poll"]["result"]["pending"] = [{"status": "pending", "id": None, "epoch": 6, "available_count": 1}]
        self.assert_failed_checks("P5 erasure")
        self.events["saved"]["time"] = 71
        self.assert_failed_checks("coverage")
        self.events["poll"]["result"]["pending"] = []
        self.assert_failed_checks("P5 erasure", "coverage")

    def test_excused_fragment_that_could_hide_half_of_the_stale_ones_fails(self) -> None:
        self.events["saved"]["time"], self.events["pause"]["time"] = 71, 72
        self.events["second_pause"] = self.events["pause"] | {"node": "relay-1"}
        self.events["poll"]["result"]["pending"] = [{"status": "pending", "id": None, "epoch": 6, "available_count": 1}]
        self.assert_failed_checks()
        self.events["relay-0"]["fragment_count"] = 1
        self.assert_failed_checks("coverage")

    def test_fragment_that_a_wipe_removed_is_not_stale(self) -> None:
        self.events["pause"]["kind"] = "wipe"
        self.assert_failed_checks("coverage")

    def test_failed_claim_is_excused_only_by_missing_response_after_disk_loss(self) -> None:
        self.claim["state"] = {"name": "failed", "reason": "missing_response"}
        self.transfer_to_operator(-1)
        self.assert_failed_checks("P5 honest claims", "P5 receipts")
        self.events["wipe"] = {"event": "fault", "time": 200, "kind": "wipe", "node": "relay-0"}
        self.assert_failed_checks()
        self.claim["state"]["reason"] = "wrong_root"
        self.assert_failed_checks("P5 honest claims")

    def test_duplicate_receipt_in_honest_claim_fails(self) -> None:
        self.claim["leaf_count"] = 2
        self.assert_failed_checks("P5 honest claims")

    def test_unclaimed_receipt_fails(self) -> None:
        self.events["relay-0"]["receipts"][0]["receipt_count"] = 2
        self.assert_failed_checks("P5 receipts")

    def test_changed_supply_fails(self) -> None:
        self.treasury["balance"] += 1
        self.assert_failed_checks("P7 supply")

    def test_relay_that_never_recovers_fails(self) -> None:
        self.events["final_relay-0"]["state"] = "catching_up"
        self.assert_failed_checks("recovery")

    def test_daemon_crash_or_error_fails(self) -> None:
        fields = {"time": 5, "client": "bob", "exit_code": 1, "method": "send", "error": "no tokens"}
        for event in ("daemon_exit", "rpc_error"):
            self.events["failure"] = {**fields, "event": event}
            self.assert_failed_checks("recovery")

    def test_incomplete_record_fails(self) -> None:
        for label in ("pause", "relay-1", "sender_history", "ledger"):
            events = [event for key, event in self.events.items() if key != label]
            self.assertIn("coverage", find_violations(Run(NETWORK, SCHEDULE, events)))
