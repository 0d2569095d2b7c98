//! Prints the time of each row operation: `cargo run --release -p muster-plan --example measure_rows`.

use std::hint::black_box;
use std::time::Instant;

use muster_plan::*;

fn measure_operation<T>(name: &str, mut operation: impl FnMut() -> T) {
    const CALL_COUNT: u32 = 1_000_000;
    let mut durations = [(); 5].map(|()| {
        let start = Instant::now();
        (0..CALL_COUNT).for_each(|_| drop(black_box(operation())));
        start.elapsed() / CALL_COUNT
    });
    durations.sort();
    println!("{name}: median {:?}, worst {:?}", durations[2], durations[4]);
}

fn main() -> Result<(), ValueError> {
    const TEXT: Type = Type::Text(None);
    let columns = [
        (Type::Uuid, "123e4567-e89b-12d3-a456-426614174000"),
        (Type::Int8, "48211907"),
        (Type::Int2, "3"),
        (TEXT, "assigned"),
        (TEXT, "Replace the circulation pump seal"),
        (Type::TimestampTz, "2030-01-31T13:45:00Z"),
        (Type::Numeric(None), "1249.50"),
        (Type::Bool, "true"),
    ];
    let parse = |(value_type, text): &(Type, &str)| Value::parse(value_type, text);
    let row = columns.iter().map(parse).collect::<Result<Vec<_>, _>>()?;
    let bytes = encode_row(&row);
    println!("{} values in {} bytes", row.len(), bytes.len());
    measure_operation("encode_row", || encode_row(black_box(&row)));
    measure_operation("decode_row", || decode_row(black_box(&bytes)));
    measure_operation("split_row", || split_row(black_box(&bytes)).count());

    let icu =
        Collation::Icu { name: QualifiedName::new("pg_catalog", "en-x-icu"), locale: "en".into() };
    let mut key = Vec::new();
    for (name, indexes, collation) in
        [("integer, timestamp, uuid", &[2, 5, 0][..], Collation::C), ("ICU text", &[4], icu)]
    {
        let create_key = |&index: &usize| SortKey {
            index,
            value_type: columns[index].0.clone(),
            collation: collation.clone(),
            is_descending: false,
            nulls_first: false,
        };
        let order: Vec<_> = indexes.iter().map(create_key).collect();
        measure_operation(&format!("encode_sort_key ({name})"), || {
            key.clear();
            encode_sort_key(&order, black_box(&row), &mut key)
        });
    }

    let conjuncts = [1, 3, 5].map(|column| Expr::Compare {
        comparison: Comparison {
            operator: CompareOperator::Equal,
            operand_type: columns[column].0.clone(),
            collation: Collation::C,
        },
        left: Expr::Column(ColumnRef { source: 0, column }).into(),
        right: Expr::Literal(row[column].clone(), columns[column].0.clone()).into(),
    });
    let scope = RowScope { row: &row, parameters: &[] };
    measure_operation("evaluate_conjuncts (3 equalities)", || {
        evaluate_conjuncts(black_box(&conjuncts), &scope)
    });
    Ok(())
}
