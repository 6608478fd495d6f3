"""A correct record of a team passes, and each check fails on a modified copy of it."""

import hashlib
import math
import random
import unittest
from collections import Counter
from dataclasses import replace
from itertools import combinations

from promise_check.faults import Node
from promise_check.network import PHASES
from promise_check.random_faults import draw_faults, get_exclusive_interval
from promise_check.record import Json
from promise_check.run import Record
from promise_check.team_message_checks import ENDED_MEMBERSHIP_ERROR, REVOKED_LIST_ERROR
from promise_check.team_report import build_team_report
from test_checks import NETWORK, RELAYS

ADMIN, SEIZED, RECOVERED, REMOVED = "t-admin-0", "t-bob-1", "t-bob-3", "t-dave-2"
DEVICES = (ADMIN, SEIZED, RECOVERED, REMOVED)
END_TIME = 300


def get_user(device: str) -> str:
    return device.rpartition("-")[0]


def build_command(event: str, device: str, start: float, *arguments: str, **fields: object) -> Json:
    command = {"start": start, "time": start + 1, "arguments": arguments, "exit_code": 0, "result": [], "stderr": ""}
    return {"event": event, "device": device, "user": get_user(device), **command, **fields}


def build_event(event: str, device: str, time: float, **fields: object) -> Json:
    return {"event": event, "device": device, "user": get_user(device), "time": time, **fields}


def build_entry(device: str, start: float, **item: object) -> Json:
    """An entry is in the histories of `device` from `start` until before its `end`."""
    return {"event": "entry", "device": device, "start": start, "end": math.inf, "item": item}


def build_message(key: str, sender: str, sent_at: float, recipient: str, delay_s: float = 5, to: str = "") -> Json:
    """Returns the labelled events of a saved text, which `to` can address to the group."""
    user, text_hash = get_user(recipient), hashlib.sha256(key.encode()).hexdigest()
    copy, content = {"id": key, "status": "saved", "to": user}, {"text": key} | ({"group": to} if to else {})
    sent_item = copy | content | ({"to": to, "recipients": [copy]} if to else {})
    delivered_item = {"id": key, "status": "delivered", "from": get_user(sender), "may_be_forged": False} | content
    is_probe = key.startswith("probe")
    return {
        key: build_event("message", sender, sent_at, key=key, to=to or user, hash=text_hash, is_probe=is_probe),
        f"{key}.send": build_command("send", sender, sent_at, "send", to or user, key, result=[copy]),
        f"{key}.sent": build_entry(sender, sent_at + 1, **sent_item),
        f"{key}.delivered": build_entry(recipient, sent_at + delay_s, **delivered_item),
    }


def build_ledger_sample(time: float, credit: int) -> Json:
    claims = [{"relay": "relay-0", "key_id": "key", "state": {"name": "paid", "credit": credit}}] if credit else []
    balances = [{"role": "treasury", "balance": 1000 - credit}, {"role": "operator", "balance": credit}]
    return {"event": "ledger", "time": time, "claims": claims, "balances": balances}


def build_status(time: float, remaining_count: int) -> Json:
    return build_command("status", ADMIN, time, result=[{"vouchers": [{"remaining_count": remaining_count}]}])


