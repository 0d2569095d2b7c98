//! What one view has learned from PostgreSQL, for a plan that the node cannot evaluate exactly.
//!
//! An entry that needs a result or a rank which the view lacks stays outdated, and the view is not
//! ready until PostgreSQL has answered. A change to other columns finds its answers here.

use std::cell::RefCell;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use muster_plan::{
    Collation, ColumnRef, EvaluationError, Expr, Operation, QueryPlan, RowScope, Scope, SortKey,
    Value, append_ranks, encode_sort_key_with,
};

use crate::dictionary::Dictionary;
use crate::error::ViewError;

/// The parts of one plan that PostgreSQL evaluates.
pub(crate) struct DelegatedParts {
    /// Each delegated expression, with its operation and its operands.
    operations: Vec<(Expr, Arc<Operation>, Vec<Expr>)>,
    collations: Vec<Collation>,
    /// The expressions of an entry's fields whose texts have ranks, by index into `collations`.
    ranked_values: Vec<(Expr, usize)>,
    /// The node alone cannot compare two rows.
    pub has_order: bool,
}

impl DelegatedParts {
    /// `None` if the node evaluates the whole plan.
    pub fn new(plan: &QueryPlan) -> Option<Arc<Self>> {
        let (mut operations, mut collations) = (Vec::new(), Vec::new());
        let ranked_values = plan.list_ranked_values();
        for root in plan
            .iter_expressions()
            .chain(ranked_values.iter().map(|ranked_value| &ranked_value.expr))
        {
            root.visit(&mut |expr| {
                let Some((mut operation, operands)) = expr.split_operation() else { return };
                if let Operation::Evaluate { catches_errors, .. } = &mut operation {
                    let is_handler =
                        |item: &Expr| item.catches_errors() && item.contains(|inner| inner == expr);
                    *catches_errors =
                        plan.fields.iter().any(|field| field.expr.contains(is_handler));
                }
                operations.push((expr.clone(), operation.into(), operands));
            });
        }
        let ranked_values: Vec<_> = (ranked_values.into_iter())
            .map(|value| {
                let index = collations.iter().position(|collation| *collation == value.collation);
                let index = index.unwrap_or(collations.len());
                collations.extend((index == collations.len()).then_some(value.collation));
                (value.expr, index)
            })
            .collect();
        let has_order = (plan.order.iter())
            .any(|key| !key.collation.is_exact() || !plan.fields[key.index].expr.is_exact());
        (!operations.is_empty() || !ranked_values.is_empty())
            .then(|| Arc::new(Self { operations, collations, ranked_values, has_order }))
    }
}

/// One operation on rows of operands, for one view.
pub(crate) struct Question {
    pub operation: Arc<Operation>,
    pub rows: Vec<Vec<Value>>,
    /// Index into the view's results, or for a rank into its dictionaries.
    index: usize,
}

enum Miss {
    Result(usize, Vec<Value>),
    Rank(usize, Arc<str>),
}

pub(crate) struct Delegation {
    parts: Arc<DelegatedParts>,
    /// By operation, then by operands.
    results: Vec<HashMap<Vec<Value>, Value>>,
    result_bytes: usize,
    dictionaries: Vec<Dictionary>,
    /// What the evaluation in progress has not found.
    misses: RefCell<Vec<Miss>>,
    /// What the outdated entries need.
    missing_results: Vec<HashSet<Vec<Value>>>,
    missing_texts: Vec<HashSet<Arc<str>>>,
    question: Option<Arc<Question>>,
    /// The memory of the results and of the dictionaries when the view first became ready.
    initial_bytes: Option<[usize; 2]>,
    /// If the order is delegated, the last root row that the view follows, until it has a sort key.
    pub boundary_row: Option<Vec<Value>>,
}

