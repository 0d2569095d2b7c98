//! Asks PostgreSQL what a function, an operator or a cast resolves to.
//!
//! The compiler records each expression that it cannot type, and runs again with the answers.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use muster_plan::{EnumType, OtherType, QualifiedName, Type, quote_literal};
use tokio_postgres::error::SqlState;
use tokio_postgres::types::{Kind, Type as PostgresType};
use tokio_postgres::{Client, Error, Row};

use crate::access::DeclaredFunctions;
use crate::overloads::resolve_statement;
use crate::reexecution::{ResolvedStatement, resolve_query};
use crate::schema_loader::PRINT_SETTINGS_SQL;

/// The stable functions that read nothing but their arguments and [`SETTINGS_SQL`].
const SETTING_DEPENDENT_PATTERN: &str = "^(concat|concat_ws|format|anytextcat|textanycat|array_to_string|unaccent\
    |(array|row)_to_json|to_jsonb?|jsonb?_build_(object|array)|to_(char|date|number|timestamp)|\\w*to_ts(vector|query)|ts_\\w+\
    |date_trunc|date_part|extract|date|time|timestamp|numeric|money|\\w*timestamptz\\w*)$";
pub(crate) const SETTINGS_SQL: &str = "
    SELECT name, setting FROM pg_settings
    WHERE name IN ('TimeZone', 'DateStyle', 'IntervalStyle', 'default_text_search_config', 'lc_monetary')
    ORDER BY name COLLATE \"C\"";
const BODY_SQL: &str = "
    SELECT substr(pg_get_function_sqlbody(p.oid), length('RETURN ') + 1) AS sql,
           tree ~ '[{](AGGREF|WINDOWFUNC|SQLVALUEFUNCTION) |:funcretset true' AS is_not_scalar,
           tree ~ '[{]COERCEVIAIO ' OR mutable_names IS NOT NULL AS reads_settings,
           coalesce(mutable_names && '{numeric,money}', false) AS reads_currency,
           (SELECT min(name) FROM unnest(mutable_names) AS name WHERE name !~ $1) AS mutable_name
    FROM pg_proc AS p, CAST(prosqlbody AS text) AS tree, LATERAL (
        SELECT array_agg(CASE WHEN f.oid < 16384 OR probin LIKE '%/unaccent' THEN proname::text ELSE f.oid::regproc::text END)
        FROM regexp_matches(tree, ':(?:op)?funcid (\\d+)', 'g') AS id
        JOIN pg_proc AS f ON f.oid = id[1]::oid WHERE provolatile <> 'i') AS calls (mutable_names)
    WHERE p.oid = 'pg_temp.muster_probe'::regproc";
const FUNCTION_KIND_SQL: &str = "
    SELECT bool_or(proretset) IS TRUE, bool_or(prokind = 'a') IS TRUE,
           bool_or(provolatile = 'v' OR p.oid >= 16384 AND lanname NOT IN ('c', 'internal')) IS TRUE
    FROM pg_proc AS p JOIN pg_language AS l ON l.oid = prolang WHERE proname = $1";

/// Each field is true if it holds for any function of one name.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct FunctionKind {
    pub returns_set: bool,
    pub is_aggregate: bool,
    /// It is volatile or the application's own code, so it may change something or refuse a write.
    pub may_have_effects: bool,
}

/// The answer for one expression, whose arguments are `$1`, `$2` and so on.
#[derive(Clone, Debug)]
pub(crate) struct Resolution {
    /// With qualified names, and with the settings that it depends on.
    pub sql: String,
    pub argument_types: Vec<Type>,
    pub result_type: Type,
    pub type_modifier: Option<i32>,
    pub is_varchar: bool,
}

/// An error is the reason to refuse the expression.
type Answer = Result<Resolution, String>;

/// It is a cache, so it takes no part in comparing schemas.
#[derive(Clone, Debug, Default)]
pub struct Probes {
    /// By the SQL of the expression.
    expressions: Questions<Answer>,
    /// By the SQL of a statement: the type of each parameter, if Muster supports it.
    parameter_types: Questions<Vec<Option<Type>>>,
    /// By a function's name without its schema.
    function_kinds: Questions<FunctionKind>,
    /// By the SQL of an expression: whether it uses an operator, a function or a cast of the application.
    application_objects: Questions<bool>,
    /// By the JSON of the arguments of [`Self::resolve_query`].
    queries: Questions<Result<Arc<ResolvedStatement>, String>>,
    /// By the JSON of the arguments of [`Self::find_objection`]: PostgreSQL's objection, if it has one.
    objections: Questions<Option<String>>,
    /// By name: why a node cannot maintain a query, where only a check of its plans has shown that.
    pub(crate) unmaintainable_queries: Arc<Mutex<BTreeMap<String, crate::diagnostic::Problem>>>,
}

