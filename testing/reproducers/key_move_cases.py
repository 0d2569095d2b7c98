"""`muster shards move` moves a key with all its rows and writes, or fails and loses nothing. The controls are the same runs."""

import os
import random
import subprocess

from harness import Proxy, require_promise, run_cases, run_command, wait_until
from key_move_support import (
    LAYOUT,
    LEFTOVER_SQL,
    Writers,
    list_states,
    open_device,
    read_rows,
    require_failure,
    start_move,
    start_shards,
)
from operator_support import create_base_backup, restore_base_backup
from release_support import LastReleaseDevice

UNGUARDED_SQL = "SET session_replication_role = replica; SET muster.deleted_key = '1'; "
WAITER_SQL = "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted AND {}"


def moves_under_load_and_back(cluster, _):
    """Each table has several ranges. One device is offline, with a write whose reply was lost."""
    shard_set = start_shards(cluster, job_count=3000)
    source, target = shard_set.shards
    other_rows = read_rows(source, 2), read_rows(target, 3)
    offline = open_device(shard_set, 3, 1)
    source.nodes[0].proxy.is_downstream_paused = True
    offline.run_mutation("use", id="unanswered")
    source.wait_for_value("SELECT used_count FROM stock WHERE depot_id = 1", 1)
    offline.set_online(False)
    source.nodes[0].proxy.is_downstream_paused = False
    offline.run_mutation("use", id="pending")
    writers = Writers(shard_set, [open_device(shard_set, 1, 1), open_device(shard_set, 2, 1, LastReleaseDevice)])
    writers.wait_for_sql_write()
    shard_set.run_command("move", 1, 1)
    require_promise(list_states(shard_set) == [(1, None), (0, "finished")], list_states(shard_set))
    source.database.stop()
    offline.set_online(True)
    wait_until(lambda: not offline.get_status()["pending_write_count"], "the offline device needs only the new shard")
    source.database.start()
    detail = writers.check_writes(target, ["unanswered", "pending"])
    require_promise(target.run_sql("SELECT count(line) FROM logs") == "0", "the copy has fired a trigger")

    require_failure(lambda: shard_set.run_command("move", 1, 0), "run muster shards purge")
    shard_set.run_command("purge", 1)
    require_promise(read_rows(source, 1) == "0|" and source.run_sql(LEFTOVER_SQL) == target.run_sql(LEFTOVER_SQL) == "0", "something is left")
    require_failure(lambda: source.run_sql("INSERT INTO jobs (region_id) VALUES (1)"), "muster_moved_key")
    rows = read_rows(target, 1)
    shard_set.run_command("move", 1, 0)
    require_promise((read_rows(source, 1), read_rows(source, 2), read_rows(target, 3)) == (rows, *other_rows), "rows have changed")
    offline.run_mutation("use", id="returned")
    source.wait_for_value("SELECT count(*) FROM marks WHERE id = 'returned'", 1)
    offline.assert_no_rejection()
    return detail


def resumes_after_a_cut_at_any_byte(cluster, _):
    """A proxy ends each attempt a little later than the one before. MOVE_CUT_STEP sets the mean distance in bytes."""
    shard_set = start_shards(cluster)
    writers = Writers(shard_set, [open_device(shard_set, 1, 1)], is_limited=True)
    proxies = [Proxy(cluster.stack, shard.database.port) for shard in shard_set.shards]
    urls = [shard.database.url.replace(str(shard.database.port), str(proxy.port)) for shard, proxy in zip(shard_set.shards, proxies)]
    command = ["muster", "shards", "--database-url", urls[0], "--database-url", urls[1], "move", "1", "1", "--retry-s", "0"]
    generator, byte_limit, states = random.Random(0), 0, set()
    while True:
        step = generator.randint(1, 2 * int(os.environ.get("MOVE_CUT_STEP", "2500")))
        # The limit must grow faster than the changes that an attempt has to copy.
        if (byte_limit + step) // 3000 > byte_limit // 3000:
            writers.permits.release()
        byte_limit += step
        for proxy in proxies:
            proxy.downstream_byte_limit = byte_limit
        cut_count = sum(proxy.cut_count for proxy in proxies)
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        if result.returncode == 0:
            break
        wait_until(lambda cut_count=cut_count: sum(proxy.cut_count for proxy in proxies) > cut_count, f"the move failed by itself: {result.stderr}", 5)
        states.add(tuple(list_states(shard_set)))
    assert ((0, "copying"),) in states, states
    return f"{writers.check_writes(shard_set.shards[1])} after cuts in {states}"


