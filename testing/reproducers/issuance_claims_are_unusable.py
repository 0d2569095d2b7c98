"""A definition that reads :auth_iat is refused at deployment, or works on a device.

Control: the query reads the same value from a claim named issued_at.
"""

import time

from access_support import fetch_result, start_device, try_deployment
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE accounts (id int PRIMARY KEY, subject text NOT NULL, password_changed_at_s bigint NOT NULL);
INSERT INTO accounts VALUES (1, 'user1', 1000);
"""


def check(cluster, has_trigger):
    claim = "iat" if has_trigger else "issued_at"
    cluster.start_database(SCHEMA)
    sql = f"SELECT id FROM accounts WHERE subject = :auth_sub AND password_changed_at_s < :auth_{claim}"
    if refusal := try_deployment(cluster, {"my_account": sql}, {}):
        assert has_trigger, refusal
        return "(refused at deployment)"
    cluster.start_node()
    device = start_device(cluster, "user1", **{claim: int(time.time())})
    reply = device.try_request("subscribe", query="my_account", args={})
    require_promise(reply.get("ok"), f"the token has the claim {claim}, and subscribe fails: {reply.get('error')}")
    result = fetch_result(device, "my_account")
    require_promise(result["rows"] == [{"id": 1}], f"the result is {result}")


run_reproducer(check)
