//! What a device computes for a write's calls and casts, against PostgreSQL with its session in UTC.

use muster_plan::*;
use postgres::Client;
use rand::prelude::*;

use crate::database::{connect_client, decode_column};
use crate::literals::{create_rng, generate_literal, list_types};

const OPERATORS: [&str; 5] = ["||", "-", "#-", "#>", "#>>"];
const FUNCTIONS: &str = "jsonb_set jsonb_insert jsonb_strip_nulls jsonb_typeof jsonb_array_length to_json to_jsonb \
    json_build_object jsonb_build_object json_build_array jsonb_build_array concat concat_ws format";
const TEXT: Type = Type::Text(None);

struct Oracle {
    client: Client,
    rng: StdRng,
    case_count: usize,
    value_count: usize,
    mismatches: Vec<String>,
}

impl Oracle {
    fn new(salt: u64) -> Self {
        let (client, rng) = (connect_client(), create_rng(salt));
        Self { client, rng, case_count: 0, value_count: 0, mismatches: Vec::new() }
    }

    /// A literal of `value_type`, or NULL. Its texts are often keys and indexes of the random documents.
    fn draw_literal(&mut self, value_type: &Type) -> Option<String> {
        let rng = &mut self.rng;
        let draw_key = |rng: &mut StdRng| {
            *["a", "b", "aa", "0", "1", "-1", "-9", "7", " 1", "NULL"].choose(rng).unwrap()
        };
        let is_key = rng.random_bool(0.7);
        rng.random_bool(0.95).then(|| match value_type {
            Type::Text(_) if is_key => draw_key(rng).to_owned(),
            Type::Array(element) if is_key && **element == TEXT => {
                let keys = (0..rng.random_range(1..3)).map(|_| format!("\"{}\"", draw_key(rng)));
                format!("{{{}}}", Vec::from_iter(keys).join(","))
            }
            _ => generate_literal(rng, value_type),
        })
    }

    /// An exact call may be unknown only if PostgreSQL fails. `format_sql` combines the arguments' SQL.
    fn check_call(
        &mut self,
        mut call: SqlCall,
        literals: &[(Option<String>, bool)],
        format_sql: impl Fn(&[String]) -> String,
    ) {
        let mut operands = Vec::new();
        for ((text, is_typed), value_type) in literals.iter().zip(&call.argument_types) {
            let value =
                text.as_ref().map_or(Value::Null, |text| Value::parse(value_type, text).unwrap());
            call.arguments.push(Expr::Literal(value, value_type.clone()));
            let sql = text.as_deref().map_or("NULL".to_owned(), quote_literal);
            operands.push(if *is_typed {
                format!("CAST({sql} AS {})", value_type.to_sql())
            } else {
                sql
            });
        }
        // PostgreSQL can print another last digit of a float.
        let has_float = call.argument_types.iter().any(|given| given.get_scalar_type().is_float());
        let (is_exact, result_type) = (call.is_exact, call.result_type.clone());
        let actual =
            Expr::Sql(call.into()).evaluate(&RowScope { row: &[], parameters: &[] }).unwrap();
        let sql = match format_sql(&operands) {
            sql if result_type.is_bit_string() => format!("CAST({sql} AS text)"),
            sql => sql,
        };
        let expected = self.client.query_typed(&format!("SELECT {sql}"), &[]);
        let expected = expected
            .map(|rows| decode_column(&rows[0], 0))
            .map_err(|error| error.as_db_error().unwrap().clone());
        // The spaces in a json value do not reach an application.
        let normalize = |value: &Value| match result_type {
            Type::Json => cast_value(value.clone(), &Type::Json, &Type::Jsonb).unwrap(),
            _ => value.clone(),
        };
        let is_match = match (&actual, &expected) {
            (_, Err(error)) if error.code().code().starts_with("42") => false,
            (Value::Unknown, Err(_)) => true,
            (Value::Unknown, Ok((expected, _))) => {
                !is_exact || *expected == Value::Null || sql.starts_with("format")
            }
            (_, Ok((expected, expected_type))) => {
                ((has_float && !is_exact) || normalize(&actual) == normalize(expected))
                    && (result_type.is_bit_string()
                        || result_type.strip_modifier() == expected_type.strip_modifier())
            }
            (_, Err(_)) => !is_exact,
        };
        self.case_count += 1;
        self.value_count += usize::from(!matches!(actual, Value::Null | Value::Unknown));
        if !is_match {
            let expected = expected.map_err(|error| error.message().to_owned());
            self.mismatches.push(format!("{sql}\n  expected {expected:?}\n  actual {actual:?}"));
        }
    }

    fn assert_no_mismatch(mut self) {
        let (case_count, value_count, mismatch_count) =
            (self.case_count, self.value_count, self.mismatches.len());
        println!("{case_count} calls, {value_count} with a value other than NULL");
        self.mismatches.sort_by_key(String::len);
        self.mismatches.truncate(20);
        assert!(
            mismatch_count == 0,
            "{mismatch_count} mismatches:\n{}",
            self.mismatches.join("\n")
        );
        assert!(value_count * 3 > case_count, "most calls are NULL or unknown");
    }
}