def stop_after_the_switch(shard_set):
    """Returns a running move that has frozen the key, and the session whose lock keeps the target from serving it."""
    session = shard_set.shards[1].database.open_session()
    session.run_sql("BEGIN; LOCK muster.takeovers IN SHARE MODE")
    process = start_move(shard_set)
    shard_set.shards[1].wait_for_value(WAITER_SQL.format("relation = 'muster.takeovers'::regclass"), "t")
    return process, session


def stop_before_the_switch(shard_set):
    """Returns a running move that has compared the rows, and the session whose write of the key keeps it from switching."""
    source, target = shard_set.shards
    target_session, session = target.database.open_session(), source.database.open_session()
    target_session.run_sql("BEGIN; LOCK marks IN SHARE MODE")
    process = start_move(shard_set)
    target.wait_for_value(WAITER_SQL.format("relation = 'marks'::regclass"), "t")
    session.run_sql("""BEGIN; UPDATE "Job Tasks" SET note = 'late' WHERE job_id = 1""")
    target_session.run_sql("COMMIT")
    assert any("writes rows of the key" in line for line in process.stderr)
    return process, session


def crash_database(shard):
    shard.database.stop("immediate")
    shard.database.start()


def require_success(process):
    output = process.communicate(timeout=120)[1]
    require_promise(process.returncode == 0, f"the move has failed: {output[-600:]}")


def survives_crashes_of_databases_nodes_and_the_command(cluster, _):
    shard_set = start_shards(cluster)
    source, target = shard_set.shards
    writers = Writers(shard_set, [open_device(shard_set, 1, 1)])
    process, _session = stop_before_the_switch(shard_set)
    process.kill()
    crash_database(source)
    writers.wait_for_sql_write()
    process, _session = stop_after_the_switch(shard_set)
    process.kill()
    for shard in shard_set.shards:
        shard.nodes[0].stop()
        shard.nodes[0].start()
    crash_database(source)
    require_failure(lambda: source.run_sql("UPDATE jobs SET weight = 1 WHERE id = 1"), "has moved")
    process = start_move(shard_set)
    crash_database(target)
    require_success(process)
    return writers.check_writes(target)


