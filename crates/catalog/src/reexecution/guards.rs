//! Keeps an expression that can fail away from the rows that the token may not read.
//!
//! PostgreSQL evaluates a condition as soon as it has its columns, also before the join that restricts them. Such a
//! condition of the outermost WHERE is *deferred* until all others hold. Any other needs a table that has a prefilter
//! (`prefilters`), or whose scan is known to test a claim first.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;

use muster_plan::{Expr, Name};
use sqlparser::tokenizer::Token;

use super::calls::BOOLEAN_OID;
use super::prefilter_conditions::is_restricted_within;
use super::translation::{Scope, Translator};
use super::tree::Tree;
use super::values::{Value, create_unknown_expr};
use crate::annotations::Annotations;
use crate::binder::Block;
use crate::diagnostic::Result;
use crate::expr_tree::{collect_columns, contains_subquery, reads_rows};
use crate::source::tokenize;

/// The built-in and extensions' functions, apart from predicates, that have a result for any stored value. A name
/// that ends with `_` is a prefix.
const TOTAL_FUNCTIONS: &str = "array_length array_position array_to_string bool bpchar btrim cardinality char_length concat \
    concat_ws count date date_part date_trunc dense_rank extract initcap isfinite json_array_element json_array_element_ \
    json_extract_ json_object_field json_object_field_ jsonb_array_element jsonb_array_element_ jsonb_exists jsonb_exists_ \
    jsonb_extract_ jsonb_object_field jsonb_object_field_ jsonb_typeof left length lower ltrim md5 num_nonnulls num_nulls \
    position rank replace right row_number rtrim setweight similarity starts_with strpos text textanycat textcat anytextcat \
    to_char to_json to_jsonb to_tsvector ts_rank tsvector_concat unaccent upper varchar word_similarity \
    array_to_json json_build_array jsonb_build_array jsonb_strip_nulls octet_length quote_ident quote_literal quote_nullable \
    reverse row_to_json string_to_array translate";
/// The aggregates and window functions that have one for any values.
const TOTAL_AGGREGATES: &str = "bit_and bit_or bit_xor bool_and bool_or count cume_dist dense_rank every first_value json_agg \
    jsonb_agg lag last_value lead max min mode percent_rank rank row_number string_agg";
/// Those that have a result for any stored value in their first argument.
const TEXT_FUNCTIONS: &str =
    "lpad regexp_match regexp_replace regexp_split_to_array rpad split_part substr substring";
/// Those that fail only if their result is beyond the range of its type.
const OVERFLOW_FUNCTIONS: &str = "abs age ceil float4 float8 floor int2 int4 int8 numeric round timestamp timestamptz timezone trunc";
const OVERFLOW_OPERATORS: [&str; 3] = ["+", "-", "*"];
const DIVISION_OPERATORS: [&str; 2] = ["/", "%"];
const TEXT_OIDS: [&str; 2] = ["25", "1043"];
const NUMERIC_OID: &str = "1700";
/// A `numeric` has up to 131,072 digits before its point, and one with a declared precision up to 2,000.
const NUMERIC_BITS: u32 = 435_000;
const DECLARED_NUMERIC_BITS: u32 = 7_000;
const JSONB_OID: &str = "3802";
/// The keywords that can follow the WHERE clause of a printed query.
const CLAUSE_KEYWORDS: [&str; 7] =
    ["GROUP", "HAVING", "WINDOW", "ORDER", "OFFSET", "LIMIT", "FETCH"];

/// An operation that can fail on a row of `relation`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Failure {
    pub relation: usize,
    operation: Name,
    /// It needs no claim on `relation` itself if that has a prefilter, as an overflow does.
    allows_prefilter: bool,
    /// It is in a column that PostgreSQL computes before a join, so no deferral of a condition moves it.
    is_early: bool,
    /// PostgreSQL can evaluate it before an equality of its own table with a claim.
    precedes_claim: bool,
    /// It is in a lateral item, which gets a row only after all conditions of that row's scan.
    follows_scan: bool,
}

