//! A query plan with its parameters.

use std::sync::Arc;

use bytes::Bytes;
use muster_plan::{
    DeviceClock, Name, Output, QueryPlan, Type, Value, bind_parameters, encode_row, find_limit,
    parse_arguments,
};

use crate::{Error, JsonObject, QUERY_ARGUMENTS_SIZE_MAX};

/// A plan with a value for every parameter, claims included.
#[derive(Clone)]
pub(crate) struct Binding {
    pub plan: Arc<QueryPlan>,
    pub parameters: Arc<[Value]>,
    pub columns: Arc<[(Name, Type)]>,
}

impl Binding {
    pub fn new(plan: Arc<QueryPlan>, parameters: Vec<Value>) -> Self {
        Self { columns: plan.get_output_columns().into(), plan, parameters: parameters.into() }
    }

    pub fn from_arguments(
        plan: &Arc<QueryPlan>,
        arguments: &JsonObject,
        claims: &JsonObject,
        clock: DeviceClock,
    ) -> Result<Self, Error> {
        let parameters = parse_arguments(&plan.parameters, arguments)
            .and_then(|values| bind_parameters(&plan.parameters, values, claims))
            .map_err(|error| Error::from_arguments(&plan.name, error))?;
        let binding = Self::new(plan.clone(), parameters).with_clock(clock)?;
        match binding.encode_arguments().len() {
            size if size > QUERY_ARGUMENTS_SIZE_MAX => Err(Error::LimitExceeded(format!(
                "the arguments of {} have {size} bytes, more than {QUERY_ARGUMENTS_SIZE_MAX}",
                plan.name
            ))),
            _ => Ok(binding),
        }
    }

    /// Computes the values that the device supplies to a derived query, and applies its LIMIT.
    pub fn with_clock(mut self, clock: DeviceClock) -> Result<Self, Error> {
        if self.plan.parameters.iter().all(|parameter| parameter.device_value.is_none()) {
            return Ok(self);
        }
        let values = clock.bind_parameters(&self.plan.parameters, &self.parameters);
        self.parameters =
            values.map_err(|error| Error::from_arguments(&self.plan.name, error))?.into();
        if let Some(row_count) = find_limit(&self.plan.parameters, &self.parameters) {
            let plan = Arc::make_mut(&mut self.plan);
            match &mut plan.output {
                Output::Rows { .. } => plan.limit = Some(row_count),
                Output::Groups { limit, .. } => *limit = Some(row_count),
            }
        }
        Ok(self)
    }

    /// The parameters that are not claims.
    pub fn encode_arguments(&self) -> Bytes {
        let values = self.plan.parameters.iter().zip(&*self.parameters);
        let arguments = values.filter(|(parameter, _)| !parameter.is_claim);
        encode_row(&arguments.map(|(_, value)| value.clone()).collect::<Vec<_>>()).into()
    }
}

impl PartialEq for Binding {
    fn eq(&self, other: &Self) -> bool {
        self.plan.id == other.plan.id && self.parameters == other.parameters
    }
}
