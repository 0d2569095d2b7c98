//! Compiles a mutation's statements to the effect that a device predicts.

mod captured_names;
mod conflict;
mod device_form;
mod elements;
mod parameter_types;
mod planner;
mod returned_rows;
mod subject;
mod target_rows;
mod with_clauses;

use std::collections::BTreeSet;

use muster_plan::{
    Action, ColumnRef, DefinitionId, Expr, MutationPlan, Name, PolicyRole, RowCount, Statement,
    Type, Value,
};

pub(crate) use self::captured_names::find_captured_name;
pub use self::captured_names::list_shadowing_columns;
pub(crate) use self::parameter_types::check_parameter_types;
pub(crate) use self::subject::parse_mutation;
use self::target_rows::{TargetRows, classify_target_rows, has_version_guard};
use crate::access::{
    self, References, Write, check_guard_order, check_mutation_access, check_mutation_references,
};
use crate::annotations::{DeclaredRows, ELSE_REJECT, format_identifier};
use crate::binder::{
    Binder, Block, Mode, Typed, check_table_is_streamed, create_missing_column_problem,
};
use crate::definition::ParsedDefinition;
use crate::diagnostic::{Problem, Result};
use crate::expr_tree::{contains_unknown, reads_rows};
use crate::schema::{ColumnDefault, Schema, TableKind};
use crate::source::StatementText;
use crate::syntax::{self, FromItem, Node, NodeKind, Select, SelectItem, parse_expression};

/// The target is the first relation that a statement binds.
const TARGET: usize = 0;

struct BoundStatement<'a> {
    binder: Binder<'a>,
    action: Action,
    block: Block,
    assignments: Assignments,
    /// The arguments of each function that a call runs.
    arguments: Vec<Vec<Expr>>,
}

/// Each list has `(column of the target's schema, value)`.
#[derive(Default)]
struct Assignments {
    predicted: Vec<(usize, Expr)>,
    /// The values that a device can influence, also in columns of unsupported types.
    influenced: Vec<(usize, Expr)>,
    /// `(index into predicted, value)` for the values that read the server's clock.
    from_clock: Vec<(usize, Expr)>,
}

/// An assigned value other than DEFAULT.
struct BoundValue<'n> {
    node: &'n Node,
    typed: Typed,
    /// What the access check takes it for. `None` for a call without arguments, and the column for
    /// a subquery that selects one.
    origin: Option<Expr>,
}

pub(crate) struct CompiledMutation<'a> {
    /// Its id is not assigned yet.
    pub plan: MutationPlan,
    definition: ParsedDefinition,
    writes: Vec<Write<'a>>,
}

impl<'a> CompiledMutation<'a> {
    /// Completes the access check, once `references` has those of every definition.
    pub fn check_references(&self, references: &References<'a>) -> Result<()> {
        check_mutation_references(&self.definition.get_access(), &self.writes, references)
    }
}

