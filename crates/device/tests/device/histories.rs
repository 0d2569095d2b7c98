//! Random histories of writes, pushes, checkpoints, restarts and database restores.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use crate::script::*;

const INITIAL_QUANTITY: i64 = 500;

#[derive(Clone, Debug)]
enum Step {
    Write,
    RunPush { is_rejected: bool },
    RefusePush,
    SendCheckpoint { is_ready: bool },
    Reconnect,
    Reopen,
    Wait,
    Backup,
    Restore,
}

#[derive(Clone, Default)]
struct Database {
    sequences: BTreeMap<StreamId, u64>,
    applied: Vec<(StreamId, u64)>,
    rejected: BTreeSet<(StreamId, u64)>,
}

struct History {
    script: Script,
    database: Database,
    backup: Database,
    connection: Option<ConnectionId>,
    pushes: VecDeque<Push>,
}

impl History {
    /// Accepts a new connection, and queues the pushes that have arrived.
    fn read_connection(&mut self) {
        let connection = self.script.links.first().map(|link| link.0);
        if self.connection != connection && connection.is_some() {
            self.pushes = filter_pushes(self.script.connect()).into();
        }
        self.connection = connection;
        self.pushes.extend(self.script.take_pushes());
    }

    fn run_push(&mut self, is_rejected: bool) {
        let Some(Push { stream_id, previous, first_sequence, mutations, .. }) =
            self.pushes.pop_front()
        else {
            return;
        };
        let database = &mut self.database;
        let get_cursor = |stream_id| StreamCursor {
            stream_id,
            sequence: database.sequences.get(&stream_id).copied().unwrap_or(0),
        };
        let mut required =
            previous.into_iter().chain([StreamCursor { stream_id, sequence: first_sequence - 1 }]);
        if let Some(missing) =
            required.find(|cursor| get_cursor(cursor.stream_id).sequence < cursor.sequence)
        {
            return self.script.receive(ServerMessage::PushReply(PushReply::Behind(get_cursor(
                missing.stream_id,
            ))));
        }
        let reached = database.sequences.entry(stream_id).or_default();
        for (sequence, mutation) in
            (first_sequence..).zip(mutations).skip((*reached + 1 - first_sequence) as usize)
        {
            *reached = sequence;
            match mutation {
                PushedMutation::Tombstone
                | PushedMutation::Discard
                | PushedMutation::DiscardCall { .. } => {}
                _ if is_rejected => drop(database.rejected.insert((stream_id, sequence))),
                _ => database.applied.push((stream_id, sequence)),
            }
        }
        self.script.receive(ServerMessage::PushReply(PushReply::Committed(StreamCursor {
            stream_id,
            sequence: *reached,
        })));
    }

    fn send_checkpoint(&mut self, is_ready: bool) {
        let streams = self.script.hello.clone().unwrap().streams;
        let get_sequence = |stream: &StreamState| {
            self.database.sequences.get(&stream.stream_id).copied().unwrap_or(0)
        };
        let mut checkpoint =
            self.script.create_checkpoint(&streams.iter().map(get_sequence).collect::<Vec<_>>());
        for (index, stream) in streams.iter().enumerate() {
            let new = self.database.rejected.range(
                (stream.stream_id, stream.decided_sequence + 1)..=(stream.stream_id, u64::MAX),
            );
            checkpoint
                .rejections
                .extend(new.map(|&(_, sequence)| self.script.create_rejection(index, sequence)));
        }
        let quantity = INITIAL_QUANTITY - self.database.applied.len() as i64;
        checkpoint
            .updates
            .extend(is_ready.then(|| self.script.create_replacement("stock", &[(1, quantity)])));
        self.script.receive(ServerMessage::Checkpoint(checkpoint));
    }

    fn run_step(&mut self, step: &Step) {
        self.read_connection();
        match *step {
            Step::Write => self.script.take_part(1),
            Step::RunPush { is_rejected } => self.run_push(is_rejected),
            Step::RefusePush if self.pushes.pop_front().is_some() => {
                self.script.receive(ServerMessage::PushReply(PushReply::Retry(create_error(
                    ErrorCode::Unavailable,
                    0,
                ))));
            }
            Step::RefusePush => {}
            Step::SendCheckpoint { is_ready } => self.send_checkpoint(is_ready),
            Step::Wait => {
                self.script.advance_time(SECOND * 2);
                self.script.receive_confirmation(std::time::Duration::ZERO);
            }
            Step::Backup => self.backup = self.database.clone(),
            Step::Reopen => {
                self.script.reopen(&["stock"]);
                self.connection = None;
            }
            Step::Reconnect => {
                [false, true].into_iter().for_each(|is_online| self.script.set_online(is_online))
            }
            Step::Restore => {
                self.database = self.backup.clone();
                self.run_step(&Step::Reconnect);
            }
        }
    }
}

fn generate_step() -> impl Strategy<Value = Step> {
    prop_oneof![
        6 => Just(Step::Write),
        6 => prop::bool::weighted(0.2).prop_map(|is_rejected| Step::RunPush { is_rejected }),
        5 => prop::bool::weighted(0.7).prop_map(|is_ready| Step::SendCheckpoint { is_ready }),
        2 => Just(Step::Reopen),
        5 => prop::sample::select(vec![Step::RefusePush, Step::Reconnect, Step::Wait, Step::Backup, Step::Restore]),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 40, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn each_write_is_applied_once_in_order_or_reported(steps in prop::collection::vec(generate_step(), 60)) {
        let script = Script::start(&[("stock", &[(1, INITIAL_QUANTITY)])]);
        let connection = script.links.first().map(|link| link.0);
        let mut history = History { script, database: Database::default(), backup: Database::default(), connection, pushes: VecDeque::new() };
        let healing = [Step::Wait, Step::RunPush { is_rejected: false }, Step::SendCheckpoint { is_ready: true }];
        for step in steps.iter().chain(healing.iter().cycle().take(180)) {
            history.run_step(step);
        }

        let History { mut script, database, .. } = history;
        let reported: BTreeSet<_> = script.get_reports().iter().map(|report| (report.stream_id, report.sequence)).collect();
        let saved: Vec<_> = script.events.iter().filter_map(|event| match event {
            Event::WriteSaved(write) => Some((write.stream_id, write.sequence)),
            _ => None,
        }).collect();
        let accepted: Vec<_> = saved.iter().copied().filter(|write| !reported.contains(write)).collect();
        prop_assert_eq!(&database.applied, &accepted);
        prop_assert_eq!(script.get_status().pending_write_count, 0);
        prop_assert_eq!(script.get_rows("stock"), [(1, INITIAL_QUANTITY - accepted.len() as i64)]);

        // The quantity rises only by rollbacks, so no write disappears and then reappears.
        let quantities: Vec<i64> = script.get_history("stock").iter().map(|rows| rows[0].1).collect();
        let rise: i64 = quantities.windows(2).map(|pair| (pair[1] - pair[0]).max(0)).sum();
        prop_assert!(rise <= reported.len() as i64, "{quantities:?}");
    }
}