#[derive(Default)]
pub(super) struct Guards {
    /// Those that PostgreSQL can evaluate on any row of their relations.
    failures: Vec<Failure>,
    /// The relations that PostgreSQL looks up for one row of an outer query.
    correlated_relations: BTreeSet<usize>,
    /// The relations of each variable and each parameter of a function so far.
    pub read_relations: Vec<usize>,
    /// By conjunct of the outermost WHERE.
    pub is_deferred: Vec<bool>,
}

/// The number of relations, of failures and of read relations before a subquery or a condition.
#[derive(Clone, Copy)]
pub(super) struct Start(usize, usize, usize);

fn has_name(names: &str, name: &str) -> bool {
    names.split(' ').any(|known| known == name || (known.ends_with('_') && name.starts_with(known)))
}

pub(super) fn is_conjunction(node: &Tree) -> bool {
    node.get_kind() == "BOOLEXPR" && node.get_text("boolop") == "and"
}

/// Whether `node` has an aggregate or a window function outside its subqueries.
pub(super) fn has_aggregate(node: &Tree) -> bool {
    match node.get_kind() {
        "AGGREF" | "WINDOWFUNC" => true,
        "QUERY" => false,
        _ => node.iter_fields().map(|field| &field.1).chain(node.get_items()).any(has_aggregate),
    }
}

/// Whether `node` is a test of a subquery or its negation, which PostgreSQL can run as a join.
fn is_subquery_test(node: &Tree) -> bool {
    match (node.get_kind(), node.get_list("args")) {
        ("BOOLEXPR", [operand]) => is_subquery_test(operand),
        (kind, _) => kind == "SUBLINK",
    }
}

/// Whether the call `node` of the built-in function `name` can fail only on `arguments` that read no row.
fn has_safe_arguments(name: &str, node: &Tree, arguments: &[Value]) -> bool {
    let reads_no_row = |argument: &Value| argument.sources.is_empty();
    match name {
        // A key must not be NULL.
        "json_build_object" | "jsonb_build_object" => arguments.iter().step_by(2).all(reads_no_row),
        // `%I` fails on NULL, and `*` takes a width from an argument.
        "format" => node.get_list("args").first().is_some_and(|template| {
            let has_byte = |byte: &u8| {
                template
                    .get_list("constvalue")
                    .contains(&Tree::Token(byte.to_string().as_str().into()))
            };
            template.get_kind() == "CONST" && !b"I*".iter().any(has_byte)
        }),
        _ => has_name(TEXT_FUNCTIONS, name) && arguments.iter().skip(1).all(reads_no_row),
    }
}

