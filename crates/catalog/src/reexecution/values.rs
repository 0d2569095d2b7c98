//! Translates the expressions of PostgreSQL's tree to what the access check knows about them.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use muster_plan::{Collation, ColumnRef, CompareOperator, Comparison, Expr, Function, Type};

use super::guards::Failure;
use super::resolution::FIRST_USER_OID;
use super::translation::{Scope, Translator, create_block};
use super::tree::Tree;
use crate::binder::Block;
use crate::diagnostic::Result;
use crate::expr_tree::push_conjuncts;

/// The values of `paramkind`, `subLinkType`, `funcformat`, `nulltesttype` and `booltesttype`.
const EXTERNAL_PARAMETER: &str = "0";
const SUBLINK_PARAMETER: &str = "2";
const EXISTS_SUBLINK: &str = "0";
const ANY_SUBLINK: &str = "2";
const SCALAR_SUBLINK: &str = "4";
const ARRAY_SUBLINK: &str = "6";
const EXPLICIT_CAST: &str = "1";
const IMPLICIT_CAST: &str = "2";
const IS_NULL: &str = "0";
const IS_TRUE: &str = "0";
const BPCHAR_OID: &str = "1042";
const BPCHAR_EQUALITY_OID: &str = "1048";
pub(super) const PADDED_TYPE: Type = Type::Char(0);
/// The `op` of `current_role`. Those before it are dates and times.
const FIRST_SESSION_VALUE: u32 = 9;

#[derive(Clone, Debug)]
pub(super) struct Value {
    /// A column, its letter case or JSON member, a parameter, a cast of a claim, a constant, or `Unknown`.
    pub expr: Expr,
    /// The columns of a whole row.
    pub fields: Vec<Value>,
    pub is_nullable: bool,
    /// An outer join or a total can make it NULL without a row.
    pub is_null_extended: bool,
    pub has_column: bool,
    /// It depends on a parameter that a device chooses.
    pub has_argument: bool,
    pub has_claim: bool,
    /// The function whose error would tell a device how its argument relates to a row.
    pub fallible_function: Option<muster_plan::Name>,
    /// The relations from whose columns it is computed.
    pub sources: BTreeSet<usize>,
    pub failures: BTreeSet<Failure>,
}

impl Value {
    pub fn create_unknown() -> Self {
        Self {
            expr: create_unknown_expr(),
            fields: Vec::new(),
            is_nullable: true,
            is_null_extended: false,
            has_column: false,
            has_argument: false,
            has_claim: false,
            fallible_function: None,
            sources: BTreeSet::new(),
            failures: BTreeSet::new(),
        }
    }

    pub fn from_column(column: ColumnRef, is_nullable: bool) -> Self {
        Self {
            expr: Expr::Column(column),
            is_nullable,
            has_column: true,
            sources: [column.source].into(),
            ..Self::create_unknown()
        }
    }

    pub fn from_parameter(index: usize, is_claim: bool) -> Self {
        Self {
            expr: Expr::Parameter(index),
            has_argument: !is_claim,
            has_claim: is_claim,
            ..Self::create_unknown()
        }
    }

    /// An unknown function of `operands`.
    pub fn combine(operands: &[Value]) -> Self {
        Self {
            has_column: operands.iter().any(|operand| operand.has_column),
            has_argument: operands.iter().any(|operand| operand.has_argument),
            has_claim: operands.iter().any(|operand| operand.has_claim),
            fallible_function: operands
                .iter()
                .find_map(|operand| operand.fallible_function.clone()),
            sources: operands.iter().flat_map(|operand| operand.sources.clone()).collect(),
            failures: operands.iter().flat_map(|operand| operand.failures.clone()).collect(),
            ..Self::create_unknown()
        }
    }

    pub fn is_term(&self) -> bool {
        self.expr != create_unknown_expr()
    }

    pub fn find_column(&self) -> Option<ColumnRef> {
        if let Expr::Column(column) = self.expr { Some(column) } else { None }
    }

    /// Whether it is a claim, or a cast of one.
    pub fn is_claim(&self) -> bool {
        !self.has_argument && matches!(self.expr, Expr::Parameter(_) | Expr::Cast { .. })
    }

