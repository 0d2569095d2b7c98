//! Reading large sets: pages, rows by key, and damage.

use std::sync::Arc;
use std::time::Duration;

use muster_plan::{Type, Value, encode_equality_key, encode_row};

use super::Queries;
use crate::query::{Query, create_query_key};
use crate::sets::{SetError, ShownSet, has_equal_key};
use crate::store::ConfirmedStore;
use crate::write_log::WriteLog;
use crate::{Error, JsonObject, PAGE_ROW_COUNT_MAX, QueryId, Response, Row, RowPage};

impl Queries {
    pub fn recover_set(&mut self, log: &mut WriteLog, id: Option<QueryId>, error: SetError) {
        let error = match error {
            SetError::Store(error) => Err(error),
            SetError::Mismatch => self.store.finish_batch().map(|()| {
                id.into_iter().for_each(|id| self.restart_subscription(id));
            }),
            SetError::DamagedPage(page_id) => {
                let removed = self.store.remove_page(page_id);
                removed.and_then(|()| self.store.finish_batch()).map(|()| {
                    self.close_link();
                    self.reload_sets(log);
                })
            }
        };
        if error == Err(Error::StoreFull) && self.store.abort_batch().is_ok() {
            self.pause_sets(log);
        } else if let Err(error) = error {
            let error = self.classify_read_failure(error);
            self.fail_link(error.to_string(), Duration::from_secs(1));
            let _ = self.store.abort_batch();
            self.recover_confirmed_store(&error);
            self.reload_sets(log);
            // Otherwise the same task would fail in a loop.
            self.has_set_work = false;
        }
    }

    /// Makes the sets in memory equal to the store again. One that is no longer whole is `loading`.
    pub(super) fn reload_sets(&mut self, log: &mut WriteLog) {
        let has_set =
            |query: &Query| query.working_set.is_some() || query.get_shown_set().is_some();
        let ids: Vec<_> =
            self.by_id.iter().filter(|(_, query)| has_set(query)).map(|(&id, _)| id).collect();
        for id in ids {
            self.reload_membership(log, id);
        }
        self.reset_evidence();
    }

    pub fn read_page(
        &mut self,
        log: &mut WriteLog,
        name: &str,
        arguments: &JsonObject,
        offset: u64,
        limit: u64,
    ) -> Result<Response, Error> {
        if limit > PAGE_ROW_COUNT_MAX {
            return Err(Error::LimitExceeded(format!(
                "limit {limit} is above {PAGE_ROW_COUNT_MAX}"
            )));
        }
        let select = |rows: &[Arc<Row>]| {
            rows.iter()
                .skip(offset.try_into().unwrap_or(usize::MAX))
                .take(limit as usize)
                .cloned()
                .collect()
        };
        let id = self.find_subscribed_query(name, arguments)?;
        self.read_rows(log, id, |set, store| set.read_rows(store, offset, limit), select)
    }

    pub fn read_row(
        &mut self,
        log: &mut WriteLog,
        name: &str,
        arguments: &JsonObject,
        key: &[serde_json::Value],
    ) -> Result<Response, Error> {
        let id = self.find_subscribed_query(name, arguments)?;
        let version = self.get_shown_version(&self.by_id[&id]);
        if version.get_shown_composed().is_some() {
            return Err(Error::from_arguments(
                &name.into(),
                "a composed query's rows have no primary key",
            ));
        }
        let Some(binding) = version.get_shown_binding() else {
            return Err(Error::NoCatalog);
        };
        let plan = &binding.plan;
        let origin_fields = match plan.reexecution.as_ref().map(|item| &item.origins[..]) {
            None => None,
            Some([origin]) => {
                Some(Vec::from_iter(origin.table.key.iter().map(|&key| origin.result_columns[key])))
            }
            Some(_) => {
                let reason =
                    "this re-executed query does not select the primary key of exactly one table";
                return Err(Error::from_arguments(&plan.name, reason));
            }
        };
        let key_fields = origin_fields.as_ref().unwrap_or(&plan.key_fields);
        if key.len() != key_fields.len() {
            let reason = format!("the key has {} values, expected {}", key.len(), key_fields.len());
            return Err(Error::from_arguments(&plan.name, reason));
        }
        let values = key_fields.iter().zip(key).map(|(&field, json)| {
            let value_type = &plan.fields[field].value_type;
            Value::from_json(value_type, json).map(|value| match (value_type, &value) {
                (&Type::Char(length @ 1..), Value::Text(text)) => {
                    let width = length as usize;
                    Value::Text(format!("{:width$}", text.trim_end_matches(' ')).into())
                }
                _ => value,
            })
        });
        let values = values
            .collect::<Result<Vec<_>, _>>()
            .map_err(|error| Error::from_arguments(&plan.name, error))?;
        let key = encode_row(&values);
        let encode_value = |value: &Value| {
            let mut bytes = Vec::new();
            encode_equality_key(value, &mut bytes);
            bytes
        };
        let is_match = |row: &&Arc<Row>| match &origin_fields {
            Some(indexes) => {
                let fields = row.read_values();
                indexes
                    .iter()
                    .map(|&index| encode_value(&fields[index]))
                    .eq(values.iter().map(encode_value))
            }
            None => has_equal_key(row, &key),
        };
        let select = |rows: &[Arc<Row>]| rows.iter().filter(is_match).cloned().collect();
        self.read_rows(log, id, |set, store| set.read_row(store, &key).map(Vec::from_iter), select)
    }

    pub fn find_subscribed_query(
        &self,
        name: &str,
        arguments: &JsonObject,
    ) -> Result<QueryId, Error> {
        let id = self.ids_by_alias.get(&create_query_key(name, arguments)).copied();
        id.filter(|id| self.by_id[id].subscriber_count > 0)
            .ok_or_else(|| Error::NotSubscribed(name.into()))
    }

    /// Uses `read_set` for a large set, and `select` on the result's rows otherwise.
    fn read_rows(
        &mut self,
        log: &mut WriteLog,
        id: QueryId,
        read_set: impl FnOnce(&ShownSet, &ConfirmedStore) -> Result<Vec<Arc<Row>>, SetError>,
        select: impl FnOnce(&[Arc<Row>]) -> Vec<Arc<Row>>,
    ) -> Result<Response, Error> {
        let result = self.create_result(id);
        let set = self.find_result_set(self.get_shown_version(&self.by_id[&id]));
        let rows = match set.map(|set| read_set(set, &self.store)) {
            None => select(&result.rows),
            Some(Ok(rows)) => rows,
            Some(Err(error)) => {
                let reported = match &error {
                    SetError::Store(error) => error.clone(),
                    _ => Error::from_corruption("a page is damaged, and will be downloaded again"),
                };
                self.recover_set(log, Some(id), error);
                return Err(reported);
            }
        };
        Ok(Response::Rows(RowPage { result, rows }))
    }
}
