//! Runs simulated histories on every core, or replays one.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use clap::Parser;
use muster_simulation::{Coverage, Options, run_history};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs deterministic histories of devices, nodes and a database under faults, and checks the promises.
#[derive(Parser)]
struct Arguments {
    /// The number of histories.
    #[arg(long, default_value_t = 10_000)]
    histories: u64,
    /// The first of the consecutive seeds [default: random].
    #[arg(long)]
    first_seed: Option<u64>,
    /// The number of threads [default: one per core].
    #[arg(long)]
    threads: Option<usize>,
    /// The partitions of each node [default: 1, 2 or 4, by seed].
    #[arg(long)]
    partitions: Option<std::num::NonZeroUsize>,
    /// Makes half of the writes transactions of up to four mutations.
    #[arg(long)]
    transactions: bool,
    /// Gives the nodes some commits as summaries of their rows.
    #[arg(long)]
    bulk_changes: bool,
    /// Runs only this seed, and prints every step.
    #[arg(long, value_name = "SEED", conflicts_with_all = ["histories", "first_seed"])]
    replay: Option<u64>,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let first_seed =
        arguments.replay.or(arguments.first_seed).unwrap_or_else(|| rand::random::<u64>() >> 16);
    let history_count = if arguments.replay.is_some() { 1 } else { arguments.histories };
    let options = Options {
        is_traced: arguments.replay.is_some(),
        partition_count: arguments.partitions,
        has_transactions: arguments.transactions,
        has_bulk_changes: arguments.bulk_changes,
        ..Options::default()
    };
    let thread_count = arguments
        .threads
        .unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from));
    let (next_index, violation_count, coverage) =
        (AtomicU64::new(0), AtomicU64::new(0), Mutex::new(Coverage::default()));
    let promise_counts = Mutex::new(BTreeMap::new());
    let start = Instant::now();
    std::thread::scope(|scope| {
        for _ in 0..thread_count.max(1) {
            scope.spawn(|| {
                let indexes = std::iter::repeat_with(|| next_index.fetch_add(1, Ordering::Relaxed));
                for seed in indexes
                    .take_while(|&index| index < history_count)
                    .map(|index| first_seed.wrapping_add(index))
                {
                    let outcome = run_history(seed, options);
                    coverage
                        .lock()
                        .expect("no thread panics with the lock")
                        .merge(&outcome.coverage);
                    violation_count
                        .fetch_add((!outcome.violations.is_empty()).into(), Ordering::Relaxed);
                    for violation in outcome.violations {
                        let mut counts =
                            promise_counts.lock().expect("no thread panics with the lock");
                        *counts.entry(violation.promise).or_insert(0) += 1;
                        println!("seed {seed}: {violation}");
                    }
                }
            });
        }
    });
    if arguments.replay.is_none() {
        for (branch, count) in
            coverage.into_inner().expect("no thread panics with the lock").iter_counts()
        {
            println!("{count:>8} histories reached {branch:?}");
        }
    }
    for (promise, count) in promise_counts.into_inner().expect("no thread panics with the lock") {
        println!("{count:>8} histories violated {promise:?}");
    }
    let violation_count = violation_count.into_inner();
    println!(
        "{history_count} histories from seed {first_seed}, {violation_count} with a violation, in {:.1?}",
        start.elapsed()
    );
    if violation_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
