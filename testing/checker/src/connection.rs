//! Runs SQL that has `:name` parameters, and returns rows in the JSON forms that devices log.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::pin::pin;
use std::sync::Arc;

use futures_util::TryStreamExt;
use serde_json::Value;
use tokio_postgres::types::{Kind, Type};
use tokio_postgres::{Client, Statement};
use xxhash_rust::xxh3::xxh3_64;

use crate::application::number_parameters;
use crate::database::{JsonParameter, connect, format_scalar};
use crate::error::{CheckError, Result};
use crate::log::{self, JsonObject, ResultDigest, hash_row};

const CACHED_ROW_COUNT_MAX: usize = 200_000;

/// A row that PostgreSQL returned or a device showed.
pub(crate) struct Row {
    pub content: log::Row,
    /// Of the values.
    pub hash: u64,
    /// The hash of the key's values, or `hash` if the row has no key.
    pub key: u64,
}

pub(crate) type Rows = Arc<[Arc<Row>]>;

impl Row {
    pub fn new(content: log::Row, key_columns: Option<&[usize]>) -> Arc<Self> {
        let hash = hash_row(&content.values);
        let key_values = key_columns.and_then(|columns| {
            columns
                .iter()
                .map(|&i| content.values.get(i).map(format_scalar))
                .collect::<Option<Vec<_>>>()
        });
        Arc::new(Self { key: key_values.map_or(hash, |values| hash_key(&values)), hash, content })
    }
}

/// Hashes the text of a primary key's values.
pub(crate) fn hash_key(values: &[String]) -> u64 {
    xxh3_64(values.join("\0").as_bytes())
}

struct Prepared {
    /// Distinguishes this statement's rows in the cache.
    id: u64,
    statement: Statement,
    parameter_names: Vec<String>,
    column_types: Vec<Type>,
}

pub(crate) struct Connection {
    pub client: Client,
    /// By SQL text. A text is either always executed or always selected from.
    statements: HashMap<String, Arc<Prepared>>,
    /// By statement and the hash of their text: consecutive results share most rows.
    cached_rows: HashMap<(u64, u64), Arc<Row>>,
}

impl Connection {
    pub async fn open(url: &str, database_name: Option<&str>) -> Result<Self> {
        let client = connect(url, database_name).await?;
        Ok(Self { client, statements: HashMap::new(), cached_rows: HashMap::new() })
    }

    pub async fn prepare_statement(&mut self, sql: &str) -> Result<()> {
        self.prepare(sql, false).await.map(drop)
    }

    /// Returns the number of affected rows.
    pub async fn execute(&mut self, sql: &str, parameters: &JsonObject) -> Result<u64> {
        self.prepare_statement(sql).await?;
        self.execute_prepared(sql, parameters).await
    }

    /// Sends `sql`, which is prepared, when it is first polled. Several calls can be pipelined.
    pub async fn execute_prepared(&self, sql: &str, parameters: &JsonObject) -> Result<u64> {
        let prepared = &self.statements[sql];
        Ok(self.client.execute_raw(&prepared.statement, prepared.bind(parameters)?).await?)
    }

    pub async fn select_rows(
        &mut self,
        sql: &str,
        parameters: &JsonObject,
        key_columns: Option<&[usize]>,
    ) -> Result<Rows> {
        let prepared = self.prepare(sql, true).await?;
        let stream = self.client.query_raw(&prepared.statement, prepared.bind(parameters)?).await?;
        let (mut stream, mut rows) = (pin!(stream), Vec::new());
        if self.cached_rows.len() > CACHED_ROW_COUNT_MAX {
            self.cached_rows.clear();
        }
        while let Some(row) = stream.try_next().await? {
            let text: &str = row.get(0);
            let cache_key = (prepared.id, xxh3_64(text.as_bytes()));
            if let Entry::Vacant(entry) = self.cached_rows.entry(cache_key) {
                let content = log::Row { values: prepared.parse_row(text)?, ..Default::default() };
                entry.insert(Row::new(content, key_columns));
            }
            rows.push(self.cached_rows[&cache_key].clone());
        }
        Ok(rows.into())
    }

