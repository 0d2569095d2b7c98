//! What PostgreSQL says about a result with writes: at its own position, and at the other positions
//! from which its device has rows.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use super::oracle::{Oracle, Selection, WrittenRows, list_differing_keys};
use crate::application::ValueSource;
use crate::connection::{Row, Rows};
use crate::device::{Observation, Overlay, Position, Write};
use crate::error::Result;
use crate::history::State;
use crate::log::{JsonObject, LocalId};
use crate::shard::View;

const SPARE_ROW_COUNT_MIN: usize = 25;

pub(super) struct Evidence {
    /// The members at the result's position.
    pub confirmed: Rows,
    /// The members after the effects of the pending writes.
    pub expected: Rows,
    pub written_rows: Arc<WrittenRows>,
    /// The whole root rows of [`Self::list_image_keys`].
    pub images: Rows,
    /// Those of them in which the arguments of pending writes falsify a conjunct.
    pub removed_keys: HashSet<u64>,
    /// The result of [`super::inheritance::find_inherited_rows`].
    pub inherited_rows: HashMap<u64, Position>,
    pub verdicts: Verdicts,
    pub variants: Vec<Variant>,
}

/// The members that writes concern whose verdicts the device has stored, and the query has not.
#[derive(Default)]
pub(super) struct Verdicts {
    pub decided_keys: HashSet<u64>,
    /// Those that a rejected write concerns.
    pub rejected_keys: HashSet<u64>,
    /// Those that a rejected write had removed.
    pub restored_keys: HashSet<u64>,
}

/// Why a device has rows from another position than a result's own.
#[derive(Clone, Copy, Default)]
pub(super) struct Origin {
    /// The first pending write whose images can be from there.
    pub image_write_id: Option<LocalId>,
    /// The query itself was there while a write was pending.
    pub is_own: bool,
    /// A row of [`Evidence::list_unconfirmed_keys`] has had no newer copy since.
    pub has_last_copy: bool,
    /// It is after the result's position.
    pub is_newer: bool,
}

/// How the members at another position, with the device's writes, differ from the expected ones.
pub(super) struct Variant {
    pub state: State,
    pub origin: Origin,
    /// By key: the rows that are not expected, or not with these values.
    pub rows: HashMap<u64, Arc<Row>>,
    /// The expected rows that are no members there.
    pub absent_keys: HashSet<u64>,
    /// The rows that a write brought into the result there.
    pub admitted_keys: HashSet<u64>,
    /// The rows that a pending write targets, or whose partner or witness it targets.
    pub written_keys: HashSet<u64>,
    /// As [`Evidence::images`].
    pub images: Rows,
}

impl Evidence {
    pub async fn collect(
        oracle: &mut Oracle,
        observation: &Observation,
        selection: Selection,
    ) -> Result<Self> {
        let (view, state) = (&observation.result.view, observation.result.state);
        let pending = observation.get_pending_writes();
        let confirmed = oracle.select_rows(view, selection, state, &[]).await?;
        let expected = oracle.select_rows(view, selection, state, pending).await?;
        let written_rows =
            if pending.is_empty() { Arc::default() } else { oracle.written_rows.clone() };
        let (images, removed_keys, inherited_rows, verdicts, variants) = Default::default();
        let mut evidence = Self {
            confirmed,
            expected,
            written_rows,
            images,
            removed_keys,
            inherited_rows,
            verdicts,
            variants,
        };
        if !pending.is_empty() {
            evidence.add_images(oracle, observation).await?;
        }
        Ok(evidence)
    }

