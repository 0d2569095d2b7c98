//! Compiles a SELECT that no node can maintain to a plan that PostgreSQL runs again.
//!
//! Nothing here parses the SQL. PostgreSQL analyzes it (`resolution`), and its `tree` becomes the relations and
//! conditions of the access check (`translation`, `set_operations`, `values`, `calls`), which also give the read set.

mod calls;
mod dependencies;
mod guards;
mod prefilter_conditions;
mod prefilters;
mod renewal;
mod resolution;
mod set_operations;
mod translation;
mod tree;
mod values;

use std::collections::{BTreeMap, BTreeSet};

use muster_plan::{
    Column, DefinitionId, Expr, Parameter, QualifiedName, QueryPlan, Reexecution, RowOrigin, Table,
    TableRead, Type,
};
use serde::{Deserialize, Serialize};
use sqlparser::tokenizer::Token;

pub use self::dependencies::Dependencies;
use self::prefilters::Prefilters;
pub use self::renewal::{Renewal, renew_executable};
pub(crate) use self::resolution::{ResolvedStatement, resolve_query};
use self::translation::{Context, Translator, create_block};
use self::values::{PADDED_TYPE, Value};
use crate::access::{References, Statement, check_resolved_access};
use crate::annotations::{REPLACES_POLICIES, SPARE_ROWS};
use crate::binder::{Block, CLOCK_LITERALS};
use crate::definition::ParsedDefinition;
use crate::diagnostic::{Problem, Result};
use crate::query::check_name;
use crate::schema::{CLOCK_TABLE, ColumnDefault, Schema};
use crate::source::tokenize;

/// What a node needs to run a re-executed query. A deployment stores it, and devices do not receive it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ExecutableQuery {
    /// It takes the plan's first `parameter_count` parameters as texts, and returns the plan's result columns. If the
    /// query has a LIMIT, it returns one more row, and that limit as a further column.
    pub sql: String,
    /// It equals `sql` and is slower, but fails on no row that a join with a claim excludes.
    #[serde(default)]
    pub prefiltered_sql: Option<String>,
    /// That one runs as the nodes' role, because no policy applies, and the query's role may not read a view's tables.
    #[serde(default)]
    pub is_prefiltered_without_role: bool,
    pub parameter_count: usize,
    /// The name and the value of each setting that the result can depend on.
    pub settings: Vec<(String, String)>,
    pub dependencies: Dependencies,
    /// It calls a function whose tables only its locks show.
    pub has_hidden_reads: bool,
    /// It calls a function that can read any claim. `None` if release 0.4.0 has compiled it.
    #[serde(default)]
    pub has_declared_call: Option<bool>,
    /// An argument can end a pattern of LIKE. If that is an escape character, PostgreSQL reports it only for a text
    /// that matches the rest, which would reveal the text.
    pub has_pattern_argument: bool,
    /// Present if a later deployment has compiled the query to another plan.
    #[serde(default)]
    pub renewal: Option<Box<Renewal>>,
    /// Why a later deployment could not compile it.
    #[serde(default)]
    pub refusal: Option<String>,
}

pub(crate) struct ReexecutedQuery {
    /// It has no id and no cause yet.
    pub plan: QueryPlan,
    /// The plan that release 0.4.0 gives the same SQL, which can lack reads and have wrong origins.
    released_plan: QueryPlan,
    pub executable: ExecutableQuery,
    /// With the types that PostgreSQL has inferred.
    pub statement_parameters: Vec<Parameter>,
}

impl ReexecutedQuery {
    /// Returns the plan for a catalog, and its statement. An id depends only on the SQL and the schema, so that a restored database or a
    /// new shard serves the installed applications. Nodes serve the exact plan as a renewal if it differs.
    pub fn into_deployed(
        self,
        compute_id: impl FnOnce(&QueryPlan) -> Result<DefinitionId>,
        cause: String,
    ) -> Result<(QueryPlan, ExecutableQuery)> {
        let Self { mut plan, mut released_plan, mut executable, .. } = self;
        let id = compute_id(&released_plan)?;
        for plan in [&mut plan, &mut released_plan] {
            plan.id = id;
            plan.reexecution.iter_mut().for_each(|item| item.cause.clone_from(&cause));
        }
        if plan != released_plan {
            executable.renewal = Some(Renewal { plan, executable: executable.clone() }.into());
        }
        Ok((released_plan, executable))
    }
}