/// Adds the columns on which the mutation's restrictions rely to `references`.
pub(crate) fn compile_mutation<'a>(
    schema: &'a Schema,
    definition: &ParsedDefinition,
    references: &mut References<'a>,
) -> Result<CompiledMutation<'a>> {
    let mut parameter_types = infer_remaining_types(schema, definition)?;
    let subject_parameter = subject::declare_subject(schema, definition, &mut parameter_types);
    let (mut statements, mut writes) = (Vec::new(), Vec::new());
    for (index, (text, statement)) in definition.statements.iter().enumerate() {
        let mut binder = Binder::new(schema, Mode::Mutation, None, parameter_types);
        binder.access_rules = definition.access_rules;
        binder.subject_parameter = subject_parameter;
        let mut bound = bind_statement(binder, statement)?;
        check_fallible_sources(definition, &bound.binder)?;
        let mut counts = definition.annotations.row_counts.iter();
        let declared =
            counts.rfind(|(line, _)| definition.find_statement_after(*line) == Some(index));
        let elements = bound.plan_elements(
            statement,
            declared.map(|declared| declared.1),
            text.get_line(0),
        )?;
        let (row_count, listed_keys) = match (&elements, declared) {
            (&Some((row_count, _)), _) | (None, Some(&(_, DeclaredRows::Count(row_count)))) => {
                (row_count, Vec::new())
            }
            (None, Some(&(line, DeclaredRows::All))) => {
                (Some(RowCount::Any), bound.list_key_parameters(definition, index, line)?)
            }
            (None, None) => (bound.infer_row_count(definition, index)?, Vec::new()),
        };
        let mut plan = bound.plan(&text.sql, row_count);
        if text.is_row_required
            && (text.returning_clause.is_some() && row_count.is_some() || !plan.needs_rows())
        {
            let message = "a WITH query whose row is read, or that the final SELECT requires, must affect exactly one";
            let fix = "name its row by a unique key, and remove its \"-- rows:\"; or remove the FROM of the final SELECT";
            return Err(Problem::new(text.get_line(0), message, fix));
        }
        plan.listed_keys = listed_keys;
        plan.element_source = elements.map(|(_, source)| source);
        plan.is_row_count_declared = declared.is_some();
        plan.generated_columns = bound.list_generated_columns(statement);
        if let syntax::Statement::Insert { target, conflict: Some(clause), .. } = statement {
            let (clause, rules) = ((target, &**clause), definition.access_rules);
            writes.extend(conflict::plan_conflict(&mut bound, clause, text, rules, &mut plan)?);
        }
        plan.rejection_code = find_rejection_code(definition, index, &plan)?;
        writes.push(bound.create_write(&plan, text));
        statements.push(plan);
        parameter_types = bound.binder.parameter_types;
    }
    let parameters = definition.create_parameters(&parameter_types)?;
    for statement in &mut statements {
        let names = statement
            .create_outline(&parameters)
            .relations
            .into_iter()
            .map(|relation| relation.table_name);
        let (indirect, direct): (Vec<_>, Vec<_>) =
            names.partition(|name| is_indirect_relation(schema, name));
        if !indirect.is_empty() || direct.iter().any(|item| statement.may_read_indirectly(item)) {
            statement.indirect_relations = Some(indirect);
        }
    }
    let relations: Vec<_> = writes.iter().flat_map(|write| &write.statement.relations).collect();
    definition.check_annotations(&relations)?;
    check_mutation_access(&definition.get_access(), &writes, references)?;
    for (text, _) in definition.statements.iter().filter(|_| !definition.annotations.is_public) {
        check_guard_order(text, &parameters)?;
    }
    let name = definition.source.name.as_str().into();
    let secured = relations.iter().filter(|relation| relation.table.has_row_security);
    let tables = BTreeSet::from_iter(secured.map(|secured| secured.table.name.clone()))
        .into_iter()
        .collect();
    let policy_role = definition.annotations.role.clone().map(|name| PolicyRole { name, tables });
    let mut plan = MutationPlan {
        id: DefinitionId::default(),
        name,
        parameters,
        statements,
        policy_role,
        applies_after_restore: definition.annotations.after_restore_line.is_some(),
        shared_functions: definition.annotations.shared_functions.list_sorted_names(),
        versionless_functions: definition.annotations.versionless_functions.list_sorted_names(),
        calls: Vec::new(),
    };
    device_form::add_device_forms(schema, definition, subject_parameter, &mut plan)?;
    for ((text, _), statement) in definition.statements.iter().zip(&mut plan.statements) {
        statement.returning_clause = text.returning_clause.clone();
        statement.executed_sql = returned_rows::replace_row_clauses(text, |item| &item.setting);
        statement.combined_sql = returned_rows::replace_row_clauses(text, |item| &item.combined);
        statement.is_continued = text.is_continued;
    }
    Ok(CompiledMutation { plan, definition: definition.clone(), writes })
}

/// PostgreSQL can run a subquery in FROM before any condition outside it has excluded a row.
fn check_fallible_sources(definition: &ParsedDefinition, binder: &Binder) -> Result<()> {
    let access = definition.get_access();
    let is_claim =
        |expr: &Expr| access.claims.iter().any(|(index, _)| *expr == Expr::Parameter(*index));
    let mut sources = binder.fallible_sources.iter().filter(|_| !definition.annotations.is_public);
    let Some((line, _)) = sources
        .find(|(_, conjuncts)| !conjuncts.iter().any(|conjunct| conjunct.contains(is_claim)))
    else {
        return Ok(());
    };
    let message = "a cast, arithmetic, aggregate or function in a WITH query without a claim could fail on a row \
                   that the token may not read, and the rejection would reveal that";
    Err(Problem::new(
        *line,
        message,
        "restrict the query with a claim, or move the expression to the statement that reads it",
    ))
}

