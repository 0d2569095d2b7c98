"""Chromium over the DevTools protocol, a static server for the web SDK, and builders for SDK test programs.

`MUSTER_CHECKOUT` is a checkout in which `cargo xtask pack-web` has run. `MUSTER_CHROMIUM` overrides `chromium`.
"""

import fcntl
import http.server
import itertools
import json
import os
import queue
import shutil
import signal
import subprocess
import threading
import time
from contextlib import suppress
from pathlib import Path

from harness import find_free_port, run_command, wait_until

PAGE = b"""<!doctype html><script type="module">
import * as muster from '/dist/index.js';
window.muster = muster;
window.results = {};
window.sleep = (delayMs) => new Promise((resolve) => setTimeout(resolve, delayMs));
window.openClient = async ({ catalog, ...options }) => {
  window.client = await muster.Client.open({ name: 'store', ...options, catalog: catalog && muster.defineCatalog(catalog) });
};
window.subscribeQuery = (name, values = {}) =>
  client.subscribe(muster.defineQuery(name), values, (result) => (results[name] = result));
window.runMutation = (name, values) =>
  client.mutate(muster.defineMutation(name), values).catch(({ code, message }) => ({ code, message }));
window.formatJson = (value) => JSON.stringify(value ?? null, (_, member) => (typeof member === 'bigint' ? Number(member) : member));
</script>"""
FILL_QUOTA = """(async () => {
  const root = await navigator.storage.getDirectory();
  for (let index = 0; index < %d; index++) {
    const stream = await (await root.getFileHandle(`photo${index}`, { create: true })).createWritable();
    try {
      await stream.write(new Uint8Array(200_000));
      await stream.close();
    } catch (error) {
      return error.name;
    }
  }
})()"""
CONTENT_TYPES = {".js": "text/javascript", ".wasm": "application/wasm"}


def get_checkout():
    return Path(os.environ["MUSTER_CHECKOUT"])


