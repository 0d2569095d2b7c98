//! The retirements that a node remembers through a restore of the database.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use muster_plan::{Catalog, DefinitionId};
use muster_postgres::{Client, Decision, DefinitionStates};

use super::files::{read_json_file, write_json_file};
use crate::ServerError;
use crate::definitions::{Definitions, format_definition_id};

pub(super) struct Retirements {
    path: PathBuf,
    /// For each retired definition, the Unix microseconds of the last deployment under which it was.
    deployment_times: BTreeMap<DefinitionId, i64>,
    is_unsaved: bool,
}

fn list_ids(catalog: &Catalog) -> impl Iterator<Item = DefinitionId> {
    catalog.queries.iter().map(|plan| plan.id).chain(catalog.mutations.iter().map(|plan| plan.id))
}

impl Retirements {
    pub fn read_file(path: PathBuf) -> Result<Self, ServerError> {
        let entries: Vec<_> = read_json_file(&path)
            .map_err(|source| ServerError::RevocationFile { path: path.clone(), source })?;
        Ok(Self { path, deployment_times: BTreeMap::from_iter(entries), is_unsaved: false })
    }

    /// Retires in `states` what a restore has reinstated, unless the newest catalog has it or a later
    /// deployment has kept it. `definitions` are those of `catalogs`, which is oldest first.
    pub async fn apply_to_states(
        &mut self,
        client: &Client,
        catalogs: &[Arc<Catalog>],
        definitions: &Definitions,
        states: &mut DefinitionStates,
    ) -> Result<(), ServerError> {
        let sql =
            "SELECT encode(id, 'hex'), muster.get_microseconds(deployed_at) FROM muster.catalogs";
        let rows = client.query(sql, &[]).await?;
        let times =
            BTreeMap::<String, i64>::from_iter(rows.iter().map(|row| (row.get(0), row.get(1))));
        let last_time = times.values().copied().max().unwrap_or_default();
        let previous = self.deployment_times.clone();
        for catalog in catalogs {
            let Some(&time) = times.get(&format_definition_id(catalog.id)) else { continue };
            for id in list_ids(catalog) {
                let is_kept = states.decisions.get(&id) == Some(&Decision::Keep);
                let served_at = if is_kept { last_time } else { time };
                if definitions.is_retired(id) || states.is_retired(id) {
                    self.deployment_times.insert(id, last_time);
                } else if time == last_time || previous.get(&id) < Some(&served_at) {
                    self.deployment_times.remove(&id);
                }
            }
        }
        let ids = catalogs.iter().flat_map(|catalog| list_ids(catalog));
        let retired = ids.filter(|id| self.deployment_times.contains_key(id));
        states.decisions.extend(retired.map(|id| (id, Decision::Retire)));
        self.is_unsaved |= previous != self.deployment_times;
        self.save_file().await;
        Ok(())
    }

    /// A failure, as on a full disk, does not stop the node. The next call tries again.
    pub async fn save_file(&mut self) {
        if !self.is_unsaved {
            return;
        }
        let path = self.path.clone();
        let entries = Vec::from_iter(self.deployment_times.clone());
        let result = tokio::task::spawn_blocking(move || write_json_file(&path, &entries)).await;
        match result.unwrap_or_else(|error| Err(error.into())) {
            Ok(()) => self.is_unsaved = false,
            Err(error) => tracing::warn!(%error, path = ?self.path, "cannot save the retirements"),
        }
    }
}
