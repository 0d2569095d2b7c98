//! Three devices that use only counters 1 and 2, and ones that do not exist.

use std::sync::OnceLock;
use std::time::{Duration, Instant};

use muster_plan::Value;
use muster_protocol::{ClientMessage, PushReply};

use super::fixture::Fixture;

const INTERVAL: Duration = Duration::from_millis(50);

/// Takes the number of the round, from 1.
type Step<'a> = Box<dyn FnMut(u32) + Send + 'a>;

/// Returns the p99 and the maximum of each device's delays.
pub fn measure_delays(fixture: &Fixture, duration: Duration, action: impl FnOnce()) -> String {
    let steps = [
        ("change", create_change_step(fixture)),
        ("write", create_write_step(fixture)),
        ("query", create_query_step(fixture)),
    ];
    let (start_time, end_time) = (Instant::now(), &OnceLock::new());
    std::thread::scope(|scope| {
        let threads = steps.map(|(name, step)| (name, scope.spawn(|| repeat_step(step, end_time))));
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(action));
        end_time.set(Instant::now().max(start_time + duration)).unwrap();
        result.unwrap();
        let descriptions = threads.map(|(name, thread)| {
            let mut delays = thread.join().unwrap();
            delays.sort();
            let get_ms = |percent: usize| delays[(delays.len() - 1) * percent / 100].as_millis();
            format!("{name} {}/{}", get_ms(99), get_ms(100))
        });
        format!("{} ms in {:.1?}", descriptions.join(", "), start_time.elapsed())
    })
}

/// A step that overruns also counts for the rounds that should have started meanwhile.
fn repeat_step(mut step: Step<'_>, end_time: &OnceLock<Instant>) -> Vec<Duration> {
    let mut delays = Vec::new();
    for round in 1.. {
        let start_time = Instant::now();
        step(round);
        let elapsed = start_time.elapsed();
        delays.extend(std::iter::successors(Some(elapsed), |delay| delay.checked_sub(INTERVAL)));
        if end_time.get().is_some_and(|end_time| start_time > *end_time) {
            break;
        }
        std::thread::sleep(INTERVAL.saturating_sub(elapsed));
    }
    delays
}

fn create_change_step(fixture: &Fixture) -> Step<'_> {
    let (mut device, writer) = (fixture.connect_device("viewer"), fixture.connect_to_database());
    let subscription = fixture.create_subscription(0, "counter", Value::Int(1));
    device.send_message(ClientMessage::Subscribe(vec![subscription]));
    device.receive_update(0);
    Box::new(move |_| {
        writer.run_sql("UPDATE counters SET number = number + 1 WHERE id = 1");
        device.receive_update(0);
    })
}

fn create_write_step(fixture: &Fixture) -> Step<'_> {
    let (mut device, mutation) = (fixture.connect_device("writer"), fixture.create_increment(2));
    Box::new(move |round| {
        let reply = device.push(round.into(), vec![mutation.clone()]);
        assert!(matches!(reply, PushReply::Committed(_)), "{reply:?}");
    })
}

fn create_query_step(fixture: &Fixture) -> Step<'_> {
    let mut device = fixture.connect_device("browser");
    let mut subscription = fixture.create_subscription(0, "counter", Value::Null);
    Box::new(move |round| {
        subscription.id = round;
        subscription.arguments = muster_plan::encode_row(&[Value::Int(-i64::from(round))]).into();
        device.send_message(ClientMessage::Subscribe(vec![subscription.clone()]));
        device.receive_update(round);
        device.send_message(ClientMessage::Unsubscribe(vec![round]));
    })
}
