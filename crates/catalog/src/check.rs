//! Compiles an application directory against a live database.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use muster_plan::{Catalog, Expr, QueryPlan};
use tokio_postgres::Client;
use tokio_postgres::error::ErrorPosition;

use crate::access::{ACCESS_FILE, AccessDeclarations};
use crate::annotations::{REPLACES_POLICIES, format_table_name};
use crate::case_check::check_case_mappings;
use crate::catalog_source::{CatalogSource, QueryStatement};
use crate::compile::{Compilation, Compiler, MUTATIONS_FILE, QUERIES_FILE, ServerStatement};
use crate::diagnostic::{Problem, Severity};
use crate::overloads::{check_overloads, resolve_statement};
use crate::probes::is_statement_error;
use crate::role_access::find_role_problem;
use crate::schema::Schema;
use crate::schema_loader::load_schema;
use crate::table_check::find_table_problem;

/// A failure to check an application, as opposed to a refusal of its SQL.
#[derive(Debug, thiserror::Error)]
pub enum CheckError {
    #[error("cannot read {}", path.display())]
    Read { path: PathBuf, source: std::io::Error },
    #[error("the database request failed")]
    Database(#[from] tokio_postgres::Error),
}

/// Compiles `queries.sql` and `mutations.sql` of `app_directory` with its optional `access.conf`, and has
/// PostgreSQL prepare every statement. It executes none of them. `client` must not be in a transaction.
pub async fn check_application(
    client: &Client,
    app_directory: &Path,
) -> Result<Compilation, CheckError> {
    let read_file = |name| {
        let path = app_directory.join(name);
        std::fs::read_to_string(&path).map_err(|source| CheckError::Read { path, source })
    };
    let sql = [read_file(QUERIES_FILE)?, read_file(MUTATIONS_FILE)?];
    let access_text = match read_file(ACCESS_FILE) {
        Err(CheckError::Read { source, .. }) if source.kind() == ErrorKind::NotFound => {
            String::new()
        }
        result => result?,
    };
    let mut schema = load_schema(client).await?;
    let mut compilation = match AccessDeclarations::parse(&schema, &access_text) {
        Ok(access) => {
            schema.access = access;
            check_definitions(client, &schema, &sql, &access_text).await?
        }
        Err(diagnostics) => Compilation { diagnostics, ..Compilation::default() },
    };
    // A definition reports only its first problem, so each round can find the next link of a chain.
    let mut new_lines = compilation.missing_declarations.clone();
    while !new_lines.is_empty() {
        let lines = compilation.missing_declarations.iter();
        let text = lines.fold(access_text.clone(), |text, line| text + "\n" + line);
        let Ok(access) = AccessDeclarations::parse(&schema, &text) else { break };
        schema.access = access;
        let lines: BTreeSet<_> = run_compiler(client, &schema, &sql).await?.missing_declarations;
        new_lines = &lines - &compilation.missing_declarations;
        compilation.missing_declarations.extend(lines);
    }
    for diagnostic in &mut compilation.diagnostics {
        diagnostic.file = app_directory.join(&diagnostic.file);
    }
    Ok(compilation)
}

pub(crate) async fn run_compiler<'a>(
    client: &Client,
    schema: &'a Schema,
    [queries_sql, mutations_sql]: &[String; 2],
) -> Result<Compiler<'a>, tokio_postgres::Error> {
    let mut compiler = Compiler::run(schema, queries_sql, mutations_sql);
    while schema.probes.answer_questions(client).await? {
        compiler = Compiler::run(schema, queries_sql, mutations_sql);
    }
    Ok(compiler)
}

