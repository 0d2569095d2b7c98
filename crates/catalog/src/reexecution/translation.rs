//! Translates PostgreSQL's tree of a query to the relations and conditions that the access check reads.
//!
//! Every table that the tree can read becomes a relation, and only a condition that is understood restricts
//! one. A subquery whose rows each need rows of its own FROM joins the block around it. Any other has a
//! block of its own, which may assume the conditions around it and establishes nothing.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use muster_plan::{ColumnRef, Expr, Type};

use super::guards::{Guards, has_aggregate, is_conjunction};
use super::prefilters::TextFacts;
use super::resolution::{ResolvedRelation, ResolvedStatement};
use super::tree::Tree;
use super::values::Value;
use crate::access::DerivedRelation;
use crate::binder::{Block, Relation, check_table_is_streamed};
use crate::diagnostic::{Problem, Result};
use crate::expr_tree::{reads_rows, rewrite_leaves};
use crate::schema::{Schema, TableKind, TableSchema};

/// Each use of a view, a WITH query, a function or a policy is translated again.
const RELATION_COUNT_MAX: usize = 256;
const STEP_COUNT_MAX: usize = 100_000;
const NESTING_DEPTH_MAX: usize = 250;

/// The values of `rtekind` and `jointype`.
const RELATION_ENTRY: &str = "0";
const SUBQUERY_ENTRY: &str = "1";
const JOIN_ENTRY: &str = "2";
const FUNCTION_ENTRY: &str = "3";
const TABLE_FUNCTION_ENTRY: &str = "4";
const VALUES_ENTRY: &str = "5";
const CTE_ENTRY: &str = "6";
const GROUP_ENTRY: &str = "9";
const INNER_JOIN: &str = "0";
const LEFT_JOIN: &str = "1";
const FULL_JOIN: &str = "2";
const RIGHT_JOIN: &str = "3";
const SELECT_COMMAND: &str = "1";
/// The values of `ctematerialized`.
const DEFAULT_MATERIALIZATION: &str = "0";
const NO_MATERIALIZATION: &str = "2";

pub(super) struct Translator<'a, 't> {
    pub schema: &'a Schema,
    pub statement: &'t ResolvedStatement,
    pub line: usize,
    pub has_role: bool,
    /// By parameter. Those after the statement's own are claims that it reads from the token's payload.
    pub parameters: Vec<muster_plan::Parameter>,
    pub relations: Vec<Relation<'a>>,
    pub blocks: Vec<Block>,
    pub derived_relations: Vec<DerivedRelation>,
    /// The relations that a policy reads, or restricts by a claim.
    pub exempt_relations: BTreeSet<usize>,
    /// By relation that is a table: the columns that the statement reads.
    pub used_columns: BTreeMap<usize, BTreeSet<usize>>,
    pub effects: Effects<'a>,
    pub guards: Guards,
    pub text_facts: TextFacts<'t>,
    /// Each recursive WITH query that is being translated, with the columns of its earlier rows.
    recursions: Vec<(&'t Tree, Vec<Value>)>,
    pub(super) set_operations: Vec<super::set_operations::SetOperation>,
    step_count: usize,
    depth: usize,
}

/// What the statement does apart from reading its relations.
#[derive(Default)]
pub(super) struct Effects<'a> {
    pub reads_clock: bool,
    /// A row of a grouping set has NULLs in place of some columns of its table's row.
    pub has_grouping_sets: bool,
    /// A variable is a whole row.
    pub has_whole_row: bool,
    /// The tables that `access.conf` declares for its functions.
    pub declared_tables: Vec<&'a TableSchema>,
    /// It calls a function whose tables PostgreSQL only reports after the call.
    pub has_hidden_reads: bool,
    pub has_declared_call: bool,
    /// An argument can end a pattern of LIKE.
    pub has_pattern_argument: bool,
    pub nullable_parameters: BTreeSet<usize>,
    /// How many expressions read the token's payload.
    pub claim_read_count: usize,
    /// See [`crate::access::Access::policy_claims`].
    pub policy_claims: Vec<usize>,
    /// A condition that is not understood relates a claim to a row.
    pub has_opaque_claim: bool,
    /// See [`crate::access::Statement::owner_relations`].
    pub owner_relations: BTreeSet<usize>,
}

