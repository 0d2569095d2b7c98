"""The edit after a rejected one overwrites no other writer, if only a constraint, a view, a rule or a policy compares its revision.

Each mutation edits its own note twice, after one edit by the office.
Control: the office edits nothing, so each edit is applied.
"""

from access_support import wait_for_verdicts
from harness import OWN_ROW, require_promise, run_cases

NOTES_SQL = """
CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL, revision int NOT NULL, body text, is_flagged boolean);
INSERT INTO notes SELECT n, 1, 5 FROM generate_series(1, 9) AS n;
CREATE TABLE edits (note_id int, seen int, owner_id int NOT NULL, PRIMARY KEY (note_id, seen));
CREATE TABLE drafts (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, note_id int, seen int, owner_id int NOT NULL);
"""
QUERIES = {"notes": "SELECT id, revision, body FROM notes WHERE owner_id = :auth_owner_id ORDER BY id"}
UPDATE_SQL = f"UPDATE notes SET body = :body, revision = revision + 1 {OWN_ROW}"
EDIT_SQL = "INSERT INTO edits (note_id, seen, owner_id) VALUES (:id, :seen, :auth_owner_id)"
DRAFT_SQL = EDIT_SQL.replace("edits", "drafts")
VIEW_GUARD = f"{UPDATE_SQL} AND EXISTS (SELECT 1 FROM {{0}} WHERE note_id = :id AND {{0}}.owner_id = :auth_owner_id)"


def check_edits(cluster, has_trigger, schema, guards, helpers=None):
    """`guards` has for each name the mutation, and what the office does beside its update of the note with the id `{id}`."""
    cluster.start(NOTES_SQL + schema, QUERIES, {name: sql for name, (sql, _) in guards.items()} | (helpers or {}))
    device = cluster.open_device("notes")
    problems = []
    for note_id, (name, (sql, office_sql)) in enumerate(guards.items(), 1):
        device.set_online(False)
        if has_trigger:
            cluster.run_sql(f"UPDATE notes SET body = 'office', revision = 6 WHERE id = {note_id}; {office_sql.format(id=note_id)}")
        for seen in (5, 6):
            calls = [{"mutation": own, "args": {"id": note_id, "seen": seen}} for own in helpers or ()]
            calls.append({"mutation": name, "args": {"id": note_id, "body": "device"} | ({"seen": seen} if ":seen" in sql else {})})
            if name.endswith("transaction"):
                device.send_request("run_transaction", calls=calls)
            else:
                for call in calls:
                    device.send_request("mutate", **call)
        device.set_online(True)
        codes = [own["code"] for own in wait_for_verdicts(device)]
        row = cluster.run_sql(f"SELECT body || revision FROM notes WHERE id = {note_id}")
        if row != ("office6" if has_trigger else "device7"):
            problems.append(f"{name} leaves {row!r} after the rejections {codes}")
    require_promise(not problems, "; ".join(problems))


def key_compares_revision(cluster, has_trigger):
    schema = """
        CREATE TABLE events (id int PRIMARY KEY, owner_id int NOT NULL);
        CREATE TABLE leases (LIKE drafts INCLUDING ALL, EXCLUDE USING gist (int4range(seen, seen + 1) WITH &&));
        CREATE TABLE tokens (LIKE drafts INCLUDING ALL, token text GENERATED ALWAYS AS (note_id::text || '-' || seen::text) STORED UNIQUE);
        CREATE TABLE bases (LIKE drafts INCLUDING ALL);
        ALTER TABLE notes ADD UNIQUE (id, revision);
        ALTER TABLE bases ADD FOREIGN KEY (note_id, seen) REFERENCES notes (id, revision) ON UPDATE SET NULL;
        CREATE TABLE bumps (LIKE edits INCLUDING ALL, body text);
        CREATE FUNCTION bump_note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            UPDATE notes SET body = 'device', revision = revision + 1 WHERE id = NEW.note_id AND NEW.body IS NOT NULL; RETURN NULL; END $$;
        CREATE TRIGGER bump_note AFTER INSERT ON bumps FOR EACH ROW EXECUTE FUNCTION bump_note();
    """
    check_edits(cluster, has_trigger, schema, {
        "by_unique_key": (f"{EDIT_SQL};\n{UPDATE_SQL}", "INSERT INTO edits VALUES ({id}, 5, 1)"),
        "by_primary_key": (f"INSERT INTO events (id, owner_id) VALUES (:seen, :auth_owner_id);\n{UPDATE_SQL}", "INSERT INTO events VALUES (5, 1)"),
        **{f"by_{table}": (f"{EDIT_SQL.replace('edits', table)};\n{UPDATE_SQL}", f"INSERT INTO {table} (note_id, seen, owner_id) VALUES ({{id}}, 5, 1)")
           for table in ("leases", "tokens")},
        "by_foreign_key": (f"{EDIT_SQL.replace('edits', 'bases')};\n{UPDATE_SQL}", ""),
        "by_key_before_trigger": ("INSERT INTO bumps VALUES (:id, :seen, :auth_owner_id, :body)", "INSERT INTO bumps VALUES ({id}, 5, 1)"),
    })