impl<'t> Translator<'_, 't> {
    /// Adds to `value` that `node`, with `arguments`, can fail. `function` is the name of its function, and whether
    /// that is built in or an extension's.
    pub fn add_failures(
        &self,
        node: &Tree,
        function: Option<(&str, bool)>,
        arguments: &[Value],
        value: &mut Value,
    ) {
        let operator = node.get_number("opno").and_then(|id| self.statement.operators.get(&id));
        let operator = operator.map_or("", String::as_str);
        let reads_second = arguments.get(1).is_some_and(|second| !second.sources.is_empty());
        let is_predicate = node.get_text("opresulttype") == BOOLEAN_OID
            || matches!(node.get_kind(), "SCALARARRAYOPEXPR" | "NULLIFEXPR");
        let (name, is_overflow) = match (node.get_kind(), function) {
            ("COERCEVIAIO", _) if TEXT_OIDS.contains(&node.get_text("resulttype")) => return,
            ("COERCEVIAIO" | "COERCETODOMAIN" | "JSONEXPR" | "XMLEXPR", _) => ("a cast", false),
            (_, None) => return,
            ("AGGREF" | "WINDOWFUNC", Some((name, true))) => {
                if is_total_aggregate(name, node, &self.statement.operators) {
                    return;
                }
                (name, true)
            }
            (_, Some((name, false))) => (name, false),
            // A stored pattern can be malformed.
            (_, Some(_)) if is_predicate && operator.contains('~') && reads_second => {
                (operator, false)
            }
            // Two records can have different columns.
            (_, Some((name, _))) if name.starts_with("record_") => (name, true),
            (_, Some(_)) if is_predicate => return,
            (_, Some(_)) if DIVISION_OPERATORS.contains(&operator) => {
                (operator, !reads_second || node.get_list("args").get(1).is_some_and(is_nonzero))
            }
            (_, Some(_)) if OVERFLOW_OPERATORS.contains(&operator) => (operator, true),
            (_, Some((name, true))) => {
                let is_overflow = has_name(OVERFLOW_FUNCTIONS, name);
                let is_jsonb_cast = (is_overflow || name == "bool")
                    && node.get_list("args").iter().any(|argument| get_type(argument) == JSONB_OID);
                let is_total =
                    has_name(TOTAL_FUNCTIONS, name) || has_safe_arguments(name, node, arguments);
                if is_total && !is_jsonb_cast {
                    return;
                }
                (name, is_overflow && !is_jsonb_cast)
            }
        };
        if is_overflow && is_within_range(node, &self.statement.operators) {
            return;
        }
        // A scan orders its conditions by cost, and only one with a single call can cost as little as an equality.
        let precedes_claim = get_type(node) == BOOLEAN_OID;
        value.add_failures(name, is_overflow, precedes_claim);
    }

    /// Adds to `column` that its scalar subquery `query`, with `block`, can have several rows for an outer one.
    pub fn add_row_count_failures(&self, query: &Tree, block: &Block, column: &mut Value) {
        let has_total = query.is_true("hasAggs") && !query.has_field("groupClause");
        let joins = block.relations.iter().flat_map(|&index| &self.relations[index].left_join);
        let conjuncts = block.conjuncts.iter().chain(joins.flatten());
        let sides = Vec::from_iter(conjuncts.flat_map(Expr::iter_equal_sides));
        let mut unkeyed = block.relations.clone();
        while let Some(position) = unkeyed.iter().position(|&relation| {
            let fixed = sides.iter().filter_map(|(own, other)| match own {
                Expr::Column(own) if own.source == relation => collect_columns(other)
                    .iter()
                    .all(|other| !unkeyed.contains(&other.source))
                    .then_some(own.column),
                _ => None,
            });
            self.relations[relation].table.has_unique_key_within(&Vec::from_iter(fixed))
        }) {
            unkeyed.swap_remove(position);
        }
        if !has_total && !query.has_field("limitCount") && !unkeyed.is_empty() {
            column.add_failures("a subquery with several rows", true, false);
        }
    }

    pub fn get_start(&self) -> Start {
        Start(self.relations.len(), self.guards.failures.len(), self.guards.read_relations.len())
    }

    /// Records that PostgreSQL can compute `value` before it has restricted its rows.
    pub fn expose_value(&mut self, value: &Value, scope: &Scope) {
        // An overflow that depends on an argument would reveal the row by the time of a second run.
        let has_argument = value.fallible_function.is_some();
        self.expose_failures(value, scope, |failure| Failure {
            allows_prefilter: failure.allows_prefilter && !has_argument,
            is_early: false,
            ..failure
        });
    }

    /// Likewise for a column of a FROM item, which PostgreSQL can compute before it joins that item.
    pub fn expose_early_column(&mut self, value: &Value, scope: &Scope) {
        self.expose_failures(value, scope, |failure| Failure {
            allows_prefilter: true,
            is_early: true,
            precedes_claim: false,
            ..failure
        });
    }

    fn expose_failures(
        &mut self,
        value: &Value,
        scope: &Scope,
        convert: impl Fn(Failure) -> Failure,
    ) {
        // PostgreSQL applies a table's policies before any function that can fail.
        let is_exposed = |failure: &&Failure| {
            !scope.context.is_in_policy && !self.exempt_relations.contains(&failure.relation)
        };
        self.guards.failures.extend(value.failures.iter().filter(is_exposed).cloned().map(convert));
    }

    /// Likewise for the part of `value` that [`Self::mark_early_columns`] has marked.
    pub fn expose_marked_failures(&mut self, value: &Value, scope: &Scope) {
        let mut marked = Value::create_unknown();
        marked.failures.extend(value.failures.iter().filter(|failure| failure.is_early).cloned());
        self.expose_early_column(&marked, scope);
    }

    /// Marks each failure of `columns` whose relation the `conjuncts` of their subquery do not restrict. PostgreSQL
    /// computes such a column on all rows unless it merges the subquery into its parent, which is not known.
    pub fn mark_early_columns(&self, start: Start, conjuncts: &[Expr], columns: &mut [Value]) {
        let mut verdicts = BTreeMap::new();
        for column in columns {
            let mark = |failure: Failure| {
                let is_restricted = *verdicts.entry(failure.relation).or_insert_with(|| {
                    is_restricted_within(self, (start.0, conjuncts), failure.relation)
                });
                Failure { is_early: failure.is_early || !is_restricted, ..failure }
            };
            column.failures = std::mem::take(&mut column.failures).into_iter().map(mark).collect();
        }
    }

    /// For a lateral item, which runs for the rows of the items that it names before those are joined with the others.
    pub fn expose_lateral_item(&mut self, start: Start, columns: &[Value], scope: &Scope) {
        let mut value = Value::combine(columns);
        self.expose_marked_failures(&value, scope);
        self.move_failures_outward(start, &mut value, &[]);
        let failure_count = self.guards.failures.len();
        self.expose_early_column(&value, scope);
        self.guards.failures[failure_count..].iter_mut().for_each(|item| item.follows_scan = true);
    }

    /// Replaces the relations of `value` that follow `start` by the outer ones that their subquery reads. It gets the `further` failures too.
    pub fn move_failures_outward(&self, start: Start, value: &mut Value, further: &[Failure]) {
        let is_outer = |relation: &usize| *relation < start.0;
        let outer_relations = BTreeSet::from_iter(
            self.guards.read_relations[start.2..].iter().copied().filter(is_outer),
        );
        value.sources.retain(is_outer);
        value.sources.extend(&outer_relations);
        for failure in std::mem::take(&mut value.failures).iter().chain(further) {
            let own = Some(&failure.relation).filter(|relation| is_outer(relation));
            let relations = own.map_or_else(|| outer_relations.clone(), |&own| [own].into());
            value.failures.extend(relations.into_iter().map(|relation| Failure {
                relation,
                is_early: false,
                precedes_claim: false,
                follows_scan: false,
                ..failure.clone()
            }));
        }
    }

    /// Records that no condition outside the subquery that begins at `start` reaches its scans.
    pub fn separate_subquery(&mut self, start: Start) {
        self.guards.failures[start.1..]
            .iter_mut()
            .for_each(|failure| failure.precedes_claim = true);
    }

    /// For the `values` of a subquery with `conjuncts` that PostgreSQL computes before any join around it.
    pub fn expose_subquery<'v>(
        &mut self,
        values: impl IntoIterator<Item = &'v Value>,
        conjuncts: &[Expr],
        scope: &Scope,
    ) {
        if !self.is_outermost(scope) && !self.has_claim_on_rows(conjuncts) {
            values.into_iter().for_each(|value| self.expose_value(value, scope));
        }
    }

    /// Like [`Self::has_claim`], without a test of a role and a subquery that has one result for all rows.
    pub fn has_claim_on_rows(&self, conjuncts: &[Expr]) -> bool {
        conjuncts.iter().any(|conjunct| {
            if let Expr::Not(operand) = conjunct
                && let Expr::Exists(block) = **operand
            {
                return self.has_claim_on_rows(&self.blocks[block].conjuncts);
            }
            self.has_claim(std::slice::from_ref(conjunct)) && self.has_outer_column(conjunct, &[])
        })
    }

    /// Whether `expr` reads a relation that neither `inner_relations` nor one of its subqueries has.
    fn has_outer_column(&self, expr: &Expr, inner_relations: &[usize]) -> bool {
        expr.contains(|expr| match *expr {
            Expr::Column(column) => !inner_relations.contains(&column.source),
            Expr::Exists(block) => {
                let Block { relations, conjuncts } = &self.blocks[block];
                let relations = [inner_relations, relations].concat();
                conjuncts.iter().any(|conjunct| self.has_outer_column(conjunct, &relations))
            }
            _ => false,
        })
    }

    /// Whether one of `conjuncts`, or a subquery in it, reads a claim.
    pub fn has_claim(&self, conjuncts: &[Expr]) -> bool {
        conjuncts.iter().any(|conjunct| {
            conjunct.contains(|expr| match *expr {
                Expr::Parameter(index) => self.parameters[index].is_claim,
                Expr::Exists(block) => self.has_claim(&self.blocks[block].conjuncts),
                _ => false,
            })
        })
    }

    /// For a subquery with `conjuncts` that PostgreSQL runs by itself, and that no outer condition restricts. Its
    /// `columns` then fail only on the outer rows for which it runs.
    pub fn isolate_subquery(&mut self, start: Start, conjuncts: &[Expr], columns: &mut [Value]) {
        for sides in conjuncts.iter().flat_map(Expr::iter_equal_sides) {
            if let (Expr::Column(inner), Expr::Column(outer)) = sides
                && outer.source < start.0
                && inner.source >= start.0
            {
                self.guards.correlated_relations.insert(inner.source);
            }
        }
        for column in columns {
            self.move_failures_outward(start, column, &self.guards.failures[start.1..]);
        }
    }

    /// For a `query` that has a claim, and groups or has a window. PostgreSQL moves a condition on one of its other `columns` into it.
    pub fn isolate_aggregates(
        &mut self,
        start: Start,
        query: &Tree,
        conjuncts: &[Expr],
        columns: &mut [Value],
    ) {
        for (column, target) in columns.iter_mut().zip(query.get_list("targetList")) {
            let (sources, failures) = (column.sources.clone(), column.failures.clone());
            self.isolate_subquery(start, conjuncts, std::slice::from_mut(column));
            if !has_aggregate(target) {
                column.sources.extend(sources);
                column.failures.extend(failures);
            }
        }
    }

    /// Adds the outermost WHERE. A deferred conjunct restricts nothing, since the others must protect it.
    pub fn add_outermost_condition(
        &mut self,
        node: &'t Tree,
        scope: &Rc<Scope<'t>>,
        block: &mut Block,
        relation_count: usize,
    ) -> Result<()> {
        if is_conjunction(node) {
            let mut operands = node.get_list("args").iter();
            return operands.try_for_each(|item| {
                self.add_outermost_condition(item, scope, block, relation_count)
            });
        }
        let start = self.get_start();
        let mut condition = self.translate_condition(node, scope, block, &[])?;
        let is_outermost =
            |failure: &mut Failure| failure.relation < relation_count && !failure.is_early;
        let failures = Vec::from_iter(self.guards.failures.extract_if(start.1.., is_outermost));
        // An overflow is tolerated where a deferral would lose a claim, or turn a join into a scan per row.
        let is_restriction =
            is_subquery_test(node) || self.has_claim(std::slice::from_ref(&condition));
        let is_deferred =
            failures.iter().any(|failure| !(failure.allows_prefilter && is_restriction));
        if is_deferred {
            condition = Expr::Or(vec![condition, create_unknown_expr()]);
        } else {
            self.guards.failures.extend(failures);
        }
        self.guards.is_deferred.push(is_deferred);
        self.add_conjuncts(condition, block);
        Ok(())
    }

    /// The operations that PostgreSQL can evaluate on a row that the token may not read.
    pub fn list_exposed_failures(&self, annotations: &Annotations) -> Vec<&Failure> {
        let is_exposed = |failure: &&Failure| {
            let relation = &self.relations[failure.relation];
            !(annotations.is_public
                || annotations.unrestricted.has_table(relation)
                || self.schema.access.is_public(relation.table))
        };
        self.guards.failures.iter().filter(is_exposed).collect()
    }

    /// Refuses one of `failures` that allows no prefilter, and whose table only a join restricts.
    pub fn check_failures(&self, failures: &[&Failure], root: &Block) -> Result<()> {
        let is_refused = |failure: &&&Failure| {
            !failure.allows_prefilter
                && !self.guards.correlated_relations.contains(&failure.relation)
                && !self.has_own_restriction(failure.relation, root)
        };
        failures.iter().find(is_refused).map_or(Ok(()), |failure| {
            let fix = "use its result only in the outermost WHERE or select list, divide by nullif(divisor, 0), \
                       or compare a column of that table with a claim";
            Err(self.refuse(self.format_failure(failure), fix))
        })
    }

    pub fn format_failure(&self, failure: &Failure) -> String {
        format!(
            "{} could fail on a row of {} that the token may not read, before a join has excluded it",
            failure.operation, self.relations[failure.relation].table.name
        )
    }

    /// Whether PostgreSQL tests a role, or an equality with a parameter that restricts the row, before `failure`.
    pub fn follows_claim(&self, failure: &Failure, root: &Block) -> bool {
        let parameter_count = self.statement.parameter_types.len();
        let is_parameter = |expr: &Expr| matches!(*expr, Expr::Parameter(index) if index < parameter_count && self.parameters[index].is_claim);
        let conjuncts = self.list_own_conjuncts(failure.relation, root);
        self.has_role_only(&conjuncts, root)
            || (!failure.precedes_claim
                && (self.guards.correlated_relations.contains(&failure.relation)
                    || (failure.follows_scan && self.has_own_restriction(failure.relation, root))
                    || has_equal_column(&conjuncts, failure.relation, is_parameter)))
    }

    /// Whether one of `conjuncts` is a role, and no claim beside it makes that a role within one tenant.
    fn has_role_only(&self, conjuncts: &[&Expr], root: &Block) -> bool {
        let is_role = |conjunct: &&Expr| {
            !reads_rows(conjunct) && self.has_claim(std::slice::from_ref(conjunct))
        };
        conjuncts.iter().any(is_role) && !self.has_claim_on_rows(&root.conjuncts)
    }

    /// Whether PostgreSQL's scan of `relation` has a condition on a claim, or a role decides about all its rows.
    fn has_own_restriction(&self, relation: usize, root: &Block) -> bool {
        let conjuncts = self.list_own_conjuncts(relation, root);
        let has_claim = |expr: &Expr| self.has_claim(std::slice::from_ref(expr));
        self.has_role_only(&conjuncts, root)
            || has_equal_column(&conjuncts, relation, has_claim)
            || conjuncts.into_iter().any(|conjunct| {
                has_claim(conjunct)
                    && conjunct.has_column()
                    && !contains_subquery(conjunct)
                    && !conjunct.contains(|expr| *expr == create_unknown_expr())
                    && collect_columns(conjunct).iter().all(|column| column.source == relation)
            })
    }

    fn list_own_conjuncts<'s>(&'s self, relation: usize, root: &'s Block) -> Vec<&'s Expr> {
        let blocks =
            self.blocks.iter().chain([root]).filter(|block| block.relations.contains(&relation));
        let joined = self.relations[relation].left_join.iter().flatten();
        blocks.flat_map(|block| &block.conjuncts).chain(joined).collect()
    }
}

