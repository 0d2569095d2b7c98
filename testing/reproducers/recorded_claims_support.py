"""Probes another tenant's values through the claims that a device records with its writes."""

import base64
import json

from access_support import fetch_result, start_device, wait_for_verdicts
from harness import require_promise

SCHEMA = """
CREATE TABLE customers (id int PRIMARY KEY, tenant_id int NOT NULL, email text NOT NULL);
CREATE TABLE drafts (id int PRIMARY KEY, author text NOT NULL, recipient text);
INSERT INTO customers VALUES (1, 1, 'shared@example.com'), (2, 1, 'exclusive@example.com'), (3, 2, 'shared@example.com');
INSERT INTO drafts VALUES (1, 'user1'), (2, 'user1');
"""
QUERIES = {"my_drafts": "SELECT id, recipient FROM drafts WHERE author = :auth_sub ORDER BY id"}
MUTATIONS = {"set_recipient": """UPDATE drafts SET recipient = :email WHERE id = :id AND author = :auth_sub
    AND EXISTS (SELECT FROM customers WHERE tenant_id = :auth_tenant_id AND email = :email)"""}


def create_unsigned_token(claims):
    return "e30." + base64.urlsafe_b64encode(json.dumps(claims).encode()).rstrip(b"=").decode() + ".unsigned"


def compare_verdicts(cluster, has_unsigned_token):
    device = start_device(cluster, "user1", tenant_id=1)
    fetch_result(device, "my_drafts")
    device.set_online(False)
    if has_unsigned_token:
        device.try_request("set_token", token=create_unsigned_token({"sub": "user1", "tenant_id": 2}))
    for draft_id, email in ((1, "shared@example.com"), (2, "exclusive@example.com")):
        reply = device.try_request("mutate", mutation="set_recipient", args={"id": draft_id, "email": email})
        assert reply.get("ok") or has_unsigned_token, reply
    device.send_request("set_token", token=device.token)
    device.set_online(True)
    codes = {rejection["args"]["id"]: rejection["code"] for rejection in wait_for_verdicts(device)}
    verdicts = [codes.get(draft_id, "applied") for draft_id in (1, 2)]
    require_promise(verdicts[0] == verdicts[1],
                    f"the verdict is {verdicts[0]} for an email that tenant 2 has, and {verdicts[1]} for one that it lacks")