#[derive(Clone, Debug)]
struct Questions<T>(Arc<Mutex<BTreeMap<String, Option<T>>>>);

impl<T> Default for Questions<T> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<T: Clone> Questions<T> {
    /// Records `question` if it has no answer yet.
    fn find_answer(&self, question: String) -> Option<T> {
        self.0.lock().unwrap().entry(question).or_default().clone()
    }

    /// Returns whether a question had no answer.
    async fn answer_all<F: Future<Output = Result<T, Error>>>(
        &self,
        ask: impl Fn(String) -> F,
    ) -> Result<bool, Error> {
        let mut questions = self.0.lock().unwrap().clone();
        questions.retain(|_, answer| answer.is_none());
        for question in questions.keys() {
            let answer = ask(question.clone()).await?;
            self.0.lock().unwrap().insert(question.clone(), Some(answer));
        }
        Ok(!questions.is_empty())
    }
}

impl PartialEq for Probes {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Probes {
    pub(crate) fn resolve_expression(&self, sql: String) -> Answer {
        let answer = self.expressions.find_answer(sql);
        answer.unwrap_or_else(|| Err("it can be compiled only with a database".into()))
    }

    pub(crate) fn infer_parameter_types(&self, sql: String) -> Vec<Option<Type>> {
        self.parameter_types.find_answer(sql).unwrap_or_default()
    }

    pub(crate) fn is_set_function(&self, name: &str) -> bool {
        let kind = self.get_function_kind(name);
        kind.returns_set || kind.is_aggregate
    }

    pub(crate) fn get_function_kind(&self, name: &str) -> FunctionKind {
        let name = name.rsplit_once('.').map_or(name, |(_, item)| item);
        self.function_kinds.find_answer(name.into()).unwrap_or_default()
    }

    pub(crate) fn has_application_object(&self, sql: String) -> bool {
        self.application_objects.find_answer(sql).unwrap_or(false)
    }

    /// An error is PostgreSQL's objection.
    pub(crate) fn resolve_query(
        &self,
        sql: &str,
        role: Option<&str>,
        functions: &DeclaredFunctions,
    ) -> Option<Result<Arc<ResolvedStatement>, String>> {
        self.queries.find_answer(serde_json::json!((sql, role, functions)).to_string())
    }

    /// The parameters of `sql` are texts. It is `None` also until PostgreSQL has been asked.
    pub(crate) fn find_objection(&self, sql: &str, parameter_count: usize) -> Option<String> {
        self.objections.find_answer(serde_json::json!((sql, parameter_count)).to_string()).flatten()
    }