def poll_until(predicate, timeout_s):
    """Returns whether `predicate` became true within `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.05)
    return True


class StaticServer:
    """Serves the page and the SDK. `is_reachable = False` resets each request, and `is_stalled = True` delays it."""

    def __init__(self, stack, cache_control="no-cache"):
        self.is_reachable, self.is_stalled, port = True, False, find_free_port()
        self.origin, root, owner = f"http://127.0.0.1:{port}", get_checkout() / "sdks/web", self
        assert (root / "wasm/dist/muster_wasm_bg.wasm").exists(), "run `cargo xtask pack-web` in MUSTER_CHECKOUT"

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                while owner.is_stalled:
                    time.sleep(0.05)
                if not owner.is_reachable:
                    return
                path = root / self.path.lstrip("/")
                body = path.read_bytes() if path.suffix in CONTENT_TYPES else PAGE
                with suppress(OSError):
                    self.send_response(200)
                    self.send_header("Content-Type", CONTENT_TYPES.get(path.suffix, "text/html"))
                    self.send_header("Content-Length", str(len(body)))
                    self.send_header("Cache-Control", cache_control)
                    self.end_headers()
                    self.wfile.write(body)

            def log_message(self, *_):
                pass

        server = http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        stack.callback(server.shutdown)


class Browser:
    def __init__(self, cluster, cache_control="no-cache"):
        self.cluster, self.server = cluster, StaticServer(cluster.stack, cache_control)
        self.message_ids, self.replies, self.write_lock = itertools.count(1), {}, threading.Lock()
        self.start()
        cluster.stack.callback(self.stop)

    def start(self):
        (child_input, parent_output), (parent_input, child_output) = os.pipe(), os.pipe()
        descriptors = [fcntl.fcntl(descriptor, fcntl.F_DUPFD, 10) for descriptor in (child_input, child_output)]
        command = [os.environ.get("MUSTER_CHROMIUM") or shutil.which("chromium"), "--headless", "--disable-gpu", "--disable-quic",
                   "--no-first-run", "--disable-background-networking", "--disable-component-update", "--disable-sync",
                   "--no-proxy-server", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--remote-debugging-pipe",
                   f"--user-data-dir={self.cluster.directory / 'profile'}", *(["--no-sandbox"] if os.geteuid() == 0 else []),
                   "about:blank"]
        self.process = subprocess.Popen(["bash", "-c", f'exec "$@" 3<&{descriptors[0]} 4>&{descriptors[1]}', "bash", *command],
                                        pass_fds=descriptors, start_new_session=True,
                                        stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        for descriptor in (child_input, child_output, *descriptors):
            os.close(descriptor)
        self.output = os.fdopen(parent_output, "wb")
        threading.Thread(target=self.read_messages, args=(parent_input,), daemon=True).start()

    def stop(self):
        with suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal.SIGKILL)
        self.process.wait()

    def read_messages(self, descriptor):
        buffer = b""
        while data := os.read(descriptor, 1 << 20):
            *messages, buffer = (buffer + data).split(b"\0")
            for message in map(json.loads, messages):
                if message.get("id") in self.replies:
                    self.replies.pop(message["id"]).put(message)

    def send_command(self, method, session_id=None, timeout_s=60, **parameters):
        message_id = next(self.message_ids)
        replies = self.replies[message_id] = queue.Queue()
        message = {"id": message_id, "method": method, "params": parameters, **({"sessionId": session_id} if session_id else {})}
        with self.write_lock:
            self.output.write(json.dumps(message).encode() + b"\0")
            self.output.flush()
        reply = replies.get(timeout=timeout_s)
        assert "error" not in reply, f"{method}: {reply['error']}"
        return reply["result"]

    def open_client(self, *queries, **options):
        """Returns a new tab with an open client whose `queries` are current."""
        tab = Tab(self)
        tab.open_client(**options)
        for query in queries:
            tab.subscribe(query)
            tab.wait_for_status(query, "current")
        return tab


class Tab:
    def __init__(self, browser):
        self.browser = browser
        self.target_id = browser.send_command("Target.createTarget", url="about:blank")["targetId"]
        self.session_id = browser.send_command("Target.attachToTarget", targetId=self.target_id, flatten=True)["sessionId"]
        self.load_page()

    def send_command(self, method, **parameters):
        return self.browser.send_command(method, self.session_id, **parameters)

    def load_page(self):
        self.send_command("Page.navigate", url=self.browser.server.origin + "/")
        wait_until(lambda: self.send_command("Runtime.evaluate", expression="!!window.formatJson && !window.client")["result"].get("value"),
                   "the page has loaded")

    def evaluate_expression(self, expression, timeout_s=60):
        reply = self.send_command("Runtime.evaluate", expression=f"(async () => formatJson(await ({expression})))()",
                                  awaitPromise=True, timeout_s=timeout_s)
        assert "exceptionDetails" not in reply, f"{expression[:80]}: {reply['result'].get('description')}"
        return json.loads(reply["result"].get("value", "null"))

    def call_function(self, name, *arguments):
        return self.evaluate_expression(f"{name}(...{json.dumps(arguments)})")

    def create_options(self, **options):
        cluster = self.browser.cluster
        options = {"urls": [node.url for node in cluster.nodes], "token": cluster.create_token(1), **options}
        return {name: value for name, value in options.items() if value is not None}

    def open_client(self, **options):
        self.call_function("openClient", self.create_options(**options))

    def subscribe(self, query, **arguments):
        self.call_function("subscribeQuery", query, arguments)

    def run_mutation(self, mutation, **arguments):
        """Returns `{mutationId, isDurable}`, or `{code, message}` for a failure."""
        return self.call_function("runMutation", mutation, arguments)

    def get_result(self, query):
        return self.evaluate_expression(f"results[{json.dumps(query)}]") or {"status": "loading", "rows": [], "rowCount": 0}

    def get_status(self):
        return self.evaluate_expression("client.getStatus()")

    def wait_for_status(self, query, status, timeout_s=30):
        wait_until(lambda: self.get_result(query)["status"] == status,
                   lambda: f"{query} is {str(self.get_result(query))[:300]}; expected {status}", timeout_s)

    def set_frozen(self, is_frozen):
        self.send_command("Page.setWebLifecycleState", state="frozen" if is_frozen else "active")

    def close(self):
        self.browser.send_command("Target.closeTarget", targetId=self.target_id)


def generate_code(cluster, output_path):
    run_command("muster", "generate", cluster.directory / "app", "--database-url", cluster.database.url, "--output", output_path)


def build_native_sdks():
    """Builds the Rust SDK, the Kotlin SDK's library and its binding generator. Returns their files by target name."""
    # With any test target, Cargo resolves the features of `cargo xtask test`, and reuses its build.
    output = run_command("cargo", "build", "--workspace", "--features", "muster-mobile/bindgen", "--lib", "--bins", "--test=protocol",
                         "--message-format=json", cwd=get_checkout())
    messages = map(json.loads, output.splitlines())
    return {message["target"]["name"]: list(map(Path, message["filenames"])) for message in messages if "filenames" in message}


