"""AT3, AT4: adding a `damaged` file that an accepted write names uploads it, also after signing out and in.

Control: the user does not sign out.
"""

import signal
from pathlib import Path

from clients_finds_support import add_file, add_photo, get_file_state, start_application
from harness import poll_until, require_promise, run_reproducer, wait_until


def check(cluster, has_trigger):
    start_application(cluster)
    device = cluster.open_device("my_photos")
    device.set_online(False)
    file_hash, content = add_photo(device, 1, size=600_000)
    device.stop(signal.SIGTERM)
    path = Path(f"{device.store_path}-attachments")
    data = bytearray(path.read_bytes())
    data[data.index(content[300_000:300_016])] ^= 1
    path.write_bytes(data)
    device.start()
    wait_until(lambda: get_file_state(device, file_hash) == "damaged", "the upload has found the damage")
    if has_trigger:
        device.send_request("sign_out")
        device.send_request("set_token", token=device.token)
    add_file(device, content)
    is_stored = poll_until(lambda: cluster.run_sql(f"SELECT muster.read_attachment('{file_hash}') IS NOT NULL") == "t", 30)
    require_promise(is_stored, f"30 s after its repair the server lacks the file, whose state is {get_file_state(device, file_hash)}")


run_reproducer(check)