/// The value of [`Statement::rejection_code`] for statement `index` of `definition`, whose plan is `plan`.
fn find_rejection_code(
    definition: &ParsedDefinition,
    index: usize,
    plan: &Statement,
) -> Result<Option<Name>> {
    let codes = definition.annotations.rejection_codes.iter();
    let mut codes = codes.filter(|(line, _)| definition.find_statement_after(*line) == Some(index));
    match (codes.next(), codes.next()) {
        (_, Some((line, _))) => {
            Err(Problem::new(*line, "the statement has two rejection codes", "remove one"))
        }
        (Some((line, _)), _) if !plan.needs_rows() => Err(Problem::new(
            *line,
            format!(
                "\"-- {ELSE_REJECT}:\" has no effect, because the statement may affect any number of rows"
            ),
            "add \"-- rows: at least one\", or move it to the statement that guards the mutation",
        )),
        (first, _) => Ok(first.map(|(_, code)| code.as_str().into())),
    }
}

fn is_indirect_relation(schema: &Schema, name: &str) -> bool {
    use TableKind::*;
    let mut tables = schema.tables.iter().filter(|table| *table.name.name == *name);
    tables.any(|table| matches!(table.kind, View | Partition | InheritanceParent))
}

/// The indexes of the statements of a stored `plan` that may affect any number of rows only because
/// an earlier release did not recognize their guards. `definition` has its SQL.
pub(crate) fn list_unrecognized_guards(
    schema: &Schema,
    definition: &ParsedDefinition,
    plan: &MutationPlan,
) -> Vec<usize> {
    let statements = definition.statements.iter().zip(&plan.statements).enumerate();
    let unrecognized = statements.filter(|(_, ((_, statement), stored))| {
        let types = vec![None; definition.parameter_names.len()];
        let bound = bind_statement(Binder::new(schema, Mode::Mutation, None, types), statement);
        let is_declared =
            stored.has_key() || bound.is_ok_and(|bound| bound.choose_row_count().is_none());
        let outline = stored.create_outline(&plan.parameters);
        stored.row_count == Some(RowCount::Any)
            && !is_declared
            && match classify_target_rows(schema, statement, &outline) {
                TargetRows::One => true,
                // A rejection must not undo other statements on a guess.
                TargetRows::Unclear(_) => plan.statements.len() == 1 || has_version_guard(&outline),
                TargetRows::Any => false,
            }
    });
    unrecognized.map(|(index, _)| index).collect()
}

/// PostgreSQL's type for each parameter that is used only where the binder determines none.
fn infer_remaining_types(
    schema: &Schema,
    definition: &ParsedDefinition,
) -> Result<Vec<Option<Type>>> {
    let mut inferred_types = vec![None; definition.parameter_names.len()];
    let mut bound_types = inferred_types.clone();
    for (_, statement) in &definition.statements {
        let binder = Binder::new(schema, Mode::Mutation, None, bound_types);
        bound_types = bind_statement(binder, statement)?.binder.parameter_types;
    }
    for (text, _) in &definition.statements {
        let (sql, indexes) = text.renumber_parameters();
        if indexes.iter().all(|&index| bound_types[index].is_some()) {
            continue;
        }
        for (index, value_type) in indexes.into_iter().zip(schema.probes.infer_parameter_types(sql))
        {
            if bound_types[index].is_none() && inferred_types[index].is_none() {
                inferred_types[index] = value_type;
            }
        }
    }
    Ok(inferred_types)
}

