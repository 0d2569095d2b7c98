"""AT2, AT4, SD1: a token with another claim, such as a new session id, ends no download that waits, if the right remains.

Control: the new token has the same claims.
"""

from clients_finds_support import add_photo, get_file_state, start_application, wait_for_uploads
from harness import poll_until, require_promise, run_reproducer


def check(cluster, has_trigger):
    start_application(cluster)
    author = cluster.open_device()
    file_hash, _ = add_photo(author, 1)
    wait_for_uploads(author)
    token, next_token = (cluster.create_token(1, extra_claims=["--claim", f"sid={sid}"]) for sid in (1, 2 if has_trigger else 1))
    device = cluster.open_device("my_photos", token=token)
    device.set_online(False)
    device.send_request("set_token", token=next_token)
    device.send_request("download_attachment", hash=file_hash)
    assert get_file_state(device, file_hash) == "downloading"
    device.set_online(True)
    poll_until(lambda: get_file_state(device, file_hash) != "downloading", 30)
    state = get_file_state(device, file_hash)
    require_promise(state == "stored", f"the file is {state}, expected stored")


run_reproducer(check)
