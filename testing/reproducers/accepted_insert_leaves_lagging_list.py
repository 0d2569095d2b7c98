"""P3: an accepted insert whose key the server generates stays in the held and the closed queries that lack its verdict.

A newer list has that row under another key. Control: no write is rejected, and no other list is open.
"""

import itertools

from harness import Cluster, require_promise, run_reproducer, wait_until

SCHEMA = """
CREATE TABLE comments (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, owner_id int NOT NULL, body text NOT NULL,
                       like_count int NOT NULL, UNIQUE (owner_id, body));
INSERT INTO comments (owner_id, body, like_count) SELECT n, body, 1 FROM generate_series(1, 4) n, unnest(ARRAY['a', 'b']) body;
CREATE TABLE settings (id int PRIMARY KEY, value int);
CREATE TABLE outages (id int PRIMARY KEY);
INSERT INTO outages VALUES (1);
CREATE FUNCTION check_outages(owner_id int) RETURNS void LANGUAGE plpgsql AS $$
BEGIN IF EXISTS (TABLE outages) THEN RAISE object_in_use; END IF; END $$;
"""
OWN_COMMENTS = "FROM comments WHERE owner_id = :auth_owner_id"
COMMENT_QUERIES = {
    "all_comments": f"SELECT id, body, like_count {OWN_COMMENTS} ORDER BY id",
    "liked_comments": "SELECT id, body FROM all_comments WHERE like_count > 0 ORDER BY body",
    "last_comments": f"SELECT id, body {OWN_COMMENTS} ORDER BY body DESC, id LIMIT 2",
    "bodies": f"SELECT body {OWN_COMMENTS} ORDER BY body",
    "body_counts": f"SELECT body, count(*) AS total {OWN_COMMENTS} GROUP BY body ORDER BY body",
}
QUERIES = {**COMMENT_QUERIES, "outages": "-- access: public\nSELECT id FROM outages ORDER BY id"}
INSERT = "INSERT INTO comments (owner_id, body, like_count) VALUES (:auth_owner_id, :body, 1)"
MUTATIONS = {
    "insert_comment": INSERT,
    "upsert_comment": f"{INSERT} ON CONFLICT (owner_id, body) DO UPDATE SET like_count = comments.like_count + 1",
    "update_missing_setting": "UPDATE settings SET value = 1 WHERE id = :auth_owner_id",
    "check_outages": "SELECT check_outages(:auth_owner_id)",
}


def check_history(cluster: Cluster, owner_id: int, mutation: str, is_held: bool, has_trigger: bool) -> None:
    device = cluster.open_device(*(query for query in QUERIES if query != "liked_comments"), owner_id=owner_id)
    device.subscribe("liked_comments")
    device.wait_for_status("liked_comments", "current")
    device.set_online(False)
    device.run_mutation(mutation, body="new")
    device.wait_until_idle()
    start_index = len(device.events)
    if has_trigger:
        device.run_mutation("update_missing_setting")
    # The call waits, so the deletion holds the open queries.
    if is_held:
        device.run_mutation("check_outages")
    closed_queries = [] if is_held else list(COMMENT_QUERIES)[2 if has_trigger else 0:]
    for query in closed_queries:
        device.unsubscribe(query)
    cluster.run_sql(f"DELETE FROM comments WHERE owner_id = {owner_id} AND body = 'a'")
    device.set_online(True)
    wait_until(lambda: device.last_results["outages"]["watermark"] == 1 + has_trigger, "the verdicts before the call")
    device.set_online(False)
    for query in closed_queries:
        device.subscribe(query)
    device.wait_until_idle()
    device.restart("--offline")
    device.wait_until_idle()
    device.stop()
    for query in COMMENT_QUERIES:
        results = [result for result in device.list_results(query, start_index) if result["status"] != "loading"]
        counts = [sum(row["body"] == "new" for row in result["rows"]) for result in results]
        require_promise(set(counts) == {1}, f"with {mutation} and is_held={is_held}, the results of {query} have the row {counts} times")


def check(cluster: Cluster, has_trigger: bool) -> None:
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    for owner_id, (mutation, is_held) in enumerate(itertools.product(["insert_comment", "upsert_comment"], [True, False]), 1):
        check_history(cluster, owner_id, mutation, is_held, has_trigger)


run_reproducer(check)
