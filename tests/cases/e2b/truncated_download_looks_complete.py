#!/usr/bin/env python3
"""A download that is cut must fail, also behind a load balancer that uses HTTP/1.0 towards the adapter.

nginx 1.22 does that by default. Without Content-Length, such a response ends when its connection closes.

Steps: put nginx with `proxy_http_version 1.0` in front of the adapter. Read a 200 MiB file with `files.read`. While
the download runs, pause the sandbox, restart its host agent, or restart the adapter.
Expected: each read raises an exception or returns the whole file.

NGINX_BIN (default: `nginx` on PATH) names nginx. `--control` sets `proxy_http_version 1.1`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import run_case
from harness.nginx_support import check_cut_downloads

run_case(lambda: check_cut_downloads("1.1" if "--control" in sys.argv else "1.0", has_tls=False))
