"""Firefox over WebDriver, with the interface of `clients_support`. `MUSTER_GECKODRIVER` overrides `geckodriver`.

Every request to a host other than loopback goes to a loopback proxy port on which nothing listens.
"""

import json
import os
import runpy
import shutil
import signal
import subprocess
import urllib.error
import urllib.request
from contextlib import suppress

import clients_support
from clients_support import Browser, StaticServer, Tab
from harness import find_free_port, wait_until

# Stand-ins for Chromium's DevTools commands. An origin's quota is a fifth of `STORAGE_LIMIT_KB`, and cannot change.
STORAGE_COMMANDS = {
    "Storage.getUsageAndQuota": "navigator.storage.estimate()",
    "Storage.overrideQuotaForOrigin": "null",
    "Storage.clearDataForOrigin": """(async () => {
      const root = await navigator.storage.getDirectory();
      // It fails until the worker's files are closed.
      while (await root.removeEntry('muster-store', { recursive: true }).catch(() => true)) await sleep(50);
    })()""",
}
STORAGE_LIMIT_KB = 204_800


class Firefox:
    open_client = Browser.open_client

    def __init__(self, cluster, preferences=None):
        self.cluster, self.server, port = cluster, StaticServer(cluster.stack), find_free_port()
        self.url, home = f"http://127.0.0.1:{port}", cluster.directory / f"firefox{port}"
        home.mkdir()
        driver = os.environ.get("MUSTER_GECKODRIVER") or shutil.which("geckodriver")
        self.process = subprocess.Popen([driver, f"--port={port}", f"--websocket-port={find_free_port()}", f"--profile-root={home}"],
                                        env={**os.environ, "HOME": str(home)}, start_new_session=True,
                                        stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        cluster.stack.callback(self.stop)
        wait_until(self.is_driver_ready, "geckodriver is ready")
        proxy_host = f"127.0.0.1:{find_free_port()}"
        preferences = {"network.dns.disabled": True, "network.trr.mode": 5, "network.proxy.failover_direct": False,
                       "network.proxy.allow_bypass": False, "network.captive-portal-service.enabled": False,
                       "network.connectivity-service.enabled": False,
                       "dom.quotaManager.temporaryStorage.fixedLimit": STORAGE_LIMIT_KB, **(preferences or {})}
        capabilities = {"proxy": {"proxyType": "manual", "httpProxy": proxy_host, "sslProxy": proxy_host}, "timeouts": {"script": 100_000},
                        "moz:firefoxOptions": {"args": ["-headless"], "prefs": preferences}}
        self.url += "/session/" + self.send_command("/session", {"capabilities": {"alwaysMatch": capabilities}})["sessionId"]
        self.first_handle = self.send_command("/window")

    def is_driver_ready(self):
        with suppress(OSError):
            return self.send_command("/status")

    def send_command(self, path, body=None, method=None):
        request = urllib.request.Request(self.url + path, None if body is None else json.dumps(body).encode(),
                                         {"Content-Type": "application/json"}, method=method)
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=120) as response:
                return json.load(response)["value"]
        except urllib.error.HTTPError as error:
            raise AssertionError(f"{path}: {error.read()[:400]}") from None

    def stop(self):
        with suppress(OSError, AssertionError):
            self.send_command("", method="DELETE")
        with suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal.SIGKILL)
        self.process.wait()


class FirefoxTab(Tab):
    def __init__(self, browser):
        self.browser = browser
        browser.send_command("/window", {"handle": browser.first_handle})
        self.handle = browser.send_command("/window/new", {"type": "tab"})["handle"]
        self.load_page()

    def send_command(self, path, body=None, method=None, **_parameters):
        if path in STORAGE_COMMANDS:
            return self.evaluate_expression(STORAGE_COMMANDS[path])
        self.browser.send_command("/window", {"handle": self.handle})
        return self.browser.send_command(path, body, method)

    def load_page(self):
        self.send_command("/url", {"url": self.browser.server.origin + "/"})

    def evaluate_expression(self, expression, timeout_s=None):
        source = f"(async () => formatJson(await ({expression})))()"
        return json.loads(self.send_command("/execute/sync", {"script": "return window.eval(arguments[0])", "args": [source]}) or "null")

    def set_frozen(self, is_frozen):
        """Firefox freezes no tab, so this only sends the event on which the client ends or starts its worker."""
        self.evaluate_expression(f"document.dispatchEvent(new Event('{'freeze' if is_frozen else 'resume'}'))")

    def close(self):
        self.send_command("/window", method="DELETE")


def run_in_firefox(script_name):
    """Runs a reproducer that was written for Chromium and uses no DevTools commands but `STORAGE_COMMANDS`."""
    clients_support.Browser, clients_support.Tab = Firefox, FirefoxTab
    runpy.run_module(script_name)
