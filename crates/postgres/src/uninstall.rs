//! Removes Muster from a database.

use std::collections::BTreeSet;

use muster_plan::Catalog;

use crate::connection::Connector;
use crate::error::Error;
use crate::procedures::create_push_sql;
use crate::schema::{change_schema, create_migration_sql, has_empty_schema};
use crate::stream::{drop_standby_slot, drop_unused_slots};

const EMPTY_CATALOG: &[u8] =
    br#"{"format_version": 1, "id": [0, 0, 0, 0, 0, 0, 0, 0], "queries": [], "mutations": []}"#;

/// Removes the slots on every server of `url`, the publication, the event triggers and the `muster`
/// schema, with the record of which mutations were applied, and restores each table's replica identity.
/// Fails while a node is connected, or if an object of the application would go with the schema.
/// If a standby does not answer, it fails after removing the rest.
pub async fn uninstall(url: &str) -> Result<(), Error> {
    let connector = Connector::parse(url)?;
    let mut client = connector.find_primary().await?.connection.into_client();
    drop_unused_slots(&client).await?;
    let is_empty = has_empty_schema(&client).await?;
    change_schema(&mut client, |version| match version {
        0 if !is_empty => String::new(),
        _ => format!(
            "{}SET LOCAL muster.own_names = '{}';\n{}",
            if version == 0 { String::new() } else { create_migration_sql(version, "") },
            list_own_names().join(" "),
            include_str!("schema/uninstall.sql")
        ),
    })
    .await?;
    let mut result = Ok(());
    for endpoint in &connector.endpoints {
        let drop_slots = async {
            let connection = connector.open(endpoint).await?;
            drop_unused_slots(&connection.client).await?;
            drop_standby_slot(&connection.client).await
        };
        result = result.and(drop_slots.await.map_err(|error| {
            let (cause, fix) = match error {
                Error::Setting { problem, fix } => (problem, fix),
                _ => (error.to_string(), "run this command again when that server is up".into()),
            };
            let problem = format!("Muster is removed, except for its slots on {endpoint}: {cause}");
            Error::Setting { problem, fix }
        }));
    }
    result
}

/// Each name that Muster's SQL qualifies with its schema, or gives to a renamed object.
fn list_own_names() -> Vec<String> {
    let catalog = Catalog::from_json(EMPTY_CATALOG).expect("the empty catalog is valid");
    let sql = create_migration_sql(0, &create_push_sql(&catalog));
    let sql = sql.replace("RENAME TO ", "muster.");
    let names = sql.split("muster.").skip(1).filter_map(|rest| {
        rest.split(|character: char| !character.is_ascii_alphanumeric() && character != '_')
            .next()
            .map(str::to_owned)
    });
    Vec::from_iter(BTreeSet::from_iter(names))
}