fn bind_statement<'a>(
    mut binder: Binder<'a>,
    statement: &syntax::Statement,
) -> Result<BoundStatement<'a>> {
    let mut assignments = Assignments::default();
    let (action, block) = match statement {
        syntax::Statement::Select(select) | syntax::Statement::Call(select) => {
            return bind_calls(binder, select);
        }
        syntax::Statement::Insert { target, columns, source, .. } => {
            (Action::Insert, bind_insert(&mut binder, target, columns, source, &mut assignments)?)
        }
        syntax::Statement::Update { from, assignments: nodes, condition } => {
            let block = binder.open_block(from, condition.as_ref())?;
            assignments = bind_updates(&mut binder, nodes)?;
            (Action::Update, block)
        }
        syntax::Statement::Delete { from, condition } => {
            (Action::Delete, binder.open_block(from, condition.as_ref())?)
        }
    };
    let target = &binder.relations[TARGET];
    check_table_is_streamed(target.table, target.line)?;
    binder.bind_key(TARGET)?;
    Ok(BoundStatement { binder, action, block, assignments, arguments: Vec::new() })
}

fn bind_updates(binder: &mut Binder, nodes: &[(String, Node)]) -> Result<Assignments> {
    let mut assignments = Assignments::default();
    for (name, node) in nodes {
        let column = find_target_column(binder, name, node.line)?;
        if binder.relations[TARGET].table.primary_key.contains(&column) {
            let message = format!("the statement changes the key column \"{name}\"");
            return Err(Problem::new(node.line, message, "delete the row and insert another"));
        }
        let value = bind_value(binder, node)?;
        add_assignment(binder, column, value, &mut assignments)?;
    }
    Ok(assignments)
}

fn bind_calls<'a>(mut binder: Binder<'a>, select: &Select) -> Result<BoundStatement<'a>> {
    let block = binder.open_block(&select.from, select.condition.as_ref())?;
    let mut arguments = Vec::new();
    let is_constant = |item: &SelectItem| {
        matches!(
            item,
            SelectItem::Expression {
                node: Node { kind: NodeKind::Number(_) | NodeKind::Bool(_), .. },
                ..
            }
        )
    };
    let is_guard_only =
        select.items.iter().all(is_constant) && !block.relations.is_empty() && !select.may_group();
    if select.items.is_empty() && !is_guard_only {
        return Err(create_select_problem(select.line));
    }
    for item in select.items.iter().filter(|_| !is_guard_only) {
        let SelectItem::Expression { node: node @ Node { kind: NodeKind::Call(..), .. }, .. } =
            item
        else {
            return Err(create_select_problem(select.line));
        };
        binder.bind(node)?;
        let (schema, mut calls) = (binder.get_schema(), vec![node.clone()]);
        for operand in node.clone().get_parts_mut().0 {
            operand.visit_mut(&mut |item| {
                if let NodeKind::Call(name, _) = &item.kind
                    && schema.iter_routines(name).any(|routine| routine.can_access_rows)
                    && item.contains(|kind| matches!(kind, NodeKind::Parameter(_)))
                {
                    calls.push(item.clone());
                }
            });
        }
        for mut call in calls {
            let mut own_arguments = Vec::new();
            for node in call.get_parts_mut().0 {
                let value =
                    if let NodeKind::NamedArgument(_, value) = &node.kind { value } else { &*node };
                own_arguments.push(binder.clone().bind(value)?.expr);
            }
            arguments.push(own_arguments);
        }
    }
    Ok(BoundStatement {
        binder,
        action: Action::Call,
        block,
        assignments: Assignments::default(),
        arguments,
    })
}

fn create_select_problem(line: usize) -> Problem {
    let message = "a mutation cannot contain a SELECT statement of anything but function calls, or of a constant from tables";
    let fix = "move it to queries.sql, or write a guard as SELECT 1 FROM ... WHERE ...";
    Problem::new(line, message, fix)
}

