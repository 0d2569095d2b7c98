//! Reads rows from PostgreSQL, and binds the tests' arguments.

use muster_plan::*;
use tokio_postgres::Client;
use tokio_postgres::types::{FromSql, Type as PostgresType};

pub type Rows = Vec<Vec<Value>>;

struct RawValue<'a>(&'a [u8]);

impl<'a> FromSql<'a> for RawValue<'a> {
    fn from_sql(
        _: &PostgresType,
        bytes: &'a [u8],
    ) -> Result<Self, Box<dyn std::error::Error + Send + Sync>> {
        Ok(Self(bytes))
    }

    fn accepts(_: &PostgresType) -> bool {
        true
    }
}

pub async fn fetch_rows(
    client: &Client,
    sql: &str,
    types: &[Type],
) -> Result<Rows, tokio_postgres::Error> {
    let decode_row = |row: &tokio_postgres::Row| {
        assert_eq!(row.len(), types.len(), "{sql}");
        let decode = |(index, value_type)| match row.get(index) {
            Some(RawValue(bytes)) => Value::from_postgres_binary(value_type, bytes).expect(sql),
            None => Value::Null,
        };
        types.iter().enumerate().map(decode).collect()
    };
    Ok(client.query(sql, &[]).await?.iter().map(decode_row).collect())
}

pub async fn fetch_table(client: &Client, table: &Table) -> Rows {
    let names: Vec<_> = table.columns.iter().map(|column| quote_identifier(&column.name)).collect();
    let types: Vec<_> = table.columns.iter().map(|column| column.value_type.clone()).collect();
    let sql = format!("SELECT {} FROM {}", names.join(", "), table.name.to_sql());
    fetch_rows(client, &sql, &types).await.unwrap()
}

/// Gives each parameter its value from `arguments`, and writes the values into `sql`.
pub fn bind_arguments(
    parameters: &[Parameter],
    arguments: &[(&str, &str)],
    sql: &str,
) -> (Vec<Value>, String) {
    let (mut values, mut sql) = (Vec::new(), sql.to_owned());
    for Parameter { name, value_type, .. } in parameters {
        let text = arguments.iter().find(|(candidate, _)| *candidate == &**name).expect(name).1;
        values.push(Value::parse(value_type, text).unwrap());
        let constant = format!("CAST({} AS {})", quote_literal(text), value_type.to_sql());
        sql = sql.replace(&format!(":{name}"), &constant);
    }
    (values, sql)
}
