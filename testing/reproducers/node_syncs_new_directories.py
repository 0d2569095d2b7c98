"""P1: before the Node.js SDK saves a write, it syncs the name of each directory that it has created for the store.

A preloaded module records the calls of `fsyncSync`. Control: only the store's own directory is new.
"""

import os

from clients_finds_support import run_node_program
from harness import require_promise, run_reproducer

RECORDER = """
const fs = require('node:fs'), { fsyncSync } = fs;
fs.fsyncSync = (descriptor) => {
    fs.appendFileSync(`${__dirname}/synced`, `${fs.readlinkSync(`/proc/self/fd/${descriptor}`)}\\n`);
    fsyncSync(descriptor);
};
require('node:module').syncBuiltinESMExports();
"""


def check(cluster, has_trigger):
    cluster.start()
    directory, name = cluster.directory.resolve(), "users/1/store" if has_trigger else "store"
    (directory / "recorder.cjs").write_text(RECORDER)
    os.environ["NODE_OPTIONS"] = f"--require {directory}/recorder.cjs"
    run_node_program(cluster, "await Client.open(createOptions(input.name)); return null;", name=name)
    expected = {str(path) for path in (directory / name / "file").parents if path.is_relative_to(directory)}
    missing = expected - set((directory / "synced").read_text().splitlines())
    require_promise(not missing, f"these directories are not synced: {sorted(missing)}")


run_reproducer(check)
