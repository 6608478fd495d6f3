"""A JSON-RPC connection to `gullwing daemon`."""

import asyncio
import itertools
import json

from .record import Json, Recorder


class DaemonConnection:
    """Records every response and notification."""

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, recorder: Recorder) -> None:
        self.reader = reader
        self.writer = writer
        self.recorder = recorder
        self.request_ids = itertools.count()
        self.responses: dict[int, asyncio.Future[Json]] = {}

    async def call_method(self, method: str, parameters: Json, event: str, **event_fields: object) -> None:
        """Records the result as `event` with `event_fields`, or else an `rpc_error` event."""
        request_id = next(self.request_ids)
        future = self.responses[request_id] = asyncio.get_running_loop().create_future()
        request = {"jsonrpc": "2.0", "id": request_id, "method": method, "params": parameters}
        self.writer.write(f"{json.dumps(request)}\n".encode())
        response = await future
        if "error" in response:
            self.recorder.write_event("rpc_error", method=method, error=response["error"], **event_fields)
        else:
            self.recorder.write_event(event, result=response["result"], **event_fields)

    async def read_messages(self) -> None:
        """Dispatches incoming lines, and raises ConnectionError at the end of the stream."""
        while (line := await self.reader.readline()).endswith(b"\n"):
            message = json.loads(line)
            if "method" in message:
                self.recorder.write_event(f"{message['method']}_notification", result=message["params"])
            else:
                self.responses.pop(message["id"]).set_result(message)
        raise ConnectionResetError("the daemon closed the connection")