async fn check_definitions(
    client: &Client,
    schema: &Schema,
    sql: &[String; 2],
    access_text: &str,
) -> Result<Compilation, CheckError> {
    let mut compiler = run_compiler(client, schema, sql).await?;
    for statement in &compiler.statements {
        let mut problem = prepare_statement(client, statement, &statement.text.sql).await?;
        if problem.is_none() && statement.file == MUTATIONS_FILE {
            // A name in a copy of a join's condition can be ambiguous.
            let ordered_sql = crate::order_guards(&statement.text.sql, &statement.parameters);
            problem = prepare_statement(client, statement, &ordered_sql).await?;
        }
        if let Some(problem) = problem {
            let name = Some(statement.definition.as_str());
            compiler.diagnostics.push(problem.into_diagnostic(
                Severity::Error,
                statement.file,
                name,
            ));
        }
    }
    let statements = std::mem::take(&mut compiler.statements);
    let executables = std::mem::take(&mut compiler.executables);
    let mut compilation = compiler.finish();
    let catalog = compilation.catalog.clone();
    for (catalog, plan) in
        catalog.iter().flat_map(|item| item.queries.iter().map(move |plan| (item, plan)))
    {
        let statement =
            statements.iter().find(|statement| statement.definition == plan.get_definition_name());
        let line = statement.map_or(1, |statement| statement.text.get_line(0));
        let problem = check_case_mappings(client, plan, line).await?;
        if let Some(problem) = problem.or(check_role(client, catalog, plan, line).await?) {
            let diagnostic =
                problem.into_diagnostic(Severity::Error, QUERIES_FILE, Some(&plan.name));
            compilation.diagnostics.push(diagnostic);
            compilation.catalog = None;
        }
    }
    let Some(catalog) = &mut compilation.catalog else { return Ok(compilation) };
    let mut source = CatalogSource {
        queries_sql: sql[0].clone(),
        mutations_sql: sql[1].clone(),
        access_text: access_text.into(),
        query_statements: Vec::new(),
        executables,
        known_identities: schema
            .overloads
            .iter()
            .map(|overload| overload.identity.clone())
            .collect(),
    };
    let (mut refusals, mut has_new_cause) = (Vec::new(), false);
    for statement in statements.iter().filter(|statement| statement.file == QUERIES_FILE) {
        let problem = add_query_statement(client, schema, catalog, statement, &mut source).await?;
        // A derived query has a prefix, and cannot be re-executed.
        if let Some(cause) =
            problem.as_ref().filter(|problem| problem.is_unsupported && statement.prefix.is_empty())
        {
            let mut causes = schema.probes.unmaintainable_queries.lock().unwrap();
            has_new_cause |= causes.insert(statement.definition.clone(), cause.clone()).is_none();
        }
        refusals.extend(problem.map(|problem| {
            problem.into_diagnostic(Severity::Error, QUERIES_FILE, Some(&statement.definition))
        }));
    }
    if has_new_cause {
        return Box::pin(check_definitions(client, schema, sql, access_text)).await;
    }
    for definition in statements.chunk_by(|a, b| (a.file, &a.definition) == (b.file, &b.definition))
    {
        for (index, statement) in definition.iter().enumerate() {
            let problem = find_table_problem(client, catalog, (index, statement)).await?;
            let name = Some(statement.definition.as_str());
            refusals.extend(
                problem
                    .map(|problem| problem.into_diagnostic(Severity::Error, statement.file, name)),
            );
        }
    }
    catalog.source = Some(serde_json::json!(source).to_string().into());
    compilation.catalog.take_if(|_| !refusals.is_empty());
    compilation.diagnostics.extend(refusals);
    Ok(compilation)
}

