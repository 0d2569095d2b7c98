"""A generated getter still reads an enum column after a migration has replaced its type by one with another name.

The query is adapted, and has the same labels. Control: the new type gets the name of the old one.
"""

from clients_support import build_rust_program
from harness import require_promise, run_command, run_reproducer
from offline_support import MUTATIONS, SCHEMA

QUERIES = {"my_jobs": "SELECT id, status FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"}
MIGRATION = """
CREATE TYPE job_state AS ENUM ('closed', 'started', 'assigned');
ALTER TABLE jobs ALTER status DROP DEFAULT, ALTER status TYPE job_state USING status::text::job_state;
DROP TYPE job_status;
"""
SOURCE = """
mod generated;
use muster_client::{Client, Options, QueryStatus};

fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    let mut options = Options::new(&arguments[1], vec![arguments[2].clone()], Some(arguments[3].clone()));
    options.catalog = Some(generated::load_catalog());
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::open(options).await.unwrap();
        let mut jobs = client.subscribe_to(&generated::queries::MyJobs {}).await.unwrap();
        jobs.wait_until(|result| result.status == QueryStatus::Current).await.unwrap();
        println!("{:?}", jobs.get_rows()[0].status());
    })
}
"""


def check(cluster, has_trigger):
    node = cluster.start(SCHEMA, QUERIES, MUTATIONS)
    command = build_rust_program(cluster, "installed", SOURCE)
    cluster.run_sql(f"BEGIN; {MIGRATION} {'' if has_trigger else 'ALTER TYPE job_state RENAME TO job_status;'} COMMIT")
    status = run_command("timeout", 40, *command, cluster.directory / "store", node.url, cluster.create_token(1))
    require_promise(status == "Ok(Assigned)", f"the getter of a current row returns {status}; expected Ok(Assigned)")


run_reproducer(check)
