//! The cost of a write as pending writes accumulate, for each pair of a query's form and a write's.
//!
//! A numeric argument replaces the highest number of pending writes. Another one selects a query by its name.

#[allow(dead_code)]
#[path = "../tests/display/device.rs"]
mod device;
#[allow(dead_code)]
#[path = "../tests/display/wicklow.rs"]
mod wicklow;
#[path = "../tests/display/write_forms.rs"]
mod write_forms;

use std::time::Instant;

use write_forms::{QUERIES, WRITES, create_wicklow};

const SAMPLE_COUNT: u32 = 100;
const PENDING_COUNT_MIN: u32 = 500;

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1).filter(|item| !item.starts_with('-')));
    let pending_count_max =
        arguments.iter().find_map(|argument| argument.parse().ok()).unwrap_or(50_000);
    let filter = arguments.iter().find(|argument| argument.parse::<u32>().is_err());
    println!("median at {PENDING_COUNT_MIN} and at {pending_count_max} pending writes");
    for query in QUERIES.into_iter().filter(|query| filter.is_none_or(|name| query.0 == *name)) {
        print!("{:26}", query.0);
        for (name, write) in WRITES {
            let (mut wicklow, mut durations) = (create_wicklow(query), Vec::new());
            for count in 1..=pending_count_max {
                let start = Instant::now();
                write(&mut wicklow, count);
                durations.push(start.elapsed());
            }
            let [first, last] = [PENDING_COUNT_MIN, pending_count_max].map(|count| {
                let samples = &mut durations[(count - SAMPLE_COUNT) as usize..count as usize];
                *samples.select_nth_unstable(SAMPLE_COUNT as usize / 2).1
            });
            print!("  {name} {:>5} {:>5} us", first.as_micros(), last.as_micros());
        }
        println!();
    }
}
