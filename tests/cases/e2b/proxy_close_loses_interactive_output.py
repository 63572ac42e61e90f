#!/usr/bin/env python3
"""As `proxy_close_loses_command_output`, for a command that was started with `stdin=True`.

Expected: a stream with `Sandplane-Replay-Offset: 0` has all three lines. The close counts as a disconnect, so one
without it may skip the line that the proxy held, which is a documented limit.
With --control the proxy holds nothing.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import run_case
from harness.output_support import check_proxy_close

run_case(lambda: check_proxy_close(has_input=True))
