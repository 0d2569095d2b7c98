//! Arguments and claims.

use muster_plan::*;
use serde_json::json;

fn create_parameters() -> [Parameter; 3] {
    [
        ("priority", Type::Int2, false),
        ("user_id", Type::Int8, true),
        ("title", Type::Text(None), false),
    ]
    .map(|(name, value_type, is_claim)| Parameter {
        name: name.into(),
        value_type,
        is_claim,
        has_literal_dots: false,
        device_value: None,
    })
}

fn bind_json(
    arguments: serde_json::Value,
    claims: serde_json::Value,
) -> Result<Vec<Value>, ArgumentError> {
    let arguments = parse_arguments(&create_parameters(), arguments.as_object().unwrap())?;
    bind_parameters(&create_parameters(), arguments, claims.as_object().unwrap())
}

#[test]
fn claims_and_arguments_are_merged_in_plan_order() {
    let values = bind_json(
        json!({"title": null, "priority": 2.0}),
        json!({"user_id": "9007199254740993", "exp": 1}),
    );
    assert_eq!(values, Ok(vec![Value::Int(2), Value::Int(9_007_199_254_740_993), Value::Null]));
}

#[test]
fn errors_name_the_argument_or_claim() {
    let valid = json!({"priority": 1, "title": "a"});
    for (arguments, claims, expected) in [
        (json!({"priority": 1}), json!({}), "argument \"title\" is missing"),
        (
            json!({"priority": 1, "title": "a", "user_id": 2}),
            json!({}),
            "argument \"user_id\" is not a parameter",
        ),
        (
            json!({"priority": 1.5, "title": "a"}),
            json!({}),
            "argument \"priority\": \"1.5\" is not a valid smallint",
        ),
        (
            json!({"priority": 1, "title": 5}),
            json!({}),
            "argument \"title\": a JSON number is not a valid text",
        ),
        (valid.clone(), json!({}), "the token has no claim \"user_id\""),
        (valid, json!({"user_id": 1e17}), "claim \"user_id\": "),
    ] {
        let message = bind_json(arguments, claims).unwrap_err().to_string();
        assert!(message.starts_with(expected), "{message}");
    }
}

#[test]
fn decoded_arguments_are_checked() {
    let claims = json!({"user_id": 1});
    let bind =
        |arguments| bind_parameters(&create_parameters(), arguments, claims.as_object().unwrap());
    assert_eq!(
        bind(vec![Value::Int(1)]),
        Err(ArgumentError::WrongCount { expected: 2, actual: 1 })
    );
    for invalid in [Value::Unknown, Value::Int(40_000), Value::Text("1".into())] {
        assert!(matches!(bind(vec![invalid, Value::Null]), Err(ArgumentError::Invalid { .. })));
    }
}
