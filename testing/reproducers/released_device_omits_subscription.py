"""A device with the SDK of 0.3.0 gets a list whose first update has arrived on an earlier connection than its checkpoint.

That SDK omits such a list from its next `Hello`. Control: the connection continues after the update.
"""

import socket
import threading
from collections.abc import Iterator
from contextlib import suppress
from io import BytesIO
from queue import Queue

from database_support import require_settled
from harness import Cluster, run_reproducer, wait_until
from release_support import LastReleaseDevice

# The 200 kB of `manuals` do not fit into a checkpoint, even when compressed.
SCHEMA = """
CREATE TABLE manuals (id int PRIMARY KEY, owner_id int NOT NULL, body text NOT NULL);
INSERT INTO manuals
SELECT n, 1, (SELECT string_agg(md5(n || ' ' || part), '') FROM generate_series(1, 128) part) FROM generate_series(1, 50) n;
"""
QUERIES = {
    "manuals": "SELECT id, body FROM manuals WHERE owner_id = :auth_owner_id ORDER BY id",
    "first_manuals": "SELECT id FROM manuals WHERE owner_id = :auth_owner_id AND id < 3 ORDER BY id",
}
# The protocol version 2, no compression, and the index of `ServerMessage::Piece`.
PIECE_PREFIX = bytes([2, 0, 0, 13])


def read_varint(reader: BytesIO) -> int:
    [byte] = reader.read(1)
    return byte if byte < 128 else byte - 128 + (read_varint(reader) << 7)


def is_last_piece_of_update(frame: bytes) -> bool:
    """The device uploads no piece, so no acknowledgement precedes a piece in `frame`."""
    if not frame.startswith(PIECE_PREFIX):
        return False
    reader = BytesIO(frame[len(PIECE_PREFIX) + 8:])
    transfer_size, offset, has_subscription_id = (read_varint(reader) for _ in range(3))
    if not has_subscription_id:
        return False
    _subscription_id, piece_size = read_varint(reader), read_varint(reader)
    return offset + piece_size == transfer_size


def iter_websocket_messages(chunks: Queue) -> Iterator[tuple[bytes, bytes]]:
    """Yields the bytes and the payload of each message of a server, after its HTTP response."""
    data, message, payload, is_upgraded = b"", b"", b"", False
    for _, chunk in iter(chunks.get, None):
        data += chunk
        if not is_upgraded and b"\r\n\r\n" in data:
            response, data = data.split(b"\r\n\r\n", 1)
            is_upgraded = True
            yield response + b"\r\n\r\n", b""
        while is_upgraded and len(data) >= 2:
            header_size = {126: 4, 127: 10}.get(data[1], 2)
            end = header_size + (data[1] if header_size == 2 else int.from_bytes(data[2:header_size]))
            if len(data) < end:
                break
            is_final_fragment = data[0] >= 128
            message, payload, data = message + data[:end], payload + data[header_size:end], data[end:]
            if is_final_fragment:
                yield message, payload
                message = payload = b""


def check(cluster: Cluster, has_trigger: bool) -> None:
    def write_downstream(client: socket.socket, chunks: Queue, _has_faults: bool) -> None:
        with suppress(OSError):
            for data, frame in iter_websocket_messages(chunks):
                client.sendall(data)
                if is_last_piece_of_update(frame) and not has_update.is_set():
                    has_update.set()
                    if has_trigger:
                        break
            # A reset could discard the bytes that the device has not read.
            client.shutdown(socket.SHUT_WR)

    has_update = threading.Event()
    proxy = cluster.start(SCHEMA, QUERIES, {}).proxy
    proxy.write_downstream = write_downstream
    device = LastReleaseDevice(cluster, 1, cluster.create_token(1), ["--catalog", cluster.export_catalog()])
    device.start()
    device.subscribe("manuals")
    wait_until(has_update.is_set, "the last piece of the update has been forwarded")
    device.subscribe("first_manuals")
    device.wait_until_settled("first_manuals")
    require_settled(device)

    # This `Hello` has one digest for both lists.
    proxy.cut_connections()
    cluster.run_sql("DELETE FROM manuals WHERE id IN (1, 40)")
    require_settled(device)


run_reproducer(check)