impl Value {
    pub fn add_failures(&mut self, operation: &str, allows_prefilter: bool, precedes_claim: bool) {
        self.failures.extend(self.sources.iter().map(|&relation| Failure {
            relation,
            operation: operation.into(),
            allows_prefilter,
            is_early: false,
            precedes_claim,
            follows_scan: false,
        }));
    }
}

/// Whether `conjuncts` equate a column of `relation` with a value for which `is_match` holds. PostgreSQL derives
/// the equalities that follow from others.
fn has_equal_column(
    conjuncts: &[&Expr],
    relation: usize,
    is_match: impl Fn(&Expr) -> bool,
) -> bool {
    let mut equal_columns = Vec::new();
    while let Some(column) =
        conjuncts.iter().flat_map(|item| item.iter_equal_sides()).find_map(|sides| {
            let (Expr::Column(column), other) = sides else { return None };
            let is_equal = match other {
                Expr::Column(other) => equal_columns.contains(other),
                other => is_match(other),
            };
            (is_equal && !equal_columns.contains(column)).then_some(*column)
        })
    {
        equal_columns.push(column);
    }
    equal_columns.iter().any(|column| column.source == relation)
}

/// The base-2 logarithm of the largest magnitude of the type of `node`, if that is an integer or `numeric`.
fn get_type_bits(node: &Tree) -> Option<u32> {
    match get_type(node) {
        "21" => Some(15),
        "23" => Some(31),
        "20" => Some(63),
        NUMERIC_OID => Some(NUMERIC_BITS),
        _ => None,
    }
}