    pub fn extend_with_null(&mut self) {
        (self.is_nullable, self.is_null_extended) = (true, true);
        self.fields.iter_mut().for_each(Self::extend_with_null);
    }
}

pub(super) fn create_unknown_expr() -> Expr {
    Expr::Literal(muster_plan::Value::Unknown, Type::Bool)
}

/// The access check reads only the operator and the determinism of a comparison. Its type is
/// [`PADDED_TYPE`] if the operator ignores trailing spaces.
fn create_equality(node: &Tree) -> Comparison {
    let is_padded = node.get_text("opfuncid") == BPCHAR_EQUALITY_OID;
    Comparison {
        operator: CompareOperator::Equal,
        operand_type: if is_padded { PADDED_TYPE } else { Type::Int8 },
        collation: Collation::C,
    }
}

/// Whether the input function of the type in `field` of `node` may accept a word such as `now` or `today`.
fn may_parse_clock(node: &Tree, field: &str) -> bool {
    let value_type = node.get_number(field).and_then(|id| Type::from_oid(id, -1));
    // A constant of another type that is passed by value, such as an enum, has no time in it.
    value_type.map_or(!node.is_true("constbyval"), |value_type| {
        matches!(
            value_type.get_scalar_type(),
            Type::Date | Type::Time | Type::Timestamp | Type::TimestampTz
        )
    })
}