/// Adds a query to `source`. Returns its refusal if its plans lack an overload that PostgreSQL applies.
async fn add_query_statement(
    client: &Client,
    schema: &Schema,
    catalog: &Catalog,
    statement: &ServerStatement,
    source: &mut CatalogSource,
) -> Result<Option<Problem>, tokio_postgres::Error> {
    let (name, line) = (statement.definition.as_str(), statement.text.get_line(0));
    let sql = format!("{}{}", statement.prefix, statement.text.sql);
    let parameter_types =
        Vec::from_iter(statement.parameters.iter().map(|parameter| parameter.value_type.clone()));
    let is_reexecuted = source.executables.contains_key(name);
    let is_delegated = |root: &Expr| root.contains(|expr| matches!(expr, Expr::Sql(_)));
    let needs_resolution =
        catalog.iter_parts(name).any(|plan| plan.iter_expressions().any(is_delegated))
            || !schema.overloads.is_empty()
            || is_reexecuted;
    let resolution = match needs_resolution {
        true => resolve_statement(client, &sql, &parameter_types, None).await?,
        false => Ok(BTreeSet::new()),
    };
    source.query_statements.push(QueryStatement { name: name.into(), sql, parameter_types });
    let identities = match resolution {
        Ok(identities) => identities,
        Err(objection) => {
            let fix = "correct the SQL, or grant the role TEMPORARY on the database";
            return Ok(Some(Problem::new(line, format!("PostgreSQL reports: {objection}"), fix)));
        }
    };
    let rewritten_names = &statement.text.rewritten_names;
    let result =
        check_overloads(catalog, (name, line), &schema.overloads, &identities, rewritten_names);
    source.known_identities.extend(identities);
    Ok(result.err().filter(|_| !is_reexecuted))
}

/// Refuses a query that PostgreSQL would not run with the policies of its role.
async fn check_role(
    client: &Client,
    catalog: &Catalog,
    plan: &QueryPlan,
    line: usize,
) -> Result<Option<Problem>, tokio_postgres::Error> {
    for table in plan.sources.iter().map(|source| &source.table) {
        for secured in catalog.iter_secured_tables(&plan.name, &table.name) {
            let Some(compiled) = &secured.compiled else { continue };
            if let Some(cause) = find_role_problem(client, table, compiled).await? {
                let fix = format!(
                    "name the role of signed-in users, and grant it SELECT; or write the conditions in \
                     this SQL, and add the line \"-- {REPLACES_POLICIES}: {}\"",
                    format_table_name(&table.name)
                );
                return Ok(Some(Problem::new(line, format!("table {}: {cause}", table.name), fix)));
            }
        }
    }
    Ok(None)
}

/// Returns PostgreSQL's objection to the statement, if it has one.
async fn prepare_statement(
    client: &Client,
    statement: &ServerStatement,
    text: &str,
) -> Result<Option<Problem>, tokio_postgres::Error> {
    let types: Vec<_> =
        statement.parameters.iter().map(|parameter| parameter.value_type.to_sql()).collect();
    let types = if types.is_empty() { String::new() } else { format!("({})", types.join(", ")) };
    let prefix = format!("PREPARE muster_check {types} AS {}", statement.prefix);
    let sql = format!("{prefix}{text}");
    // The extended protocol accepts only one statement, whatever the text contains.
    let result = match text.starts_with("call ") {
        // PREPARE does not accept CALL.
        true => client.prepare(text).await.map(drop),
        false => match client.execute(&sql, &[]).await {
            Ok(_) => client.batch_execute("DEALLOCATE muster_check").await,
            Err(error) => Err(error),
        },
    };
    let Err(error) = result else { return Ok(None) };
    let Some(details) = error.as_db_error().filter(|details| is_statement_error(details.code()))
    else {
        return Err(error);
    };
    let character_index = match details.position() {
        Some(ErrorPosition::Original(position)) => (*position as usize).saturating_sub(1),
        _ => 0,
    };
    let offset = sql.char_indices().nth(character_index).map_or(sql.len(), |(offset, _)| offset);
    let line = statement.text.get_line(offset.saturating_sub(prefix.len()));
    let fix = details.hint().or(details.detail()).unwrap_or("correct the SQL");
    Ok(Some(Problem::new(line, format!("PostgreSQL reports: {}", details.message()), fix)))
}
