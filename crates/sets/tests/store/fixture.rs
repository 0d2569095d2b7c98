//! A table, a store that follows it, and a device that holds the set in a map.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use muster_plan::{QueryPlan, Value, encode_row};
use muster_protocol::*;
use muster_sets::{SetError, SetLoader, SetSender, SetStore, SetVersion, StoreOptions};
use muster_stream::{SetDelivery, SetId, SetQuery, SetRecordWriter, SetTarget, encode_set_entry};
use rand::prelude::*;

const QUERY: &str = "-- name: names\n-- access: public\nSELECT id, name FROM parts;";

pub fn open_store(directory: &Path, disk_bytes_max: u64) -> SetStore {
    let directory = directory.to_owned();
    SetStore::open(StoreOptions {
        directory,
        disk_bytes_max,
        memory_bytes_max: 64 << 20,
        set_count_max: usize::MAX,
    })
    .unwrap()
}

pub struct Table {
    pub plan: Arc<QueryPlan>,
    pub set: SetId,
    pub rows: BTreeMap<i64, String>,
    rng: StdRng,
}

impl Table {
    pub fn new(row_count: i64) -> Self {
        let plan =
            muster_catalog::fixtures::compile_with_wicklow_schema(QUERY, "").queries[0].clone();
        let set = SetId(plan.id, Bytes::new());
        let mut table = Self { plan, set, rows: BTreeMap::new(), rng: StdRng::seed_from_u64(1) };
        table.rows = (0..row_count).map(|id| (id * 2, table.create_name())).collect();
        table
    }

    fn create_name(&mut self) -> String {
        (0..100).map(|_| self.rng.sample(rand::distr::Alphanumeric) as char).collect()
    }

    pub fn create_row(&self, id: i64, name: &str) -> Vec<Value> {
        let columns = self.plan.sources[0].table.columns.iter();
        columns
            .map(|c| if &*c.name == "id" { Value::Int(id) } else { Value::Text(name.into()) })
            .collect()
    }

    fn create_entry(&self, id: i64, name: &str) -> Vec<u8> {
        let mut entry = Vec::new();
        encode_set_entry(&self.plan, &self.create_row(id, name), &[], &mut entry).unwrap();
        entry
    }

    pub fn get_entries(&self) -> Vec<Vec<u8>> {
        self.rows
            .iter()
            .map(|(id, name)| encode_row(&[Value::Int(*id), Value::Text(name.as_str().into())]))
            .collect()
    }

    pub fn get_digest(&self) -> Digest {
        let mut digest = Digest::new(true);
        self.get_entries().iter().for_each(|entry| digest.add_entry(entry));
        digest
    }

    pub fn get_query(&self) -> SetQuery {
        SetQuery { id: self.set.clone(), plan: self.plan.clone(), parameters: [].into() }
    }

    pub fn get_version(&self) -> SetVersion {
        SetVersion {
            digest: self.get_digest(),
            row_count: self.rows.len() as u64,
            table_version: String::new(),
        }
    }

    pub fn create_delivery(&self, initial_digest: Option<Digest>) -> SetDelivery {
        let target = SetTarget { initial_digest, ..SetTarget::default() };
        SetDelivery { session: 0, id: 7, set: self.set.clone(), target }
    }

    pub fn build(&self, store: &SetStore) -> Result<(), SetError> {
        self.build_in_ranges(store, &[])
    }

    /// Each of `start_ids` starts a further range.
    pub fn build_in_ranges(&self, store: &SetStore, start_ids: &[i64]) -> Result<(), SetError> {
        let loader = SetLoader::open(store.clone(), self.get_query())?;
        let mut writers = (0..=start_ids.len())
            .map(|_| loader.create_range_writer())
            .collect::<Result<Vec<_>, _>>()?;
        for (id, name) in &self.rows {
            writers[start_ids.partition_point(|start| start <= id)]
                .add_row(&self.create_row(*id, name))?;
        }
        let summary = loader.finish_scan(writers)?;
        assert_eq!(
            (summary.digest, summary.row_count),
            (self.get_digest(), self.rows.len() as u64)
        );
        Ok(())
    }

    /// Inserts, updates and deletes random rows, one per transaction, and tells `stores`.
    pub fn change_rows(&mut self, count: usize, stores: &[&SetStore]) {
        let mut writer = SetRecordWriter::new(self.get_digest());
        for _ in 0..count {
            let id = self.rng.random_range(0..self.rows.len() as i64 * 2 + 10);
            let name = self.rng.random_bool(0.7).then(|| self.create_name());
            let old = self.rows.remove(&id).map(|name| self.create_entry(id, &name));
            let new = name.as_ref().map(|name| self.create_entry(id, name));
            self.rows.extend(name.map(|name| (id, name)));
            writer.add_change(&self.plan, old.as_deref(), new.as_deref()).unwrap();
            writer.end_record();
        }
        let records = writer.finish();
        stores.iter().for_each(|store| store.append_records(&self.set, records.clone()));
    }
}

