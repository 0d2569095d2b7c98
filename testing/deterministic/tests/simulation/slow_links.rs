//! On any link, settling takes little more than its bytes need, and a large value delays no list.

use std::time::Duration;

use muster_simulation::{LinkSpeed, Options, SlowLinkCase, run_slow_link};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

const SEED_COUNT: u64 = 200;
/// What a connection sends besides values, or loses in its reset: `Hello` and an unfinished piece.
const CONNECTION_SIZE: u64 = 2500;
/// What is in flight before a link is measured, if the transfer is larger than a first flight.
const INITIAL_WINDOW_SIZE: u64 = 16 << 10;
const FIRST_FLIGHT_SIZE_MAX: u64 = 64 << 10;

fn create_case(bits_per_s: u64, writes: (usize, usize), rows: (usize, usize)) -> SlowLinkCase {
    SlowLinkCase {
        seed: 0,
        speed: LinkSpeed { bits_per_s: [bits_per_s; 2], round_trip: Duration::from_millis(80) },
        reset_interval: None,
        write_count: writes.0,
        write_size: writes.1,
        row_count: rows.0,
        row_size: rows.1,
        is_large_set: false,
        is_busy: false,
    }
}

fn assert_settles(case: SlowLinkCase) {
    check_case(case, false).unwrap_or_else(|problem| panic!("{problem}"));
}

/// With `allows_stall`, the bounds include the time for which each direction delays the other.
fn check_case(case: SlowLinkCase, allows_stall: bool) -> Result<(), String> {
    let outcome = run_slow_link(case, Duration::from_secs(3000), Options::default());
    println!("{case:?} {outcome:?}");
    let LinkSpeed { bits_per_s, round_trip } = case.speed;
    let get_time = |size: u64, bits_per_s: u64| Duration::from_millis(size * 8000 / bits_per_s);
    // Dialling, `Hello`, and the doubling of the window until it fills the link.
    let connection_time =
        round_trip * 8 + get_time(CONNECTION_SIZE, bits_per_s[0].min(bits_per_s[1]));
    let reset_count =
        case.reset_interval.map_or(0.0, |interval| outcome.settle_time.div_duration_f64(interval))
            as u32;
    // A checkpoint waits up to 2 s for a backlog, and a set for its round.
    let fixed_time = Duration::from_millis(2500) + connection_time;
    let sizes = [case.write_count * case.write_size, case.row_count * case.row_size];
    let window_time = [0, 1].map(|index| match sizes[index] as u64 {
        size if size <= 2 * FIRST_FLIGHT_SIZE_MAX => get_time(size, bits_per_s[index]),
        _ => get_time(INITIAL_WINDOW_SIZE, bits_per_s[index]),
    });
    // One direction's first window delays the other direction's acknowledgements, once.
    let stall_time = if sizes.contains(&0) || !allows_stall {
        Duration::ZERO
    } else {
        window_time[0].max(window_time[1])
    };
    let time_max = outcome.transfer_time.mul_f64(1.3)
        + fixed_time
        + stall_time
        + connection_time * reset_count;
    // A checkpoint's acknowledgement waits behind one first window, and the next one behind the other.
    let delay_max = fixed_time
        + window_time[0].max(window_time[1])
        + window_time[0].min(window_time[1]) * u32::from(allows_stall)
        + connection_time;
    let problem = if !outcome.violations.is_empty() {
        "a promise is violated".into()
    } else if outcome.connection_count > 1 + reset_count as usize {
        "the device has timed out".into()
    } else if outcome.settle_time > time_max {
        format!("expected to settle within {time_max:?}")
    } else if outcome.small_list_delay > delay_max {
        format!("expected a delay within {delay_max:?}")
    } else {
        return Ok(());
    };
    Err(format!("{problem}: {case:?} {outcome:?}"))
}

#[test]
fn a_backlog_crosses_a_slow_link() {
    assert_settles(create_case(10_000, (500, 60), (0, 0)));
    assert_settles(create_case(64_000, (3000, 60), (0, 0)));
    assert_settles(create_case(64_000, (500, 600), (0, 0)));
    assert_settles(create_case(150_000, (1, 1_000_000), (0, 0)));
}

#[test]
fn a_large_list_crosses_a_slow_link_and_delays_no_other_list() {
    let reset_interval = Some(Duration::from_secs(25));
    assert_settles(SlowLinkCase { reset_interval, ..create_case(190_000, (0, 0), (1, 1_000_000)) });
    assert_settles(create_case(64_000, (0, 0), (1, 1_000_000)));
    assert_settles(create_case(1_000_000, (0, 0), (3300, 1000)));
    assert_settles(SlowLinkCase {
        is_large_set: true,
        ..create_case(128_000, (0, 0), (5000, 200))
    });
}

#[test]
fn every_rate_reset_interval_and_value_size_makes_progress() {
    check_seeds(true);
}

#[test]
#[should_panic(expected = "expected to settle within")]
fn upload_and_download_do_not_delay_each_other() {
    check_seeds(false);
}

fn check_seeds(allows_stall: bool) {
    let seed_count =
        std::env::var("MUSTER_HISTORY_COUNT").map_or(SEED_COUNT, |count| count.parse().unwrap());
    let check_seed = |seed| {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let rates = [10_000, 20_000, 64_000, 200_000, 1_000_000, 10_000_000];
        let bits_per_s = [(); 2].map(|()| *rates.choose(rng).unwrap());
        // Up to about 4 minutes of bytes, in values of any size.
        let [writes, rows] = bits_per_s.map(|rate| {
            let total_size = rng.random_range(0..=(rate as usize * 40).min(1_000_000));
            let count = *[0, 1, 1, 10, 300].choose(rng).unwrap();
            (count, total_size / count.max(1))
        });
        let is_busy = rng.random_bool(0.5);
        check_case(
            SlowLinkCase {
                seed,
                speed: LinkSpeed {
                    bits_per_s,
                    round_trip: Duration::from_millis(rng.random_range(0..400)),
                },
                reset_interval: rng
                    .random_bool(0.6)
                    .then(|| Duration::from_secs(rng.random_range(8..40))),
                is_large_set: rng.random_bool(0.3),
                is_busy,
                ..create_case(0, writes, rows)
            },
            allows_stall,
        )
    };
    let problems = Vec::from_iter((0..seed_count).filter_map(|seed| check_seed(seed).err()));
    assert!(problems.is_empty(), "{}", problems.join("\n"));
}
