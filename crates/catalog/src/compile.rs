//! Compiles the SQL of an application to a catalog.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use muster_plan::{
    Catalog, CompiledPolicies, ComposedQuery, DefinitionId, Parameter, QualifiedName, SecuredTable,
    quote_identifier,
};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::json;

use crate::access::{AccessDeclarations, ClaimKeys, References};
use crate::annotations::{AFTER_RESTORE, Annotations, ELSE_REJECT, NO_VERSION, SHARED_TRANSACTION};
use crate::composition::{
    CompiledComposition, compile_composed_query, has_converted_using_column, may_need_composition,
    qualify_names,
};
use crate::definition::ParsedDefinition;
use crate::diagnostic::{Diagnostic, Problem, Result, Severity};
use crate::mutation::{CompiledMutation, check_parameter_types, compile_mutation, parse_mutation};
use crate::query::{
    CompiledQuery, apply_policies, compile_query, compose_derived_query,
    remove_undeclared_spare_rows,
};
use crate::reexecution::{ExecutableQuery, compile_reexecuted_query};
use crate::schema::{CLOCK_TABLE, PolicySchema, Schema};
use crate::source::{DefinitionSource, StatementText, split_file, split_statements};

pub const QUERIES_FILE: &str = "queries.sql";
pub const MUTATIONS_FILE: &str = "mutations.sql";

/// `catalog` is present exactly if no diagnostic is an error.
#[derive(Clone, Debug, Default)]
pub struct Compilation {
    pub catalog: Option<Catalog>,
    /// The queries' and then the mutations', in order of line.
    pub diagnostics: Vec<Diagnostic>,
    /// The lines of `access.conf` that would remove diagnostics. Only a person can tell which are true.
    pub missing_declarations: BTreeSet<String>,
    /// Those with which the application was compiled.
    pub access: AccessDeclarations,
}

/// A compiled statement, for PostgreSQL to verify.
pub(crate) struct ServerStatement {
    pub file: &'static str,
    pub definition: String,
    pub parameters: Vec<Parameter>,
    /// For a derived query, the WITH clause that defines its parent.
    pub prefix: String,
    pub text: StatementText,
}

pub(crate) struct Compiler<'a> {
    schema: &'a Schema,
    queries: Vec<(ParsedDefinition, CompiledQuery)>,
    composed_queries: Vec<Arc<ComposedQuery>>,
    /// By name: what a derived query reads of a composed one.
    composed_results: BTreeMap<String, (ParsedDefinition, CompiledQuery)>,
    mutations: Vec<CompiledMutation<'a>>,
    /// Those of the file that is being compiled.
    default_annotations: Annotations,
    references: References<'a>,
    claim_keys: ClaimKeys<'a>,
    pub missing_declarations: BTreeSet<String>,
    secured_tables: Vec<SecuredTable>,
    pub statements: Vec<ServerStatement>,
    /// By the name of each re-executed query.
    pub executables: BTreeMap<String, ExecutableQuery>,
    pub diagnostics: Vec<Diagnostic>,
    /// Those of `diagnostics` that come from the access check.
    pub access_refusals: Vec<Diagnostic>,
}

/// Compiles without a database. Unlike [`crate::check_application`], it does not find the errors
/// that PostgreSQL would report in the parts of a mutation that only the server evaluates.
pub fn compile(schema: &Schema, queries_sql: &str, mutations_sql: &str) -> Compilation {
    Compiler::run(schema, queries_sql, mutations_sql).finish()
}

