"""Distinct lists of 20 MB, which together exceed the memory that a node has for transfers."""

from harness import Device

DEVICE_COUNT, ROW_COUNT = 12, 200
SCHEMA = f"""
CREATE TABLE manuals (id bigint PRIMARY KEY, owner_id int NOT NULL, body text NOT NULL);
INSERT INTO manuals
SELECT n, 1, (SELECT string_agg(encode(sha512((n || ' ' || part)::bytea), 'base64'), '') FROM generate_series(1, 1150) part)
FROM generate_series(1, {ROW_COUNT + DEVICE_COUNT + 1}) n;
"""
QUERIES = {"manuals": f"SELECT id, body FROM manuals WHERE owner_id = :auth_owner_id AND id > :start_id ORDER BY id LIMIT {ROW_COUNT}"}


class ProxiedDevice(Device):
    def __init__(self, cluster, proxy, subject):
        super().__init__(cluster, 1, cluster.create_token(1, subject))
        self.url = f"ws://127.0.0.1:{proxy.port}"
        self.start()

    def get_command(self):
        return ["muster", "device", "--store", self.store_path, "--url", self.url, "--token", self.token]