/// Likewise of the exact result of `node`, as the types of its operands bound it.
fn measure_bits(node: &Tree, operators: &BTreeMap<u32, String>) -> Option<u32> {
    let type_bits = get_type_bits(node)?;
    let operator = node.get_number("opno").and_then(|id| operators.get(&id));
    let measure = |operand| Some(measure_bits(operand, operators)?.min(get_type_bits(operand)?));
    match (node.get_kind(), operator.map(String::as_str), node.get_list("args")) {
        ("OPEXPR", Some("+" | "-"), [left, right]) => Some(measure(left)?.max(measure(right)?) + 1),
        ("OPEXPR", Some("*"), [left, right]) => Some(measure(left)? + measure(right)?),
        ("FUNCEXPR", _, [operand]) if matches!(node.get_text("funcformat"), "1" | "2") => {
            measure(operand)
        }
        ("VAR", ..) if node.get_text("vartypmod") != "-1" => Some(DECLARED_NUMERIC_BITS),
        ("CONST", ..) => Some(type_bits.min(DECLARED_NUMERIC_BITS)),
        _ => Some(type_bits),
    }
}

/// Whether the call `node` of the built-in aggregate or window function `name` has a result for any rows.
fn is_total_aggregate(name: &str, node: &Tree, operators: &BTreeMap<u32, String>) -> bool {
    let [argument] = node.get_list("args") else { return has_name(TOTAL_AGGREGATES, name) };
    let argument = if argument.has_field("expr") { argument.get_field("expr") } else { argument };
    match name {
        "sum" | "avg" => {
            measure_bits(argument, operators).is_some_and(|bits| bits < NUMERIC_BITS / 2)
        }
        // Arrays can have different dimensions.
        "array_agg" => get_type(argument) != get_type(node),
        _ => has_name(TOTAL_AGGREGATES, name),
    }
}

