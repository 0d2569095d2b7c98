//! Rewrites a mutation's statement so that a condition cannot fail on a row that a claim excludes.
//!
//! PostgreSQL may evaluate the conjuncts of WHERE in any order. In `note::boolean AND team_id =
//! :auth_team_id`, the rejection would tell a device whether another team's note is a boolean.

use std::collections::BTreeSet;

use muster_plan::Parameter;
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::Token;

use crate::source::tokenize;

/// A token, or a pair of brackets with its content.
struct Item {
    token: Token,
    text: String,
    /// Only an unquoted word that is not a qualified name has one.
    keyword: Keyword,
    inner: Vec<Item>,
    has_claim: bool,
    has_argument: bool,
    /// It is or contains a word, such as a column, outside a subquery and a cast of a parameter.
    has_word: bool,
    /// It ends an operand that has a word, as the key does in `data ->> 'key' ~ $1`.
    follows_word: bool,
    /// It contains an operation on a word that can raise an error, also in a subquery.
    can_fail: bool,
    /// It contains a call of a function that may fail or have side effects.
    has_call: bool,
}

/// A position in which no other condition can be evaluated first.
#[derive(Clone, Copy)]
pub(crate) enum UnguardedForm {
    JoinCondition,
    UncorrelatedSubquery,
}

#[derive(Default)]
struct Rewriter<'a> {
    parameters: &'a [Parameter],
    /// Whether a condition with a claim may be copied although it calls a function.
    can_repeat_calls: bool,
    is_changed: bool,
    /// The text of each comparison that can fail.
    fallible_conditions: BTreeSet<String>,
    unguarded_form: Option<UnguardedForm>,
}

/// In each WHERE of `sql`, puts the conjuncts that can fail on a row inside a CASE on copies of all
/// conditions that cannot, which include every restriction. The result is the same wherever the
/// original does not fail, unless a condition with a claim calls a volatile function.
pub fn order_guards(sql: &str, parameters: &[Parameter]) -> String {
    Rewriter::run(sql, parameters, true).0
}

/// Like [`order_guards`], also for volatile functions. A condition with a claim and a call moves
/// into the CASE, where no index serves it.
pub fn order_guards_without_repeated_calls(sql: &str, parameters: &[Parameter]) -> String {
    Rewriter::run(sql, parameters, false).0
}

/// Where `sql` has a condition that can fail and that [`order_guards`] cannot protect.
pub(crate) fn find_unguarded_form(sql: &str, parameters: &[Parameter]) -> Option<UnguardedForm> {
    Rewriter::run(sql, parameters, true).1.unguarded_form
}

/// The text has no types, so a cast that only widens a number counts too.
pub(crate) fn count_fallible_conditions(sql: &str) -> usize {
    Rewriter::run(sql, &[], true).1.fallible_conditions.len()
}

impl<'a> Rewriter<'a> {
    fn run(sql: &str, parameters: &'a [Parameter], can_repeat_calls: bool) -> (String, Self) {
        let tokens = tokenize(sql).0.into_iter();
        let mut tokens = (tokens.filter(|(item, _)| !matches!(item.token, Token::Whitespace(_))))
            .map(|(item, range)| (item.token, &sql[range]));
        let mut rewriter = Rewriter { parameters, can_repeat_calls, ..Rewriter::default() };
        let items = rewriter.read_items(&mut tokens);
        let rewritten = rewriter.rewrite_clauses(&items);
        (if rewriter.is_changed { rewritten } else { sql.to_owned() }, rewriter)
    }

