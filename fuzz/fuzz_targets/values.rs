//! Values from a device's rows, from PostgreSQL's binary format, from text and from JSON.
#![no_main]

use std::sync::{Arc, LazyLock};

use muster_plan::*;

static TYPES: LazyLock<Vec<Type>> = LazyLock::new(|| {
    let name = QualifiedName::new("public", "size");
    let mut types = vec![
        Type::Enum(Arc::new(EnumType { name, labels: vec!["s".into(), "m".into()] })),
        Type::Numeric(Some((10, 3))),
        Type::Text(Some(4)),
    ];
    types.extend(types.clone().into_iter().map(|element| Type::Array(element.into())));
    types.extend((0..4000).filter_map(|oid| Type::from_oid(oid, -1)));
    types
});

/// Everything that a node does with a value that it has accepted.
fn use_value(value: Value, value_type: &Type) {
    let row = [value];
    assert_eq!(decode_row(&encode_row(&row)).as_deref(), Ok(&row[..]));
    let [value] = &row;
    if value.check_type(value_type).is_err() {
        return;
    }
    drop((value.to_postgres_text(value_type), value.to_json(value_type)));
    encode_equality_key(value, &mut Vec::new());
    if value_type.is_sortable() {
        let key = SortKey {
            index: 0,
            value_type: value_type.clone(),
            collation: Collation::C,
            is_descending: true,
            nulls_first: false,
        };
        let _ = encode_sort_key(&[key], &row, &mut Vec::new());
    }
    for target in TYPES.iter().filter(|target| can_cast(value_type, target)) {
        let _ = cast_value(value.clone(), value_type, target);
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&[format, type_index], data)) = input.split_first_chunk() else { return };
    let value_type = &TYPES[usize::from(type_index) % TYPES.len()];
    let values = match format % 4 {
        0 => {
            let decoded = decode_row(data);
            assert!(decoded.is_err() || split_row(data).all(|value| value.is_ok()));
            decoded.unwrap_or_default()
        }
        1 => Vec::from_iter(Value::from_postgres_binary(value_type, data)),
        2 => Vec::from_iter(Value::parse(value_type, &String::from_utf8_lossy(data))),
        _ => match serde_json::from_slice(data) {
            Ok(json) => Vec::from_iter(Value::from_json(value_type, &json)),
            Err(_) => return,
        },
    };
    values.into_iter().for_each(|value| use_value(value, value_type));
});