/// One level of a query, whose range table its variables name.
pub(super) struct Scope<'t> {
    pub query: &'t Tree,
    pub parent: Option<Rc<Scope<'t>>>,
    pub context: Context,
    /// By index into the range table, from 1 on.
    entries: RefCell<BTreeMap<usize, Entry>>,
}

#[derive(Clone, Default)]
pub(super) struct Context {
    /// The values of `$1` and the following parameters.
    pub arguments: Rc<[Value]>,
    /// The tables are read as this owner of a view, or else as this owner of a function.
    pub view_owner_id: Option<u32>,
    pub function_owner_id: Option<u32>,
    pub is_in_function: bool,
    pub is_in_text_body: bool,
    pub is_in_policy: bool,
}

struct Entry {
    columns: Vec<Value>,
    /// Present for a table.
    relation: Option<usize>,
    /// PostgreSQL can compute the columns that the query reads before it joins the entry.
    is_early: bool,
}

impl<'t> Scope<'t> {
    pub fn new(query: &'t Tree, parent: Option<Rc<Self>>, context: Context) -> Rc<Self> {
        Rc::new(Self { query, parent, context, entries: RefCell::default() })
    }

    fn find_ancestor(self: &Rc<Self>, level_count: usize) -> Option<Rc<Self>> {
        (0..level_count).try_fold(self.clone(), |scope, _| scope.parent.clone())
    }

    pub fn find_range_entry(&self, index: usize) -> Option<&'t Tree> {
        self.query.get_list("rtable").get(index.checked_sub(1)?)
    }
}

/// Whether a conjunct of the HAVING clause `node` has no aggregate, so that PostgreSQL moves it to WHERE.
fn has_row_condition(node: &Tree) -> bool {
    if is_conjunction(node) {
        return node.get_list("args").iter().any(has_row_condition);
    }
    !has_aggregate(node)
}

pub(super) fn create_block() -> Block {
    Block { relations: Vec::new(), conjuncts: Vec::new() }
}

impl<'a, 't> Translator<'a, 't> {
    pub fn new(
        schema: &'a Schema,
        statement: &'t ResolvedStatement,
        parameters: Vec<muster_plan::Parameter>,
        has_role: bool,
        line: usize,
    ) -> Self {
        Self {
            schema,
            statement,
            line,
            has_role,
            parameters,
            relations: Vec::new(),
            blocks: Vec::new(),
            derived_relations: Vec::new(),
            exempt_relations: BTreeSet::new(),
            used_columns: BTreeMap::new(),
            effects: Effects::default(),
            guards: Guards::default(),
            text_facts: TextFacts::default(),
            recursions: Vec::new(),
            set_operations: Vec::new(),
            step_count: 0,
            depth: 0,
        }
    }

    pub fn refuse(&self, message: impl Into<String>, fix: impl Into<String>) -> Problem {
        Problem::new(self.line, message, fix)
    }

    pub fn refuse_form(&self) -> Problem {
        self.refuse(
            "the access check does not know a part of the statement",
            "write it in another way",
        )
    }

    /// Runs `translate` one level deeper, within the limits on depth and work.
    pub fn descend<T>(&mut self, translate: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.step_count += 1;
        if self.depth == NESTING_DEPTH_MAX
            || self.step_count > STEP_COUNT_MAX
            || self.relations.len() > RELATION_COUNT_MAX
        {
            let message =
                "the statement is too large or recursive, with its views, functions and policies";
            return Err(self.refuse(message, "split it into several queries"));
        }
        self.depth += 1;
        let result = translate(self);
        self.depth -= 1;
        result
    }

    /// Makes `inner` a block that may assume the conditions of `outer`. Returns its index.
    pub fn nest_block(&mut self, inner: Block, outer: &mut Block) -> usize {
        self.blocks.push(inner);
        outer.conjuncts.push(Expr::Not(Expr::Exists(self.blocks.len() - 1).into()));
        self.blocks.len() - 1
    }

    /// Adds `query` to `block`, which holds for each of its rows. Returns its columns, such that a condition
    /// on one of them only restricts the relations whose other rows it excludes from the result.
    pub fn add_query(
        &mut self,
        query: &'t Tree,
        parent: Option<&Rc<Scope<'t>>>,
        context: &Context,
        block: &mut Block,
    ) -> Result<Vec<Value>> {
        let is_read_only = query.get_text("commandType") == SELECT_COMMAND
            && !query.is_true("hasModifyingCTE")
            && !query.is_true("hasForUpdate");
        if !is_read_only {
            return Err(
                self.refuse("the statement writes or locks rows", "use a mutation for that")
            );
        }
        let scope = Scope::new(query, parent.cloned(), context.clone());
        self.descend(|translator| translator.add_scope(&scope, block))
    }

