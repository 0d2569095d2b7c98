//! The PostgreSQL server that the differential tests share.

use std::error::Error;
use std::sync::LazyLock;

use muster_cluster::TestDatabase;
use muster_plan::{Collation, ColumnRef, QualifiedName, SqlNames, Type, Value, quote_literal};
use postgres::types::FromSql;
use postgres::{Client, Config, NoTls, Row};

use crate::literals::{LABELS, create_enum_type};

static DATABASE: LazyLock<TestDatabase> = LazyLock::new(|| {
    let database = TestDatabase::start_with_settings(&[("timezone", "UTC")]);
    database.run_sql(
        "CREATE DATABASE bytewise TEMPLATE template0 ENCODING UTF8 LOCALE_PROVIDER libc LOCALE 'C'",
    );
    let labels = LABELS.map(quote_literal).join(", ");
    let mut client = open_client(&database);
    client.batch_execute(&format!("CREATE TYPE size AS ENUM ({labels})")).unwrap();
    for locale in LOCALES {
        let sql = format!("CREATE COLLATION \"{locale}\" (provider = icu, locale = '{locale}')");
        client.batch_execute(&sql).unwrap();
    }
    database
});

pub const LOCALES: [&str; 8] =
    ["und", "en", "sv", "es", "fr-CA", "de-u-co-phonebk", "en-u-kn-true", "en-u-kf-upper"];

fn open_client(database: &TestDatabase) -> Client {
    database.get_url().parse::<Config>().unwrap().dbname("bytewise").connect(NoTls).unwrap()
}

pub fn connect_client() -> Client {
    open_client(&DATABASE)
}

pub fn create_collation(locale: &str) -> Collation {
    Collation::Icu { name: QualifiedName::new("public", locale), locale: locale.into() }
}

struct Binary<'a>(&'a [u8]);

impl<'a> FromSql<'a> for Binary<'a> {
    fn from_sql(
        _: &postgres::types::Type,
        bytes: &'a [u8],
    ) -> Result<Self, Box<dyn Error + Sync + Send>> {
        Ok(Binary(bytes))
    }

    fn accepts(_: &postgres::types::Type) -> bool {
        true
    }
}

pub fn get_binary(row: &Row, index: usize) -> Option<&[u8]> {
    row.get::<_, Option<Binary>>(index).map(|binary| binary.0)
}

/// A column's value and type, as the server reports them.
pub fn decode_column(row: &Row, index: usize) -> (Value, Type) {
    let column = &row.columns()[index];
    let value_type = match column.type_().name() {
        "size" => create_enum_type(),
        "_size" => Type::Array(create_enum_type().into()),
        _ => Type::from_oid(column.type_().oid(), column.type_modifier()).unwrap(),
    };
    let decode = |bytes| Value::from_postgres_binary(&value_type, bytes).unwrap();
    (get_binary(row, index).map_or(Value::Null, decode), value_type)
}

pub struct NumberedNames;

impl SqlNames for NumberedNames {
    fn qualifies_built_ins(&self) -> bool {
        true
    }

    fn get_column_sql(&self, column: ColumnRef) -> String {
        format!("column_{}", column.column)
    }

    fn get_parameter_sql(&self, index: usize) -> String {
        format!("${}", index + 1)
    }

    fn get_exists_sql(&self, source: usize) -> String {
        format!("exists_{source}")
    }
}
