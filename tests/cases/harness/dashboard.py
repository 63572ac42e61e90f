"""The dashboard in a headless Chromium, driven over the DevTools protocol. Needs root, and `chromium` in PATH."""

import itertools
import json
import subprocess
import tempfile

from .clients_support import find_program
from .cluster import Cluster
from .processes import enter_network_namespace
from .runner import wait_until

BROWSER_FLAGS = "--headless --no-sandbox --no-zygote --disable-gpu --disable-background-networking"


class DashboardCluster(Cluster):
    """A cluster with a browser. Their network namespace keeps the browser's own requests on this machine."""

    def __init__(self, *arguments, **options):
        enter_network_namespace()
        profile_directory = tempfile.mkdtemp(prefix="browser-")
        argv = [find_program("CHROMIUM_PROGRAM", "chromium"), *BROWSER_FLAGS.split(), "--remote-debugging-pipe"]
        # Chromium reads commands from descriptor 3, and writes replies to descriptor 4.
        self._browser = subprocess.Popen(
            ["sh", "-c", 'exec "$@" 3<&0 4>&1 >/dev/null 2>&1', "sh", *argv, f"--user-data-dir={profile_directory}"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env={"PATH": "/usr/bin:/bin", "HOME": profile_directory, "TMPDIR": "."},  # A socket's path must be short.
            cwd=profile_directory,
        )
        self._command_ids, self._session = itertools.count(1), {}
        super().__init__(*arguments, **options)
        target = self._call_browser("Target.createTarget", url="about:blank")
        self._session = self._call_browser("Target.attachToTarget", **target, flatten=True)

    def _call_browser(self, method, **parameters):
        command = {"id": next(self._command_ids), "method": method, "params": parameters, **self._session}
        self._browser.stdin.write(json.dumps(command).encode() + b"\0")
        self._browser.stdin.flush()
        text = b""
        for byte in iter(lambda: self._browser.stdout.read(1), b""):
            text += byte
            if byte == b"\0":
                message, text = json.loads(text[:-1]), b""
                if message.get("id") == command["id"]:
                    return message.get("result", {})
        raise EOFError(f"the browser exited during {method}")

    def evaluate_script(self, expression):
        """Return the value of a JavaScript expression in the page, or None if it throws."""
        result = self._call_browser("Runtime.evaluate", expression=expression, returnByValue=True)
        return result.get("result", {}).get("value")

    def open_dashboard(self, node):
        """Load the page of the coordinator `node`, and sign in."""
        self._call_browser("Page.navigate", url=f"{node.url}/dashboard")
        is_loaded = f"location.port == {node.port} && !document.querySelector('#sign-in').hidden"
        assert wait_until(lambda: self.evaluate_script(is_loaded), 30), "no sign-in form after 30 s"
        self.evaluate_script("window.confirm = () => true")
        self.submit_input("#token", self.tokens["operator"])
        assert self.wait_for_text("#replicas", "leader", 20), f"the page shows {self.read_text('body')!r}"

    def submit_input(self, selector, value):
        element = f"document.querySelector({json.dumps(selector)})"
        self.evaluate_script(f"{element}.value = {json.dumps(value)}; {element}.form.requestSubmit()")

    def click_element(self, selector):
        assert self.evaluate_script(f"document.querySelector({json.dumps(selector)}).click(), true"), f"no {selector}"

    def select_host(self, name):
        self.click_element(f'[data-host="{name}"]')

    def read_text(self, selector):
        """Return the visible text of the elements that match selector, with single spaces."""
        elements = f"[...document.querySelectorAll({json.dumps(selector)})].filter(it => it.checkVisibility())"
        return " ".join(self.evaluate_script(f"{elements}.map(it => it.innerText).join(' ')").split())

    def wait_for_text(self, selector, text, timeout=8):
        return wait_until(lambda: text in self.read_text(selector), timeout, 0.2)