/// Whether the result of `node` fits its type for all operands, as that of `CAST(amount AS bigint) * 2` does.
fn is_within_range(node: &Tree, operators: &BTreeMap<u32, String>) -> bool {
    measure_bits(node, operators)
        .zip(get_type_bits(node))
        .is_some_and(|(bits, type_bits)| bits < type_bits)
}

/// The OID of the type of the expression `node`. An unknown kind of node counts as `jsonb`, whose casts can fail.
fn get_type(node: &Tree) -> &str {
    let fields = [
        "vartype",
        "opresulttype",
        "funcresulttype",
        "resulttype",
        "refrestype",
        "coalescetype",
        "casetype",
        "paramtype",
        "consttype",
        "aggtype",
        "wintype",
        "minmaxtype",
        "type",
    ];
    fields
        .iter()
        .map(|field| node.get_text(field))
        .find(|text| !text.is_empty())
        .unwrap_or(JSONB_OID)
}

/// Whether `node` is `nullif(value, 0)`, apart from casts.
fn is_nonzero(node: &Tree) -> bool {
    let is_zero = |mut node: &Tree| {
        while let ("FUNCEXPR", "1" | "2", [operand]) =
            (node.get_kind(), node.get_text("funcformat"), node.get_list("args"))
        {
            node = operand;
        }
        node.get_kind() == "CONST"
            && node.get_list("constvalue").iter().all(|byte| *byte == Tree::Token("0".into()))
    };
    match (node.get_kind(), node.get_text("funcformat"), node.get_list("args")) {
        ("NULLIFEXPR", _, [_, constant]) => is_zero(constant),
        ("FUNCEXPR", "2", [operand]) => is_nonzero(operand),
        _ => false,
    }
}

