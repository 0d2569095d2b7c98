"""A transaction-local setting of one user's mutation is not set in other users' mutations.

A function that only administrators may call sets app.is_admin with set_config(..., true), which a policy reads. Another
tenant updates hidden rows at the same time.
Control: the administrator's writes are decided before the other users push.
"""

from concurrent.futures import ThreadPoolExecutor

from access_support import start_device, try_deployment, wait_for_verdicts
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE ROLE authenticated;
CREATE TABLE notes (id int PRIMARY KEY, tenant_id int NOT NULL, body text NOT NULL, review_count int NOT NULL DEFAULT 0);
ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
CREATE POLICY writable ON notes TO authenticated
    USING (tenant_id = (current_setting('request.jwt.claims')::jsonb ->> 'tenant_id')::int
           OR current_setting('app.is_admin', true) = 'on');
GRANT SELECT, UPDATE ON notes TO authenticated;
INSERT INTO notes SELECT n, 1, 'text of tenant 1' FROM generate_series(1, 2000) n;
CREATE FUNCTION review_note(note_id int) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF current_setting('request.jwt.claims')::jsonb ->> 'role' IS DISTINCT FROM 'admin' THEN RAISE 'not an administrator'; END IF;
    PERFORM set_config('app.is_admin', 'on', true);
    UPDATE notes SET review_count = review_count + 1 WHERE id = note_id;
END $$;
"""
QUERIES = {"my_notes": "-- replaces policies: notes\nSELECT id, body FROM notes WHERE tenant_id = :auth_tenant_id ORDER BY id"}
MUTATIONS = {
    "review_note": "-- policies of: authenticated\nSELECT review_note(:id)",
    "edit_note": "-- policies of: authenticated\nUPDATE notes SET body = :body WHERE id = :id",
}
DEVICE_COUNT_PER_ROLE = 8
WRITE_COUNT_PER_DEVICE = 60


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    assert not try_deployment(cluster, QUERIES, MUTATIONS)
    cluster.start_node(has_proxy=False)
    devices = [start_device(cluster, f"{role}{index}", tenant_id=tenant_id, role=role)
               for role, tenant_id in (("admin", 1), ("member", 2)) for index in range(DEVICE_COUNT_PER_ROLE)]

    def write_notes(device_index):
        device = devices[device_index]
        for note_id in range(device_index * 100 + 1, device_index * 100 + 1 + WRITE_COUNT_PER_DEVICE):
            if device_index < DEVICE_COUNT_PER_ROLE:
                device.run_mutation("review_note", id=note_id)
            else:
                device.run_mutation("edit_note", id=note_id, body="written by tenant 2")
        wait_for_verdicts(device)

    indexes = range(len(devices))
    with ThreadPoolExecutor(len(devices)) as executor:
        for group in [indexes] if has_trigger else [indexes[:DEVICE_COUNT_PER_ROLE], indexes[DEVICE_COUNT_PER_ROLE:]]:
            list(executor.map(write_notes, group))
    write_count = DEVICE_COUNT_PER_ROLE * WRITE_COUNT_PER_DEVICE
    assert cluster.run_sql("SELECT sum(review_count) FROM notes") == str(write_count)
    row_count = cluster.run_sql("SELECT count(*) FROM notes WHERE body = 'written by tenant 2'")
    require_promise(row_count == "0", f"{row_count} of {write_count} writes of tenant 2 to notes of tenant 1 passed the policy")


run_reproducer(check)
