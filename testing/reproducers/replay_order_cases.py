"""A replay is never applied on a version that its first run has not had before it.

Each write appends its token to a row. The device of the other write has the SDK of 0.3.0.
"""

import os
from contextlib import contextmanager
from pathlib import Path

from harness import require_promise, run_cases
from operator_support import create_base_backup, list_rejection_codes, restore_base_backup, run_muster, wait_for_database
from release_support import LastReleaseDevice

SCHEMA = """
CREATE TABLE notes (id int PRIMARY KEY, tokens text NOT NULL DEFAULT '');
INSERT INTO notes (id) VALUES (1), (2);
CREATE SEQUENCE origin_numbers;
-- A call that outlasts the lock timeout of a push is repeated without one. Only that attempt waits, by polling.
CREATE FUNCTION wait_for_lock(key int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
    IF current_setting('lock_timeout') <> '0' AND NOT pg_try_advisory_xact_lock_shared(0, key) THEN
        PERFORM pg_sleep_for(current_setting('lock_timeout')::interval);
        RETURN;
    END IF;
    PERFORM pg_advisory_xact_lock_shared(1, key);
    WHILE NOT pg_try_advisory_xact_lock_shared(0, key) LOOP PERFORM pg_sleep(0.01); END LOOP; END $$;
CREATE FUNCTION append_token(key int, token text, lock_before int, lock_after int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
    PERFORM wait_for_lock(lock_before);
    UPDATE notes SET tokens = tokens || token WHERE id = key;
    PERFORM wait_for_lock(lock_after); END $$;
-- Commits in one microsecond are rare, so a replication origin sets the time.
CREATE FUNCTION fix_commit_time() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    IF EXISTS (TABLE pg_replication_origin) AND NOT pg_replication_origin_session_is_setup() THEN
        PERFORM pg_replication_origin_session_setup(nextval('origin_numbers')::text), pg_replication_origin_xact_setup('0/1', '2100-01-01');
    END IF;
    RETURN NULL; END $$;
CREATE TRIGGER fix_commit_time AFTER UPDATE ON notes FOR EACH ROW EXECUTE FUNCTION fix_commit_time();
"""
QUERIES = {"notes": "-- access: public\nSELECT id, tokens FROM notes ORDER BY id"}
APPEND = "-- access: public\nUPDATE notes SET tokens = tokens || :token WHERE id = :id"
CALL = "-- access: public\nSELECT append_token(:id::int, :token::text, :lock_before::int, :lock_after::int)"
APPLY = "-- after restore: apply\n"
MUTATIONS = {"append": APPEND, "append_always": APPLY + APPEND, "call": CALL, "call_always": APPLY + CALL}


def start_devices(cluster, mutations=MUTATIONS):
    """Returns a device, one of 0.3.0, and a backup."""
    cluster.start(SCHEMA, QUERIES, mutations)
    device, other_device = cluster.open_device("notes"), LastReleaseDevice(cluster, 2, cluster.create_token(2))
    other_device.start()
    other_device.subscribe("notes")
    other_device.wait_until_settled()
    return device, other_device, create_base_backup(cluster)


def write(device, mutation, **arguments):
    device.run_mutation(mutation, **arguments)
    device.wait_until_settled()


def restore(cluster, backup_directory, *devices, is_declared=True):
    for device in devices:
        device.set_online(False)
    restore_base_backup(cluster, backup_directory, is_declared)


def replay(cluster, *devices):
    for device in devices:
        device.set_online(True)
        wait_for_database(cluster, device)


def wait_for_waiter(cluster, key):
    cluster.wait_for_value(f"SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND (classid, objid, objsubid) = (1, {key}, 2)", 1)


def require_outcome(cluster, device, expected_tokens, expected_codes):
    outcome = cluster.run_sql("SELECT tokens FROM notes WHERE id = 1"), [code for _, code in list_rejection_codes(device)]
    require_promise(outcome == (expected_tokens, expected_codes), f"got {outcome}, expected {expected_tokens, expected_codes}")


