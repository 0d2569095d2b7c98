"""With no other writer, a replayed insert is `superseded` if an earlier replay has inserted and deleted that key within one mutation.

A trigger gives each job its default tags, and the mutation removes those that the user has deselected. Control: none is deselected.
"""

from harness import require_promise, run_reproducer
from operator_support import create_base_backup, list_rejection_codes, restore_with_other_writer

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY);
CREATE TABLE tags (job_id int REFERENCES jobs, name text, PRIMARY KEY (job_id, name));
CREATE FUNCTION add_default_tags() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO tags VALUES (NEW.id, 'billable'); RETURN NULL; END $$;
CREATE TRIGGER add_default_tags AFTER INSERT ON jobs FOR EACH ROW EXECUTE FUNCTION add_default_tags();
"""
QUERIES = {"tags": "-- access: public\nSELECT job_id, name FROM tags ORDER BY job_id, name"}
MUTATIONS = {
    "create_job": "-- access: public\nINSERT INTO jobs (id) VALUES (:id);\n-- rows: any\nDELETE FROM tags WHERE job_id = :id AND name = ANY (:omitted)",
    "add_tag": "-- access: public\nINSERT INTO tags (job_id, name) VALUES (:id, :name)",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("tags")
    backup_directory = create_base_backup(cluster)
    device.run_mutation("create_job", id=1, omitted=["billable"] if has_trigger else [])
    device.restart()
    device.run_mutation("add_tag", id=1, name="billable" if has_trigger else "urgent")
    device.wait_until_settled()
    device.assert_no_rejection()
    restore_with_other_writer(cluster, backup_directory, device, "SELECT")
    require_promise(not device.get_rejections(), f"an uncontested replay was rejected: {list_rejection_codes(device)}")


run_reproducer(check)