    /// Answers the recorded questions, and returns whether there were any. It changes nothing.
    pub async fn answer_questions(&self, client: &Client) -> Result<bool, Error> {
        let resolve = |sql: String| async move {
            client.batch_execute("BEGIN; SET LOCAL muster.is_handling_ddl = on").await?;
            let result = probe_expression(client, &sql).await;
            client.batch_execute("ROLLBACK").await?;
            result
                .or_else(|error| Ok(Err(format!("PostgreSQL reports: {}", read_objection(error)?))))
        };
        let infer = |sql: String| async move {
            let convert = |element| {
                Some(convert_type(element)).filter(|item| !matches!(item, Type::Other(_)))
            };
            match client.prepare(&sql).await {
                Ok(statement) => Ok(statement.params().iter().map(convert).collect()),
                Err(error) => read_objection(error).map(|_| Vec::new()),
            }
        };
        let classify = |name: String| async move {
            let row = client.query_one(FUNCTION_KIND_SQL, &[&name]).await?;
            Ok(FunctionKind {
                returns_set: row.get(0),
                is_aggregate: row.get(1),
                may_have_effects: row.get(2),
            })
        };
        let find_object = |sql: String| async move {
            let identities = resolve_statement(client, &format!("SELECT {sql}"), &[], None).await?;
            Ok(!identities.is_ok_and(|identities| identities.is_empty()))
        };
        let resolve_tree = |question: String| async move {
            let (sql, role, functions): (String, Option<String>, _) =
                serde_json::from_str(&question).expect("resolve_query has serialized them");
            Ok(resolve_query(client, &sql, role.as_deref(), &functions).await?.map(Arc::new))
        };
        let prepare = |(sql, parameter_count): (String, usize)| async move {
            let result =
                client.prepare_typed(&sql, &vec![PostgresType::TEXT; parameter_count]).await;
            result.err().map(read_objection).transpose()
        };
        let find_objection = |question: String| {
            prepare(serde_json::from_str(&question).expect("find_objection has serialized them"))
        };
        Ok(self.queries.answer_all(resolve_tree).await?
            | self.objections.answer_all(find_objection).await?
            | self.application_objects.answer_all(find_object).await?
            | self.expressions.answer_all(resolve).await?
            | self.parameter_types.answer_all(infer).await?
            | self.function_kinds.answer_all(classify).await?)
    }
}

/// Returns the message of `error` if the statement has caused it.
pub(crate) fn read_objection(error: Error) -> Result<String, Error> {
    match error.as_db_error() {
        Some(details) if is_statement_error(details.code()) => Ok(details.message().into()),
        _ => Err(error),
    }
}

/// Only a stored expression shows which functions it calls, so this creates a temporary function.
async fn probe_expression(client: &Client, sql: &str) -> Result<Answer, Error> {
    let statement = client.prepare(&format!("SELECT {sql}")).await?;
    let result_type = statement.columns()[0].type_();
    let names = Vec::from_iter(statement.params().iter().map(|item| get_name(item).to_sql()));
    let signature = format!("({}) RETURNS {}", names.join(", "), get_name(result_type).to_sql());
    client
        .execute(&format!("CREATE FUNCTION pg_temp.muster_probe{signature} RETURN {sql}"), &[])
        .await?;
    let settings = client.query(SETTINGS_SQL, &[]).await?;
    client
        .batch_execute(&format!(
            "SET LOCAL search_path = pg_catalog; SELECT FROM {PRINT_SETTINGS_SQL}"
        ))
        .await?;
    let body = client.query_one(BODY_SQL, &[&SETTING_DEPENDENT_PATTERN]).await?;
    if let Some(name) = body.get::<_, Option<&str>>("mutable_name") {
        return Ok(Err(format!(
            "{name} is not IMMUTABLE, so its result can change without a change to a row"
        )));
    }
    if body.get("is_not_scalar") {
        return Ok(Err("it is not a function of one row's values".into()));
    }
    let mut sql: String = body.get("sql");
    if body.get("reads_settings") {
        let is_read =
            |row: &&Row| row.get::<_, &str>(0) != "lc_monetary" || body.get("reads_currency");
        let calls = settings.iter().filter(is_read).map(|row| {
            format!(
                "set_config({}, {}, true)",
                quote_literal(row.get(0)),
                quote_literal(row.get(1))
            )
        });
        sql = format!(
            "CASE WHEN (SELECT {}) IS NOT NULL THEN {sql} END",
            Vec::from_iter(calls).join(" || ")
        );
    }
    // An untyped argument is a parameter, which a device supplies as text.
    let convert_argument = |item| match convert_type(item) {
        Type::Other(other) => {
            Type::Other(OtherType { is_text: true, name: other.name.clone() }.into())
        }
        known => known,
    };
    let argument_types = statement.params().iter().map(convert_argument).collect();
    Ok(Ok(Resolution {
        sql,
        argument_types,
        result_type: convert_type(result_type),
        type_modifier: Some(statement.columns()[0].type_modifier())
            .filter(|&modifier| modifier >= 0),
        is_varchar: *result_type == PostgresType::VARCHAR,
    }))
}

pub(crate) fn get_name(value_type: &PostgresType) -> QualifiedName {
    QualifiedName::new(value_type.schema(), value_type.name())
}

pub(crate) fn convert_type(value_type: &PostgresType) -> Type {
    let name = get_name(value_type);
    match (Type::from_oid(value_type.oid(), -1), value_type.kind()) {
        (Some(known), _) => known,
        (_, Kind::Domain(base)) => convert_type(base),
        (_, Kind::Enum(labels)) => Type::Enum(
            EnumType { name, labels: labels.iter().map(|label| label.as_str().into()).collect() }
                .into(),
        ),
        _ => Type::from_other_name(name),
    }
}

/// Whether the error is caused by the statement, and not by the connection or the server's state.
pub(crate) fn is_statement_error(code: &SqlState) -> bool {
    !["08", "25", "40", "53", "57", "58", "XX"].iter().any(|class| code.code().starts_with(class))
        && *code != SqlState::LOCK_NOT_AVAILABLE
}