impl<'a> Compiler<'a> {
    pub fn run(schema: &'a Schema, queries_sql: &str, mutations_sql: &str) -> Self {
        let mut compiler = Self {
            schema,
            queries: Vec::new(),
            composed_queries: Vec::new(),
            composed_results: BTreeMap::new(),
            mutations: Vec::new(),
            default_annotations: Annotations::default(),
            references: References::default(),
            claim_keys: ClaimKeys::default(),
            missing_declarations: BTreeSet::new(),
            secured_tables: Vec::new(),
            statements: Vec::new(),
            executables: BTreeMap::new(),
            diagnostics: Vec::new(),
            access_refusals: Vec::new(),
        };
        if schema.encoding != "UTF8" {
            let message = format!("the database's encoding is {}", schema.encoding);
            let problem = Problem::new(1, message, "use a database with the encoding UTF8");
            compiler.report_error(QUERIES_FILE, None, problem);
        }
        let sources = compiler.split_named_definitions(QUERIES_FILE, queries_sql);
        let mut derived = Vec::new();
        for source in &sources {
            let (references, statement_count) =
                (compiler.references.clone(), compiler.statements.len());
            let result = ParsedDefinition::parse(source, Vec::new()).and_then(|definition| {
                match compiler.find_parent_name(&definition, &sources)? {
                    Some(parent_name) => derived.push((source, parent_name)),
                    None => compiler.add_query(definition)?,
                }
                Ok(())
            });
            let known_cause =
                schema.probes.unmaintainable_queries.lock().unwrap().get(&source.name).cloned();
            let result = known_cause.map_or(result, Err).or_else(|problem| {
                compiler.discard_query(&source.name, references, statement_count);
                if problem.is_final {
                    Err(problem)
                } else {
                    compiler.add_reexecuted_query(source, problem)
                }
            });
            compiler.report_result(QUERIES_FILE, source, result);
        }
        for (source, parent_name) in derived {
            let result = compiler.add_derived_query(source, parent_name);
            compiler.report_result(QUERIES_FILE, source, result);
        }
        for source in compiler.split_named_definitions(MUTATIONS_FILE, mutations_sql) {
            let result = compiler.add_mutation(&source);
            compiler.report_result(MUTATIONS_FILE, &source, result);
        }
        let problems = compiler.mutations.iter().filter_map(|mutation| {
            Some((
                mutation.plan.name.clone(),
                mutation.check_references(&compiler.references).err()?,
            ))
        });
        for (name, problem) in Vec::from_iter(problems) {
            compiler.report_error(MUTATIONS_FILE, Some(&name), problem);
        }
        compiler
    }

    pub fn finish(mut self) -> Compilation {
        self.diagnostics.sort_by_key(|diagnostic| {
            (diagnostic.file.as_os_str() != QUERIES_FILE, diagnostic.line)
        });
        let compilation = Compilation {
            catalog: None,
            diagnostics: self.diagnostics,
            missing_declarations: self.missing_declarations,
            access: self.schema.access.clone(),
        };
        if compilation.diagnostics.iter().any(|diagnostic| diagnostic.severity == Severity::Error) {
            return compilation;
        }
        self.queries.sort_by_key(|(definition, _)| definition.source.line);
        let mutations: Vec<_> =
            self.mutations.into_iter().map(|mutation| Arc::new(mutation.plan)).collect();
        let mut queries: Vec<_> =
            self.queries.into_iter().map(|(_, item)| Arc::new(item.plan)).collect();
        for index in crate::query::add_public_operands(&mut queries) {
            renew_query_id(&mut queries, index);
        }
        for index in muster_plan::propagate_derived_orders(&mut queries) {
            renew_query_id(&mut queries, index);
        }
        let mut ids: Vec<_> = queries.iter().map(|plan| plan.id).collect();
        ids.extend(mutations.iter().map(|plan| plan.id));
        // A mutation's id omits its predictions, but a device must download a catalog that adds some.
        for plan in &mutations {
            let predictions =
                Vec::from_iter(plan.statements.iter().flat_map(|statement| &statement.predictions));
            if !predictions.is_empty() {
                ids.push(hash_bytes(json!((plan.id, predictions)).to_string().as_bytes()));
            }
            if plan.applies_after_restore {
                ids.push(hash_bytes(json!((plan.id, AFTER_RESTORE)).to_string().as_bytes()));
            }
            if !plan.shared_functions.is_empty() {
                let declaration = json!((plan.id, SHARED_TRANSACTION, &plan.shared_functions));
                ids.push(hash_bytes(declaration.to_string().as_bytes()));
            }
            if !plan.versionless_functions.is_empty() {
                let declaration = json!((plan.id, NO_VERSION, &plan.versionless_functions));
                ids.push(hash_bytes(declaration.to_string().as_bytes()));
            }
            let codes =
                Vec::from_iter(plan.statements.iter().map(|statement| &statement.rejection_code));
            if codes.iter().any(|code| code.is_some()) {
                ids.push(hash_bytes(json!((plan.id, ELSE_REJECT, codes)).to_string().as_bytes()));
            }
            for sql in plan.statements.iter().flat_map(|statement| &statement.executed_sql) {
                ids.push(hash_bytes(json!((plan.id, sql)).to_string().as_bytes()));
            }
            let flags =
                Vec::from_iter(plan.statements.iter().map(|statement| statement.is_continued));
            if flags.contains(&true) {
                ids.push(hash_bytes(json!((plan.id, flags)).to_string().as_bytes()));
            }
            let defaults = Vec::from_iter(
                plan.statements.iter().flat_map(|statement| &statement.default_assignments),
            );
            if !defaults.is_empty() {
                ids.push(hash_bytes(json!((plan.id, defaults)).to_string().as_bytes()));
            }
            let forms =
                Vec::from_iter(plan.statements.iter().flat_map(|statement| &statement.device_form));
            if !forms.is_empty() {
                ids.push(hash_bytes(json!((plan.id, forms)).to_string().as_bytes()));
            }
            let names = Vec::from_iter(plan.statements.iter().flat_map(|statement| {
                statement
                    .generated_columns
                    .iter()
                    .chain(statement.indirect_relations.iter().flatten())
            }));
            if !names.is_empty() {
                ids.push(hash_bytes(json!((plan.id, names)).to_string().as_bytes()));
            }
        }
        let secured_tables = self.secured_tables;
        ids.extend(
            secured_tables.iter().map(|table| hash_bytes(json!(table).to_string().as_bytes())),
        );
        let composed_queries = self.composed_queries;
        ids.extend(
            composed_queries.iter().map(|query| hash_bytes(json!(query).to_string().as_bytes())),
        );
        let attachment_columns = Vec::from_iter(self.schema.access.attachment_columns.clone());
        ids.extend(
            attachment_columns
                .iter()
                .map(|column| hash_bytes(json!(column).to_string().as_bytes())),
        );
        ids.sort();
        let id = hash_bytes(&ids.iter().flat_map(|id| id.0).collect::<Vec<_>>());
        let format_version = Catalog::FORMAT_VERSION;
        let catalog = Catalog {
            format_version,
            id,
            adapted_from: None,
            sender_version: None,
            queries,
            mutations,
            secured_tables,
            composed_queries,
            source: None,
            attachment_columns,
        };
        Compilation { catalog: Some(catalog), ..compilation }
    }

