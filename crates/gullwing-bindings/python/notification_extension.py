"""Does what a notification extension does, in a new process: opens an identity with its key, and polls once.

The argument is the data directory, and stdin has the key. Prints the number of delivered messages, and the growth
of the peak resident memory in bytes: without the pages of mapped files, whose number depends on the build profile, and
with them.
"""

import asyncio
import sys
from datetime import timedelta
from pathlib import Path

from gullwing import Client, PollMode


def read_memory_sizes() -> dict[str, int]:
    """Returns the sizes of one snapshot in bytes, by their names in /proc."""
    rows = [line.split() for line in Path("/proc/self/status").read_text().splitlines() if line.endswith(" kB")]
    return {name.rstrip(":"): int(size) * 1024 for name, size, _ in rows}


async def poll_messages(data_directory: str, key: bytes) -> None:
    initial_sizes = read_memory_sizes()
    report = await Client.open_with_key(data_directory, key).poll(PollMode.FULL, timedelta(seconds=60))
    final_sizes = read_memory_sizes()
    total_growth = final_sizes["VmHWM"] - initial_sizes["VmRSS"]
    print(len(report.delivered), total_growth - (final_sizes["RssFile"] - initial_sizes["RssFile"]), total_growth)


if __name__ == "__main__":
    asyncio.run(poll_messages(sys.argv[1], sys.stdin.buffer.read()))
