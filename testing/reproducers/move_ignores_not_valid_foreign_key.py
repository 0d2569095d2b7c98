"""A move fails if a row refers to another key's row by a foreign key that is NOT VALID.

Control: the foreign key is validated.
"""

from harness import require_promise, run_reproducer
from shards_finds_support import JOB_SCHEMA, start_two_shards, try_shard_command


def check(cluster, has_trigger):
    schema = JOB_SCHEMA + f"""CREATE TABLE sites (id int PRIMARY KEY, region_id int NOT NULL, name text); ALTER TABLE jobs ADD site_id int;
        ALTER TABLE jobs ADD FOREIGN KEY (site_id) REFERENCES sites {'NOT VALID' if has_trigger else ''}"""
    shard_set, source, target = start_two_shards(cluster, schema, 'key = { jobs = "region_id", sites = "region_id" }')
    source.run_sql("INSERT INTO sites VALUES (7, 2, 'site of key 2'); INSERT INTO jobs VALUES (1, 1, 'job', 7)")
    target.run_sql("INSERT INTO sites VALUES (7, 3, 'site of key 3')")
    result = try_shard_command(shard_set, "move", 1, 1)
    name = target.run_sql("SELECT name FROM jobs JOIN sites ON sites.id = site_id WHERE jobs.id = 1")
    require_promise(result.returncode != 0, f"the move has succeeded, and the job that referred to 'site of key 2' now refers to {name!r}")


run_reproducer(check)