def build_events() -> Json:
    """Dave is removed at 30, and offline from 40 to 200. Bob's device is seized at 40, and locked out at 181."""
    notice = {"type": "members_changed", "removed": ["t-dave"]}
    events = {
        **build_message("file", ADMIN, 1, REMOVED),
        **build_message("timed", ADMIN, 21, REMOVED),
        **build_message("stolen", ADMIN, 51, SEIZED),
        **build_message("forged", SEIZED, 52, ADMIN),
        **build_message("expired", ADMIN, 53, REMOVED, delay_s=160),
        **build_message("locked", ADMIN, 191, RECOVERED, delay_s=15),
        **build_message("revoked", SEIZED, 192, ADMIN),
        **build_message("excluded", REMOVED, 31, ADMIN, delay_s=math.inf, to="team"),
        **build_message("probe", ADMIN, 261, RECOVERED, to="team"),
        "export": build_event("exported_file", REMOVED, 11, key="file", hash=hashlib.sha256(b"file").hexdigest()),
        "timer": build_command("timer_set", ADMIN, 15, "timer", "set", "t-dave"),
        "timer_end": build_command("timer_clear", ADMIN, 27, "timer", "clear", "t-dave"),
        "removal": build_command("group_remove", ADMIN, 29, "group", "remove", "team", "t-dave"),
        "notice": build_entry(RECOVERED, 70, id="notice", status="notice", notice=notice, group="team"),
        "backup": build_command("backup_history", REMOVED, 32, result=[{"id": "file"}]),
        "seizure": build_event("seizure", SEIZED, 40),
        "recovery": build_command("recover", RECOVERED, 60, "recover", result=[{"status": "recovered"}]),
        "early_receive": build_command("receive", REMOVED, 27),
        "incomplete_receive": build_command("receive", RECOVERED, 193, exit_code=3),
        "complete_receive": build_command("receive", RECOVERED, 206),
        "return": build_command("receive", REMOVED, 200, result=[{"id": "expired", "status": "missing"}]),
        "daemon": build_event("daemon_exit", ADMIN, 100, exit_code=-9),
        "members": {"event": "final_members", "time": 250, "members": ["t-admin", "t-bob"]},
        "first_status": build_status(10, 100),
        "last_status": build_status(20, 68),
        **{f"ledger{index}": build_ledger_sample(index, credit) for index, credit in enumerate([0, 5, 5])},
        **{f"{device}.final": build_command("final_receive", device, 290) for device in DEVICES},
    }
    events["file.send"] |= {"exit_code": -9, "result": []}
    events["file.sent"]["item"]["delivery"] = "confirmed"
    for side in ("sent", "delivered"):
        events[f"file.{side}"]["item"]["file"] = {"name": events[f"file.{side}"]["item"].pop("text")}
        events[f"timed.{side}"]["item"]["expires_at_ms"] = 1
        events[f"timed.{side}"]["end"] = events[f"timed.{side}"]["start"] + 45
    events["forged.delivered"]["item"]["may_be_forged"] = True
    events["revoked.delivered"]["item"] |= {"from": "stranger-1", "revoked_contact": "t-bob"}
    return events


def build_histories(entries: list[Json]) -> list[Json]:
    return [
        build_command(
            "history",
            device,
            time,
            result=[
                item["item"] for item in entries if item["device"] == device and item["start"] <= time < item["end"]
            ],
        )
        for device in DEVICES
        for time in range(0, END_TIME + 1, 5)
    ]