    /// The shown rows that PostgreSQL does not return with these values.
    fn list_differing_rows<'a>(&self, observation: &'a Observation) -> Vec<&'a Row> {
        let hashes = HashSet::<u64>::from_iter(self.expected.iter().map(|row| row.hash));
        let rows = observation.result.get_rows().iter().map(|row| &**row);
        rows.filter(|row| !hashes.contains(&row.hash)).collect()
    }

    /// The written rows whose values at the result's position the device lacks, as the result admits:
    /// they were shown before, and neither its window nor a result that is as new has them.
    pub fn list_unconfirmed_keys(&self, observation: &Observation) -> HashSet<u64> {
        let Observation { result, previous: Some(previous), overlay: Some(overlay), .. } =
            observation
        else {
            return HashSet::new();
        };
        let window = self.confirmed.iter().take(get_window_size(&result.view));
        let known_rows = window.chain(overlay.peers.iter().flat_map(|peer| peer.get_rows()));
        let is_unconfirmed = |key: &u64| {
            result.is_awaiting_confirmation
                && self.written_rows.contains_key(&(result.view.query.get_root_table(), *key))
                && previous.get_rows().iter().any(|row| row.key == *key)
                && known_rows.clone().all(|row| row.key != *key)
        };
        self.list_differing_rows(observation)
            .iter()
            .map(|row| row.key)
            .filter(is_unconfirmed)
            .collect()
    }

    /// The primary keys of the rows that a pending write targets, and that are shown with other values than
    /// the expected ones. A count does not tell its rows, so for it they are those that are no members.
    fn list_image_keys(&self, observation: &Observation) -> Vec<Arc<Row>> {
        let query = &observation.result.view.query;
        let keys = match query.is_count() {
            true => {
                let keys = HashSet::from_iter(self.written_rows.keys().map(|&(_, key)| key));
                &keys - &collect_keys(&self.confirmed)
            }
            false => self.list_differing_rows(observation).iter().map(|row| row.key).collect(),
        };
        let rows = keys
            .into_iter()
            .filter_map(|key| self.written_rows.get(&(query.get_root_table(), key)));
        rows.map(|row| row.key.clone()).collect()
    }

    async fn add_images(&mut self, oracle: &mut Oracle, observation: &Observation) -> Result<()> {
        let (view, state) = (&observation.result.view, observation.result.state);
        let (keys, pending) = (self.list_image_keys(observation), observation.get_pending_writes());
        self.images = oracle.select_images(view, &keys, state, pending).await?;
        let root = view.query.get_root_table();
        for image in self.images.iter() {
            let written_row = &self.written_rows[&(root, image.key)];
            let names = oracle.get_table(root).columns.iter().map(|column| column.name.clone());
            let values = JsonObject::from_iter(names.zip(image.content.values.clone()));
            for conjunct in &view.query.conjuncts {
                let is_assigned = |&(_, column): &(usize, usize)| {
                    written_row.find_assignment(column) == Some(ValueSource::Arguments)
                };
                if let Some(sql) = &conjunct.root_sql
                    && conjunct.columns.iter().all(is_assigned)
                    && !oracle.is_true(view, sql, values.clone()).await?
                {
                    self.removed_keys.insert(image.key);
                }
            }
        }
        Ok(())
    }

    pub async fn add_verdicts(
        &mut self,
        oracle: &mut Oracle,
        observation: &Observation,
        overlay: &Overlay,
    ) -> Result<()> {
        let result = &observation.result;
        let (view, state) = (&result.view, result.state);
        let mut decided = overlay.list_writes_after(result.watermark);
        decided.retain(|write| write.local_id <= result.decided_id);
        if decided.is_empty() {
            return Ok(());
        }
        let accepted = Vec::from_iter(decided.iter().filter(|w| !w.is_rejected()).cloned());
        let with_accepted =
            oracle.select_rows(view, Selection::AllMembers, state, &accepted).await?;
        let with_all = oracle.select_rows(view, Selection::AllMembers, state, &decided).await?;
        let mut decided_keys = oracle.list_written_keys(view, |_| true).await?;
        let mut rejected_keys = oracle.list_written_keys(view, Write::is_rejected).await?;
        rejected_keys.extend(list_differing_keys(&with_accepted, &with_all));
        decided_keys.extend(list_differing_keys(&self.confirmed, &with_accepted));
        decided_keys.extend(&rejected_keys);
        let restored_keys = &collect_keys(&with_accepted) - &collect_keys(&with_all);
        self.verdicts = Verdicts { decided_keys, rejected_keys, restored_keys };
        Ok(())
    }

    pub async fn select_variant(
        &self,
        oracle: &mut Oracle,
        (observation, overlay): (&Observation, &Overlay),
        Position { state, watermark }: Position,
        origin: Origin,
    ) -> Result<Variant> {
        let result = &observation.result;
        let view = &result.view;
        let mut writes = overlay.list_writes_after(watermark);
        writes.retain(|write| write.local_id > result.decided_id || !write.is_rejected());
        let mut before = None;
        if let Some(id) = origin.image_write_id {
            let earlier = &writes[..writes.partition_point(|write| write.local_id < id)];
            before = Some(oracle.select_rows(view, Selection::AllMembers, state, earlier).await?);
        }
        let after = oracle.select_rows(view, Selection::AllMembers, state, &writes).await?;
        let hashes = HashSet::<u64>::from_iter(self.expected.iter().map(|row| row.hash));
        let rows = after.iter().filter(|row| !hashes.contains(&row.hash));
        let rows = HashMap::from_iter(rows.map(|row| (row.key, row.clone())));
        let keys = self.list_image_keys(observation);
        let images = oracle.select_images(view, &keys, state, &writes).await?;
        let is_shown = |row: &Arc<Row>| rows.contains_key(&row.key);
        let mut written_keys = HashSet::new();
        if !writes.is_empty() && (view.query.is_count() || result.get_rows().iter().any(is_shown)) {
            let is_pending = |write: &Write| write.local_id > result.watermark;
            written_keys = oracle.list_written_keys(view, is_pending).await?;
        }
        let mut admitted_keys = HashSet::new();
        if let Some(before) = before {
            let limit = view.get_limit().filter(|_| !view.query.is_count()).unwrap_or(usize::MAX);
            let visible_keys = collect_keys(&before[..before.len().min(limit)]);
            let changed_keys = list_differing_keys(&before, &after).into_iter();
            admitted_keys.extend(changed_keys.filter(|key| !visible_keys.contains(key)));
        }
        let absent_keys = &collect_keys(&self.expected) - &collect_keys(&after);
        Ok(Variant { state, origin, rows, absent_keys, admitted_keys, written_keys, images })
    }
}