    /// Reads up to the next unmatched closing bracket.
    fn read_items<'t>(&mut self, tokens: &mut impl Iterator<Item = (Token, &'t str)>) -> Vec<Item> {
        let mut items: Vec<Item> = Vec::new();
        while let Some((token, text)) = tokens.next() {
            let previous = items.last().map(|item| &item.token);
            let mut item = Item {
                token,
                text: text.to_owned(),
                keyword: Keyword::NoKeyword,
                inner: Vec::new(),
                has_claim: false,
                has_argument: false,
                has_word: false,
                follows_word: false,
                can_fail: false,
                has_call: false,
            };
            match &item.token {
                Token::RParen | Token::RBracket => break,
                Token::LParen | Token::LBracket => {
                    item.inner = self.read_items(tokens);
                    self.describe_group(&mut item, items.last());
                }
                Token::Word(word) => {
                    if word.quote_style.is_none() && previous != Some(&Token::Period) {
                        item.keyword = word.keyword;
                    }
                    // A type stands for the value that is cast to it.
                    item.has_word = match items.as_slice() {
                        [.., operand, cast] if cast.token == Token::DoubleColon => operand.has_word,
                        [.., cast, schema, period]
                            if cast.token == Token::DoubleColon
                                && period.token == Token::Period =>
                        {
                            schema.has_word
                        }
                        _ => !matches!(
                            item.keyword,
                            Keyword::CAST | Keyword::TRUE | Keyword::FALSE | Keyword::NULL
                        ),
                    };
                }
                _ if matches!(items.as_slice(), [.., operand, operator]
                    if (operand.has_word || operand.follows_word) && ["->", "->>", "||"].contains(&&*operator.text)) =>
                {
                    item.follows_word = true;
                }
                _ => {}
            }
            if let Token::Placeholder(name) = &item.token {
                let index = name[1..].parse::<usize>().ok().and_then(|item| item.checked_sub(1));
                item.has_claim = index
                    .and_then(|index| self.parameters.get(index))
                    .is_some_and(|item| item.is_claim);
                item.has_argument = !item.has_claim;
            }
            items.push(item);
        }
        items
    }

    fn describe_group(&mut self, group: &mut Item, previous: Option<&Item>) {
        use Keyword::{ALL, ANY, AS, CAST, EXISTS, IN, SOME};
        let (inner, is_subquery) = (&group.inner, is_subquery(group));
        let follows = |keywords: &[Keyword]| {
            previous.is_some_and(|previous| keywords.contains(&previous.keyword))
        };
        let end = if group.token == Token::LParen { ")" } else { "]" };
        group.text = format!("{}{}{end}", group.text, self.rewrite_clauses(inner));
        let operand = inner.split(|character| character.keyword == AS).next().unwrap_or(&[]);
        group.has_claim = has_claim(inner);
        group.has_argument = inner.iter().any(|item| item.has_argument);
        let is_scalar = is_subquery && !follows(&[ALL, ANY, EXISTS, IN, SOME]);
        group.has_word = is_scalar || (!is_subquery && operand.iter().any(|item| item.has_word));
        let is_call = group.token == Token::LParen && previous.is_some_and(is_function_name);
        group.has_call = is_call || inner.iter().any(|item| item.has_call);
        let is_partial_cast = follows(&[CAST]) && !inner.last().is_some_and(is_text_type);
        // A scalar subquery fails if it has two rows.
        group.can_fail = (group.has_word && (is_partial_cast || is_call))
            || ((group.has_word || is_subquery) && check_can_fail(inner))
            || (is_scalar && !group.has_claim);
        // PostgreSQL may read all rows of such a subquery before it compares them with the operand.
        if is_subquery && follows(&[ALL, ANY, IN, SOME]) && group.can_fail && !group.has_claim {
            self.unguarded_form = Some(UnguardedForm::UncorrelatedSubquery);
        }
    }

    fn rewrite_clauses(&mut self, items: &[Item]) -> String {
        use Keyword::*;
        let mut follows_conflict = false;
        let mut join_guards = Vec::new();
        let clauses = split_clauses(items);
        let texts = clauses.iter().enumerate().map(|(index, clause)| {
            let (first, rest) = (&clause[0], &clause[1..]);
            let is_conflict = rest.first().is_some_and(|candidate| candidate.keyword == CONFLICT);
            if first.keyword == ON && !is_conflict && check_can_fail(rest) {
                self.unguarded_form = Some(UnguardedForm::JoinCondition);
            }
            // PostgreSQL matches this condition with the predicate of an index.
            let is_index_predicate = std::mem::replace(&mut follows_conflict, is_conflict);
            match first.keyword {
                WHERE if !is_index_predicate => {
                    let guards = std::mem::take(&mut join_guards);
                    return format!("{} {}", first.text, self.rewrite_condition(rest, &guards));
                }
                // The ON of an inner join need not hold for the rows of the outer join around it.
                ON if index > 0 && clauses[index - 1][0].keyword != JOIN => join_guards.clear(),
                ON if !is_conflict => {
                    join_guards.extend(create_join_guard(&clauses[..=index], self.can_repeat_calls))
                }
                JOIN if !has_suffix(clauses[index - 1], &[RIGHT, FULL]) => {}
                _ => join_guards.clear(),
            }
            join_text(clause)
        });
        texts.collect::<Vec<_>>().join(" ")
    }

    /// The result is true whenever `condition` is, and can be NULL in place of false. `guards` hold
    /// for every row of the FROM clause.
    fn rewrite_condition(&mut self, condition: &[Item], guards: &[String]) -> String {
        if !check_can_fail(condition) {
            return join_text(condition);
        }
        if let [group] = condition
            && group.token == Token::LParen
            && !is_subquery(group)
        {
            return format!("({})", self.rewrite_condition(&group.inner, guards));
        }
        match [Keyword::OR, Keyword::AND].map(|item| split_operands(condition, item)) {
            [branches, _] if branches.len() > 1 => {
                let texts = branches.iter().map(|branch| self.rewrite_condition(branch, guards));
                Vec::from_iter(texts).join(" or ")
            }
            [_, conjuncts] if conjuncts.len() + guards.len() > 1 => {
                self.rewrite_conjuncts(&conjuncts, guards)
            }
            _ => {
                if !condition.iter().any(|candidate| candidate.keyword == Keyword::EXISTS) {
                    self.fallible_conditions.insert(join_text(condition));
                }
                join_text(condition)
            }
        }
    }

    /// What cannot fail comes first. The conjuncts with claims follow, because a function of a claim
    /// can restrict a table that is declared as unrestricted.
    fn rewrite_conjuncts(&mut self, conjuncts: &[&[Item]], guards: &[String]) -> String {
        let get_rank = |element: &[Item]| match (check_can_fail(element), has_claim(element)) {
            (false, _) => 0,
            (true, true) => 1 + usize::from(element.iter().any(|item| item.has_argument)),
            (true, false) => 3,
        };
        let mut texts =
            Vec::from_iter(conjuncts.iter().map(|conjunct| self.rewrite_condition(conjunct, &[])));
        let mut guard = String::new();
        // The first condition that can be no guard's copy, and all of later ranks, are evaluated in order.
        let can_repeat_calls = self.can_repeat_calls;
        let is_moved = |item: &[Item]| !can_repeat_calls && has_claim(item) && has_call(item);
        let moved_rank = conjuncts
            .iter()
            .filter(|conjunct| is_moved(conjunct))
            .map(|conjunct| get_rank(conjunct))
            .min();
        let moved_rank =
            moved_rank.filter(|&rank| conjuncts.iter().any(|conjunct| get_rank(conjunct) > rank));
        let mut chain = Vec::new();
        for rank in 0..=3 {
            let mut next_guards = Vec::new();
            if rank == 0 {
                let fallible = conjuncts.iter().filter(|conjunct| check_can_fail(conjunct));
                next_guards = [
                    guards,
                    &Vec::from_iter(fallible.filter_map(|item| relax(item, self.can_repeat_calls))),
                ]
                .concat();
            }
            for (item, text) in conjuncts
                .iter()
                .zip(&mut texts)
                .filter(|(candidate, _)| get_rank(candidate) == rank)
            {
                if moved_rank.is_some_and(|moved| rank > moved || rank == moved && is_moved(item)) {
                    chain.push(std::mem::take(text));
                    continue;
                }
                if !guard.is_empty() {
                    *text = format!("case when {guard} then {text} end");
                    self.is_changed = true;
                }
                // A copy of a call would repeat its side effects.
                if has_claim(item) || !has_call(item) {
                    next_guards.push(text.clone());
                }
            }
            if !next_guards.is_empty() {
                guard = next_guards.join(" and ");
            }
        }
        if !chain.is_empty() {
            let conditions = [guard].into_iter().chain(chain).filter(|item| !item.is_empty());
            texts.retain(|text| !text.is_empty());
            texts.extend(
                conditions.rev().reduce(|inner, item| format!("case when {item} then {inner} end")),
            );
            self.is_changed = true;
        }
        texts.join(" and ")
    }
}