    /// Keeps 8 bytes per row, so that it suits the largest results.
    pub async fn select_digest(
        &mut self,
        sql: &str,
        parameters: &JsonObject,
    ) -> Result<ResultDigest> {
        let prepared = self.prepare(sql, true).await?;
        let stream = self.client.query_raw(&prepared.statement, prepared.bind(parameters)?).await?;
        let (mut stream, mut hashes) = (pin!(stream), Vec::new());
        while let Some(row) = stream.try_next().await? {
            hashes.push(hash_row(&prepared.parse_row(row.get(0))?));
        }
        Ok(ResultDigest::from_row_hashes(&hashes))
    }

    async fn prepare(&mut self, sql: &str, returns_rows: bool) -> Result<Arc<Prepared>> {
        if let Some(prepared) = self.statements.get(sql) {
            return Ok(prepared.clone());
        }
        let (text, parameter_names) =
            number_parameters(sql).map_err(|error| CheckError::Input(format!("{error}: {sql}")))?;
        let create_error =
            |error| CheckError::Input(format!("{}: {text}", CheckError::from(error)));
        let mut statement = self.client.prepare(&text).await.map_err(create_error)?;
        let column_types = Vec::from_iter(statement.columns().iter().map(|c| c.type_().clone()));
        if returns_rows {
            let wrapped = format_json_select(&text, &column_types);
            statement = self.client.prepare(&wrapped).await.map_err(create_error)?;
        }
        let id = self.statements.len() as u64;
        let prepared = Arc::new(Prepared { id, statement, parameter_names, column_types });
        self.statements.insert(sql.to_owned(), prepared.clone());
        Ok(prepared)
    }
}

/// Selects each row of `sql`, in its order, as the text of a JSON array.
fn format_json_select(sql: &str, column_types: &[Type]) -> String {
    let names = Vec::from_iter((0..column_types.len()).map(|index| format!("c{index}")));
    let values = names.iter().zip(column_types).map(|(name, column_type)| match *column_type {
        Type::NUMERIC => format!("to_json({name}::text)"),
        Type::NUMERIC_ARRAY => format!("to_json({name}::text[])"),
        _ => format!("to_json({name})"),
    });
    let (names, values) = (names.join(", "), Vec::from_iter(values).join(", "));
    format!("WITH checked ({names}) AS ({sql}) SELECT to_json(ARRAY[{values}])::text FROM checked")
}

impl Prepared {
    fn bind<'a>(&self, parameters: &'a JsonObject) -> Result<Vec<JsonParameter<'a>>> {
        let values = self.parameter_names.iter().map(|name| {
            let value = parameters.get(name).map(JsonParameter);
            value.ok_or_else(|| CheckError::Input(format!("the log has no value for :{name}")))
        });
        values.collect()
    }

    fn parse_row(&self, text: &str) -> Result<Vec<Value>> {
        let mut values: Vec<Value> = serde_json::from_str(text)
            .map_err(|error| CheckError::Input(format!("cannot parse the row {text}: {error}")))?;
        values.iter_mut().zip(&self.column_types).for_each(|(value, t)| convert_value(value, t));
        Ok(values)
    }
}

/// From PostgreSQL's JSON form to the SDK's.
fn convert_value(value: &mut Value, value_type: &Type) {
    match (value, value_type, value_type.kind()) {
        (Value::Array(elements), _, Kind::Array(element_type)) => {
            elements.iter_mut().for_each(|element| convert_value(element, element_type));
        }
        (value @ Value::Number(_), &Type::FLOAT4 | &Type::FLOAT8, _) => {
            *value = value.as_f64().into()
        }
        (Value::String(text), &Type::TIMESTAMPTZ, _) => *text = text.replace("+00:00", "Z"),
        (Value::String(text), &Type::TIMESTAMP, _) if !text.ends_with("infinity") => {
            text.insert(text.find(' ').unwrap_or(text.len()), 'Z');
        }
        _ => {}
    }
}