    fn add_scope(&mut self, scope: &Rc<Scope<'t>>, block: &mut Block) -> Result<Vec<Value>> {
        let query = scope.query;
        let has_total = query.has_field("groupingSets")
            || (!query.has_field("groupClause")
                && (query.is_true("hasAggs") || query.has_field("havingQual")));
        let has_limit = query.has_field("limitCount") || query.has_field("limitOffset");
        let (mut own_block, start) = (create_block(), self.get_start());
        self.effects.has_grouping_sets |= query.has_field("groupingSets");
        if query.has_field("setOperations") {
            let columns = self.add_set_operation(scope, has_limit, &mut own_block)?;
            // The target list names the columns of the first branch.
            let mut first = query.get_field("setOperations");
            while first.has_field("larg") {
                first = first.get_field("larg");
            }
            let index = first.get_number("rtindex").ok_or_else(|| self.refuse_form())?;
            scope
                .entries
                .borrow_mut()
                .insert(index, Entry { columns, relation: None, is_early: false });
        } else {
            self.add_from_item(query.get_field("jointree"), scope, &mut own_block)?;
        }
        let own_conjuncts = own_block.conjuncts.clone();
        if has_total {
            self.nest_block(own_block, block);
        } else {
            block.relations.append(&mut own_block.relations);
            block.conjuncts.append(&mut own_block.conjuncts);
        }

        // These clauses, and those that another version of PostgreSQL adds, can have subqueries and calls.
        let known_fields = ["cteList", "rtable", "jointree", "targetList", "setOperations"];
        let mut unselected_values = Vec::new();
        for (name, clause) in
            query.iter_fields().filter(|field| !known_fields.contains(&field.0.as_str()))
        {
            let mut value = self.translate_value(clause, scope, block)?;
            if name == "limitCount" || name == "limitOffset" {
                value.add_failures("a negative LIMIT or OFFSET", true, false);
            } else if name == "havingQual" && has_row_condition(clause) {
                self.expose_early_column(&value, scope);
            }
            unselected_values.push(value);
        }
        let (mut columns, mut copies) = (Vec::new(), BTreeMap::new());
        for target in query.get_list("targetList") {
            let mut value = self.translate_value(target.get_field("expr"), scope, block)?;
            if target.is_true("resjunk") {
                unselected_values.push(value);
                continue;
            }
            let has_key = |clauses: &[Tree]| {
                clauses.iter().any(|clause| {
                    clause.get_text("tleSortGroupRef") == target.get_text("ressortgroupref")
                })
            };
            let selects_whole_groups = !has_total
                && !has_limit
                && (!query.is_true("hasDistinctOn") || has_key(query.get_list("distinctClause")))
                && query
                    .get_list("windowClause")
                    .iter()
                    .all(|window| has_key(window.get_list("partitionClause")));
            if !selects_whole_groups {
                self.detach_value(&mut value, &mut copies);
            }
            if query.has_field("groupingSets") && target.get_text("ressortgroupref") != "0" {
                value.extend_with_null();
            }
            columns.push(value);
        }
        let mixes_rows = ["groupClause", "distinctClause", "windowClause"]
            .iter()
            .any(|field| query.has_field(field));
        let is_separate =
            mixes_rows || query.has_field("sortClause") || query.is_true("hasTargetSRFs");
        if has_total || has_limit {
            let unselected = Value::combine(&unselected_values).failures;
            columns.iter_mut().for_each(|column| column.failures.extend(unselected.clone()));
            self.isolate_subquery(start, &own_conjuncts, &mut columns);
        } else if !self.is_outermost(scope) {
            self.mark_early_columns(start, &own_conjuncts, &mut columns);
            self.mark_early_columns(start, &own_conjuncts, &mut unselected_values);
            if is_separate {
                let values = Value::combine(&[columns.as_slice(), &unselected_values].concat());
                self.expose_marked_failures(&values, scope);
                self.expose_subquery(
                    columns.iter().chain(&unselected_values),
                    &own_conjuncts,
                    scope,
                );
            }
            if mixes_rows && self.has_claim_on_rows(&own_conjuncts) {
                self.isolate_aggregates(start, query, &own_conjuncts, &mut columns);
            }
        }
        Ok(columns)
    }

