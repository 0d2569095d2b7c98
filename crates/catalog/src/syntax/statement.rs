//! Converts statements and their clauses.

use sqlparser::ast;

use super::{
    ConflictClause, Converter, FromItem, JoinConstraint, Node, Select, SelectItem, Statement,
};
use crate::diagnostic::Result;

const FOREIGN_CLAUSE: &str = "a clause of another SQL dialect";
pub(super) const MUTATION_WITH_FIX: &str = "move it to the start of a mutation's statement";
const REMOVE_FIX: &str = "remove it";

impl Converter {
    pub(super) fn convert_statement(&mut self, statement: &ast::Statement) -> Result<Statement> {
        match statement {
            ast::Statement::Query(query) => self.convert_query(query).map(Statement::Select),
            ast::Statement::Insert(insert) => self.convert_insert(insert),
            ast::Statement::Update(update) => self.convert_update(update),
            ast::Statement::Delete(delete) => self.convert_delete(delete),
            ast::Statement::Call(call) => {
                let node = self.convert_expression(&ast::Expr::Function(call.clone()))?;
                let items = vec![SelectItem::Expression { node, alias: None }];
                Ok(Statement::Call(Select { line: self.line, items, ..Select::default() }))
            }
            _ => Err(self.create_refusal(
                "this kind of statement",
                "use SELECT in a query, and INSERT, UPDATE, DELETE or a call in a mutation",
            )),
        }
    }

    pub(super) fn convert_query(&mut self, query: &ast::Query) -> Result<Select> {
        query.with.iter().try_for_each(|with| self.convert_with(with))?;
        let outer_window_count = self.named_windows.len();
        let mut select = self.convert_body(&query.body)?;
        let has_clauses =
            query.order_by.is_some() || query.limit_clause.is_some() || query.fetch.is_some();
        let has_inner_clauses =
            !select.order_by.is_empty() || select.limit.is_some() || select.offset.is_some();
        self.refuse_if(
            has_clauses && has_inner_clauses,
            "this query in parentheses",
            "remove them",
        )?;
        if let Some(order_by) = &query.order_by {
            let ast::OrderByKind::Expressions(items) = &order_by.kind else {
                return Err(self.create_refusal("ORDER BY ALL", "list the columns"));
            };
            select.order_by = self.convert_order(items)?;
        }
        match &query.limit_clause {
            Some(ast::LimitClause::LimitOffset { limit, offset, limit_by }) => {
                select.limit = self.convert_optional(limit.as_ref())?;
                select.offset =
                    self.convert_optional(offset.as_ref().map(|offset| &offset.value))?;
                select.offset.take_if(|offset| offset.is_number("0"));
                let fix = "page by key instead: WHERE sort_column > :last_value ... LIMIT n";
                self.refuse_if(offset.is_some() && !self.is_query, "OFFSET", fix)?;
                self.refuse_if(!limit_by.is_empty(), FOREIGN_CLAUSE, REMOVE_FIX)?;
            }
            other => self.refuse_if(other.is_some(), FOREIGN_CLAUSE, REMOVE_FIX)?,
        }
        if let Some(fetch) = &query.fetch {
            let is_plain = !fetch.with_ties && !fetch.percent && fetch.quantity.is_some();
            self.refuse_if(!is_plain, "this form of FETCH", "use LIMIT n")?;
            select.limit = self.convert_optional(fetch.quantity.as_ref())?;
        }
        self.refuse_if(
            !query.locks.is_empty() && (self.is_query || self.depth == 0),
            "a locking clause",
            REMOVE_FIX,
        )?;
        let has_foreign_clause = query.for_clause.is_some()
            || query.settings.is_some()
            || query.format_clause.is_some()
            || !query.pipe_operators.is_empty();
        self.refuse_if(has_foreign_clause, FOREIGN_CLAUSE, REMOVE_FIX)?;
        self.named_windows.truncate(outer_window_count);
        self.separate_page_total(&mut select);
        Ok(select)
    }

