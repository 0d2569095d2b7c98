//! The row encoding.

use muster_plan::*;
use rand::prelude::*;

use crate::literals::{create_rng, generate_value, list_types};

fn generate_row(rng: &mut StdRng, types: &[Type]) -> Vec<Value> {
    let mut row: Vec<_> =
        types.choose_multiple(rng, 8).map(|value_type| generate_value(rng, value_type)).collect();
    row.extend([
        Value::Unknown,
        Value::Text("x".repeat(rng.random_range(120..140)).into()),
        Value::Array(row.clone().into()),
    ]);
    row.shuffle(rng);
    row
}

#[test]
fn rows_round_trip_and_split_into_their_values() {
    let (mut rng, types) = (create_rng(30), list_types());
    for _ in 0..2000 {
        let row = generate_row(&mut rng, &types);
        let bytes = encode_row(&row);
        assert_eq!(decode_row(&bytes).as_ref(), Ok(&row));
        let expected: Vec<_> = row.chunks(1).map(encode_row).collect();
        assert_eq!(split_row(&bytes).collect::<Result<Vec<_>, _>>().unwrap(), expected);
        assert_eq!(
            serde_json::from_str::<Vec<Value>>(&serde_json::to_string(&row).unwrap()).unwrap(),
            row
        );
    }
}

/// Devices store these bytes, so a change needs a new protocol version.
#[test]
fn the_encoding_is_stable() {
    let row = [
        Value::Null,
        Value::Unknown,
        Value::Bool(true),
        Value::Int(5),
        Value::Int(-300),
        Value::Float(-f64::NAN),
        Value::Numeric("1.50".parse().unwrap()),
        Value::Numeric("9223372036854775808".parse().unwrap()),
        Value::Text("ab".into()),
        Value::Bytes([7].into()),
        Value::Uuid([0xaa; 16]),
        Value::Time(1),
        Value::Timestamp(1),
        Value::Interval { months: 1, days: 2, microseconds: -1 },
        Value::Json("1".into()),
        Value::Array([Value::Date(-1)].into()),
    ];
    let expected = "00 01 03 45 04d704 05000000000000f87f 0604ac02 070900000000000000800000 826162 0c0107 \
        0daaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa 0f02 100100000000000000 11020401 120131 13010e01";
    assert_eq!(hex::encode(encode_row(&row)), expected.replace(' ', ""));
}

#[test]
fn corrupted_rows_fail_or_decode_consistently() {
    let (mut rng, types) = (create_rng(31), list_types());
    let mut error_count = 0;
    for _ in 0..20_000 {
        let mut bytes = encode_row(&generate_row(&mut rng, &types));
        *bytes.choose_mut(&mut rng).unwrap() = rng.random();
        let parts: Vec<_> = split_row(&bytes).collect();
        match decode_row(&bytes) {
            Ok(row) => assert_eq!(parts.iter().flatten().count(), row.len()),
            Err(_) => error_count += 1,
        }
    }
    assert!(error_count > 5000, "{error_count}");
}

#[test]
fn declared_lengths_and_nesting_are_bounded() {
    for tag in [7, 11, 12, 18, 19] {
        let bytes = [tag, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x7f];
        assert_eq!(decode_row(&bytes), Err(DecodeError::Truncated));
        assert_eq!(split_row(&bytes).collect::<Vec<_>>(), [Err(DecodeError::Truncated)]);
    }
    let create_nested = |depth| [[19, 1].repeat(depth), vec![0]].concat();
    assert!(decode_row(&create_nested(ARRAY_DEPTH_MAX)).is_ok());
    assert_eq!(decode_row(&create_nested(1_000_000)), Err(DecodeError::TooDeep));
}

#[test]
fn an_entry_key_has_the_key_fields_in_key_order() {
    let plan = QueryPlan {
        reexecution: None,
        id: DefinitionId::default(),
        name: "query".into(),
        parameters: Vec::new(),
        sources: Vec::new(),
        fields: Vec::new(),
        key_fields: vec![2, 0],
        order: Vec::new(),
        limit: None,
        output: Output::Rows { column_count: 0 },
        parent: None,
        hashing: None,
        generated_columns: Vec::new(),
        derived_orders: Vec::new(),
        spare_count: None,
    };
    let entry = [Value::Int(1000), Value::Null, Value::Text("a".into()), Value::Bool(true)];
    assert_eq!(
        plan.get_entry_key(&encode_row(&entry)),
        Ok(encode_row(&[entry[2].clone(), entry[0].clone()]))
    );
    assert!(plan.get_entry_key(&encode_row(&entry[..2])).is_err());
}

#[test]
fn a_catalog_of_another_format_version_is_refused() {
    let catalog = Catalog {
        source: None,
        composed_queries: Vec::new(),
        attachment_columns: Vec::new(),
        sender_version: None,
        secured_tables: Vec::new(),
        format_version: Catalog::FORMAT_VERSION,
        adapted_from: None,
        id: DefinitionId([1; 8]),
        queries: Vec::new(),
        mutations: Vec::new(),
    };
    assert_eq!(Catalog::from_json(&catalog.to_json()).unwrap(), catalog);
    let result = Catalog::from_json(br#"{"format_version": 99, "other": []}"#);
    assert!(matches!(result, Err(CatalogError::UnsupportedVersion(99))));
}