fn split_clauses(items: &[Item]) -> Vec<&[Item]> {
    use Keyword::*;
    let starts = [
        WHERE, GROUP, HAVING, WINDOW, ORDER, LIMIT, OFFSET, FETCH, FOR, UNION, EXCEPT, INTERSECT,
        ON, JOIN, DO,
    ];
    items.chunk_by(|_, next| !starts.contains(&next.keyword)).collect()
}

/// Whether `clause`, which precedes JOIN, ends with one of the join's `kinds`.
fn has_suffix(clause: &[Item], kinds: &[Keyword]) -> bool {
    let last = clause.iter().rfind(|candidate| candidate.keyword != Keyword::OUTER);
    last.is_some_and(|last| kinds.contains(&last.keyword))
}

/// A condition that holds for every row of the join whose ON is the last of `clauses`.
fn create_join_guard(clauses: &[&[Item]], can_repeat_calls: bool) -> Option<String> {
    use Keyword::*;
    let [.., before, table, [_, rest @ ..]] = clauses else { return None };
    let is_end = |item: &Item| {
        item.token == Token::Comma
            || [CROSS, FULL, INNER, LEFT, NATURAL, RIGHT].contains(&item.keyword)
    };
    let condition = relax(rest.split(is_end).next()?, can_repeat_calls)?;
    if table[0].keyword != JOIN || has_suffix(before, &[RIGHT, FULL]) {
        None
    } else if has_suffix(before, &[LEFT]) {
        let alias = table.last().filter(|item| matches!(item.token, Token::Word(_)))?;
        Some(format!("({condition} or {} . * is null)", alias.text))
    } else {
        Some(format!("({condition})"))
    }
}

