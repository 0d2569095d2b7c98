//! Reads the tables and the conditions of a statement and of its subqueries.

use std::ops::Range;

use super::comparisons::{COMPARISON_KEYWORDS, OPERATORS};
use super::{AssignedValue, CLAUSE_KEYWORDS, JOIN_KEYWORDS, Operand, OperandRows, Reader};
use crate::Name;
use crate::statement_tokens::Token;

pub(super) const SET_OPERATORS: &[&str] = &["union", "intersect", "except"];

/// Where a condition stands. The numbers are indexes of relations.
#[derive(Clone, Copy)]
pub(super) struct Context<'c> {
    /// The relations to which an unqualified name is attributed.
    scope: &'c [usize],
    /// The relations that a qualified name can have.
    visible: &'c [usize],
    /// The rows of this relation and the later ones must meet the condition. For earlier ones it is
    /// an alternative, negated, or part of an outer join or a subquery.
    pub first_constrained: usize,
    /// The statement affects no row unless the condition is true.
    pub is_required: bool,
    /// No comparison around it has its operands, so each boolean expression in it is a condition.
    is_in_value: bool,
}

/// The names and the parameters of one comparison.
#[derive(Default)]
pub(super) struct Operands {
    pub names: Vec<Operand>,
    pub parameter_positions: Vec<usize>,
    /// The parameters in the values of the columns of `excluded` that it names.
    pub inserted_parameters: Vec<usize>,
    /// Those that it reads through derived tables and aggregates.
    pub indirect_names: Vec<Operand>,
    pub indirect_parameters: Vec<usize>,
    /// One of `names` may be a derived table's column, which says nothing about a table's rows.
    pub has_derived_name: bool,
}

