"""Draws the plots of docs/ from the series in docs/data, and prints the scaling table."""

import json
from collections import defaultdict
from pathlib import Path
from statistics import median
from typing import Any

from matplotlib.axes import Axes
from matplotlib.figure import Figure

Row = dict[str, Any]

DOCS_DIRECTORY = Path(__file__).parents[2] / "docs"
# The stages of workloads/scaling/relays-*.toml, in seconds.
POLL_STAGE, FIRST_MESSAGE_STAGE, MESSAGE_STAGE = range(10, 30), range(30, 40), range(70, 110)
DRAIN_END = 120
MAX_COST_RATIO = 1.5
# The stages of workloads/fleet.toml, and the machine faults of its run, in seconds.
WARMUP_END, ROLLOVER_WINDOW, FAULT_INTERVAL, LOAD_END = 60, (480, 540), (502, 539), 900
FLEET_TARGET_P99_MS = 650
# The same for workloads/rollover.toml.
SMALL_WARMUP_END, SMALL_ROLLOVER_WINDOW = 15, (50, 110)
SMALL_TARGET_P99_MS = 426


def read_rows(path: Path) -> list[Row]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def sum_field(rows: list[Row], field: str, stage: range) -> float:
    return float(sum(row[field] for row in rows if row["time_s"] in stage))


def compute_costs_ms(rows: list[Row]) -> dict[str, float]:
    """Returns the relay CPU time of each operation. That of a poll includes all idle and background work."""
    poll_s = sum_field(rows, "relay_cpu_s", POLL_STAGE) / sum_field(rows, "poll_count", POLL_STAGE)
    costs_ms = {"poll": 1e3 * poll_s}
    for operation, stage in [("message", MESSAGE_STAGE), ("first message", FIRST_MESSAGE_STAGE)]:
        message_cpu_s = sum_field(rows, "relay_cpu_s", stage) - poll_s * sum_field(rows, "poll_count", stage)
        costs_ms[operation] = 1e3 * message_cpu_s / sum_field(rows, "send_count", stage)
    return costs_ms


def draw_costs(axes: Axes, operation: str, costs_by_size: dict[int, list[float]]) -> None:
    sizes = sorted(costs_by_size)
    medians = [median(costs_by_size[size]) for size in sizes]
    axes.plot(sizes, medians)
    for size in sizes:
        axes.plot([size] * len(costs_by_size[size]), costs_by_size[size], "C0.")
    axes.axhline(MAX_COST_RATIO * medians[0], color="black", linestyle=":", label=f"{MAX_COST_RATIO} × smallest")
    axes.set(xscale="log", xlabel="relays", ylabel=f"relay CPU per {operation} (ms)", ylim=(0, None))
    axes.set_xticks(sizes, [str(size) for size in sizes])
    axes.legend(loc="lower right")


def format_costs(costs_ms: list[float]) -> str:
    text = f"{median(costs_ms):#.3g}"
    return f"{text} ({min(costs_ms):#.3g}–{max(costs_ms):#.3g})" if len(costs_ms) > 1 else text


def print_scaling_table(columns: list[dict[int, list[float]]]) -> None:
    reports = read_rows(DOCS_DIRECTORY / "data/scaling/reports.jsonl")
    sizes = sorted(columns[0])
    for size in sizes:
        service_cpu_s = median(report["service_cpu_s"] for report in reports if report["workload"] == f"relays-{size}")
        cells = " | ".join(format_costs(column[size]) for column in columns)
        print(f"| {size:,} | {cells} | {service_cpu_s / DRAIN_END:.2f} |")
    ratios = [max(map(median, column.values())) / median(column[sizes[0]]) for column in columns]
    cells = " | ".join(f"{'**Missed:** ' if ratio > MAX_COST_RATIO else ''}{ratio:.2f}" for ratio in ratios)
    print(f"| Largest ratio to {sizes[0]}; target {MAX_COST_RATIO} | {cells} | |")


def plot_scaling() -> None:
    costs: dict[str, dict[int, list[float]]] = defaultdict(lambda: defaultdict(list))
    for path in (DOCS_DIRECTORY / "data/scaling").glob("relays-*.jsonl"):
        for operation, cost_ms in compute_costs_ms(read_rows(path)).items():
            costs[operation][int(path.stem.split("-")[1])].append(cost_ms)
    figure = Figure(figsize=(9, 3), layout="constrained")
    for axes, (operation, costs_by_size) in zip(figure.subplots(1, len(costs)), costs.items(), strict=True):
        draw_costs(axes, operation, costs_by_size)
    figure.savefig(DOCS_DIRECTORY / "scaling.png")
    print_scaling_table(list(costs.values()))


def plot_fleet() -> None:
    figure = Figure(figsize=(9, 5), layout="constrained")
    latency_axes, load_axes = figure.subplots(2, sharex=True, height_ratios=[3, 2])
    for axes, name, field, percentiles in [
        (latency_axes, "latency", "send_to_saved", ["p50", "p99"]),
        (load_axes, "load", "machine_utilization", ["p50", "p95", "max"]),
    ]:
        rows = [row for row in read_rows(DOCS_DIRECTORY / f"data/fleet/{name}.jsonl") if row["time_s"] < LOAD_END]
        axes.axvspan(*ROLLOVER_WINDOW, color="0.95")
        axes.axvspan(*FAULT_INTERVAL, color="0.85")
        axes.axvline(WARMUP_END, color="0.5", linestyle="--", lw=1)
        for percentile in percentiles:
            axes.plot([row["time_s"] for row in rows], [row[field][percentile] for row in rows], label=percentile, lw=1)
    latency_axes.axhline(FLEET_TARGET_P99_MS, color="black", linestyle=":", label="p99 target")
    latency_axes.set(ylabel="send to saved (ms)", yscale="log")
    latency_axes.set_title("dashed: end of the warm-up, light: rollover window, dark: 4 machines down")
    load_axes.set(xlabel="time (s)", ylabel="machine utilization", ylim=(0, 1.02))
    latency_axes.legend(loc="upper right", ncols=3)
    load_axes.legend(loc="lower left", ncols=3)
    figure.savefig(DOCS_DIRECTORY / "fleet-latency.png")


def plot_rollover() -> None:
    figure = Figure(figsize=(9, 3), layout="constrained")
    axes = figure.subplots()
    rows = [row for row in read_rows(DOCS_DIRECTORY / "data/rollover.jsonl") if row["time_s"] >= SMALL_WARMUP_END]
    axes.axvspan(*SMALL_ROLLOVER_WINDOW, color="0.85", label="rollover window")
    for percentile in ["p50", "p99"]:
        axes.plot([row["time_s"] for row in rows], [row["send_to_saved"][percentile] for row in rows], label=percentile)
    axes.axhline(SMALL_TARGET_P99_MS, color="black", linestyle=":", label="p99 target")
    axes.set(xlabel="time (s)", ylabel="send to saved (ms)", ylim=(0, None))
    axes.legend(loc="lower left", ncols=4)
    figure.savefig(DOCS_DIRECTORY / "rollover-latency.png")


if __name__ == "__main__":
    plot_scaling()
    plot_fleet()
    plot_rollover()
