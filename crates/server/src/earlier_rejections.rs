//! Remembers every rejection, so that a restore of both the database and a device undoes none.

use std::io::{Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use foldhash::HashSet;
use muster_plan::{Value, encode_row};
use muster_postgres::{Mutation, PushRequest};
use muster_protocol::{ErrorCode, WireError};
use muster_stream::{Change, Transaction};
use tokio::sync::Notify;

use crate::connections::session::lock;
use crate::error::create_error;
use crate::node::Node;

const RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// The hash of the primary key of a row of `muster.rejections`.
type KeyHash = [u8; 16];

pub(crate) struct EarlierRejections {
    /// The file is a sequence of hashes.
    path: PathBuf,
    state: Mutex<State>,
    has_input: Notify,
}

#[derive(Default)]
struct State {
    /// A hash leaves only after the file has it.
    unsaved: Vec<KeyHash>,
    /// Those of the file and `unsaved`. They are read at the first push after a restore.
    hashes: Option<HashSet<KeyHash>>,
}

fn hash_key(key: &[Value]) -> KeyHash {
    let hash = blake3::hash(&encode_row(key));
    std::array::from_fn(|index| hash.as_bytes()[index])
}

impl EarlierRejections {
    pub fn new(data_directory: &Path) -> Self {
        let path = data_directory.join("rejections");
        Self { path, state: Mutex::default(), has_input: Notify::new() }
    }

    pub fn add_transaction(&self, transaction: &Transaction) {
        for change in &transaction.changes {
            if let Change::Row { relation, old: None, new: Some(row) } = change
                && (&*relation.name.schema, &*relation.name.name) == ("muster", "rejections")
                && let Some(key) = row.get(..4)
            {
                let (mut state, hash) = (lock(&self.state), hash_key(key));
                state.unsaved.push(hash);
                state.hashes.iter_mut().for_each(|hashes| _ = hashes.insert(hash));
                self.has_input.notify_one();
            }
        }
    }

    /// The database ignores the new rejection of a mutation whose verdict it still has.
    pub fn repeat_rejections(&self, request: &mut PushRequest) -> Result<(), WireError> {
        let State { unsaved, hashes } = &mut *lock(&self.state);
        let hashes = match hashes {
            Some(hashes) => hashes,
            None => hashes.insert(read_hashes(&self.path, unsaved).map_err(|error| {
                tracing::warn!(%error, path = ?self.path, "cannot read the rejections");
                create_error(ErrorCode::Unavailable, "the node cannot read its earlier rejections")
            })?),
        };
        let PushRequest { subject, device_id, stream_id, .. } = request;
        for (mutation, sequence) in request.mutations.iter_mut().zip(request.first_sequence..) {
            let hash = hash_key(&[
                Value::Text((&**subject).into()),
                Value::Uuid(device_id.0),
                Value::Uuid(stream_id.0),
                Value::Int(sequence.cast_signed()),
            ]);
            if let Mutation::Run { plan, parameters } = mutation
                && hashes.contains(&hash)
            {
                *mutation = Mutation::Reject {
                    code: "superseded".to_owned(),
                    reason: "this write was rejected before a restore of the database".to_owned(),
                    call: Some((plan.clone(), std::mem::take(parameters))),
                };
            }
        }
        Ok(())
    }
}

/// A damaged hash matches no write.
fn read_hashes(path: &Path, unsaved: &[KeyHash]) -> std::io::Result<HashSet<KeyHash>> {
    let bytes = match std::fs::read(path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Vec::new(),
        bytes => bytes?,
    };
    Ok(bytes.as_chunks().0.iter().chain(unsaved).copied().collect())
}

/// Overwrites the part of a hash with which an interrupted call has ended the file.
fn append_hashes(path: &Path, hashes: &[KeyHash]) -> std::io::Result<()> {
    let mut file = std::fs::File::options().create(true).write(true).truncate(false).open(path)?;
    let size = file.metadata()?.len();
    file.seek(SeekFrom::Start(size - size % size_of::<KeyHash>() as u64))?;
    file.write_all(hashes.as_flattened())?;
    file.sync_data()?;
    match path.parent().filter(|_| size == 0) {
        Some(directory) => std::fs::File::open(directory)?.sync_all(),
        None => Ok(()),
    }
}

pub(crate) async fn save_rejections(node: Arc<Node>) {
    let EarlierRejections { path, state, has_input } = &node.earlier_rejections;
    loop {
        has_input.notified().await;
        let (file_path, hashes) = (path.clone(), lock(state).unsaved.clone());
        let count = hashes.len();
        let append = move || append_hashes(&file_path, &hashes);
        match tokio::task::spawn_blocking(append).await.unwrap_or_else(|error| Err(error.into())) {
            Ok(()) => drop(lock(state).unsaved.drain(..count)),
            Err(error) => {
                tracing::warn!(%error, ?path, "cannot save the rejections");
                tokio::time::sleep(RETRY_INTERVAL).await;
                has_input.notify_one();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_hash_is_forgotten_after_many_others_or_an_interrupted_append() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("rejections");
        let hashes = Vec::from_iter((0..300_000u128).map(u128::to_be_bytes));
        std::fs::write(&path, &hashes.as_flattened()[..16 + 5]).unwrap();
        append_hashes(&path, &hashes[1..299_999]).unwrap();
        assert_eq!(read_hashes(&path, &hashes[299_999..]).unwrap(), HashSet::from_iter(hashes));
    }
}
