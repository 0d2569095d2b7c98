//! Finds the values that a condition compares without naming them: the columns and the arguments behind
//! a derived table, and the rows that a subquery aggregates or chooses from.

use std::ops::Range;

use super::conditions::{Context, Operands, SET_OPERATORS};
use super::{JOIN_KEYWORDS, Operand, OperandRows, ROW_SET, Reader};
use crate::{Action, Name};

/// With these, a row of a subquery's result depends on other rows of its tables.
const ROW_SET_KEYWORDS: &[&str] = &["distinct", "group", "limit", "offset", "fetch"];

/// A subquery or a function in FROM.
pub(super) struct DerivedTable {
    /// Every name in its text, which includes its alias and those of its columns.
    names: Vec<Name>,
    /// The columns that it passes on from its tables under their own names.
    plain_names: Vec<Name>,
    /// What its other columns are computed from.
    operands: Vec<Operand>,
    parameters: Vec<usize>,
}

impl DerivedTable {
    pub fn add_operands(&self, operands: &mut Operands) {
        operands.has_derived_name = true;
        operands.indirect_names.extend_from_slice(&self.operands);
        operands.indirect_parameters.extend(&self.parameters);
    }
}

impl Reader<'_> {
    /// Reads one item of a FROM list, without its join condition.
    pub(super) fn read_from_item(&mut self, item: Range<usize>, context: Context) {
        let start = item.start + usize::from(self.is_at(item.start, &["lateral"]));
        let end = self.find_top(start..item.end, &["on", "using", "natural"]);
        let end = self.find_top(start..end, JOIN_KEYWORDS);
        let is_function = self.is_at(start + 1, &["("])
            || self.is_at(start + 1, &["."]) && self.is_at(start + 3, &["("]);
        let inner = start + 1..self.find_group_end(start).min(end);
        if self.is_at(start, &["("])
            && !self.is_subquery(start + 1)
            && self.has_top(&inner, &["join"])
        {
            self.split_top(inner, &["join"])
                .into_iter()
                .for_each(|item| self.read_from_item(item, context));
            self.has_unknown_form = true;
        } else if self.is_at(start, &["("]) || is_function {
            self.read_derived_table(start..end, context);
        } else {
            // A list after the alias renames the columns.
            let alias_end = self.read_table(item.clone());
            self.has_unknown_form |= alias_end < end;
        }
        self.has_unknown_form |= !self.derived_tables.is_empty() && self.has_top(&item, &["using"])
            || self.has_top(&item, &["natural"]);
    }

    fn read_derived_table(&mut self, item: Range<usize>, context: Context) {
        let open = self.find_top(item.clone(), &["("]);
        let (inner, mut operands) = (open + 1..self.find_group_end(open), Operands::default());
        let first_relation = self.outline.relations.len();
        self.read_operands(open..inner.end + 1, context, &mut operands);
        // A function may compare any of its arguments with another.
        self.has_unknown_form |= open > item.start
            && !operands.parameter_positions.is_empty()
            && inner.clone().any(|item| self.is_column(item));
        let relations = &mut self.outline.relations[first_relation..];
        relations.iter_mut().for_each(|relation| relation.is_hidden = true);
        let keeps_names = !relations.is_empty()
            && self.is_at(inner.start, &["select"])
            && !operands.has_derived_name
            && !self.has_top(&(inner.end + 1..item.end), &["("])
            && ![SET_OPERATORS, ROW_SET_KEYWORDS].iter().any(|item| self.has_top(&inner, item));
        let columns = self.list_selected_items(&inner);
        let is_plain = |candidate: &&Range<usize>| {
            keeps_names
                && (candidate.len() == 1
                    || candidate.len() == 3 && self.is_at(candidate.start + 1, &["."]))
        };
        if keeps_names && columns.iter().all(|column| is_plain(&column)) {
            return;
        }
        let plain_names =
            columns.iter().filter(is_plain).filter_map(|column| self.get_name(column.end - 1));
        let names = operands.names.into_iter().map(|name| Operand {
            rows: OperandRows::Any,
            subquery_ranges: Vec::new(),
            ..name
        });
        let parameters = self.list_parameters(operands.parameter_positions);
        let parameters =
            parameters.chain(operands.inserted_parameters).chain(operands.indirect_parameters);
        let table = DerivedTable {
            names: self.list_names(item),
            plain_names: plain_names.collect(),
            operands: names.chain(operands.indirect_names).collect(),
            parameters: parameters.collect(),
        };
        self.derived_parameters.extend(&table.parameters);
        self.derived_tables.push(table);
    }

    /// Adds what the name at `position` stands for in each derived table that may have such a column.
    pub(super) fn read_derived_name(&self, position: usize, name: &Name, operands: &mut Operands) {
        let alias = self.is_at(position - 1, &["."]).then(|| self.get_name(position - 2)).flatten();
        // VALUES and the functions of JSON name their columns by themselves.
        let is_implicit =
            alias.is_none() && (matches!(&**name, "key" | "value") || name.starts_with("column"));
        for table in self.derived_tables.iter().filter(|table| !table.plain_names.contains(name)) {
            if self.is_column(position)
                && (is_implicit || table.names.contains(alias.as_ref().unwrap_or(name)))
            {
                table.add_operands(operands);
            }
        }
    }

    pub(super) fn list_selected_items(&self, subquery: &Range<usize>) -> Vec<Range<usize>> {
        let from = self.find_top(subquery.clone(), &["from", "where"]);
        self.split_top(self.find_top(subquery.clone(), &["select"]) + 1..from, &[","])
    }

    /// Adds the indirect operands of `subquery`, which has been read, and whose first relation is `first_relation`.
    pub(super) fn read_row_set(
        &mut self,
        subquery: &Range<usize>,
        first_relation: usize,
        visible: &[usize],
        operands: &mut Operands,
    ) {
        let before = subquery.start.saturating_sub(2);
        let is_list = self.is_at(
            before,
            &["exists", "in", "any", "some", "all", "from", "join", "lateral", "using"],
        ) && !self.is_at(before.saturating_sub(1), &["distinct"]);
        let may_aggregate = |item: &Range<usize>| {
            self.has_top(item, &["(", "case"]) && self.find_text_operand(item.clone()).is_none()
        };
        let offset = self.find_top(subquery.clone(), &["offset"])..subquery.end;
        let compares_count =
            self.is_at(before, &["exists"]) && self.list_parameters(offset).next().is_some();
        if self.has_unknown_form || compares_count {
            // Any of its arguments may be compared with any value of any row.
            operands.has_derived_name = true;
            operands.indirect_parameters.extend(self.list_parameters(subquery.clone()));
            let names = self.list_names(subquery.clone()).into_iter();
            let is_column = |name: &Name| {
                visible.iter().all(|&item| self.outline.relations[item].alias != *name)
            };
            // Of the target, a subquery can read only the current row.
            let get_alias = |index: usize| &self.outline.relations[index].alias;
            let (target, others): (Vec<_>, Vec<_>) = visible.iter().partition(|&&index| {
                index == 0
                    && self.statement.action != Action::Call
                    && visible
                        .iter()
                        .all(|&candidate| candidate == 0 || get_alias(candidate) != get_alias(0))
            });
            for name in names.filter(is_column) {
                for (relations, rows) in
                    [(&target, OperandRows::Current), (&others, OperandRows::Any)]
                {
                    if !relations.is_empty() {
                        operands.indirect_names.push(create_operand(
                            name.clone(),
                            relations.clone(),
                            rows,
                        ));
                    }
                }
            }
            for (index, relation) in
                self.outline.relations.iter_mut().enumerate().skip(first_relation)
            {
                (relation.equalities, relation.approximate_equalities, relation.joins) =
                    Default::default();
                let names = [relation.alias.clone(), ROW_SET.into()];
                operands
                    .indirect_names
                    .extend(names.map(|name| create_operand(name, vec![index], OperandRows::Any)));
            }
        } else if self.has_top(subquery, &ROW_SET_KEYWORDS[1..])
            || self.list_selected_items(subquery).iter().any(may_aggregate)
        {
            // A column that is only aggregated is an operand already, of the rows that the subquery finds.
            let tail_names =
                self.list_names(self.find_top(subquery.clone(), &["from"])..subquery.end);
            let mut names = self.list_row_set_operands(subquery, first_relation, OperandRows::Any);
            names.retain(|Operand { name, .. }| {
                let is_aggregated = |operand: &Operand| {
                    operand.name == *name
                        && operand.relations.iter().any(|&index| index >= first_relation)
                };
                tail_names.contains(name) || !operands.names.iter().any(is_aggregated)
            });
            operands.indirect_names.extend(names);
        } else if !is_list {
            let rows = OperandRows::AnyUnlessUnique;
            operands.indirect_names.extend(self.list_row_set_operands(
                subquery,
                first_relation,
                rows,
            ));
        }
    }

    /// The rows of the relations from `first_relation` on, and each of their columns that `block` names.
    pub(super) fn list_row_set_operands(
        &self,
        block: &Range<usize>,
        first_relation: usize,
        rows: OperandRows,
    ) -> Vec<Operand> {
        let relations = &self.outline.relations;
        let names = block
            .clone()
            .filter(|&block| block > 0 && self.is_column(block))
            .filter_map(|item| self.get_name(item));
        let names = names
            .filter(|name| relations.iter().all(|relation| relation.alias != *name))
            .chain([ROW_SET.into()]);
        names
            .map(|name| create_operand(name, (first_relation..relations.len()).collect(), rows))
            .collect()
    }
}

fn create_operand(name: Name, relations: Vec<usize>, rows: OperandRows) -> Operand {
    Operand { name, relations, outer_relations: Vec::new(), subquery_ranges: Vec::new(), rows }
}
