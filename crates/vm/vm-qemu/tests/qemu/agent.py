#!/usr/bin/python3
"""A guest agent for the driver's tests.

It serves the stand-in VM's API on a window of real guest memory and a window of the real disk, so
that the contract tests can check which pages a capture holds. `POST /shell` runs a command.
"""

import ctypes
import fcntl
import json
import mmap
import os
import struct
import subprocess
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qsl, urlsplit

PAGE_BYTES = 4096
MEMORY_BYTES = 1 << 20
DISK_BYTES = 2 << 20
FIBMAP = 1
PAGE_FRAME_MASK = (1 << 55) - 1


class Windows:
    """Memory and a file whose physical pages never move."""

    def __init__(self) -> None:
        Path("/proc/sys/vm/compact_unevictable_allowed").write_text("0")
        self.memory = mmap.mmap(-1, MEMORY_BYTES)
        self.address = ctypes.addressof(ctypes.c_char.from_buffer(self.memory))
        if ctypes.CDLL(None).mlock(ctypes.c_void_p(self.address), MEMORY_BYTES) != 0:
            raise OSError("mlock failed")
        self.disk = os.open("/window", os.O_RDWR | os.O_CREAT | os.O_DSYNC)
        os.write(self.disk, bytes(DISK_BYTES))
        self.write_sequence = 0
        self.background_range: range = range(0)
        self.lock = threading.Lock()

    def get_layout(self) -> list[list[int]]:
        """Returns the physical page of each page of the memory window and of the disk window."""
        with open("/proc/self/pagemap", "rb") as pagemap:
            pagemap.seek(self.address // PAGE_BYTES * 8)
            entries = struct.iter_unpack("Q", pagemap.read(MEMORY_BYTES // PAGE_BYTES * 8))
        blocks = [
            struct.unpack("i", fcntl.ioctl(self.disk, FIBMAP, struct.pack("i", index)))[0]
            for index in range(DISK_BYTES // PAGE_BYTES)
        ]
        return [[entry & PAGE_FRAME_MASK for (entry,) in entries], blocks]

    def write_in_background(self) -> None:
        while True:
            with self.lock:
                span = self.background_range
                self.memory[span.start : span.stop] = os.urandom(len(span))
            time.sleep(0.02)

    def answer_request(self, route: str, query: dict[str, str], body: bytes) -> bytes:
        offset = int(query.get("offset", 0))
        match route:
            case "GET /health":
                return b""
            case "POST /process.Process/Start":
                exit_code = subprocess.call(["/bin/bash", "-l", "-c", "true"])
                event = json.dumps({"event": {"end": {"exitCode": exit_code}}}).encode()
                return struct.pack(">BI", 0, len(event)) + event
            case "GET /layout":
                return json.dumps(self.get_layout()).encode()
            case "GET /status":
                return json.dumps({"write_sequence": self.write_sequence}).encode()
            case "GET /memory":
                return self.memory[offset : offset + int(query["length"])]
            case "PUT /memory":
                self.memory[offset : offset + len(body)] = body
                self.write_sequence += 1
            case "PUT /disk":
                os.pwrite(self.disk, body, offset)
                self.write_sequence += 1
            case "PUT /background-writes":
                setting = json.loads(body)
                start = setting["range"]["offset"]
                length = setting["range"]["length"] if setting["bytes_per_minute"] else 0
                with self.lock:
                    self.background_range = range(start, start + length)
            case "POST /echo":
                return body
            case "POST /shell":
                return subprocess.check_output(body, shell=True)
            case _:
                raise ValueError(f"unknown route {route}")
        return b""


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def serve_request(self) -> None:
        if "upgrade" in self.headers:
            self.wfile.write(b"HTTP/1.1 101 OK\r\nconnection: upgrade\r\nupgrade: tcp\r\n\r\n")
            self.wfile.write(b"%d" % len(self.rfile.read()))
            self.close_connection = True
            return
        url = urlsplit(self.path)
        body = self.rfile.read(int(self.headers.get("content-length", 0)))
        route = f"{self.command} {url.path}"
        answer = windows.answer_request(route, dict(parse_qsl(url.query)), body)
        self.send_response_only(200)
        self.send_header("content-length", str(len(answer)))
        self.end_headers()
        self.wfile.write(answer)

    do_GET = do_PUT = do_POST = serve_request


windows = Windows()
threading.Thread(target=windows.write_in_background, daemon=True).start()
ThreadingHTTPServer(("127.0.0.1", 49983), Handler).serve_forever()
