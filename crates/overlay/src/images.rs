//! The stored form of the rows that a mutation read.

use muster_plan::{Name, QualifiedName, Value, decode_row, encode_row};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::tables::{Datum, Image, Presence, RowId, Tables, encode_key};
use crate::{MutationId, OverlayError};

const FORMAT_VERSION: u8 = 2;

/// The rows that a mutation read, as they were on the device when it was made.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MutationImages {
    pub(crate) decided_id: MutationId,
    pub(crate) rows: Vec<StoredImage>,
    pub(crate) complete_lookups: Vec<CompleteLookup>,
    /// The device's clock, from which `now()` is predicted.
    pub(crate) unix_ms: Option<u64>,
    /// They follow the other fields in the encoding, if there are any.
    #[serde(skip)]
    pub late_images: LateImages,
}

/// The rows that a statement has found after its mutation was made, each with the last verdict by then.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LateImages(pub(crate) Vec<(StoredImage, MutationId)>);

/// A lookup for which the images have every match of the membership with `ordinal`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct CompleteLookup {
    pub fingerprint: u64,
    pub ordinal: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct StoredImage {
    row: StoredRow,
    /// The `ordinal` of each value, and the sum of its `is_predicted` and `is_guess`. An earlier release
    /// has stored only the first, as the same byte.
    provenances: Vec<(u64, u8)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct StoredRow {
    table: QualifiedName,
    presence: Presence,
    #[serde(serialize_with = "serialize_row", deserialize_with = "deserialize_row")]
    key: Vec<Value>,
    columns: Vec<Name>,
    #[serde(serialize_with = "serialize_row", deserialize_with = "deserialize_row")]
    values: Vec<Value>,
}

/// Format 1 has no clock and no ordinals, so every membership counts as newer than its images.
fn decode_format_1(body: &[u8]) -> postcard::Result<MutationImages> {
    let (decided_id, rows, fingerprints): (_, Vec<StoredRow>, Vec<u64>) =
        postcard::from_bytes(body)?;
    let create_image =
        |row: StoredRow| StoredImage { provenances: vec![(0, 0); row.values.len()], row };
    let create_lookup = |fingerprint| CompleteLookup { fingerprint, ordinal: 0 };
    Ok(MutationImages {
        decided_id,
        rows: rows.into_iter().map(create_image).collect(),
        complete_lookups: fingerprints.into_iter().map(create_lookup).collect(),
        ..MutationImages::default()
    })
}

fn decode_format_2(body: &[u8]) -> postcard::Result<MutationImages> {
    match postcard::take_from_bytes(body)? {
        (images, []) => Ok(images),
        (images, rest) => Ok(MutationImages { late_images: postcard::from_bytes(rest)?, ..images }),
    }
}

impl MutationImages {
    /// The images of a mutation that read no row.
    pub fn create_empty(decided_id: MutationId) -> Self {
        Self { decided_id, ..Self::default() }
    }

    /// A versioned encoding for the store.
    pub fn to_bytes(&self) -> Vec<u8> {
        let bytes = match self.late_images.0.is_empty() {
            true => postcard::to_extend(self, vec![FORMAT_VERSION]),
            false => postcard::to_extend(&(self, &self.late_images), vec![FORMAT_VERSION]),
        };
        bytes.expect("serializing to a Vec cannot fail")
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, OverlayError> {
        match bytes.split_first() {
            Some((&FORMAT_VERSION, body)) => {
                decode_format_2(body).map_err(|error| error.to_string())
            }
            Some((1, body)) => decode_format_1(body).map_err(|error| error.to_string()),
            Some((version, _)) => {
                Err(format!("format version is {version}, expected at most {FORMAT_VERSION}"))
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

    /// Applies a stored [`crate::Overlay::revise_verdict`] of the mutation after `id`.
    pub fn limit_decided_id(&mut self, id: MutationId) {
        self.decided_id = self.decided_id.min(id);
    }

    /// The primary key, the known columns and their values of each row of a table that the device showed.
    pub fn iter_rows(
        &self,
        table: &QualifiedName,
    ) -> impl Iterator<Item = (&[Value], &[Name], &[Value])> {
        let rows = self.rows.iter().map(|image| &image.row);
        rows.filter(move |row| row.table == *table && row.presence == Presence::Present)
            .map(|row| (&row.key[..], &row.columns[..], &row.values[..]))
    }
}

impl StoredImage {
    pub fn new(tables: &Tables, id: &RowId, key: Vec<Value>, image: &Image) -> Self {
        let (columns, (values, provenances)) = image
            .iter_known()
            .map(|(column, datum)| {
                let name = tables.get_column_name(id.table, column).clone();
                (
                    name,
                    (
                        datum.value.clone(),
                        (datum.ordinal, u8::from(datum.is_predicted) + u8::from(datum.is_guess)),
                    ),
                )
            })
            .unzip();
        let table = tables.get_table_name(id.table).clone();
        Self {
            row: StoredRow { table, presence: image.presence, key, columns, values },
            provenances,
        }
    }

    pub fn bind_image(&self, tables: &mut Tables) -> (RowId, Image) {
        let row = &self.row;
        let table = tables.intern_table(&row.table);
        let mut image = Image::new(row.presence);
        for ((name, value), &(ordinal, flag_count)) in
            row.columns.iter().zip(&row.values).zip(&self.provenances)
        {
            image.set_datum(
                tables.intern_column(table, name),
                Datum {
                    value: value.clone(),
                    ordinal,
                    is_predicted: flag_count > 0,
                    is_guess: flag_count > 1,
                },
            );
        }
        (RowId { table, key: encode_key(&row.key) }, image)
    }
}

pub(crate) fn serialize_row<S: Serializer>(
    values: &[Value],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(&encode_row(values))
}

pub(crate) fn deserialize_row<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<Value>, D::Error> {
    decode_row(&Vec::<u8>::deserialize(deserializer)?).map_err(serde::de::Error::custom)
}
