//! The limits that a node enforces and that a device checks before it stores a request.

use muster_plan::Value;

/// The most bytes of one mutation's encoded parameters.
pub const MUTATION_SIZE_MAX: usize = 1 << 20;
/// The most bytes of one query's encoded arguments.
pub const QUERY_ARGUMENTS_SIZE_MAX: usize = 64 << 10;
/// The most distinct queries that are subscribed at once.
pub const QUERY_COUNT_MAX: usize = 1000;

/// Only an array of numerics with thousands of decimal places each grows beyond this limit.
pub fn check_decoded_size(values: &[Value], encoded_size_max: usize) -> Result<(), String> {
    let size_max = 64 * encoded_size_max;
    match values.iter().map(Value::estimate_size).sum::<usize>() {
        size if size > size_max => {
            Err(format!("the arguments take {size} bytes when decoded, more than {size_max}"))
        }
        _ => Ok(()),
    }
}