/// Returns `None` until PostgreSQL has resolved the statement of `definition`.
pub(crate) fn compile_reexecuted_query<'a>(
    schema: &'a Schema,
    definition: &ParsedDefinition,
    references: &mut References<'a>,
) -> Option<Result<ReexecutedQuery>> {
    compile_columns(schema, definition, None, references)
}

/// The result has only the columns `column_names`, if these are given.
fn compile_columns<'a>(
    schema: &'a Schema,
    definition: &ParsedDefinition,
    column_names: Option<&[&str]>,
    references: &mut References<'a>,
) -> Option<Result<ReexecutedQuery>> {
    let text = &definition.statements[0].0;
    let role = definition.annotations.role.as_deref();
    let answer = schema.probes.resolve_query(&text.sql, role, &schema.access.functions)?;
    let refuse = |objection| Problem::new(text.get_line(0), objection, "");
    Some(answer.map_err(refuse).and_then(|statement| {
        compile_statement(schema, definition, &statement, column_names, references)
    }))
}

fn compile_statement<'a>(
    schema: &'a Schema,
    definition: &ParsedDefinition,
    resolved: &ResolvedStatement,
    column_names: Option<&[&str]>,
    references: &mut References<'a>,
) -> Result<ReexecutedQuery> {
    let (text, annotations) = (&definition.statements[0].0, &definition.annotations);
    let line = text.get_line(0);
    let types = (0..definition.parameter_names.len())
        .map(|index| Some(resolved.parameter_types.get(index)?.1.clone()));
    let statement_parameters = definition.create_parameters(&Vec::from_iter(types))?;
    let convert_parameter = |parameter: &Parameter| Parameter {
        value_type: get_device_type(&parameter.value_type),
        ..parameter.clone()
    };
    let parameters = Vec::from_iter(statement_parameters.iter().map(convert_parameter));
    let arguments = parameters
        .iter()
        .enumerate()
        .map(|(index, item)| Value::from_parameter(index, item.is_claim));
    let context = Context { arguments: arguments.collect(), ..Context::default() };

    let mut translator =
        Translator::new(schema, resolved, parameters, annotations.role.is_some(), line);
    let mut root = create_block();
    let [query] = resolved.trees.as_slice() else { return Err(translator.refuse_form()) };
    let values = translator.add_query(query, None, &context, &mut root)?;
    translator.push_conditions_into_branches(&root);
    check_definition(definition, &translator)?;
    let [reads, released_reads] =
        [true, false].map(|is_exact| list_reads(&translator, &root, is_exact));
    if reads.is_empty() {
        return Err(Problem::new(line, "the query reads no table", "select columns from a table"));
    }
    let find_index = |name: &&str| {
        let index = resolved.columns.iter().position(|column| column.0 == *name);
        index.ok_or_else(|| Problem::new(line, format!("the result has no column {name}"), ""))
    };
    let indexes = match column_names {
        Some(names) => names.iter().map(find_index).collect::<Result<_>>()?,
        None => Vec::from_iter(0..resolved.columns.len()),
    };
    let (values, result_columns): (Vec<_>, Vec<_>) = indexes
        .iter()
        .map(|&index| (values[index].clone(), resolved.columns[index].clone()))
        .unzip();
    let mut names = Vec::new();
    let mut columns = Vec::new();
    for ((name, value_type), value) in result_columns.iter().zip(&values) {
        let name =
            check_name(Some(name.clone()).filter(|name| name != "?column?"), &mut names, line)?;
        columns.push(Column {
            name,
            value_type: get_device_type(value_type),
            is_nullable: value.is_nullable,
        });
    }
    let [mut origins, released_origins] =
        [true, false].map(|is_exact| list_origins(&translator, &values, &result_columns, is_exact));
    origins.retain(|_| !translator.effects.has_grouping_sets);
    let failures = translator.list_exposed_failures(annotations);
    let sql = guards::defer_conditions(&resolved.sql, query, &translator.guards.is_deferred)
        .ok_or_else(|| translator.refuse_form())?;
    let format_statement = |prefilters: &Prefilters| {
        let select = create_executable_sql(resolved, &prefilters.replace_names(&sql), &indexes);
        format!("{} {select}", cast_placeholders(resolved, &prefilters.format_clause()))
    };
    let prefiltered = translator
        .check_failures(&failures, &root)
        .and_then(|()| translator.create_prefiltered_statement(&root, &failures, format_statement));
    let mut dependencies = resolved.dependencies.clone();
    dependencies.retain_columns(translator.used_columns.iter().flat_map(|(&relation, columns)| {
        let table = translator.relations[relation].table;
        columns.iter().map(move |&column| (table.name.to_sql(), &*table.columns[column].name))
    }));

    let Translator {
        parameters,
        relations,
        blocks,
        derived_relations,
        exempt_relations,
        effects,
        ..
    } = translator;
    let statement = Statement {
        schema,
        relations,
        subqueries: blocks,
        block: root,
        excluded: None,
        generated: Vec::new(),
        unordered_columns: BTreeSet::new(),
        opaque_parameters: (0..parameters.len()).filter(|_| effects.has_opaque_claim).collect(),
        exempt_relations,
        owner_relations: effects.owner_relations,
        parameter_types: parameters
            .iter()
            .map(|parameter| Some(parameter.value_type.clone()))
            .collect(),
    };
    let mut access = definition.get_access();
    let claims = parameters.iter().enumerate().filter(|(_, item)| item.is_claim);
    access.claims = claims.map(|(index, item)| (index, item.name.to_string())).collect();
    access.policy_claims = &effects.policy_claims;
    check_resolved_access(&access, &statement, &derived_relations, references)?;
    let prefiltered = prefiltered?;

    let views = resolved.relations.values().filter(|relation| relation.view.is_some());
    let reexecution = Reexecution {
        sql: text.sql.clone(),
        role: annotations.role.clone(),
        reads,
        views: BTreeSet::from_iter(views.map(|view| view.name.clone())).into_iter().collect(),
        origins,
        nullable_parameters: effects.nullable_parameters.into_iter().collect(),
        cause: String::new(),
    };
    let executable = ExecutableQuery {
        sql: create_executable_sql(resolved, &sql, &indexes),
        is_prefiltered_without_role: prefiltered.as_ref().is_some_and(|item| item.omits_role),
        prefiltered_sql: prefiltered.map(|item| item.sql),
        parameter_count: statement_parameters.len(),
        settings: resolved.settings.clone(),
        dependencies,
        has_hidden_reads: effects.has_hidden_reads,
        has_declared_call: Some(effects.has_declared_call),
        has_pattern_argument: effects.has_pattern_argument,
        renewal: None,
        refusal: None,
    };
    let released =
        Reexecution { reads: released_reads, origins: released_origins, ..reexecution.clone() };
    let [plan, released_plan] = [reexecution, released].map(|item| {
        QueryPlan::create_reexecuted(
            &definition.source.name,
            parameters.clone(),
            columns.clone(),
            item,
        )
    });
    Ok(ReexecutedQuery { plan, released_plan, executable, statement_parameters })
}

