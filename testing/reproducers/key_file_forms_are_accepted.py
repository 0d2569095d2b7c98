"""A node verifies tokens with a `jwks_file` as Windows saves it, and with keys as some issuers publish them.

Control: each file has the original key and encoding.
"""

import json

from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, BrokenPromise, Node, run_reproducer, templates

# By name: the file's encoding, and the change of the key.
FORMS = {
    "a byte order mark": ("utf-8-sig", dict),
    "UTF-16": ("utf-16", dict),
    "padded base64": ("utf-8", lambda key: key | {"x": key["x"].replace("-", "+").replace("_", "/") + "="}),
    "the algorithm Ed25519": ("utf-8", lambda key: key | {"alg": "Ed25519"}),
    "no kid": ("utf-8", lambda key: {name: value for name, value in key.items() if name != "kid"}),
}


def check(cluster, has_trigger):
    cluster.start_database(TICKET_SCHEMA)
    cluster.deploy_application(TICKET_QUERIES, TICKET_MUTATIONS)
    node = Node(cluster, cluster.database.url, {})
    original_path, saved_path = templates["keys"] / "credentials/jwks.json", node.directory / "jwks.json"
    config_path = node.directory / "muster.toml"
    config_path.write_text(config_path.read_text().replace(str(original_path), str(saved_path)))
    cluster.nodes.append(node)
    for name, (encoding, change_key) in FORMS.items() if has_trigger else [("no change", ("utf-8", dict))]:
        keys = [change_key(key) for key in json.loads(original_path.read_text())["keys"]]
        saved_path.write_bytes(json.dumps({"keys": keys}, indent=2).replace("\n", "\r\n").encode(encoding))
        try:
            node.start()
            cluster.open_device("next_tickets")
        except AssertionError as error:
            raise BrokenPromise(f"with {name}: {error}") from None
        node.stop()


run_reproducer(check)
