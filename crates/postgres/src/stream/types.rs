//! Resolves the type OIDs of the stream's columns.

use std::sync::Arc;

use muster_plan::{EnumType, QualifiedName, Type};
use tokio_postgres::Client;

use crate::error::{Error, run_with_timeout};
use crate::pool::CONTROL_TIMEOUT;

const TYPE_SQL: &str = "
    SELECT typtype::text, typcategory::text, typbasetype, typtypmod, typelem,
           nspname::text, typname::text,
           ARRAY(SELECT enumlabel::text FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder)
    FROM pg_type AS t JOIN pg_namespace AS n ON n.oid = typnamespace WHERE t.oid = $1";

pub(super) enum Resolution {
    Supported(Type),
    Unsupported,
    /// The type was dropped, or the transaction that created it is not visible yet.
    Missing,
}

pub(super) async fn resolve_type(
    client: &Client,
    mut type_id: u32,
    mut modifier: i32,
) -> Result<Resolution, Error> {
    let mut is_array = false;
    let value_type = loop {
        if let Some(value_type) = Type::from_oid(type_id, modifier) {
            break value_type;
        }
        let query = async { client.query_opt(TYPE_SQL, &[&type_id]).await };
        let Some(row) = run_with_timeout("reading a type", CONTROL_TIMEOUT, query).await? else {
            return Ok(Resolution::Missing);
        };
        match (row.get("typtype"), row.get("typcategory")) {
            ("d", _) => (type_id, modifier) = (row.get("typbasetype"), row.get("typtypmod")),
            ("b", "A") if !is_array => (type_id, is_array) = (row.get("typelem"), true),
            ("e", _) => {
                break Type::Enum(Arc::new(EnumType {
                    name: QualifiedName::new(row.get("nspname"), row.get("typname")),
                    labels: row.get::<_, Vec<&str>>("array").into_iter().map(Into::into).collect(),
                }));
            }
            _ => return Ok(Resolution::Unsupported),
        }
    };
    Ok(match (is_array, value_type) {
        (true, Type::Array(_)) => Resolution::Unsupported,
        (true, element) => Resolution::Supported(Type::Array(Arc::new(element))),
        (false, value_type) => Resolution::Supported(value_type),
    })
}
