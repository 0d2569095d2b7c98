//! The operators, functions and casts that an application defines beside others of the same name.
//!
//! PostgreSQL can prefer such an *overload* to the built-in operation that the evaluator implements. The
//! binder asks it about each operation that has one, and [`check_overloads`] about the whole statement.

mod operations;

use std::collections::BTreeSet;

use muster_plan::{Catalog, Expr, SqlCall, TemplatePart, Type};
use serde::{Deserialize, Serialize};
use tokio_postgres::types::{Kind, Type as PostgresType};
use tokio_postgres::{Client, Error};

use self::operations::list_operations;
use crate::diagnostic::Problem;
use crate::probes::{get_name, read_objection};

/// The application's operators and functions that the probe uses, and the casts that have such a function.
const DEPENDENCIES_SQL: &str = "
    SELECT (pg_identify_object(class_id, object_id, 0)).identity
    FROM pg_depend, LATERAL (
        SELECT refclassid, refobjid
        UNION ALL SELECT tableoid, oid FROM pg_cast WHERE (refclassid, refobjid) = ('pg_proc'::regclass, castfunc)
    ) AS objects (class_id, object_id)
    WHERE (classid, objid) = ('pg_proc'::regclass, 'pg_temp.muster_probe'::regproc)
      AND refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass)";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Overload {
    /// Its qualified signature, as `pg_identify_object` prints it.
    pub identity: String,
    /// `None` for a cast.
    pub schema: Option<String>,
    /// [`SqlCall::CAST`] for a cast, whose parameters are its source and its target.
    pub name: String,
    /// A domain is its base type, and `None` is a pseudo-type.
    pub parameter_types: Vec<Option<Type>>,
    pub has_domain: bool,
}

impl Overload {
    /// Whether the evaluator has operations for the type of every parameter.
    pub(crate) fn has_only_native_types(&self) -> bool {
        self.parameter_types.iter().all(is_native_type)
    }

    pub(crate) fn is_cast(&self) -> bool {
        self.name == SqlCall::CAST
    }

    /// Whether the query `name` has an operation that may resolve to it, if the plan was compiled without it.
    pub fn may_affect_query(&self, catalog: &Catalog, name: &str) -> bool {
        if catalog.find_query(name).is_some_and(|plan| plan.reexecution.is_some()) {
            return true;
        }
        let is_candidate = self.has_domain || self.parameter_types.iter().any(is_native_type);
        list_operations(catalog, name).iter().any(|operation| {
            (self.is_cast() || operation.has_name(&self.name))
                && (is_candidate || operation.call.is_some())
        })
    }

    /// Like [`Self::may_affect_query`], for a plan whose SQL is unknown. It also compares the types.
    /// `search_path` is that of its deployment.
    pub fn matches_query(&self, catalog: &Catalog, name: &str, search_path: &[String]) -> bool {
        let is_visible = self
            .schema
            .iter()
            .all(|candidate| candidate == "pg_catalog" || search_path.contains(candidate));
        list_operations(catalog, name).iter().any(|operation| {
            // PostgreSQL has resolved a delegated call, but for the base types of its operands.
            let is_candidate = if operation.call.is_some() { self.has_domain } else { is_visible };
            is_candidate && operation.accepts(self)
        })
    }
}

fn is_native_type(value_type: &Option<Type>) -> bool {
    !matches!(value_type, Some(Type::Other(_)))
}

/// The name of the operator or function that PostgreSQL looks up for the binder's operation `name`.
pub(crate) fn get_lookup_name(name: &str) -> &str {
    match name {
        "like" => "~~",
        "ilike" => "~~*",
        "nullif" | "IS DISTINCT FROM" => "=",
        _ if name.ends_with(" ANY") || name.ends_with(" ALL") => &name[..name.len() - 4],
        _ => match name.strip_prefix("OPERATOR(").and_then(|rest| rest.strip_suffix(')')) {
            Some(qualified) => qualified.rsplit_once('.').map_or(qualified, |parts| parts.1),
            None => name.rsplit_once('.').map_or(name, |parts| parts.1),
        },
    }
}

