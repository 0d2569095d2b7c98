//! What the checker needs to know about a query's shape. Only PostgreSQL evaluates it.

use std::collections::HashMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use sqlparser::ast::{
    self, Expr, GroupByExpr, LimitClause, OrderByKind, Select, SelectItem, SetExpr, Statement,
    Visit, Visitor, visit_expressions_mut, visit_relations,
};

use super::composed::analyze_composed;
use super::syntax::{
    ColumnId, ColumnName, find_table, fold_case, get_column_name, get_name_parts,
    get_parameter_name, list_column_names, list_conjuncts, list_relations, parse_statement,
    split_equality,
};
use super::text::Definition;
use crate::database::quote_identifier;
use crate::history::Table;

#[derive(Default)]
pub(crate) struct Query {
    pub name: String,
    /// As the application wrote it. A derived query has its parent in a WITH clause.
    pub sql: String,
    /// The rows without the limit. For a count they are the counted rows: the result's columns,
    /// with that row's share in place of each count, and then the primary key.
    pub member_sql: String,
    /// A number or a `:name` parameter.
    pub limit: Option<String>,
    pub is_ordered: bool,
    /// That of a derived query.
    pub parent: Option<Arc<Query>>,
    /// If so, only `sources`, `limit` and `id_column` describe its shape.
    pub is_composed: bool,
    /// A composed query's result column named `id`.
    pub id_column: Option<usize>,
    /// Each row of the result depends on one row of one table, and `sql` does not name its schema.
    pub is_row_local: bool,
    /// Every table that it reads. The first is the root, which has one row per member.
    pub sources: Vec<Source>,
    /// For each result column, the table column that it is.
    pub outputs: Vec<Option<SourceColumn>>,
    pub count_columns: Vec<usize>,
    /// The tables whose primary keys a device does not get, so that it cannot match a write with them.
    pub opaque_tables: Vec<usize>,
    /// The columns of `member_sql` that are the root's primary key, if it has them all.
    pub key_columns: Option<Vec<usize>>,
    /// The conjuncts of the query and of its subqueries.
    pub conjuncts: Vec<Conjunct>,
    /// The root's columns that a conjunct equates with a value.
    pub fixed_columns: Vec<usize>,
    pub sort_columns: Vec<ColumnId>,
    /// The columns of `member_sql` that decide the order, if each member depends on one row of the
    /// root and the other sources are other tables.
    pub rank_columns: Option<Vec<usize>>,
}

#[derive(Clone)]
pub(crate) struct Conjunct {
    /// The columns that it reads outside its subqueries.
    pub columns: Vec<ColumnId>,
    /// Its SQL without table aliases, if it is in the outermost WHERE and reads only the root.
    pub root_sql: Option<String>,
    /// It is `IS NULL` or `IS NOT NULL`, which a predicted value decides.
    pub is_null_test: bool,
}

/// The index of a source, and of a column in its table.
pub(crate) type SourceColumn = (usize, usize);

#[derive(Clone)]
pub(crate) struct Source {
    pub table: usize,
    /// Only rows in which this column equals this parameter matter.
    pub filters: Vec<(usize, String)>,
}

/// Collects the sources and conjuncts of a query and its subqueries.
struct Analyzer<'a> {
    tables: &'a [Table],
    parent: Option<&'a Query>,
    /// For each enclosing SELECT, its aliases with the indexes of their sources.
    scopes: Vec<Vec<(String, usize)>>,
    sources: Vec<Source>,
    conjuncts: Vec<Conjunct>,
    fixed_columns: Vec<usize>,
    /// The pairs of columns that the query equates.
    links: Vec<[SourceColumn; 2]>,
    /// The left side of the `IN` whose subquery is visited next.
    in_operand: Option<SourceColumn>,
}

