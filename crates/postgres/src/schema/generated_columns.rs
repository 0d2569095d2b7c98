//! Whether the expression that a plan has in place of a generated column gives the stored values.

use muster_catalog::{PRINT_SETTINGS_SQL, normalize_expression};
use muster_plan::{Expr, GeneratedColumn, QualifiedName, QueryPlan, SqlCall, Type};
use tokio_postgres::Client;
use tokio_postgres::types::Json;

use super::facts::TypeDescription;
use crate::error::Error;

const COLUMN_SQL: &str = "
    SELECT pg_get_expr(adbin, adrelid), muster.describe_type(atttypid, atttypmod),
           muster.get_generation_version(attrelid, attname) IS DISTINCT FROM generation_versions ->> attname
    FROM {settings}, pg_attribute JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum), muster.tables
    WHERE attrelid = to_regclass(format('%I.%I', schema_name, table_name))
      AND (schema_name, table_name) = ($1, $2) AND attname = $3 AND attgenerated <> ''";
/// A scan continues in the same transaction, and its conditions can print floats and bytes.
const RESET_SQL: &str = "
    SELECT set_config(name, reset_val, true) FROM pg_settings WHERE name IN ('extra_float_digits', 'bytea_output')";

/// Fails if a generated column of source `index` can differ from the expression that `plan` has in
/// its place. A change of the column or of a function reloads the table's views, and so leads here.
pub(crate) async fn check_generated_columns(
    client: &Client,
    plan: &QueryPlan,
    index: usize,
) -> Result<(), Error> {
    let table = &plan.sources[index].table.name;
    for column in plan.generated_columns.iter().filter(|column| column.source == index) {
        let change = find_change(client, table, column).await?;
        client.batch_execute(RESET_SQL).await?;
        if let Some(change) = change {
            let problem =
                format!("the generated column {} {change}; run muster deploy", column.name);
            return Err(Error::UnsupportedTable { table: table.to_string(), problem });
        }
    }
    Ok(())
}

async fn find_change(
    client: &Client,
    table: &QualifiedName,
    column: &GeneratedColumn,
) -> Result<Option<&'static str>, Error> {
    let row = client
        .query_opt(
            &COLUMN_SQL.replace("{settings}", PRINT_SETTINGS_SQL),
            &[&&*table.schema, &&*table.name, &&*column.name],
        )
        .await?;
    let Some(row) = row else { return Ok(Some("has changed")) };
    let (definition, Json(description)): (&str, Json<TypeDescription>) =
        (row.get(0), row.try_get(1)?);
    if definition != column.definition
        && normalize_expression(client, table, definition).await?
            != normalize_expression(client, table, &column.definition).await?
    {
        return Ok(Some("has changed"));
    }
    if row.get(2) {
        return Ok(Some("calls a function that has been redefined"));
    }
    Ok(lacks_modifier_cast(&column.expr, &description)
        .then_some("has a precision or length that the query lacks"))
}

/// Whether the column rounds or pads its values, and `expr` does not.
fn lacks_modifier_cast(expr: &Expr, description: &TypeDescription) -> bool {
    let is_delegated_cast =
        |expr: &Expr| matches!(expr, Expr::Sql(call) if &*call.name == SqlCall::CAST);
    match description.to_type().get_scalar_type() {
        Type::Time | Type::Timestamp | Type::TimestampTz | Type::Interval => {
            description.has_modifier() && !expr.contains(is_delegated_cast)
        }
        Type::Char(1..) => {
            expr.contains(is_delegated_cast)
                && !expr.contains(|character| matches!(character, Expr::Cast { to, .. } if matches!(to.get_scalar_type(), Type::Char(1..))))
        }
        _ => false,
    }
}
