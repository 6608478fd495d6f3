"""A correct record of a conversation with rollbacks passes, and each check fails on a modified copy of it."""

import unittest

from promise_check.record import Json
from promise_check.rollback_checks import build_rollback_report
from promise_check.run import Record
from test_checks import NETWORK

SENT = [{"id": text, "text": text, "status": "saved", "delivery": "unconfirmed"} for text in ("first", "second")]
DELIVERED = [{"id": text, "text": text, "status": "delivered", "from": "peer"} for text in ("first", "second")]
CONFIRMED = SENT[1] | {"delivery": "confirmed"}
MISSING = {"id": "first", "status": "missing"}


def build_events() -> dict[str, Json]:
    """Returns labelled events. Both clients are rolled back to before the first message, and then exchange another."""
    alice, bob = {"client": "alice", "peer": "bob"}, {"client": "bob", "peer": "alice"}
    events: dict[str, Json] = {
        "first_send": {**alice, "event": "rollback_send", "arguments": ["first"], "result": SENT[:1]},
        "first_receive": {**bob, "event": "rollback_receive", "result": DELIVERED[:1]},
        "first_history": {**bob, "event": "rollback_history", "result": DELIVERED[:1]},
        "sender_rollback": {**alice, "event": "rollback", "copy_time": 0},
        "recipient_rollback": {**bob, "event": "rollback", "copy_time": 0},
        "restored_history": {**bob, "event": "rollback_history"},
        "second_send": {**alice, "event": "rollback_send", "arguments": ["second"], "result": SENT[1:]},
        "sender_history": {**alice, "event": "rollback_history", "result": SENT[1:]},
        "incomplete_receive": {**bob, "event": "rollback_receive", "exit_code": 3},
        "incomplete_history": {**bob, "event": "rollback_history"},
        "final_receive": {**bob, "event": "rollback_final_receive", "result": DELIVERED[1:]},
        "final_history": {**bob, "event": "rollback_history", "result": DELIVERED[1:]},
        "final_sender_receive": {**alice, "event": "rollback_final_receive"},
        "final_sender_history": {**alice, "event": "rollback_history", "result": [CONFIRMED]},
        "other_pair_receive": {"client": "carol", "peer": "dave", "event": "rollback_receive"},
        "partition": {"event": "fault", "kind": "partition", "node": "relay", "time": 12, "end": 20},
    }
    return {
        label: {"start": index, "time": index + 0.5, "exit_code": 0, "result": [], "stderr": ""} | event
        for index, (label, event) in enumerate(events.items(), start=1)
    }


class RollbackCheckTest(unittest.TestCase):
    def assert_failed_checks(self, modifications: dict[str, Json], *expected: str) -> None:
        events = build_events()
        for label, fields in modifications.items():
            events[label] |= fields
        violations = build_rollback_report(Record(NETWORK, list(events.values())))["violations"]
        self.assertCountEqual(violations, expected, violations)

    def test_correct_record_passes(self) -> None:
        self.assert_failed_checks({})

    def test_saved_message_that_never_arrives_fails(self) -> None:
        modifications: dict[str, Json] = {"first_receive": {"result": []}, "first_history": {"result": []}}
        self.assert_failed_checks(modifications, "durability", "completeness", "coverage")

    def test_message_that_disappears_without_a_rollback_fails(self) -> None:
        self.assert_failed_checks({"other_pair_receive": {"client": "bob", "event": "rollback_history"}}, "durability")

    def test_rollback_does_not_excuse_the_loss_of_a_later_delivery(self) -> None:
        self.assert_failed_checks({"incomplete_history": {"result": DELIVERED[:1]}}, "durability")

    def test_exit_code_0_fails_only_if_the_missed_message_was_saved_before_the_receive(self) -> None:
        self.assert_failed_checks({"incomplete_receive": {"exit_code": 0}}, "completeness", "coverage")
        self.assert_failed_checks({"incomplete_receive": {"exit_code": 0, "start": 7.2}}, "coverage")

    def test_pending_send_counts_as_saved_once_a_history_says_so(self) -> None:
        pending: Json = {"exit_code": 3, "result": [SENT[1] | {"status": "pending"}]}
        modifications = {"second_send": pending, "incomplete_receive": {"exit_code": 0}}
        self.assert_failed_checks(modifications, "completeness", "coverage")

    def test_confirmation_before_the_delivery_fails(self) -> None:
        self.assert_failed_checks({"sender_history": {"result": [CONFIRMED]}}, "confirmations")

    def test_second_delivery_fails_unless_a_rollback_undid_the_first(self) -> None:
        self.assert_failed_checks({"final_receive": {"result": DELIVERED}})
        modifications = {"incomplete_history": {"result": DELIVERED[:1]}, "final_receive": {"result": DELIVERED}}
        self.assert_failed_checks(modifications | {"final_history": {"result": DELIVERED}}, "uniqueness")
        self.assert_failed_checks({"final_history": {"result": DELIVERED * 2}}, "uniqueness")

    def test_wrong_text_id_sender_or_recipient_fails(self) -> None:
        for field in ("text", "id", "from"):
            self.assert_failed_checks({"final_receive": {"result": [DELIVERED[1] | {field: "wrong"}]}}, "integrity")
        self.assert_failed_checks({"other_pair_receive": {"result": DELIVERED[1:]}}, "integrity")

    def test_missing_report_fails_without_a_rollback(self) -> None:
        self.assert_failed_checks({"incomplete_receive": {"result": [MISSING]}})
        self.assert_failed_checks({"other_pair_receive": {"result": [MISSING]}}, "missing")

    def test_error_fails_unless_no_relay_answered_during_a_partition(self) -> None:
        offline: Json = {"exit_code": 1, "stderr": "no relay answered"}
        self.assert_failed_checks({"other_pair_receive": offline})
        self.assert_failed_checks({"other_pair_receive": offline, "partition": {"end": 13}}, "recovery")
        self.assert_failed_checks({"other_pair_receive": {"exit_code": 1}}, "recovery")
        self.assert_failed_checks({"final_sender_receive": offline}, "recovery")
        self.assert_failed_checks({"final_sender_receive": {"exit_code": 3}}, "recovery")

    def test_send_that_stays_pending_fails(self) -> None:
        self.assert_failed_checks({"final_sender_history": {"result": [CONFIRMED | {"status": "pending"}]}}, "recovery")

    def test_incomplete_record_fails(self) -> None:
        for label in ("sender_rollback", "incomplete_receive", "final_sender_receive", "final_sender_history"):
            self.assert_failed_checks({label: {"event": "ignored", "exit_code": 0}}, "coverage")
