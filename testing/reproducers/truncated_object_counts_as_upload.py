"""An empty object, which a failed upload has left in the bucket, does not count as the device's file.

Control: the bucket has no such object.
"""

import base64
import http.server
import os
import threading

from harness import Node, find_free_port, require_promise, run_reproducer, wait_until

SCHEMA = "CREATE TABLE photos (id int PRIMARY KEY, owner_id int NOT NULL, hash text)"
QUERIES = {"photos": "SELECT id, hash FROM photos WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"add_photo": "INSERT INTO photos (id, owner_id, hash) VALUES (:id, :auth_owner_id, :hash)"}
CONTENT = bytes(range(256)) * 40


def start_object_store(cluster):
    """Returns the objects of an S3 mock on loopback by their paths. Nodes get its endpoint and explicit credentials."""
    objects, port = {}, find_free_port()

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            body = self.rfile.read(int(self.headers["Content-Length"] or 0))
            if self.command == "PUT":
                objects[self.path] = body
            content = b"<ListBucketResult></ListBucketResult>" if "?" in self.path else objects.get(self.path)
            self.send_response(404 if content is None else 200)
            self.send_header("Content-Length", str(0 if self.command == "PUT" else len(content or b"")))
            self.send_header("ETag", '"1"')
            self.send_header("Last-Modified", "Thu, 01 Jan 2026 00:00:00 GMT")
            self.end_headers()
            if self.command == "GET":
                self.wfile.write(content or b"")

        do_HEAD = do_PUT = do_GET

        def log_message(self, *_):
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    cluster.stack.callback(server.shutdown)
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        del os.environ[name]
    os.environ.update(AWS_ENDPOINT=f"http://127.0.0.1:{port}", AWS_ALLOW_HTTP="true", AWS_REGION="local",
                      AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test", NO_PROXY="127.0.0.1")
    return objects


def add_file(device):
    """Returns the hash of `CONTENT`."""
    return device.send_request("add_attachment", data=base64.b64encode(CONTENT).decode())["attachment"]["hash"]


def wait_until_stored(device, file_hash):
    wait_until(lambda: device.send_request("get_attachment_status", hash=file_hash)["attachment"]["state"] == "stored", "the file is stored")


def check(cluster, has_trigger):
    objects = start_object_store(cluster)
    cluster.access += "\nattachments: photos.hash"
    cluster.start_database(SCHEMA)
    cluster.deploy_application(QUERIES, MUTATIONS)
    node = Node(cluster, cluster.database.url, {})
    with open(node.directory / "muster.toml", "a") as file:
        file.write('[attachments]\nurl = "s3://bucket/muster"\n')
    cluster.nodes.append(node)
    node.start()
    device = cluster.open_device("photos")
    file_hash = add_file(device)
    path = "/bucket/muster/files/" + file_hash.removeprefix("blake3:")
    if has_trigger:
        objects[path] = b""
    device.run_mutation("add_photo", id=1, hash=file_hash)
    wait_until_stored(device, file_hash)
    is_released = bool(device.try_request("remove_attachment", hash=file_hash).get("ok"))
    require_promise(objects[path] == CONTENT,
                    f"the state was stored, and is_released is {is_released}, but the object has {len(objects[path])} of {len(CONTENT)} bytes")


run_reproducer(check)
