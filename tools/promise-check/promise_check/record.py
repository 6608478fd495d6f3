"""The record: JSON Lines files of events, each with an `event` type and a Unix `time`."""

import json
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Any

Json = dict[str, Any]


class Recorder:
    """Appends events with `common_fields` to a file. An event survives a crash of this process."""

    def __init__(self, path: Path, **common_fields: object) -> None:
        path.parent.mkdir(parents=True, exist_ok=True)
        self.path = path
        self.common_fields = common_fields

    def write_event(self, event: str, **fields: object) -> None:
        line = json.dumps({"event": event, "time": time.time(), **self.common_fields, **fields})
        with self.path.open("ab", buffering=0) as file:
            file.write(f"{line}\n".encode())


def read_json_lines(paths: Iterable[Path]) -> list[Json]:
    return [json.loads(line) for path in paths for line in path.read_text().splitlines()]
