//! A mutation's real statements, and their effects without their guards.

use sqlparser::ast::{
    AssignmentTarget, BinaryOperator, Expr, FromTable, Insert, ObjectName, SelectItem, SetExpr,
    Statement, TableObject, TableWithJoins,
};

use super::syntax::{
    find_table, get_column_name, get_name_parts, list_column_names, list_conjuncts, list_relations,
    parse_statement, split_equality,
};
use crate::database::quote_identifier;
use crate::history::Table;

pub(crate) struct Mutation {
    pub name: String,
    pub statements: Vec<MutationStatement>,
}

pub(crate) struct MutationStatement {
    /// As the application wrote it.
    pub sql: String,
    /// What a device shows until the verdict: the statement with only the conditions that select
    /// rows by key. It returns the primary key of the row that it writes.
    pub effect_sql: String,
    pub table: usize,
    pub kind: WriteKind,
}

pub(crate) enum WriteKind {
    /// The columns whose values follow from the arguments and the constant defaults alone.
    Insert {
        known_columns: Vec<usize>,
    },
    Update {
        assigned_columns: Vec<usize>,
    },
    Delete,
}

impl MutationStatement {
    pub(super) fn analyze(sql: &str, tables: &[Table]) -> Result<Self, String> {
        let mut statement = parse_statement(sql)?;
        let mut conflict_clause = "";
        let (table, kind) = match &mut statement {
            Statement::Update(update) => {
                let from = std::slice::from_ref(&update.table);
                let table = remove_guards(&mut update.selection, from, tables)?[0];
                update.returning = None;
                let names = update.assignments.iter().flat_map(|item| match &item.target {
                    AssignmentTarget::ColumnName(name) => std::slice::from_ref(name),
                    AssignmentTarget::Tuple(names) => names,
                });
                let columns = names.filter_map(|name| find_column(&tables[table], name));
                (table, WriteKind::Update { assigned_columns: columns.collect() })
            }
            Statement::Delete(delete) => {
                let (FromTable::WithFromKeyword(from) | FromTable::WithoutKeyword(from)) =
                    &delete.from;
                delete.returning = None;
                (remove_guards(&mut delete.selection, from, tables)?[0], WriteKind::Delete)
            }
            Statement::Insert(insert) => {
                insert.returning = None;
                if insert.on.is_none() {
                    conflict_clause = " ON CONFLICT DO NOTHING";
                }
                analyze_insert(insert, tables)?
            }
            _ => return Err("a statement is not an INSERT, UPDATE or DELETE".into()),
        };
        let keys = tables[table].get_key_columns().map(|column| quote_identifier(&column.name));
        let keys = Vec::from_iter(keys).join(", ");
        let effect_sql = format!("{statement}{conflict_clause} RETURNING {keys}");
        Ok(Self { sql: sql.to_owned(), effect_sql, table, kind })
    }
}

fn find_column(table: &Table, name: &ObjectName) -> Option<usize> {
    table.find_column(get_name_parts(name).last()?)
}

fn analyze_insert(insert: &mut Insert, tables: &[Table]) -> Result<(usize, WriteKind), String> {
    let TableObject::TableName(name) = &insert.table else {
        return Err("the target of an INSERT is not a table".into());
    };
    let table = find_table(tables, name)?;
    let is_constant = |value: &Expr| list_column_names(value).is_empty();
    let are_constant: Vec<bool> = match insert.source.as_mut().map(|query| &mut *query.body) {
        Some(SetExpr::Select(select)) => {
            remove_guards(&mut select.selection, &select.from, tables)?;
            let items = select.projection.iter();
            items.map(|item| matches!(item, SelectItem::UnnamedExpr(e) if is_constant(e))).collect()
        }
        Some(SetExpr::Values(values)) => values.rows[0].iter().map(is_constant).collect(),
        _ => Vec::new(),
    };
    let listed =
        Vec::from_iter(insert.columns.iter().map(|name| find_column(&tables[table], name)));
    let known_columns = (0..tables[table].columns.len()).filter(|&index| {
        let column = &tables[table].columns[index];
        match listed.iter().position(|&other| other == Some(index)) {
            Some(position) => are_constant.get(position) == Some(&true),
            None => !listed.is_empty() && !column.has_computed_default && !column.is_generated,
        }
    });
    Ok((table, WriteKind::Insert { known_columns: known_columns.collect() }))
}

/// Keeps the conjuncts that equate a key column with a value, or two columns. Returns the tables of
/// `from`.
fn remove_guards(
    selection: &mut Option<Expr>,
    from: &[TableWithJoins],
    tables: &[Table],
) -> Result<Vec<usize>, String> {
    let relations = list_relations(from);
    let sources = relations.iter().map(|(name, _)| find_table(tables, name));
    let sources = sources.collect::<Result<Vec<_>, _>>()?;
    let selects_row = |conjunct: &&Expr| match (split_equality(conjunct), conjunct) {
        (Some((column, _)), _) => relations.iter().zip(&sources).any(|((_, alias), &table)| {
            column.alias.as_ref().is_none_or(|other| other == alias)
                && tables[table].get_key_columns().any(|key| key.name == column.name)
        }),
        (None, Expr::BinaryOp { left, op: BinaryOperator::Eq, right }) => {
            let aliases = [left, right].map(|side| get_column_name(side).map(|name| name.alias));
            matches!(aliases, [Some(left), Some(right)] if left != right)
        }
        _ => false,
    };
    let kept = selection.iter().flat_map(list_conjuncts).filter(selects_row).cloned();
    let join = |left, right| Expr::BinaryOp {
        left: Box::new(left),
        op: BinaryOperator::And,
        right: Box::new(right),
    };
    // A statement that names no key finds its row through its guard.
    if let Some(kept) = kept.reduce(join) {
        *selection = Some(kept);
    }
    Ok(sources)
}
