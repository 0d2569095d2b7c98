"""A new column with a NOT NULL domain rejects a valid write whose trigger inserts into that table without a column list.

Control: the column itself is NOT NULL, and the write waits until it gets a default.
"""

from harness import run_reproducer
from migration_support import INSERT_SQL, require_wait

SCHEMA = """
CREATE DOMAIN label AS text NOT NULL;
CREATE TABLE notes (id int PRIMARY KEY, body text);
CREATE TABLE note_log (id int PRIMARY KEY);
CREATE FUNCTION log_note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO note_log VALUES (new.id); RETURN new; END';
CREATE TRIGGER log_note AFTER INSERT ON notes FOR EACH ROW EXECUTE FUNCTION log_note();
"""


def check(cluster, has_trigger):
    require_wait(cluster, SCHEMA, INSERT_SQL, f"ALTER TABLE note_log ADD actor {'label' if has_trigger else 'text NOT NULL'}",
                 "ALTER TABLE note_log ALTER actor SET DEFAULT 'unknown'")


run_reproducer(check)
