//! Runs the SQL of `simulation.toml` and `dispatcher.sql`, with JSON values as parameters and rows.

use std::collections::HashMap;

use anyhow::{Context, Result};
use bytes::BytesMut;
use muster_plan::JsonObject;
use serde_json::Value;
use tokio_postgres::types::{Format, IsNull, Kind, ToSql, Type, to_sql_checked};
use tokio_postgres::{Client, Statement};

/// A connection that prepares each SQL text once.
pub struct Connection {
    pub client: Client,
    statements: HashMap<String, (Statement, Vec<String>)>,
}

impl Connection {
    pub async fn open(database_url: &str) -> Result<Self> {
        let client = muster_postgres::connect(database_url).await?;
        Ok(Self { client, statements: HashMap::new() })
    }

    /// Runs one statement whose `:name` parameters `resolve` supplies. Returns its row count.
    pub async fn execute(
        &mut self,
        sql: &str,
        resolve: impl FnMut(&str) -> Result<Value>,
    ) -> Result<u64> {
        let (statement, parameters) = self.bind(sql, resolve).await?;
        Ok(self.client.execute_raw(&statement, &parameters).await?)
    }

    pub async fn query(
        &mut self,
        sql: &str,
        resolve: impl FnMut(&str) -> Result<Value>,
    ) -> Result<Vec<JsonObject>> {
        let select = sql.trim_end().trim_end_matches(';');
        let sql = format!("SELECT to_json(selected)::text FROM ({select}\n) AS selected");
        let (statement, parameters) = self.bind(&sql, resolve).await?;
        let parameters =
            Vec::from_iter(parameters.iter().map(|value| value as &(dyn ToSql + Sync)));
        let rows = self.client.query(&statement, &parameters).await?;
        rows.iter().map(|row| Ok(serde_json::from_str(row.get(0))?)).collect()
    }

    /// Returns the prepared statement and its parameters.
    pub async fn bind(
        &mut self,
        sql: &str,
        mut resolve: impl FnMut(&str) -> Result<Value>,
    ) -> Result<(Statement, Vec<TextParameter>)> {
        if !self.statements.contains_key(sql) {
            let rewritten = muster_catalog::rewrite_parameters(sql)?;
            let [text] = &rewritten.statements[..] else {
                anyhow::bail!("expected one statement in: {sql}");
            };
            let statement = self
                .client
                .prepare(text)
                .await
                .with_context(|| format!("cannot prepare: {text}"))?;
            self.statements.insert(sql.to_owned(), (statement, rewritten.parameter_names));
        }
        let (statement, names) = &self.statements[sql];
        let parameters = names.iter().map(|name| resolve(name).map(TextParameter));
        Ok((statement.clone(), parameters.collect::<Result<_>>()?))
    }
}

/// A value in text format, which PostgreSQL parses as the parameter's type.
#[derive(Debug)]
pub struct TextParameter(Value);

impl ToSql for TextParameter {
    fn to_sql(
        &self,
        parameter_type: &Type,
        output: &mut BytesMut,
    ) -> Result<IsNull, Box<dyn std::error::Error + Sync + Send>> {
        let text = match (&self.0, parameter_type.kind()) {
            (Value::Null, _) => return Ok(IsNull::Yes),
            (value, _) if [Type::JSON, Type::JSONB].contains(parameter_type) => value.to_string(),
            (Value::Array(items), Kind::Array(_)) => {
                let items = items.iter().map(|item| match item {
                    Value::Null => "NULL".to_owned(),
                    _ => {
                        format!("\"{}\"", to_text(item).replace('\\', "\\\\").replace('"', "\\\""))
                    }
                });
                format!("{{{}}}", Vec::from_iter(items).join(","))
            }
            (value, _) => to_text(value),
        };
        output.extend_from_slice(text.as_bytes());
        Ok(IsNull::No)
    }

    fn accepts(_: &Type) -> bool {
        true
    }

    fn encode_format(&self, _: &Type) -> Format {
        Format::Text
    }

    to_sql_checked!();
}

pub fn to_text(value: &Value) -> String {
    value.as_str().map_or_else(|| value.to_string(), str::to_owned)
}
