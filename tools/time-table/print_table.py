"""Prints where the time of a run's rollover window went, as Markdown. See docs/benchmarking.md."""

import argparse
import gzip
import json
import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from statistics import median
from typing import Any

Row = dict[str, Any]

INTERVAL_S = 5
LISTED_MACHINE_COUNT = 5
MILESTONES = {
    "poll_started": "Polls started",
    "poll_delivered": "Delivering polls ended",
    "poll_ended": "All polls ended",
    "send_saved": "Sends saved",
}
PHASES = ["lag", "link", "first_request", "first_response", "result", "end"]
CPU_STATES = ["user", "system", "interrupt", "steal", "iowait", "idle"]
ROLES = ["relay", "device", "service", "agent"]


@dataclass
class Machine:
    """The rows of all agents of one host in a span of time."""

    name: str
    rows: list[Row]

    def select_span(self, start_s: float, end_s: float) -> "Machine":
        return Machine(self.name, [row for row in self.rows if start_s <= row["time_s"] < end_s])

    def sum_fields(self, *names: str) -> float:
        return float(sum(row.get(name, 0) for row in self.rows for name in names))

    def sum_cpu_s(self, states: Iterable[str] = CPU_STATES) -> float:
        return self.sum_fields(*(f"host_cpu_{state}_s" for state in states))

    def sum_process_s(self, *roles: str) -> float:
        return self.sum_fields(*(f"{role}_{mode}_s" for role in roles for mode in ("user", "system")))

    def count_operations(self, milestone: str) -> int:
        return sum(row[milestone]["count"] for row in self.rows if milestone in row)

    def count_members(self, field: str) -> int:
        return sum({row["port"]: row[field] for row in self.rows}.values())

    def get_duration_s(self) -> int:
        return INTERVAL_S * max(1, len({row["time_s"] for row in self.rows}))

    def get_maximum(self, milestone: str, field: str) -> float:
        return float(max((row[milestone][field] for row in self.rows if milestone in row), default=0))

    def get_end_s(self) -> float:
        return max(self.get_maximum(milestone, "last_s") for milestone in MILESTONES)

    def get_percent(self, seconds: float) -> float:
        """Returns `seconds` as a percentage of the cores' time."""
        return 100 * seconds / max(self.sum_cpu_s(), 1e-9)


def read_machines(path: Path) -> list[Machine]:
    rows_by_host = defaultdict(list)
    with gzip.open(path, "rt") if path.suffix == ".gz" else path.open() as lines:
        for row in map(json.loads, lines):
            rows_by_host[row["host"]].append(row)
    return [Machine(name, rows) for name, rows in rows_by_host.items()]


def get_percentile(values: Iterable[float], fraction: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(len(ordered) * fraction) - 1]


def format_value(value: object) -> str:
    if isinstance(value, float):
        return f"{value:,.0f}" if abs(value) >= 100 else f"{value:.1f}"
    return "infinite" if value is None else str(value)