    pub fn is_outermost(&self, scope: &Scope) -> bool {
        self.statement.trees.iter().any(|tree| std::ptr::eq(tree, scope.query))
    }

    /// Moves a column of `value` to a copy of its relation, so that a condition on it does not restrict the
    /// original. `copies` has the copy of each relation so far.
    pub fn detach_value(&mut self, value: &mut Value, copies: &mut BTreeMap<usize, usize>) {
        value.fields.iter_mut().for_each(|field| self.detach_value(field, copies));
        rewrite_leaves(&mut value.expr, &mut |leaf| {
            if let Expr::Column(ColumnRef { source, .. }) = leaf {
                let original = *source;
                *source = *copies
                    .entry(original)
                    .or_insert_with(|| self.add_derived_relation(original, Some(vec![original])));
            }
        });
    }

    /// Adds a relation with the table of `model`, whose rows are those of `sources` if that is known.
    pub fn add_derived_relation(&mut self, model: usize, sources: Option<Vec<usize>>) -> usize {
        self.relations.push(Relation { left_join: None, ..self.relations[model].clone() });
        let relation = self.relations.len() - 1;
        self.derived_relations.push(DerivedRelation {
            relation,
            sources,
            recursive_sources: Vec::new(),
        });
        relation
    }

    fn add_from_item(
        &mut self,
        item: &'t Tree,
        scope: &Rc<Scope<'t>>,
        block: &mut Block,
    ) -> Result<()> {
        let (left, right) = (item.get_field("larg"), item.get_field("rarg"));
        let (required, optional) = match (item.get_kind(), item.get_text("jointype")) {
            ("RANGETBLREF", _) => {
                let index = item.get_number("rtindex").ok_or_else(|| self.refuse_form())?;
                let entry =
                    self.descend(|translator| translator.add_range_entry(index, scope, block))?;
                scope.entries.borrow_mut().insert(index, entry);
                return Ok(());
            }
            ("FROMEXPR", _) => (Vec::from_iter(item.get_list("fromlist")), Vec::new()),
            ("JOINEXPR", INNER_JOIN) => (vec![left, right], Vec::new()),
            ("JOINEXPR", LEFT_JOIN) => (vec![left], vec![right]),
            ("JOINEXPR", RIGHT_JOIN) => (vec![right], vec![left]),
            ("JOINEXPR", FULL_JOIN) => (Vec::new(), vec![left, right]),
            _ => return Err(self.refuse_form()),
        };
        required.into_iter().try_for_each(|item| self.add_from_item(item, scope, block))?;
        let earlier_indexes = BTreeSet::from_iter(scope.entries.borrow().keys().copied());
        let mut sides = vec![create_block(); optional.len()];
        optional
            .into_iter()
            .zip(&mut sides)
            .try_for_each(|(item, side)| self.add_from_item(item, scope, side))?;
        // PostgreSQL can compute the columns of an optional side before the join.
        if sides.iter().any(|side| !self.has_claim_on_rows(&side.conjuncts)) {
            let entries = scope.entries.borrow();
            let optional = entries.iter().filter(|(index, _)| !earlier_indexes.contains(index));
            (optional.flat_map(|(_, entry)| &entry.columns))
                .filter(|column| column.fallible_function.is_some())
                .for_each(|column| self.expose_value(column, scope));
        }
        let condition = item.get_field("quals");
        match sides.as_mut_slice() {
            [] if item.get_kind() == "FROMEXPR" && self.is_outermost(scope) => {
                self.add_outermost_condition(condition, scope, block, self.relations.len())?
            }
            [] => self.add_condition(condition, scope, block)?,
            [side] => self.add_condition(condition, scope, side)?,
            // A full join keeps the rows that fail its condition.
            _ => {
                let mut unused = create_block();
                self.add_condition(condition, scope, &mut unused)?;
                self.nest_block(unused, block);
            }
        }
        for mut side in sides {
            for relation in side.relations.drain(..) {
                self.relations[relation]
                    .left_join
                    .get_or_insert_default()
                    .extend(side.conjuncts.iter().cloned());
                block.relations.push(relation);
            }
            self.nest_block(side, block);
        }
        let mut entries = scope.entries.borrow_mut();
        for (_, entry) in entries.iter_mut().filter(|(index, _)| !earlier_indexes.contains(index)) {
            entry.is_early = true;
            entry.columns.iter_mut().for_each(Value::extend_with_null);
        }
        Ok(())
    }

