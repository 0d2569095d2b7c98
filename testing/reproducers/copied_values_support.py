"""Jobs that a pending insert copies, on a server that makes every insert wait and rejects 70 minutes."""

import offline_support
from offline_support import OWN_JOB

SCHEMA = offline_support.SCHEMA + """
ALTER TABLE jobs ADD CHECK (minutes <> 70);
CREATE FUNCTION delay_write() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RAISE 'wait' USING ERRCODE = '55P03'; END$$;
CREATE TRIGGER delay_write BEFORE INSERT ON jobs EXECUTE FUNCTION delay_write()"""
MY_JOBS = "SELECT id, minutes FROM jobs WHERE owner_id = :auth_owner_id {} ORDER BY id"
COPY_JOB = f"INSERT INTO jobs (id, owner_id, title, minutes) SELECT :new_id, :auth_owner_id, 'copy', minutes FROM jobs {OWN_JOB}"
