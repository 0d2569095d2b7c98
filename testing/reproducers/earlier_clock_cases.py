"""DW3, ST1: the edit after a rejected one overwrites no other writer after PostgreSQL's clock has gone back by a minute. It needs `cc`.

The device goes offline and edits a note twice. The clock then changes, and the office edits the note. Control: the clock is correct.
"""

import os
from unittest import mock

from harness import OWN_ROW, Node, require_promise, run_cases, run_command
from hidden_code_support import NOTE_QUERIES, NOTE_SCHEMA, push_writes
from promotion_support import start_synchronous_standby

# The clock is behind while the file FLAG_PATH exists.
LIBRARY_SOURCE = """
#include <sys/time.h>
#include <time.h>
#include <unistd.h>
#include <errno.h>
int gettimeofday(struct timeval *restrict result, void *restrict zone) {
    struct timespec now;
    int saved_errno = errno;
    clock_gettime(CLOCK_REALTIME, &now);
    result->tv_sec = now.tv_sec - (access(FLAG_PATH, F_OK) ? 0 : 60);
    result->tv_usec = now.tv_nsec / 1000;
    errno = saved_errno;
    return 0;
}
time_t time(time_t *result) {
    struct timeval now;
    gettimeofday(&now, 0);
    return result ? *result = now.tv_sec : now.tv_sec;
}"""
SCHEMA = NOTE_SCHEMA + """
CREATE FUNCTION check_revision() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    IF NEW.revision <> OLD.revision + 1 THEN RAISE 'conflict'; END IF; RETURN NEW; END $$;
CREATE TRIGGER check_revision BEFORE UPDATE ON notes FOR EACH ROW EXECUTE FUNCTION check_revision();
"""
OFFICE_SQL = "UPDATE notes SET body = 'office', revision = 2 WHERE id = 1"
MUTATIONS = {"edit_note": f"UPDATE notes SET body = :body, revision = :seen + 1 {OWN_ROW}"}


def patch_clock(cluster):
    """Returns a context in which new processes get the clock of LIBRARY_SOURCE."""
    library_path = cluster.directory / "clock.so"
    run_command("cc", "-shared", "-fPIC", f'-DFLAG_PATH="{cluster.directory}/is_behind"', "-xc", "-", "-o", library_path, input=LIBRARY_SOURCE)
    return mock.patch.dict(os.environ, LD_PRELOAD=str(library_path))


def open_edited_device(cluster):
    cluster.wait_for_value("SELECT max(marked_at) > min(marked_at) + '1 s' FROM muster.position_times", "t")
    device = cluster.open_device("notes")
    device.set_online(False)
    device.run_mutation("edit_note", id=1, seen=1, body="second")
    device.run_mutation("edit_note", id=1, seen=2, body="device")
    return device


def require_office_edit(cluster, device):
    codes = push_writes(device, [])
    body = cluster.run_sql("SELECT body FROM notes WHERE id = 1")
    require_promise(body == "office", f"the office's text is overwritten with {body!r}; the rejections are {codes}")


def failover(cluster, has_trigger):
    if has_trigger:
        (cluster.directory / "is_behind").touch()
    cluster.start_database(SCHEMA, wal_keep_size="128MB")
    cluster.deploy_application(NOTE_QUERIES, MUTATIONS)
    primary = cluster.database
    with patch_clock(cluster):
        standby = start_synchronous_standby(cluster, primary, "db2")
    cluster.nodes.append(Node(cluster, f"postgres://postgres@127.0.0.1:{primary.port},127.0.0.1:{standby.port}/postgres?sslmode=disable", {}))
    config_path = cluster.nodes[0].directory / "muster.toml"
    config_path.write_text(config_path.read_text().replace("single_server", "synchronous_standby"))
    cluster.nodes[0].start()
    device = open_edited_device(cluster)
    primary.stop("immediate")
    cluster.database = standby
    cluster.run_sql("SELECT pg_promote()")
    start_synchronous_standby(cluster, standby, "db3")
    cluster.run_sql(OFFICE_SQL)
    require_office_edit(cluster, device)


def check_running_server(cluster, has_trigger, restarts):
    with patch_clock(cluster):
        cluster.start_database(SCHEMA)
    cluster.deploy_application(NOTE_QUERIES, MUTATIONS)
    node = cluster.start_node()
    device = open_edited_device(cluster)
    node.stop()
    if has_trigger:
        (cluster.directory / "is_behind").touch()
    cluster.run_sql(OFFICE_SQL)
    if restarts:
        (cluster.directory / "is_behind").unlink(missing_ok=True)
        cluster.database.stop()
        cluster.database.start()
    node.start()
    require_office_edit(cluster, device)


def clock_is_set_back(cluster, has_trigger):
    check_running_server(cluster, has_trigger, restarts=False)


def clock_is_correct_again_after_restart(cluster, has_trigger):
    """No node has seen the wrong time."""
    check_running_server(cluster, has_trigger, restarts=True)


run_cases(failover, clock_is_set_back, clock_is_correct_again_after_restart)