    fn add_range_entry(
        &mut self,
        index: usize,
        scope: &Rc<Scope<'t>>,
        block: &mut Block,
    ) -> Result<Entry> {
        let entry = scope.find_range_entry(index).ok_or_else(|| self.refuse_form())?;
        let start = self.get_start();
        let column_count = entry.get_field("eref").get_list("colnames").len();
        let columns = match entry.get_text("rtekind") {
            RELATION_ENTRY => return self.add_relation(entry, scope, block),
            SUBQUERY_ENTRY => {
                self.add_query(entry.get_field("subquery"), Some(scope), &scope.context, block)?
            }
            CTE_ENTRY => self.add_common_table(entry, scope, block)?,
            FUNCTION_ENTRY | TABLE_FUNCTION_ENTRY | VALUES_ENTRY => {
                let columns = match entry.get_list("functions") {
                    [function] if !entry.is_true("funcordinality") => {
                        self.add_set_function(function.get_field("funcexpr"), scope, block)?
                    }
                    _ => None,
                };
                match columns {
                    Some(columns) if columns.len() == column_count => columns,
                    Some(columns) => vec![Value::combine(&columns); column_count],
                    None => vec![self.translate_value(entry, scope, block)?; column_count],
                }
            }
            _ => return Err(self.refuse_form()),
        };
        if entry.is_true("lateral") {
            self.expose_lateral_item(start, &columns, scope);
        }
        Ok(Entry { columns, relation: None, is_early: false })
    }

    fn add_common_table(
        &mut self,
        entry: &'t Tree,
        scope: &Rc<Scope<'t>>,
        block: &mut Block,
    ) -> Result<Vec<Value>> {
        let owner = entry
            .get_number("ctelevelsup")
            .and_then(|level_count| scope.find_ancestor(level_count));
        let owner = owner.ok_or_else(|| self.refuse_form())?;
        let mut definitions = owner.query.get_list("cteList").iter();
        let definition = definitions
            .find(|definition| definition.get_text("ctename") == entry.get_text("ctename"));
        let definition = definition.ok_or_else(|| self.refuse_form())?;
        let query = definition.get_field("ctequery");
        if entry.is_true("self_reference") {
            let recursion =
                self.recursions.iter().rev().find(|recursion| std::ptr::eq(recursion.0, query));
            return recursion
                .map(|recursion| recursion.1.clone())
                .ok_or_else(|| self.refuse_form());
        }
        let (conjunct_count, start) = (block.conjuncts.len(), self.get_start());
        let columns = self.add_query(query, Some(&owner), &owner.context, block)?;
        let is_inlined = match definition.get_text("ctematerialized") {
            DEFAULT_MATERIALIZATION => definition.get_text("cterefcount") == "1",
            materialization => materialization == NO_MATERIALIZATION,
        };
        if !is_inlined {
            let own_scope = Scope::new(query, None, owner.context.clone());
            let conjuncts = &block.conjuncts[conjunct_count..];
            self.expose_subquery(&columns, conjuncts, &own_scope);
            if !self.has_claim_on_rows(conjuncts) {
                self.separate_subquery(start);
            }
        }
        Ok(columns)
    }

    /// Runs `translate` while the recursive WITH query `query` has `columns` in its earlier rows.
    pub fn add_recursion<T>(
        &mut self,
        query: &'t Tree,
        columns: Vec<Value>,
        translate: impl FnOnce(&mut Self) -> T,
    ) -> T {
        self.recursions.push((query, columns));
        let result = translate(self);
        self.recursions.pop();
        result
    }

