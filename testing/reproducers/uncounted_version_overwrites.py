"""The edit after a silently skipped one must overwrite no other writer, also if the arguments do not show the version as a counted number.

Each form has a note of its own, whose function updates it with its old values if the version is stale.
Control: the office edits nothing, so each edit is applied.
"""

import json

from harness import require_promise, run_reproducer
from hidden_code_support import NOTE_QUERIES, NOTE_SCHEMA, push_writes

# By form, the SQL that decodes `seen`, the step of the revision, and the arguments of the two edits.
FORMS = {
    "tag": ("substr(seen, 2)::int", 1, ["v50", "v51"]),
    "step": ("seen::int", 10, ["50", "60"]),
    "null": ("coalesce(seen::int, 50)", 1, [None, "51"]),
    "document": ("(seen::jsonb ->> 'seen')::int", 1, [json.dumps({"padding": "x" * 70_000, "seen": seen}) for seen in (50, 51)]),
}
NOTE_IDS = dict(zip(FORMS, range(11, 50, 10), strict=False))
SCHEMA = "".join(f"""INSERT INTO notes VALUES ({NOTE_IDS[form]}, 1, 50, 'first');
    CREATE FUNCTION edit_{form}(note_id int, owner int, seen text, new_body text) RETURNS void LANGUAGE sql AS $$
        UPDATE notes SET body = CASE WHEN revision = {seen} THEN new_body ELSE body END, revision = revision + {step} * (revision = {seen})::int
        WHERE id = note_id AND owner_id = owner $$;""" for form, (seen, step, _) in FORMS.items())


def check(cluster, has_trigger):
    cluster.start(NOTE_SCHEMA + SCHEMA, NOTE_QUERIES, {f"edit_{form}": f"SELECT edit_{form}(:id, :auth_owner_id, :seen, :body)" for form in FORMS})
    device = cluster.open_device("notes")
    device.set_online(False)
    if has_trigger:
        cluster.run_sql(";".join(f"UPDATE notes SET body = 'office', revision = revision + {step} WHERE id = {NOTE_IDS[form]}" for form, (_, step, _) in FORMS.items()))
    codes = push_writes(device, [(f"edit_{form}", {"id": NOTE_IDS[form], "seen": seen, "body": body})
                                 for form, (*_, versions) in FORMS.items() for seen, body in zip(versions, ("second", "device"), strict=True)])
    bodies = cluster.run_sql("SELECT body FROM notes WHERE id > 10 ORDER BY id").split()
    wrong_forms = [form for form, body in zip(FORMS, bodies, strict=True) if body != ("office" if has_trigger else "device")]
    require_promise(not wrong_forms, f"the body is wrong for {wrong_forms}, and the rejections are {codes}")


run_reproducer(check, known_failure="the body is wrong for ['tag', 'step', 'null', 'document']")
