//! Remembers the latest rejections, so that a restore of both the database and a device undoes none.

use std::collections::VecDeque;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use foldhash::HashSet;
use muster_plan::{Value, encode_row};
use muster_postgres::{Mutation, PushRequest};
use muster_stream::{Change, Transaction};
use tokio::sync::Notify;

use crate::Config;
use crate::node::Node;
use crate::session::lock;

const REJECTION_COUNT_MAX: usize = 100_000;
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// The hash of the primary key of a row of `muster.rejections`.
type KeyHash = [u8; 16];

pub(crate) struct EarlierRejections {
    /// The file is a sequence of hashes, oldest first.
    path: Option<PathBuf>,
    state: Mutex<State>,
    has_input: Notify,
}

#[derive(Default)]
struct State {
    hashes: HashSet<KeyHash>,
    /// `hashes`, oldest first.
    queue: VecDeque<KeyHash>,
    unsaved_count: usize,
}

impl State {
    fn add_hash(&mut self, hash: KeyHash) {
        if self.hashes.insert(hash) {
            self.queue.push_back(hash);
            self.unsaved_count += 1;
        }
        if self.queue.len() > REJECTION_COUNT_MAX
            && let Some(oldest) = self.queue.pop_front()
        {
            self.hashes.remove(&oldest);
        }
    }
}

fn hash_key(key: &[Value]) -> KeyHash {
    let hash = blake3::hash(&encode_row(key));
    std::array::from_fn(|index| hash.as_bytes()[index])
}

impl EarlierRejections {
    /// A damaged hash matches no write, and a file that cannot be read counts as empty.
    pub fn read_file(config: &Config) -> Self {
        let path = config.data_directory.as_ref().map(|own| own.join("rejections"));
        let bytes = path.as_ref().and_then(|own| std::fs::read(own).ok()).unwrap_or_default();
        let mut state = State::default();
        bytes.as_chunks().0.iter().for_each(|&hash| state.add_hash(hash));
        Self { path, state: state.into(), has_input: Notify::new() }
    }

    pub fn add_transaction(&self, transaction: &Transaction) {
        for change in &transaction.changes {
            if let Change::Row { relation, old: None, new: Some(row) } = change
                && (&*relation.name.schema, &*relation.name.name) == ("muster", "rejections")
                && let Some(key) = row.get(..4)
            {
                lock(&self.state).add_hash(hash_key(key));
                self.has_input.notify_one();
            }
        }
    }

    /// The database ignores the new rejection of a mutation whose verdict it still has.
    pub fn repeat_rejections(&self, request: &mut PushRequest) {
        let PushRequest { subject, device_id, stream_id, .. } = request;
        for (mutation, sequence) in request.mutations.iter_mut().zip(request.first_sequence..) {
            let hash = hash_key(&[
                Value::Text((&**subject).into()),
                Value::Uuid(device_id.0),
                Value::Uuid(stream_id.0),
                Value::Int(sequence.cast_signed()),
            ]);
            if let Mutation::Run { plan, parameters } = mutation
                && lock(&self.state).hashes.contains(&hash)
            {
                *mutation = Mutation::Reject {
                    code: "superseded".to_owned(),
                    reason: "this write was rejected before a restore of the database".to_owned(),
                    call: Some((plan.clone(), std::mem::take(parameters))),
                };
            }
        }
    }
}

fn write_hashes(path: &Path, hashes: &[KeyHash], is_appended: bool) -> std::io::Result<()> {
    if !is_appended {
        return crate::registry::replace_file(path, hashes.as_flattened());
    }
    let mut file = std::fs::File::options().append(true).open(path)?;
    file.write_all(hashes.as_flattened())?;
    file.sync_data()
}

pub(crate) async fn save_rejections(node: Arc<Node>) {
    let EarlierRejections { path: Some(path), state, has_input } = &node.earlier_rejections else {
        return;
    };
    // `None` while the file may end within a hash.
    let mut saved_count = None;
    loop {
        has_input.notified().await;
        let kept_count = saved_count.take().filter(|&count| count < 2 * REJECTION_COUNT_MAX);
        let hashes = {
            let mut state = lock(state);
            let unsaved_count = std::mem::take(&mut state.unsaved_count);
            let start = kept_count.map_or(0, |_| state.queue.len().saturating_sub(unsaved_count));
            Vec::from_iter(state.queue.range(start..).copied())
        };
        let (own_path, count) = (path.clone(), kept_count.unwrap_or(0) + hashes.len());
        let write = move || write_hashes(&own_path, &hashes, kept_count.is_some());
        match tokio::task::spawn_blocking(write).await.unwrap_or_else(|error| Err(error.into())) {
            Ok(()) => saved_count = Some(count),
            Err(error) => {
                tracing::warn!(%error, ?path, "cannot save the rejections");
                tokio::time::sleep(RETRY_INTERVAL).await;
                has_input.notify_one();
            }
        }
    }
}
