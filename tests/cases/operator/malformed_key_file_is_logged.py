#!/usr/bin/env python3
"""The error for a malformed file must not write its secret to the log.

Steps: start a store with TLS. Replace its key file with the same PEM text on one line, as `echo $KEY > file` writes it,
and send SIGHUP. Start a second store with that file. Start a third whose --config is a file with a token.
Expected: no log has the private key, as text or as a list of byte values, or the token.
Options: --control removes the key file's last line instead, and passes a configuration file without a token.
"""

import os
import re
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import check_that, run_case, wait_until
from harness.cluster import Node

IS_CONTROL = "--control" in sys.argv


def read_decoded_log(node):
    """Return the log with each list of byte values replaced by its text."""
    log = node.log_path.read_text()
    return re.sub(r"\[(\d+(?:, \d+)+)\]", lambda match: bytes(map(int, match[1].split(", "))).decode(), log)


def check_logs():
    directory = Path(tempfile.mkdtemp())
    key_path, certificate_path, token_path = (directory / name for name in ("key.pem", "certificate.pem", "token"))
    argv = ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes"]
    argv += ["-subj", "/CN=store", "-days", "1"]
    subprocess.run([*argv, "-keyout", key_path, "-out", certificate_path], check=True, capture_output=True)
    key_lines, token = key_path.read_text().splitlines(), os.urandom(16).hex()
    token_path.write_text(token)

    def start_store(name, *arguments):
        node = Node(directory, name)
        node.arguments = ["store", "--listen", f"127.0.0.1:{node.port}", "--data-dir", node.data_directory]
        node.arguments += ["--s3-secret-key-file", token_path, "--store-admin-token-file", token_path]
        node.start_process("--tls-certificate-file", certificate_path, "--tls-key-file", key_path, *arguments)
        return node

    running = start_store("reload")
    assert wait_until(lambda: "listening" in running.log_path.read_text(), 20), "the store does not listen"
    key_path.write_text("\n".join(key_lines[:-1]) if IS_CONTROL else " ".join(key_lines) + "\n")
    running.process.send_signal(signal.SIGHUP)
    assert wait_until(lambda: re.search("reload failed|reloaded", running.log_path.read_text()), 10), "no reload"
    starting = start_store("start")
    wait_until(lambda: not starting.is_running(), 10)
    for node in (running, starting):
        log = read_decoded_log(node)
        check_that(not any(line in log for line in key_lines[1:-1]), f"the log of the {node.name} lacks the key")
    config_path = directory / "config.toml"
    config_path.write_text("log = info\n" if IS_CONTROL else f"store_admin_token = {token}\n")
    misconfigured = start_store("config", "--config", config_path)
    misconfigured.process.wait(10)
    check_that(token not in misconfigured.log_path.read_text(), "the error for the configuration file lacks the token")


run_case(check_logs)
