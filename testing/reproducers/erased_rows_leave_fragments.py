"""After a change of tenant, the store's files have no fragment of the former tenant's rows or keys.

The last release has changed those rows many times, beside a list and a large set that stay. At the change, the disk
has no room for a copy of that list, and gets it only afterwards. Control: it always has room.
"""

import os
from contextlib import suppress

from harness import require_promise, run_reproducer, wait_until
from offline_support import SmallDisk, wait_until_current

SCHEMA = """
CREATE TABLE notes (id text PRIMARY KEY, owner_id int NOT NULL, body text NOT NULL);
CREATE TABLE readings (LIKE notes INCLUDING ALL);
CREATE INDEX ON notes (owner_id);
CREATE INDEX ON readings (owner_id);
CREATE FUNCTION create_text(owner_id int, n int) RETURNS text RETURN (ARRAY['public', 'SECRET'])[owner_id + 1] || md5(n::text);
INSERT INTO notes SELECT create_text(n % 2, n), n % 2, repeat(create_text(n % 2, -n), 1 + n % 30) FROM generate_series(1, 600) n;
INSERT INTO notes SELECT n, 0, repeat('x', 100000) FROM generate_series(1, 45) n;
INSERT INTO readings SELECT create_text(n % 2, n), n % 2, create_text(n % 2, -n) FROM generate_series(1, 24000) n;
"""
QUERIES = {f"{scope}_{table}": f"{annotation}SELECT id, body FROM {table} WHERE owner_id = {owner}"
           for table in ("notes", "readings") for scope, annotation, owner in [("my", "", ":auth_owner_id"), ("public", "-- access: public\n", 0)]}
QUERIES["public_notes"] += " ORDER BY id LIMIT 1000"
MUTATIONS = {"clear_note": "UPDATE notes SET body = '' WHERE id = :id AND owner_id = :auth_owner_id"}


def count_fragments(disk):
    return int(disk.run_shell("cat store* | grep -ao SECRET | wc -l"))


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    disk = SmallDisk(cluster, size_mb=30)
    device = disk.open_device("public_notes")
    command = device.get_command()
    device.get_command = lambda: [os.environ["MUSTER_RELEASE"] if word == "muster" else word for word in command]
    device.stop()
    disk.run_shell("rm store*")
    device.start()
    for query in QUERIES:
        device.subscribe(query)
    for step in range(6):
        wait_until_current(device)
        device.set_online(False)
        for table, modulus in [("notes", 3), ("readings", 200)]:
            cluster.run_sql(f"UPDATE {table} SET body = repeat(id, 1 + abs(hashtext(body)) % 20) WHERE hashtext(id || {step}) % {modulus} = 0")
        device.set_online(True)
    wait_until_current(device)
    device.get_command = lambda: command
    device.restart()
    wait_until_current(device)
    assert count_fragments(disk)
    if has_trigger:
        disk.fill_disk()
    device.send_request("set_token", token=cluster.create_token(2, subject="user1"))
    device.wait_for_status("my_notes", "current")
    disk.run_shell("rm -f filler")
    device.set_online(False)
    device.set_online(True)
    with suppress(AssertionError):
        wait_until(lambda: not device.get_status()["has_background_work"] and not count_fragments(disk), "the rows are erased")
    require_promise(not count_fragments(disk), f"the files have fragments: {count_fragments(disk)}")


run_reproducer(check)