fn bind_insert(
    binder: &mut Binder,
    target: &FromItem,
    names: &[String],
    source: &Select,
    assignments: &mut Assignments,
) -> Result<Block> {
    binder.add_relation(target)?;
    let mut block = binder.open_block(&source.from, source.condition.as_ref())?;
    (binder.possible_aggregate_count, binder.may_aggregate_outer_rows) = (0, false);
    let mut values = Vec::new();
    for item in &source.items {
        match item {
            SelectItem::Expression { node, .. } => {
                binder.has_unknown_rows |= may_return_set(binder.get_schema(), &mut node.clone());
                values.push(bind_value(binder, node)?);
            }
            SelectItem::Wildcard { qualifier, line } => {
                let has_table = source.from.iter().any(|candidate| {
                    !candidate.name.is_empty()
                        && qualifier.last().is_none_or(|alias| candidate.get_alias() == alias)
                });
                let has_other_source = source.from.iter().any(|item| item.name.is_empty());
                if has_table || !has_other_source {
                    return Err(create_wildcard_problem(
                        binder,
                        &binder.expand_wildcard(qualifier, *line)?,
                        *line,
                    ));
                }
                return Err(Problem::new(*line, "an INSERT cannot select *", "list the columns"));
            }
        }
    }
    // An aggregate has a row even if WHERE matches none, so such a WHERE guards nothing.
    // A column outside an aggregate proves that each result has a row, unless ROLLUP or the like adds a total.
    let has_column = values.iter().flatten().any(|value| value.typed.expr.has_column());
    let may_have_total = source.group_by.iter().any(|item| match &item.kind {
        NodeKind::Call(name, _) => name == "rollup" || name == "cube",
        kind => matches!(kind, NodeKind::Unsupported(_)),
    });
    let may_aggregate = binder.possible_aggregate_count > 0 || source.may_group();
    let is_unguarded = if binder.access_rules.is_earlier() {
        may_aggregate && !values.iter().flatten().any(|value| reads_rows(&value.typed.expr))
    } else {
        may_have_total || ((may_aggregate || binder.may_aggregate_outer_rows) && !has_column)
    };
    if is_unguarded {
        let guard = Block { relations: block.relations.clone(), conjuncts: Vec::new() };
        binder.blocks.push(std::mem::replace(&mut block, guard));
    }

    let column_count = binder.relations[TARGET].table.columns.len();
    let columns = names.iter().map(|name| find_target_column(binder, name, target.line));
    let mut columns = columns.collect::<Result<Vec<_>>>()?;
    if names.is_empty() {
        columns.extend(0..values.len().min(column_count));
    }
    if columns.len() != values.len() {
        let message = format!("INSERT has {} columns and {} values", columns.len(), values.len());
        return Err(Problem::new(source.line, message, "give one value per column"));
    }
    for (&column, value) in columns.iter().zip(values) {
        add_assignment(binder, column, value, assignments)?;
    }
    for column in (0..column_count).filter(|column| !columns.contains(column)) {
        add_assignment(binder, column, None, assignments)?;
    }
    Ok(block)
}

/// Whether `node`, in a select list, can give several rows for one of its source.
fn may_return_set(schema: &Schema, node: &mut Node) -> bool {
    matches!(&node.kind, NodeKind::Call(name, _) if schema.probes.get_function_kind(name).returns_set)
        || node.get_parts_mut().0.into_iter().any(|operand| may_return_set(schema, operand))
}

/// PostgreSQL expands `*` when the write runs, which can be after a migration.
fn create_wildcard_problem(binder: &Binder, columns: &[ColumnRef], line: usize) -> Problem {
    let names = columns.iter().map(|&column| {
        let alias = &binder.relations[column.source].alias;
        format!(
            "{}.{}",
            format_identifier(alias),
            format_identifier(&binder.get_column(column).name)
        )
    });
    let message =
        "an INSERT cannot select *, because a migration could move its values to other columns";
    Problem::new(line, message, format!("list the columns: {}", Vec::from_iter(names).join(", ")))
}

fn find_target_column(binder: &Binder, name: &str, line: usize) -> Result<usize> {
    let table = binder.relations[TARGET].table;
    let names = table.columns.iter().map(|column| &*column.name);
    table.find_column(name).ok_or_else(|| create_missing_column_problem(name, names, line))
}

/// Returns `None` for DEFAULT.
fn bind_value<'n>(binder: &mut Binder, node: &'n Node) -> Result<Option<BoundValue<'n>>> {
    if matches!(node.kind, NodeKind::Default) {
        return Ok(None);
    }
    let selected_column = binder.find_selected_column(node);
    let typed = binder.bind(node)?;
    let origin = match &node.kind {
        NodeKind::Call(_, arguments) if arguments.is_empty() => None,
        _ => Some(selected_column.map_or_else(|| typed.expr.clone(), Expr::Column)),
    };
    Ok(Some(BoundValue { node, typed, origin }))
}

