//! Checks that the database changes letter case as a device does, where a derived query relies on it.

use muster_plan::{Collation, Expr, Function, QueryPlan, RowScope, Type, Value};
use tokio_postgres::{Client, Error};

use crate::diagnostic::Problem;

/// Compares every letter under each collation by which the derived query `plan` changes case.
pub(crate) async fn check_case_mappings(
    client: &Client,
    plan: &QueryPlan,
    line: usize,
) -> Result<Option<Problem>, Error> {
    let mut collations = Vec::new();
    for root in plan.iter_expressions().filter(|_| plan.parent.is_some()) {
        root.visit(&mut |expr| match expr {
            Expr::Call { collation, .. }
                if expr.is_delegated() && !collations.contains(collation) =>
            {
                collations.push(collation.clone());
            }
            _ => {}
        });
    }
    for collation in collations {
        let is_cased = |character: &char| {
            character
                .to_lowercase()
                .chain(character.to_uppercase())
                .any(|other| other != *character)
        };
        let letters: Vec<String> =
            ('\u{1}'..='\u{1FFFF}').filter(is_cased).map(String::from).collect();
        let sql = format!(
            "SELECT letter, lower(letter COLLATE {name}), upper(letter COLLATE {name}) \
             FROM unnest($1::text[]) AS letter",
            name = collation.to_sql()
        );
        for row in client.query(&sql, &[&letters]).await? {
            let letter: &str = row.get(0);
            let is_different = |(function, index)| {
                predict_case(function, letter, &collation)
                    .is_some_and(|candidate| *candidate != *row.get::<_, &str>(index))
            };
            if [(Function::Lower, 1), (Function::Upper, 2)].into_iter().any(is_different) {
                let message = format!(
                    "a derived query runs on the device, which changes the case of {letter} \
                     differently from the collation {}",
                    collation.to_sql()
                );
                return Ok(Some(Problem::new(
                    line,
                    message,
                    "add COLLATE \"und-x-icu\" to the expression",
                )));
            }
        }
    }
    Ok(None)
}

/// `None` if a device makes no prediction.
fn predict_case(
    function: Function,
    letter: &str,
    collation: &Collation,
) -> Option<std::sync::Arc<str>> {
    let (result_type, collation) = (Type::Text(None), collation.clone());
    let arguments = vec![Expr::Literal(Value::Text(letter.into()), result_type.clone())];
    let call = Expr::Call { function, arguments, result_type, collation };
    match call.evaluate(&RowScope { row: &[], parameters: &[] }) {
        Ok(Value::Text(text)) => Some(text),
        _ => None,
    }
}
