//! Decides what a call in PostgreSQL's tree can read, and translates the bodies of SQL functions.

use std::rc::Rc;

use muster_plan::{Collation, Expr, Function, Type};

use super::resolution::{FIRST_USER_OID, FUNCTION_FIELDS, ResolvedFunction};
use super::translation::{Context, Scope, Translator, create_block};
use super::tree::Tree;
use super::values::Value;
use crate::access::ACCESS_FILE;
use crate::binder::Block;
use crate::diagnostic::{Problem, Result};

pub(super) const BOOLEAN_OID: &str = "16";
/// The built-in functions that are stable and read the time, by the prefix of their names.
const CLOCK_PREFIXES: &[&str] = &["now", "transaction_timestamp", "statement_timestamp", "timetz"];
/// Those that read only their arguments, the definitions of types, and the settings that a deployment records.
const SETTING_PREFIXES: &[&str] = &[
    "anytextcat",
    "array_to_",
    "cash_",
    "concat",
    "convert",
    "date",
    "enum_",
    "extract",
    "format",
    "generate_series",
    "in_range",
    "interval",
    "json",
    "length",
    "make_timestamptz",
    "money",
    "numeric",
    "overlaps",
    "phraseto_tsquery",
    "plainto_tsquery",
    "quote_",
    "row_to_json",
    "textanycat",
    "time",
    "to_char",
    "to_date",
    "to_json",
    "to_number",
    "to_timestamp",
    "to_ts",
    "ts_",
    "websearch_to_tsquery",
];
/// Built-in and extensions' functions that have a result for all arguments, as boolean operators do.
const TOTAL_PREFIXES: &[&str] = &[
    "array_position",
    "concat",
    "json_object_field",
    "jsonb_exists",
    "jsonb_object_field",
    "left",
    "position",
    "replace",
    "right",
    "similarity",
    "starts_with",
    "strpos",
    "textcat",
    "ts_rank",
    "word_similarity",
];
/// The libraries of PostgreSQL's own extensions whose functions read no table of the application.
const TABLE_FREE_LIBRARIES: &[&str] = &[
    "$libdir/_int",
    "$libdir/citext",
    "$libdir/cube",
    "$libdir/earthdistance",
    "$libdir/fuzzystrmatch",
    "$libdir/hstore",
    "$libdir/isn",
    "$libdir/ltree",
    "$libdir/pg_trgm",
    "$libdir/seg",
    "$libdir/unaccent",
];

/// The call of the built-in function `name`, if a claim that equals it restricts the row of its first argument.
fn create_column_term(name: &str, arguments: &[Value]) -> Option<Expr> {
    let function = match name {
        "lower" => Function::Lower,
        "upper" => Function::Upper,
        "jsonb_object_field_text" => Function::JsonGetText,
        _ => return None,
    };
    arguments.first()?.find_column()?;
    let arguments = arguments.iter().map(|argument| argument.expr.clone()).collect();
    Some(Expr::Call { function, arguments, result_type: Type::Text(None), collation: Collation::C })
}

fn has_prefix(name: &str, prefixes: &[&str]) -> bool {
    prefixes.iter().any(|prefix| name.starts_with(prefix))
}

