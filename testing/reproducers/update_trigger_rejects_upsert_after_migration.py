"""After a migration drops a default, a valid upsert of a new row is rejected if its table has a BEFORE UPDATE trigger, which never ran.

Control: the table has no trigger, and the write waits until the migration is undone.
"""

from harness import run_reproducer
from migration_support import INSERT_SQL, require_wait

SCHEMA = """
CREATE TABLE notes (id int PRIMARY KEY, body text, state text NOT NULL DEFAULT 'new', updated_at timestamptz);
CREATE FUNCTION set_updated_at() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN new.updated_at := now(); RETURN new; END';
"""
TRIGGER_SQL = "CREATE TRIGGER set_updated_at BEFORE UPDATE ON notes FOR EACH ROW EXECUTE FUNCTION set_updated_at()"


def check(cluster, has_trigger):
    require_wait(cluster, SCHEMA + (TRIGGER_SQL if has_trigger else ""), f"{INSERT_SQL} ON CONFLICT (id) DO UPDATE SET body = :body",
                 "ALTER TABLE notes ALTER state DROP DEFAULT", "ALTER TABLE notes ALTER state SET DEFAULT 'new'")


run_reproducer(check)
