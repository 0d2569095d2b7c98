"""An upsert is rejected if its update trigger violates a constraint on a column that the trigger's argument names.

Control: the trigger's function names the column.
"""

from harness import require_promise, run_reproducer, wait_until

SCHEMA = """
CREATE TABLE answers (owner_id int, question text, content text, edit_count int NOT NULL DEFAULT 0 CHECK (edit_count < 2),
                      PRIMARY KEY (owner_id, question));
CREATE FUNCTION increment_column() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN RETURN jsonb_populate_record(new, jsonb_build_object({name}, (to_jsonb(old) ->> {name})::int + 1)); END $$;
CREATE TRIGGER count_edits BEFORE UPDATE ON answers FOR EACH ROW EXECUTE FUNCTION increment_column('edit_count');
"""
QUERIES = {"my_answers": "SELECT question, content FROM answers WHERE owner_id = :auth_owner_id ORDER BY question"}
MUTATIONS = {"set_answer": "INSERT INTO answers (owner_id, question, content) VALUES (:auth_owner_id, :question, :content) "
                           "ON CONFLICT (owner_id, question) DO UPDATE SET content = excluded.content"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA.format(name="TG_ARGV[0]" if has_trigger else "'edit_count'"), QUERIES, MUTATIONS)
    device = cluster.open_device("my_answers")
    for content in "abc":
        device.run_mutation("set_answer", question="first", content=content)
    wait_until(lambda: device.get_rejections() or device.get_status()["blocked_write"], "a verdict or a wait")
    require_promise(device.get_rejections(), f"the write's own violation blocks the queue: {device.get_status()['blocked_write']}")


run_reproducer(check)
