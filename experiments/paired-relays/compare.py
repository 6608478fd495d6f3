"""Compares two relay variants inside one `gullwing-bench capacity` run. See journal/wake-up-cost.md.

Usage: compare.py BENCH VARIANT_A VARIANT_B [capacity arguments]. BENCH is built with bench.patch. A variant is
`[NAME=VALUE+]...EXECUTABLE`. Half of the relays run each variant, and a second run swaps the halves.
"""

import math
import os
import subprocess
import sys

RELAY_COUNT = 24
CLASS_COUNT = 6
PHASE_NAMES = ["first poll", "poll", "idle", "saturated", "half rate"]
MIN_CELL_COUNT = 800


def get_variant_index(relay_index: int, run_index: int) -> int:
    return (relay_index // CLASS_COUNT + run_index) % 2


def measure_run(run_index: int) -> dict[tuple[str, str], list[float]]:
    """Returns the CPU microseconds per received cell of both variants, by phase and role."""
    variants = {
        f"VARIANT_relay-{index}.0": sys.argv[2 + get_variant_index(index, run_index)] for index in range(RELAY_COUNT)
    }
    command = [sys.argv[1], "capacity", "--deletion-timeout-s", "0", *sys.argv[4:]]
    process = subprocess.run(command, env=os.environ | variants, capture_output=True, text=True)
    assert process.stdout, process.stderr[-2000:]
    rows = [list(map(int, line.split()[3:])) for line in process.stderr.splitlines() if line.startswith("USAGE")]
    totals: dict[tuple[str, str], list[list[float]]] = {}
    for phase_index, phase_name in enumerate(PHASE_NAMES):
        for index in range(RELAY_COUNT):
            start, end = (rows[(2 * phase_index + offset) * RELAY_COUNT + index] for offset in [0, 1])
            poll_cell_count, fetch_count = rows[3 * RELAY_COUNT + index][:2]
            role = "storage" if fetch_count else "receive" if poll_cell_count >= MIN_CELL_COUNT else "send"
            if end[0] - start[0] >= MIN_CELL_COUNT:
                total = totals.setdefault((phase_name, role), [[0, 0], [0, 0]])[get_variant_index(index, run_index)]
                total[0] += (end[2] - start[2]) / 1e3
                total[1] += end[0] - start[0]
    return {key: [cpu_us / count if count else math.nan for cpu_us, count in pair] for key, pair in totals.items()}


runs = [measure_run(0), measure_run(1)]
for key in sorted(runs[0].keys() & runs[1].keys()):
    ratio = math.sqrt(math.prod(run[key][1] / run[key][0] for run in runs))
    print(f"{key[0]:10} {key[1]:8} B/A {ratio:.3f} ", *(f"{run[key][0]:.1f},{run[key][1]:.1f}" for run in runs))