    fn add_relation(
        &mut self,
        entry: &'t Tree,
        scope: &Rc<Scope<'t>>,
        block: &mut Block,
    ) -> Result<Entry> {
        let resolved = entry.get_number("relid").and_then(|id| self.statement.relations.get(&id));
        let resolved = resolved.ok_or_else(|| self.refuse_form())?;
        if entry.has_field("tablesample") {
            return Err(self.refuse("TABLESAMPLE gives other rows each time", "use a condition"));
        }
        let context = &scope.context;
        let owner_id = context.view_owner_id.or(context.function_owner_id);
        let is_named = !context.is_in_function && !context.is_in_policy;
        let is_read_by_role = self.has_role && owner_id.is_none();
        if is_read_by_role && !resolved.is_readable {
            let message = format!("the query's role has no privilege to read {}", resolved.name);
            return Err(
                self.refuse(message, "name the role of signed-in users, and grant it SELECT")
            );
        }
        if let Some(view) = &resolved.view {
            let view_owner_id = (!resolved.is_invoker).then_some(resolved.owner_id);
            let context = Context { view_owner_id, is_in_text_body: false, ..context.clone() };
            self.text_facts.views.extend(is_named.then_some(resolved));
            let columns = self.add_view(view, &context, block)?;
            return Ok(Entry { columns, relation: None, is_early: resolved.is_barrier });
        }
        let table = self.find_streamed_table(&resolved.name)?;
        let alias = entry.get_field("eref").get_text("aliasname").replace('\\', "");
        let relation = self.relations.len();
        self.relations.push(Relation { table, alias, line: self.line, left_join: None });
        self.used_columns.insert(relation, BTreeSet::new());
        self.text_facts.tables.extend(is_named.then_some((relation, resolved)));
        self.exempt_relations.extend(context.is_in_policy.then_some(relation));
        self.effects.owner_relations.extend((!is_read_by_role).then_some(relation));
        block.relations.push(relation);
        let create_column = |name| match table.find_column(name) {
            Some(column) => Value::from_column(
                ColumnRef { source: relation, column },
                table.columns[column].is_nullable,
            ),
            None => Value::create_unknown(),
        };
        let columns = Vec::from_iter(resolved.column_names.iter().map(|name| create_column(name)));
        let policy_context =
            Context { is_in_policy: true, is_in_text_body: false, ..context.clone() };
        let policy_scope = Scope::new(&Tree::Null, None, policy_context);
        policy_scope.entries.borrow_mut().insert(
            1,
            Entry { columns: columns.clone(), relation: Some(relation), is_early: false },
        );
        if is_read_by_role && table.has_row_security {
            self.add_policies(relation, resolved, &policy_scope, block)?;
        }
        // The result depends on what an owner's policies read, but they restrict nothing for the query's role.
        let claim_read_count = self.effects.claim_read_count;
        let owner_policies = owner_id.and_then(|id| resolved.owner_policies.get(&id));
        self.translate_list(owner_policies.into_iter().flatten(), &policy_scope, block, &[])?;
        self.effects.claim_read_count = claim_read_count;
        Ok(Entry { columns, relation: Some(relation), is_early: false })
    }

    /// Like [`Self::add_query`]. A role in the view grants only the view's own tables.
    fn add_view(
        &mut self,
        view: &'t Tree,
        context: &Context,
        block: &mut Block,
    ) -> Result<Vec<Value>> {
        let mut own_block = create_block();
        let columns = self.add_query(view, None, context, &mut own_block)?;
        let is_role = |conjunct: &Expr| {
            !reads_rows(conjunct) && conjunct.contains(|expr| matches!(expr, Expr::Parameter(_)))
        };
        if own_block.conjuncts.iter().any(is_role) {
            self.nest_block(own_block.clone(), block);
            own_block.conjuncts.retain(|conjunct| !is_role(conjunct));
        }
        block.relations.append(&mut own_block.relations);
        block.conjuncts.append(&mut own_block.conjuncts);
        Ok(columns)
    }