def build_rust_program(cluster, name, source):
    """Compiles `source` with the module `generated` of the current application. Returns the command."""
    artifacts, directory = build_native_sdks(), cluster.directory / name
    directory.mkdir()
    generate_code(cluster, directory / "generated.rs")
    (directory / "main.rs").write_text(source)
    libraries = {crate: next(path for path in artifacts[crate] if path.suffix == ".rlib") for crate in ("muster_client", "tokio")}
    run_command("rustc", "--edition=2024", directory / "main.rs", "-o", directory / "program", "-L", libraries["tokio"].parent,
                *(f"--extern={crate}={path}" for crate, path in libraries.items()), cwd=get_checkout())
    return [directory / "program"]


def build_kotlin_program(cluster, name, source):
    """Compiles `source` with the generated code of the current application. Returns the command.

    `MUSTER_KOTLIN_PREFIX` is the conda prefix of Kotlin, which `cargo xtask test kotlin` installs with JNA.
    """
    prefix, directory = Path(os.environ["MUSTER_KOTLIN_PREFIX"]), cluster.directory / name
    artifacts, sdk_path, bindings_directory = build_native_sdks(), cluster.directory / "sdk.jar", cluster.directory / "bindings"
    library = next(path for path in artifacts["muster_mobile"] if path.suffix in (".so", ".dylib"))
    class_path = ":".join(["/usr/share/java/jna.jar", str(sdk_path), *(
        f"{prefix}/libexec/kotlin/lib/{jar}.jar" for jar in ("kotlin-stdlib", "kotlinx-coroutines-core-jvm"))])

    def compile_sources(output_path, *source_paths):
        run_command(prefix / "bin/kotlinc", "-nowarn", "-cp", class_path, *source_paths, "-d", output_path,
                    env={**os.environ, "CONDA_PREFIX": str(prefix), "JAVA_OPTS": "-Xmx1g -XX:TieredStopAtLevel=1 -XX:+UseSerialGC"})

    if not sdk_path.exists():
        run_command(artifacts["uniffi-bindgen"][0], "generate", "--library", library, "--language", "kotlin", "--no-format",
                    "--out-dir", bindings_directory, cwd=get_checkout())
        compile_sources(sdk_path, bindings_directory / "uniffi", get_checkout() / "sdks/mobile/kotlin/src")
    directory.mkdir()
    generate_code(cluster, directory / "Application.kt")
    (directory / "Main.kt").write_text(source)
    compile_sources(directory / "program.jar", directory / "Application.kt", directory / "Main.kt")
    return ["java", f"-Djna.library.path={library.parent}", "-cp", f"{directory}/program.jar:{class_path}", "MainKt"]