/// A condition that cannot fail and is true whenever `condition` is. `None` stands for true.
fn relax(condition: &[Item], can_repeat_calls: bool) -> Option<String> {
    use Keyword::*;
    let relax = |item: &[Item]| relax(item, can_repeat_calls);
    if !check_can_fail(condition)
        && (can_repeat_calls && has_claim(condition) || !has_call(condition))
    {
        return Some(join_text(condition));
    }
    match [OR, AND].map(|item| split_operands(condition, item)) {
        [branches, _] if branches.len() > 1 => {
            let texts = branches.into_iter().map(relax).collect::<Option<Vec<_>>>()?;
            return Some(texts.join(" or "));
        }
        [_, conjuncts] if conjuncts.len() > 1 => {
            let texts = Vec::from_iter(conjuncts.into_iter().filter_map(relax));
            return (!texts.is_empty()).then(|| texts.join(" and "));
        }
        _ => {}
    }
    let (group, operator) =
        condition.split_last().filter(|(candidate, _)| candidate.token == Token::LParen)?;
    if !is_subquery(group) {
        return relax(&group.inner).filter(|_| operator.is_empty()).map(|item| format!("({item})"));
    }
    let quantifier = find_monotonic_quantifier(operator)?;
    let clauses = split_clauses(&group.inner);
    let index = clauses.iter().position(|clause| clause[0].keyword == WHERE)?;
    let (head, tail) = (&clauses[..index], &clauses[index + 1..]);
    // Only a plain SELECT is certain to keep its rows under a weaker WHERE.
    let has_only = |clauses: &[&[Item]], keywords: &[Keyword]| {
        clauses.iter().all(|clause| keywords.contains(&clause[0].keyword))
    };
    let may_aggregate = |clause: &&[Item]| has_call(clause) || has_keyword(clause, &[COUNT]);
    if !has_only(head, &[SELECT, JOIN, ON])
        || !has_only(tail, &[ORDER, LIMIT, FETCH, FOR])
        || head[..1].iter().chain(tail).any(may_aggregate)
        || head.iter().chain([&operator]).any(|clause| check_can_fail(clause) || has_call(clause))
        || has_keyword(head[0], &[DISTINCT])
    {
        return None;
    }
    let head = Vec::from_iter(head.iter().map(|item| join_text(item))).join(" ");
    let filter = relax(&clauses[index][1..])?;
    Some(format!("{} {quantifier}({head} where {filter})", join_text(operator)))
}

