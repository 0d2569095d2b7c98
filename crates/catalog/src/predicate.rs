//! What decides which rows a definition reaches, in a form that two versions of it can be compared
//! by, and which of their values it exposes. The order counts only if it selects the rows of a ranking.

use std::collections::{BTreeMap, BTreeSet};

use muster_plan::{
    AssignedValue, ColumnRef, Expr, GroupValue, MutationPlan, Name, Output, QueryPlan, SqlNames,
    Statement, list_placeholders,
};
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::Token;

use crate::source::tokenize;
use crate::stored::restore_parameter_names;

#[derive(Debug, PartialEq, Eq)]
pub struct Predicate(BTreeSet<String>);

impl Predicate {
    pub fn from_query(plan: &QueryPlan) -> Self {
        let (names, mut parts) = (PlanNames(plan), BTreeSet::new());
        if let Some(reexecution) = &plan.reexecution {
            let mut sql = reexecution.sql.clone();
            for (index, range) in list_placeholders(&reexecution.sql).into_iter().rev() {
                sql.replace_range(range, &names.get_parameter_sql(index));
            }
            parts.insert(format!("{:?} {sql}", reexecution.role));
        } else if plan.is_limit_a_boundary() && !plan.has_only_own_rows() {
            parts.extend(plan.order.iter().enumerate().map(|(position, key)| {
                let sql = plan.fields[key.index].expr.to_sql(&names);
                format!("order {position} {sql} {} {}", key.is_descending, key.nulls_first)
            }));
        }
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

/// The values that a query sends, or the assignments of a mutation.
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
        // A field can also be sent for a condition or the order.
        columns.extend((0..plan.fields.len()).map(|index| format!("sent {}", get_sql(index))));
        let tables = plan.sources.iter().map(|source| &source.table.name);
        let unhashed = tables.filter(|table| !plan.list_hashed_tables().contains(table));
        columns.extend(unhashed.map(|table| format!("the key of {table}")));
        Self(columns)
    }

    pub fn from_mutation(plan: &MutationPlan) -> Self {
        Self(list_assignments(plan))
    }

    pub fn is_subset(&self, other: &Self) -> bool {
        self.0.is_subset(&other.0)
    }
}

/// Each assignment of `plan` as text. Another expression, such as `least(:amount, 100)`, can leave a device fewer values
/// to choose from. So can one argument in the place of two, so an argument is named by the first of its uses.
fn list_assignments(plan: &MutationPlan) -> BTreeSet<String> {
    let (mut assignments, mut labels) = (Vec::new(), BTreeMap::<usize, String>::new());
    for (index, statement) in plan.statements.iter().enumerate() {
        let outline = statement.create_outline(&plan.parameters);
        for AssignedValue { column, range } in &outline.assigned_values {
            let is_inserted = outline.inserted_ranges.iter().any(|inserted| inserted.1 == *range);
            assignments
                .push((format!("{index} {is_inserted} {column}"), &statement.sql[range.clone()]));
        }
        // A value that the outline does not locate can be anywhere.
        let is_located =
            |name: &Name| outline.assigned_values.iter().any(|value| value.column == *name);
        if !outline.assigned_columns.iter().all(is_located) {
            assignments.push((index.to_string(), &statement.sql));
        }
        // The predicate compares the guard with its names.
        for (parameter, _) in list_placeholders(find_guard(&statement.sql)) {
            labels.insert(parameter, plan.parameters[parameter].get_sql_name());
        }
    }
    assignments.sort();
    let format_assignment = |(target, sql): (String, &str)| {
        let mut text = sql.to_owned();
        for (position, (index, range)) in list_placeholders(sql).into_iter().enumerate().rev() {
            let parameter = &plan.parameters[index];
            let label = labels.entry(index).or_insert_with(|| match parameter.is_claim {
                true => parameter.get_sql_name(),
                false => format!("({target} {position})"),
            });
            text.replace_range(range, &format!(":{label}"));
        }
        format!("{target} = {text}")
    };
    assignments.into_iter().map(format_assignment).collect()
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
