"""An HTTP/1.1 client with persistent connections, and retries for the coordinators' API."""

import asyncio
import collections
import json
import random
import time
from typing import Any, NamedTuple

HEDGE_DELAY = 1.0
MAX_IDLE_SECONDS = 100


class NotSentError(Exception):
    """The connection failed before the request was sent."""


class UnknownOutcomeError(Exception):
    """The request may have been applied."""


class RequestFailedError(Exception):
    """The operation was refused, or exceeded its deadline."""


class Response(NamedTuple):
    status: int
    headers: dict[str, str]
    body: Any

    def describe_error(self) -> str:
        return f"{self.status} {self.body.get('code')}: {self.body.get('message', '')[:100]}"


async def read_response(reader: asyncio.StreamReader) -> Response:
    lines = (await reader.readuntil(b"\r\n\r\n")).decode().split("\r\n")
    fields = (line.partition(": ") for line in lines[1:] if line)
    headers = {name.lower(): value for name, _, value in fields}
    if headers.get("transfer-encoding") == "chunked":
        data = b""
        while length := int(await reader.readline(), 16):
            data += (await reader.readexactly(length + 2))[:-2]
        await reader.readline()
    else:
        data = await reader.readexactly(int(headers.get("content-length", 0)))
    return Response(int(lines[0].split()[1]), headers, json.loads(data) if data else {})


class HttpClient:
    def __init__(self, coordinator_urls: list[str], api_token: str) -> None:
        self.coordinator_urls, self.api_token = coordinator_urls, api_token
        self.idle_connections: dict[
            str, list[tuple[asyncio.StreamReader, asyncio.StreamWriter, float]]
        ] = collections.defaultdict(list)

    async def open_connection(
        self, address: str
    ) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        while self.idle_connections[address]:
            reader, writer, last_use_time = self.idle_connections[address].pop()
            is_closed = reader.at_eof() or writer.is_closing()
            if time.time() - last_use_time < MAX_IDLE_SECONDS and not is_closed:
                return reader, writer
            writer.close()
        name, port = address.rsplit(":", 1)
        return await asyncio.open_connection(name, int(port), limit=1 << 20)

    async def send_request(
        self, method: str, url: str, token: str, body: bytes, deadline: float
    ) -> Response:
        address, _, path = url.removeprefix("http://").partition("/")
        head = (
            f"{method} /{path} HTTP/1.1\r\nHost: {address}\r\n"
            f"Authorization: Bearer {token}\r\nContent-Length: {len(body)}\r\n\r\n"
        )
        writer, is_reusable = None, False
        try:
            async with asyncio.timeout(max(deadline - time.time(), 0.001)):
                reader, writer = await self.open_connection(address)
                writer.write(head.encode() + body)
                response = await read_response(reader)
                if is_reusable := response.headers.get("connection") != "close":
                    self.idle_connections[address].append((reader, writer, time.time()))
                return response
        except (OSError, asyncio.IncompleteReadError, ValueError) as error:
            error_type = UnknownOutcomeError if writer else NotSentError
            raise error_type(type(error).__name__) from None
        finally:
            if writer and not is_reusable:
                writer.transport.abort()

    async def call_api(
        self, method: str, path: str, body: object, deadline: float, errors: list[str]
    ) -> Response:
        """Retries after 429, 5xx or no response. Only a resume is hedged, after HEDGE_DELAY."""
        data = b"" if body is None else json.dumps(body).encode()
        index, delay = random.randrange(len(self.coordinator_urls)), 0.02
        max_attempt_count = 2 if path.endswith("/resume") else 1
        attempts: set[asyncio.Task[Response]] = set()
        try:
            while time.time() < deadline:
                if len(attempts) < max_attempt_count:
                    index = (index + 1) % len(self.coordinator_urls)
                    url = self.coordinator_urls[index] + path
                    request = self.send_request(method, url, self.api_token, data, deadline)
                    attempts.add(asyncio.create_task(request))
                finished, attempts = await asyncio.wait(
                    attempts, timeout=HEDGE_DELAY, return_when=asyncio.FIRST_COMPLETED
                )
                for task in sorted(finished, key=lambda task: task.exception() is not None):
                    if task.exception():
                        errors.append(str(task.exception()))
                    elif (response := task.result()).status < 500 and response.status != 429:
                        return response
                    else:
                        errors.append(response.describe_error())
                    await asyncio.sleep(delay)
                    delay = min(delay * 2, 1.0)
        finally:
            for task in attempts:
                task.cancel()
        raise RequestFailedError(f"timeout of {method} {path.rsplit('/', 1)[-1]}")
