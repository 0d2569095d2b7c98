"""In Chromium, lists and writes must continue when a large set does not fit on the disk (as opposed to the quota).

The browser's profile is on a tmpfs with 3 MB free, which needs user namespaces. Control: 100 MB are free.
"""

import os
import shutil
import subprocess
import time

from clients_support import Browser, poll_until
from harness import TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_command, run_reproducer, start_process

SCHEMA = TICKET_SCHEMA + """
CREATE TABLE readings (id int PRIMARY KEY, owner_id int NOT NULL, digest text NOT NULL);
INSERT INTO readings SELECT n, 1, md5(n::text) || md5((-n)::text) FROM generate_series(1, 400000) n;
CREATE INDEX ON readings (owner_id);
"""
QUERIES = {**TICKET_QUERIES, "all_readings": "SELECT id, digest FROM readings WHERE owner_id = :auth_owner_id"}


def mount_profile(cluster):
    """Puts the profile of the next `Browser` on a 300 MB tmpfs. Returns the command prefix that enters its namespace."""
    mount_point, wrapper_path = cluster.directory / "profile", cluster.directory / "chromium"
    mount_point.mkdir()
    holder = start_process(cluster.stack, "unshare", "--user", "--map-root-user", "--mount", "sh", "-c",
                           'mount -t tmpfs -o size=300m tmpfs "$0" && echo && exec cat', mount_point,
                           stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert holder.stdout.readline(), "this reproducer needs a system that allows user namespaces"
    prefix = ["nsenter", f"--target={holder.pid}", "--user", "--mount", "--preserve-credentials"]
    executable = os.environ.get("MUSTER_CHROMIUM") or shutil.which("chromium")
    wrapper_path.write_text(f'#!/bin/sh\nexec {" ".join(prefix)} {executable} --no-sandbox "$@"\n')
    wrapper_path.chmod(0o755)
    os.environ["MUSTER_CHROMIUM"] = str(wrapper_path)
    return prefix


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES)
    prefix = mount_profile(cluster)
    tab = Browser(cluster).open_client("next_tickets")
    time.sleep(2)
    run_command(*prefix, "sh", "-c", f'head -c 400000000 /dev/zero > "$0"; truncate -s -{3 if has_trigger else 100}M "$0"',
                cluster.directory / "profile/filler")
    tab.subscribe("all_readings")
    assert poll_until(lambda: tab.get_result("all_readings")["status"] != "loading" or tab.get_status()["lastError"], 60)
    time.sleep(3)
    cluster.run_sql("UPDATE tickets SET owner_id = 2 WHERE id = 1")
    replies = [tab.run_mutation("add_quantity", id=50, amount=1) for _ in range(10)]
    failures = [reply for reply in replies if "code" in reply]

    def list_ids():
        return [row["id"] for row in tab.get_result("next_tickets")["rows"]]
    poll_until(lambda: 1 not in list_ids(), 30)
    status = tab.get_status()
    require_promise(not failures and 1 not in list_ids(),
                    f"{len(failures)} of 10 writes fail with {failures[:1]}; after 30 s the list is {tab.get_result('next_tickets')['status']} "
                    f"with the ids {list_ids()}, of which 1 is reassigned; connection is {status['connection']}, lastError {status['lastError']!r}")


run_reproducer(check)
