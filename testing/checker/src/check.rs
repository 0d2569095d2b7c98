//! Runs every check on every shard, in parallel.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::task::{JoinSet, spawn_blocking};
use xxhash_rust::xxh3::xxh3_64;

use crate::claims::Claim;
use crate::connection::Connection;
use crate::device::{DeviceRecord, Observation, read_device};
use crate::digests::{ViewResults, check_digests};
use crate::error::{CheckError, Result};
use crate::interface::{CheckInput, CheckReport, Part, Rule};
use crate::log::{Event, Record, Start, find_logs, read_log};
use crate::replay::{Replay, copy_database};
use crate::results::check_results;
use crate::shard::{Shard, View};
use crate::verdicts::{Batch, check_batches};
use crate::workers::{count_workers, resume_panic, run_workers, split_evenly};

const WORKER_COUNT_MAX: usize = 32;
/// The estimated time to check a write, and a result or a claim.
const WRITE_US: usize = 600;
const RESULT_US: usize = 500;

/// What one device needs a replay database for.
type Sampled = (Vec<Observation>, Vec<Claim>);

/// Checks a finished run against the promises. A broken promise is in the report, not an error.
pub async fn check(input: &CheckInput) -> Result<CheckReport> {
    let load_shard = |shard| Shard::load(&input.app_directory, shard).map(Arc::new);
    let shards = input.shards.iter().map(|shard| shard.as_ref().map(load_shard).transpose());
    let moved_key = input.key_move.as_ref().map(|key_move| {
        Result::<_>::Ok((
            Arc::new(Shard::load_moved_key(input, key_move)?),
            key_move.devices.clone(),
        ))
    });
    let shards =
        Shards { by_index: shards.collect::<Result<_>>()?, moved_key: moved_key.transpose()? };
    let shards = Arc::new(shards);
    let mut paths = Vec::new();
    for directory in &input.log_directories {
        paths.extend(find_logs(directory)?);
    }
    if paths.is_empty() {
        return Err(CheckError::Input(format!("{:?} has no device log", input.log_directories)));
    }
    let mut devices: Vec<DeviceRecord> = stream::iter(paths)
        .map(|path| {
            let shards = shards.clone();
            spawn_blocking(move || load_device(&shards, path))
        })
        .buffer_unordered(get_worker_count_max())
        .map(resume_panic)
        .try_filter_map(async |device| Ok(device))
        .try_collect()
        .await?;
    devices.sort_by_key(|device| device.start.device);

    // Every part finds what needs no database, and the first one reports it.
    let (mut common_report, mut decided) = (CheckReport::default(), HashSet::new());
    let mut checks =
        Vec::from_iter(
            shards.by_index.iter().flatten().map(|shard| {
                (shard, list_batches(shard, &devices, &mut decided, &mut common_report))
            }),
        );
    // Its pushes are among those of its source and its target.
    checks.extend(shards.moved_key.iter().map(|(shard, _)| (shard, Vec::new())));
    for device in &mut devices {
        common_report.merge(std::mem::take(&mut device.report));
    }
    let mut report = if input.part.index == 0 { common_report } else { CheckReport::default() };
    for (shard, batches) in checks {
        let is_own = |device: &mut DeviceRecord| {
            shards.find_shard(&device.start).is_some_and(|item| Arc::ptr_eq(item, shard))
        };
        let devices = devices.extract_if(.., is_own).collect();
        check_shard(shard, devices, batches, input.part, &mut report).await?;
    }
    Ok(report)
}

struct Shards {
    by_index: Vec<Option<Arc<Shard>>>,
    /// With its devices.
    moved_key: Option<(Arc<Shard>, BTreeSet<u32>)>,
}

impl Shards {
    /// The shard whose history the device sees, or `None` if another machine checks it.
    fn find_shard(&self, start: &Start) -> Option<&Arc<Shard>> {
        match &self.moved_key {
            Some((shard, devices)) if devices.contains(&start.device) => Some(shard),
            _ => self.by_index[start.shard as usize].as_ref(),
        }
    }
}

fn get_worker_count_max() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from).min(WORKER_COUNT_MAX)
}

/// Returns `None` if the device's shard is not checked.
fn load_device(shards: &Shards, path: PathBuf) -> Result<Option<DeviceRecord>> {
    let mut records = read_log(&path)?;
    let first_record = records.next().transpose()?;
    let create_error = |problem| CheckError::Input(format!("{} {problem}", path.display()));
    let Some(Event::Start(start)) = first_record.as_ref().map(|record| record.event.clone()) else {
        return Err(create_error("does not begin with a start event"));
    };
    if start.shard as usize >= shards.by_index.len() {
        return Err(create_error("names an unknown shard"));
    }
    let Some(shard) = shards.find_shard(&start) else { return Ok(None) };
    let records = first_record.map(Ok).into_iter().chain(records);
    let records: Vec<Record> = records.collect::<Result<_, _>>()?;
    read_device(shard, start, records).map(Some)
}