/// Assigns `value`, or the column's default. Only a device form has a column of an opaque type.
fn add_assignment(
    binder: &mut Binder,
    column: usize,
    value: Option<BoundValue>,
    assignments: &mut Assignments,
) -> Result<()> {
    let schema = binder.get_column(ColumnRef { source: TARGET, column });
    let origin = value.as_ref().and_then(|value| value.origin.clone());
    assignments.influenced.extend(origin.map(|origin| (column, origin)));
    let value_type = schema
        .value_type
        .as_ref()
        .or(schema.opaque_type.as_ref().filter(|_| binder.is_device_form));
    let Some(value_type) = value_type else { return Ok(()) };
    // A query has a generated column's expression in its place.
    if binder.is_device_form && schema.default == ColumnDefault::Generated {
        return Ok(());
    }
    let modifier = schema.type_modifier;
    let default = match &schema.default {
        ColumnDefault::Expression(sql) if value.is_none() => parse_expression(sql),
        _ => None,
    };
    let node = value.as_ref().map_or(default.as_ref(), |value| Some(value.node));
    let expr = match (value, &schema.default) {
        // A device does not know the text form that PostgreSQL gives to such a value.
        (Some(value), _) if value_type.is_opaque() && !value_type.is_bit_string() => {
            matches!(value.node.kind, NodeKind::Null)
                .then(|| Expr::Literal(Value::Null, value_type.clone()))
        }
        (Some(value), _) => Some(binder.coerce_or_defer(value.typed, value_type, modifier)?),
        (None, ColumnDefault::None) if schema.is_nullable => {
            Some(Expr::Literal(Value::Null, value_type.clone()))
        }
        (None, ColumnDefault::Expression(sql))
            if sql == subject::SUBJECT_CALL && *value_type == Type::Uuid =>
        {
            binder.subject_parameter.map(Expr::Parameter)
        }
        (None, ColumnDefault::Expression(_)) if !value_type.is_opaque() => {
            default.as_ref().and_then(|node| {
                let mut query = Binder::new(binder.get_schema(), Mode::Query, None, Vec::new());
                let expr =
                    query.bind(node).and_then(|typed| query.coerce(typed, value_type)).ok()?;
                Some(binder.apply_modifier(expr, value_type, modifier))
            })
        }
        (None, _) => None,
    };
    let expr = expr.unwrap_or_else(|| create_unknown(value_type));
    let prediction = node
        .filter(|_| contains_unknown(&expr))
        .and_then(|node| binder.bind_prediction(node, value_type))
        .map(|expr| binder.apply_modifier(expr, value_type, modifier));
    assignments
        .from_clock
        .extend(prediction.map(|prediction| (assignments.predicted.len(), prediction)));
    assignments.predicted.push((column, expr));
    Ok(())
}

fn create_unknown(value_type: &Type) -> Expr {
    Expr::Literal(Value::Unknown, value_type.clone())
}

impl<'a> BoundStatement<'a> {
    /// What the access check needs. `plan` is this statement's.
    fn create_write(&self, plan: &Statement, text: &StatementText) -> Write<'a> {
        // After a conflict, the key may be that of another's row, unless that row was updated.
        let has_own_key = plan
            .conflict
            .as_ref()
            .is_none_or(|conflict| conflict.is_update && conflict.updates[0].has_key());
        let target = plan.rows.first().filter(|_| has_own_key);
        Write {
            statement: access::Statement::new(&self.binder, self.block.clone(), text),
            action: self.action,
            values: self.assignments.influenced.clone(),
            key: target.map_or_else(Vec::new, |target| target.key.clone()),
            // A call may be an aggregate, which has a row even if its WHERE matches none.
            is_guard: plan.row_count != Some(RowCount::Any)
                && (self.action != Action::Call || self.is_guard_only()),
            arguments: self.arguments.clone(),
            line: text.get_line(0),
        }
    }
}
