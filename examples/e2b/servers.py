"""Serves a git repository, a Python package index and an apt repository on a loopback port.

Usage: servers.py DIRECTORY. It creates them in DIRECTORY, and then prints the port.
"""

import os
import subprocess
import sys
import zipfile
from hashlib import sha256
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

PROJECT_FILES = {
    "requirements.txt": "greeting==1.0\n",
    "test_greeting.py": """import unittest, greeting

class GreetingTest(unittest.TestCase):
    def test_text(self):
        self.assertEqual(greeting.TEXT, "hello")
""",
}
WHEEL_FILES = {
    "greeting.py": 'TEXT = "hello"\n',
    "greeting-1.0.dist-info/METADATA": "Metadata-Version: 2.1\nName: greeting\nVersion: 1.0\n",
    "greeting-1.0.dist-info/WHEEL": "Wheel-Version: 1.0\nRoot-Is-Purelib: true\n",
    "greeting-1.0.dist-info/RECORD": "",
}
DEBIAN_CONTROL = "Package: greeting\nVersion: 1\nArchitecture: all\nMaintainer: a\nDescription: a\n"


def write_files(directory: str, files: dict[str, str]) -> None:
    for name, text in files.items():
        Path(directory, name).parent.mkdir(parents=True, exist_ok=True)
        Path(directory, name).write_text(text)


def run_script(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True, stdout=subprocess.DEVNULL)


def create_repositories() -> None:
    write_files("project", PROJECT_FILES)
    run_script(
        "cd project; git init -q -b main; git add .;"
        "git -c user.name=a -c user.email=a commit -m a;"
        "git clone -q --bare -c http.receivepack=true . ../project.git"
    )
    os.makedirs("simple/greeting")
    with zipfile.ZipFile("simple/greeting/greeting-1.0-py3-none-any.whl", "w") as wheel:
        for name, text in WHEEL_FILES.items():
            wheel.writestr(name, text)
    write_files("package", {"DEBIAN/control": DEBIAN_CONTROL, "usr/share/greeting": "hello"})
    run_script("mkdir apt; dpkg-deb --build package apt/greeting.deb")
    package = Path("apt/greeting.deb").read_bytes()
    fields = (
        f"Filename: greeting.deb\nSize: {len(package)}\nSHA256: {sha256(package).hexdigest()}\n"
    )
    write_files("apt", {"Packages": DEBIAN_CONTROL + fields})


class RequestHandler(SimpleHTTPRequestHandler):
    def do_GET(self) -> None:
        if self.path.startswith("/project.git/"):
            self.do_POST()
        else:
            super().do_GET()

    def do_POST(self) -> None:
        path, _, query = self.path.partition("?")
        variables = {
            "PATH": os.environ["PATH"],
            "GIT_PROJECT_ROOT": os.getcwd(),
            "GIT_HTTP_EXPORT_ALL": "1",
            "REQUEST_METHOD": self.command,
            "PATH_INFO": path,
            "QUERY_STRING": query,
            "CONTENT_TYPE": self.headers.get("content-type", ""),
        }
        body = self.rfile.read(int(self.headers.get("content-length", 0)))
        response = subprocess.check_output(["git", "http-backend"], input=body, env=variables)
        self.wfile.write(b"HTTP/1.0 200 OK\r\n" + response)


if __name__ == "__main__":
    os.makedirs(sys.argv[1])
    os.chdir(sys.argv[1])
    create_repositories()
    server = ThreadingHTTPServer(("127.0.0.1", 0), RequestHandler)
    print(f"port={server.server_port}", flush=True)
    server.serve_forever()
