//! A derived query shows the matching rows of its parent's result.

use std::sync::Arc;

use muster_device::{QueryResult, Row};
use muster_plan::Value;

use super::ensure;
use crate::catalog::{DERIVED_CONDITION, WIDE_QUERY};
use crate::world::{Step, World};
use crate::{Branch, Promise};

/// Leaves out the padding, and the rows on which the condition is unknown.
fn list_known_rows(result: &QueryResult) -> Vec<&[Value]> {
    let rows = result.rows.iter().map(|row: &Arc<Row>| &row.get_values()[..3]);
    rows.filter(|values| values[DERIVED_CONDITION.0] != Value::Unknown).collect()
}

impl World {
    pub(super) fn check_derived_result(&mut self, device: usize) -> Step {
        let observed = &self.devices[device].observed;
        let parent = observed.shown.get(WIDE_QUERY).filter(|shown| shown.is_live);
        let (Some(parent), Some(derived)) = (parent, &observed.derived_result) else {
            return Ok(());
        };
        let (column, site_id) = DERIVED_CONDITION;
        let mut expected = list_known_rows(&parent.result);
        expected.retain(|values| values[column] == Value::Int(site_id));
        self.coverage.record_if(
            parent.result.large_set.is_some() && !expected.is_empty(),
            Branch::DerivedFromSet,
        );
        let actual = list_known_rows(derived);
        ensure(derived.status == parent.result.status && actual == expected, Promise::P2, || {
            format!(
                "device {device} derives {:?} {actual:?}, expected {:?} {expected:?}",
                derived.status, parent.result.status
            )
        })
    }
}
