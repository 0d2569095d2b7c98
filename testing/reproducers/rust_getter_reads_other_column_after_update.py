"""After an application update changes a query's columns, a generated Rust getter returns its own column or an error.

Version 2 opens the store of version 1 offline, and deletes the first listed ticket by `id()`. A getter's error holds.
Control: version 2 reads the rows after they are current.
"""

from clients_support import build_rust_program
from harness import TICKET_SCHEMA, require_promise, run_command, run_reproducer

QUERY = "SELECT {} FROM tickets WHERE owner_id = :auth_owner_id ORDER BY id LIMIT 3"
SOURCE = """
mod generated;
use muster_client::{Client, Options, QueryStatus};

fn main() {
    let [_, store_path, url, token, mode] = <[String; 5]>::try_from(Vec::from_iter(std::env::args())).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let mut options = Options::new(store_path, vec![url], Some(token));
        options.catalog = Some(generated::load_catalog());
        options.is_online = mode != "delete_offline";
        let client = Client::open(options).await.unwrap();
        let mut tickets = client.subscribe_to(&generated::queries::FirstTickets {}).await.unwrap();
        if mode != "delete_offline" {
            tickets.wait_until(|result| result.status == QueryStatus::Current).await.unwrap();
        }
        let first_id = tickets.get_rows()[0].id();
        println!("{first_id:?}");
        if let (Ok(id), true) = (first_id, mode != "read") {
            client.run_mutation(&generated::mutations::DeleteTicket { id }).await.unwrap();
            client.set_online(true).await.unwrap();
            while client.get_status().await.unwrap().pending_write_count > 0 {
                tokio::time::sleep(std::time::Duration::from_millis(50)).await;
            }
        }
        client.close().await;
    });
}
"""


def check(cluster, has_trigger):
    schema = TICKET_SCHEMA + "ALTER TABLE tickets ADD site_id bigint NOT NULL DEFAULT 42;"
    node = cluster.start(schema, {"first_tickets": QUERY.format("id, site_id")})
    arguments = [cluster.directory / "store.db", node.url, cluster.create_token(1)]
    run_command(*build_rust_program(cluster, "version1", SOURCE), *arguments, "read")
    cluster.deploy_application(queries={"first_tickets": QUERY.format("title, id, site_id")})
    output = run_command(*build_rust_program(cluster, "version2", SOURCE), *arguments, "delete_offline" if has_trigger else "delete_online")
    deleted_ids = cluster.run_sql("SELECT generate_series(1, 60) EXCEPT SELECT id FROM tickets")
    require_promise(output == "Ok(1)" or output.startswith("Err("),
                    f"id() of ticket 1 returned {output}, which is its site_id, and the server deleted ticket {deleted_ids}")


run_reproducer(check)
