//! One shard's history with the indexes that every check reads.

use std::collections::HashMap;
use std::path::Path;
use std::sync::{Arc, Mutex};

use crate::application::{Application, Query};
use crate::error::{CheckError, Result};
use crate::history::{History, State};
use crate::interface::{CheckInput, KeyMoveInput, ShardInput};
use crate::log::JsonObject;
use crate::streams::Streams;

/// The states at which some rows changed, ascending.
type ChangeStates = Arc<Vec<State>>;

pub(crate) struct Shard {
    pub input: ShardInput,
    pub history: History,
    pub application: Application,
    pub streams: Streams,
    /// The rows that differ between the first state and the last.
    pub changed_row_count: usize,
    changes_by_table: Vec<ChangeStates>,
    /// For each filtered column that holds only integers, by value.
    changes_by_value: HashMap<(usize, usize), HashMap<i64, ChangeStates>>,
    views: Mutex<HashMap<String, Arc<View>>>,
}

/// A query with its parameters and claims. Devices that subscribe to the same one share it.
pub(crate) struct View {
    pub id: usize,
    pub query: Arc<Query>,
    pub parameters: JsonObject,
    /// The view whose membership a derived one reads.
    pub parent: Option<Arc<View>>,
    /// For each source.
    changes: Vec<ChangeStates>,
}

impl View {
    /// The last state up to `state` whose transaction changed a row that the view may read. States
    /// with the same version give the same result.
    pub fn get_version(&self, state: State) -> State {
        let versions = self.changes.iter().filter_map(|states| {
            states[..states.partition_point(|&other| other <= state)].last().copied()
        });
        versions.max().unwrap_or(0)
    }

    /// The states after `from` and up to `to` that changed a row of the source at `index`.
    pub fn list_changes(&self, index: usize, from: State, to: State) -> &[State] {
        select_states(&self.changes[index], from, to)
    }

    pub fn get_limit(&self) -> Option<usize> {
        let limit = self.query.limit.as_ref()?;
        match limit.strip_prefix(':') {
            Some(name) => Some(self.parameters.get(name)?.as_u64()? as usize),
            None => limit.parse().ok(),
        }
    }
}

impl std::fmt::Display for View {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(
            formatter,
            "{} {}",
            self.query.name,
            serde_json::Value::from(self.parameters.clone())
        )
    }
}

/// The values of a definition's `:name` parameters.
pub(crate) fn merge_parameters(mut arguments: JsonObject, claims: &JsonObject) -> JsonObject {
    arguments.extend(claims.iter().map(|(name, value)| (format!("auth_{name}"), value.clone())));
    arguments
}

/// Those of the ascending `states` that are after `from` and up to `to`.
fn select_states(states: &[State], from: State, to: State) -> &[State] {
    let [start, end] = [from, to].map(|state| states.partition_point(|&other| other <= state));
    &states[start..end.max(start)]
}

fn add_state(states: &mut ChangeStates, state: State) {
    if states.last() != Some(&state) {
        Arc::make_mut(states).push(state);
    }
}

impl Shard {
    pub fn load(app_directory: &Path, input: &ShardInput) -> Result<Self> {
        Self::create(app_directory, input, History::load(&input.history_path)?)
    }

    /// The shard that the devices of a moved key see: first its source, and then its target.
    pub fn load_moved_key(input: &CheckInput, key_move: &KeyMoveInput) -> Result<Self> {
        let get_shard = |index: u32| {
            (input.shards.get(index as usize).and_then(Option::as_ref))
                .ok_or_else(|| CheckError::Input(format!("the move needs the shard {index}")))
        };
        let (source, target) = (get_shard(key_move.source)?, get_shard(key_move.target)?);
        let history = History::load(&source.history_path)?
            .join_target(History::load(&target.history_path)?, key_move)?;
        let replay_database_url = key_move.replay_database_url.clone();
        let shard_input = ShardInput { replay_database_url, ..target.clone() };
        Self::create(&input.app_directory, &shard_input, history)
    }

    fn create(app_directory: &Path, input: &ShardInput, history: History) -> Result<Self> {
        let application = Application::load(app_directory, &history.tables)?;
        let mut changes_by_table = vec![ChangeStates::default(); history.tables.len()];
        let mut changes_by_value = HashMap::<_, HashMap<i64, ChangeStates>>::new();
        for source in application.queries.values().flat_map(|query| &query.sources) {
            let columns = source.filters.iter().map(|&(column, _)| (source.table, column));
            changes_by_value.extend(columns.map(|column| (column, HashMap::new())));
        }
        for (state, transaction) in (1..).zip(&history.transactions) {
            for change in &transaction.changes {
                add_state(&mut changes_by_table[change.table], state);
                changes_by_value.retain(|&(table, column), index| {
                    let tuples = change.old.iter().chain(&change.new);
                    let mut values = tuples.filter_map(|tuple| tuple.get(column)?.as_ref());
                    table != change.table
                        || !history.tables[table].columns[column].is_generated
                            && values.all(|value| {
                                let states = value.parse().map(|n| index.entry(n).or_default());
                                states.map(|states| add_state(states, state)).is_ok()
                            })
                });
            }
        }
        let differences = history.merge_changes(history.get_changes(0..history.transactions.len()));
        let changed_row_count = differences.values().map(Vec::len).sum();
        Ok(Self {
            changed_row_count,
            input: input.clone(),
            streams: Streams::load(&history)?,
            history,
            application,
            changes_by_table,
            changes_by_value,
            views: Mutex::default(),
        })
    }

    pub fn get_final_state(&self) -> State {
        self.history.transactions.len()
    }

    /// The states after `from` and up to `to` that changed a row of `table`.
    pub fn list_changes(&self, table: usize, from: State, to: State) -> &[State] {
        select_states(&self.changes_by_table[table], from, to)
    }

    pub fn get_view(&self, query_name: &str, mut parameters: JsonObject) -> Result<Arc<View>> {
        let query = (self.application.queries.get(query_name))
            .ok_or_else(|| CheckError::Input(format!("queries.sql has no query {query_name}")))?;
        parameters.retain(|name, _| !name.starts_with("auth_") || query.sql.contains(name));
        let get_parent = |parent: &Arc<Query>| {
            let mut parameters = parameters.clone();
            parameters.retain(|name, _| parent.sql.contains(&format!(":{name}")));
            let view = self.get_view(&parent.name, parameters)?;
            Ok::<_, CheckError>(view.parent.clone().unwrap_or(view))
        };
        let parent = query.parent.as_ref().map(get_parent).transpose()?;
        let key = format!("{query_name} {parameters:?}");
        let mut views = self.views.lock().expect("no holder of the lock panics");
        let id = views.len();
        let view = views.entry(key).or_insert_with(|| {
            let changes = query.sources.iter().map(|source| {
                let filtered = source.filters.iter().filter_map(|(column, name)| {
                    let index = self.changes_by_value.get(&(source.table, *column))?;
                    Some(index.get(&parameters.get(name)?.as_i64()?).cloned().unwrap_or_default())
                });
                (filtered.min_by_key(|states| states.len()))
                    .unwrap_or_else(|| self.changes_by_table[source.table].clone())
            });
            let changes = changes.collect();
            Arc::new(View { id, query: query.clone(), parameters, parent, changes })
        });
        Ok(view.clone())
    }
}
