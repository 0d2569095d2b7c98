"""An S3 server on loopback with injectable faults, and nodes that keep their set snapshots in it."""

import hashlib
import http.server
import os
import re
import threading
import urllib.parse
from contextlib import suppress

from harness import Node, find_free_port


class ObjectStore:
    """`find_fault(method, key)` may delay a request, and returns an HTTP status to fail it with, or None."""

    def __init__(self, cluster):
        self.cluster, self.objects, self.find_fault = cluster, {}, lambda method, key: None
        port, store = find_free_port(), self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_GET(self):
                status, body = store.handle_request(self.command, self.path, self.rfile.read(int(self.headers["Content-Length"] or 0)))
                self.send_response(status)
                self.send_header("Content-Length", str(len(body)))
                self.send_header("ETag", f'"{hashlib.sha256(body).hexdigest()}"')
                self.send_header("Last-Modified", "Thu, 01 Jan 2026 00:00:00 GMT")
                self.end_headers()
                self.wfile.write(body)

            do_PUT = do_POST = do_DELETE = do_GET

            def handle(self):
                with suppress(OSError):
                    super().handle()

            def log_message(self, *_):
                pass

        server = http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        cluster.stack.callback(server.shutdown)
        for name in [own for own in os.environ if own.startswith("AWS_")]:
            del os.environ[name]
        # With explicit keys, a node contacts nothing but the endpoint.
        os.environ.update(AWS_ENDPOINT=f"http://127.0.0.1:{port}", AWS_ALLOW_HTTP="true", AWS_REGION="local",
                          AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test", NO_PROXY="127.0.0.1")

    def handle_request(self, method, path, body):
        url = urllib.parse.urlsplit(path)
        key = url.path.removeprefix("/bucket").lstrip("/")
        if status := self.find_fault(method, key):
            return status, b""
        if method == "PUT":
            self.objects[key] = body
            return 200, b""
        if method != "GET":
            keys = re.findall("<Key>(.*?)</Key>", body.decode()) or [key]
            for deleted_key in keys:
                self.objects.pop(deleted_key, None)
            return 200, ("<DeleteResult>" + "".join(f"<Deleted><Key>{own}</Key></Deleted>" for own in keys) + "</DeleteResult>").encode()
        if key:
            return (200, self.objects[key]) if key in self.objects else (404, b"")
        prefix = urllib.parse.parse_qs(url.query).get("prefix", [""])[0]
        entries = (f"<Contents><Key>{own}</Key><Size>{len(content)}</Size><LastModified>2026-01-01T00:00:00Z</LastModified></Contents>"
                   for own, content in sorted(self.objects.items()) if own.startswith(prefix))
        return 200, f"<ListBucketResult>{''.join(entries)}</ListBucketResult>".encode()

    def start_node(self, **limits):
        node = Node(self.cluster, self.cluster.database.url, limits)
        with open(node.directory / "muster.toml", "a") as file:
            file.write('[set_snapshots]\nurl = "s3://bucket/muster"\n')
        self.cluster.nodes.append(node)
        node.start()
        return node