    pub(super) fn convert_body(&mut self, body: &ast::SetExpr) -> Result<Select> {
        match body {
            ast::SetExpr::Select(select) => self.convert_select(select),
            ast::SetExpr::Values(values) => self.convert_values(values),
            ast::SetExpr::Query(query) if self.is_query => {
                self.convert_nested(|converter| converter.convert_query(query))
            }
            ast::SetExpr::SetOperation { op: ast::SetOperator::Union, set_quantifier, .. }
                if self.is_query =>
            {
                self.convert_union(body, *set_quantifier)
            }
            ast::SetExpr::SetOperation { op, .. } => Err(self.create_refusal(
                &op.to_string(),
                "combine the conditions with OR, EXISTS or NOT EXISTS",
            )),
            ast::SetExpr::Insert(_) | ast::SetExpr::Update(_) | ast::SetExpr::Delete(_) => {
                Err(self.create_refusal("a change in this position", MUTATION_WITH_FIX))
            }
            _ => Err(self.create_refusal("this kind of query", "write a plain SELECT")),
        }
    }

    fn convert_values(&mut self, values: &ast::Values) -> Result<Select> {
        let [row] = values.rows.as_slice() else {
            let fix = "write one statement per row, or pass arrays: INSERT ... SELECT ... FROM unnest(:ids::uuid[])";
            return Err(self.create_refusal("VALUES with several rows", fix));
        };
        let nodes = self.convert_list(&row.content)?.into_iter();
        let items = nodes.map(|node| SelectItem::Expression { node, alias: None }).collect();
        Ok(Select { line: self.line, items, ..Select::default() })
    }

    fn convert_select(&mut self, select: &ast::Select) -> Result<Select> {
        let line = self.advance_to(select.select_token.0.span);
        let has_foreign_clause = select.top.is_some()
            || select.select_modifiers.is_some()
            || select.exclude.is_some()
            || !select.lateral_views.is_empty()
            || select.prewhere.is_some()
            || !select.connect_by.is_empty()
            || !select.cluster_by.is_empty()
            || !select.distribute_by.is_empty()
            || !select.sort_by.is_empty()
            || select.qualify.is_some()
            || select.value_table_mode.is_some()
            || select.flavor != ast::SelectFlavor::Standard;
        self.refuse_if(has_foreign_clause, FOREIGN_CLAUSE, REMOVE_FIX)?;
        self.refuse_if(select.into.is_some(), "SELECT INTO", REMOVE_FIX)?;
        self.named_windows.extend_from_slice(&select.named_window);
        let distinct_on = match &select.distinct {
            Some(ast::Distinct::On(list)) => self.convert_list(list)?,
            _ => Vec::new(),
        };
        let fix = "use NOT EXISTS to exclude the other rows";
        self.refuse_if(!distinct_on.is_empty() && !self.is_query, "DISTINCT ON", fix)?;
        let items = select.projection.iter().map(|item| self.convert_select_item(item));
        let items = items.collect::<Result<_>>()?;
        let from = self.convert_from(&select.from)?;
        let condition = self.convert_optional(select.selection.as_ref())?;
        let group_by = match &select.group_by {
            ast::GroupByExpr::Expressions(list, modifiers) if modifiers.is_empty() => {
                self.convert_list(list)?
            }
            _ => return Err(self.create_refusal("this form of GROUP BY", "list the columns")),
        };
        let having = self.convert_optional(select.having.as_ref())?;
        self.refuse_if(
            having.is_some() && !self.is_query,
            "HAVING",
            "filter the counts in the application",
        )?;
        let is_distinct = matches!(select.distinct, Some(ast::Distinct::Distinct));
        Ok(Select {
            line,
            is_distinct,
            items,
            from,
            condition,
            group_by,
            having,
            distinct_on,
            ..Select::default()
        })
    }

    fn convert_select_item(&mut self, item: &ast::SelectItem) -> Result<SelectItem> {
        use ast::SelectItemQualifiedWildcardKind::ObjectName;
        Ok(match item {
            ast::SelectItem::UnnamedExpr(expression) => {
                SelectItem::Expression { node: self.convert_expression(expression)?, alias: None }
            }
            ast::SelectItem::ExprWithAlias { expr, alias } => SelectItem::Expression {
                node: self.convert_expression(expr)?,
                alias: Some(self.convert_identifier(alias)),
            },
            ast::SelectItem::Wildcard(options) => {
                let line = self.advance_to(options.wildcard_token.0.span);
                SelectItem::Wildcard { qualifier: Vec::new(), line }
            }
            ast::SelectItem::QualifiedWildcard(ObjectName(name), _) => {
                SelectItem::Wildcard { qualifier: self.convert_name(name)?, line: self.line }
            }
            _ => return Err(self.create_refusal("this select item", "list the columns")),
        })
    }

