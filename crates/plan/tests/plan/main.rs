//! Tests of values and the evaluator. `MUSTER_TEST_SEED` selects other random inputs.

mod arguments;
mod database;
mod encoding;
mod expressions;
mod forms;
mod literals;
mod ordering;
mod predictions;
mod unknown;
