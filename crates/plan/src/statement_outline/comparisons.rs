//! Classifies one condition that has an argument.
//!
//! Only a form that is recognized gets a known result. Any other may be true or false when the
//! argument is not the column's value.

use std::ops::Range;

use super::conditions::{Context, Operands};
use super::{ArgumentComparison, Operand, OperandRows, Reader, StatementOutline, is_amount};
use crate::statement_tokens::Token;
use crate::{Action, Name, Type};

/// The keywords of a comparison whose only name is a column.
pub(super) const COMPARISON_KEYWORDS: &[&str] =
    &["any", "all", "in", "not", "between", "and", "is", "distinct", "from"];
const COMPARISON_SYMBOLS: &[&str] = &["=", "<>", "!=", "<", "<=", ">", ">=", "(", ")", ",", "."];
pub(super) const OPERATORS: &[&str] =
    &["=", "<>", "!=", "<", "<=", ">", ">=", "in", "&&", "@>", "<@"];
/// Each operator, with its result if the operands are different.
const KNOWN_OPERATORS: &[(&[&str], bool)] = &[
    (&["="], false),
    (&["in"], false),
    (&["&&"], false),
    (&["@>"], false),
    (&["<@"], false),
    (&["is", "not", "distinct", "from"], false),
    (&["<>"], true),
    (&["!="], true),
    (&["not", "in"], true),
    (&["is", "distinct", "from"], true),
];
/// With these, an operand is a test of its own.
const TEST_KEYWORDS: &[&str] =
    &["is", "isnull", "notnull", "not", "and", "or", "case", "between", "filter", "nullif"];
/// The functions and the types that keep different letters and digits different.
const TEXT_FUNCTIONS: &[&str] = &["cast", "lower", "upper", "trim", "btrim"];
const TEXT_TYPES: &[&str] = &["text", "citext", "varchar", "uuid"];
/// The keywords that stand for a time, or begin its literal.
const TIME_KEYWORDS: &[&str] = &[
    "current_date",
    "current_time",
    "current_timestamp",
    "localtime",
    "localtimestamp",
    "interval",
];
const INTEGER_TYPES: &[&str] = &["smallint", "int", "integer", "bigint", "int2", "int4", "int8"];