/// The identities of the application's operators, functions and casts to which PostgreSQL resolves the
/// SELECT `sql`, or its objection. `client` must not be in a transaction. It changes nothing.
pub async fn resolve_statement(
    client: &Client,
    sql: &str,
    parameter_types: &[Type],
    search_path: Option<&str>,
) -> Result<Result<BTreeSet<String>, String>, Error> {
    let resolve = async {
        client.batch_execute("BEGIN; SET LOCAL muster.is_handling_ddl = on").await?;
        if let Some(path) = search_path {
            let sql = "SELECT pg_catalog.set_config('search_path', $1, true)";
            client.query_typed(sql, &[(&path, PostgresType::TEXT)]).await?;
        }
        let mut types = Vec::from_iter(parameter_types.iter().map(Type::to_sql));
        // As a literal in its place would, a parameter takes the domain of the value beside it.
        client.batch_execute("SAVEPOINT inference").await?;
        match client.prepare(sql).await {
            Ok(statement) => {
                for (type_sql, inferred) in types.iter_mut().zip(statement.params()) {
                    if matches!(inferred.kind(), Kind::Domain(_)) {
                        *type_sql = get_name(inferred).to_sql();
                    }
                }
            }
            Err(error) => read_objection(error).map(drop)?,
        }
        client.batch_execute("ROLLBACK TO inference").await?;
        let types = types.join(", ");
        let function = format!(
            "CREATE FUNCTION pg_temp.muster_probe({types}) RETURNS void BEGIN ATOMIC {sql}; END"
        );
        client.execute(&function, &[]).await?;
        client.batch_execute("SET LOCAL search_path = pg_catalog").await?;
        let rows = client.query_typed(DEPENDENCIES_SQL, &[]).await?;
        Ok(rows.iter().map(|row| row.get(0)).collect())
    };
    let result = resolve.await;
    client.batch_execute("ROLLBACK").await?;
    result.map(Ok).or_else(|error| read_objection(error).map(Err))
}

/// Refuses the query `name` unless its plans delegate every use of the `overloads` among `used_identities`.
/// The compiler has added or removed the operators and functions of `rewritten_names`.
pub(crate) fn check_overloads(
    catalog: &Catalog,
    (name, line): (&str, usize),
    overloads: &[Overload],
    used_identities: &BTreeSet<String>,
    rewritten_names: &BTreeSet<String>,
) -> Result<(), Problem> {
    let operations = list_operations(catalog, name);
    // The binder delegates each cast that has a function, and that function can be an overload too.
    let casts = overloads
        .iter()
        .filter(|overload| overload.is_cast() && used_identities.contains(&overload.identity));
    let cast_types = Vec::from_iter(casts.map(|cast| &cast.parameter_types[..1]));
    let candidates = overloads.iter().filter(|overload| {
        let may_be_cast_function = cast_types.contains(&&overload.parameter_types[..])
            && !operations.iter().any(|operation| operation.has_name(&overload.name));
        !overload.is_cast()
            && !may_be_cast_function
            && overload.parameter_types.iter().any(is_native_type)
    });
    for overload in candidates {
        let calls = operations.iter().filter(|operation| operation.has_name(&overload.name));
        let mut calls = calls.filter_map(|operation| operation.call.as_ref());
        let is_rewritten = rewritten_names.contains(&overload.name);
        let is_unproven = match used_identities.contains(&overload.identity) {
            true => {
                let is_uncertain = |operation: &operations::Operation| {
                    operation.accepts(overload) && operation.may_have_untracked_domain()
                };
                is_rewritten
                    || calls.next().is_none()
                    || (overload.has_domain && operations.iter().any(is_uncertain))
            }
            false => {
                is_rewritten && overload.has_only_native_types() && calls.any(is_overloaded_call)
            }
        };
        if is_unproven {
            let message = format!(
                "the application defines {}, and Muster cannot apply it to this form of SQL as PostgreSQL does",
                overload.identity
            );
            let fix = "apply it to plain columns in WHERE or the select list, or cast the operands to \
                       types that it does not accept";
            return Err(Problem::unsupported(line, message, fix));
        }
    }
    Ok(())
}

/// Whether `call` uses an application's operator or function on types that the evaluator has.
fn is_overloaded_call(call: &SqlCall) -> bool {
    let is_qualified = |part: &TemplatePart| matches!(part, TemplatePart::Text(text) if text.contains("OPERATOR("));
    (call.is_user_function() || call.template.iter().any(is_qualified))
        && !call.argument_types.iter().any(|value_type| matches!(value_type, Type::Other(_)))
}

/// Whether PostgreSQL may give `expr` the domain of one of its operands, which the binder does not follow.
fn may_return_domain(expr: &Expr) -> bool {
    use muster_plan::Function::*;
    match expr {
        Expr::Call { function, result_type, .. } => {
            matches!(function, Coalesce | Greatest | Least | NullIf)
                || matches!(result_type, Type::Array(_))
        }
        _ => matches!(expr, Expr::Case { .. } | Expr::Sql(_)),
    }
}