#[test]
fn every_call_of_a_write_equals_postgres() {
    let (mut oracle, path) = (Oracle::new(6), Some(Type::Array(TEXT.into())));
    let types = Vec::from_iter(list_types().into_iter().map(Some).chain([None]));
    let mut combinations = Vec::from_iter(types.iter().map(|only| vec![only.clone()]));
    for first in [None, Some(TEXT), Some(Type::Jsonb), Some(Type::Int4)] {
        combinations.extend(types.iter().map(|second| vec![first.clone(), second.clone()]));
    }
    combinations.push(vec![None, Some(Type::Jsonb), Some(TEXT), Some(Type::Int4)]);
    for (path, value) in [(path.clone(), Some(Type::Jsonb)), (None, None), (path, None)] {
        combinations.push(vec![Some(Type::Jsonb), path.clone(), value.clone()]);
        combinations.push(vec![Some(Type::Jsonb), path, value, Some(Type::Bool)]);
    }
    for name in OPERATORS.into_iter().chain(FUNCTIONS.split(' ')) {
        let calls =
            combinations.iter().filter_map(|types| Some((types, resolve_write_call(name, types)?)));
        let calls = Vec::from_iter(calls);
        assert!(!calls.is_empty(), "{name}");
        for (types, call) in calls.iter().cycle().take(calls.len().max(300) * 3) {
            let literals = call.argument_types.iter().zip(*types);
            let mut literals = Vec::from_iter(
                literals.map(|(target, written)| (oracle.draw_literal(target), written.is_some())),
            );
            if name == "format" {
                let templates = [
                    "%s",
                    "a %s%% b",
                    "%1$s and %1$s",
                    "%2$s %s",
                    "%5s|%1$-5s|",
                    "%L",
                    "%-9L|",
                    "%I",
                    "100%",
                ];
                literals[0].0 = templates.choose(&mut oracle.rng).map(ToString::to_string);
            }
            oracle.check_call(call.clone(), &literals, |operands| match operands {
                [left, right] if OPERATORS.contains(&name) => format!("({left} {name} {right})"),
                _ => format!("{name}({})", operands.join(", ")),
            });
        }
    }
    oracle.assert_no_mismatch();
}

#[test]
fn every_cast_and_type_modifier_of_a_write_equals_postgres() {
    let mut oracle = Oracle::new(7);
    let mut targets =
        Vec::from_iter(list_types().into_iter().map(|target| (target.to_sql(), target, None)));
    for digits in 0..=6 {
        for target in [Type::Time, Type::Timestamp, Type::TimestampTz] {
            targets.push((format!("{}({digits})", target.to_sql()), target, Some(digits)));
        }
        for fields in ["", "second", "day to second", "hour to second", "minute to second"] {
            targets.push((
                format!("interval {fields}({digits})"),
                Type::Interval,
                encode_interval_modifier(fields, Some(digits)),
            ));
        }
        targets.push((format!("char({})", digits + 1), Type::Char(0), Some(digits + 5)));
    }
    for fields in
        "year|month|day|hour|minute|second|year to month|day to hour|day to minute|hour to minute"
            .split('|')
    {
        targets.push((
            format!("interval {fields}"),
            Type::Interval,
            encode_interval_modifier(fields, None),
        ));
    }
    for (sql, target, modifier) in targets.clone().into_iter().filter(|target| target.2.is_some()) {
        targets.push((sql + "[]", Type::Array(target.into()), modifier));
    }
    for (sql, target, modifier) in &targets {
        for call in
            list_types().iter().filter_map(|from| resolve_write_cast(from, target, *modifier))
        {
            for _ in 0..20 {
                // A text is also written as a value of the target.
                let source = if call.argument_types[0] == TEXT && !target.is_collatable() {
                    target
                } else {
                    &call.argument_types[0]
                };
                let literal = oracle.draw_literal(source);
                oracle.check_call(call.clone(), &[(literal, true)], |operands| {
                    format!("CAST({} AS {sql})", operands[0])
                });
            }
        }
    }
    for (name, digits) in ["bit", "varbit"]
        .into_iter()
        .flat_map(|name| ["", "1", "0110", "101011", "12"].map(|digits| (name, digits)))
    {
        let target = Type::from_other_name(QualifiedName::new("pg_catalog", name));
        let call = resolve_write_cast(&TEXT, &target, Some(4)).unwrap();
        oracle.check_call(call, &[(Some(digits.into()), true)], |operands| {
            format!("CAST({} AS {name}(4))", operands[0])
        });
    }
    oracle.assert_no_mismatch();
}

#[test]
fn estimates_of_dates_and_times_equal_postgres_in_utc() {
    use Type::*;
    let mut oracle = Oracle::new(8);
    let fields =
        "epoch year quarter month week day doy dow isodow isoyear hour minute second milliseconds";
    for (field, time_type) in fields.split(' ').flat_map(|field| {
        [Date, Time, Timestamp, TimestampTz, Interval].map(|time_type| (field, time_type))
    }) {
        for _ in 0..40 {
            let literals =
                [(Some(field.to_owned()), false), (oracle.draw_literal(&time_type), true)];
            let types = [None, Some(time_type.clone())];
            let call = resolve_write_call("extract", &types).unwrap();
            oracle.check_call(call, &literals, |operands| {
                format!("extract({} FROM {})", operands[0], operands[1])
            });
            if let Some(call) = resolve_write_call("date_trunc", &types) {
                oracle.check_call(call, &literals, |operands| {
                    format!("date_trunc({})", operands.join(", "))
                });
            }
        }
    }
    for template in [
        "YYYY-MM-DD HH24:MI:SS",
        "SS.MS",
        "SS.US",
        "IYYY-\"W\"IW",
        "YYYY/Q",
        "YYYYMMDD",
        "DDD",
        "SSSS",
        "Mon DD",
    ] {
        for _ in 0..60 {
            let literals =
                [(oracle.draw_literal(&Timestamp), true), (Some(template.to_owned()), false)];
            let call = SqlCall::new("to_char", vec![Timestamp, TEXT], TEXT);
            oracle.check_call(call, &literals, |operands| {
                format!("to_char({})", operands.join(", "))
            });
        }
    }
    oracle.assert_no_mismatch();
}