impl<'t> Translator<'_, 't> {
    fn find_function(&self, node: &Tree) -> Option<(u32, &'t ResolvedFunction)> {
        let id = FUNCTION_FIELDS.iter().find_map(|field| node.get_number::<u32>(field))?;
        Some((id, self.statement.functions.get(&id)?))
    }

    /// The value of `node`, which may call a function with `arguments`. `combined` has all its operands.
    pub fn translate_call(
        &mut self,
        node: &'t Tree,
        arguments: &[Value],
        mut combined: Value,
        scope: &Rc<Scope<'t>>,
        outer: &mut Block,
    ) -> Result<Value> {
        let Some((id, function)) = self.find_function(node) else {
            let has_call = FUNCTION_FIELDS.iter().any(|field| node.has_field(field));
            self.add_failures(node, None, arguments, &mut combined);
            return if has_call { Err(self.refuse_form()) } else { Ok(combined) };
        };
        if let Some(statements) = &function.statements {
            let (context, mut columns) =
                (self.enter_function(node, function, arguments, scope, outer)?, Vec::new());
            for statement in statements {
                let (mut block, start) = (create_block(), self.get_start());
                columns = self.add_query(statement, None, &context, &mut block)?;
                self.isolate_subquery(start, &block.conjuncts, &mut columns);
                self.nest_block(block, outer);
            }
            return Ok(match columns.as_slice() {
                [column] => self.create_optional_value(column.clone()),
                _ => Value::combine(&columns),
            });
        }
        let (name, is_built_in) = (&*function.name.name, id < FIRST_USER_OID);
        self.translate_value(&function.defaults, scope, outer)?;
        if let Some(cast) = &self.statement.mutable_json_cast
            && is_built_in
            && !function.is_immutable
            && name.contains("json")
        {
            let message = format!(
                "{name} can call {cast}, the function of a cast to json, which is not IMMUTABLE"
            );
            return Err(
                self.refuse(message, "make that IMMUTABLE if it reads no table, or drop the cast")
            );
        }
        match function {
            ResolvedFunction { is_immutable: true, .. } => {}
            ResolvedFunction { is_volatile: false, .. }
                if is_built_in && (has_prefix(name, CLOCK_PREFIXES) || name == "age") =>
            {
                self.effects.reads_clock = true;
            }
            ResolvedFunction { is_volatile: false, .. }
                if is_built_in && has_prefix(name, SETTING_PREFIXES) => {}
            ResolvedFunction { is_volatile: false, library: Some(library), .. }
                if TABLE_FREE_LIBRARIES.contains(&library.as_str()) => {}
            _ if is_built_in || (function.is_of_extension && function.is_volatile) => {
                let message = format!("the result of {name} can change without a change to a row");
                return Err(
                    self.refuse(message, "pass its value as a parameter, or store it in a column")
                );
            }
            _ => self.add_declared_call(function, arguments)?,
        }
        let operator = node.get_number("opno").and_then(|id| self.statement.operators.get(&id));
        if let (Some(operator), [_, pattern]) = (operator, node.get_list("args")) {
            let ends_with_constant = pattern.get_kind() == "OPEXPR"
                && pattern
                    .get_list("args")
                    .last()
                    .is_some_and(|candidate| candidate.get_kind() == "CONST");
            self.effects.has_pattern_argument |=
                operator.contains("~~") && combined.has_argument && !ends_with_constant;
        }
        let is_predicate =
            node.get_text("opresulttype") == BOOLEAN_OID || node.get_kind() == "SCALARARRAYOPEXPR";
        let is_total = (is_built_in || function.is_of_extension)
            && (is_predicate || has_prefix(name, TOTAL_PREFIXES));
        let is_known = is_built_in || function.is_of_extension;
        self.add_failures(node, Some((name, is_known)), arguments, &mut combined);
        // A function that only receives a mixed value can fail on it too.
        let is_fallible = combined.has_column
            && combined.has_argument
            && !is_total
            && node.get_kind() != "AGGREF";
        Ok(Value {
            expr: create_column_term(name, arguments)
                .filter(|_| is_built_in)
                .unwrap_or(combined.expr.clone()),
            is_nullable: !(is_built_in
                && matches!(name, "count" | "row_number" | "rank" | "dense_rank")),
            fallible_function: combined
                .fallible_function
                .clone()
                .or(is_fallible.then(|| name.into())),
            ..combined
        })
    }

    /// Adds a call of a function whose body PostgreSQL does not analyze.
    fn add_declared_call(
        &mut self,
        function: &ResolvedFunction,
        arguments: &[Value],
    ) -> Result<()> {
        let name = &function.name;
        let Some(tables) = self.schema.access.functions.find_tables(name) else {
            let rewrite = if function.is_of_extension {
                "write the query without it"
            } else {
                "write it in LANGUAGE sql"
            };
            let fix = format!(
                "{rewrite}; or, if a device may have its result for the arguments of this query, add \
                 `function: {} reads TABLE, TABLE` to {ACCESS_FILE}, or `reads nothing`",
                name.name
            );
            let message = format!("PostgreSQL does not report which tables {name} reads");
            return Err(Problem { is_final: true, ..self.refuse(message, fix) });
        };
        let is_restricted = |argument: &Value| {
            argument.is_claim() || argument.find_column().is_some() || !argument.fields.is_empty()
        };
        if !tables.is_empty()
            && arguments.iter().any(|argument| argument.has_argument)
            && !arguments.iter().any(is_restricted)
        {
            let message =
                format!("no claim restricts the call of {name}: a device chooses its arguments");
            return Err(self.refuse(message, "pass it a claim, or a column of a restricted row"));
        }
        for table in tables {
            let table = self.find_streamed_table(table)?;
            self.effects.declared_tables.push(table);
        }
        (self.effects.has_hidden_reads, self.effects.reads_clock) = (true, true);
        self.effects.has_declared_call = true;
        Ok(())
    }

    /// The context of the body of `function`, which `call` passes `arguments`.
    fn enter_function(
        &mut self,
        call: &'t Tree,
        function: &'t ResolvedFunction,
        arguments: &[Value],
        scope: &Rc<Scope<'t>>,
        block: &mut Block,
    ) -> Result<Context> {
        self.effects.has_hidden_reads |= function.has_text_body;
        let mut values = vec![Value::create_unknown(); function.parameter_count];
        let defaults = self.translate_list(function.defaults.get_items(), scope, block, &[])?;
        values.splice(function.parameter_count.saturating_sub(defaults.len()).., defaults);
        for (position, (node, value)) in call.get_list("args").iter().zip(arguments).enumerate() {
            let slot = values.get_mut(node.get_number("argnumber").unwrap_or(position));
            *slot.ok_or_else(|| self.refuse_form())? = value.clone();
        }
        Ok(Context {
            arguments: values.into(),
            view_owner_id: None,
            function_owner_id: (function.is_security_definer.then_some(function.owner_id))
                .or(scope.context.function_owner_id),
            is_in_function: true,
            is_in_text_body: function.has_text_body,
            is_in_policy: scope.context.is_in_policy,
        })
    }

    /// The only statement of the SQL function that `call` calls, and its context.
    fn enter_statement(
        &mut self,
        call: &'t Tree,
        scope: &Rc<Scope<'t>>,
        block: &mut Block,
        subquery_columns: &[Value],
        is_accepted: impl Fn(&Tree) -> bool,
    ) -> Result<Option<(&'t Tree, Context)>> {
        let Some((_, function)) =
            self.find_function(call).filter(|_| call.get_kind() == "FUNCEXPR")
        else {
            return Ok(None);
        };
        let Some([statement]) =
            function.statements.as_deref().filter(|statement| statement.iter().all(&is_accepted))
        else {
            return Ok(None);
        };
        let arguments =
            self.translate_list(call.get_list("args"), scope, block, subquery_columns)?;
        Ok(Some((statement, self.enter_function(call, function, &arguments, scope, block)?)))
    }

    /// Adds a SQL function in FROM like a subquery. Returns `None` for any other call.
    pub fn add_set_function(
        &mut self,
        call: &'t Tree,
        scope: &Rc<Scope<'t>>,
        block: &mut Block,
    ) -> Result<Option<Vec<Value>>> {
        let body = self.enter_statement(call, scope, block, &[], |_| call.is_true("funcretset"))?;
        let Some((statement, context)) = body else { return Ok(None) };
        let (conjunct_count, start) = (block.conjuncts.len(), self.get_start());
        let columns = self.add_query(statement, None, &context, block)?;
        // PostgreSQL does not inline every such function, so a condition around the call may not reach its scans.
        self.expose_marked_failures(&Value::combine(&columns), scope);
        if !self.has_claim_on_rows(&block.conjuncts[conjunct_count..]) {
            self.separate_subquery(start);
        }
        Ok(Some(columns))
    }

    /// The condition of a SQL function that only returns one. `None` for any other `call`.
    pub fn inline_condition(
        &mut self,
        call: &'t Tree,
        scope: &Rc<Scope<'t>>,
        block: &mut Block,
        subquery_columns: &[Value],
    ) -> Result<Option<Expr>> {
        // The flags of a query are tokens, and its clauses are nodes and lists.
        let is_expression = |statement: &Tree| {
            let mut clauses = statement
                .iter_fields()
                .filter(|field| matches!(field.1, Tree::Node(..) | Tree::List(_)));
            clauses.all(|field| field.0 == "jointree" || field.0 == "targetList")
                && statement.get_field("jointree").iter_fields().all(|field| field.1 == Tree::Null)
                && statement.get_list("targetList").len() == 1
        };
        let Some((statement, context)) =
            self.enter_statement(call, scope, block, subquery_columns, is_expression)?
        else {
            return Ok(None);
        };
        let (condition, scope) = (
            statement.get_list("targetList")[0].get_field("expr"),
            Scope::new(statement, None, context),
        );
        self.descend(|translator| translator.translate_condition(condition, &scope, block, &[]))
            .map(Some)
    }

    /// The name of the function or the built-in operator that `node` calls, and its arguments.
    fn match_call(&self, node: &'t Tree) -> (String, &'t [Tree]) {
        let operator = node.get_number("opno").and_then(|id| self.statement.operators.get(&id));
        let function = self.find_function(node).filter(|_| node.get_kind() == "FUNCEXPR");
        let name = match (node.get_kind(), operator) {
            ("OPEXPR", Some(operator)) => operator.clone(),
            _ => function.map_or_else(String::new, |(_, function)| function.name.to_string()),
        };
        (name, node.get_list("args"))
    }

    /// Whether `node` is the token's payload, as PostgREST and Supabase provide it.
    fn is_payload(&self, node: &'t Tree) -> bool {
        let (name, arguments) = self.match_call(node);
        match (node.get_kind(), name.as_str(), arguments) {
            (_, "auth.jwt", []) => true,
            (_, "pg_catalog.current_setting", [setting, ..]) => setting
                .read_text_constant()
                .is_some_and(|constant| constant == "request.jwt.claims"),
            ("NULLIFEXPR", _, [operand, empty]) => {
                empty.read_text_constant().is_some_and(|constant| constant.is_empty())
                    && self.is_payload(operand)
            }
            ("COERCEVIAIO", ..) => self.is_payload(node.get_field("arg")),
            ("SUBLINK", ..) => {
                let query = node.get_field("subselect");
                let is_plain = !query.has_field("rtable")
                    && !query.get_field("jointree").has_field("quals")
                    && !query.has_field("limitCount");
                is_plain
                    && matches!(query.get_list("targetList"), [target] if self.is_payload(target.get_field("expr")))
            }
            _ => false,
        }
    }

    /// The name and the type of the claim that `node` reads from the payload.
    fn find_claim(&self, node: &'t Tree) -> Option<(String, Type)> {
        let (name, arguments) = self.match_call(node);
        let text_type = Type::Text(None);
        match (name.as_str(), arguments) {
            ("auth.uid", []) => Some(("sub".into(), Type::Uuid)),
            ("auth.role" | "auth.email", []) => Some((name["auth.".len()..].into(), text_type)),
            ("pg_catalog.current_setting", [setting, ..]) => Some((
                setting.read_text_constant()?.strip_prefix("request.jwt.claim.")?.into(),
                text_type,
            )),
            ("->>", [payload, key]) if self.is_payload(payload) => {
                Some((key.read_text_constant()?, text_type))
            }
            ("->", [payload, key]) if self.is_payload(payload) => {
                Some((key.read_text_constant()?, Type::Jsonb))
            }
            // A token may hold `(payload ->> 'depot_id')::integer` as a number.
            _ if node.get_kind() == "COERCEVIAIO" => {
                let (claim, _) =
                    self.find_claim(node.get_field("arg")).filter(|claim| claim.1 == text_type)?;
                let target = Type::from_oid(node.get_number("resulttype")?, -1)?;
                (target.is_integer() || matches!(target, Type::Uuid | Type::Bool))
                    .then_some((claim, target))
            }
            _ => None,
        }
    }

    pub fn match_claim(&mut self, node: &'t Tree) -> Result<Option<Value>> {
        let Some((name, value_type)) = self.find_claim(node) else { return Ok(None) };
        Ok(Some(Value::from_parameter(self.add_claim(&name, value_type)?, true)))
    }
}