/// Checks what does not depend on the statement's conditions.
fn check_definition(definition: &ParsedDefinition, translator: &Translator) -> Result<()> {
    let (sql, annotations) = (&definition.statements[0].0.sql, &definition.annotations);
    let has_literal =
        |sql: &str, word: &str| sql.to_lowercase().contains(&muster_plan::quote_literal(word));
    if let Some(word) = CLOCK_LITERALS
        .iter()
        .find(|word| has_literal(sql, word) && !has_literal(&translator.statement.sql, word))
    {
        return Err(translator.refuse(
            format!("'{word}' would keep the time of the deployment"),
            "use now() or current_date",
        ));
    }
    if annotations.spare_count.is_some() {
        return Err(translator.refuse(
            format!("\"-- {SPARE_ROWS}:\" does not apply to a re-executed query"),
            "remove it",
        ));
    }
    let replaced_tables = definition.check_annotations(&Vec::from_iter(&translator.relations))?;
    if annotations.role.is_some() && !replaced_tables.is_empty() {
        let message = format!(
            "PostgreSQL applies all policies of the query's role, despite \"-- {REPLACES_POLICIES}:\""
        );
        return Err(translator.refuse(message, "remove that line"));
    }
    Ok(())
}

/// A device gets an enum as its label, so that a new label needs no new plan, and any type that it lacks as a text.
fn get_device_type(value_type: &Type) -> Type {
    match value_type {
        Type::Enum(_) | Type::Char(_) | Type::Other(_) => Type::Text(None),
        Type::Array(element) => Type::Array(get_device_type(element).into()),
        other => other.strip_modifier(),
    }
}

