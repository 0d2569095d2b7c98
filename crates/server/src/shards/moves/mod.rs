//! Moves a key to another shard while its devices and the application write.
//!
//! The source's row in `muster.key_moves` and the target's in `muster.key_copies` have all the state, and each step
//! can be repeated. At most one shard accepts the key's writes: the source freezes it before the target lists it.

mod capture;
mod devices;
mod guards;
mod purge;
mod rows;
mod triggers;
mod validity;

use std::collections::BTreeMap;
use std::time::{Duration, Instant, SystemTime};

use muster_postgres::{Client, DefinitionStates};
use tokio_postgres::error::SqlState;
use tokio_postgres::types::Json;
use uuid::Uuid;

pub(crate) use self::guards::guard_outdated_keys;
pub use self::purge::purge_shard_key;
use self::rows::{Copier, CopyPosition};
use super::copies::require_distinct_shards;
use super::keys::{
    connect_shard, copy_restored_epochs, copy_revocations, finish_assignment, get_shard,
    insert_key, lock_key, mark_fenced, prepare_target, read_generations,
};
use super::layout::{LAYOUT_FILE, Layout};
use crate::ServerError;

/// Equal values have equal texts on both shards. The triggers take over the search path.
const SESSION_SQL: &str = "
    SET row_security = off; SET statement_timeout = 0; SET idle_in_transaction_session_timeout = '10min'; SET idle_session_timeout = 0;
    SET jit = off; SET default_transaction_isolation = 'read committed'; SET max_parallel_workers_per_gather = 0;
    SET DateStyle = ISO; SET IntervalStyle = postgres; SET TimeZone = UTC; SET extra_float_digits = 1; SET bytea_output = hex;
    SET lc_monetary = 'C'; SET xmloption = content;
    SELECT set_config('search_path', concat_ws(', ', string_agg(quote_ident(name), ', '), 'pg_temp'), false) FROM unnest(current_schemas(false)) AS name";
/// The key's writers queue behind the first timeout, which is below that of a push. The last frees them if the command hangs.
const BEGIN_SWITCH_SQL: &str =
    "BEGIN; SET LOCAL lock_timeout = '400ms'; SET LOCAL idle_in_transaction_session_timeout = '5s'";
/// With more changed rows, the switch is put off, because the writers would wait for their copy.
const SWITCH_ROW_COUNT_MAX: i64 = 2000;
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Gets the present step and its details.
type Progress<'a> = &'a (dyn Fn(&str, &str) + Sync);

#[derive(Clone, Copy)]
pub struct MoveOptions<'a> {
    /// The URL of each shard's database.
    pub urls: &'a [String],
    pub key: &'a str,
    /// How long the command retries after a database has become unavailable.
    pub retry_timeout: Duration,
    pub report_progress: Progress<'a>,
}

/// A row of `muster.key_moves`.
struct KeyMove {
    id: i64,
    source_index: usize,
    /// `None` if the URLs lack the target.
    target_index: Option<usize>,
    layout: String,
    state: String,
    round_id: Option<i64>,
}

fn create_error(message: String) -> ServerError {
    ServerError::Operation(message)
}

fn has_code(error: &ServerError, code: &SqlState) -> bool {
    matches!(error, ServerError::Database(muster_postgres::Error::Postgres(cause)) if cause.code() == Some(code))
}

async fn read_database_id(client: &Client) -> Result<Uuid, ServerError> {
    Ok(client.query_one("SELECT id FROM muster.database_ids WHERE is_own", &[]).await?.get(0))
}

async fn list_moves(clients: &[Client], key: &str) -> Result<Vec<KeyMove>, ServerError> {
    let ids = futures_util::future::try_join_all(clients.iter().map(read_database_id)).await?;
    let mut moves = Vec::new();
    for (source_index, client) in clients.iter().enumerate() {
        let row = client
            .query_opt("SELECT * FROM muster.key_moves WHERE shard_key = $1", &[&key])
            .await?;
        moves.extend(row.map(|row| KeyMove {
            id: row.get("id"),
            source_index,
            target_index: ids.iter().position(|id| *id == row.get::<_, Uuid>("target_id")),
            layout: row.get("layout"),
            state: row.get("state"),
            round_id: row.get("round_id"),
        }));
    }
    Ok(moves)
}

