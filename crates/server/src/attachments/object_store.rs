//! The files in an S3 bucket. Each is one object, so the application's own programs can read it.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use muster_plan::AttachmentHash;
use muster_protocol::{ATTACHMENT_CHUNK_SIZE, Outline, count_chunks};
use object_store::buffered::BufWriter;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{Error, ObjectMeta, ObjectStoreExt};
use tokio::io::AsyncWriteExt;
use tokio::sync::Semaphore;

use super::storage::{Result, StorageError, StoredFile};
use crate::object_stores::open_object_store;
use crate::{AttachmentConfig, ConfigError};

const OPERATION_TIMEOUT: Duration = Duration::from_secs(60);
/// The requests that one operation has in flight.
const CONCURRENT_REQUEST_COUNT: usize = 8;
/// The least that S3 accepts for a part of a multipart upload.
const PART_SIZE: usize = 5 << 20;
/// Each takes up to three parts of memory.
const CONCURRENT_ASSEMBLY_COUNT_MAX: usize = 16;

/// The first segment of an object's name, which continues with the digits of a hash.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Area {
    Files,
    /// The files that no row named when they were moved here.
    Orphans,
    /// The chunks of unfinished uploads, each under its index.
    Uploads,
}

impl Area {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Files => "files",
            Self::Orphans => "orphans",
            Self::Uploads => "uploads",
        }
    }

    fn get_path(self, hash: AttachmentHash) -> Path {
        Path::from_iter([self.get_name(), &hash.to_hex()])
    }
}

fn get_chunk_path(hash: AttachmentHash, index: u32) -> Path {
    Area::Uploads.get_path(hash).join(index.to_string())
}

pub(super) struct ListedObject {
    pub path: Path,
    /// `None` if Muster has not written the object.
    pub hash: Option<AttachmentHash>,
    pub age: Duration,
}

pub(crate) struct ObjectStore {
    store: Arc<dyn object_store::ObjectStore>,
    assembly_permits: Semaphore,
}

async fn run_with_timeout<T, E>(
    operation: impl Future<Output = std::result::Result<T, E>>,
) -> Result<T>
where
    StorageError: From<E>,
{
    let result = tokio::time::timeout(OPERATION_TIMEOUT, operation).await;
    Ok(result.or(Err(StorageError::Timeout(OPERATION_TIMEOUT)))??)
}

fn allow_missing<T>(result: object_store::Result<T>) -> object_store::Result<Option<T>> {
    match result {
        Err(Error::NotFound { .. }) => Ok(None),
        result => result.map(Some),
    }
}

impl ObjectStore {
    pub fn open(config: &AttachmentConfig) -> std::result::Result<Option<Self>, ConfigError> {
        let Some(url) = &config.url else { return Ok(None) };
        // A directory would be on one node's disk, which holds only what can be rebuilt.
        let (store, prefix) = open_object_store("attachments.url", url, &["s3"])?;
        let assembly_permits = Semaphore::new(CONCURRENT_ASSEMBLY_COUNT_MAX);
        Ok(Some(Self { store: Arc::new(PrefixStore::new(store, prefix)), assembly_permits }))
    }
}

impl ObjectStore {
    /// The first chunks of an unfinished upload, which never include the last.
    pub(super) async fn count_saved_chunks(
        &self,
        hash: AttachmentHash,
        chunk_count: u32,
    ) -> Result<u32> {
        let mut saved_paths = Vec::new();
        if chunk_count > 1 {
            let objects = self.store.list(Some(&Area::Uploads.get_path(hash)));
            saved_paths =
                run_with_timeout(objects.map_ok(|object| object.location).try_collect()).await?;
        }
        let is_saved = |index: &u32| saved_paths.contains(&get_chunk_path(hash, *index));
        Ok((0..chunk_count - 1).take_while(is_saved).count() as u32)
    }

    pub(super) async fn save_chunk(
        &self,
        hash: AttachmentHash,
        index: u32,
        bytes: Bytes,
    ) -> Result<()> {
        run_with_timeout(self.store.put(&get_chunk_path(hash, index), bytes.into())).await.map(drop)
    }