/// Casts each parameter of `sql` from a text to its type.
fn cast_placeholders(resolved: &ResolvedStatement, sql: &str) -> String {
    let (mut body, mut start) = (String::new(), 0);
    for (token, range) in tokenize(sql).0 {
        if let Token::Placeholder(text) = &token.token
            && let Some(Ok(number)) = text.strip_prefix('$').map(str::parse::<usize>)
        {
            let type_name = resolved.parameter_types[number - 1].0.to_sql();
            body += &format!("{}(CAST({text} AS {type_name}))", &sql[start..range.start]);
            start = range.end;
        }
    }
    body + &sql[start..]
}

/// It returns the result columns `indexes` of `sql`. A projection keeps the order of its subquery.
fn create_executable_sql(resolved: &ResolvedStatement, sql: &str, indexes: &[usize]) -> String {
    let mut body = cast_placeholders(resolved, sql);
    let limit_column = find_limit(&body).map_or_else(String::new, |start| {
        // A larger result fails anyway.
        let limit = format!("least(CAST({} AS bigint), 1000000)", &body[start..]);
        body.replace_range(start.., &format!(" {limit} + 1"));
        format!(", {limit}")
    });
    let names = Vec::from_iter((0..resolved.columns.len()).map(|index| format!("c{index}")));
    let columns = indexes.iter().map(|&index| (&resolved.columns[index].1, &names[index])).map(
        |(value_type, name)| match value_type {
            // A cast would not be the type's own text form.
            Type::Enum(_) | Type::Char(_) | Type::Other(_) => {
                format!(
                    "CASE pg_catalog.num_nulls({name}) WHEN 0 THEN pg_catalog.concat({name}) END"
                )
            }
            // A cast of its elements would remove their padding.
            Type::Array(element) if matches!(**element, Type::Char(_)) => {
                format!("CAST(CAST({name} AS pg_catalog.text) AS pg_catalog.text[])")
            }
            // A sum becomes a numeric when its column is widened, and a direct cast would round its quotient.
            Type::Int8 => format!("CAST(CAST({name} AS pg_catalog.text) AS pg_catalog.int8)"),
            _ => format!("CAST({name} AS {})", get_device_type(value_type).to_sql()),
        },
    );
    format!(
        "SELECT {}{limit_column} FROM ({body}) AS result ({})",
        Vec::from_iter(columns).join(", "),
        names.join(", ")
    )
}

/// The offset of the expression of the outermost LIMIT, with which PostgreSQL ends a printed query. `None` if that has a subquery.
fn find_limit(sql: &str) -> Option<usize> {
    let (mut depth, mut start) = (0, None);
    for (token, range) in tokenize(sql).0 {
        match (&token.token, &sql[range.clone()]) {
            (Token::LParen, _) => depth += 1,
            (Token::RParen, _) => depth -= 1,
            (_, "LIMIT") if depth == 0 => start = Some(range.end),
            (_, "ALL" | "SELECT") => start = None,
            _ => {}
        }
    }
    start
}

