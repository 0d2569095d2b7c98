//! Deletes a moved key's former rows, each only on proof that another shard got it as it is.
//!
//! The target has a proof for each row that it has compared: the row's version on the source, and a digest of its values. The
//! version outlasts a migration of the columns, and the digest outlasts a rewrite or a dump.

use std::collections::BTreeMap;

use muster_postgres::Client;
use tokio_postgres::Row;
use tokio_postgres::types::Json;

use super::rows::{self, format_digest, format_row_id};
use super::{KeyMove, MoveOptions, capture, create_error, guards, list_moves};
use crate::ServerError;
use crate::shards::keys::read_generations;
use crate::shards::layout::{Layout, Table};

const NAMED_ROW_COUNT_MAX: usize = 10;

/// The indexes, from 1, of the rows without a proof.
const UNPROVEN_SQL: &str = "
    SELECT index FROM unnest($2::bigint[], $3::bigint[], $4::bigint[]) WITH ORDINALITY AS own (row_id, row_xid, digest, index)
    WHERE NOT EXISTS (SELECT FROM muster.row_proofs AS proof
        WHERE (proof.move_id, proof.row_id) = ($1, own.row_id) AND (proof.row_xid = own.row_xid OR proof.digest = own.digest) OFFSET 0)";

struct Prover<'a> {
    key_move: &'a KeyMove,
    target: Option<&'a Client>,
    /// The shard that has the key, which may have left the target since.
    owner: &'a Client,
    owner_layout: Layout,
    digest_columns: BTreeMap<String, Vec<String>>,
}

impl Prover<'_> {
    /// What [`Self::check_rows`] needs of each deleted row.
    fn format_evidence(&self, table: &Table) -> String {
        let columns = self.digest_columns.get(&table.name);
        let columns =
            columns.filter(|names| names.iter().all(|name| table.find_column(name).is_ok()));
        format!(
            "{}, own.xmin::text::bigint, {}, {}, {}",
            format_row_id(table),
            columns.map_or("NULL::bigint".to_owned(), |names| format_digest(names)),
            format_digest(&table.list_column_names()),
            table.format_key_texts("own")
        )
    }

    /// Fails unless the target has a proof for each of `rows`, or the key's shard has an equal row.
    async fn check_rows(&self, table: &Table, rows: &[Row]) -> Result<(), ServerError> {
        let mut unproven = Vec::from_iter(rows);
        if let Some(target) = self.target {
            let [ids, xids, digests] = [0, 1, 2].map(|index| {
                Vec::from_iter(rows.iter().map(|row| row.get::<_, Option<i64>>(index)))
            });
            let indexes =
                target.query(UNPROVEN_SQL, &[&self.key_move.id, &ids, &xids, &digests]).await?;
            unproven = indexes.iter().map(|row| &rows[row.get::<_, i64>(0) as usize - 1]).collect();
        }
        let get_key = |row: &Row| row.get::<_, Vec<String>>(4);
        let owner_table = self.owner_layout.find_table(&table.name);
        if let Some(other) =
            owner_table.filter(|other| !unproven.is_empty() && other.columns == table.columns)
        {
            let keys = serde_json::Value::from_iter(unproven.iter().map(|row| get_key(row)));
            let sql = format!(
                "SELECT {} FROM {} AS own WHERE {} AND {}",
                format_digest(&table.list_column_names()),
                other.format_relation(),
                rows::format_key_condition(table, &keys.to_string()),
                self.owner_layout.format_membership(other, "own")
            );
            let equal_rows = self.owner.query(&sql, &[]).await?;
            let digests =
                foldhash::HashSet::from_iter(equal_rows.iter().map(|row| row.get::<_, i64>(0)));
            unproven.retain(|row| !digests.contains(&row.get::<_, i64>(3)));
        }
        if unproven.is_empty() {
            return Ok(());
        }
        let keys = unproven
            .iter()
            .take(NAMED_ROW_COUNT_MAX)
            .map(|row| format!("{{{}}}", get_key(row).join(",")));
        Err(create_error(format!(
            "{}: nothing proves that the rows {}{} of shard {} have moved as they are, so they may be the only copy; \
             copy them to the key's shard and repeat the purge, or add --discard-unproven-rows",
            table.name,
            Vec::from_iter(keys).join(", "),
            if unproven.len() > NAMED_ROW_COUNT_MAX { " and more" } else { "" },
            self.key_move.source_index
        )))
    }
}

/// Deletes the rows that finished moves of the key have left on their sources. Returns their number. Without
/// `discards_unproven_rows`, it stops at a row that may be the only copy.
pub async fn purge_shard_key(
    options: MoveOptions<'_>,
    discards_unproven_rows: bool,
) -> Result<u64, ServerError> {
    let (key, progress) = (options.key, options.report_progress);
    let run_purge = async |clients: &[Client]| {
        let mut row_count = 0;
        let generations = read_generations(clients, key).await?;
        let moves = list_moves(clients, key).await?;
        for key_move in moves.iter().filter(|candidate| candidate.state == "finished") {
            let source = &clients[key_move.source_index];
            let sql = "SELECT generation, digest_columns FROM muster.key_moves WHERE id = $1";
            let row = source.query_one(sql, &[&key_move.id]).await?;
            // A restore can have given a shard the key as it was before this move.
            let generation_min = row.get::<_, i64>(0).max(generations[key_move.source_index] + 1);
            let owner_index = (0..clients.len()).max_by_key(|&index| generations[index]);
            let Some(owner_index) =
                owner_index.filter(|&index| generations[index] >= generation_min)
            else {
                return Err(create_error(format!(
                    "no other shard has the key {key:?} as it was moved, so shard {} may have its only rows",
                    key_move.source_index
                )));
            };
            let layout = Layout::load(source, &key_move.layout, key, false).await?;
            let prover = Prover {
                key_move,
                target: key_move.target_index.map(|index| &clients[index]),
                owner: &clients[owner_index],
                owner_layout: Layout::load(&clients[owner_index], &key_move.layout, key, false)
                    .await?,
                digest_columns: row.get::<_, Json<_>>(1).0,
            };
            layout.check_replica_hooks()?;
            rows::check_unreferenced(source, &layout).await?;
            guards::guard_purged_key(source, &layout, key, progress).await?;
            let check_rows = async |table: &Table, rows: &[Row]| match discards_unproven_rows {
                true => Ok(()),
                false => prover.check_rows(table, rows).await,
            };
            let format_evidence = |table: &Table| prover.format_evidence(table);
            row_count +=
                rows::delete_rows(source, &layout, format_evidence, check_rows, progress).await?;
            capture::drop_triggers(source, key_move.id, progress).await?;
            if let Some(target) = prover.target {
                rows::delete_proofs(target, key_move.id).await?;
            }
            source.execute("DELETE FROM muster.key_moves WHERE id = $1", &[&key_move.id]).await?;
        }
        Ok(row_count)
    };
    options.run_with_retries(run_purge).await
}