/// The number of members that a device gets.
pub(super) fn get_window_size(view: &View) -> usize {
    let limit = view.get_limit().unwrap_or(usize::MAX);
    limit.saturating_add(SPARE_ROW_COUNT_MIN.max(limit / 4))
}

pub(super) fn collect_keys(rows: &[Arc<Row>]) -> HashSet<u64> {
    rows.iter().map(|row| row.key).collect()
}

/// Lists the other positions from which the device can have rows for `observation`.
/// `departure_positions` are the last ones at which its rows that are no members were members.
pub(super) fn list_origins(
    observation: &Observation,
    overlay: &Overlay,
    departure_positions: impl Iterator<Item = Position>,
) -> BTreeMap<Position, Origin> {
    let view = &observation.result.view;
    let mut origins = BTreeMap::<Position, Origin>::new();
    for write in overlay.pending.iter().filter(|write| write.affects_query(&view.query)) {
        let Some(context) = write.context.get() else { continue };
        for &position in &context.image_positions {
            origins.entry(position).or_default().image_write_id.get_or_insert(write.local_id);
        }
        for result in context.results.iter().filter(|result| result.view.id == view.id) {
            origins.entry(result.get_position()).or_default().is_own = true;
        }
    }
    for position in departure_positions {
        origins.entry(position).or_default().is_own = true;
        // The newest copy of a row that has left may be that of a list that has since fallen behind.
        for &older in overlay.older_positions.iter().filter(|&&older| older > position) {
            origins.entry(older).or_default();
        }
    }
    for &position in &overlay.newer_positions {
        origins.entry(position).or_default().is_newer = true;
    }
    origins.retain(|position, _| position.state != observation.result.state);
    origins
}