def key_of_history_compares_revision(cluster, has_trigger):
    schema = """
        CREATE FUNCTION record_edit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO edits VALUES (NEW.id, NEW.revision, 1); RETURN NULL; END $$;
        CREATE TRIGGER record_edit AFTER UPDATE ON notes FOR EACH ROW EXECUTE FUNCTION record_edit();
    """
    check_edits(cluster, has_trigger, schema, {"by_history": (f"UPDATE notes SET body = :body, revision = :seen + 1 {OWN_ROW}", "")})


def key_in_other_call_compares_revision(cluster, has_trigger):
    check_edits(cluster, has_trigger, "", {"by_transaction": (UPDATE_SQL, "INSERT INTO edits VALUES ({id}, 5, 1)")}, {"add_edit": EDIT_SQL})


def check_compares_revision(cluster, has_trigger):
    schema = """
        CREATE DOMAIN zero AS int CHECK (VALUE = 0);
        ALTER TABLE notes ADD previous int, ADD CHECK (revision > previous), ADD gap int CHECK (gap = 0), ADD domain_gap zero,
            ADD seen int, ADD base int, ADD generated_gap int GENERATED ALWAYS AS (seen - base) STORED CHECK (generated_gap = 0);
        ALTER TABLE drafts ADD revision int, ADD CHECK (seen = revision);
    """
    check_edits(cluster, has_trigger, schema, {
        "by_two_columns": (f"UPDATE notes SET body = :body, previous = revision, revision = :seen + 1 {OWN_ROW}", ""),
        "by_difference": (UPDATE_SQL.replace("SET", "SET gap = :seen - revision,"), ""),
        "by_domain": (UPDATE_SQL.replace("SET", "SET domain_gap = :seen - revision,"), ""),
        "by_generated_column": (UPDATE_SQL.replace("SET", "SET seen = :seen, base = revision,"), ""),
        "by_division": (UPDATE_SQL.replace("revision + 1", "revision + 1 / (:seen + 1 - revision)"), ""),
        "by_copied_column": (f"INSERT INTO drafts (note_id, seen, revision, owner_id) SELECT id, :seen, revision, :auth_owner_id FROM notes {OWN_ROW};\n{UPDATE_SQL}", ""),
    })


VIEWS_SQL = """
CREATE VIEW joined AS SELECT drafts.* FROM drafts JOIN notes ON notes.id = note_id AND revision = seen;
CREATE VIEW pairs AS SELECT note_id, drafts.owner_id, seen, revision FROM drafts JOIN notes ON notes.id = note_id;
CREATE VIEW nested AS SELECT note_id, owner_id FROM pairs WHERE seen = revision;
CREATE VIEW listed AS SELECT id AS note_id, owner_id FROM notes WHERE revision IN (SELECT seen FROM drafts WHERE note_id = notes.id);
CREATE VIEW grouped AS SELECT note_id, notes.owner_id FROM drafts JOIN notes ON notes.id = note_id GROUP BY 1, 2 HAVING max(seen) = max(revision);
"""


def view_compares_revision(cluster, has_trigger):
    guards = {f"by_{view}": (f"{DRAFT_SQL};\n{VIEW_GUARD.format(view)}", "") for view in ("joined", "nested", "listed", "grouped")}
    check_edits(cluster, has_trigger, VIEWS_SQL, guards)


def view_compares_revision_of_earlier_write(cluster, has_trigger):
    check_edits(cluster, has_trigger, VIEWS_SQL, {"by_view": (VIEW_GUARD.format("joined"), "")}, {"add_draft": DRAFT_SQL})


def independent_write_is_applied(cluster, has_trigger):
    """The office flags each note. With the trigger, a write of another row or table is rejected first."""
    mutations = {
        "by_unique_key": f"{EDIT_SQL};\n{UPDATE_SQL}",
        "by_check": f"UPDATE notes SET body = :body, previous = revision, revision = :seen + 1 {OWN_ROW}",
        "by_new_id": f"INSERT INTO events (id, owner_id) VALUES (:seen, :auth_owner_id);\n{UPDATE_SQL}",
    }
    schema = "ALTER TABLE notes ADD previous int, ADD CHECK (revision > previous); CREATE TABLE events (id int PRIMARY KEY, owner_id int NOT NULL)"
    cluster.start(NOTES_SQL + schema, QUERIES, mutations)
    device = cluster.open_device("notes")
    device.set_online(False)
    cluster.run_sql("UPDATE notes SET is_flagged = true")
    if has_trigger:
        device.run_mutation("by_check", id=9, seen=1, body="rejected")
        device.run_mutation("by_new_id", id=10, seen=1, body="rejected")
    for note_id, name in enumerate(mutations, 1):
        device.run_mutation(name, id=note_id, seen=5, body="device")
    device.set_online(True)
    codes = [own["code"] for own in wait_for_verdicts(device)]
    require_promise(cluster.run_sql("SELECT count(*) FROM notes WHERE body = 'device'") == "3", f"the rejections are {codes}")


run_cases(key_compares_revision, key_of_history_compares_revision, key_in_other_call_compares_revision, check_compares_revision,
          view_compares_revision, view_compares_revision_of_earlier_write, independent_write_is_applied)
