//! Tests of values and the evaluator. `MUSTER_TEST_SEED` selects other random inputs.

mod arguments;
mod array_search;
mod database;
mod encoding;
mod expressions;
mod forms;
mod literals;
mod ordering;
mod predictions;
mod unknown;