    /// Joins the saved chunks and `last_chunk` into the file's object.
    pub(super) async fn finish_upload(&self, outline: &Outline, last_chunk: Bytes) -> Result<()> {
        let _permit = self.assembly_permits.acquire().await;
        let (hash, saved_indexes) = (outline.hash, 0..count_chunks(outline.size) - 1);
        let path = Area::Files.get_path(hash);
        let mut writer =
            BufWriter::with_capacity(self.store.clone(), path, PART_SIZE).with_max_concurrency(2);
        let mut chunks = stream::iter(saved_indexes.clone())
            .map(|index| self.read_saved_chunk(outline, index))
            .buffered(CONCURRENT_REQUEST_COUNT)
            .chain(stream::iter([Ok(last_chunk)]));
        let copy_chunks = async {
            while let Some(bytes) = chunks.try_next().await? {
                run_with_timeout(writer.put(bytes)).await?;
            }
            Ok(())
        };
        if let Err(error) = copy_chunks.await {
            let _ = run_with_timeout(writer.abort()).await;
            return Err(error);
        }
        run_with_timeout(writer.shutdown()).await?;
        // S3 can report a failure with the status 200.
        if self.find_sizes(Area::Files, &[hash]).await? != [(hash, outline.size)] {
            return Err(StorageError::MissingObject(hash));
        }
        // The search for orphans deletes what this leaves.
        let _ = self
            .delete_objects(
                saved_indexes.map(|saved_index| get_chunk_path(hash, saved_index)).collect(),
            )
            .await;
        Ok(())
    }

    /// Deletes a damaged chunk, so that the device sends it again.
    async fn read_saved_chunk(&self, outline: &Outline, index: u32) -> Result<Bytes> {
        let path = get_chunk_path(outline.hash, index);
        let bytes = run_with_timeout(async { self.store.get(&path).await?.bytes().await }).await?;
        if !outline.has_chunk(index, &bytes) {
            self.delete_objects(vec![path]).await?;
            return Err(StorageError::MissingChunk(outline.hash));
        }
        Ok(bytes)
    }

    pub(super) async fn find_sizes(
        &self,
        area: Area,
        hashes: &[AttachmentHash],
    ) -> Result<Vec<(AttachmentHash, u64)>> {
        let find_size = |hash| async move {
            let object = allow_missing(self.store.head(&area.get_path(hash)).await)?;
            Ok::<_, Error>(object.map(|object| (hash, object.size)))
        };
        let sizes = stream::iter(hashes.to_vec()).map(find_size).buffered(CONCURRENT_REQUEST_COUNT);
        let sizes: Vec<_> = run_with_timeout(sizes.try_collect()).await?;
        Ok(sizes.into_iter().flatten().collect())
    }

    pub(super) async fn read_chunk(
        &self,
        area: Area,
        file: StoredFile,
        index: u32,
    ) -> Result<Bytes> {
        let start = u64::from(index) * ATTACHMENT_CHUNK_SIZE as u64;
        let range = start..file.size.min(start + ATTACHMENT_CHUNK_SIZE as u64);
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        run_with_timeout(self.store.get_range(&area.get_path(file.hash), range)).await
    }

    /// Up to `count` objects whose names follow `last_name`, in the order of their names.
    pub(super) async fn list_objects(
        &self,
        area: Area,
        last_name: &str,
        count: usize,
    ) -> Result<Vec<ListedObject>> {
        let prefix = Path::from(area.get_name());
        let describe_object = |ObjectMeta { location, last_modified, .. }| ListedObject {
            hash: location
                .parts()
                .nth(1)
                .and_then(|item| AttachmentHash::from_hex(item.as_ref()).ok()),
            age: SystemTime::from(last_modified).elapsed().unwrap_or_default(),
            path: location,
        };
        let objects = match last_name {
            "" => self.store.list(Some(&prefix)),
            _ => self
                .store
                .list_with_offset(Some(&prefix), &Path::parse(last_name).map_err(Error::from)?),
        };
        run_with_timeout(objects.take(count).map_ok(describe_object).try_collect()).await
    }

    /// S3 can report a failure with the status 200, so it succeeds only if it then finds a new copy.
    pub(super) async fn copy_file(&self, hash: AttachmentHash, from: Area, to: Area) -> Result<()> {
        let (source_path, target_path) = (from.get_path(hash), to.get_path(hash));
        let source = run_with_timeout(self.store.head(&source_path)).await?;
        run_with_timeout(self.store.copy(&source_path, &target_path)).await?;
        let target = run_with_timeout(self.store.head(&target_path)).await?;
        match target.size == source.size && target.last_modified >= source.last_modified {
            true => Ok(()),
            false => Err(StorageError::MissingObject(hash)),
        }
    }

    pub(super) async fn delete_objects(&self, paths: Vec<Path>) -> Result<()> {
        let results = self.store.delete_stream(stream::iter(paths).map(Ok).boxed());
        run_with_timeout(results.map(allow_missing).try_collect::<Vec<_>>()).await.map(drop)
    }
}
