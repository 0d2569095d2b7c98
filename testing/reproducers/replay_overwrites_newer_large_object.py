"""A replay that calls `lo_put` overwrites nothing that another writer has stored after the restore.

Control: the content is in a `bytea` column.
"""

from harness import run_reproducer
from restore_rule_support import Case, check_cases, confirm

SCHEMA = """
CREATE TABLE @documents (id int PRIMARY KEY, content {type} NOT NULL);
INSERT INTO @documents VALUES (1, {value});
CREATE FUNCTION @save(key int, body text) RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN {save}; END $$"""
LARGE_OBJECT = {"type": "oid", "value": "lo_from_bytea(0, 'backup')", "read": "lo_get(content)",
                "save": "PERFORM lo_put(content, 0, convert_to(body, 'UTF8')) FROM @documents WHERE id = key"}
BYTEA = {"type": "bytea", "value": "'backup'", "read": "content", "save": "UPDATE @documents SET content = convert_to(body, 'UTF8') WHERE id = key"}


def check(cluster, has_trigger):
    storage = LARGE_OBJECT if has_trigger else BYTEA
    case = Case(SCHEMA.format(**storage), {"save": "SELECT @save(:id::int, :body::text)"}, [confirm("save", id=1, body="device")],
                f"SELECT convert_from({storage['read']}, 'UTF8') FROM @documents", uncontested=["device"],
                after_restore=["SELECT @save(1, 'office')"], contested=["office", "save"])
    return check_cases(cluster, {"content of a document": case}, True)


run_reproducer(check)
