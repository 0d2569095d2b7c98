"""DW3, SHD: the triggers that Muster puts on a shard's tables do not make a valid write `dependency_rejected`.

No fault and no rejection. Notes find their key through their job, and both tables have an `updated_at` trigger. While a device is offline, the
office changes its job's label. The device edits a note, and then renames the job `WHERE title = :old_title`.
  copy   the shard began as a copy, as docs/shards.md describes, so it has `muster_guard_outdated`
  move   another key has moved away, and is not purged yet
Control: the device's key is on a shard without such a trigger.
"""

from access_support import wait_for_verdicts
from database_support import push_backlog
from harness import require_promise, run_cases
from shards_finds_support import JOB_LAYOUT, add_cloned_shard, open_shard_device, start_two_shards

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, region_id int NOT NULL, title text, label text, updated_at timestamptz);
CREATE TABLE notes (id int PRIMARY KEY, job_id int NOT NULL REFERENCES jobs, owner_id int NOT NULL, body text, updated_at timestamptz);
CREATE FUNCTION set_updated_at() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.updated_at := now(); RETURN NEW; END $$;
CREATE TRIGGER set_updated_at BEFORE UPDATE ON jobs FOR EACH ROW EXECUTE FUNCTION set_updated_at();
CREATE TRIGGER set_updated_at BEFORE UPDATE ON notes FOR EACH ROW EXECUTE FUNCTION set_updated_at();
"""
LAYOUT = JOB_LAYOUT + '\nreference = { notes = "job_id" }'
QUERIES = {"jobs": "SELECT id, title FROM jobs WHERE region_id = :auth_region_id ORDER BY id"}
MUTATIONS = {"set_body": "UPDATE notes SET body = :body WHERE id = :id AND owner_id = :auth_owner_id",
             "set_title": "UPDATE jobs SET title = :title WHERE id = :id AND region_id = :auth_region_id AND title = :old_title"}


def push_edits(shard_set, shard, key, assignments, old_title):
    """The office makes `assignments` to the job. Returns the rejections."""
    shard.run_sql(f"INSERT INTO jobs VALUES (7, {key}, 'old'); INSERT INTO notes VALUES (7, 7, 1)")
    shard.wait_for_value(f"SELECT max(marked_at) > '{shard.run_sql('SELECT now()')}'::timestamptz + '1 s' FROM muster.position_times", "t")
    device = open_shard_device(shard_set, 1, key, "jobs")
    device.wait_for_commits()
    device.set_online(False)
    shard.run_sql(f"UPDATE jobs SET {assignments} WHERE id = 7")
    push_backlog(device, ("set_body", {"id": 7, "body": "new"}), ("set_title", {"id": 7, "title": "new", "old_title": old_title}))
    return [(rejection["mutation"], rejection["code"]) for rejection in wait_for_verdicts(device)]


def check_writes(shard_set, shard, key):
    rejections = push_edits(shard_set, shard, key, "label = 'office'", "old")
    require_promise(not rejections, f"valid writes are rejected: {rejections}")


def check_copy(cluster, has_trigger):
    shard_set, original, _ = start_two_shards(cluster, SCHEMA, LAYOUT, QUERIES, MUTATIONS)
    copy = add_cloned_shard(shard_set, 4)
    check_writes(shard_set, *((copy, 4) if has_trigger else (original, 2)))


def check_move(cluster, has_trigger):
    shard_set, source, _ = start_two_shards(cluster, SCHEMA, LAYOUT, QUERIES, MUTATIONS, has_nodes=True)
    if has_trigger:
        shard_set.run_command("move", 1, 1)
    check_writes(shard_set, source, 2)


def application_reads_parent(cluster, has_trigger):
    """The application's own read of the job still counts: its trigger skips the first edit, so the second must not overwrite the office."""
    schema = SCHEMA + """CREATE FUNCTION skip_edit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        IF (SELECT label FROM jobs WHERE id = NEW.job_id) IS NULL THEN UPDATE jobs SET title = 'second' WHERE id = NEW.job_id; END IF;
        RETURN NEW; END $$;
        CREATE TRIGGER skip_edit BEFORE UPDATE ON notes FOR EACH ROW EXECUTE FUNCTION skip_edit()"""
    shard_set, source, _ = start_two_shards(cluster, schema, LAYOUT, QUERIES, MUTATIONS, has_nodes=True)
    if has_trigger:
        shard_set.run_command("move", 1, 1)
    push_edits(shard_set, source, 2, "label = 'office', title = 'second'", "second")
    title = source.run_sql("SELECT title FROM jobs")
    require_promise(title == "second", f"the office's title is overwritten with {title!r}")


run_cases(check_copy, check_move, application_reads_parent)
