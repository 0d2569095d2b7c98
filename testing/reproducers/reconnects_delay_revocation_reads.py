"""A burst of connections does not keep a node from reading the revocations, without which it sends every device away.

The node records the claims of each connection. A trigger makes that take 50 ms, so that hundreds of connections stand
for a storm of thousands. It also notes the node's last registration, which follows each read of the revocations.

Control: only one device reconnects.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import require_promise, run_reproducer, wait_until

DEVICE_COUNT, RECONNECT_COUNT = 30, 10
# A round of the node has a pause of 0.5 s and up to six statements, each of which may wait for eight records.
ROUND_RECORD_COUNT_MAX = 80
TRIGGER_SQL = """
CREATE TABLE records (renewed_at timestamptz);
CREATE FUNCTION delay_record() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN PERFORM pg_sleep(0.05); INSERT INTO public.records SELECT renewed_at FROM muster.nodes; RETURN NULL; END $$;
CREATE TRIGGER delay_record AFTER INSERT ON muster.claim_sets FOR EACH STATEMENT EXECUTE FUNCTION delay_record();
"""


def reconnect_device(device):
    for _ in range(RECONNECT_COUNT):
        device.set_online(False)
        device.set_online(True)
        wait_until(lambda: device.get_status()["connection"] == "connected", "the device connects")


def check(cluster, has_trigger):
    cluster.start()
    devices = [cluster.open_device("next_tickets", token=cluster.create_token(1, f"user{index}")) for index in range(DEVICE_COUNT)]
    cluster.run_sql(TRIGGER_SQL)
    with ThreadPoolExecutor(DEVICE_COUNT) as executor:
        record_count = RECONNECT_COUNT * len(list(executor.map(reconnect_device, devices if has_trigger else devices[:1])))
    wait_until(lambda: int(cluster.run_sql("SELECT count(*) FROM records")) >= record_count, "all claims are recorded", 120)
    count = int(cluster.run_sql("SELECT count(*) FROM records GROUP BY renewed_at ORDER BY 1 DESC LIMIT 1"))
    detail = f"{count} records of claims came between two reads of the revocations"
    require_promise(count <= ROUND_RECORD_COUNT_MAX, detail)
    return detail


run_reproducer(check)
