//! Turns a bound statement into its plan.

use std::collections::BTreeSet;

use muster_plan::{
    Action, ColumnRef, Expr, Name, Parameter, RowCount, RowLookup, Statement, StatementOutline,
    Table, Type,
};

use super::target_rows::{KeyList, TargetRows, classify_target_rows, find_key_list};
use super::{BoundStatement, TARGET, create_unknown};
use crate::definition::ParsedDefinition;
use crate::diagnostic::{Problem, Result};
use crate::expr_tree::{
    TableBuilder, collect_columns, contains_unknown, get_column_equality, reads_rows,
    rewrite_leaves,
};
use crate::syntax::{self, NodeKind, parse_expression};

impl BoundStatement<'_> {
    /// The row count of statement `index` of `definition`, which declares none.
    pub fn infer_row_count(
        &self,
        definition: &ParsedDefinition,
        index: usize,
    ) -> Result<Option<RowCount>> {
        let row_count = self.choose_row_count();
        if row_count.is_none() {
            return Ok(None);
        }
        let (text, statement) = &definition.statements[index];
        let (outline, parameters) = self.create_outline(definition, index)?;
        let schema = self.binder.get_schema();
        let target_rows = classify_target_rows(schema, statement, &outline);
        if target_rows != TargetRows::One
            && find_key_list(schema, statement, (&outline, &parameters)).is_some()
        {
            return Err(Problem::new(
                text.get_line(0),
                "the statement names its rows by a list of keys, and it is unclear whether each must have a row",
                "put \"-- rows: all\" before it to reject a write unless each key has a row, or \
                 \"-- rows: at least one\" or \"-- rows: any\" to skip the other keys without a report",
            ));
        }
        match target_rows {
            TargetRows::One => Ok(None),
            TargetRows::Any => Ok(row_count),
            TargetRows::Unclear(reason) => Err(Problem::new(
                text.get_line(0),
                format!("it is unclear whether the statement must affect a row, because {reason}"),
                "put \"-- rows: one\" or \"-- rows: at least one\" before it to reject a write that \
                 matches no row, or \"-- rows: any\" to accept that write",
            )),
        }
    }

    /// The value of [`Statement::listed_keys`] for statement `index` of `definition`, which has
    /// `-- rows: all` at `line`.
    pub fn list_key_parameters(
        &self,
        definition: &ParsedDefinition,
        index: usize,
        line: usize,
    ) -> Result<Vec<usize>> {
        let (outline, parameters) = self.create_outline(definition, index)?;
        let statement = &definition.statements[index].1;
        match find_key_list(self.binder.get_schema(), statement, (&outline, &parameters)) {
            Some(KeyList::Countable(indexes)) => Ok(indexes),
            _ => Err(Problem::new(
                line,
                "\"-- rows: all\" needs one list of parameters whose values each name one row of the statement",
                "compare a column of a unique key as in \"id = ANY (:ids)\" or \"id IN (:first, :second)\", \
                 and equate the key's other columns",
            )),
        }
    }

    /// The outline of statement `index` of `definition`, and the parameters that it refers to.
    fn create_outline(
        &self,
        definition: &ParsedDefinition,
        index: usize,
    ) -> Result<(StatementOutline, Vec<Parameter>)> {
        // A later statement can determine a type.
        let types = self
            .binder
            .parameter_types
            .iter()
            .map(|parameter_type| parameter_type.clone().or(Some(Type::Text(None))));
        let parameters = definition.create_parameters(&Vec::from_iter(types))?;
        let plan = self.plan(&definition.statements[index].0.sql, Some(RowCount::Any));
        Ok((plan.create_outline(&parameters), parameters))
    }

    /// The relations of which the conditions select at most one row.
    pub fn list_unique_relations(&self) -> Vec<usize> {
        let mut unique = Vec::new();
        while let Some(&relation) = self.block.relations.iter().find(|&&source| {
            let table = self.binder.relations[source].table;
            let columns = (0..table.columns.len()).filter(|&column| {
                self.find_equal_value(ColumnRef { source, column }, &unique).is_some()
            });
            !unique.contains(&source) && table.has_unique_key_within(&Vec::from_iter(columns))
        }) {
            unique.push(relation);
        }
        unique
    }

    /// A statement that names one row by conditions that a device can evaluate must find it, and an
    /// insert must have a row to insert.
    pub fn choose_row_count(&self) -> Option<RowCount> {
        let unique = self.list_unique_relations();
        match self.action {
            Action::Update | Action::Delete => (!unique.contains(&TARGET)).then_some(RowCount::Any),
            Action::Call if self.block.relations.is_empty() && self.block.conjuncts.is_empty() => {
                Some(RowCount::Any)
            }
            Action::Call => Some(RowCount::AtLeastOne),
            Action::Insert
                if unique.len() == self.block.relations.len() && !self.binder.has_unknown_rows
                    || self.plan("", None).has_key() =>
            {
                None
            }
            Action::Insert => Some(RowCount::AtLeastOne),
        }
    }

    /// Each call has an element in `arguments`.
    pub fn is_guard_only(&self) -> bool {
        self.action == Action::Call && self.arguments.is_empty()
    }

    pub fn plan(&self, sql: &str, row_count: Option<RowCount>) -> Statement {
        let statement = Statement {
            sql: sql.to_owned(),
            action: self.action,
            rows: Vec::new(),
            assignments: Vec::new(),
            predictions: Vec::new(),
            default_assignments: self.list_default_assignments(),
            generated_columns: Vec::new(),
            indirect_relations: None,
            row_count,
            listed_keys: Vec::new(),
            is_row_count_declared: false,
            element_source: None,
            rejection_code: None,
            returning_clause: None,
            executed_sql: None,
            combined_sql: None,
            is_continued: false,
            is_guard_only: self.is_guard_only(),
            filter: None,
            conflict: None,
            device_form: None,
        };
        if self.action == Action::Call {
            return statement;
        }
        let mut lookups = self.find_lookups();
        let mut assignments = self.assignments.predicted.clone();
        for (_, value) in &mut assignments {
            self.simplify(value, &lookups);
        }
        let key = self.find_target_key(&assignments);
        let mut filter = self.create_filter(&key, row_count);

        // Only the rows that an assignment reads are looked up, and those that lead to them.
        let list_sources = |expr| collect_columns(expr).into_iter().map(|column| column.source);
        let mut needed: BTreeSet<_> =
            assignments.iter().flat_map(|(_, value)| list_sources(value)).collect();
        for (relation, key) in lookups.iter().rev() {
            if needed.contains(relation) {
                needed.extend(key.iter().flat_map(list_sources));
            }
        }
        lookups.retain(|(relation, _)| needed.contains(relation));
        lookups.insert(0, (TARGET, key));

        let relations: Vec<_> = lookups.iter().map(|(relation, _)| *relation).collect();
        let mut tables: Vec<_> = relations
            .iter()
            .map(|&relation| TableBuilder::new(self.binder.relations[relation].table))
            .collect();
        for (column, _) in &mut assignments {
            *column = tables[0].add_column(*column);
        }
        let keys = lookups.iter_mut().flat_map(|(_, key)| key);
        for expr in assignments
            .iter_mut()
            .map(|(_, value)| value)
            .chain(keys)
            .chain(filter.iter_mut().flatten())
        {
            rewrite_leaves(expr, &mut |leaf| {
                let Expr::Column(column) = leaf else { return };
                let source = relations.iter().position(|&relation| relation == column.source);
                let source = source.expect("simplify() removed the rows that have no lookup");
                *column = ColumnRef { source, column: tables[source].add_column(column.column) };
            });
        }
        let rows = lookups.into_iter().zip(tables);
        let rows: Vec<_> =
            rows.map(|((_, key), table)| RowLookup { table: table.build(), key }).collect();
        let predictions = self.assignments.from_clock.iter();
        let predictions = predictions
            .filter_map(|(index, expr)| Some((*index, self.plan_prediction(expr, &rows[0].table)?)))
            .collect();
        Statement { rows, assignments, predictions, filter, ..statement }
    }

    fn list_default_assignments(&self) -> Vec<usize> {
        let is_default = |&index: &usize| {
            let (column, value) = &self.assignments.predicted[index];
            self.assignments.influenced.iter().all(|(candidate, _)| candidate != column)
                && !contains_unknown(value)
                && !value.contains(|character| matches!(character, Expr::Parameter(_)))
        };
        (0..self.assignments.predicted.len()).filter(is_default).collect()
    }

    /// The value of [`Statement::generated_columns`] for `statement`, which this is the bound form of.
    pub fn list_generated_columns(&self, statement: &syntax::Statement) -> Vec<Name> {
        let assignments = match statement {
            syntax::Statement::Update { assignments, .. } => assignments,
            syntax::Statement::Insert { conflict: Some(clause), .. } => &clause.assignments,
            _ => return Vec::new(),
        };
        let may_be_updated = |kind: &NodeKind| match kind {
            NodeKind::Column(name) => assignments.iter().any(|(item, _)| name.last() == Some(item)),
            _ => matches!(kind, NodeKind::Unsupported(_)) && !assignments.is_empty(),
        };
        let columns = self.binder.relations[TARGET].table.columns.iter().filter(|column| {
            let mut nodes = column.generation.iter().map(|item| parse_expression(item));
            nodes.any(|node| node.is_none_or(|node| node.contains(may_be_updated)))
        });
        columns.map(|column| column.name.clone()).collect()
    }

    /// The value of [`Statement::filter`]. A condition on another row is unknown.
    fn create_filter(&self, key: &[Expr], row_count: Option<RowCount>) -> Option<Vec<Expr>> {
        let has_key = !key.iter().any(contains_unknown);
        if self.action == Action::Insert {
            let is_certain =
                row_count.is_none() || self.block.relations.len() + self.block.conjuncts.len() == 0;
            return (!is_certain).then(|| vec![create_unknown(&Type::Bool)]);
        }
        let mut conjuncts = self.block.conjuncts.clone();
        conjuncts.iter_mut().for_each(|conjunct| self.simplify(conjunct, &[]));
        (!has_key || row_count == Some(RowCount::Any)).then_some(conjuncts)
    }

    /// The indexes of the conjuncts that name the target's rows by a unique key. One of its columns may be
    /// compared with the parameters `listed_keys`.
    pub fn find_key_conjuncts(&self, listed_keys: &[usize]) -> Option<Vec<usize>> {
        let is_listed =
            |expr: &Expr| matches!(expr, Expr::Parameter(index) if listed_keys.contains(index));
        let find_column = |conjunct: &Expr| {
            let columns = BTreeSet::from_iter(
                collect_columns(conjunct).into_iter().map(|item| (item.source, item.column)),
            );
            let &(TARGET, column) = columns.first().filter(|_| columns.len() == 1)? else {
                return None;
            };
            let equality =
                get_column_equality(conjunct, TARGET).filter(|(_, value)| !reads_rows(value));
            (!contains_unknown(conjunct) && (equality.is_some() || conjunct.contains(is_listed)))
                .then_some(column)
        };
        let conjuncts = self.block.conjuncts.iter().enumerate();
        let mut named =
            Vec::from_iter(conjuncts.filter_map(|(index, item)| Some((index, find_column(item)?))));
        let is_key = |named: &[(usize, usize)]| {
            let table = self.binder.relations[TARGET].table;
            table.has_unique_key_within(&Vec::from_iter(named.iter().map(|item| item.1)))
        };
        for index in (0..named.len()).rev() {
            let others = [&named[..index], &named[index + 1..]].concat();
            if !self.block.conjuncts[named[index].0].contains(is_listed) && is_key(&others) {
                named = others;
            }
        }
        is_key(&named).then(|| named.iter().map(|item| item.0).collect())
    }

    /// Returns `None` if `prediction` reads a column that `target` lacks. Adding one would change
    /// the definition's id.
    fn plan_prediction(&self, prediction: &Expr, target: &Table) -> Option<Expr> {
        let (mut expr, mut has_every_column) = (prediction.clone(), true);
        rewrite_leaves(&mut expr, &mut |leaf| match leaf {
            Expr::Column(column) if column.source == TARGET => {
                let name = &self.binder.get_column(*column).name;
                let index = target.columns.iter().position(|column| column.name == *name);
                has_every_column &= index.is_some();
                column.column = index.unwrap_or_default();
            }
            Expr::Column(_) | Expr::Exists(_) => has_every_column = false,
            _ => {}
        });
        has_every_column.then_some(expr)
    }

    /// Returns a value that the guard equates with `column` and that reads only `relations`.
    fn find_equal_value(&self, column: ColumnRef, relations: &[usize]) -> Option<&Expr> {
        let equalities = self.block.conjuncts.iter();
        let equalities = equalities.filter_map(|expr| get_column_equality(expr, column.source));
        let values =
            equalities.filter(|(candidate, _)| *candidate == column.column).map(|(_, value)| value);
        values.filter(|value| !contains_unknown(value)).find(|value| match value {
            Expr::Column(other) => relations.contains(&other.source),
            _ => !reads_rows(value),
        })
    }

    /// The other relations whose primary key follows from the parameters and earlier rows.
    fn find_lookups(&self) -> Vec<(usize, Vec<Expr>)> {
        let mut lookups = Vec::new();
        let mut known = vec![TARGET];
        while let Some((relation, key)) = self.block.relations.iter().find_map(|&source| {
            let table = self.binder.relations[source].table;
            let has_key = !table.primary_key.is_empty() && self.binder.bind_key(source).is_ok();
            let key = table.primary_key.iter().map(|&column| {
                let column = ColumnRef { source, column };
                self.find_equal_value(column, &[])
                    .or(self.find_equal_value(column, &known))
                    .cloned()
            });
            (has_key && !known.contains(&source)).then_some((source, key.collect::<Option<_>>()?))
        }) {
            known.push(relation);
            lookups.push((relation, key));
        }
        lookups
    }

    /// Replaces each column of another row with the parameter that the guard equates it with, and
    /// whatever a device cannot look up with `Unknown`.
    fn simplify(&self, expr: &mut Expr, lookups: &[(usize, Vec<Expr>)]) {
        rewrite_leaves(expr, &mut |leaf| match *leaf {
            Expr::Exists(_) => *leaf = create_unknown(&Type::Bool),
            Expr::Column(column) if column.source != TARGET => {
                let Some(value_type) = &self.binder.get_column(column).value_type else { return };
                // Equal values of these types may differ in representation, as 1.0 and 1.00 do.
                let is_ambiguous = matches!(
                    value_type.get_scalar_type(),
                    Type::Numeric(_) | Type::Float4 | Type::Float8 | Type::Interval | Type::Jsonb
                );
                match self.find_equal_value(column, &[]).filter(|_| !is_ambiguous) {
                    Some(value) => *leaf = value.clone(),
                    None if lookups.iter().any(|(relation, _)| *relation == column.source) => {}
                    None => *leaf = create_unknown(value_type),
                }
            }
            _ => {}
        });
    }

    /// A column that does not follow from the parameters is `Unknown`.
    fn find_target_key(&self, assignments: &[(usize, Expr)]) -> Vec<Expr> {
        let table = self.binder.relations[TARGET].table;
        let find_key_value = |&column: &usize| {
            let value = match self.action {
                Action::Insert => assignments
                    .iter()
                    .find(|(candidate, _)| *candidate == column)
                    .map(|(_, value)| value),
                _ => self.find_equal_value(ColumnRef { source: TARGET, column }, &[]),
            };
            let value_type = table.columns[column].value_type.as_ref().expect("the key is bound");
            let value = value.filter(|value| !reads_rows(value) && !contains_unknown(value));
            value.cloned().unwrap_or_else(|| create_unknown(value_type))
        };
        table.primary_key.iter().map(find_key_value).collect()
    }
}
