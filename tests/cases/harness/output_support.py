"""A command whose three lines of output a case releases one at a time."""

import base64
import json
import re
import struct
import time

from e2b import Sandbox

from . import Proxy, QemuCluster
from .leads_support import IS_CONTROL, track_connections
from .runner import check_equal, check_that, start_task, wait_until

LINES = ("first", "second", "third")
COMMAND = "for line in first second third; do until [ -e $line ]; do sleep 0.2; done; echo $line; rm $line; done"


class SteppedCommand:
    """Starts COMMAND through the adapter at stream_url, and receives its first line. Other requests use `sandbox`."""

    def __init__(self, sandbox, stream_url, has_input=False):
        self._sandbox, self._chunks = sandbox, []
        stream_sandbox = Sandbox.connect(sandbox.sandbox_id, api_url=stream_url, sandbox_url=stream_url)
        self._handle = stream_sandbox.commands.run(COMMAND, background=True, stdin=has_input, timeout=0)
        self.reader = start_task(self._handle.wait, on_stdout=self._chunks.append)
        sandbox.files.write("first", "")
        assert wait_until(lambda: self._chunks, 30), "no first line after 30 s"

    def print_second_line(self):
        """Return 2 s after the command has printed it."""
        self._sandbox.files.write("second", "")
        assert wait_until(lambda: not self._sandbox.files.exists("second"), 30, 0.3), "no second line after 30 s"
        time.sleep(2)

    def check_output_after_connect(self):
        """Open a second stream, let the command end, check that no line is silently missing, and return the figure."""
        handle = self._sandbox.commands.connect(self._handle.pid, timeout=30)
        self._sandbox.files.write("third", "")
        result = handle.wait(on_stdout=self._chunks.append)
        lines = "".join(self._chunks).split()
        figure = f"lines={lines} stderr={result.stderr!r} exit_code={result.exit_code}"
        check_that(set(lines) == set(LINES) or "discarded" in result.stderr, "no line is silently missing", figure)
        return figure

    def check_skipped_output(self, cluster: QemuCluster) -> None:
        """Check that a second stream skips at most the second line, and one with a replay offset none."""
        handle = self._sandbox.commands.connect(self._handle.pid, timeout=30)
        self._sandbox.files.write("third", "")
        output = handle.wait().stdout
        allowed_outputs = ("third\n",) if IS_CONTROL else ("third\n", "second\nthird\n")
        check_that(output in allowed_outputs, "the output after commands.connect", repr(output))
        message = json.dumps({"process": {"pid": handle.pid}}).encode()
        connection = cluster.start_guest_post(
            cluster.get_session(self._sandbox.sandbox_id)["binding"],
            "process.Process/Connect",
            struct.pack(">BI", 0, len(message)) + message,
            {"Sandplane-Replay-Offset": "0"},
        )
        chunks = re.findall(rb'"stdout":"([^"]*)"', connection.getresponse().read())
        lines = b"".join(map(base64.b64decode, chunks)).decode().split()
        check_equal(lines, list(LINES), "the output with Sandplane-Replay-Offset: 0")


def check_proxy_close(has_input):
    cluster = QemuCluster(1)
    sandbox, proxy = Sandbox.create(), Proxy(cluster.adapter.port)
    close_connections = track_connections(proxy)
    command = SteppedCommand(sandbox, proxy.url, has_input)
    proxy.is_reply_blocked = not IS_CONTROL
    command.print_second_line()
    close_connections()
    proxy.is_reply_blocked = False
    print(f"the first stream ended with {command.reader.result(20)!r:.200}")
    time.sleep(2)
    return command.check_skipped_output(cluster) if has_input else command.check_output_after_connect()