impl<'t> Translator<'_, 't> {
    /// Adds the subqueries of `node` to `block`, as blocks that establish nothing.
    pub fn translate_value(
        &mut self,
        node: &'t Tree,
        scope: &Rc<Scope<'t>>,
        block: &mut Block,
    ) -> Result<Value> {
        self.translate_operand(node, scope, block, &[])
    }

    /// `subquery_columns` are those of the subquery whose test `node` is in.
    pub fn translate_operand(
        &mut self,
        node: &'t Tree,
        scope: &Rc<Scope<'t>>,
        block: &mut Block,
        subquery_columns: &[Value],
    ) -> Result<Value> {
        if matches!(node, Tree::Null | Tree::Token(_)) {
            return Ok(Value::create_unknown());
        }
        if let Some(claim) = self.match_claim(node)? {
            if let (Expr::Parameter(index), true) = (&claim.expr, scope.context.is_in_policy) {
                self.effects.policy_claims.push(*index);
            }
            return Ok(claim);
        }
        self.descend(|translator| translator.translate_node(node, scope, block, subquery_columns))
    }

    pub fn translate_list(
        &mut self,
        nodes: impl IntoIterator<Item = &'t Tree>,
        scope: &Rc<Scope<'t>>,
        block: &mut Block,
        subquery_columns: &[Value],
    ) -> Result<Vec<Value>> {
        nodes
            .into_iter()
            .map(|node| self.translate_operand(node, scope, block, subquery_columns))
            .collect()
    }

    fn translate_node(
        &mut self,
        node: &'t Tree,
        scope: &Rc<Scope<'t>>,
        block: &mut Block,
        subquery_columns: &[Value],
    ) -> Result<Value> {
        match node.get_kind() {
            "VAR" => return self.read_variable(node, scope, block),
            "SUBLINK" => return self.translate_subquery(node, scope, block),
            "QUERY" => return Err(self.refuse_form()),
            "PARAM" => {
                let values = match node.get_text("paramkind") {
                    EXTERNAL_PARAMETER => &*scope.context.arguments,
                    SUBLINK_PARAMETER => subquery_columns,
                    _ => &[],
                };
                let value = node
                    .get_number::<usize>("paramid")
                    .and_then(|number| values.get(number.checked_sub(1)?));
                self.guards.read_relations.extend(value.iter().flat_map(|value| &value.sources));
                return value.cloned().ok_or_else(|| self.refuse_form());
            }
            "COLLATEEXPR" => self.text_facts.has_collate_clause = true,
            "COERCEVIAIO" => self.effects.reads_clock |= may_parse_clock(node, "resulttype"),
            "CONST" if !node.is_true("constisnull") => {
                // PostgreSQL parses the literals of a text body at each call.
                self.effects.reads_clock |=
                    scope.context.is_in_text_body && may_parse_clock(node, "consttype");
                // Only equal constants have equal texts.
                let (text, value_type) = match node.read_text_constant() {
                    Some(text) => (text, Type::Text(None)),
                    None => (format!("{:?}", node.get_field("constvalue")), Type::Bytes),
                };
                let expr =
                    Expr::Literal(muster_plan::Value::Text(text.as_str().into()), value_type);
                return Ok(Value { expr, is_nullable: false, ..Value::create_unknown() });
            }
            "JSONCONSTRUCTOREXPR" | "JSONEXPR" if self.statement.mutable_json_cast.is_some() => {
                return Err(self.refuse_form());
            }
            "SQLVALUEFUNCTION" => {
                if node
                    .get_number::<u32>("op")
                    .is_none_or(|operation| operation >= FIRST_SESSION_VALUE)
                {
                    return Err(
                        self.refuse("the session's user and schema are the node's", "use a claim")
                    );
                }
                self.effects.reads_clock = true;
            }
            _ => {}
        }
        let direct_nodes = Vec::from_iter(
            node.get_list("args")
                .iter()
                .chain(node.has_field("arg").then(|| node.get_field("arg"))),
        );
        let arguments = self.translate_list(direct_nodes, scope, block, subquery_columns)?;
        let other_fields = node.iter_fields().filter(|field| field.0 != "args" && field.0 != "arg");
        let other_nodes = other_fields.map(|field| &field.1).chain(node.get_items());
        let mut operands = self.translate_list(other_nodes, scope, block, subquery_columns)?;
        operands.extend(arguments.iter().cloned());
        let combined = Value::combine(&operands);
        if matches!(node.get_kind(), "NULLTEST" | "COALESCEEXPR") {
            let parameters = arguments.iter().filter_map(|argument| {
                if let Expr::Parameter(index) = argument.expr { Some(index) } else { None }
            });
            self.effects.nullable_parameters.extend(parameters);
        }
        let value = self.translate_call(node, &arguments, combined, scope, block)?;
        let cast_format = node.get_text("funcformat");
        let is_cast = matches!(cast_format, EXPLICIT_CAST | IMPLICIT_CAST)
            || matches!(node.get_kind(), "COERCEVIAIO" | "ARRAYCOERCEEXPR");
        let is_widening = cast_format == IMPLICIT_CAST
            && node.get_number("funcid").is_some_and(|id: u32| id < FIRST_USER_OID)
            && node
                .get_number("funcresulttype")
                .and_then(|id| Type::from_oid(id, -1))
                .is_some_and(|item| item.is_integer());
        Ok(match (node.get_kind(), arguments.as_slice()) {
            // Its equality ignores trailing spaces, so it does not determine an argument.
            ("RELABELTYPE", [operand])
                if operand.has_argument && node.get_text("resulttype") == BPCHAR_OID =>
            {
                value
            }
            ("RELABELTYPE" | "COLLATEEXPR" | "COERCETODOMAIN" | "NAMEDARGEXPR", [operand]) => {
                Value { failures: value.failures, ..operand.clone() }
            }
            (_, [operand]) if is_widening => operand.clone(),
            // The access check does not read the types of a claim's cast.
            (_, [operand, ..])
                if is_cast
                    && operand.is_claim()
                    && node.get_text("funcresulttype") != "16"
                    && node.get_text("resulttype") != "16" =>
            {
                let expr = Expr::Cast {
                    operand: operand.expr.clone().into(),
                    from: Type::Int4,
                    to: Type::Int8,
                };
                self.text_facts.add_cast(&expr, node);
                Value { expr, ..operand.clone() }
            }
            ("FIELDSELECT", [row]) => {
                let index =
                    node.get_number::<usize>("fieldnum").and_then(|number| number.checked_sub(1));
                index.and_then(|index| row.fields.get(index)).cloned().unwrap_or(value)
            }
            ("COALESCEEXPR", _) => Value {
                is_nullable: arguments.iter().all(|argument| argument.is_nullable),
                ..value
            },
            _ => value,
        })
    }

    fn add_sublink(
        &mut self,
        node: &'t Tree,
        scope: &Rc<Scope<'t>>,
        block: &mut Block,
    ) -> Result<Vec<Value>> {
        let (query, start) = (node.get_field("subselect"), self.get_start());
        let columns = self.add_query(query, Some(scope), &scope.context, block)?;
        // PostgreSQL drops that LIMIT, and can then run the subquery as a join.
        if node.get_text("subLinkType") == EXISTS_SUBLINK && query.has_field("limitCount") {
            self.separate_subquery(start);
        }
        Ok(columns)
    }

    fn translate_subquery(
        &mut self,
        node: &'t Tree,
        scope: &Rc<Scope<'t>>,
        outer: &mut Block,
    ) -> Result<Value> {
        let (mut block, start) = (create_block(), self.get_start());
        let mut columns = self.add_sublink(node, scope, &mut block)?;
        if matches!(node.get_text("subLinkType"), SCALAR_SUBLINK | ARRAY_SUBLINK) {
            self.isolate_subquery(start, &block.conjuncts, &mut columns);
        }
        if let (SCALAR_SUBLINK, [column]) = (node.get_text("subLinkType"), columns.as_mut_slice()) {
            self.add_row_count_failures(node.get_field("subselect"), &block, column);
        }
        let has_rows = !block.relations.is_empty() || !block.conjuncts.is_empty();
        self.nest_block(block, outer);
        let test = self.translate_operand(node.get_field("testexpr"), scope, outer, &columns)?;
        Ok(match (node.get_text("subLinkType"), columns.as_slice()) {
            (SCALAR_SUBLINK, [column]) => self.create_optional_value(column.clone()),
            (kind, _) => Value {
                is_nullable: kind != EXISTS_SUBLINK,
                has_column: has_rows || test.has_column,
                ..Value::combine(&[test, Value::combine(&columns)])
            },
        })
    }

    /// The value of a subquery or a function that returns `column` of its only row, or NULL.
    pub fn create_optional_value(&mut self, mut column: Value) -> Value {
        self.detach_value(&mut column, &mut BTreeMap::new());
        column.extend_with_null();
        column
    }

    /// Adds a condition that holds for each row of `block`.
    pub fn add_condition(
        &mut self,
        node: &'t Tree,
        scope: &Rc<Scope<'t>>,
        block: &mut Block,
    ) -> Result<()> {
        let condition = self.translate_condition(node, scope, block, &[])?;
        self.add_conjuncts(condition, block);
        Ok(())
    }

    pub fn add_conjuncts(&mut self, condition: Expr, block: &mut Block) {
        let first_index = block.conjuncts.len();
        push_conjuncts(condition, &mut block.conjuncts);
        // An equality on a column of an outer join's optional side requires that side, and so its conditions.
        let sides = block.conjuncts[first_index..].iter().flat_map(Expr::iter_equal_sides);
        let required = Vec::from_iter(sides.filter_map(|(side, _)| match side {
            Expr::Column(column) if block.relations.contains(&column.source) => Some(column.source),
            _ => None,
        }));
        for relation in required {
            block.conjuncts.extend(self.relations[relation].left_join.take().into_iter().flatten());
        }
    }

    /// Returns a condition that is true whenever `node` is.
    pub fn translate_condition(
        &mut self,
        node: &'t Tree,
        scope: &Rc<Scope<'t>>,
        block: &mut Block,
        subquery_columns: &[Value],
    ) -> Result<Expr> {
        let operator = node.get_number("opno").and_then(|id| self.statement.operators.get(&id));
        // A collation of the application can be nondeterministic.
        let is_exact = node.get_number("inputcollid").is_some_and(|id: u32| id < FIRST_USER_OID);
        let operator = operator.filter(|_| is_exact).map_or("", String::as_str);
        let mut translate = |translator: &mut Self, node| {
            translator.descend(|translator| {
                translator.translate_condition(node, scope, block, subquery_columns)
            })
        };
        match (node.get_kind(), operator) {
            ("BOOLEXPR", _) if node.get_text("boolop") != "not" => {
                let operands = node
                    .get_list("args")
                    .iter()
                    .map(|operand| translate(self, operand))
                    .collect::<Result<_>>()?;
                Ok(if node.get_text("boolop") == "and" {
                    Expr::And(operands)
                } else {
                    Expr::Or(operands)
                })
            }
            ("BOOLEANTEST", _) if node.get_text("booltesttype") == IS_TRUE => {
                translate(self, node.get_field("arg"))
            }
            ("SUBLINK", _)
                if matches!(node.get_text("subLinkType"), EXISTS_SUBLINK | ANY_SUBLINK) =>
            {
                let mut inner = create_block();
                let columns = self.add_sublink(node, scope, &mut inner)?;
                let test = self.translate_condition(
                    node.get_field("testexpr"),
                    scope,
                    &mut inner,
                    &columns,
                )?;
                push_conjuncts(test, &mut inner.conjuncts);
                self.blocks.push(inner);
                Ok(Expr::Exists(self.blocks.len() - 1))
            }
            ("OPEXPR", "=" | "&&") | ("SCALARARRAYOPEXPR", "=")
                if node.get_kind() == "OPEXPR" || node.is_true("useOr") =>
            {
                let [left, right] = node.get_list("args") else { return Err(self.refuse_form()) };
                let is_list = node.get_kind() == "SCALARARRAYOPEXPR"
                    && right.get_kind() == "ARRAYEXPR"
                    && !right.is_true("multidims");
                let right_nodes =
                    if is_list { right.get_list("elements") } else { std::slice::from_ref(right) };
                let operands = self.translate_list(
                    [left].into_iter().chain(right_nodes),
                    scope,
                    block,
                    subquery_columns,
                )?;
                let value =
                    self.translate_call(node, &operands, Value::combine(&operands), scope, block)?;
                self.check_guard(&value, scope)?;
                self.effects.has_opaque_claim |=
                    value.has_claim && value.has_column && !operands.iter().all(Value::is_term);
                let create_match = |right: &Value| {
                    let (comparison, left, other) =
                        (create_equality(node), operands[0].expr.clone(), right.expr.clone());
                    match (node.get_kind(), operator) {
                        _ if !operands[0].is_term() || !right.is_term() => create_unknown_expr(),
                        (_, "&&") => {
                            let (result_type, collation) = (Type::Bool, Collation::C);
                            Expr::Call {
                                function: Function::Overlaps,
                                arguments: vec![left, other],
                                result_type,
                                collation,
                            }
                        }
                        ("SCALARARRAYOPEXPR", _) if !is_list => Expr::CompareArray {
                            comparison,
                            is_all: false,
                            left: left.into(),
                            array: other.into(),
                        },
                        _ => Expr::Compare { comparison, left: left.into(), right: other.into() },
                    }
                };
                Ok(match &operands[1..] {
                    [] => create_unknown_expr(),
                    [only] => create_match(only),
                    several => Expr::Or(several.iter().map(create_match).collect()),
                })
            }
            ("NULLTEST", _)
                if node.get_text("nulltesttype") == IS_NULL
                    && node.get_field("arg").get_kind() == "VAR" =>
            {
                let operand = self.translate_value(node.get_field("arg"), scope, block)?;
                self.check_guard(&operand, scope)?;
                let is_of_row = |column: &ColumnRef| {
                    !operand.is_null_extended && self.used_columns.contains_key(&column.source)
                };
                let column = operand.find_column().filter(is_of_row);
                Ok(column.map_or_else(create_unknown_expr, |column| {
                    Expr::IsNull(Expr::Column(column).into())
                }))
            }
            _ => {
                if let Some(condition) =
                    self.inline_condition(node, scope, block, subquery_columns)?
                {
                    return Ok(condition);
                }
                let value = self.translate_operand(node, scope, block, subquery_columns)?;
                self.check_guard(&value, scope)?;
                self.effects.has_opaque_claim |=
                    value.has_claim && value.has_column && operator != "<>";
                // A boolean claim is a role.
                Ok(if matches!(value.expr, Expr::Parameter(_)) {
                    value.expr
                } else {
                    create_unknown_expr()
                })
            }
        }
    }

    /// PostgreSQL may evaluate a condition before the one that restricts its table.
    fn check_guard(&mut self, condition: &Value, scope: &Scope) -> Result<()> {
        self.expose_value(condition, scope);
        let Some(name) = &condition.fallible_function else { return Ok(()) };
        let message = format!(
            "a condition passes a column and an argument to {name}, which could fail on a row that the token may not \
             read, and the error would reveal that"
        );
        Err(self.refuse(
            message,
            "compare the column with a value that is computed from the argument alone",
        ))
    }
}
