//! Where the blobs of set snapshots are: in the shard's database, or in an object store.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use muster_postgres::Database;
use muster_sets::{BlobStore, SetError};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt};
use tokio::runtime::Handle;
use uuid::Uuid;

use super::Sets;
use super::workers::wait_for_task;
use crate::object_stores::open_object_store;
use crate::{ConfigError, SetSnapshotConfig};

/// After it, a load scans the set instead.
const OPERATION_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) enum BlobBackend {
    Database,
    Objects(Arc<dyn ObjectStore>, Path),
}

impl BlobBackend {
    pub fn open(config: &SetSnapshotConfig) -> Result<Self, ConfigError> {
        let Some(text) = &config.url else { return Ok(Self::Database) };
        let (store, path) = open_object_store("set_snapshots.url", text, &["s3", "file"])?;
        Ok(Self::Objects(store, path))
    }
}

impl Sets {
    pub(super) fn open_blobs(&self, storage_id: [u8; 16]) -> Arc<dyn BlobStore> {
        let (runtime, set_id) = (self.runtime.clone(), Uuid::from_bytes(storage_id));
        match &self.blobs {
            BlobBackend::Database => {
                Arc::new(DatabaseBlobs { runtime, database: self.database.clone(), set_id })
            }
            BlobBackend::Objects(store, path) => {
                let database_id = Uuid::from_bytes(self.database.get_database_id().0);
                let prefix = path.clone().join(database_id.to_string()).join(set_id.to_string());
                let store = PrefixStore::new(store.clone(), prefix);
                Arc::new(ObjectBlobs { runtime, store: Arc::new(store) })
            }
        }
    }
}

fn run_operation<T: Send + 'static, E: ToString + Send + 'static>(
    runtime: &Handle,
    operation: impl Future<Output = Result<T, E>> + Send + 'static,
) -> Result<T, SetError> {
    match wait_for_task(runtime, async {
        tokio::time::timeout(OPERATION_TIMEOUT, operation).await
    })? {
        Ok(result) => result.map_err(|error| SetError::BlobStore(error.to_string())),
        Err(_) => {
            Err(SetError::BlobStore(format!("it did not answer within {OPERATION_TIMEOUT:?}")))
        }
    }
}

#[derive(Clone)]
struct DatabaseBlobs {
    runtime: Handle,
    database: Database,
    set_id: Uuid,
}

impl BlobStore for DatabaseBlobs {
    fn read_blob(&self, name: &str) -> Result<Option<Bytes>, SetError> {
        let (Self { runtime, database, set_id }, name) = (self.clone(), name.to_owned());
        run_operation(&runtime, async move { database.get_sets().read_blob(set_id, &name).await })
    }

    fn write_blob(&self, name: &str, content: Bytes) -> Result<(), SetError> {
        let (Self { runtime, database, set_id }, name) = (self.clone(), name.to_owned());
        run_operation(&runtime, async move {
            database.get_sets().write_blob(set_id, &name, &content).await
        })
    }

    fn list_blobs(&self) -> Result<Vec<String>, SetError> {
        let Self { runtime, database, set_id } = self.clone();
        run_operation(&runtime, async move { database.get_sets().list_blobs(set_id).await })
    }

    fn delete_blobs(&self, names: &[String]) -> Result<(), SetError> {
        let (Self { runtime, database, set_id }, names) = (self.clone(), names.to_vec());
        run_operation(
            &runtime,
            async move { database.get_sets().delete_blobs(set_id, &names).await },
        )
    }
}

struct ObjectBlobs {
    runtime: Handle,
    store: Arc<dyn ObjectStore>,
}

impl BlobStore for ObjectBlobs {
    fn read_blob(&self, name: &str) -> Result<Option<Bytes>, SetError> {
        let (store, path) = (self.store.clone(), Path::from(name));
        run_operation(&self.runtime, async move {
            match store.get(&path).await {
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                result => result?.bytes().await.map(Some),
            }
        })
    }

    fn write_blob(&self, name: &str, content: Bytes) -> Result<(), SetError> {
        let (store, path) = (self.store.clone(), Path::from(name));
        run_operation(
            &self.runtime,
            async move { store.put(&path, content.into()).await.map(drop) },
        )
    }

    fn list_blobs(&self) -> Result<Vec<String>, SetError> {
        let store = self.store.clone();
        let list = async move {
            store.list(None).map_ok(|object| object.location.to_string()).try_collect().await
        };
        run_operation(&self.runtime, list)
    }

    fn delete_blobs(&self, names: &[String]) -> Result<(), SetError> {
        let (store, paths) =
            (self.store.clone(), Vec::from_iter(names.iter().map(|name| Ok(name.as_str().into()))));
        run_operation(&self.runtime, async move {
            let mut results = store.delete_stream(stream::iter(paths).boxed());
            while let Some(result) = results.next().await {
                if !matches!(result, Err(object_store::Error::NotFound { .. })) {
                    result?;
                }
            }
            Ok::<_, object_store::Error>(())
        })
    }
}
