//! Where files are. A node writes to one store, and reads from every store that can have a file:
//! the object store, its shard's database and the other shards' databases. So a file stays readable
//! when its rows move to another shard, or when an object store is added.

use std::time::Duration;

use bytes::Bytes;
use muster_plan::AttachmentHash;
use muster_postgres::{Database, PooledStatement};
use muster_protocol::{Outline, count_chunks};

use super::database_store::DatabaseStore;
use super::object_store::{Area, ObjectStore};
use crate::{Config, ServerError};

#[derive(Debug, thiserror::Error)]
pub(super) enum StorageError {
    #[error(transparent)]
    Database(#[from] ServerError),
    #[error(transparent)]
    Objects(#[from] object_store::Error),
    #[error(transparent)]
    Upload(#[from] std::io::Error),
    #[error("the object store did not answer within {0:?}")]
    Timeout(Duration),
    #[error("another shard's database does not answer")]
    UnavailableShard,
    #[error("the object store has reported success, but has not stored {0}")]
    MissingObject(AttachmentHash),
    #[error("a chunk of {0} is missing or damaged")]
    MissingChunk(AttachmentHash),
}

impl From<tokio_postgres::Error> for StorageError {
    fn from(error: tokio_postgres::Error) -> Self {
        Self::Database(error.into())
    }
}

pub(super) type Result<T> = std::result::Result<T, StorageError>;

pub(super) enum UploadState {
    /// The chunks before this index are saved. It is at most that of the last chunk.
    Partial(u32),
    /// The file is durable.
    Stored,
}

#[derive(Clone, Copy)]
enum Location {
    Objects(Area),
    /// Index into `Storage::databases`.
    Database(usize),
}

#[derive(Clone, Copy)]
pub(super) struct StoredFile {
    pub hash: AttachmentHash,
    pub size: u64,
    location: Location,
}

pub(super) struct Storage {
    pub objects: Option<ObjectStore>,
    /// The node's own shard is first.
    databases: Vec<DatabaseStore>,
    /// The same as the first, except that its commits wait for the standbys.
    durable_database: DatabaseStore,
}

/// The URLs of the other shards. One of them may lead to the node's own.
pub(super) fn iter_other_shards(config: &Config) -> impl Iterator<Item = &String> {
    config.routing.shard_database_urls.iter().filter(|url| **url != config.database_url)
}

impl Storage {
    pub fn new(config: &Config, database: &Database, objects: Option<ObjectStore>) -> Self {
        let create_own = |is_durable| {
            DatabaseStore::Own(
                database.clone(),
                PooledStatement { is_durable, ..PooledStatement::BACKGROUND },
            )
        };
        let others = iter_other_shards(config).map(|url| DatabaseStore::from_url(url));
        Self {
            objects,
            databases: [create_own(false)].into_iter().chain(others).collect(),
            durable_database: create_own(true),
        }
    }

    pub async fn start_upload(&self, outline: &Outline) -> Result<UploadState> {
        let (hash, chunk_count) = (outline.hash, count_chunks(outline.size));
        if let Some(objects) = &self.objects {
            let is_stored = objects.find_sizes(Area::Files, &[hash]).await?
                == [(hash, outline.size)]
                && self
                    .find_damaged_chunk(outline, Location::Objects(Area::Files))
                    .await?
                    .is_none();
            return Ok(match is_stored {
                true => UploadState::Stored,
                false => UploadState::Partial(objects.count_saved_chunks(hash, chunk_count).await?),
            });
        }
        let state = self.databases[0].start_upload(hash, chunk_count).await?;
        if let UploadState::Stored = state {
            if let Some(index) = self.find_damaged_chunk(outline, Location::Database(0)).await? {
                return Ok(UploadState::Partial(index));
            }
            // The commit that completed the file may not have reached the standbys.
            self.durable_database.confirm_file(hash).await?;
        }
        Ok(state)
    }

    /// The first stored chunk that is not that of `outline`. A device may delete its copy only if there is none.
    async fn find_damaged_chunk(
        &self,
        outline: &Outline,
        location: Location,
    ) -> Result<Option<u32>> {
        let file = StoredFile { hash: outline.hash, size: outline.size, location };
        for index in 0..count_chunks(outline.size) {
            match self.read_chunk(file, index).await {
                Ok(bytes) if outline.has_chunk(index, &bytes) => {}
                Ok(_) | Err(StorageError::MissingChunk(_)) => return Ok(Some(index)),
                Err(error) => return Err(error),
            }
        }
        Ok(None)
    }

    /// `outline` has verified the chunk. Returns whether it was the last one, so that the file is durable.
    pub async fn save_chunk(&self, outline: &Outline, index: u32, bytes: Bytes) -> Result<bool> {
        let (hash, is_last) = (outline.hash, index + 1 == count_chunks(outline.size));
        match &self.objects {
            Some(objects) if is_last => objects.finish_upload(outline, bytes).await?,
            Some(objects) => objects.save_chunk(hash, index, bytes).await?,
            None => {
                self.databases[0].save_chunk(hash, index, &bytes).await?;
                if is_last {
                    self.durable_database.finish_upload(hash, outline.size).await?;
                }
            }
        }
        Ok(is_last)
    }

    /// The whole files among `hashes`. Unless it finds all, it fails if any store does not answer.
    pub async fn find_files(&self, hashes: &[AttachmentHash]) -> Result<Vec<StoredFile>> {
        let areas = self.objects.iter().flat_map(|_| [Area::Files, Area::Orphans]);
        let databases = (0..self.databases.len()).map(Location::Database);
        let (mut missing, mut files, mut failure) = (hashes.to_vec(), Vec::new(), None);
        for location in areas.map(Location::Objects).chain(databases) {
            let result = match location {
                Location::Objects(area) => self.get_objects().find_sizes(area, &missing).await,
                Location::Database(index) => self.databases[index].find_sizes(&missing).await,
            };
            match result {
                Ok(sizes) => {
                    missing.retain(|hash| sizes.iter().all(|(found, _)| found != hash));
                    files.extend(sizes.into_iter().map(|(hash, size)| StoredFile {
                        hash,
                        size,
                        location,
                    }));
                }
                Err(error) => failure = Some(error),
            }
            if missing.is_empty() {
                return Ok(files);
            }
        }
        failure.map_or(Ok(files), Err)
    }

    pub async fn read_chunk(&self, file: StoredFile, index: u32) -> Result<Bytes> {
        match file.location {
            Location::Objects(area) => self.get_objects().read_chunk(area, file, index).await,
            Location::Database(database) => {
                self.databases[database].read_chunk(file.hash, index).await
            }
        }
    }

    fn get_objects(&self) -> &ObjectStore {
        self.objects.as_ref().expect("only a node with an object store has such a location")
    }
}
