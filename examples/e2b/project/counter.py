"""Adds each line of stdin to a total. Its state exists only in its memory."""

import os
import secrets
import sys

secret = secrets.token_hex(16)
total = 0
for line in sys.stdin:
    total += int(line)
    print(f"pid={os.getpid()} secret={secret} total={total}", flush=True)
