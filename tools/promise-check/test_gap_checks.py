"""A correct record of polls after a gap passes, and each check fails on a modified copy of it."""

import unittest

from promise_check.gap_checks import build_gap_report
from promise_check.gap_client import RECEIVE_MODES
from promise_check.record import Json
from promise_check.run import Record
from test_checks import NETWORK, RELAYS


def build_events() -> dict[tuple[str, str], Json]:
    """Returns the events of one message per mode, by pair or relay and by event type."""
    events: dict[tuple[str, str], Json] = {}
    for mode in RECEIVE_MODES:
        delivered = {"id": mode, "status": "delivered", "text": "hello"}
        commands: dict[str, Json] = {
            "gap_send": {"arguments": ["hello"], "result": [{"id": mode, "status": "pending", "relays": RELAYS[:2]}]},
            "gap_receive": {"result": [delivered], "stderr": "Waiting" if mode == "default" else ""},
            "gap_extra_receive": {"arguments": ["--no-wait"]},
            "gap_history": {"result": [delivered]},
        }
        if mode.startswith("SIG"):
            commands["gap_interruption"] = {"stderr": "Waiting", "exit_code": 3 if mode == "SIGINT" else -9}
        defaults: Json = {"start": 1, "time": 2, "arguments": [], "exit_code": 0, "result": [], "stderr": ""}
        for event, fields in commands.items():
            events[mode, event] = {"event": event, "pair": mode, "mode": mode} | defaults | fields
    for relay in RELAYS:
        events[relay, "relay_status"] = {"event": "relay_status", "time": 60, "relay": relay, "fragment_count": 0}
    return events


class GapCheckTest(unittest.TestCase):
    def test_correct_record_passes(self) -> None:
        self.assertEqual(build_gap_report(Record(NETWORK, list(build_events().values())))["violations"], {})

    def test_each_modification_fails_its_check(self) -> None:
        delivered = build_events()["SIGINT", "gap_receive"]["result"]
        cases: list[tuple[str, str, Json, str]] = [
            ("SIGINT", "gap_history", {"result": delivered * 2}, "history"),
            ("SIGINT", "gap_history", {"result": [delivered[0] | {"text": "wrong"}]}, "history"),
            ("SIGINT", "gap_receive", {"result": []}, "output"),
            ("SIGINT", "gap_interruption", {"result": delivered}, "output"),
            ("SIGINT", "gap_extra_receive", {"result": delivered}, "output"),
            ("default", "gap_receive", {"exit_code": 1}, "commands"),
            ("default", "gap_receive", {"exit_code": 3}, "commands"),
            ("SIGINT", "gap_interruption", {"exit_code": 0}, "completeness"),
            ("no_wait", "gap_extra_receive", {"stderr": "Waiting"}, "commands"),
            ("relay-0", "relay_status", {"fragment_count": 1}, "erasure"),
            ("relay-0", "relay_status", {"time": 123}, "coverage"),
            ("default", "gap_receive", {"stderr": ""}, "coverage"),
            ("SIGKILL", "gap_interruption", {"stderr": ""}, "coverage"),
        ]
        for name, event, fields, expected in cases:
            with self.subTest(name=name, event=event, fields=fields):
                events = build_events()
                events[name, event] |= fields
                report = build_gap_report(Record(NETWORK, list(events.values())))
                self.assertEqual(list(report["violations"]), [expected])
