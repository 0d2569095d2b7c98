"""Valid writes of different devices are rejected, because their triggers pass one transaction's time to a common parent's history.

Control: the trigger reads now() itself.
"""

from harness import require_promise, run_reproducer

DEVICE_COUNT, WRITE_COUNT = 6, 40
SCHEMA = """
CREATE TABLE tasks (id int PRIMARY KEY, job_id int NOT NULL, revision int NOT NULL, updated_at timestamptz DEFAULT now());
CREATE TABLE job_periods (job_id int, valid_from timestamptz, valid_to timestamptz, CHECK (valid_from < valid_to));
INSERT INTO tasks SELECT generate_series(0, 9), 1, 0;
CREATE FUNCTION set_updated_at() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.updated_at := now(); RETURN NEW; END';
CREATE TRIGGER set_updated_at BEFORE UPDATE ON tasks FOR EACH ROW EXECUTE FUNCTION set_updated_at();
CREATE FUNCTION start_period() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    UPDATE job_periods SET valid_to = {time} WHERE job_id = NEW.job_id AND valid_to IS NULL;
    INSERT INTO job_periods (job_id, valid_from) VALUES (NEW.job_id, {time});
    RETURN NULL;
END $$;
CREATE TRIGGER start_period AFTER UPDATE ON tasks FOR EACH ROW EXECUTE FUNCTION start_period();
"""


def check(cluster, has_trigger):
    cluster.start(SCHEMA.format(time="NEW.updated_at" if has_trigger else "now()"),
                  {"tasks": "-- access: public\nSELECT id, revision FROM tasks ORDER BY id"},
                  {"revise_task": "-- access: public\nUPDATE tasks SET revision = revision + 1 WHERE id = :id"})
    devices = [cluster.open_device("tasks") for _ in range(DEVICE_COUNT)]
    for index, device in enumerate(devices):
        device.set_online(False)
        for _ in range(WRITE_COUNT):
            device.run_mutation("revise_task", id=index)
    for device in devices:
        device.set_online(True)
    for device in devices:
        device.wait_until_settled()
    codes = [rejection["code"] for device in devices for rejection in device.get_rejections()]
    require_promise(not codes, f"{len(codes)} of {DEVICE_COUNT * WRITE_COUNT} valid writes were rejected: {set(codes)}")


run_reproducer(check)
