//! A long array's index gives the results of comparing each element.

use muster_plan::*;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

type FormatText = fn(u32, bool) -> String;

#[test]
fn indexed_search_equals_the_comparison_of_each_element() {
    let mut random = StdRng::seed_from_u64(1);
    // Each type has several texts for one value.
    let types: [(Type, FormatText); 5] = [
        (Type::Int8, |number, _| number.to_string()),
        (Type::Numeric(None), |number, is_padded| {
            format!("{number}{}", if is_padded { ".00" } else { "" })
        }),
        (Type::Float8, |number, is_negative| {
            format!("{}{}", if is_negative { "-" } else { "" }, number / 8)
        }),
        (Type::Interval, |number, is_in_days| match is_in_days {
            true => format!("{number} days"),
            false => format!("{}:00:00", number * 24),
        }),
        (Type::Jsonb, |number, is_padded| {
            format!("{{\"a\": {number}{}}}", if is_padded { ".0" } else { "" })
        }),
    ];
    let mut results = Vec::new();
    for (value_type, format_text) in types.iter().cycle().take(100) {
        let special_fraction = if random.random() { 0.0 } else { 0.03 };
        let mut create_value = || match random.random_bool(special_fraction) {
            true if random.random() => Value::Null,
            true => Value::Unknown,
            false => {
                let text = format_text(random.random_range(0..100), random.random());
                Value::parse(value_type, &text).unwrap()
            }
        };
        let elements: ArrayElements = (0..50).map(|_| create_value()).collect();
        let create_literal = |value: &Value| Expr::Literal(value.clone(), value_type.clone());
        let list = Expr::Call {
            function: Function::MakeArray,
            arguments: elements.iter().map(create_literal).collect(),
            result_type: Type::Array(value_type.clone().into()),
            collation: Collation::C,
        };
        let parameters = [Value::Array(elements)];
        let scope = RowScope { row: &[], parameters: &parameters };
        for left in (0..20).map(|_| create_value()).chain([Value::Null, Value::Unknown]) {
            for operator in [CompareOperator::Equal, CompareOperator::NotEqual] {
                for is_all in [false, true] {
                    let operand_type = value_type.clone();
                    let comparison = Comparison { operator, operand_type, collation: Collation::C };
                    let evaluate = |array: &Expr| {
                        let (left, array) = (create_literal(&left).into(), array.clone().into());
                        let comparison = comparison.clone();
                        Expr::CompareArray { comparison, is_all, left, array }.evaluate(&scope)
                    };
                    let expected = evaluate(&list).unwrap();
                    let actual = evaluate(&Expr::Parameter(0)).unwrap();
                    assert_eq!(actual, expected, "{left:?} {operator:?} {is_all} {parameters:?}");
                    results.push(actual);
                }
            }
        }
    }
    for expected in [Value::Bool(true), Value::Bool(false), Value::Null, Value::Unknown] {
        assert!(results.contains(&expected), "no case gave {expected:?}");
    }
}