    fn report_error(&mut self, file: &str, definition: Option<&str>, problem: Problem) {
        self.missing_declarations.extend(problem.declaration.clone());
        let is_of_access = problem.exemption.is_some() || problem.is_final;
        let diagnostic = problem.into_diagnostic(Severity::Error, file, definition);
        self.access_refusals.extend(is_of_access.then(|| diagnostic.clone()));
        self.diagnostics.push(diagnostic);
    }

    fn report_result(&mut self, file: &str, source: &DefinitionSource, result: Result<()>) {
        let claim_result =
            self.claim_keys.add_definition(self.schema, &mut self.references, source.line);
        if let Err(problem) = result.and(claim_result) {
            self.report_error(file, Some(&source.name), problem);
        }
    }

    /// Returns the definitions of a file, and reports SQL without a name and repeated names.
    fn split_named_definitions(&mut self, file: &str, sql: &str) -> Vec<DefinitionSource> {
        let (preamble, sources) = split_file(sql);
        let statements = split_statements(&preamble, 1, &mut Vec::new());
        let defaults = Annotations::parse_defaults(&preamble);
        self.default_annotations = defaults.clone().unwrap_or_default();
        let role = &mut self.default_annotations.role;
        *role = role.take().or_else(|| self.schema.access.role.clone());
        match defaults.and(statements).as_deref() {
            Ok([]) => {}
            Ok([statement, ..]) => {
                let fix = "put a line \"-- name: NAME\" before it";
                let problem = Problem::new(statement.get_line(0), "the statement has no name", fix);
                self.report_error(file, None, problem);
            }
            Err(problem) => self.report_error(file, None, problem.clone()),
        }
        let mut lines = std::collections::HashMap::new();
        for source in &sources {
            if let Some(line) = lines.insert(source.name.to_ascii_lowercase(), source.line) {
                let message = format!("the name is already defined at line {line}");
                let problem = Problem::new(source.line, message, "rename one of the two");
                self.report_error(file, Some(&source.name), problem);
            }
        }
        sources
    }

