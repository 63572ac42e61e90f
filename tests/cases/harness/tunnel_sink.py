"""A guest server whose tunnels keep their sockets without a thread, or end the server's direction first."""

from e2b import Sandbox

from .runner import wait_until
from .tunnel_support import SERVER_PORT

SERVER_SOURCE = f"""
import resource, socket, threading
from pathlib import Path

def count_bytes(connection):
    byte_count, ending = 0, "EOF"
    try:
        while chunk := connection.recv(32768):
            byte_count += len(chunk)
    except OSError as error:
        ending = repr(error)
    Path("result").write_text(f"{{byte_count}} bytes, then {{ending}}")
    connection.close()

resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
listener, connections = socket.create_server(("127.0.0.1", {SERVER_PORT})), []
Path("ready").touch()
while True:
    connection = listener.accept()[0]
    path = connection.recv(32768).split()[1]
    connection.sendall(b"HTTP/1.1 101 Switching Protocols\\r\\nConnection: Upgrade\\r\\nUpgrade: tcp\\r\\n\\r\\n")
    if path == b"/hold":
        connections.append(connection)
    elif path == b"/close":
        connection.close()
    else:
        if path == b"/shutdown-and-count":
            connection.shutdown(socket.SHUT_WR)
        threading.Thread(target=count_bytes, args=(connection,)).start()
"""


def create_sink_sandbox():
    """Return a sandbox that serves /hold, /close, /count and /shutdown-and-count."""
    sandbox = Sandbox.create()
    sandbox.files.write("server.py", SERVER_SOURCE)
    sandbox.commands.run("python3 server.py > log 2>&1 &")
    assert wait_until(lambda: sandbox.files.exists("ready"), 30, 0.5), "no server after 30 s"
    return sandbox
