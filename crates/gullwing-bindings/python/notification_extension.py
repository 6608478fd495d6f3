"""Does what a notification extension does, in a new process: opens an identity with its key, and polls once.

The argument is the data directory, and stdin has the key. Prints the number of delivered messages, and the growth
of the peak resident memory in bytes. That omits the pages of mapped files, whose number depends on the build profile.
"""

import asyncio
import sys
from datetime import timedelta
from pathlib import Path

from gullwing import Client, PollMode


def read_memory_size(field: str) -> int:
    return int(Path("/proc/self/status").read_text().split(f"{field}:")[1].split()[0]) * 1024


async def poll_messages(data_directory: str, key: bytes) -> None:
    initial_size = read_memory_size("VmRSS") - read_memory_size("RssFile")
    report = await Client.open_with_key(data_directory, key).poll(PollMode.FULL, timedelta(seconds=60))
    print(len(report.delivered), read_memory_size("VmHWM") - read_memory_size("RssFile") - initial_size)


if __name__ == "__main__":
    asyncio.run(poll_messages(sys.argv[1], sys.stdin.buffer.read()))