impl Delegation {
    pub fn new(parts: Arc<DelegatedParts>) -> Self {
        Self {
            results: vec![HashMap::default(); parts.operations.len()],
            result_bytes: 0,
            dictionaries: parts.collations.iter().cloned().map(Dictionary::new).collect(),
            misses: RefCell::default(),
            missing_results: vec![HashSet::default(); parts.operations.len()],
            missing_texts: vec![HashSet::default(); parts.collations.len()],
            question: None,
            initial_bytes: None,
            boundary_row: None,
            parts,
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.measure_parts().iter().sum()
    }

    fn measure_parts(&self) -> [usize; 2] {
        [self.result_bytes, self.dictionaries.iter().map(Dictionary::get_memory_bytes).sum()]
    }

    /// Whether entries cannot be evaluated before PostgreSQL answers.
    pub fn is_waiting(&self) -> bool {
        self.question.is_some() || self.dictionaries.iter().any(Dictionary::is_searching)
    }

    /// The value of a delegated expression, or `Unknown` if PostgreSQL must be asked.
    pub fn evaluate(&self, expr: &Expr, scope: &impl Scope) -> Result<Value, EvaluationError> {
        let index = self.parts.operations.iter().position(|(candidate, ..)| candidate == expr);
        let index = index.ok_or(EvaluationError::Unpredictable)?;
        let operands = self.parts.operations[index].2.iter().map(|item| item.evaluate(scope));
        let operands: Vec<Value> = operands.collect::<Result<_, _>>()?;
        match self.results[index].get(&operands) {
            Some(Value::Unknown) => return Err(EvaluationError::FAILED_OPERATION),
            Some(result) => return Ok(result.clone()),
            None => {}
        }
        if !operands.contains(&Value::Unknown) {
            self.misses.borrow_mut().push(Miss::Result(index, operands));
        }
        Ok(Value::Unknown)
    }

    /// Discards the misses of `evaluate`, whose operands PostgreSQL might never evaluate.
    pub fn run_without_questions<T>(&self, evaluate: impl FnOnce() -> T) -> T {
        let miss_count = self.misses.borrow().len();
        let result = evaluate();
        self.misses.borrow_mut().truncate(miss_count);
        result
    }

    /// Records that a fetch has found the delegated conjuncts of `filter` true for `row`.
    pub fn confirm_filter(&mut self, filter: &[Expr], row: &[Value], parameters: &[Value]) {
        for conjunct in filter {
            // A miss of the conjunct itself is the last one, and names its operands.
            let _ = conjunct.evaluate(&self.create_scope(row, parameters));
            if let Some(Miss::Result(index, operands)) = self.misses.get_mut().pop()
                && self.parts.operations[index].0 == *conjunct
            {
                self.add_result(index, operands, Value::Bool(true));
            }
            self.misses.get_mut().clear();
        }
    }

    fn add_result(&mut self, index: usize, operands: Vec<Value>, result: Value) {
        self.result_bytes +=
            operands.iter().chain([&result]).map(Value::estimate_size).sum::<usize>();
        self.results[index].insert(operands, result);
    }

    /// The value with an entry's ranks, if it needs one. `None` if PostgreSQL must be asked.
    pub fn create_ranks(&mut self, entry: &[Value]) -> Option<Vec<Value>> {
        let mut ranks = Vec::new();
        for (expr, index) in &self.parts.ranked_values {
            // A derived query may never evaluate it on this entry.
            let Ok(value) = expr.evaluate(&self.create_scope(entry, &[])) else { continue };
            let elements = match &value {
                Value::Array(elements) => elements,
                scalar => std::slice::from_ref(scalar),
            };
            let dictionary = &self.dictionaries[*index];
            for element in elements {
                let Value::Text(text) = element else { continue };
                match dictionary.find_rank(text) {
                    Some((_, true)) => {}
                    Some((rank, false)) => ranks.push((&dictionary.collation, text.clone(), rank)),
                    None => self.misses.borrow_mut().push(Miss::Rank(*index, text.clone())),
                }
            }
        }
        let mut values = Vec::new();
        append_ranks(&mut values, ranks.iter().map(|(item, text, rank)| (*item, &**text, *rank)));
        self.finish_evaluation(true).then_some(values)
    }

    /// The sort key of an entry for which [`Self::create_ranks`] has succeeded.
    pub fn encode_sort_key(
        &self,
        order: &[SortKey],
        entry: &[Value],
        output: &mut Vec<u8>,
    ) -> Result<(), EvaluationError> {
        encode_sort_key_with(order, entry, output, &|collation, text, output| {
            let dictionary =
                self.dictionaries.iter().find(|dictionary| dictionary.collation == *collation);
            match dictionary.and_then(|dictionary| dictionary.find_rank(text)) {
                Some((rank, _)) => output.extend_from_slice(rank.as_bytes()),
                None => collation.write_sort_key(text, output),
            }
        })
    }

    fn create_scope<'a>(&'a self, row: &'a [Value], parameters: &'a [Value]) -> impl Scope {
        DelegatingScope { row: RowScope { row, parameters }, delegation: self }
    }

    /// Ends one evaluation. Returns false if it is void, because it `is_needed` and had a miss.
    pub fn finish_evaluation(&mut self, is_needed: bool) -> bool {
        let misses = self.misses.get_mut();
        let is_complete = !is_needed || misses.is_empty();
        for miss in misses.drain(..).filter(|_| is_needed) {
            match miss {
                Miss::Result(index, operands) => self.missing_results[index].insert(operands),
                Miss::Rank(index, text) => self.missing_texts[index].insert(text),
            };
        }
        is_complete
    }