/// Without `is_exact`, those of [`ReexecutedQuery::released_plan`].
fn list_reads(translator: &Translator, root: &Block, is_exact: bool) -> Vec<TableRead> {
    let create_whole_read = |table: &QualifiedName| TableRead {
        table: table.clone(),
        columns: None,
        equalities: Vec::new(),
    };
    let mut reads = BTreeSet::from_iter(
        translator.effects.declared_tables.iter().map(|table| create_whole_read(&table.name)),
    );
    reads.extend(translator.effects.reads_clock.then(|| create_whole_read(&CLOCK_TABLE.name)));
    for block in translator.blocks.iter().chain([root]) {
        for &index in &block.relations {
            let relation = &translator.relations[index];
            // Neither locks nor counters show whether a function has read a table that the statement reads too.
            if is_exact && translator.effects.has_declared_call {
                reads.insert(create_whole_read(&relation.table.name));
                continue;
            }
            let columns = Vec::from_iter(
                translator.used_columns[&index].iter().map(|&item| &relation.table.columns[item]),
            );
            // The change stream does not carry a generated column.
            let is_streamed =
                columns.iter().all(|column| column.default != ColumnDefault::Generated);
            // A whole row, and `*` in a text body, also have the columns that a migration adds.
            let is_whole = is_exact
                && (translator.effects.has_whole_row || translator.effects.has_hidden_reads)
                && columns.len() == relation.table.columns.len();
            let conjuncts = block.conjuncts.iter().chain(relation.left_join.iter().flatten());
            let conjuncts = conjuncts.filter(|conjunct| {
                !matches!(conjunct, Expr::Compare { comparison, .. } if is_exact && comparison.operand_type == PADDED_TYPE)
            });
            let equalities = conjuncts.flat_map(Expr::iter_equal_sides).filter_map(|sides| {
                let (Expr::Column(column), &Expr::Parameter(parameter)) = sides else {
                    return None;
                };
                let schema =
                    relation.table.columns.get(column.column).filter(|_| column.source == index)?;
                let types = [
                    get_device_type(schema.value_type.as_ref()?),
                    translator.parameters[parameter].value_type.clone(),
                ];
                let has_equal_bytes = types.iter().all(Type::is_integer)
                    || (types[0] == types[1]
                        && matches!(
                            schema.value_type,
                            Some(
                                Type::Text(_)
                                    | Type::Enum(_)
                                    | Type::Uuid
                                    | Type::Date
                                    | Type::Bool
                            )
                        ));
                (has_equal_bytes && schema.default != ColumnDefault::Generated)
                    .then(|| (schema.name.clone(), parameter))
            });
            reads.insert(TableRead {
                table: relation.table.name.clone(),
                columns: (is_streamed && !is_whole)
                    .then(|| columns.iter().map(|column| column.name.clone()).collect()),
                equalities: BTreeSet::from_iter(equalities).into_iter().collect(),
            });
        }
    }
    reads.into_iter().collect()
}

/// `values` and `columns` are the result's. See [`list_reads`] for `is_exact`.
fn list_origins(
    translator: &Translator,
    values: &[Value],
    columns: &[(String, Type)],
    is_exact: bool,
) -> Vec<RowOrigin> {
    // The rows of a derived relation with one source are that source's.
    let find_row_source = |mut relation: usize| {
        while let Some(derived) = translator
            .derived_relations
            .iter()
            .find(|derived_relation| derived_relation.relation == relation)
        {
            match derived.sources.as_deref()? {
                &[source] => relation = source,
                _ => break,
            }
        }
        Some(relation)
    };
    let mut origins = BTreeMap::<usize, RowOrigin>::new();
    for (index, (value, (_, result_type))) in values.iter().zip(columns).enumerate() {
        let Some((column, source)) =
            value.find_column().and_then(|column| Some((column, find_row_source(column.source)?)))
        else {
            continue;
        };
        let table = translator.relations[source].table;
        let schema = &table.columns[column.column];
        // A write changes it without assigning it.
        if is_exact
            && schema.default == ColumnDefault::Generated
            && !table.primary_key.contains(&column.column)
        {
            continue;
        }
        let has_result_type = |candidate: &Type| {
            !matches!(candidate, Type::Char(_))
                && candidate.strip_modifier() == result_type.strip_modifier()
        };
        let Some(value_type) = schema.value_type.clone().filter(has_result_type) else { continue };
        let origin = origins.entry(source).or_insert_with(|| RowOrigin {
            table: Table { name: table.name.clone(), columns: Vec::new(), key: Vec::new() },
            result_columns: Vec::new(),
            is_required: !value.is_null_extended,
        });
        origin.table.columns.push(Column {
            name: schema.name.clone(),
            value_type,
            is_nullable: schema.is_nullable,
        });
        origin.result_columns.push(index);
    }
    let add_key = |(source, mut origin): (usize, RowOrigin)| {
        let table = translator.relations[source].table;
        let find_column = |&key: &usize| {
            origin.table.columns.iter().position(|column| column.name == table.columns[key].name)
        };
        origin.table.key = table.primary_key.iter().map(find_column).collect::<Option<_>>()?;
        (!origin.table.key.is_empty()).then_some(origin)
    };
    origins.into_iter().filter_map(add_key).collect()
}