impl Analyzer<'_> {
    fn resolve_column(&self, column: &ColumnName) -> Option<SourceColumn> {
        self.scopes.iter().rev().flatten().find_map(|(alias, source)| {
            let index = self.tables[self.sources[*source].table].find_column(&column.name)?;
            column.alias.as_ref().is_none_or(|other| other == alias).then_some((*source, index))
        })
    }

    fn resolve_expression(&self, expression: &Expr) -> Option<SourceColumn> {
        self.resolve_column(&get_column_name(expression)?)
    }

    /// Whether `outputs` reveal the primary key of `source`, directly or through an equality.
    fn reveals_key(&self, source: usize, outputs: &[Option<SourceColumn>]) -> bool {
        let is_selected = |column: &SourceColumn| outputs.contains(&Some(*column));
        let columns = self.tables[self.sources[source].table].columns.iter().enumerate();
        columns.filter(|(_, column)| column.is_key).all(|(index, _)| {
            let links = self.links.iter().filter(|link| link.contains(&(source, index)));
            links.flatten().chain([&(source, index)]).any(is_selected)
        })
    }

    fn list_columns(&self, expression: &Expr) -> Vec<ColumnId> {
        let columns = list_column_names(expression).into_iter();
        let columns = columns.filter_map(|column| self.resolve_column(&column));
        columns.map(|(source, index)| (self.sources[source].table, index)).collect()
    }

    fn analyze_conjunct(&self, conjunct: &Expr) -> Conjunct {
        let columns = match conjunct {
            Expr::Exists { .. } => Vec::new(),
            Expr::In { expr, target: ast::InTarget::Subquery(_), .. } => self.list_columns(expr),
            _ => self.list_columns(conjunct),
        };
        let mut unqualified = conjunct.clone();
        let flow = visit_expressions_mut(&mut unqualified, |inner| {
            let source = get_column_name(inner).map(|column| self.resolve_column(&column));
            match (&mut *inner, source) {
                (Expr::CompoundIdentifier(parts), Some(Some((0, _)))) => {
                    *inner = Expr::Identifier(parts.swap_remove(parts.len() - 1));
                }
                (_, None | Some(Some((0, _)))) => {}
                _ => return ControlFlow::Break(()),
            }
            ControlFlow::Continue(())
        });
        let has_subquery = visit_relations(conjunct, |_| ControlFlow::Break(())).is_break();
        let is_on_root = flow.is_continue() && !has_subquery && self.scopes.len() == 1;
        Conjunct {
            columns,
            root_sql: is_on_root.then(|| unqualified.to_string()),
            is_null_test: matches!(conjunct, Expr::IsNull(_) | Expr::IsNotNull(_)),
        }
    }

    fn list_outputs(&self, item: &SelectItem) -> Vec<Option<SourceColumn>> {
        match (get_expression(item), self.parent) {
            (Some(value), _) => vec![self.resolve_expression(value)],
            (None, Some(parent)) => parent.outputs.clone(),
            (None, None) => {
                let text = item.to_string().to_lowercase().replace('"', "");
                let sources = self.scopes[0].iter();
                let sources =
                    sources.filter(|(alias, _)| text == "*" || text == format!("{alias}.*"));
                let outputs = sources.flat_map(|&(_, source)| {
                    let count = self.tables[self.sources[source].table].columns.len();
                    (0..count).map(move |index| Some((source, index)))
                });
                outputs.collect()
            }
        }
    }
}