    fn convert_from(&mut self, trees: &[ast::TableWithJoins]) -> Result<Vec<FromItem>> {
        use ast::JoinOperator::*;
        let mut items = Vec::new();
        for tree in trees {
            items.push(self.convert_table(&tree.relation)?);
            for join in &tree.joins {
                let mut item = self.convert_table(&join.relation)?;
                item.is_left_join = matches!(join.join_operator, Left(_) | LeftOuter(_));
                item.constraint =
                    match &join.join_operator {
                        CrossJoin(ast::JoinConstraint::None) => JoinConstraint::Cross,
                        Join(constraint)
                        | Inner(constraint)
                        | Left(constraint)
                        | LeftOuter(constraint) => self.convert_join_constraint(constraint)?,
                        _ => return Err(self.create_refusal(
                            "this join",
                            "use JOIN or LEFT JOIN, and UNION ALL for both sides of a FULL JOIN",
                        )),
                    };
                items.push(item);
            }
        }
        Ok(items)
    }

    fn convert_join_constraint(&mut self, source: &ast::JoinConstraint) -> Result<JoinConstraint> {
        match source {
            ast::JoinConstraint::On(on) => self.convert_expression(on).map(JoinConstraint::On),
            ast::JoinConstraint::Using(names) => {
                self.convert_column_names(names).map(JoinConstraint::Using)
            }
            _ => Err(self.create_refusal("a join without ON or USING", "add an ON clause")),
        }
    }

    fn convert_column_names(&mut self, names: &[ast::ObjectName]) -> Result<Vec<String>> {
        names.iter().map(|name| Ok(self.convert_name(name)?.join("."))).collect()
    }

    fn convert_table(&mut self, factor: &ast::TableFactor) -> Result<FromItem> {
        if let Some(item) = self.convert_element_table(factor)? {
            return Ok(item);
        }
        if let ast::TableFactor::Derived { lateral, subquery, alias, .. } = factor
            && (self.is_query || self.had_with_clause || self.depth == 0)
        {
            let subquery = self.convert_from_subquery(subquery, alias.as_ref(), *lateral)?;
            let alias = alias.as_ref().map(|alias| self.convert_identifier(&alias.name));
            return Ok(FromItem::from_subquery(self.line, alias.unwrap_or_default(), subquery));
        }
        let ast::TableFactor::Table { name, alias, args: None, sample, inheritance, .. } = factor
        else {
            return Err(self.create_refusal(
                "this item of FROM",
                "join tables, or use IN, EXISTS or = ANY (array)",
            ));
        };
        let item = self.convert_table_name(name, alias.as_ref().map(|alias| &alias.name))?;
        self.refuse_if(sample.is_some(), "TABLESAMPLE", REMOVE_FIX)?;
        let is_only = matches!(inheritance, Some(ast::TableInheritance::Only { .. }));
        self.refuse_if(is_only, "ONLY", REMOVE_FIX)?;
        let has_column_aliases = alias.as_ref().is_some_and(|alias| !alias.columns.is_empty());
        self.refuse_if(has_column_aliases, "a column alias in FROM", "use AS in the select list")?;
        self.expand_common_table(item)
    }

    fn convert_table_name(
        &mut self,
        name: &ast::ObjectName,
        alias: Option<&ast::Ident>,
    ) -> Result<FromItem> {
        let (name, line) = (self.convert_name(name)?, self.line);
        Ok(FromItem::new(line, name, alias.map(|alias| self.convert_identifier(alias))))
    }