/// Rewrites `sql`, the printed form of `query`, so that the conjuncts for which `is_deferred` holds follow all others.
/// PostgreSQL moves no condition that may accept NULLs below an outer join. `None` if the text lacks the tree's form.
pub(super) fn defer_conditions(sql: &str, query: &Tree, is_deferred: &[bool]) -> Option<String> {
    if !is_deferred.contains(&true) {
        return Some(sql.into());
    }
    let tokens = list_outermost_tokens(sql);
    let find = |is_match: &dyn Fn(&str) -> bool, start: usize| {
        tokens
            .iter()
            .find(|range| range.start >= start && is_match(&sql[Range::clone(range)]))
            .cloned()
    };
    let from = find(&|text| text == "FROM", 0)?;
    let keyword = find(&|text| text == "WHERE", from.end)?;
    let end = find(&|text| CLAUSE_KEYWORDS.contains(&text), keyword.end)
        .map_or(sql.len(), |range| range.start);
    let mut conjuncts = Vec::new();
    split_conjuncts(
        &sql[keyword.end..end],
        query.get_field("jointree").get_field("quals"),
        &mut conjuncts,
    )?;
    let join_conjuncts = |is_selected: bool| {
        let selected = conjuncts.iter().zip(is_deferred).filter(|pair| *pair.1 == is_selected);
        Vec::from_iter(selected.map(|pair| *pair.0).chain(["true"])).join(" AND ")
    };
    (conjuncts.len() == is_deferred.len()).then(|| {
        format!(
            "{} (SELECT) AS muster_start LEFT JOIN ((SELECT true AS muster_is_match) AS muster_match CROSS JOIN {}) ON {} \
             WHERE CASE WHEN muster_match.muster_is_match THEN {} END {}",
            &sql[..from.end],
            split_text(&sql[from.end..keyword.start], ",").join(" CROSS JOIN "),
            join_conjuncts(false),
            join_conjuncts(true),
            &sql[end..]
        )
    })
}

