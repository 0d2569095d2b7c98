"""The edit after a rejected one overwrites no version that its cached list lacks, although none of its arguments is a shown value.

A claim names the row, and the application computes the revision. Another list has advanced beyond the office's edit.
Control: the write also has the row's id as an argument.
"""

from access_support import wait_for_verdicts
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE profiles (id int PRIMARY KEY, owner_id int NOT NULL UNIQUE, revision int NOT NULL, body text);
CREATE TABLE counters (id int PRIMARY KEY, owner_id int NOT NULL, value int NOT NULL);
INSERT INTO profiles VALUES (7, 1, 1, 'first'); INSERT INTO counters VALUES (1, 1, 0);
CREATE FUNCTION edit_profile(own_id int, seen int, new_body text, profile_id int DEFAULT NULL) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
    UPDATE profiles SET body = new_body, revision = revision + 1 WHERE owner_id = own_id AND revision = seen;
    IF NOT FOUND THEN RAISE 'conflict'; END IF; END $$;
"""
QUERIES = {"profile": "SELECT id, revision, body FROM profiles WHERE owner_id = :auth_owner_id",
           "counters": "SELECT id, value FROM counters WHERE owner_id = :auth_owner_id"}


def check(cluster, has_trigger):
    key = {} if has_trigger else {"id": 7}
    cluster.start(SCHEMA, QUERIES, {"edit_profile": f"SELECT edit_profile(:auth_owner_id, :seen, :body{', :id' * len(key)})"})
    device = cluster.open_device(*QUERIES)
    device.set_online(False)
    device.unsubscribe("profile")
    device.restart()
    edited_at = cluster.run_sql("UPDATE profiles SET body = 'office', revision = 2; SELECT now()")
    cluster.wait_for_value(f"SELECT count(*) > 0 FROM muster.position_times WHERE marked_at > timestamptz '{edited_at}' + '1 s'", "t")
    cluster.run_sql("UPDATE counters SET value = 10")
    device.wait_until_settled()
    device.set_online(False)
    device.subscribe("profile")
    device.wait_for_status("profile", "stale")
    assert device.get_rows("profile")[0]["revision"] == 1
    for seen in (1, 2):
        device.run_mutation("edit_profile", seen=seen, body="device", **key)
    device.set_online(True)
    codes = [rejection["code"] for rejection in wait_for_verdicts(device)]
    require_promise(cluster.run_sql("SELECT body FROM profiles") == "office", f"the office's text is overwritten; the rejections are {codes}")


run_reproducer(check)