/// If `operator`, which precedes a subquery, stays true when that has more rows: what must be put between them.
fn find_monotonic_quantifier(operator: &[Item]) -> Option<&'static str> {
    use Keyword::*;
    let (operand, quantifier) = match operator {
        [only] if only.keyword == EXISTS => return Some(""),
        [operand @ .., _, last] if [ANY, SOME].contains(&last.keyword) => (operand, ""),
        [operand @ .., last] if last.keyword == IN => (operand, ""),
        [operand @ .., last] if last.token == Token::Eq => (operand, "any "),
        _ => return None,
    };
    // Any other operator could apply to the result of the comparison, as in `flag = id IN (...)`.
    let is_operand_part = |item: &Item| match &item.token {
        Token::Word(_) => ![BETWEEN, IS, NOT].contains(&item.keyword),
        Token::Placeholder(_) | Token::Number(..) | Token::SingleQuotedString(_) => true,
        Token::LParen | Token::LBracket | Token::Period | Token::DoubleColon => true,
        _ => ["->", "->>", "||"].contains(&item.text.as_str()),
    };
    operand.iter().all(is_operand_part).then_some(quantifier)
}

fn has_call(items: &[Item]) -> bool {
    items.iter().any(|item| item.has_call)
}

fn has_keyword(items: &[Item], keywords: &[Keyword]) -> bool {
    items.iter().any(|item| keywords.contains(&item.keyword) || has_keyword(&item.inner, keywords))
}

fn is_text_type(item: &Item) -> bool {
    matches!(item.keyword, Keyword::TEXT | Keyword::VARCHAR)
}

fn is_subquery(item: &Item) -> bool {
    use Keyword::{EXCEPT, INTERSECT, SELECT, UNION, WITH};
    item.inner.first().is_some_and(|first| [SELECT, WITH].contains(&first.keyword))
        || item.inner.iter().any(|part| [EXCEPT, INTERSECT, UNION].contains(&part.keyword))
}

fn has_claim(items: &[Item]) -> bool {
    items.iter().any(|item| item.has_claim)
}

/// Whether `item`, before a parenthesis, names a function other than a built-in one that cannot fail.
fn is_function_name(item: &Item) -> bool {
    use Keyword::*;
    let syntax = [
        ALL, AND, ANY, ARRAY, BETWEEN, CASE, CAST, ELSE, EXISTS, FROM, IN, JOIN, NOT, ON, OR, ROW,
        SELECT, SOME, THEN, USING, WHEN, WHERE,
    ];
    let infallible = ["coalesce", "count", "greatest", "least", "lower", "now", "nullif", "upper"];
    matches!(item.token, Token::Word(_))
        && !syntax.contains(&item.keyword)
        && !infallible.iter().any(|name| item.text.eq_ignore_ascii_case(name))
}

/// Whether `item` is an operator other than those that accept all operands.
fn is_partial_operator(item: &Item) -> bool {
    use Keyword::{ILIKE, LIKE, OPERATOR, SIMILAR, ZONE};
    let total = ["=", "<>", "!=", "<", "<=", ">", ">=", "||", "@>", "<@", "&&", "->", "->>", "?"];
    [ILIKE, LIKE, OPERATOR, SIMILAR, ZONE].contains(&item.keyword)
        || (item.text.chars().all(|character| "+-*/<>=~!@#%^&|`?".contains(character))
            && !total.contains(&item.text.as_str()))
}

fn check_can_fail(items: &[Item]) -> bool {
    // The asterisk of `SELECT * FROM` is no multiplication.
    let is_select_list = |pair: &[Item]| {
        (pair[0].keyword == Keyword::SELECT && pair[1].token == Token::Mul)
            || (pair[0].token == Token::Mul && pair[1].keyword == Keyword::FROM)
    };
    items.iter().any(|item| item.can_fail)
        || items.windows(2).filter(|pair| !is_select_list(pair)).any(|pair| {
            ((pair[0].has_word || pair[0].follows_word) && is_partial_operator(&pair[1]))
                || (is_partial_operator(&pair[0]) && pair[1].has_word)
        })
        || items.windows(3).any(|pair| {
            pair[0].has_word && pair[1].token == Token::DoubleColon && !is_text_type(&pair[2])
        })
}

