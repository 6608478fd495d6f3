"""The timeline that all recorders of a run share.

Most clients are always online. An *intermittent* client is offline while a backlog accumulates, fetches it during the
last fault, and is offline again until after `erasure_deadline`. So only the relays can erase the stale copies of that
backlog, and the deadline precedes the expiry of the newest ones.

A send that spans a rollover can abandon fragments, which would hide stale ones in a relay's count. So in the epochs
that are unexpired at the deadline, sends come in a burst at the start of each epoch.
"""

import asyncio
import json
import random
import time
from dataclasses import asdict, dataclass
from pathlib import Path

from .network import Network

INTERMITTENT_CLIENT_FRACTION = 0.25
MAX_ERASURE_TIMEOUT_S = 120
BURST_EPOCH_COUNT = 5
BURST_EPOCH_FRACTION = 0.25


@dataclass(frozen=True)
class Schedule:
    """All times are Unix times. `load_start` is the middle of an epoch. Every fault must have ended by `load_end`."""

    load_start: float
    load_epoch_count: int
    epoch_s: float
    messages_per_second: float
    links: dict[str, str]

    @property
    def load_end(self) -> float:
        return self.load_start + self.load_epoch_count * self.epoch_s

    @property
    def backlog_start(self) -> float:
        return self.backlog_end - 3 * self.epoch_s

    @property
    def backlog_end(self) -> float:
        """The time at which sends to intermittent clients stop. The last fault must start within an epoch of it."""
        return self.load_end - 3 * self.epoch_s

    @property
    def erasure_deadline(self) -> float:
        return self.load_end + min(3 * self.epoch_s, MAX_ERASURE_TIMEOUT_S)

    @property
    def history_time(self) -> float:
        """The time at which each client records its final history."""
        return self.erasure_deadline + self.epoch_s

    @property
    def last_token_time(self) -> float:
        """The run lasts until the issuer key of this time's epoch has settled."""
        return self.load_end + self.epoch_s

    @property
    def settlement_deadline(self) -> float:
        return self.load_end + 40 * self.epoch_s

    def is_intermittent(self, name: str) -> bool:
        return sorted(self.links).index(name) < INTERMITTENT_CLIENT_FRACTION * len(self.links)

    def draw_recipient(self, sender: str, now: float) -> str:
        """Draws by Zipf's law. Intermittent clients rank first while their backlog accumulates, and otherwise last."""
        names = sorted(self.links.keys() - {sender}, reverse=not self.backlog_start <= now < self.backlog_end)
        names = [name for name in names if now < self.backlog_end or not self.is_intermittent(name)]
        return random.choices(names, [1 / (index + 1) for index in range(len(names))])[0]

    def draw_send_times(self) -> list[float]:
        """Draws the sorted send times of one client."""
        send_count = round(self.messages_per_second * (self.load_end - self.load_start) / len(self.links))
        send_times = []
        for _ in range(send_count):
            epoch_index, fraction = divmod(0.5 + random.uniform(0, self.load_epoch_count), 1)
            if epoch_index > self.load_epoch_count - BURST_EPOCH_COUNT:
                fraction *= BURST_EPOCH_FRACTION
            send_times.append(self.load_start + (epoch_index + fraction - 0.5) * self.epoch_s)
        return sorted(send_times)

    def list_online_periods(self, name: str) -> list[tuple[float, float]]:
        """Returns each (start, end) during which the client's daemon runs. A full poll follows each end."""
        if not self.is_intermittent(name):
            return [(0, self.history_time)]
        fetch_time = self.backlog_end + self.epoch_s
        return [
            (0, self.backlog_start),
            (fetch_time, fetch_time + self.epoch_s / 2),
            (self.history_time, self.history_time + self.epoch_s / 2),
        ]


def choose_load_start(network: Network, min_delay_s: float) -> float:
    earliest = time.time() + min_delay_s
    return earliest + (network.origin_s + network.epoch_s / 2 - earliest) % network.epoch_s


def write_schedule(path: Path, schedule: Schedule) -> None:
    path.write_text(json.dumps(asdict(schedule)))


def read_schedule(path: Path) -> Schedule:
    return Schedule(**json.loads(path.read_text()))


async def sleep_until(unix_time: float) -> None:
    await asyncio.sleep(max(0, unix_time - time.time()))