def concurrent_replays_commit_in_one_microsecond(cluster, has_trigger):
    """The later write is replayed during the device's first replay, which is of another row. Control: the times differ."""
    device, other_device, backup_directory = start_devices(cluster)
    write(device, "call", id=2, token="u", lock_before=0, lock_after=1)
    write(device, "call", id=1, token="w", lock_before=3, lock_after=0)
    write(other_device, "call_always", id=1, token="v", lock_before=0, lock_after=2)
    restore(cluster, backup_directory, device, other_device)
    if has_trigger:
        cluster.run_sql("SELECT setval('origin_numbers', 1); SELECT pg_replication_origin_create(n::text) FROM generate_series(1, 100) AS n")
    session = cluster.database.open_session()
    session.run_sql("SELECT pg_advisory_lock(0, key) FROM generate_series(1, 3) AS key")
    for key, own_device in enumerate((device, other_device), 1):
        own_device.set_online(True)
        wait_for_waiter(cluster, key)
    for key, expected in ((1, "u"), (2, "vu")):
        session.run_sql(f"SELECT pg_advisory_unlock(0, {key})")
        cluster.wait_for_value("SELECT string_agg(tokens, '' ORDER BY id) FROM notes", expected)
    session.run_sql("SELECT pg_advisory_unlock(0, 3)")
    replay(cluster, other_device, device)
    require_outcome(cluster, device, "v", ["superseded"])


def later_write_began_first(cluster, has_trigger):
    """A call waits, and meanwhile another device writes its row. Control: the call begins after that write."""
    device, other_device, backup_directory = start_devices(cluster)
    session = cluster.database.open_session()
    session.run_sql("SELECT pg_advisory_lock(0, 1)")
    if not has_trigger:
        write(device, "append", id=1, token="w")
    other_device.run_mutation("call_always", id=1, token="v", lock_before=1, lock_after=0)
    wait_for_waiter(cluster, 1)
    if has_trigger:
        write(device, "append", id=1, token="w")
    session.run_sql("SELECT pg_advisory_unlock(0, 1)")
    other_device.wait_until_settled()
    require_outcome(cluster, device, "wv", [])
    restore(cluster, backup_directory, device, other_device)
    replay(cluster, other_device, device)
    require_outcome(cluster, device, "v", ["superseded"])


def own_replay_rests_on_a_write_of_another_history(cluster, has_trigger):
    """The device's second write follows a restore, which the other device misses. Control: there is no such restore."""
    device, other_device, backup_directory = start_devices(cluster)
    write(other_device, "append_always", id=1, token="v")
    write(device, "append", id=1, token="u")
    if has_trigger:
        restore(cluster, backup_directory, device, other_device)
        replay(cluster, device)
    write(device, "append", id=1, token="w")
    restore(cluster, backup_directory, device, other_device)
    replay(cluster, other_device, device)
    require_outcome(cluster, device, *(("vu", ["superseded"]) if has_trigger else ("vuw", [])))


def backup_has_a_write_that_the_history_lacks(cluster, has_trigger):
    """The first restore goes back too far, and the second takes the later backup. Control: there is no first restore."""
    device, other_device, backup_directory = start_devices(cluster)
    cluster.run_sql("UPDATE notes SET tokens = 'v' WHERE id = 1")
    later_backup_directory = create_base_backup(cluster, "later_backup")
    if has_trigger:
        restore(cluster, backup_directory, device, other_device)
        device.set_online(True)
    write(device, "append", id=1, token="w")
    write(device, "append", id=2, token="w")
    device.set_online(False)
    device.run_mutation("append", id=1, token="p")
    restore(cluster, later_backup_directory, device, other_device)
    replay(cluster, device)
    require_outcome(cluster, device, *(("v", ["superseded"] * 2) if has_trigger else ("vwp", [])))


@contextmanager
def use_last_release(is_used):
    path = os.environ["PATH"]
    os.environ["PATH"] = f"{Path(os.environ['MUSTER_LAST_RELEASE']).parent}:{path}" if is_used else path
    yield
    os.environ["PATH"] = path


def receipt_has_no_epoch(cluster, has_trigger):
    """Nodes of 0.3.0 confirm two writes in two histories. Control: the nodes have this release."""
    with use_last_release(has_trigger):
        device, other_device, backup_directory = start_devices(cluster, {"append": APPEND})
        write(other_device, "append", id=1, token="v")
        restore(cluster, backup_directory, device, other_device)
        device.set_online(True)
        write(device, "append", id=1, token="w")
        restore(cluster, backup_directory, device, other_device, is_declared=False)
        cluster.nodes[0].stop()
    cluster.deploy_application()
    run_muster(cluster, "restore", "--no-revocations")
    cluster.nodes[0].start()
    replay(cluster, other_device, device)
    require_outcome(cluster, device, "v", ["superseded"])


run_cases(concurrent_replays_commit_in_one_microsecond, later_write_began_first, own_replay_rests_on_a_write_of_another_history,
          backup_has_a_write_that_the_history_lacks, receipt_has_no_epoch)