    /// Returns the query that FROM names, unless a table has that name.
    fn find_parent_name<'s>(
        &self,
        definition: &ParsedDefinition,
        sources: &'s [DefinitionSource],
    ) -> Result<Option<&'s str>> {
        let from = definition.get_select()?.from.first();
        let from = from.filter(|from| self.schema.find_table(&from.name).is_none());
        let Some([name]) = from.map(|from| from.name.as_slice()) else { return Ok(None) };
        let mut names = sources.iter().map(|source| source.name.as_str());
        Ok(names.find(|known| known.eq_ignore_ascii_case(name)))
    }

    fn add_derived_query(&mut self, source: &DefinitionSource, parent_name: &str) -> Result<()> {
        let find_parent =
            || self.queries.iter().find(|(candidate, _)| candidate.source.name == parent_name);
        let parent = self.composed_results.get(parent_name).or_else(find_parent);
        let (parent_definition, parent) = match parent {
            None => Err("is refused, or is itself derived"),
            Some((_, item)) if item.plan.parent.is_some() => Err("is itself derived"),
            Some((_, item)) if item.plan.reexecution.is_some() => Err("is re-executed"),
            Some((_, item)) if item.result_table.columns.is_empty() => Err("is a count"),
            Some(parent) => Ok(parent),
        }
        .map_err(|reason| {
            let message = format!("the query {parent_name} {reason}");
            Problem::new(source.line, message, "select from a query of table rows")
        })?;
        let mut definition =
            ParsedDefinition::parse(source, parent_definition.parameter_names.clone())?;
        definition.annotations.add_defaults(&self.default_annotations);
        let policies = apply_policies(self.schema, &mut definition)?;
        let select = definition.get_select()?;
        // A derived query reads no table, so it adds no reference.
        let mut references = References::default();
        let query = compile_query(self.schema, &definition, select, Some(parent), &mut references)
            .map_err(|problem| policies.explain_problem(problem))?;
        let parameters = &query.plan.parameters[..definition.parameter_names.len()];
        policies.check_claims(parameters, select.line)?;
        let name = quote_identifier(&select.from[0].name[0]);
        let prefix = format!("WITH {name} AS ({}) ", parent_definition.statements[0].0.sql);
        self.add_statements(QUERIES_FILE, &definition, parameters, &prefix);
        match self.composed_queries.iter().find(|query| &*query.name == parent_name) {
            Some(parent) => {
                let composed = compose_derived_query(query.plan, parent, select.line)?;
                compute_id(&composed, select.line)?;
                self.composed_queries.push(Arc::new(composed));
                Ok(())
            }
            None => self.add_plan(&definition, query, &policies.tables),
        }
    }

    fn add_query(&mut self, mut definition: ParsedDefinition) -> Result<()> {
        definition.annotations.add_defaults(&self.default_annotations);
        let policies = apply_policies(self.schema, &mut definition)?;
        let select = definition.get_select()?;
        let queries =
            self.compile_plans(&definition).map_err(|problem| policies.explain_problem(problem))?;
        let parameters = queries[0].plan.parameters.clone();
        policies.check_claims(&parameters, select.line)?;
        self.add_statements(QUERIES_FILE, &definition, &parameters, "");
        queries
            .into_iter()
            .try_for_each(|query| self.add_plan(&definition, query, &policies.tables))
    }

    /// Removes what the compiler has added for the refused query `name`, before which it had `references` and
    /// `statement_count` statements.
    fn discard_query(&mut self, name: &str, references: References<'a>, statement_count: usize) {
        self.references = references;
        self.statements.truncate(statement_count);
        self.queries.retain(|(definition, _)| definition.source.name != name);
        self.composed_queries.retain(|query| &*query.name != name);
        self.composed_results.remove(name);
        self.secured_tables
            .retain(|table| table.query.split(muster_plan::PART_SEPARATOR).next() != Some(name));
    }

    /// `cause` is why a node cannot maintain the query.
    fn add_reexecuted_query(&mut self, source: &DefinitionSource, cause: Problem) -> Result<()> {
        let Some(mut definition) = ParsedDefinition::tokenize_query(source) else {
            return Err(cause);
        };
        definition.annotations.add_defaults(&self.default_annotations);
        let query = match compile_reexecuted_query(self.schema, &definition, &mut self.references) {
            None => return Err(cause),
            Some(result) => result.map_err(|problem| combine_refusals(cause.clone(), problem))?,
        };
        let statement_parameters = query.statement_parameters.clone();
        let cause = format!("{} (to change that: {})", cause.message, cause.fix);
        let (plan, executable) =
            query.into_deployed(|plan| compute_id(plan, source.line), cause)?;
        // A change of the role's privileges then runs the query again.
        for (role, table) in definition.annotations.role.iter().zip(plan.iter_read_tables()) {
            let compiled = Some(CompiledPolicies {
                role: role.clone(),
                fingerprint: String::new(),
                is_named: false,
            });
            self.secured_tables.push(SecuredTable {
                query: plan.name.clone(),
                table: table.clone(),
                compiled,
            });
        }
        self.add_statements(QUERIES_FILE, &definition, &statement_parameters, "");
        self.executables.insert(source.name.clone(), executable);
        self.queries.push((definition, CompiledQuery::from_reexecuted_plan(plan)));
        Ok(())
    }

    /// Returns the query's plan, or else those of its parts.
    fn compile_plans(&mut self, definition: &ParsedDefinition) -> Result<Vec<CompiledQuery>> {
        let select = definition.get_select()?;
        let result =
            if select.has_from_subquery() || has_converted_using_column(self.schema, select) {
                let (mut definition, mut select) = (definition.clone(), select.clone());
                qualify_names(self.schema, &mut select)?;
                // The text also names WITH queries, and the tables of those that nothing reads.
                definition.statements[0].0.table_names.clear();
                compile_query(self.schema, &definition, &select, None, &mut self.references)
            } else {
                compile_query(self.schema, definition, select, None, &mut self.references)
            };
        if result.is_ok() || !may_need_composition(select) {
            // PostgreSQL may read a table for a policy, which a node may not without a restriction.
            let has_policies = definition.annotations.role.is_some();
            return result.map(|query| vec![query]).map_err(|problem| Problem {
                is_final: problem.exemption.is_some() && !has_policies,
                ..problem
            });
        }
        let CompiledComposition { query, parts, result } =
            compile_composed_query(self.schema, definition, &mut self.references)?;
        compute_id(&query, select.line)?;
        self.composed_queries.push(Arc::new(query));
        self.composed_results.insert(definition.source.name.clone(), (definition.clone(), result));
        Ok(parts)
    }

    fn add_plan(
        &mut self,
        definition: &ParsedDefinition,
        mut query: CompiledQuery,
        policy_tables: &[QualifiedName],
    ) -> Result<()> {
        let tables =
            BTreeSet::from_iter(query.plan.sources.iter().map(|source| &source.table.name));
        // The role also needs a privilege on each table that has no policies.
        let is_read_by_role = |table: &&QualifiedName| {
            policy_tables.contains(table)
                || (definition.annotations.role.is_some()
                    && query.plan.parent.is_none()
                    && **table != CLOCK_TABLE.name
                    && !query.replaced_policies.contains(table))
        };
        for table in tables.into_iter().filter(is_read_by_role).cloned() {
            let role = definition.annotations.role.clone().unwrap_or_default();
            let policies =
                if policy_tables.contains(&table) { self.schema.policies.as_slice() } else { &[] };
            let fingerprint = PolicySchema::create_fingerprint(policies, &table, &role);
            let is_named = definition.statements[0].0.table_names.iter().any(|(name, _)| {
                self.schema.find_table(name).is_some_and(|candidate| candidate.name == table)
            });
            let compiled = Some(CompiledPolicies { role, fingerprint, is_named });
            self.secured_tables.push(SecuredTable {
                query: query.plan.name.clone(),
                table,
                compiled,
            });
        }
        self.secured_tables.extend(query.replaced_policies.drain(..).map(|table| SecuredTable {
            query: query.plan.name.clone(),
            table,
            compiled: None,
        }));
        let line = definition.get_select()?.line;
        // A device that chooses the LIMIT can ask for any page.
        let parts = self.composed_queries.iter().flat_map(|composed| &composed.parts);
        let mut pages = parts.filter(|part| part.queries.len() > 1).flat_map(|part| &part.queries);
        if pages.all(|(name, _)| *name != query.plan.name) {
            query.warnings.extend(remove_undeclared_spare_rows(self.schema, &mut query.plan, line));
        }
        query.plan.id = compute_id(&query.plan, line)?;
        for warning in query.warnings.drain(..) {
            self.missing_declarations.extend(warning.declaration.clone());
            let diagnostic = warning.into_diagnostic(
                Severity::Warning,
                QUERIES_FILE,
                Some(&definition.source.name),
            );
            if !self.diagnostics.contains(&diagnostic) {
                self.diagnostics.push(diagnostic);
            }
        }
        self.queries.push((definition.clone(), query));
        Ok(())
    }

    fn add_mutation(&mut self, source: &DefinitionSource) -> Result<()> {
        let mut definition = parse_mutation(self.schema, source)?;
        definition.annotations.add_defaults(&self.default_annotations);
        let mut mutation = compile_mutation(self.schema, &definition, &mut self.references)?;
        check_parameter_types(self.schema, &definition, &mutation.plan)?;
        let attachment_columns = Vec::from_iter(self.schema.access.attachment_columns.clone());
        mutation.plan.list_attachment_parameters(&attachment_columns).map_err(|error| {
            let line = definition.statements[error.statement].0.get_line(0);
            Problem::new(line, error.to_string(), "assign the hash as it is, as in photo = :photo")
        })?;
        // The fields that are cleared here do not change what the SQL does, so the id omits them.
        compute_id(&mutation.plan, source.line)?;
        let mut identity = mutation.plan.clone();
        identity.applies_after_restore = false;
        identity.shared_functions.clear();
        identity.versionless_functions.clear();
        for statement in &mut identity.statements {
            statement.predictions.clear();
            statement.default_assignments.clear();
            statement.generated_columns.clear();
            statement.indirect_relations = None;
            statement.device_form = None;
            statement.rejection_code = None;
            (statement.returning_clause, statement.executed_sql) = (None, None);
            (statement.combined_sql, statement.is_continued) = (None, false);
        }
        mutation.plan.id = compute_id(&identity, source.line)?;
        self.add_statements(MUTATIONS_FILE, &definition, &mutation.plan.parameters, "");
        self.mutations.push(mutation);
        Ok(())
    }

    fn add_statements(
        &mut self,
        file: &'static str,
        definition: &ParsedDefinition,
        parameters: &[Parameter],
        prefix: &str,
    ) {
        self.statements.extend(definition.statements.iter().map(|(text, _)| ServerStatement {
            file,
            definition: definition.source.name.clone(),
            parameters: parameters.to_vec(),
            prefix: prefix.to_owned(),
            text: text.clone(),
        }));
    }
}