impl Reader<'_> {
    /// Reads the FROM clause and the conditions of a statement or a subquery, and returns its scope.
    /// `first_constrained` is 0 for the statement itself, and by default the block's first relation.
    pub(super) fn read_block(
        &mut self,
        range: Range<usize>,
        mut scope: Vec<usize>,
        outer: &[usize],
        first_constrained: Option<usize>,
    ) -> Vec<usize> {
        let is_required = first_constrained == Some(0);
        let first_relation = self.outline.relations.len();
        let first_constrained = first_constrained.unwrap_or(first_relation);
        let from = self.find_top(range.clone(), &["from", "using", "where"]);
        let tail = self.find_top(from..range.end, &["group", "having", "order", "limit", "for"]);
        let filter = self.find_top(from..tail, &["where"]);
        let (mut conditions, mut join_kind) = (Vec::new(), from);
        for item in self.split_top(from + 1..filter, &[",", "join"]) {
            let count = self.outline.relations.len();
            let visible = &[&scope, outer].concat();
            self.read_from_item(item.clone(), self.create_value_context(&scope, visible));
            scope.extend(count..self.outline.relations.len());
            let constraint = match self.tokens[join_kind] {
                Token::Word("left") => (count, false),
                Token::Word("right" | "full") => (usize::MAX, false),
                _ => (first_constrained, is_required),
            };
            join_kind = self.find_top(item.clone(), JOIN_KEYWORDS);
            conditions.push((self.find_top(item, &["on"]) + 1..join_kind, constraint));
        }
        let having = self.find_top(tail..range.end, &["having"]);
        for (start, constraint) in
            [(filter + 1, (first_constrained, is_required)), (having + 1, (usize::MAX, false))]
        {
            let end = self.find_top(start..range.end, CLAUSE_KEYWORDS);
            conditions.push((start..if start > tail { end } else { end.min(tail) }, constraint));
        }
        let visible = &[&scope, outer].concat();
        for (condition, (first_constrained, is_required)) in conditions {
            let context = Context {
                scope: &scope,
                visible,
                first_constrained,
                is_required,
                is_in_value: false,
            };
            let operand_count = self.group_operands.len();
            if condition.start > having {
                self.group_operands.extend(self.list_row_set_operands(
                    &range,
                    first_relation,
                    OperandRows::Any,
                ));
            }
            self.read_condition(condition, context);
            self.group_operands.truncate(operand_count);
        }
        scope
    }

    fn create_value_context<'c>(&self, scope: &'c [usize], visible: &'c [usize]) -> Context<'c> {
        let first_constrained = self.outline.relations.len();
        Context { scope, visible, first_constrained, is_required: false, is_in_value: true }
    }

    /// Reads the conditions inside assigned values, as in `CASE WHEN version = :seen THEN :body END`.
    pub(super) fn read_values(
        &mut self,
        columns: &[Name],
        values: Vec<Range<usize>>,
        scope: &[usize],
    ) {
        for (index, value) in values.into_iter().enumerate() {
            self.assigned_column = columns.get(index).cloned();
            if let Some(column) = self.assigned_column.clone().filter(|_| !value.is_empty()) {
                let range = self.ranges[value.start].start..self.ranges[value.end - 1].end;
                self.outline.assigned_values.push(AssignedValue { column, range });
            }
            self.read_value(
                value,
                self.create_value_context(scope, scope),
                &mut Operands::default(),
            );
        }
        self.assigned_column = None;
    }

    /// Reads the select list of a call. A function may compare any of its arguments with another.
    pub(super) fn read_calls(&mut self, range: Range<usize>, scope: &[usize]) {
        for item in self.split_top(range, &[","]) {
            let (call, mut operands) = (self.remove_label(item), Operands::default());
            let context = self.create_value_context(scope, scope);
            self.read_operands(call.clone(), context, &mut operands);
            self.read_comparison(&call, context, &operands, true);
        }
    }

    /// Reads an expression of any type.
    fn read_value(&mut self, range: Range<usize>, context: Context, operands: &mut Operands) {
        let range = self.remove_label(range);
        let is_boolean = [OPERATORS, &["and", "or", "not", "is", "between", "like"]]
            .iter()
            .any(|texts| self.has_top(&range, texts));
        // The IN of `position(a IN b)` is no operator.
        let is_position = range.start >= 2 && self.is_at(range.start - 2, &["position"]);
        if context.is_in_value && is_boolean && !is_position {
            self.read_condition(range, self.make_optional(context));
        } else {
            self.read_operands(range, context, operands);
        }
    }

    /// The expression in `name => expression`, `WHERE expression` or `expression AS name`.
    fn remove_label(&self, mut range: Range<usize>) -> Range<usize> {
        if self.is_at(range.start + 1, &["=>", ":="]) {
            range.start += 2;
        } else if self.is_at(range.start, &["where", "distinct"]) {
            range.start += 1;
        }
        range.start..self.find_top(range, &["as", "order"])
    }

    /// The context of a condition that only the relations of its own subqueries must meet.
    fn make_optional<'c>(&self, context: Context<'c>) -> Context<'c> {
        Context { first_constrained: self.outline.relations.len(), is_required: false, ..context }
    }

    pub(super) fn has_top(&self, range: &Range<usize>, texts: &[&str]) -> bool {
        self.find_top(range.clone(), texts) < range.end
    }

    fn read_condition(&mut self, range: Range<usize>, context: Context) {
        let context = Context { is_in_value: false, ..context };
        let (Range { start, end }, optional) = (range.clone(), self.make_optional(context));
        if range.is_empty() {
            return;
        }
        for (operator, context) in [("or", optional), ("and", context)] {
            if self.has_top(&range, &[operator]) {
                let parts = self.split_top(range, &[operator]);
                return parts.into_iter().for_each(|part| self.read_condition(part, context));
            }
        }
        if self.is_at(start, &["not"]) {
            return self.read_condition(start + 1..end, optional);
        }
        let is_group = self.is_at(start, &["("]) && self.find_group_end(start) + 1 == end;
        if is_group && !self.is_subquery(start + 1) {
            return self.read_condition(start + 1..end - 1, context);
        }
        let mut operands = Operands::default();
        if self.is_at(start, &["case"]) && self.find_top(start + 1..end, &["end"]) + 1 == end {
            self.read_case(start + 1..end - 1, true, context, &mut operands);
        } else {
            self.read_operands(range.clone(), context, &mut operands);
        }
        self.read_comparison(&range, context, &operands, false);
        let first_constrained =
            if operands.has_derived_name { usize::MAX } else { context.first_constrained };
        let context = Context { first_constrained, ..context };
        if operands.parameter_positions.is_empty() && operands.inserted_parameters.is_empty() {
            self.read_join(&range, context, &operands.names);
        } else {
            self.read_equalities(range.clone(), context);
            self.read_plain_comparison(range, operands);
        }
    }

    /// `range` is between CASE and END. Its results are conditions if `is_boolean`.
    fn read_case(
        &mut self,
        range: Range<usize>,
        is_boolean: bool,
        context: Context,
        operands: &mut Operands,
    ) {
        let is_searched = self.is_at(range.start, &["when"]);
        for part in self.split_top(range, &["when", "then", "else"]) {
            let context = self.make_optional(context);
            match self.tokens[part.start - 1] {
                Token::Word("when") if is_searched => self.read_condition(part, context),
                Token::Word("then" | "else") if is_boolean => self.read_condition(part, context),
                _ => self.read_value(part, context, operands),
            }
        }
    }

    /// Reads `CASE version WHEN :seen THEN ... END`, which compares without an operator.
    fn read_simple_case(&mut self, range: Range<usize>, context: Context) {
        let mut operands = Operands::default();
        for part in self.split_top(range.start + 1..range.end - 1, &["when", "then", "else"]) {
            match self.is_at(part.start - 1, &["case", "when"]) {
                true => self.read_operands(part, context, &mut operands),
                false => self.read_value(part, context, &mut Operands::default()),
            }
        }
        self.read_comparison(&range, self.make_optional(context), &operands, true);
    }

    pub(super) fn is_subquery(&self, position: usize) -> bool {
        self.is_at(position, &["select", "with"])
    }

    pub(super) fn read_operands(
        &mut self,
        range: Range<usize>,
        context: Context,
        operands: &mut Operands,
    ) {
        let mut position = range.start;
        while position < range.end {
            if self.is_at(position, &["("]) {
                let inner = position + 1..self.find_group_end(position);
                position = inner.end;
                if self.is_subquery(inner.start) {
                    self.read_branches(inner, context, operands);
                } else if context.is_in_value {
                    for part in self.split_top(inner, &[","]) {
                        self.read_value(part, context, operands);
                    }
                } else if self.has_top(&inner, &["and", "or"])
                    && !self.has_top(&inner, &[",", "as", "where"])
                {
                    self.read_condition(inner, self.make_optional(context));
                } else {
                    self.read_operands(inner, context, operands);
                }
            } else if self.is_at(position, &["case"]) {
                let inner = position + 1..self.find_top(position + 1..range.end, &["end"]);
                if context.is_in_value && !self.is_at(inner.start, &["when"]) {
                    self.read_simple_case(position..inner.end + 1, context);
                } else {
                    self.read_case(inner.clone(), false, context, operands);
                }
                position = inner.end;
            } else if matches!(self.tokens[position], Token::Parameter(_)) {
                operands.parameter_positions.push(position);
            } else if let Some(name) = self.get_name(position)
                && !self.is_at(position, COMPARISON_KEYWORDS)
                && !self.is_at(position + 1, &["."])
            {
                self.read_name(position, name, context, operands);
            }
            position += 1;
        }
    }

    pub(super) fn read_name(
        &self,
        position: usize,
        name: Name,
        context: Context,
        operands: &mut Operands,
    ) {
        let mut relations = context.scope.to_vec();
        let mut outer_relations = context.visible[relations.len()..].to_vec();
        if self.is_at(position - 1, &["."]) {
            let alias = self.get_name(position - 2);
            let has_alias =
                |&&index: &&usize| Some(&self.outline.relations[index].alias) == alias.as_ref();
            if self.is_at(position - 2, &["excluded"]) {
                let values =
                    self.inserted_values.iter().filter(|(candidate, _)| *candidate == name);
                let positions = values.flat_map(|(_, value)| value.clone());
                if positions.clone().any(|position| self.is_column(position)) {
                    operands.inserted_parameters.extend(&self.derived_parameters);
                }
                operands.inserted_parameters.extend(self.list_parameters(positions));
                relations.clear();
            } else if let Some(&index) = context.visible.iter().find(has_alias) {
                relations = vec![index];
            }
            if !context
                .visible
                .iter()
                .any(|item| has_alias(&item) && !self.outline.relations[*item].is_hidden)
            {
                self.read_derived_name(position, &name, operands);
            }
            // Any other qualifier is the alias of a subquery, whose tables are in the scope.
            outer_relations.clear();
        } else {
            self.read_derived_name(position, &name, operands);
        }
        operands.names.push(Operand {
            name,
            relations,
            outer_relations,
            subquery_ranges: Vec::new(),
            rows: OperandRows::Current,
        });
    }

    /// Reads a subquery with all branches of its set operations.
    fn read_branches(&mut self, range: Range<usize>, context: Context, operands: &mut Operands) {
        let (first_relation, is_with) =
            (self.outline.relations.len(), self.is_at(range.start, &["with"]));
        let outer_has_unknown_form = std::mem::replace(&mut self.has_unknown_form, is_with);
        let name_count = operands.names.len();
        let paired_counts = Vec::from_iter(
            self.outline.relations.iter().map(|relation| relation.paired_columns.len()),
        );
        for branch in self.split_top(range.clone(), SET_OPERATORS) {
            // The queries of WITH, or a branch in parentheses.
            let select = self.find_top(branch.clone(), &["select"]);
            self.read_operands(
                self.find_top(branch.start..select, &["("])..select,
                context,
                operands,
            );
            if select < branch.end {
                self.read_subquery(select..branch.end, context, operands);
            }
        }
        // A copy of one of its FROM clauses could not name the WITH queries.
        for operand in operands.names[name_count..].iter_mut().filter(|_| is_with) {
            (operand.rows, operand.subquery_ranges) = (OperandRows::Any, Vec::new());
            // `read_row_set` adds the columns of the outer relations.
            operand.relations.retain(|&relation| relation >= first_relation);
            operand.outer_relations.clear();
        }
        self.read_row_set(&range, first_relation, context.visible, operands);
        // Each of its columns then counts as compared with its arguments.
        if self.has_unknown_form
            && self
                .list_parameters(range.clone())
                .any(|parameter| !self.parameters[parameter].is_claim)
        {
            for (index, relation) in self.outline.relations.iter_mut().enumerate() {
                relation.paired_columns.truncate(paired_counts.get(index).copied().unwrap_or(0));
            }
        }
        if std::mem::replace(&mut self.has_unknown_form, outer_has_unknown_form)
            && context.is_in_value
        {
            self.read_comparison(&(range.start - 1..range.end + 1), context, operands, true);
        }
    }

    /// The names in the select list are operands of the comparison around the subquery.
    fn read_subquery(&mut self, range: Range<usize>, context: Context, operands: &mut Operands) {
        let (visible, derived_count) = (context.visible, self.derived_tables.len());
        let scope = &self.read_block(range.clone(), Vec::new(), visible, None);
        let from = self.find_top(range.clone(), &["from", "where"]);
        let (visible, name_count) = (&[scope, visible].concat(), operands.names.len());
        let context = self.make_optional(Context { scope, visible, ..context });
        for item in self.list_selected_items(&range) {
            if self.is_at(item.end - 1, &["*"]) {
                self.derived_tables[derived_count..]
                    .iter()
                    .for_each(|table| table.add_operands(operands));
            }
            self.read_value(item, context, operands);
        }
        self.derived_tables.truncate(derived_count);
        for operand in &mut operands.names[name_count..] {
            operand.subquery_ranges.push(self.ranges[from - 1].end..self.ranges[range.end - 1].end);
        }
    }

    /// Records `first = second` and `first IN (SELECT second ...)`.
    fn read_join(&mut self, range: &Range<usize>, context: Context, names: &[Operand]) {
        let [first, second] = names else { return };
        if !self.has_top(range, &["=", "in"])
            || self.has_top(range, &["+", "-", "*", "/", "%", "||", "not", "any", "all"])
        {
            return;
        }
        for (item, other) in [(first, second), (second, first)] {
            for &index in &item.relations {
                let relation = &mut self.outline.relations[index];
                relation.joined_columns.push(item.name.clone());
                let others = other.relations.iter().filter(|_| index >= context.first_constrained);
                // A table is not joined with itself, so an unqualified name is then the target's.
                let others = others.map(|&other| if other == index { 0 } else { other });
                relation
                    .joins
                    .extend(others.map(|joined| (item.name.clone(), joined, other.name.clone())));
            }
        }
    }
}