async fn check_shard(
    shard: &Arc<Shard>,
    devices: Vec<DeviceRecord>,
    batches: Vec<Batch>,
    part: Part,
    report: &mut CheckReport,
) -> Result<()> {
    let mut views = BTreeMap::<usize, ViewResults>::new();
    let mut sampled = Vec::new();
    for device in devices {
        let (with_rows, without_rows): (Vec<_>, Vec<_>) =
            device.observations.into_iter().partition(|o| o.result.rows.is_some());
        let (local_claims, claims): (Vec<_>, _) =
            device.claims.into_iter().partition(|claim| claim.view.query.is_row_local);
        sampled.push((with_rows, claims));
        for observation in without_rows {
            get_results(&mut views, &observation.result.view).earlier_results.push(observation);
        }
        for observation in device.final_results {
            get_results(&mut views, &observation.result.view).final_results.push(observation);
        }
        for claim in local_claims {
            get_results(&mut views, &claim.view).claims.push(claim);
        }
    }

    // A view's id depends on the order in which the logs were read, but its text does not.
    views.retain(|_, results| {
        xxh3_64(results.view.to_string().as_bytes()) as usize % part.count == part.index
    });
    let weigh_device =
        |(observations, claims): &Sampled| (observations.len() + claims.len()) * RESULT_US;
    let weigh_batch = |batch: &Batch| batch.writes.len() * WRITE_US;
    let sampled = split_evenly(sampled, part.count, weigh_device).swap_remove(part.index);
    let batches = split_evenly(batches, part.count, weigh_batch).swap_remove(part.index);

    let mut tasks = JoinSet::<Result<CheckReport>>::new();
    let views = Arc::new(Mutex::new(views.into_values()));
    for _ in 0..get_worker_count_max() {
        let (shard, views) = (shard.clone(), views.clone());
        tasks.spawn(async move {
            let mut connection = Connection::open(&shard.input.database_url, None).await?;
            let mut report = CheckReport::default();
            let take_view = || views.lock().expect("no holder of the lock panics").next();
            while let Some(results) = take_view() {
                check_digests(&shard, &mut connection, results, &mut report).await?;
            }
            Ok(report)
        });
    }

    let work_us =
        sampled.iter().map(weigh_device).chain(batches.iter().map(weigh_batch)).sum::<usize>();
    let count_max = count_workers(shard, work_us).min(get_worker_count_max());
    let names = copy_database(&shard.input, count_max).await?;
    let helper_count = get_worker_count_max() / names.len() - 1;
    let replays = names.iter().map(|name| Replay::open(shard.clone(), name, helper_count));
    let replays = try_join_all(replays).await?;
    let (replays, reports) =
        run_workers(shard, replays, batches, weigh_batch, check_batches).await?;
    reports.into_iter().for_each(|part| report.merge(part));
    let (observations, claims): (Vec<_>, Vec<_>) = sampled.into_iter().unzip();
    let observations = observations.into_iter().flatten().collect();
    check_results(shard, replays, observations, claims.into_iter().flatten().collect(), report)
        .await?;
    while let Some(outcome) = tasks.join_next().await {
        report.merge(resume_panic(outcome)?);
    }
    Ok(())
}

fn get_results<'a>(
    views: &'a mut BTreeMap<usize, ViewResults>,
    view: &Arc<View>,
) -> &'a mut ViewResults {
    views.entry(view.id).or_insert_with(|| ViewResults {
        view: view.clone(),
        final_results: Vec::new(),
        earlier_results: Vec::new(),
        claims: Vec::new(),
    })
}

/// Pairs the history's pushes with the logged writes. A write that no device made, and one that was
/// decided twice, are violations. `decided` has the stream and the sequence of each write of the other shards.
fn list_batches<'a>(
    shard: &'a Shard,
    devices: &[DeviceRecord],
    decided: &mut HashSet<(&'a str, u64)>,
    report: &mut CheckReport,
) -> Vec<Batch> {
    let writes = devices.iter().flat_map(|device| &device.writes);
    let writes: HashMap<_, _> = writes.map(|w| ((w.stream_id.as_str(), w.sequence), w)).collect();
    let numbers: HashMap<_, _> =
        devices.iter().map(|d| (&d.start.subject, d.start.device)).collect();
    let mut add_violation = |stream_id: &String, state: usize, problem: String| {
        let subject = &shard.streams.by_id[stream_id].subject;
        let transaction = &shard.history.transactions[state - 1];
        let message = format!(
            "the transaction that ends at LSN {:#x} {problem} of stream {stream_id} of {subject}",
            transaction.lsn
        );
        let device = numbers.get(subject).copied().unwrap_or(u32::MAX);
        report.add_violation(Rule::ExactlyOnce, device, transaction.time_us, message);
    };
    for (stream_id, stream) in &shard.streams.by_id {
        if let Some(state) = stream.regression {
            add_violation(
                stream_id,
                state,
                "made decided writes undecided: it lowered the sequence".into(),
            );
        }
    }
    let mut batches = Vec::new();
    let mut last_states = HashMap::new();
    for pushes in shard.streams.pushes.chunk_by(|left, right| left.state == right.state) {
        let mut batch = Batch { state: pushes[0].state, earliest_state: 0, writes: Vec::new() };
        let mut is_complete = true;
        for push in pushes {
            let last_state =
                last_states.insert(&shard.streams.by_id[&push.stream_id].subject, push.state);
            batch.earliest_state =
                batch.earliest_state.max(last_state.filter(|&s| s < push.state).unwrap_or(0));
            for sequence in push.sequences.clone() {
                let Some(&write) = writes.get(&(push.stream_id.as_str(), sequence)) else {
                    add_violation(
                        &push.stream_id,
                        push.state,
                        format!("decided the unsaved write {sequence}"),
                    );
                    is_complete = false;
                    break;
                };
                if !decided.insert((&push.stream_id, sequence)) {
                    let problem = format!("decided, like another shard, the write {sequence}");
                    add_violation(&push.stream_id, push.state, problem);
                }
                batch.writes.push(write.clone());
            }
        }
        batches.extend((is_complete && !batch.writes.is_empty()).then_some(batch));
    }
    batches
}