/// The refusal of a query that a node cannot maintain because of `cause`, and PostgreSQL not run again because of `problem`.
fn combine_refusals(cause: Problem, problem: Problem) -> Problem {
    match (&cause.exemption, &problem.exemption) {
        (None, Some(_)) => problem,
        (Some(_), _) => cause,
        _ if cause.message == problem.message => cause,
        _ => {
            let message = format!(
                "{}, and the query cannot be re-executed: {}",
                cause.message, problem.message
            );
            let is_new = !problem.fix.is_empty() && problem.fix != cause.fix;
            let fix = if is_new {
                format!("{}; or, to have it re-executed, {}", cause.fix, problem.fix)
            } else {
                cause.fix
            };
            Problem { message, fix, is_final: problem.is_final, ..cause }
        }
    }
}

/// Hashes a plan, and refuses one that is nested too deeply to be read back from a catalog's JSON.
fn compute_id<T: Serialize + DeserializeOwned>(plan: &T, line: usize) -> Result<DefinitionId> {
    // The arrays stand for the levels of JSON that enclose a plan in a stored catalog.
    let json = serde_json::to_vec(&[[[[plan]]]]).map_err(|_| Problem::too_deep(line))?;
    serde_json::from_slice::<[[[[T; 1]; 1]; 1]; 1]>(&json).map_err(|_| Problem::too_deep(line))?;
    Ok(hash_bytes(&json))
}

/// Gives another id to a query whose entries now carry more ranks, and to its derived queries.
fn renew_query_id(queries: &mut [Arc<muster_plan::QueryPlan>], index: usize) {
    let plan = Arc::make_mut(&mut queries[index]);
    let old_id = plan.id;
    plan.id = hash_bytes(&serde_json::to_vec(plan).expect("a plan has no fallible serializer"));
    let new_id = plan.id;
    for index in 0..queries.len() {
        if queries[index].parent == Some(old_id) {
            Arc::make_mut(&mut queries[index]).parent = Some(new_id);
            renew_query_id(queries, index);
        }
    }
}

fn hash_bytes(bytes: &[u8]) -> DefinitionId {
    let mut id = DefinitionId::default();
    blake3::Hasher::new().update(bytes).finalize_xof().fill(&mut id.0);
    id
}