    /// Unlike a node's own views, the change stream needs no primary key for it.
    pub fn find_streamed_table(
        &self,
        name: &muster_plan::QualifiedName,
    ) -> Result<&'a TableSchema> {
        let refuse = |kind: &str| {
            self.refuse(
                format!("{name} is {kind}, whose changes no node can follow"),
                "read the application's tables",
            )
        };
        let table = self.schema.tables.iter().find(|table| table.name == *name);
        let table = table.ok_or_else(|| refuse("a system table or a sequence"))?;
        match table.kind {
            TableKind::Table => Ok(table),
            TableKind::View => Err(refuse("a materialized view")),
            _ => check_table_is_streamed(table, self.line).map(|()| table),
        }
    }

    /// Any permissive policy must hold, and every restrictive one.
    fn add_policies(
        &mut self,
        relation: usize,
        resolved: &'t ResolvedRelation,
        scope: &Rc<Scope<'t>>,
        block: &mut Block,
    ) -> Result<()> {
        if !resolved.has_policies || resolved.permissive_policies.is_empty() {
            let message = format!("no policy of {} applies to the query's role", resolved.name);
            return Err(self.refuse(
                message,
                "name a role that has a policy, and does not own the table or bypass its policies",
            ));
        }
        let outer_count = self.effects.claim_read_count;
        let permissive = resolved
            .permissive_policies
            .iter()
            .map(|policy| self.translate_condition(policy, scope, block, &[]));
        let mut permissive = permissive.collect::<Result<Vec<_>>>()?;
        let condition =
            if permissive.len() == 1 { permissive.remove(0) } else { Expr::Or(permissive) };
        crate::expr_tree::push_conjuncts(condition, &mut block.conjuncts);
        resolved
            .restrictive_policies
            .iter()
            .try_for_each(|policy| self.add_condition(policy, scope, block))?;
        // The claims that this table's policies read do not restrict a table whose policy reads this one.
        if std::mem::replace(&mut self.effects.claim_read_count, outer_count) > outer_count {
            self.exempt_relations.insert(relation);
        }
        Ok(())
    }

    pub fn read_variable(
        &mut self,
        variable: &'t Tree,
        scope: &Rc<Scope<'t>>,
        block: &mut Block,
    ) -> Result<Value> {
        let owner = variable
            .get_number("varlevelsup")
            .and_then(|level_count| scope.find_ancestor(level_count));
        let (Some(owner), Some(index), Some(number)) = (
            owner,
            variable.get_number::<usize>("varno"),
            variable.get_number::<isize>("varattno"),
        ) else {
            return Err(self.refuse_form());
        };
        if number < 0 {
            return Err(
                self.refuse("a system column changes without a change to a row", "leave it out")
            );
        }
        let column_index = (number as usize).checked_sub(1);
        self.effects.has_whole_row |= column_index.is_none();
        let entry = owner.find_range_entry(index).unwrap_or(&Tree::Null);
        let definitions = match entry.get_text("rtekind") {
            JOIN_ENTRY => Some(entry.get_field("joinaliasvars")),
            GROUP_ENTRY => Some(entry.get_field("groupexprs")),
            _ => None,
        };
        if let Some(definitions) = definitions {
            let definition =
                column_index.map_or(Some(definitions), |index| definitions.get_items().get(index));
            return self.translate_value(
                definition.ok_or_else(|| self.refuse_form())?,
                &owner,
                block,
            );
        }
        let entries = owner.entries.borrow();
        let Entry { columns, relation, is_early } =
            entries.get(&index).ok_or_else(|| self.refuse_form())?;
        let value = match column_index {
            // SEARCH and CYCLE add columns to a WITH query.
            Some(index) => columns.get(index).cloned().unwrap_or_else(|| Value::combine(columns)),
            None => Value { fields: columns.clone(), ..Value::combine(columns) },
        };
        self.guards.read_relations.extend(&value.sources);
        // With grouping sets, PostgreSQL computes each column of a subquery in its scan.
        if *is_early || owner.query.has_field("groupingSets") {
            self.expose_early_column(&value, scope);
        } else {
            self.expose_marked_failures(&value, scope);
        }
        if let Some(used) = relation.and_then(|relation| self.used_columns.get_mut(&relation)) {
            let columns = value.fields.iter().chain([&value]).filter_map(Value::find_column);
            used.extend(columns.map(|column| column.column));
        }
        Ok(value)
    }

    /// The index of the parameter for the claim `name`, which the statement reads from the token's payload.
    pub fn add_claim(&mut self, name: &str, value_type: Type) -> Result<usize> {
        if muster_plan::ISSUANCE_CLAIMS.contains(&name) {
            let message =
                format!("the claim {name} changes with each token, so devices do not keep it");
            return Err(self.refuse(message, "have the issuer add the value under another name"));
        }
        self.effects.claim_read_count += 1;
        let claim = muster_plan::Parameter {
            name: name.into(),
            value_type,
            is_claim: true,
            has_literal_dots: name.contains('.'),
            device_value: None,
        };
        Ok(self.parameters.iter().position(|known| *known == claim).unwrap_or_else(|| {
            self.parameters.push(claim);
            self.parameters.len() - 1
        }))
    }
}