def waits_for_an_open_writer_and_spares_other_keys(cluster, _):
    shard_set = start_shards(cluster, has_nodes=False)
    source, target = shard_set.shards
    old_session = source.database.open_session()
    process, session = stop_before_the_switch(shard_set)
    old_session.run_sql("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    require_failure(lambda: source.run_sql("UPDATE jobs SET region_id = 1 WHERE id = 2"), "cannot get or lose it")
    other_session = source.database.open_session()
    other_session.run_sql("BEGIN; DELETE FROM jobs WHERE region_id = 2 AND id > 10")
    session.run_sql("COMMIT")
    require_success(process)
    other_session.run_sql("DELETE FROM jobs WHERE id = 2; UPDATE depots SET id = id; COMMIT")
    require_failure(lambda: old_session.run_sql("UPDATE jobs SET weight = 1 WHERE id = 1"), "could not serialize")
    for sql in ("DELETE FROM marks WHERE job_id IN (SELECT id FROM jobs WHERE region_id = 1)", "SET session_replication_role = replica; UPDATE stock SET used_count = 1"):
        require_failure(lambda sql=sql: source.run_sql(sql), "has moved")
    note = target.run_sql("""SELECT note FROM "Job Tasks" WHERE job_id = 1""")
    require_promise(read_rows(source, 1) == read_rows(target, 1) and note == "late", "the rows differ")


def notices_a_change_that_no_trigger_records(cluster, _):
    shard_set = start_shards(cluster, has_nodes=False)
    process, session = stop_before_the_switch(shard_set)
    session.run_sql("TRUNCATE even_marks; COMMIT")
    output = process.communicate(timeout=120)[1]
    require_promise("public.marks: the shards differ" in output and list_states(shard_set) == [(0, "copying")], output)


def is_cancelled_before_the_target_serves(cluster, _):
    shard_set = start_shards(cluster)
    source, target = shard_set.shards
    other_rows = read_rows(target, 3)
    writers = Writers(shard_set, [open_device(shard_set, 1, 1)])
    for stop_move in (stop_before_the_switch, stop_after_the_switch):
        process, session = stop_move(shard_set)
        process.kill()
        session.run_sql("ROLLBACK")
        shard_set.run_command("cancel", 1)
        state = list_states(shard_set), read_rows(target, 1), read_rows(target, 3), source.run_sql(LEFTOVER_SQL), target.run_sql(LEFTOVER_SQL)
        require_promise(state == ([(0, None)], "0|", other_rows, "0", "0"), state)
    return writers.check_writes(source)


def restores_of_both_shards_repeat_and_lose_no_write(cluster, _):
    """The source's backup is from the middle of the move, and the target's from after it."""
    shard_set = start_shards(cluster)
    source, target = shard_set.shards
    device = open_device(shard_set, 1, 1)

    def write(key):
        device.run_mutation("use", id=key)
        wait_until(lambda: not device.get_status()["pending_write_count"], f"the write {key!r} is decided")

    write("before both backups")
    process, session = stop_before_the_switch(shard_set)
    source_backup_directory = create_base_backup(source)
    write("copied")
    session.run_sql("COMMIT")
    require_success(process)
    target_backup_directory = create_base_backup(target)
    write("replayed")
    restore_base_backup(source, source_backup_directory)
    require_failure(lambda: shard_set.run_command("move", 1, 1), "outdated")
    shard_set.run_command("cancel", 1)
    restore_base_backup(target, target_backup_directory)
    write("last")
    marks = [shard.run_sql("SELECT string_agg(id, ', ' ORDER BY id) FROM marks WHERE job_id = 1") for shard in shard_set.shards]
    require_promise(marks == ["before both backups", "before both backups, copied, last, replayed"] and not device.get_rejections(),
                    f"{marks} {device.get_rejections()}")


def owner_moves_a_key_and_uninstalls(cluster, _):
    """No superuser runs a command, and the application's role has no access to the schema muster."""
    shard_set = start_shards(cluster, has_nodes=False)
    source, target = shard_set.shards
    for shard in shard_set.shards:
        shard.run_sql("""CREATE ROLE owner LOGIN REPLICATION; CREATE ROLE office; GRANT ALL ON ALL TABLES IN SCHEMA public TO office;
            ALTER DATABASE postgres OWNER TO owner; ALTER SCHEMA muster OWNER TO owner;
            SELECT format('ALTER TABLE %I OWNER TO owner', tablename) FROM pg_tables WHERE schemaname = 'public' \\gexec""")
        shard.deploy_application()

    def run_as_owner(*arguments):
        return run_command(*(str(word).replace("postgres@", "owner@") for word in arguments))

    require_failure(lambda: run_as_owner(*shard_set.get_command("move", 1, 1)), "session_replication_role")
    for shard in shard_set.shards:
        shard.run_sql("GRANT SET ON PARAMETER session_replication_role TO owner")
    source.run_sql("ALTER TABLE jobs ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY visible ON jobs USING (true)")
    require_failure(lambda: run_as_owner(*shard_set.get_command("move", 1, 1)), "row-level security")
    require_promise(source.run_sql(LEFTOVER_SQL) == "0", "a refused move has left a trigger")
    source.run_sql("ALTER ROLE owner BYPASSRLS")
    run_as_owner(*shard_set.get_command("move", 1, 1))
    source.run_sql("SET ROLE office; INSERT INTO marks VALUES ('stays', 2)")
    require_failure(lambda: source.run_sql("SET ROLE office; INSERT INTO marks VALUES ('late', 1)"), "has moved")
    run_as_owner(*shard_set.get_command("purge", 1))
    shard_set.run_command("move", 2, 1)
    run_as_owner("muster", "deploy", source.directory / "app", "--database-url", source.database.url)
    run_as_owner("muster", "uninstall", "--discard-write-streams", "--database-url", source.database.url)
    source.run_sql("INSERT INTO jobs (region_id) VALUES (1), (2)")
    require_promise(target.run_sql("SELECT job_id FROM marks WHERE id = 'stays'") == "2", "a row is missing")


def refuses_what_would_be_left_behind(cluster, _):
    """Each error names its cause, and the same command goes on once that is corrected."""
    shard_set = start_shards(cluster, has_nodes=False)
    source, target = shard_set.shards
    rows = read_rows(source, 1), read_rows(target, 3)
    for shard, sql, expected, correction in [
        (source, "CREATE TABLE photos (id int PRIMARY KEY)", "shared or ignored: public.photos", "DROP TABLE photos"),
        (target, "ALTER TABLE marks ADD color text", "public.marks has other columns", "ALTER TABLE marks DROP color"),
        (target, "INSERT INTO stock VALUES (1)", "already has rows", "DELETE FROM stock WHERE depot_id = 1"),
        (target, "INSERT INTO jobs (id, region_id) VALUES (1, 3)", "(id)=(1) already exists", "DELETE FROM jobs WHERE id = 1"),
        (source, "INSERT INTO jobs (id) VALUES (9)", "the row {9} reaches no shard key", "DELETE FROM jobs WHERE id = 9"),
        (source, "UPDATE jobs SET parent_id = 2 WHERE id = 1", "the row {1} refers by jobs_parent_id_fkey", "UPDATE jobs SET parent_id = NULL"),
        (source, "INSERT INTO jobs (id, region_id) VALUES (2500000, 1)", "has yet to issue", "DELETE FROM jobs WHERE id = 2500000"),
        (target, "UPDATE prices SET amount = 0.2", "public.prices: the shards differ", "UPDATE prices SET amount = 0.1"),
        (target, UNGUARDED_SQL + "UPDATE stock SET used_count = 1 WHERE depot_id = 1", "public.stock: the shards differ",
         UNGUARDED_SQL + "UPDATE stock SET used_count = 0"),
    ]:
        shard.run_sql(sql)
        require_failure(lambda: shard_set.run_command("move", 1, 1), expected)
        shard.run_sql(correction)
    require_failure(lambda: target.run_sql("UPDATE stock SET used_count = 1 WHERE depot_id = 1"), "another shard has the shard key 1")
    require_failure(lambda: shard_set.run_command("assign", 1, 0), "is moving")
    shard_set.run_command("move", 1, 1)
    require_promise((read_rows(target, 1), read_rows(target, 3)) == rows, "the rows differ")
    require_failure(lambda: shard_set.run_command("cancel", 1), "no move")
    source.run_sql("UPDATE jobs SET parent_id = 1 WHERE id = 2")
    require_failure(lambda: shard_set.run_command("purge", 1), "the row {2} of public.jobs has not moved")
    for layout, expected in [
        (LAYOUT.replace("stock = ", "stocks = "), "stocks does not exist"),
        (LAYOUT.replace(', jobs = "region_id"', "").replace('"logs"', '"logs", "jobs"'), "does not reach the key through public.jobs"),
        (LAYOUT.replace('stock = "depot_id"', 'stock = "used_count"'), "no validated foreign key"),
        (LAYOUT.replace('"logs"', '"logs", "marks"'), "public.marks is declared twice"),
    ]:
        (source.directory / "app" / "shards.toml").write_text("\ufeff" + layout, newline="\r\n")
        source.deploy_application()
        require_failure(lambda: shard_set.run_command("move", 2, 1), expected)
    (source.directory / "app" / "shards.toml").write_text("keys = 1")
    require_failure(source.deploy_application, "unknown field `keys`")


run_cases(moves_under_load_and_back, resumes_after_a_cut_at_any_byte, survives_crashes_of_databases_nodes_and_the_command,
          waits_for_an_open_writer_and_spares_other_keys, notices_a_change_that_no_trigger_records, is_cancelled_before_the_target_serves,
          restores_of_both_shards_repeat_and_lose_no_write, owner_moves_a_key_and_uninstalls, refuses_what_would_be_left_behind)