    fn convert_insert(&mut self, insert: &ast::Insert) -> Result<Statement> {
        let (ast::TableObject::TableName(name), Some(source)) = (&insert.table, &insert.source)
        else {
            return Err(self.create_refusal("this form of INSERT", "use VALUES or SELECT"));
        };
        let target = self.convert_table_name(
            name,
            insert.table_alias.as_ref().map(|table_alias| &table_alias.alias),
        )?;
        let columns = self.convert_column_names(&insert.columns)?;
        let source = self.convert_query(source)?;
        let conflict = insert.on.as_ref().map(|on| self.convert_conflict(on)).transpose()?;
        let is_ignored = matches!(insert.overriding, Some(ast::InsertOverriding::User));
        self.refuse_if(is_ignored, "OVERRIDING USER VALUE", "omit the identity column")?;
        Ok(Statement::Insert { target, columns, source, conflict: conflict.map(Box::new) })
    }

    fn convert_conflict(&mut self, clause: &ast::OnInsert) -> Result<ConflictClause> {
        let ast::OnInsert::OnConflict(ast::OnConflict { conflict_target, action }) = clause else {
            return Err(self.create_refusal(FOREIGN_CLAUSE, "use ON CONFLICT"));
        };
        let mut predicate = None;
        let columns = match (conflict_target, action) {
            (Some(ast::ConflictTarget::Columns { columns: names, predicate: item }), _) => {
                predicate = self.convert_optional(item.as_ref())?;
                names.iter().map(|name| self.convert_identifier(name)).collect()
            }
            (None, ast::OnConflictAction::DoNothing) => Vec::new(),
            _ => return Err(self.create_refusal("this conflict target", "list the key's columns")),
        };
        let ast::OnConflictAction::DoUpdate(update) = action else {
            return Ok(ConflictClause {
                columns,
                predicate,
                assignments: Vec::new(),
                condition: None,
            });
        };
        let assignments = self.convert_assignments(&update.assignments)?;
        Ok(ConflictClause {
            columns,
            predicate,
            assignments,
            condition: self.convert_optional(update.selection.as_ref())?,
        })
    }

    fn convert_assignments(&mut self, list: &[ast::Assignment]) -> Result<Vec<(String, Node)>> {
        let mut assignments = Vec::new();
        for assignment in list {
            let (names, values) = match (&assignment.target, &assignment.value) {
                (ast::AssignmentTarget::ColumnName(name), value) => {
                    (std::slice::from_ref(name), std::slice::from_ref(value))
                }
                (ast::AssignmentTarget::Tuple(names), ast::Expr::Tuple(values))
                    if names.len() == values.len() =>
                {
                    (names.as_slice(), values.as_slice())
                }
                _ => return Err(self.create_refusal("this SET", "assign each column separately")),
            };
            let names = self.convert_column_names(names)?;
            assignments.extend(names.into_iter().zip(self.convert_list(values)?));
        }
        Ok(assignments)
    }

    fn convert_update(&mut self, update: &ast::Update) -> Result<Statement> {
        let mut from = self.convert_from(std::slice::from_ref(&update.table))?;
        let assignments = self.convert_assignments(&update.assignments)?;
        if let Some(
            ast::UpdateTableFromKind::AfterSet(trees) | ast::UpdateTableFromKind::BeforeSet(trees),
        ) = &update.from
        {
            from.extend(self.convert_from(trees)?);
        }
        let condition = self.convert_optional(update.selection.as_ref())?;
        let has_foreign_clause = update.limit.is_some() || !update.order_by.is_empty();
        self.refuse_if(has_foreign_clause, FOREIGN_CLAUSE, REMOVE_FIX)?;
        Ok(Statement::Update { from, assignments, condition })
    }

    fn convert_delete(&mut self, delete: &ast::Delete) -> Result<Statement> {
        let (ast::FromTable::WithFromKeyword(trees) | ast::FromTable::WithoutKeyword(trees)) =
            &delete.from;
        let mut from = self.convert_from(trees)?;
        let has_foreign_clause =
            from.len() != 1 || delete.limit.is_some() || !delete.order_by.is_empty();
        self.refuse_if(has_foreign_clause, FOREIGN_CLAUSE, REMOVE_FIX)?;
        from.extend(self.convert_from(delete.using.as_deref().unwrap_or_default())?);
        let condition = self.convert_optional(delete.selection.as_ref())?;
        Ok(Statement::Delete { from, condition })
    }
}
