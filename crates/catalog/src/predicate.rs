//! What decides which rows a definition reaches, in a form that two versions of it can be compared
//! by, and which of their values it exposes. The order is part of neither.

use std::collections::BTreeSet;

use muster_plan::{
    AssignedValue, ColumnRef, Expr, GroupValue, MutationPlan, Name, Output, QueryPlan, SqlNames,
    Statement, list_placeholders,
};
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::Token;

use crate::expr_tree::contains_unknown;
use crate::source::tokenize;
use crate::stored::restore_parameter_names;

#[derive(Debug, PartialEq, Eq)]
pub struct Predicate(BTreeSet<String>);

impl Predicate {
    pub fn from_query(plan: &QueryPlan) -> Self {
        let (names, mut parts) = (PlanNames(plan), BTreeSet::new());
        parts.extend(plan.reexecution.iter().map(|item| format!("{:?} {}", item.role, item.sql)));
        let limit = plan.limit.filter(|_| plan.is_limit_a_boundary());
        parts
            .extend(limit.map(|limit| format!("window {limit} {}", plan.spare_count.unwrap_or(0))));
        for (index, source) in plan.sources.iter().enumerate() {
            let kind = source.link.as_ref().map(|link| link.kind);
            parts.insert(format!("{index} {kind:?} {}", source.table.name));
            let conjuncts = source.filter.iter().chain(&source.residual);
            parts.extend(conjuncts.map(|expr| format!("{index} {}", expr.to_sql(&names))));
            let Some(link) = &source.link else { continue };
            parts.extend(link.columns.iter().map(|&(parent_column, column)| {
                let parent = ColumnRef { source: link.parent, column: parent_column };
                let own = ColumnRef { source: index, column };
                format!("{} = {}", names.get_column_sql(parent), names.get_column_sql(own))
            }));
        }
        Self(parts)
    }

    /// It includes the columns that get a claim, which restrict an INSERT.
    pub fn from_mutation(plan: &MutationPlan) -> Self {
        let mut parts = BTreeSet::new();
        parts.extend(plan.policy_role.iter().map(|item| format!("role {}", item.name)));
        for (index, Statement { sql, action, rows, assignments, row_count, .. }) in
            iter_branches(plan)
        {
            let table = rows.first().map(|row| row.table.name.to_string());
            // The arguments of a call restrict it.
            let guard =
                restore_parameter_names(plan, if table.is_some() { find_guard(sql) } else { sql });
            parts.insert(format!("{index} {action:?} {table:?} {row_count:?} {guard}"));
            for (column, value) in assignments {
                value.visit(&mut |expr| {
                    if let Expr::Parameter(parameter) = *expr
                        && plan.parameters[parameter].is_claim
                    {
                        let column = &rows[0].table.columns[*column].name;
                        parts.insert(format!(
                            "{index} {column} {}",
                            plan.parameters[parameter].name
                        ));
                    }
                });
            }
        }
        Self(parts)
    }
}

/// The values that a query selects, or the assignments through which a mutation writes an argument.
#[derive(Debug)]
pub struct ExposedColumns(BTreeSet<String>);

impl ExposedColumns {
    /// Columns are compared by expression, so masking one changes it and renaming one does not.
    /// They include the keys that are not hashed, since hiding a key also takes access away.
    pub fn from_query(plan: &QueryPlan) -> Self {
        let get_sql = |index: usize| plan.fields[index].expr.to_sql(&PlanNames(plan));
        let mut columns: BTreeSet<_> = match &plan.output {
            Output::Rows { column_count } => (0..*column_count).map(get_sql).collect(),
            Output::Groups { columns, .. } => (columns.iter())
                .map(|column| match column.value {
                    GroupValue::Field(index) => get_sql(index),
                    GroupValue::Count => "count(*)".to_owned(),
                    GroupValue::CountIf(index) => format!("count({})", get_sql(index)),
                })
                .collect(),
        };
        let tables = plan.sources.iter().map(|source| &source.table.name);
        let unhashed = tables.filter(|table| !plan.list_hashed_tables().contains(table));
        columns.extend(unhashed.map(|table| format!("the key of {table}")));
        Self(columns)
    }