async fn find_unfinished_move(
    clients: &[Client],
    key: &str,
) -> Result<Option<KeyMove>, ServerError> {
    Ok(list_moves(clients, key).await?.into_iter().find(|candidate| candidate.state != "finished"))
}

async fn has_key(client: &Client, key: &str) -> Result<bool, ServerError> {
    Ok(client
        .query_opt("SELECT FROM muster.shard_keys WHERE shard_key = $1", &[&key])
        .await?
        .is_some())
}

impl MoveOptions<'_> {
    /// Runs `command` with new connections until it ends for another cause than a failed database.
    async fn run_with_retries<T>(
        &self,
        command: impl AsyncFn(&[Client]) -> Result<T, ServerError>,
    ) -> Result<T, ServerError> {
        let mut failed_at = None;
        loop {
            let mut started_at = None;
            let result = async {
                let clients = lock_key(self.urls, self.key).await?;
                for client in &clients {
                    client.batch_execute(SESSION_SQL).await?;
                }
                started_at = Some(Instant::now());
                command(&clients).await
            };
            let error = match result.await {
                Err(error)
                    if error.is_transient()
                        || has_code(&error, &SqlState::IDLE_IN_TRANSACTION_SESSION_TIMEOUT) =>
                {
                    error
                }
                result => return result,
            };
            // An attempt that has run for so long has made progress.
            failed_at = failed_at.filter(|_| {
                started_at.is_none_or(|started_at| started_at.elapsed() < self.retry_timeout)
            });
            if failed_at.get_or_insert_with(Instant::now).elapsed() >= self.retry_timeout {
                return Err(error);
            }
            (self.report_progress)("retrying", &format!("after an error: {error}"));
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}

/// Makes the shard `target_index` serve the key with all its rows, or continues an interrupted call. The source keeps the
/// rows, and refuses their changes.
pub async fn move_shard_key(
    options: MoveOptions<'_>,
    target_index: usize,
) -> Result<(), ServerError> {
    let (key, progress) = (options.key, options.report_progress);
    let run_move = async |clients: &[Client]| {
        let target = get_shard(clients, target_index)?;
        let generations = read_generations(clients, key).await?;
        let generation_max = generations.iter().copied().fold(0, i64::max);
        if find_unfinished_move(clients, key).await?.is_none() {
            begin_move(clients, key, target_index, &generations).await?;
        }
        let Some(mut unfinished_move) = find_unfinished_move(clients, key).await? else {
            return Ok(());
        };
        let source = &clients[unfinished_move.source_index];
        let is_outdated = unfinished_move.state == "copying"
            && generations[unfinished_move.source_index] < generation_max;
        if unfinished_move.target_index != Some(target_index)
            || unfinished_move.state == "cancelled"
            || is_outdated
        {
            return Err(create_error(format!(
                "shard {} has a move of the key {key:?} that is outdated, cancelled or to another shard; run muster shards cancel first",
                unfinished_move.source_index
            )));
        }
        let mut switched_at = None;
        if unfinished_move.state == "copying" {
            let (round_id, started_at) =
                copy_and_switch(options, clients, &unfinished_move, target).await?;
            (unfinished_move.round_id, switched_at) = (Some(round_id), Some(started_at));
        } else {
            // The interrupted command may not have waited for the standbys.
            source
                .execute(
                    "UPDATE muster.key_moves SET state = state WHERE id = $1",
                    &[&unfinished_move.id],
                )
                .await?;
        }
        let generation = serve_key(source, target, &unfinished_move, key, generation_max).await?;
        if let Some(time) = switched_at {
            progress("switched", &format!("after a pause of {} ms", time.elapsed().as_millis()));
        }
        copy_revocations(clients, target).await?;
        finish_assignment(options.urls, clients, key, target_index, generation).await?;
        guards::drop_guards(target, key, progress).await?;
        copy_attachments(source, target, progress).await?;
        let sql = "WITH devices AS (DELETE FROM muster.moved_devices WHERE move_id = $1)
            UPDATE muster.key_moves SET state = 'finished', generation = $2 WHERE id = $1";
        source.execute(sql, &[&unfinished_move.id, &generation]).await?;
        Ok(())
    };
    options.run_with_retries(run_move).await
}

/// Records a move on the shard that serves `key`, unless that is the target. It fails before that if the move cannot succeed.
async fn begin_move(
    clients: &[Client],
    key: &str,
    target_index: usize,
    generations: &[i64],
) -> Result<(), ServerError> {
    let mut owners = Vec::new();
    for (index, client) in clients.iter().enumerate() {
        if has_key(client, key).await? {
            owners.push(index);
        }
    }
    // Of equal generations, the earlier shard serves the key.
    let source_index = match owners.iter().copied().rev().max_by_key(|&index| generations[index]) {
        None => return Err(create_error(format!("no shard has the key {key:?}"))),
        Some(index) if index == target_index => return Ok(()),
        Some(index) => index,
    };
    let (source, target) = (&clients[source_index], &clients[target_index]);
    if owners.contains(&target_index) {
        return Err(create_error(format!(
            "shard {target_index} has an outdated entry for the key {key:?}; fence the key and assign it to shard {source_index} first"
        )));
    } else if list_moves(clients, key)
        .await?
        .iter()
        .any(|candidate| candidate.source_index == target_index)
    {
        return Err(create_error(format!(
            "shard {target_index} still has the former rows of the key {key:?}; run muster shards purge first"
        )));
    }
    let Some(row) = source.query_opt("SELECT content FROM muster.shard_layouts", &[]).await? else {
        return Err(create_error(format!(
            "no {LAYOUT_FILE} is deployed on shard {source_index}; add it to the application, and deploy that"
        )));
    };
    require_distinct_shards(clients).await?;
    load_layouts(source, target, row.get(0), key).await?;
    target.batch_execute("SET LOCAL session_replication_role = replica; SELECT").await?;
    let sql =
        "INSERT INTO muster.key_moves (id, shard_key, target_id, layout) VALUES ($1, $2, $3, $4)";
    let (id, target_id) = (rand::random_range(0..i64::MAX), read_database_id(target).await?);
    source.execute(sql, &[&id, &key, &target_id, &row.get::<_, &str>(0)]).await?;
    Ok(())
}

/// Fails unless the target has the source's newest catalog, and each definition that an installed application may use there.
async fn check_catalogs(source: &Client, target: &Client) -> Result<(), ServerError> {
    let sql = "SELECT ARRAY(SELECT encode(id, 'hex') FROM muster.catalogs WHERE retired_deployment IS DISTINCT FROM deployment ORDER BY deployment)";
    let source_ids: Vec<String> = source.query_one(sql, &[]).await?.get(0);
    let target_ids: Vec<String> = target.query_one(sql, &[]).await?.get(0);
    if let Some(id) = source_ids.last().filter(|id| !target_ids.contains(id)) {
        return Err(create_error(format!("the target lacks the catalog {id}; deploy it there")));
    } else if source_ids.iter().all(|id| target_ids.contains(id)) {
        return Ok(());
    }
    let (states, target_states) = tokio::try_join!(
        DefinitionStates::load_recorded(source),
        DefinitionStates::load_recorded(target)
    )?;
    match states.find_incomplete_catalog(&target_states) {
        None => Ok(()),
        Some(catalog_id) => Err(create_error(format!(
            "the target lacks definitions of the earlier catalog {:016x}, which installed applications may use; deploy that version \
             of the application there and then the newest again, or retire that catalog",
            u64::from_be_bytes(catalog_id.0)
        ))),
    }
}

/// Fails unless the target has the source's catalogs, and the same columns in each table that is copied or compared.
async fn load_layouts(
    source: &Client,
    target: &Client,
    content: &str,
    key: &str,
) -> Result<[Layout; 2], ServerError> {
    check_catalogs(source, target).await?;
    let (layout, target_layout) = tokio::try_join!(
        Layout::load(source, content, key, true),
        Layout::load(target, content, key, false)
    )?;
    for table in layout.tables.iter().filter(|table| table.is_moved() || table.is_shared) {
        let other = target_layout.find_table(&table.name);
        if other.is_none_or(|other| {
            other.columns != table.columns || other.primary_key != table.primary_key
        }) {
            return Err(create_error(format!(
                "{} has other columns or another primary key on the target",
                table.name
            )));
        }
        // What fails here, such as a policy or a key of another type, would fail every write in a trigger.
        let membership = layout.format_membership(table, "own");
        let sql = format!("SELECT {membership} FROM {} AS own LIMIT 0", table.format_relation());
        tokio::try_join!(source.batch_execute(&sql), target.batch_execute(&sql))?;
    }
    layout.check_replica_hooks()?;
    target_layout.check_replica_hooks()?;
    Ok([layout, target_layout])
}

/// Deletes the target's copy of `key`, unless it serves that or it is the copy of the move `kept_id`.
async fn delete_copy(
    target: &Client,
    key: &str,
    kept_id: Option<i64>,
    progress: Progress<'_>,
) -> Result<(), ServerError> {
    let sql = "SELECT layout, move_id, was_purged, table_index > 0 OR last_key IS NOT NULL FROM muster.key_copies
        WHERE shard_key = $1 AND move_id IS DISTINCT FROM $2";
    let Some(row) = target.query_opt(sql, &[&key, &kept_id]).await? else { return Ok(()) };
    let is_served = has_key(target, key).await?;
    let layout = Layout::load(target, row.get(0), key, false).await?;
    // Before the first range, any row of the key is the target's own.
    if !is_served && row.get(3) {
        rows::delete_rows(target, &layout, |_| "NULL".to_owned(), async |_, _| Ok(()), progress)
            .await?;
    }
    match !is_served && row.get(2) {
        true => guards::guard_purged_key(target, &layout, key, progress).await?,
        false => guards::drop_guards(target, key, progress).await?,
    }
    rows::delete_proofs(target, row.get(1)).await?;
    target.execute("DELETE FROM muster.key_copies WHERE shard_key = $1", &[&key]).await?;
    Ok(())
}

async fn open_copy(
    target: &Client,
    layout: &Layout,
    key_move: &KeyMove,
    key: &str,
    progress: Progress<'_>,
) -> Result<CopyPosition, ServerError> {
    delete_copy(target, key, Some(key_move.id), progress).await?;
    let sql = "INSERT INTO muster.key_copies (shard_key, move_id, layout, was_purged) VALUES ($1, $2, $3, $4)
        ON CONFLICT (shard_key) DO UPDATE SET round_id = NULL RETURNING table_index, last_key";
    let was_purged = guards::has_guards(target, key).await?;
    let row = target.query_one(sql, &[&key, &key_move.id, &key_move.layout, &was_purged]).await?;
    let position =
        CopyPosition { table_index: row.get::<_, i32>(0) as usize, last_key: row.get(1) };
    guards::guard_copy(target, layout, key, progress).await?;
    if position.table_index == 0
        && position.last_key.is_none()
        && let Some(name) = rows::find_table_with_rows(target, layout).await?
    {
        delete_copy(target, key, None, progress).await?;
        return Err(create_error(format!(
            "the target already has rows of the key {key:?} in {name}; delete them and repeat the move, or cancel it"
        )));
    }
    Ok(position)
}

/// Returns the id of the last round, and when the key's writers began to wait.
async fn copy_and_switch(
    options: MoveOptions<'_>,
    clients: &[Client],
    key_move: &KeyMove,
    target: &Client,
) -> Result<(i64, Instant), ServerError> {
    let (key, progress) = (options.key, options.report_progress);
    let source = &clients[key_move.source_index];
    let [layout, target_layout] = load_layouts(source, target, &key_move.layout, key).await?;
    prepare_target(clients, target, key).await?;
    guard_outdated_keys(target, false).await;
    capture::create_triggers(source, &layout, key_move.id, progress).await?;
    let position = open_copy(target, &target_layout, key_move, key, progress).await?;
    let trigger_names =
        [capture::format_trigger_name(key_move.id), guards::format_trigger_name(key)];
    let read_schema_versions = async || {
        tokio::try_join!(
            capture::read_schema_version(source, &layout, &trigger_names[0]),
            capture::read_schema_version(target, &target_layout, &trigger_names[1])
        )
    };
    let schema_versions = read_schema_versions().await?;
    let check_schemas = async || {
        if read_schema_versions().await? == schema_versions {
            return Ok(());
        }
        let cause =
            "a table of the source or the target was altered, so the rows are compared again";
        Err(muster_postgres::Error::Interrupted(cause.into()).into())
    };
    let [layout, target_layout] = &load_layouts(source, target, &key_move.layout, key).await?;
    let mut copier =
        Copier { source, target, layout, target_layout, move_id: key_move.id, position, progress };
    copier.copy_tables().await?;
    let row_count = copier.compare_tables().await?;
    copy_attachments(source, target, progress).await?;
    progress("compared", &format!("{row_count} rows"));
    let switcher = connect_switcher(&options.urls[key_move.source_index], source).await?;
    loop {
        copier.begin_round().await?;
        copier.commit_round().await?;
        if has_many_changes(source, key_move.id).await? {
            progress("catching up", "with the key's writers");
            continue;
        }
        let (round_id, started_at) = (rand::random(), Instant::now());
        match freeze_key(&copier, &switcher, key, check_schemas, round_id).await {
            Ok(true) => return Ok((round_id, started_at)),
            Err(error) if !has_code(&error, &SqlState::LOCK_NOT_AVAILABLE) => return Err(error),
            _ => tokio::try_join!(
                switcher.batch_execute("ROLLBACK"),
                source.batch_execute("ROLLBACK"),
                target.batch_execute("ROLLBACK")
            )?,
        };
        progress("waiting", "for a transaction that writes rows of the key");
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

/// It runs before the switch, and again after it for the files that were uploaded meanwhile.
async fn copy_attachments(
    source: &Client,
    target: &Client,
    progress: Progress<'_>,
) -> Result<(), ServerError> {
    let report_count = |count| progress("copying", &format!("attachments: {count} files in all"));
    crate::attachments::copy_named_files(source, target, report_count).await
}

/// A second session on the server of `source`. No timeout ends a session that waits to send rows, so the one that holds the
/// key's lock reads none.
async fn connect_switcher(url: &str, source: &Client) -> Result<Client, ServerError> {
    let switcher = connect_shard(url).await?;
    switcher.batch_execute(SESSION_SQL).await?;
    let read_start_time = async |client: &Client| {
        let row = client.query_one("SELECT pg_postmaster_start_time()", &[]).await?;
        Ok::<SystemTime, ServerError>(row.get(0))
    };
    if read_start_time(&switcher).await? != read_start_time(source).await? {
        return Err(
            muster_postgres::Error::Interrupted("the source has another primary".into()).into()
        );
    }
    Ok(switcher)
}

async fn has_many_changes(source: &Client, move_id: i64) -> Result<bool, ServerError> {
    let sql = "SELECT FROM muster.moved_rows WHERE move_id = $1 OFFSET $2 LIMIT 1";
    Ok(source.query_opt(sql, &[&move_id, &SWITCH_ROW_COUNT_MAX]).await?.is_some())
}

/// Stops the key's writers, copies their last changes, and makes the source refuse further ones. Unless
/// it returns true, transactions may be open.
async fn freeze_key(
    copier: &Copier<'_>,
    switcher: &Client,
    key: &str,
    check_schemas: impl AsyncFn() -> Result<(), ServerError>,
    round_id: i64,
) -> Result<bool, ServerError> {
    let &Copier { source, target, move_id, .. } = copier;
    // A push that waits for this lock can hold its device's row until its own timeout.
    switcher.batch_execute(&format!("{BEGIN_SWITCH_SQL}; SELECT pg_advisory_xact_lock({move_id}); SET LOCAL lock_timeout = '1s'")).await?;
    if has_many_changes(source, move_id).await? {
        return Ok(false);
    }
    source
        .batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SET LOCAL lock_timeout = '1s'")
        .await?;
    copier.copy_changes().await?;
    let sql = "UPDATE muster.key_copies SET round_id = $2 WHERE move_id = $1";
    target.execute(sql, &[&move_id, &round_id]).await?;
    target.batch_execute("COMMIT").await?;
    source.batch_execute("SET LOCAL synchronous_commit = off; COMMIT").await?;
    check_schemas().await?;
    let tables = copier.layout.iter_moved_tables();
    let columns = BTreeMap::from_iter(tables.map(|table| (&table.name, table.list_column_names())));
    let sql = "UPDATE muster.key_moves SET state = 'switched', round_id = $2, digest_columns = $3
        WHERE id = $1 AND state = 'copying'";
    if switcher.execute(sql, &[&move_id, &round_id, &Json(columns)]).await? == 0 {
        return Err(muster_postgres::Error::Interrupted(
            "another command has changed the move".into(),
        )
        .into());
    }
    mark_fenced(switcher, key).await?;
    devices::release_devices(switcher, move_id, key).await?;
    switcher.batch_execute("COMMIT").await?;
    Ok(true)
}

/// Gives the target the frozen key and its devices in one transaction, unless it has them. Returns the key's generation.
async fn serve_key(
    source: &Client,
    target: &Client,
    key_move: &KeyMove,
    key: &str,
    generation_max: i64,
) -> Result<i64, ServerError> {
    let sql =
        "UPDATE muster.shard_keys SET is_fenced = false WHERE shard_key = $1 RETURNING generation";
    if let Some(row) = target.query_opt(sql, &[&key]).await? {
        return Ok(row.get(0));
    }
    copy_revocations(std::slice::from_ref(source), target).await?;
    copy_restored_epochs(std::slice::from_ref(source), target, key).await?;
    target.batch_execute("BEGIN").await?;
    let sql = "DELETE FROM muster.key_copies WHERE (move_id, round_id) = ($1, $2)";
    if target.execute(sql, &[&key_move.id, &key_move.round_id]).await? == 0 {
        return Err(create_error("the target has lost changes that were copied to it; cancel the move and begin it again".into()));
    }
    let generation = insert_key(target, key, generation_max).await?;
    devices::acquire_devices(source, target, key_move.id, key).await?;
    target.batch_execute("COMMIT").await?;
    Ok(generation)
}

/// Ends a move whose target does not serve the key yet. The source serves it again, and the target's copy is deleted.
pub async fn cancel_key_move(options: MoveOptions<'_>) -> Result<(), ServerError> {
    let (key, progress) = (options.key, options.report_progress);
    let run_cancellation = async |clients: &[Client]| {
        let unfinished_move = find_unfinished_move(clients, key).await?;
        if let Some(candidate) = &unfinished_move {
            let source = &clients[candidate.source_index];
            if candidate.state == "switched" {
                let target = candidate.target_index.map(|index| &clients[index]);
                let target = target.ok_or_else(|| {
                    create_error("the target may serve the key, and its URL is missing".into())
                })?;
                if has_key(target, key).await? || !has_key(source, key).await? {
                    return Err(create_error(format!(
                        "the key {key:?} has moved already; repeat the move to finish it"
                    )));
                }
                // The target can no longer take the key, even after a failover.
                target
                    .execute(
                        "UPDATE muster.key_copies SET round_id = NULL WHERE move_id = $1",
                        &[&candidate.id],
                    )
                    .await?;
            }
            let sql = "WITH key AS (UPDATE muster.shard_keys SET is_fenced = false WHERE shard_key = $2 AND $3)
                UPDATE muster.key_moves SET state = 'cancelled' WHERE id = $1";
            source.execute(sql, &[&candidate.id, &key, &(candidate.state == "switched")]).await?;
            capture::drop_triggers(source, candidate.id, progress).await?;
        }
        for client in clients {
            delete_copy(client, key, None, progress).await?;
        }
        let Some(own_state) = unfinished_move else {
            return Err(create_error(format!("no move of the key {key:?} is in progress")));
        };
        clients[own_state.source_index]
            .execute("DELETE FROM muster.key_moves WHERE id = $1", &[&own_state.id])
            .await?;
        Ok(())
    };
    options.run_with_retries(run_cancellation).await
}

/// Lets `target` accept the writes of `key` again after an earlier move. Fails during a move, or if a move has left
/// `target` rows that cannot have been updated since, while `has_other_owner`.
pub(super) async fn release_moved_key(
    clients: &[Client],
    target: &Client,
    key: &str,
    has_other_owner: bool,
) -> Result<(), ServerError> {
    if find_unfinished_move(clients, key).await?.is_some() {
        return Err(create_error(format!(
            "the key {key:?} is moving; finish the move or cancel it"
        )));
    }
    let sql = "SELECT 'purge' FROM muster.key_moves WHERE shard_key = $1 UNION ALL SELECT 'cancel' FROM muster.key_copies WHERE shard_key = $1";
    if has_other_owner && let Some(row) = target.query(sql, &[&key]).await?.first() {
        return Err(create_error(format!(
            "a move has left that shard outdated rows of the key {key:?}, and another shard has the key; run muster shards {} first",
            row.get::<_, &str>(0)
        )));
    }
    if let Some(row) =
        target.query_opt("SELECT id FROM muster.key_moves WHERE shard_key = $1", &[&key]).await?
    {
        capture::drop_triggers(target, row.get(0), &|_, _| {}).await?;
        target.execute("DELETE FROM muster.key_moves WHERE shard_key = $1", &[&key]).await?;
    }
    target.execute("DELETE FROM muster.key_copies WHERE shard_key = $1", &[&key]).await?;
    guards::drop_guards(target, key, &|_, _| {}).await
}
