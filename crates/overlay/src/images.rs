//! The stored form of the rows that a mutation read.

use muster_plan::{Name, QualifiedName, Value, decode_row, encode_row};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::tables::{Image, Presence, RowId, Tables, encode_key};
use crate::{MutationId, OverlayError};

const FORMAT_VERSION: u8 = 1;

/// The rows that a mutation read, as they were on the device when it was made.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MutationImages {
    pub(crate) decided_id: MutationId,
    pub(crate) rows: Vec<StoredImage>,
    /// Fingerprints of the lookups for which `rows` has every match.
    pub(crate) complete_lookups: Vec<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct StoredImage {
    table: QualifiedName,
    presence: Presence,
    #[serde(serialize_with = "serialize_row", deserialize_with = "deserialize_row")]
    key: Vec<Value>,
    columns: Vec<Name>,
    #[serde(serialize_with = "serialize_row", deserialize_with = "deserialize_row")]
    values: Vec<Value>,
}

impl MutationImages {
    /// The images of a mutation that read no row.
    pub fn create_empty(decided_id: MutationId) -> Self {
        Self { decided_id, ..Self::default() }
    }

    /// A versioned encoding for the store.
    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_extend(self, vec![FORMAT_VERSION]).expect("serializing to a Vec cannot fail")
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, OverlayError> {
        match bytes.split_first() {
            Some((&FORMAT_VERSION, body)) => {
                postcard::from_bytes(body).map_err(|error| error.to_string())
            }
            Some((version, _)) => {
                Err(format!("format version is {version}, expected {FORMAT_VERSION}"))
            }
            None => Err("the encoding is empty".to_owned()),
        }
        .map_err(OverlayError::MalformedImages)
    }

    /// The watermark when the mutation was made. While this mutation is in a query's overlay, the
    /// log needs every mutation after this id, to rebase the images if one of them is rejected.
    pub fn get_decided_id(&self) -> MutationId {
        self.decided_id
    }
}

impl StoredImage {
    pub fn new(tables: &Tables, id: &RowId, key: Vec<Value>, image: &Image) -> Self {
        let (columns, values) = image
            .iter_known()
            .map(|(column, value)| {
                (tables.get_column_name(id.table, column).clone(), value.clone())
            })
            .unzip();
        let table = tables.get_table_name(id.table).clone();
        Self { table, presence: image.presence, key, columns, values }
    }

    pub fn bind_image(&self, tables: &mut Tables) -> (RowId, Image) {
        let table = tables.intern_table(&self.table);
        let mut image = Image::new(self.presence);
        for (name, value) in self.columns.iter().zip(&self.values) {
            image.set_value(tables.intern_column(table, name), value.clone());
        }
        (RowId { table, key: encode_key(&self.key) }, image)
    }
}

fn serialize_row<S: Serializer>(values: &[Value], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(&encode_row(values))
}

fn deserialize_row<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Value>, D::Error> {
    decode_row(&Vec::<u8>::deserialize(deserializer)?).map_err(serde::de::Error::custom)
}
