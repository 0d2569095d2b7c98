"""DW3: a write in doubt is applied although the check of a table of 36 MB takes over 3 s.

Trigger: the backend is paused during the check, as on a busy primary.
Control: no pause.
"""

import os
import signal
import time

from access_support import wait_for_verdicts
from harness import require_promise, run_reproducer
from hidden_code_support import NOTE_QUERIES, NOTE_SCHEMA

# Each row has an xid of its own. The function tells its pid in its first trace.
SCHEMA = """
CREATE TABLE prices (amount int, padding text DEFAULT repeat('x', 700));
DO $$ BEGIN FOR amount IN 1 .. 50000 LOOP BEGIN INSERT INTO prices VALUES (amount); EXCEPTION WHEN division_by_zero THEN END; END LOOP; END $$;
CREATE SEQUENCE traced_pid;
CREATE FUNCTION edit_note(note_id int, owner int, new_body text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
    UPDATE notes SET body = new_body, revision = (SELECT max(amount) FROM prices) WHERE id = note_id AND owner_id = owner;
    IF current_setting('transaction_isolation') = 'serializable' AND pg_sequence_last_value('traced_pid') IS NULL THEN
        PERFORM setval('traced_pid', pg_backend_pid());
    END IF;
END $$;
"""
WAIT_SQL = """DO $$ BEGIN WHILE pg_sequence_last_value('traced_pid') IS NULL LOOP PERFORM pg_sleep(0.005); END LOOP; PERFORM pg_sleep(0.1); END $$;
SELECT last_value FROM traced_pid"""


def check(cluster, has_trigger):
    cluster.start(NOTE_SCHEMA + SCHEMA, NOTE_QUERIES, {"edit_note": "SELECT edit_note(:id, :auth_owner_id, :body)"})
    cluster.wait_for_value("SELECT max(marked_at) > min(marked_at) + '1 s' FROM muster.position_times", "t")
    device, session = cluster.open_device("notes"), cluster.database.open_session()
    device.set_online(False)
    for body in ("", "device"):
        device.run_mutation("edit_note", id=1, body=body)
    device.set_online(True)
    if has_trigger:
        pid = int(session.run_sql(WAIT_SQL))
        os.kill(pid, signal.SIGSTOP)
        time.sleep(3.5)
        os.kill(pid, signal.SIGCONT)
    codes = [rejection["code"] for rejection in wait_for_verdicts(device)]
    require_promise(codes == ["23514"], f"a valid write is rejected, although the device is the only writer: {codes}")


run_reproducer(check)