    pub fn from_mutation(plan: &MutationPlan) -> Self {
        let is_argument = |expr: &Expr| matches!(*expr, Expr::Parameter(index) if !plan.parameters[index].is_claim);
        let mut columns = BTreeSet::new();
        // A value that only the server computes may contain an argument.
        for (index, statement) in plan.statements.iter().enumerate() {
            let is_known = |name: &Name| {
                let values = statement.iter_branches().flat_map(|branch| {
                    let assignments = branch.assignments.iter();
                    assignments
                        .filter(|(column, _)| branch.rows[0].table.columns[*column].name == *name)
                });
                let values = Vec::from_iter(values.map(|(_, value)| value));
                !values.is_empty() && !values.into_iter().any(contains_unknown)
            };
            let names = statement.create_outline(&plan.parameters).assigned_columns.into_iter();
            columns
                .extend(names.filter(|name| !is_known(name)).map(|name| format!("{index} {name}")));
        }
        for (index, Statement { rows, assignments, .. }) in iter_branches(plan) {
            let assignments = assignments.iter().filter(|(_, value)| value.contains(is_argument));
            columns.extend(
                assignments
                    .map(|(item, _)| format!("{index} {}", rows[0].table.columns[*item].name)),
            );
        }
        // An upsert may insert a column and not update it.
        for (index, statement) in plan.statements.iter().enumerate() {
            for name in statement.create_outline(&plan.parameters).updated_columns {
                if columns.contains(&format!("{index} {name}")) {
                    columns.insert(format!("updated {index} {name}"));
                }
            }
        }
        columns.extend(list_argument_expressions(plan));
        Self(columns)
    }

    pub fn is_subset(&self, other: &Self) -> bool {
        self.0.is_subset(&other.0)
    }
}

/// Each assignment that can write an argument, as text without the arguments' names. Another expression,
/// such as `least(:amount, 100)` or `now()`, can leave a device fewer values to choose from.
fn list_argument_expressions(plan: &MutationPlan) -> Vec<String> {
    let mut expressions = Vec::new();
    for (index, statement) in plan.statements.iter().enumerate() {
        let outline = statement.create_outline(&plan.parameters);
        for AssignedValue { column, range } in outline.assigned_values {
            let is_inserted =
                outline.inserted_ranges.iter().any(|inserted_range| inserted_range.1 == range);
            let mut sql = statement.sql[range].to_owned();
            let mut has_argument = tokenize(&sql).0.iter().any(|(token, _)| {
                matches!(&token.token, Token::Word(word) if word.value.eq_ignore_ascii_case("excluded"))
            });
            for (parameter, range) in list_placeholders(&sql).into_iter().rev() {
                let parameter = &plan.parameters[parameter];
                has_argument |= !parameter.is_claim;
                let name = if parameter.is_claim { &parameter.name } else { "" };
                sql.replace_range(range, &format!(":{name}"));
            }
            expressions
                .extend(has_argument.then(|| format!("{index} {is_inserted} {column} = {sql}")));
        }
    }
    expressions
}

/// Each statement and each update that it makes after a conflict, with the statement's index.
fn iter_branches(plan: &MutationPlan) -> impl Iterator<Item = (usize, &Statement)> {
    let statements = plan.statements.iter().enumerate();
    let branches = statements
        .flat_map(|(index, item)| item.iter_branches().map(move |branch| (index, branch)));
    branches.filter(|(_, item)| !item.sql.is_empty() || !item.assignments.is_empty())
}

/// The statement from its first FROM or WHERE on, which may be that of a subquery in a value.
fn find_guard(sql: &str) -> &str {
    let start = tokenize(sql).0.into_iter().find(|(token, _)| {
        matches!(&token.token, Token::Word(word) if matches!(word.keyword, Keyword::FROM | Keyword::WHERE))
    });
    start.map_or("", |(_, range)| &sql[range.start..])
}

struct PlanNames<'a>(&'a QueryPlan);

impl SqlNames for PlanNames<'_> {
    fn get_column_sql(&self, ColumnRef { source, column }: ColumnRef) -> String {
        format!("{source}.{}", self.0.sources[source].table.columns[column].name)
    }

    fn get_parameter_sql(&self, index: usize) -> String {
        format!(":{}", self.0.parameters[index].get_sql_name())
    }

    fn get_exists_sql(&self, source: usize) -> String {
        format!("EXISTS {source}")
    }
}
