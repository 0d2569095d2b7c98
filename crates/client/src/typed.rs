//! What the Rust output of `muster generate` is written in.
//!
//! ```
//! # mod app { include!(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/generated/notes.rs")); }
//! async fn complete(client: &muster_client::Client, task_id: String) {
//!     let mutation = app::mutations::CompleteTask { task_id, reading: None, occurred_at: None };
//!     client.run_mutation(&mutation).await.unwrap();
//! }
//! ```
//!
//! An argument of the wrong type does not compile:
//!
//! ```compile_fail,E0308
//! # mod app { include!(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/generated/notes.rs")); }
//! app::mutations::CompleteTask { task_id: 7, reading: None, occurred_at: None };
//! ```
//!
//! Nor does a wrong name:
//!
//! ```compile_fail,E0422
//! # mod app { include!(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/generated/notes.rs")); }
//! app::queries::MyRecentNote {};
//! ```

use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;

pub use serde;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
pub use serde_json::Value as Json;

pub use crate::AttachmentHash;
use crate::{Client, Error, MutationId, QueryResult, Row, Subscription, Value};

/// A query's arguments.
pub trait Query: Serialize {
    const NAME: &'static str;
    type Row;
    const WRAP_ROW: fn(RowView) -> Self::Row;
}

/// A mutation's arguments.
pub trait Mutation: Serialize {
    const NAME: &'static str;
}

pub type Column<T> = Result<T, ColumnError>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ColumnError {
    /// A pending write leaves the value to the server, or the row is from a version of the query
    /// that has no column of this name and type.
    #[error("the value is not known until the server confirms the row")]
    Unknown,
    /// An enum label that was added later, or a NULL element of an array.
    #[error("the value does not fit the generated type: {0}")]
    Type(String),
}

#[derive(Clone, Debug)]
pub struct RowView {
    pub row: Arc<Row>,
    result: Arc<QueryResult>,
}

impl RowView {
    /// `family` is the [`muster_plan::Type::get_family_name`] of the column in the generated code.
    pub fn get_column<T: DeserializeOwned>(&self, name: &str, family: &str) -> Column<T> {
        let mut columns = self.result.columns.iter().zip(self.row.get_values());
        match columns.find(|((candidate, value_type), _)| {
            **candidate == *name && value_type.get_family_name() == family
        }) {
            None | Some((_, Value::Unknown)) => Err(ColumnError::Unknown),
            Some(((_, value_type), value)) => serde_json::from_value(value.to_json(value_type))
                .map_err(|error| ColumnError::Type(error.to_string())),
        }
    }
}

/// A `real` or `double precision`. JSON has no number for NaN and the infinities, so a plain `f64`
/// would turn them into NULL.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub struct Float(pub f64);

impl Serialize for Float {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Value::Float(self.0).to_json(&muster_plan::Type::Float8).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Float {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match Value::from_json(&muster_plan::Type::Float8, &Json::deserialize(deserializer)?) {
            Ok(Value::Float(value)) => Ok(Self(value)),
            _ => Err(serde::de::Error::custom("expected a floating-point number")),
        }
    }
}

/// An argument of type `json` or `jsonb`. `Json::Null` is the document `null`, and `None` SQL NULL.
pub trait Document {
    fn to_argument(&self) -> Json;
}

impl Document for Json {
    fn to_argument(&self) -> Json {
        if self.is_null() { muster_plan::create_raw_json("null") } else { self.clone() }
    }
}

impl<T: Document> Document for Option<T> {
    fn to_argument(&self) -> Json {
        self.as_ref().map_or(Json::Null, T::to_argument)
    }
}

impl<T: Document> Document for Vec<T> {
    fn to_argument(&self) -> Json {
        self.iter().map(T::to_argument).collect()
    }
}

pub fn serialize_document<S: Serializer>(
    document: &impl Document,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    document.to_argument().serialize(serializer)
}

/// A [`Subscription`] whose rows have a generated type.
pub struct TypedSubscription<Q>(Subscription, PhantomData<fn() -> Q>);

impl<Q: Query> TypedSubscription<Q> {
    pub fn get_rows(&self) -> Vec<Q::Row> {
        let result = self.get_result();
        let views =
            result.rows.iter().map(|row| RowView { row: row.clone(), result: result.clone() });
        views.map(Q::WRAP_ROW).collect()
    }
}

impl<Q> Deref for TypedSubscription<Q> {
    type Target = Subscription;

    fn deref(&self) -> &Subscription {
        &self.0
    }
}

impl<Q> DerefMut for TypedSubscription<Q> {
    fn deref_mut(&mut self) -> &mut Subscription {
        &mut self.0
    }
}

impl Client {
    /// [`Client::subscribe`] with a generated query.
    pub async fn subscribe_to<Q: Query>(&self, query: &Q) -> Result<TypedSubscription<Q>, Error> {
        let subscription = self.subscribe(Q::NAME, serde_json::json!(query)).await?;
        Ok(TypedSubscription(subscription, PhantomData))
    }

    /// [`Client::preload_query`] with a generated query.
    pub async fn preload<Q: Query>(&self, query: &Q) -> Result<crate::Preload, Error> {
        self.preload_query(Q::NAME, serde_json::json!(query)).await
    }

    /// [`Client::mutate`] with a generated mutation.
    pub async fn run_mutation<M: Mutation>(&self, mutation: &M) -> Result<MutationId, Error> {
        self.mutate(M::NAME, serde_json::json!(mutation)).await
    }
}