class TeamCheckTest(unittest.TestCase):
    def setUp(self) -> None:
        self.events = build_events()

    def assert_failed_checks(self, *expected: str) -> None:
        """Checks the modified `events`, and then resets them."""
        entries = [event for event in self.events.values() if event["event"] == "entry"]
        events = [event for event in self.events.values() if event["event"] != "entry"] + build_histories(entries)
        violations = build_team_report(Record(NETWORK, events))["violations"]
        self.assertCountEqual(violations, expected, violations)
        self.setUp()

    def test_correct_record_passes(self) -> None:
        self.assert_failed_checks()

    def test_saved_message_that_never_arrives_fails(self) -> None:
        del self.events["locked.delivered"]
        self.assert_failed_checks("durability", "completeness")

    def test_expired_message_that_is_not_repeated_fails(self) -> None:
        del self.events["expired.delivered"]
        self.assert_failed_checks("durability", "coverage")

    def test_lost_group_message_fails_unless_the_departure_precedes_the_poll(self) -> None:
        for sent_at, expected in [(10, ["durability"]), (27, [])]:
            self.events |= build_message("lost", ADMIN, sent_at, REMOVED, delay_s=math.inf, to="team")
            self.assert_failed_checks(*expected)

    def test_lost_message_of_the_administrator_to_an_invitee_fails(self) -> None:
        for delay_s, expected in [(math.inf, ["durability"]), (25, [])]:
            self.events["addition"] = build_command("group_add", ADMIN, 5, "group", "add", "team", "t-dave")
            self.events["acceptance"] = build_command("group_accept", REMOVED, 20)
            self.events |= build_message("invited", ADMIN, 10, REMOVED, delay_s=delay_s, to="team")
            self.assert_failed_checks(*expected)

    def test_failed_copy_needs_an_earlier_departure_and_its_reason(self) -> None:
        for sent_at, reason, expected in [
            (28.5, ENDED_MEMBERSHIP_ERROR, []),
            (28.5, "unknown message", ["exit codes"]),
            (10, ENDED_MEMBERSHIP_ERROR, ["exit codes", "outbox"]),
        ]:
            self.events |= build_message("failed", ADMIN, sent_at, REMOVED, delay_s=math.inf, to="team")
            self.events["failed.send"]["exit_code"] = 1
            self.events["failed.send"]["result"][0] |= {"status": "failed", "reason": reason}
            self.assert_failed_checks(*expected)

    def test_polling_gap_does_not_excuse_a_missing_report_of_another_message(self) -> None:
        self.events["return"]["result"].append({"id": "file", "status": "missing"})
        self.assert_failed_checks("missing")
        self.events |= build_message("recent", ADMIN, 195, REMOVED, delay_s=20)
        self.events["return"] |= {"exit_code": 3, "result": [{"id": "recent", "status": "missing"}]}
        self.assert_failed_checks("missing")

    def test_refused_send_fails_unless_the_sender_has_departed_or_the_list_is_revoked(self) -> None:
        removal_error = 'group "team" no longer has you as a member'
        for device, start, error, expected in [
            (REMOVED, 35, removal_error, []),
            (REMOVED, 10, removal_error, ["exit codes"]),
            (REMOVED, 35, 'group "team" is full', ["exit codes"]),
            (ADMIN, 35, 'unknown contact "team"', ["exit codes"]),
            (RECOVERED, 70, REVOKED_LIST_ERROR, ["exit codes"]),
        ]:
            self.events["acceptance"] = build_command("group_accept", REMOVED, 0)
            self.events["refusal"] = build_command("send", device, start, "send", "team", exit_code=1, stderr=error)
            self.assert_failed_checks(*expected)

    def test_entry_that_disappears_without_a_timer_fails(self) -> None:
        for label in ("locked.sent", "locked.delivered"):
            self.events[label]["end"] = 280
            self.assert_failed_checks("durability")

    def test_copy_that_stays_unsaved_fails_unless_a_departure_has_withdrawn_it(self) -> None:
        for status in ("pending", "failed"):
            self.events["locked.sent"]["item"]["status"] = status
            self.assert_failed_checks("outbox")
        self.events["excluded.sent"]["item"]["recipients"] = [{"id": "excluded", "status": "failed", "to": "t-admin"}]
        self.assert_failed_checks()

    def test_second_delivery_fails(self) -> None:
        self.events["again"] = self.events["locked.delivered"]
        self.assert_failed_checks("uniqueness")
        self.events["again"] = self.events["timed.delivered"] | {"start": 100, "end": 145}
        self.assert_failed_checks("uniqueness", "timers")
        for label in ("complete_receive", f"{RECOVERED}.final"):
            self.events[label]["result"] = [self.events["locked.delivered"]["item"]]
        self.assert_failed_checks("uniqueness")

    def test_wrong_bytes_id_or_recipient_fails(self) -> None:
        self.events["export"]["hash"] = "wrong"
        self.assert_failed_checks("integrity")
        del self.events["export"]
        self.assert_failed_checks("integrity")
        for field, value in [("text", "locked wrong"), ("id", "wrong")]:
            self.events["locked.delivered"]["item"][field] = value
            self.assert_failed_checks("integrity")
        self.events["misdelivery"] = self.events["locked.delivered"] | {"device": REMOVED}
        self.assert_failed_checks("integrity")

    def test_wrong_name_or_group_fails(self) -> None:
        for fields in [{"from": "t-dave"}, {"group": "team"}, {"from": "stranger-1", "revoked_contact": "t-admin"}]:
            self.events["locked.delivered"]["item"] |= fields
            self.assert_failed_checks("names")
        self.events["revoked.delivered"]["item"]["group"] = "team"
        self.assert_failed_checks("names")

    def test_exit_code_0_fails_unless_the_missed_message_is_reported_as_pending(self) -> None:
        self.events["incomplete_receive"]["exit_code"] = 0
        self.assert_failed_checks("completeness")
        self.events["incomplete_receive"] |= {"exit_code": 0, "result": [{"status": "pending"}]}
        self.assert_failed_checks()

    def test_confirmation_before_the_delivery_fails(self) -> None:
        self.events["expired.sent"]["item"]["delivery"] = "confirmed"
        self.assert_failed_checks("confirmations")

    def test_early_confirmation_in_a_group_fails_unless_the_recipient_hides_the_sender(self) -> None:
        for added, expected in [([], ["confirmations"]), (["t-admin"], [])]:
            self.events["probe.sent"]["item"]["recipients"][0]["delivery"] = "confirmed"
            self.events["probe.delivered"]["start"] = 280
            self.events["introduction"] = build_entry(
                RECOVERED, 280, id="list", status="notice", notice={"added": added}
            )
            self.assert_failed_checks(*expected)

    def test_missing_report_fails_if_nothing_can_have_expired(self) -> None:
        self.events["return"] |= {"start": 40, "time": 41}
        self.assert_failed_checks("missing")

    def test_false_or_unexpected_exit_code_fails(self) -> None:
        for label, fields in [
            ("locked.send", {"result": [{"id": "locked", "status": "pending"}]}),
            ("locked.send", {"exit_code": 3}),
            ("locked.send", {"exit_code": 1, "result": [{"id": "locked", "status": "failed"}]}),
            ("recovery", {"result": [{"status": "pending"}]}),
            ("incomplete_receive", {"exit_code": 1, "stderr": "no relay answered"}),
            ("incomplete_receive", {"exit_code": -15}),
            (f"{ADMIN}.final", {"exit_code": 3}),
            ("daemon", {"exit_code": 101}),
        ]:
            self.events[label] |= fields
            self.assert_failed_checks("exit codes")

    def test_unanswered_receive_fails_unless_most_of_a_phase_has_failed(self) -> None:
        for failed_count, expected in [(2, ["exit codes"]), (3, [])]:
            self.events["incomplete_receive"] |= {"exit_code": 1, "stderr": "no relay answered"}
            fault = {"event": "fault", "kind": "kill", "role": "relay", "time": 190, "end": 200}
            self.events |= {relay: fault | {"node": relay} for relay in RELAYS[:failed_count]}
            self.assert_failed_checks(*expected)

    def test_delivery_to_a_revoked_device_fails(self) -> None:
        self.events["locked.delivered"]["device"] = SEIZED
        self.assert_failed_checks("revocations")

    def test_lockout_starts_when_the_sender_reports_the_recovery(self) -> None:
        change = {"status": "contact_changed", "name": "t-bob", "is_recovery": True}
        self.events["change"] = build_command("receive", ADMIN, 45, result=[change])
        self.assert_failed_checks("revocations")

    def test_revoked_device_under_the_owners_name_fails(self) -> None:
        self.events["late"] = self.events["forged.delivered"] | {"start": 200}
        del self.events["forged.delivered"]
        self.assert_failed_checks("revocations")

    def test_unmarked_message_of_a_thief_fails(self) -> None:
        self.events["forged.delivered"]["item"]["may_be_forged"] = False
        self.assert_failed_checks("forgery marks")

    def test_copy_for_a_removed_member_fails(self) -> None:
        for sender, sent_at, expected in [
            (ADMIN, 32, ["removals"]),
            (RECOVERED, 72, ["removals"]),
            (RECOVERED, 62, []),
        ]:
            self.events |= build_message("leak", sender, sent_at, REMOVED, delay_s=math.inf, to="team")
            self.assert_failed_checks(*expected)

    def test_complete_poll_without_a_saved_removal_fails(self) -> None:
        self.events |= build_message("leak", RECOVERED, 62, REMOVED, delay_s=math.inf, to="team")
        self.events["setup"] = build_command("setup", RECOVERED, 0)
        self.events["poll"] = build_command("receive", RECOVERED, 41)
        self.assert_failed_checks("removals")

    def test_shown_message_of_a_removed_member_fails(self) -> None:
        self.events["excluded.delivered"]["start"] = 40
        self.assert_failed_checks("removals")

    def test_probe_that_misses_a_member_or_reaches_another_user_fails(self) -> None:
        for members in (["t-admin"], ["t-admin", "t-bob", "t-eve"], ["t-bob"]):
            self.events["members"]["members"] = members
            self.assert_failed_checks("probes")

    def test_early_late_or_absent_erasure_fails(self) -> None:
        for label in ("timed.sent", "timed.delivered"):
            for end in (50, 90, math.inf):
                self.events[label]["end"] = end
                self.assert_failed_checks("timers")
        del self.events["timer_end"]
        self.assert_failed_checks("timers")
        self.events["timed.sent"]["end"] = math.inf
        del self.events["timed.sent"]["item"]["expires_at_ms"]
        self.assert_failed_checks("timers")

    def test_backup_with_a_timer_or_without_an_entry_fails(self) -> None:
        for items in ([], [{"id": "file"}, {"id": "timed", "text": "timed"}]):
            self.events["backup"]["result"] = items
            self.assert_failed_checks("backups")

    def test_created_or_unearned_credit_fails(self) -> None:
        self.events["ledger1"]["balances"][0]["balance"] += 1
        self.assert_failed_checks("credit")
        self.events["ledger1"]["balances"] = build_ledger_sample(1, 6)["balances"]
        self.assert_failed_checks("credit")
        self.events["ledger2"]["claims"].append({"relay": "relay-1", "key_id": "key", "state": {"name": "failed"}})
        self.assert_failed_checks("credit")

    def test_growing_quota_fails(self) -> None:
        self.events["later_status"] = build_status(30, 69)
        self.assert_failed_checks("quota")

    def test_incomplete_record_fails(self) -> None:
        for label in (f"{ADMIN}.final", "backup", "file.send", "revoked.delivered", "stolen.delivered"):
            del self.events[label]
            self.assert_failed_checks("coverage")


class RandomFaultTest(unittest.TestCase):
    def test_faults_stay_within_the_fault_model(self) -> None:
        roles = ["relay"] * 36 + ["validator"] * 4 + ["issuer"]
        nodes = [
            Node({"id": str(i), "role": role, "pid": None, "argv": [], "data_dir": ""}) for i, role in enumerate(roles)
        ]
        network = replace(NETWORK, relay_phases={str(index): PHASES[index % 3] for index in range(36)})
        for seed in range(20):
            faults = draw_faults(nodes, network, 24, random.Random(seed))
            self.assertEqual(faults, draw_faults(nodes, network, 24, random.Random(seed)))
            self.assertLessEqual(max(fault.end for fault in faults), 24)
            for first, second in combinations(sorted(faults, key=get_exclusive_interval), 2):
                if first.node is second.node:
                    self.assertLess(get_exclusive_interval(first)[1], get_exclusive_interval(second)[0])
            losses = [fault for fault in faults if fault.kind in ("wipe", "old_disk") and fault.node.role == "relay"]
            for loss in losses:
                later = [other for other in losses if 0 <= other.start - loss.start <= network.retention_epochs + 1]
                self.assertLessEqual(max(Counter(network.relay_phases[item.node.id] for item in later).values()), 2)
