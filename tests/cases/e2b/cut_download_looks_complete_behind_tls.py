#!/usr/bin/env python3
"""A download that is cut must fail, also behind nginx with its default settings and TLS towards the adapter.

Off loopback the adapter requires TLS. nginx 1.22 uses HTTP/1.0 by default, so a response without Content-Length ends
when its connection closes, and on a TLS connection nginx reads a reset as a normal close.

Steps: put nginx with `proxy_pass https://...` in front of the adapter. Read a 200 MiB file with `files.read`. While the
download runs, pause the sandbox, restart its host agent, or restart the adapter.
Expected: each read raises an exception or returns the whole file.

NGINX_BIN (default: `nginx` on PATH) names nginx. Needs `openssl` in PATH. `--control` omits TLS.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import run_case
from harness.nginx_support import check_cut_downloads

run_case(lambda: check_cut_downloads("1.0", has_tls="--control" not in sys.argv))
