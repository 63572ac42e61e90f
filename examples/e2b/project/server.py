"""Serves the working directory on port 8000, and echoes short WebSocket messages at /echo."""

import base64
import hashlib
import os
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer

WEBSOCKET_GUID = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11"
CLOSE_OPCODE = 8


class Handler(SimpleHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def end_headers(self) -> None:
        self.send_header("Server-Pid", str(os.getpid()))
        super().end_headers()

    def do_GET(self) -> None:
        if self.path == "/echo":
            self.echo_messages()
        else:
            super().do_GET()

    def echo_messages(self) -> None:
        digest = hashlib.sha1((self.headers["Sec-WebSocket-Key"] + WEBSOCKET_GUID).encode())
        self.send_response(101)
        self.send_header("Connection", "Upgrade")
        self.send_header("Upgrade", "websocket")
        self.send_header("Sec-WebSocket-Accept", base64.b64encode(digest.digest()).decode())
        self.end_headers()
        self.close_connection = True
        while header := self.rfile.read(6):
            length, mask = header[1] & 0x7F, header[2:]
            payload = bytes(
                byte ^ mask[index % 4] for index, byte in enumerate(self.rfile.read(length))
            )
            self.wfile.write(bytes([header[0], length]) + payload)
            if header[0] & 0x0F == CLOSE_OPCODE:
                return


with ThreadingHTTPServer(("127.0.0.1", 8000), Handler) as server:
    print("listening", flush=True)
    server.serve_forever()