fn join_text(items: &[Item]) -> String {
    items.iter().map(|item| item.text.as_str()).collect::<Vec<_>>().join(" ")
}

/// Splits `condition` at each `operator`, AND or OR, outside CASE and BETWEEN.
fn split_operands(condition: &[Item], operator: Keyword) -> Vec<&[Item]> {
    let (mut case_depth, mut is_in_between) = (0, false);
    let is_separator = |item: &Item| {
        match item.keyword {
            Keyword::CASE => case_depth += 1,
            Keyword::END => case_depth -= 1,
            _ if case_depth > 0 => {}
            Keyword::BETWEEN => is_in_between = true,
            Keyword::AND if is_in_between => is_in_between = false,
            keyword => return keyword == operator,
        }
        false
    };
    condition.split(is_separator).collect()
}

#[cfg(test)]
mod tests {
    use muster_plan::Type;

    use super::*;

    /// `$2` is a claim.
    fn rewrite(condition: &str) -> String {
        let create_parameter = |is_claim| Parameter {
            name: "p".into(),
            value_type: Type::Int4,
            is_claim,
            has_literal_dots: false,
            device_value: None,
        };
        let sql = order_guards(&format!("where {condition}"), &[false, true].map(create_parameter));
        Vec::from_iter(sql.split_whitespace().skip(1)).join(" ")
    }

    #[test]
    fn conditions_that_can_fail_on_a_row_follow_the_claims() {
        for (condition, expected) in [
            ("a :: bool and t = $2", "case when t = $2 then a :: bool end and t = $2"),
            ("a :: bool and id = $1", "case when id = $1 then a :: bool end and id = $1"),
            (
                "u.id = t.a :: int and t = $2",
                "case when t = $2 then u . id = t . a :: int end and t = $2",
            ),
            (
                "f (a) and g ($1) and t = $2",
                "case when t = $2 then f (a) end and g ($1) and t = $2",
            ),
            (
                "t between 1 and $2 and cast (a as int) > $1 on conflict do nothing",
                "t between 1 and $2 and case when t between 1 and $2 then cast (a as int) > $1 end \
                 on conflict do nothing",
            ),
            (
                "exists (select from u where 1 / a > 0 and t = $2)",
                "exists (select from u where case when t = $2 then 1 / a > 0 end and t = $2)",
            ),
        ] {
            assert_eq!(rewrite(condition), expected);
        }
    }

    #[test]
    fn call_with_a_claim_is_moved_and_not_copied() {
        let parameters = [false, true].map(|is_claim| Parameter {
            name: "p".into(),
            value_type: Type::Int4,
            is_claim,
            has_literal_dots: false,
            device_value: None,
        });
        for (condition, expected) in [
            (
                "id = $1 and a - $1 > 0 and f ($2) and 1 / b > 0",
                "id = $1 and case when id = $1 then case when f ($2) then \
                 case when a - $1 > 0 then 1 / b > 0 end end end",
            ),
            ("f (a , $2) and a :: bool", "case when f (a , $2) then a :: bool end"),
            ("f (a , $2) and t = $2", "case when t = $2 then f (a , $2) end and t = $2"),
        ] {
            let sql =
                order_guards_without_repeated_calls(&format!("where {condition}"), &parameters);
            assert_eq!(Vec::from_iter(sql.split_whitespace().skip(1)).join(" "), expected);
        }
    }

    #[test]
    fn other_conditions_are_unchanged() {
        for condition in [
            "lower (a) = $1 and b in (1 , c) and t = $2",
            "exists (select * from u) and t = $2",
            "cast (($1 :: public.mood) as mood) = b and t = $2",
            "a :: bool or t = $2 and b",
            "id = cast ($1 as int) + 1 and b = ($1 :: mood) and t = $2",
            "case when a and t = $2 then b :: bool end",
        ] {
            assert_eq!(rewrite(condition), condition);
        }
    }
}