/// PostgreSQL prints each conjunction in parentheses.
fn split_conjuncts<'a>(sql: &'a str, node: &Tree, conjuncts: &mut Vec<&'a str>) -> Option<()> {
    if !is_conjunction(node) {
        conjuncts.push(sql.trim());
        return Some(());
    }
    let texts = split_text(sql.trim().strip_prefix('(')?.strip_suffix(')')?, "AND");
    let operands = Some(node.get_list("args")).filter(|operands| operands.len() == texts.len())?;
    texts
        .iter()
        .zip(operands)
        .try_for_each(|(text, operand)| split_conjuncts(text, operand, conjuncts))
}

/// Splits `sql` at each token `separator` outside brackets.
fn split_text<'a>(sql: &'a str, separator: &str) -> Vec<&'a str> {
    let (mut parts, mut start) = (Vec::new(), 0);
    for range in
        list_outermost_tokens(sql).into_iter().filter(|range| sql[range.clone()] == *separator)
    {
        parts.push(&sql[start..range.start]);
        start = range.end;
    }
    parts.push(&sql[start..]);
    parts
}

/// The ranges of the tokens outside brackets. `ROWS FROM` begins an item, so the first FROM is that of the query.
fn list_outermost_tokens(sql: &str) -> Vec<Range<usize>> {
    let (mut depth, mut ranges) = (0, Vec::new());
    for (token, range) in tokenize(sql).0 {
        match token.token {
            Token::LParen | Token::LBracket => depth += 1,
            Token::RParen | Token::RBracket => depth -= 1,
            _ => ranges.extend((depth == 0).then_some(range)),
        }
    }
    ranges
}
