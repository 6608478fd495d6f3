"""A Markdown table of the results."""

import json
import statistics
from collections import defaultdict
from pathlib import Path

from .processes import Json


def format_number(value: float) -> str:
    return f"{value:.1f}" if value < 10 and value % 1 else f"{value:,.0f}"


def format_cell(records: list[Json]) -> str:
    """Returns the median CPU time, with its range if there are several runs, and then the other medians."""
    if not records:
        return ""
    names = ("cpu_ms", "wall_ms", "io_call_count", "sync_count")
    medians = [format_number(statistics.median(record[name] for record in records)) for name in names]
    if len(records) > 1:
        cpu_times = [record["cpu_ms"] for record in records]
        medians[0] += f" ({format_number(min(cpu_times))}–{format_number(max(cpu_times))})"
    return " / ".join(medians)


def print_report(columns: list[str]) -> None:
    rows: dict[str, dict[str, list[Json]]] = defaultdict(lambda: defaultdict(list))
    paths_by_title = dict(column.split("=", 1) for column in columns)
    for title, paths in paths_by_title.items():
        for record in (json.loads(line) for path in paths.split(",") for line in Path(path).read_text().splitlines()):
            rows[record["operation"]][title].append(record)
    print("Each cell is CPU ms / wall ms / read and write calls / syncs.\n")
    print(f"| Operation | {' | '.join(paths_by_title)} |\n|{' --- |' * (len(paths_by_title) + 1)}")
    for label, records_by_title in rows.items():
        print(f"| {label} | {' | '.join(format_cell(records_by_title[title]) for title in paths_by_title)} |")