impl Reader<'_> {
    pub(super) fn read_comparison(
        &mut self,
        range: &Range<usize>,
        context: Context,
        operands: &Operands,
        is_value: bool,
    ) {
        let is_range =
            self.tokens[range.clone()].iter().any(|item| item.is_any(&["<", "<=", ">", ">="]));
        let parameters = self.list_parameters(operands.parameter_positions.clone());
        let parameters = parameters.chain(operands.inserted_parameters.iter().copied());
        let is_argument = |index: &usize| !self.parameters[*index].is_claim;
        let mut arguments = Vec::from_iter(parameters.filter(is_argument));
        let is_direct = !arguments.is_empty();
        arguments.extend(operands.indirect_parameters.iter().copied().filter(is_argument));
        if arguments.is_empty() {
            self.read_paired_columns(range, &operands.names);
        }
        let has_argument = |Operand { name, .. }: &&Operand| {
            // `best = CASE WHEN best < :score THEN :score ELSE best END` suits any value of the
            // column. In `SET stock = stock - :count WHERE stock >= :count`, the argument is an amount.
            // Neither says anything about the value that the device has seen.
            !(is_range && self.assigned_column.as_ref() == Some(name))
                && arguments.iter().any(|&argument| !(is_range && self.is_added_to(name, argument)))
        };
        // In `(SELECT sum(amount) ...) >= :amount`, the argument is an amount too.
        let is_balance = is_range && range.clone().any(|item| self.is_at(item, &["sum"]));
        let indirect =
            operands.indirect_names.iter().chain(&self.group_operands).filter(|_| !is_balance);
        let compared =
            Vec::from_iter(operands.names.iter().chain(indirect).filter(has_argument).cloned());
        for Operand { name, relations, outer_relations, rows, .. } in &compared {
            for &index in relations.iter().chain(outer_relations) {
                let relation = &mut self.outline.relations[index];
                match is_direct && *rows == OperandRows::Current {
                    true => relation.compared_columns.push(name.clone()),
                    false => relation.indirect_columns.push(name.clone()),
                }
            }
        }
        if compared
            .iter()
            .all(|candidate| candidate.relations.len() + candidate.outer_relations.len() == 0)
        {
            return;
        }
        let optional_parameter = self.find_optional_parameter(operands).filter(|_| !is_value);
        self.outline.comparisons.push(ArgumentComparison {
            range: self.ranges[range.start].start..self.ranges[range.end - 1].end,
            result_if_different: self
                .find_result_if_different(range, optional_parameter.is_some())
                .filter(|_| is_direct),
            optional_parameter,
            is_required: context.is_required,
            is_value,
            operands: compared,
        });
    }

    fn read_paired_columns(&mut self, range: &Range<usize>, names: &[Operand]) {
        let positions = range
            .clone()
            .filter(|&range| self.is_column(range) && !self.is_at(range, TIME_KEYWORDS));
        let column_names = Vec::from_iter(positions.filter_map(|position| self.get_name(position)));
        let columns = Vec::from_iter(names.iter().filter(|name| column_names.contains(&name.name)));
        for Operand { name, relations, outer_relations, .. } in
            columns.iter().filter(|_| columns.len() > 1)
        {
            for &index in relations.iter().chain(outer_relations) {
                self.outline.relations[index].paired_columns.push(name.clone());
            }
        }
    }

    /// The operands of the only operator of `range`, and its result if they are different.
    fn split_comparison(&self, range: &Range<usize>) -> Option<([Range<usize>; 2], bool)> {
        let position = self.find_top(range.clone(), OPERATORS);
        let position = self.find_top(range.start..position, &["is", "not"]);
        let (words, result) = KNOWN_OPERATORS.iter().find(|(words, _)| {
            words
                .iter()
                .zip(position..)
                .all(|(word, item)| item < range.end && self.is_at(item, &[word]))
        })?;
        Some(([range.start..position, position + words.len()..range.end], *result))
    }

    /// Known only if one operand has the arguments and the other has the columns.
    fn find_result_if_different(&self, range: &Range<usize>, is_optional: bool) -> Option<bool> {
        let (sides, result) = self.split_comparison(range)?;
        let sides = sides.map(|side| self.list_value_positions(side));
        let is_test =
            |&index: &usize| self.is_at(index, OPERATORS) || self.is_at(index, TEST_KEYWORDS);
        let is_mixed = |positions: &Vec<usize>| {
            let is_column =
                |&index: &usize| self.is_column(index) && !self.is_inserted_value(index);
            let is_argument = |&item: &usize| {
                self.is_inserted_value(item)
                    || self.list_parameters([item]).any(|index| !self.parameters[index].is_claim)
            };
            positions.iter().any(is_column) && positions.iter().any(is_argument)
        };
        let is_known =
            !sides.iter().flatten().any(is_test) && (is_optional || !sides.iter().any(is_mixed));
        is_known.then_some(result)
    }

    /// The positions in `range`, without those from the FROM of a subquery on.
    fn list_value_positions(&self, mut range: Range<usize>) -> Vec<usize> {
        let mut positions = Vec::new();
        while let Some(position) = range.next() {
            if self.is_subquery(position) {
                let end = self.find_group_end(position - 1);
                let from = self.find_top(position..end, &["from", "where"]);
                positions.extend(self.list_value_positions(position + 1..from));
                range.start = end;
            } else {
                positions.push(position);
            }
        }
        positions
    }

    /// Whether the token is a name, other than that of a function, a type or a table.
    pub(super) fn is_column(&self, position: usize) -> bool {
        self.tokens[position].get_name().is_some()
            && !self.is_at(position, &["any", "all", "as", "array", "null", "true", "false"])
            && !self.is_at(position + 1, &["(", "."])
            && !self.is_at(position - 1, &["::", "as"])
    }

    fn is_inserted_value(&self, position: usize) -> bool {
        position >= 2 && self.is_at(position - 1, &["."]) && self.is_at(position - 2, &["excluded"])
    }

    fn find_optional_parameter(&self, operands: &Operands) -> Option<usize> {
        let &[position] = operands.parameter_positions.as_slice() else { return None };
        let is_first_operand = self.is_at(position.checked_sub(2)?, &["coalesce"]);
        let fallback =
            is_first_operand.then(|| self.get_name(self.find_group_end(position - 1) - 1))??;
        let use_count = operands.names.iter().filter(|name| name.name == fallback).count();
        self.list_parameters([position]).next().filter(|_| use_count == 2)
    }

    /// Records a comparison of one column with parameters.
    pub(super) fn read_plain_comparison(&mut self, range: Range<usize>, operands: Operands) {
        let tokens = &self.tokens[range];
        let is_plain = tokens
            .iter()
            .all(|token| !matches!(token, Token::Symbol(_)) || token.is_any(COMPARISON_SYMBOLS));
        let (true, [Operand { name, relations, .. }]) = (is_plain, operands.names.as_slice())
        else {
            return;
        };
        for position in operands.parameter_positions {
            self.set_column(position, name, relations.clone());
        }
    }

    /// Records the equalities of a condition, which can compare two rows.
    pub(super) fn read_equalities(&mut self, range: Range<usize>, context: Context) {
        let Some((sides, false)) = self.split_comparison(&range) else { return };
        if !self.is_at(sides[0].end, &["="]) {
            return;
        }
        let [left, right] = sides.map(|side| {
            let is_row =
                self.is_at(side.start, &["("]) && self.find_group_end(side.start) + 1 == side.end;
            if is_row { self.split_top(side.start + 1..side.end - 1, &[","]) } else { vec![side] }
        });
        for (left, right) in left.into_iter().zip(right) {
            let [left, right] = [left, right].map(|item| self.remove_parameter_cast(item));
            let is_exact = [&left, &right].iter().all(|candidate| {
                candidate.len() == 1
                    || candidate.len() == 3 && self.is_at(candidate.start + 1, &["."])
            });
            let Some((left, right)) =
                self.find_text_operand(left).zip(self.find_text_operand(right))
            else {
                continue;
            };
            for (column, value) in [(left, right), (right, left)] {
                let (Some(name), Token::Parameter(parameter)) =
                    (self.get_name(column), self.tokens[value].clone())
                else {
                    continue;
                };
                let mut operands = Operands::default();
                self.read_name(column, name.clone(), context, &mut operands);
                let relations = operands.names[0].relations.iter();
                for &index in relations.filter(|&&relation| relation >= context.first_constrained) {
                    let relation = &mut self.outline.relations[index];
                    relation.approximate_equalities.push((name.clone(), parameter));
                    relation.equalities.extend(is_exact.then(|| (name.clone(), parameter)));
                }
            }
        }
    }

    /// Records that the row which an upsert updates has the inserted values in the listed columns.
    pub(super) fn read_conflict_key(&mut self, start: usize) {
        let names = self.list_names(start..self.find_group_end(start));
        let StatementOutline { inserted_parameters, relations, .. } = &mut self.outline;
        let equalities = inserted_parameters.iter().filter(|(item, _)| names.contains(item));
        relations[0].approximate_equalities.extend(equalities.cloned());
    }

    /// The parameter, if `range` only casts one to a type that keeps its value.
    fn remove_parameter_cast(&self, range: Range<usize>) -> Range<usize> {
        let (position, type_name) = match &self.tokens[range.clone()] {
            [_, Token::Symbol("::"), name] => (range.start, name),
            [Token::Word("cast"), _, _, Token::Word("as"), name, _] => (range.start + 2, name),
            _ => return range,
        };
        let type_names: &[&str] = match self.list_parameters([position]).next() {
            Some(index) => match self.parameters[index].value_type {
                Type::Int2 | Type::Int4 | Type::Int8 => INTEGER_TYPES,
                Type::Text(_) => &["text", "varchar"],
                Type::Uuid => &["uuid"],
                Type::Date => &["date"],
                _ => &[],
            },
            None => &[],
        };
        if type_name.is_any(type_names) { position..position + 1 } else { range }
    }

    /// The position of the only column or parameter of an expression that applies no more to it than
    /// [`TEXT_FUNCTIONS`] and casts to [`TEXT_TYPES`].
    pub(super) fn find_text_operand(&self, range: Range<usize>) -> Option<usize> {
        let mut positions = self.remove_parameter_cast(range).filter(|&item| {
            let is_type =
                self.is_at(item - 1, &["::", "as"]) && self.tokens[item].is_any(TEXT_TYPES);
            let is_function = self.is_at(item, TEXT_FUNCTIONS) && self.is_at(item + 1, &["("]);
            let is_punctuation = self.is_at(item, &["(", ")", ".", "::", "as"]);
            !(is_type || is_function || is_punctuation || self.is_at(item + 1, &["."]))
        });
        positions.next().filter(|_| positions.next().is_none())
    }

    /// Whether an update of the statement adds `parameter` to the column, or subtracts it.
    fn is_added_to(&self, name: &Name, parameter: usize) -> bool {
        let mut updates =
            self.statement.iter_branches().filter(|branch| branch.action == Action::Update);
        updates.any(|statement| {
            statement.assignments.iter().any(|(column, expr)| {
                statement.rows[0].table.columns[*column].name == *name
                    && self.outline.incremented_columns.contains(name)
                    && is_amount(expr, *column, parameter)
            })
        })
    }
}