#[derive(Default)]
pub struct Device {
    entries: BTreeMap<Vec<u8>, Bytes>,
    confirmed_digest: Option<Digest>,
    manifest: Option<(Digest, Vec<ChunkInfo>)>,
    unanswered_count: usize,
}

pub const WINDOW_SIZE: usize = 16 << 10;

#[derive(Debug, Default)]
pub struct Transfer {
    pub is_confirmed: bool,
    pub has_manifest: bool,
    /// In both directions.
    pub byte_count: usize,
}

impl Device {
    /// Connects until the set is confirmed, the sender is idle or `byte_count_max` is passed.
    pub fn synchronize(
        &mut self,
        store: &SetStore,
        table: &Table,
        byte_count_max: usize,
    ) -> Transfer {
        let (mut sender, mut decoder) = (SetSender::new(store.clone()), SetDataDecoder::default());
        sender.set_target(table.create_delivery(self.confirmed_digest), table.get_digest());
        let mut transfer = Transfer::default();
        while transfer.byte_count < byte_count_max
            && let Some(piece) = sender.poll_piece(WINDOW_SIZE)
        {
            transfer.byte_count += piece.len();
            decoder.push(&piece);
            let mut requests = vec![SetRequest::Acknowledge(piece.len() as u32)];
            while let Some(message) = decoder.poll_message().unwrap() {
                transfer.has_manifest |= matches!(message, SetMessage::Manifest { .. });
                transfer.is_confirmed |= matches!(message, SetMessage::Confirm { .. });
                requests.extend(self.handle_message(&table.plan, message));
            }
            for request in requests {
                transfer.byte_count +=
                    encode_client_frame(&[ClientMessage::Set(request.clone())]).len();
                sender.handle_request(request).unwrap();
            }
        }
        if transfer.is_confirmed {
            assert!(self.entries.values().eq(table.get_entries().iter()));
        }
        transfer
    }

    fn handle_message(&mut self, plan: &QueryPlan, message: SetMessage) -> Option<SetRequest> {
        let keys = SetKeyEncoder::new(plan);
        match message {
            SetMessage::Manifest { digest, chunks, .. } => {
                let last_key =
                    chunks.last().map(|chunk| chunk.last_key.clone()).unwrap_or_default();
                self.entries.retain(|key, _| key[..] <= last_key[..]);
                (self.manifest, self.confirmed_digest) = (Some((digest, chunks)), None);
                return Some(self.request_chunks(true));
            }
            SetMessage::Chunk { index, mask, entries, .. } => {
                for (key, _) in self.get_range(index as usize) {
                    if mask.selects(&key) {
                        self.entries.remove(&key);
                    }
                }
                for entry in decode_chunk(&entries).unwrap() {
                    self.entries.insert(keys.encode_entry(plan, &entry).unwrap(), entry);
                }
                self.unanswered_count -= 1;
                return (self.unanswered_count == 0).then(|| self.request_chunks(false));
            }
            SetMessage::Delta { changes, .. } => {
                for change in decode_changes(&changes).unwrap() {
                    match change {
                        EntryChange::Put(entry) => {
                            self.entries.insert(keys.encode_entry(plan, &entry).unwrap(), entry);
                        }
                        EntryChange::Patch { key, patch } => {
                            let entry = self
                                .entries
                                .get_mut(&keys.encode_entry_key(&key).unwrap())
                                .unwrap();
                            *entry = apply_patch(entry, &patch).unwrap().into();
                        }
                        EntryChange::Delete(key) => {
                            self.entries.remove(&keys.encode_entry_key(&key).unwrap()).unwrap();
                        }
                    }
                }
            }
            SetMessage::KnownManifest { .. } => panic!("this device stores no manifest"),
            SetMessage::Confirm { digest, .. } => self.confirmed_digest = Some(digest),
        }
        None
    }

    fn get_range(&self, index: usize) -> Vec<(Vec<u8>, Bytes)> {
        let chunks = &self.manifest.as_ref().unwrap().1;
        let start = index
            .checked_sub(1)
            .map_or(Bound::Unbounded, |i| Bound::Excluded(&chunks[i].last_key[..]));
        let range =
            self.entries.range::<[u8], _>((start, Bound::Included(&chunks[index].last_key[..])));
        range.map(|(key, entry)| (key.clone(), entry.clone())).collect()
    }

    fn request_chunks(&mut self, has_sketches: bool) -> SetRequest {
        let (base, chunks) = self.manifest.clone().unwrap();
        let mut requests = Vec::new();
        for (index, chunk) in chunks.iter().enumerate() {
            let (mut digest, mut sketch, range) =
                (Digest::new(false), Sketch::default(), self.get_range(index));
            for (key, entry) in &range {
                digest.add_entry(entry);
                sketch.add_entry(key, entry);
            }
            if get_chunk_hash(digest) != chunk.hash {
                let sketch = (has_sketches && !range.is_empty()).then_some(sketch);
                requests.push(ChunkRequest { index: index as u32, sketch });
            }
        }
        self.unanswered_count = requests.len();
        match requests.is_empty() {
            true => SetRequest::BaseComplete { id: 7, base },
            false => SetRequest::Chunks { id: 7, base, requests },
        }
    }
}