    /// The sort key of `boundary_row`, which it then forgets; `None` if PostgreSQL must be asked.
    pub fn take_boundary(
        &mut self,
        plan: &QueryPlan,
        parameters: &[Value],
    ) -> Result<Option<Box<[u8]>>, EvaluationError> {
        let Some(row) = &self.boundary_row else { return Ok(None) };
        let mut fields = vec![Value::Null; plan.fields.len()];
        for key in &plan.order {
            let scope = self.create_scope(row, parameters);
            fields[key.index] = plan.fields[key.index].expr.evaluate(&scope)?;
        }
        if self.create_ranks(&fields).is_none() {
            return Ok(None);
        }
        self.boundary_row = None;
        let mut sort_key = Vec::new();
        self.encode_sort_key(&plan.order, &fields, &mut sort_key)?;
        Ok(Some(sort_key.into()))
    }

    /// The next question, if there is one and no other is unanswered. Results come first, because
    /// they decide which rows are members and which texts they have.
    pub fn poll_question(&mut self) -> Option<Arc<Question>> {
        if self.question.is_some() {
            return None;
        }
        let missing = self.missing_results.iter().position(|operands| !operands.is_empty());
        let question = match missing {
            Some(index) => Question {
                operation: self.parts.operations[index].1.clone(),
                rows: self.missing_results[index].drain().collect(),
                index,
            },
            None => self.create_rank_question()?,
        };
        // The outdated entries are evaluated again after the answer, and then miss the rest again.
        self.missing_results.fill(HashSet::default());
        self.missing_texts.fill(HashSet::default());
        Some(self.question.insert(question.into()).clone())
    }

    fn create_rank_question(&mut self) -> Option<Question> {
        let mut pairs = self.dictionaries.iter_mut().zip(&mut self.missing_texts).enumerate();
        let (index, (dictionary, missing)) = pairs
            .find(|(_, (dictionary, texts))| dictionary.is_searching() || !texts.is_empty())?;
        let texts = match dictionary.is_searching() {
            true => dictionary.continue_search(),
            false => dictionary.start_search(std::mem::take(missing).into_iter()),
        };
        let operation = Operation::Rank(dictionary.collation.clone()).into();
        let rows = texts.into_iter().map(|text| vec![Value::Text(text)]).collect();
        Some(Question { operation, rows, index })
    }

    /// Takes one result per row of `question`, unless the view was cleared after it asked.
    pub fn handle_answer(
        &mut self,
        question: &Arc<Question>,
        results: &[Value],
    ) -> Result<(), ViewError> {
        if self.question.take_if(|item| Arc::ptr_eq(item, question)).is_none() {
            return Ok(());
        }
        if let Operation::Rank(_) = *question.operation {
            let positions = results.iter().map(|result| match result {
                Value::Int(position) => Ok(*position),
                _ => Err(EvaluationError::TypeMismatch),
            });
            let positions: Vec<i64> = positions.collect::<Result<_, _>>()?;
            return self.dictionaries[question.index].finish_round(&positions);
        }
        for (operands, result) in question.rows.iter().zip(results) {
            self.add_result(question.index, operands.clone(), result.clone());
        }
        Ok(())
    }

    /// Call when no entry is outdated. It forgets the results once they have doubled. Returns
    /// whether the dictionaries have, which only a hydration can empty of the texts that have left.
    pub fn collect_garbage(&mut self) -> bool {
        const SLACK_BYTES: usize = 128 << 10;
        let bytes = self.measure_parts();
        let initial = *self.initial_bytes.get_or_insert(bytes);
        let has_doubled = |part: usize| bytes[part] > 2 * initial[part] + SLACK_BYTES;
        if has_doubled(0) {
            self.results.fill(HashMap::default());
            self.result_bytes = 0;
        }
        has_doubled(1)
    }
}

struct DelegatingScope<'a> {
    row: RowScope<'a>,
    delegation: &'a Delegation,
}

impl Scope for DelegatingScope<'_> {
    fn get_column(&self, column: ColumnRef) -> Value {
        self.row.get_column(column)
    }

    fn get_parameter(&self, index: usize) -> Value {
        self.row.get_parameter(index)
    }

    fn has_witness(&self, source: usize) -> Value {
        self.row.has_witness(source)
    }

    fn evaluate_delegated(&self, expr: &Expr) -> Option<Result<Value, EvaluationError>> {
        Some(self.delegation.evaluate(expr, self))
    }
}
