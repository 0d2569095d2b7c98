"""`SET quantity = quantity - :count WHERE quantity >= :count` is applied after a rejected write of its row, also if the column has a CHECK.

Control: the column has no CHECK.
"""

from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE jobs (id bigint PRIMARY KEY);
CREATE TABLE stock (id bigint PRIMARY KEY, owner_id int NOT NULL, quantity int NOT NULL {});
CREATE TABLE usages (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), owner_id int NOT NULL, job_id bigint NOT NULL REFERENCES jobs);
INSERT INTO jobs VALUES (1), (2);
INSERT INTO stock VALUES (1, 1, 50);
"""
QUERIES = {"all_stock": "SELECT id, quantity FROM stock WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"log_part": """-- unrestricted: usages.job_id
UPDATE stock SET quantity = quantity - :count WHERE id = :id AND owner_id = :auth_owner_id AND quantity >= :count;
INSERT INTO usages (owner_id, job_id) VALUES (:auth_owner_id, :job_id)"""}


def check(cluster, has_trigger):
    cluster.start(SCHEMA.format("CHECK (quantity >= 0)" if has_trigger else ""), QUERIES, MUTATIONS)
    device = cluster.open_device("all_stock")
    device.set_online(False)
    for job_id in (1, 2):
        device.run_mutation("log_part", id=1, count=2, job_id=job_id)
    cluster.run_sql("DELETE FROM jobs WHERE id = 1; UPDATE stock SET quantity = quantity + 10")
    device.set_online(True)
    device.wait_until_settled()
    codes = [rejection["code"] for rejection in device.get_rejections()]
    require_promise(codes == ["23503"], f"the rejections are {codes}; expected only 23503 for the first write")


run_reproducer(check)