def print_table(title: str, header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    print(f"### {title}\n")
    for row in [header, ["---"] * len(header), *rows]:
        print(f"| {' | '.join(map(format_value, row))} |")
    print()


def print_limits(report: Row, machines: list[Machine], least_send_ms: float) -> None:
    start_s, end_s = report["rollover_window"]["time_s"]
    core_count = sum(machine.sum_cpu_s() / machine.get_duration_s() for machine in machines)
    busy_s = sum(machine.sum_cpu_s(["user", "system", "interrupt"]) for machine in machines)
    role_s = {role: sum(machine.sum_process_s(role) for machine in machines) for role in ROLES}
    sends, duration_s = report["latency_ms"]["rollover_send_to_saved"], max(map(Machine.get_end_s, machines)) - start_s
    print_table(
        f"The window from {start_s} to {end_s} s on {len(machines)} machines with {core_count:.0f} cores",
        ["Measure", "Measured", "Limit", "How the limit is counted"],
        [
            ["Until its last operation ended, s", duration_s, end_s - start_s + least_send_ms / 1e3, "The schedule"],
            ["The same", "", busy_s / core_count, "All its CPU time, spread evenly over the cores"],
            ["The same", "", role_s["relay"] / core_count, "The relays' CPU time alone, likewise"],
            ["The same", "", role_s["device"] / core_count, "The devices' CPU time alone, likewise"],
            ["Send to saved p50, ms", sends["p50"], least_send_ms, "One round trip through three hops"],
            ["Send to saved p99, ms", sends["p99"], least_send_ms, "The same"],
        ],
    )


def print_completion(machines: list[Machine], start_s: float) -> None:
    def list_rows() -> Iterable[Sequence[object]]:
        for milestone, title in MILESTONES.items():
            timings = [[row for row in machine.rows if milestone in row] for machine in machines]
            last = [max(row[milestone]["last_s"] for row in rows) for rows in timings if rows]
            # An upper bound: each interval's p99 is counted from the interval's end.
            nearly_last = [
                max(
                    min(row["time_s"] + INTERVAL_S + row[milestone]["p99_ms"] / 1e3, row[milestone]["last_s"])
                    for row in rows
                )
                for rows in timings
                if rows
            ]
            for share, times in [("99%", nearly_last), ("all", last)] if last else []:
                half, most, final = (get_percentile(times, fraction) - start_s for fraction in (0.5, 0.9, 1.0))
                yield [f"{title}, {share}", half, most, final, final - most]

    header = ["A machine's operations of the window", "Half of the machines", "90%", "The last", "Long tail"]
    print_table("Seconds from the rollover until machines had finished", header, list_rows())


def print_phases(report: Row) -> None:
    rows = [
        [f"{kind}, {label}", phases["sample_count"], *(phases[key][name] for name in PHASES), sum(phases[key].values())]
        for kind, phases in report["rollover_phases"].items()
        for label, key in [("typical", "typical_ms"), ("slowest 1%", "slowest_percent_ms")]
    ]
    print_table("Milliseconds of single requests", ["Request", "Samples", *PHASES, "Total"], rows)


def compute_shares(machine: Machine) -> dict[str, float]:
    seconds = {
        "Computing: relays": machine.sum_fields("relay_user_s"),
        "Computing: devices": machine.sum_fields("device_user_s"),
        "In the kernel, mostly sending: relays": machine.sum_fields("relay_system_s"),
        "In the kernel, mostly sending: devices": machine.sum_fields("device_system_s"),
        "Agents, with the emulated delay": machine.sum_process_s("agent"),
        "Validators and issuer": machine.sum_process_s("service"),
        "Other programs and interrupts, such as a tunnel": machine.sum_cpu_s(["user", "system", "interrupt"])
        - machine.sum_process_s(*ROLES),
        "Withheld by the hypervisor": machine.sum_cpu_s(["steal"]),
        "Idle, waiting for the disk": machine.sum_cpu_s(["iowait"]),
        "Idle, waiting for requests or responses": machine.sum_cpu_s(["idle"]),
    }
    shares = {f"{name}, % of the cores": machine.get_percent(value) for name, value in seconds.items()}
    duration_s = machine.get_duration_s()
    for role in ("relay", "device"):
        wait_s = machine.sum_fields(f"{role}_run_queue_s")
        shares[f"Wait for a core per CPU second: {role}s, s"] = wait_s / max(machine.sum_process_s(role), 1e-9)
    shares["Disk busy, % of the time"] = 100 * machine.sum_fields("host_disk_busy_s") / duration_s
    for title, field in [
        ("Packets of relays and devices", "packet_count"),
        ("Packets sent to other machines", "host_sent_packet_count"),
        ("Packets on loopback", "host_loopback_packet_count"),
        ("Datagrams dropped at a socket", "host_dropped_datagram_count"),
    ]:
        shares[f"{title}, per s"] = machine.sum_fields(field) / duration_s
    return shares


def print_shares(machines: list[Machine], end_s: float) -> None:
    shares = [compute_shares(machine) for machine in machines]
    columns = {name: [share[name] for share in shares] for name in shares[0]}
    rows = [
        [name, sum(values) / len(values), *(get_percentile(values, fraction) for fraction in (0.5, 0.9, 1.0))]
        for name, values in columns.items()
    ]
    title = f"What machines did from the rollover until 90% had finished, at {end_s:.0f} s"
    print_table(title, ["Of one machine", "Mean", "Median", "90th percentile", "Maximum"], rows)


def print_last_machines(machines: list[Machine], start_s: float) -> None:
    measures: dict[str, Callable[[Machine], float]] = {
        "Finished, s": lambda machine: machine.get_end_s() - start_s,
        "Relays": lambda machine: machine.count_members("relay_count"),
        "Devices": lambda machine: machine.count_members("device_count"),
        "Deliveries": lambda machine: machine.sum_fields("delivery_count"),
        "Packets/s": lambda machine: machine.sum_fields("packet_count") / machine.get_duration_s(),
        "Device CPU per poll, µs": lambda machine: (
            1e6 * machine.sum_process_s("device") / max(1, machine.count_operations("poll_started"))
        ),
        "Idle, %": lambda machine: machine.get_percent(machine.sum_cpu_s(["idle", "iowait"])),
        "Withheld, %": lambda machine: machine.get_percent(machine.sum_cpu_s(["steal"])),
        "Longest stall, ms": lambda machine: max(row.get("longest_stall_ms", 0) for row in machine.rows),
        "Longest poll lag, ms": lambda machine: machine.get_maximum("poll_started", "max_ms"),
        "Worst send p99, ms": lambda machine: machine.get_maximum("send_saved", "p99_ms"),
        "Failed polls": lambda machine: machine.count_operations("poll_failed"),
    }
    ordered = sorted(machines, key=Machine.get_end_s)
    groups = {"First half": ordered[: math.ceil(len(ordered) / 2)], "Last 10%": ordered[len(ordered) * 9 // 10 :]}
    groups |= {machine.name: [machine] for machine in ordered[-LISTED_MACHINE_COUNT:]}
    rows = [[name, *(median(map(measure, group)) for measure in measures.values())] for name, group in groups.items()]
    print_table("The last machines, in the window (medians)", ["Machines", *measures], rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path, help="the output of `gullwing-bench run`")
    parser.add_argument("machine_series", type=Path, help="its --machine-series, which may end in .gz")
    parser.add_argument("--least-send-ms", type=float, default=250.0, help="device_rtt_ms + 2 * relay_rtt_ms")
    arguments = parser.parse_args()
    report = json.loads(arguments.report.read_text())
    if report.get("rollover_window") is None:
        parser.error(f"{arguments.report} has no rollover_window")
    start_s, end_s = report["rollover_window"]["time_s"]
    machines = [
        machine
        for machine in read_machines(arguments.machine_series)
        if machine.select_span(start_s, end_s).sum_cpu_s()
    ]
    window_machines = [machine.select_span(start_s, end_s) for machine in machines]
    device_machines = [machine for machine in window_machines if machine.count_operations("poll_started")]
    most_end_s = get_percentile(map(Machine.get_end_s, device_machines), 0.9)
    print_limits(report, window_machines, arguments.least_send_ms)
    print_completion(device_machines, start_s)
    print_phases(report)
    print_shares([machine.select_span(start_s, most_end_s) for machine in machines], most_end_s)
    print_last_machines(device_machines, start_s)


if __name__ == "__main__":
    main()