impl Visitor for Analyzer<'_> {
    type Break = String;

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<String> {
        let mut scope = Vec::new();
        for (name, alias) in list_relations(&select.from) {
            scope.push((alias, self.sources.len()));
            match (self.parent, find_table(self.tables, name)) {
                (Some(parent), _) => self.sources.extend(parent.sources.iter().cloned()),
                (None, Ok(table)) => self.sources.push(Source { table, filters: Vec::new() }),
                (None, Err(problem)) => return ControlFlow::Break(problem),
            }
        }
        let first_source = scope.first().map_or(usize::MAX, |&(_, source)| source);
        self.scopes.push(scope);
        let selected = select.projection.first().and_then(get_expression);
        let link = self.in_operand.take().zip(selected.and_then(|e| self.resolve_expression(e)));
        self.links.extend(link.map(<[_; 2]>::from));
        for conjunct in select.selection.iter().flat_map(list_conjuncts) {
            self.conjuncts.push(self.analyze_conjunct(conjunct));
            let Some((column, value)) = split_equality(conjunct) else { continue };
            let Some((source, index)) = self.resolve_column(&column) else { continue };
            if source >= first_source && self.parent.is_none() {
                self.sources[source].filters.extend(get_parameter_name(value).map(|p| (index, p)));
                self.fixed_columns.extend((source == 0).then_some(index));
            }
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expression: &Expr) -> ControlFlow<String> {
        match expression {
            Expr::In { expr, target: ast::InTarget::Subquery(_), .. } => {
                self.in_operand = self.resolve_expression(expr);
            }
            Expr::BinaryOp { left, op: ast::BinaryOperator::Eq, right } => {
                let link = self.resolve_expression(left).zip(self.resolve_expression(right));
                self.links.extend(link.map(<[_; 2]>::from));
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, _: &Select) -> ControlFlow<String> {
        // The outermost scope stays, for the select list and ORDER BY.
        self.scopes.truncate((self.scopes.len() - 1).max(1));
        ControlFlow::Continue(())
    }
}

pub(super) fn get_expression(item: &SelectItem) -> Option<&Expr> {
    match item {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => Some(expr),
        _ => None,
    }
}

/// Removes and returns the LIMIT of `query`. Its OFFSET stays.
pub(super) fn take_limit(query: &mut ast::Query) -> Option<String> {
    match (query.fetch.take(), &mut query.limit_clause) {
        (Some(fetch), _) => Some(fetch.quantity.map_or_else(|| "1".into(), |n| n.to_string())),
        (_, Some(LimitClause::LimitOffset { limit, .. })) => limit.take().map(|n| n.to_string()),
        _ => None,
    }
}

/// If `item` is a count, the SQL of what one row adds to it.
fn get_count_share(item: &SelectItem) -> Option<String> {
    let Expr::Function(function) = get_expression(item)? else { return None };
    let argument = function.args.to_string();
    let counted = if argument == "(*)" { "1" } else { &argument };
    let filter = function.filter.as_ref().map_or_else(|| "true".to_owned(), ToString::to_string);
    (get_name_parts(&function.name).pop()? == "count")
        .then(|| format!("CASE WHEN {counted} IS NOT NULL AND ({filter}) THEN 1 ELSE 0 END"))
}

/// Turns the SELECT of a count into that of the counted rows.
fn select_counted_rows(select: &mut Select, root: &Table, alias: &str) {
    // The result is only printed, so an unquoted identifier can hold any SQL.
    let create_item = |sql: String| SelectItem::UnnamedExpr(Expr::Identifier(ast::Ident::new(sql)));
    for item in &mut select.projection {
        if let Some(share) = get_count_share(item) {
            *item = create_item(share);
        }
    }
    select.projection.extend(root.get_key_columns().map(|column| {
        create_item(format!("{}.{}", quote_identifier(alias), quote_identifier(&column.name)))
    }));
    select.group_by = GroupByExpr::Expressions(Vec::new(), Vec::new());
}

impl Query {
    /// `queries` must have the parent of a derived query.
    pub(super) fn analyze(
        Definition { name, statements, key_tables, .. }: &Definition,
        tables: &[Table],
        queries: &HashMap<String, Arc<Query>>,
    ) -> Result<Self, String> {
        let sql = &statements.join(";");
        let Statement::Query(mut query) = parse_statement(sql)? else {
            return Err("it is not a SELECT".into());
        };
        if let Some(composed) = analyze_composed(name, sql, &query, tables) {
            return Ok(composed);
        }
        let SetExpr::Select(select) = &mut *query.body else {
            return Err("it is not a simple SELECT".into());
        };
        let (root_name, root_alias) =
            list_relations(&select.from).into_iter().next().ok_or("it reads no table")?;
        let root_name = get_name_parts(root_name);
        let shared_parent = queries.get(&root_name.join("."));
        let parent = shared_parent.map(|parent| &**parent);
        let mut analyzer = Analyzer {
            tables,
            parent,
            scopes: Vec::new(),
            sources: Vec::new(),
            conjuncts: parent.map_or_else(Vec::new, |parent| parent.conjuncts.clone()),
            fixed_columns: Vec::new(),
            links: Vec::new(),
            in_operand: None,
        };
        if let ControlFlow::Break(problem) = select.visit(&mut analyzer) {
            return Err(problem);
        }
        let root = &tables[analyzer.sources[0].table];
        let items = select.projection.iter();
        let outputs = Vec::from_iter(items.clone().flat_map(|item| analyzer.list_outputs(item)));
        let aliases = Vec::from_iter(items.clone().filter_map(|item| match item {
            SelectItem::ExprWithAlias { alias, .. } => Some(fold_case(alias)),
            _ => None,
        }));
        let count_columns =
            (0..).zip(items).filter_map(|(i, item)| get_count_share(item).map(|_| i));
        let count_columns = Vec::from_iter(count_columns);
        let sort_columns = match query.order_by.as_ref().map(|order| &order.kind) {
            Some(OrderByKind::Expressions(keys)) => {
                keys.iter().flat_map(|key| analyzer.list_columns(&key.expr)).collect()
            }
            _ => Vec::new(),
        };
        let is_opaque = |&source: &usize| {
            let table = &tables[analyzer.sources[source].table];
            !key_tables.iter().any(|name| name == "all" || *name == table.name)
                && !analyzer.reveals_key(source, &outputs)
        };
        let opaque_sources = (0..analyzer.sources.len()).filter(is_opaque);
        let opaque_tables = match parent {
            Some(parent) => parent.opaque_tables.clone(),
            None => opaque_sources.map(|source| analyzer.sources[source].table).collect(),
        };
        let is_ordered = query.order_by.is_some();
        let keys = (0..root.columns.len()).filter(|&index| root.columns[index].is_key);
        let key_columns: Option<Vec<usize>> = if count_columns.is_empty() {
            keys.map(|key| outputs.iter().position(|&output| output == Some((0, key)))).collect()
        } else {
            select_counted_rows(select, root, &root_alias);
            query.order_by = None;
            Some((outputs.len()..outputs.len() + keys.count()).collect())
        };
        let find_rank_column = |key: &ast::OrderByExpr| {
            let column = get_column_name(&key.expr)?;
            let source_column = analyzer.resolve_column(&column)?;
            let index = outputs.iter().position(|&output| output == Some(source_column))?;
            (column.alias.is_some() || !aliases.contains(&column.name)).then_some(index)
        };
        let has_one_root = root_name.len() == 1
            && parent.is_none()
            && analyzer.sources[1..].iter().all(|source| source.table != analyzer.sources[0].table);
        let rank_columns = match query.order_by.as_ref().map(|order| &order.kind) {
            _ if !has_one_root || key_columns.is_none() => None,
            Some(OrderByKind::Expressions(keys)) => keys.iter().map(find_rank_column).collect(),
            _ => Some(Vec::new()),
        };
        let limit = take_limit(&mut query);
        let prefix = parent.map_or_else(String::new, |parent| {
            format!("WITH {} AS ({}) ", quote_identifier(&parent.name), parent.sql)
        });
        Ok(Self {
            name: name.to_owned(),
            sql: format!("{prefix}{sql}"),
            member_sql: format!("{prefix}{query}"),
            is_row_local: parent.is_none_or(|parent| parent.is_row_local)
                && (analyzer.sources.len(), root_name.len()) == (1, 1)
                && (limit.is_none() && count_columns.is_empty())
                && root.columns.iter().all(|column| !column.is_generated),
            limit,
            is_ordered,
            parent: shared_parent.cloned(),
            is_composed: false,
            id_column: None,
            sources: analyzer.sources,
            outputs,
            count_columns,
            opaque_tables,
            key_columns,
            conjuncts: analyzer.conjuncts,
            fixed_columns: analyzer.fixed_columns,
            sort_columns,
            rank_columns,
        })
    }

    pub fn get_root_table(&self) -> usize {
        self.sources[0].table
    }

    pub fn is_count(&self) -> bool {
        !self.count_columns.is_empty()
    }

    pub fn reads_table(&self, table: usize) -> bool {
        self.sources.iter().any(|source| source.table == table)
    }

    pub fn selects_column(&self, column: ColumnId) -> bool {
        let mut outputs = self.outputs.iter().flatten();
        outputs.any(|&(source, index)| (self.sources[source].table, index) == column)
    }
}
