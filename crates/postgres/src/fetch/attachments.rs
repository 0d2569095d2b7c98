//! Whether a query returns the hash of an attachment.

use std::sync::Arc;

use muster_plan::{AttachmentHash, QueryPlan, Value};
use muster_stream::{FetchError, FetchLimits, FetchRequest, Owner, SchedulingClass, SliceRequest};

use super::{Fetcher, finish_statement, flatten_result, run_request};
use crate::audit::create_search_sql;
use crate::pool::DatabaseSession;
use crate::scheduler::{Lease, Request};

/// A search for `hash` in some fields of a query's membership.
pub struct AttachmentSearch {
    pub plan: Arc<QueryPlan>,
    pub parameters: Arc<[Value]>,
    pub fields: Vec<usize>,
    pub hash: AttachmentHash,
}

impl Fetcher {
    pub async fn find_attachment(
        &self,
        search: &AttachmentSearch,
        scheduling_class: SchedulingClass,
        owner: &Owner,
    ) -> Result<bool, FetchError> {
        let AttachmentSearch { plan, parameters, fields, hash } = search;
        let sql = create_search_sql(plan, parameters, fields, &hash.to_string());
        // A fetch of no rows fails unless the plan still fits the source's table and its policies.
        let checks = Vec::from_iter((0..plan.sources.len()).map(|source| FetchRequest {
            id: 0,
            plan: plan.clone(),
            source,
            lookup_columns: Vec::new(),
            order: Vec::new(),
            row_limit: Some(0),
            limits: FetchLimits::default(),
            slices: vec![SliceRequest {
                parameters: parameters.clone(),
                lookup_values: Vec::new(),
            }],
        }));
        let adaptations = self.adaptations.borrow().clone();
        let operation = async move |session: &mut DatabaseSession, lease: &Lease| {
            let result = async {
                let statement = session.prepare_uncached(&sql).await?;
                Ok(session.get_client().query_opt(&statement, &[]).await?.is_some())
            };
            let result = result.await;
            let result = finish_statement(session, result)?;
            for check in checks.iter().filter(|_| matches!(result, Ok(true))) {
                if let Err(error) = run_request(session, check, &adaptations, lease).await? {
                    return Ok(Err(error));
                }
            }
            Ok(result)
        };
        let request = Request { owner: Some(owner), ..Request::new(scheduling_class) };
        flatten_result(self.pool.run_statement(request, operation).await)
    }
}
