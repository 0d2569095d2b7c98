//! A device: the shipped core with its SQLite files, and a crash at any input.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use muster_device::{Action, Config, Device, Event, Output, Request, StorageLimits, Time};
use muster_plan::{Name, QueryPlan};
use rand::Rng;

use crate::application::{FAVOURED_QUERIES, bind_query, create_claims, format_arguments};
use crate::checker::Observed;
use crate::network::LinkSpeed;
use crate::world::{Step, World};
use crate::{Branch, Promise, Violation};

pub(crate) const SUBJECT: &str = "subject";
pub(crate) const URL_PREFIX: &str = "ws://node";
/// Each store is a database file and its write-ahead log. The queue's come first.
const FILE_SUFFIXES: [&str; 4] = ["", "-wal", "-confirmed", "-confirmed-wal"];
const QUEUE_FILE_COUNT: usize = 2;

/// The contents of each of [`FILE_SUFFIXES`].
type Files = [Option<Vec<u8>>; 4];

#[derive(Default)]
pub(crate) struct SimulatedDevice {
    /// `None` while the application is not running.
    pub core: Option<Device>,
    pub device_id: [u8; 16],
    /// Counts the openings and crashes.
    pub opening: u64,
    pub user_id: i64,
    /// The index of the application's version that is installed.
    pub version: usize,
    /// What its wall clock showed at the start of the history. It may be 30 days wrong.
    pub clock_start_ms: u64,
    /// Until then its pushes wait in the database.
    pub pushes_blocked_until: Duration,
    /// `None` for a link without a limit.
    pub link_speed: Option<LinkSpeed>,
    pub is_offline: bool,
    /// The queries that the application subscribes at each start.
    pub query_names: BTreeSet<Name>,
    /// The one of `dials` on which the device sends.
    pub connection: Option<usize>,
    /// The attempts and the connection that the device has not dropped.
    pub dials: Vec<usize>,
    pub observed: Observed,
    backup: Option<(Files, Observed)>,
    timer: Option<Duration>,
}

pub(crate) fn create_token(user_id: i64) -> String {
    let mut claims = serde_json::json!(create_claims(user_id));
    claims["sub"] = SUBJECT.into();
    format!("header.{}.signature", BASE64_URL_SAFE_NO_PAD.encode(claims.to_string()))
}

/// The request that starts or ends the subscription to `plan`.
pub(crate) fn create_subscription_request(plan: &QueryPlan, is_subscribed: bool) -> Request {
    let (name, arguments) =
        (plan.name.to_string(), format_arguments(&plan.parameters, &bind_query(plan, 0)));
    match is_subscribed {
        true => Request::Subscribe { name, arguments },
        false => Request::Unsubscribe { name, arguments },
    }
}

impl World {
    pub fn add_device(&mut self, index: usize, user_id: i64) -> Step {
        let names = self.application.list_query_names(self.profile.has_wide_rows).into_iter();
        let is_chosen = |name: &Name| {
            let is_favoured = FAVOURED_QUERIES.contains(&&**name);
            self.rng.random_bool(if is_favoured {
                0.6
            } else {
                self.profile.subscription_probability
            })
        };
        let query_names = names.filter(is_chosen).collect();
        let clock_start_ms = 1_800_000_000_000 + self.rng.random_range(0..60 * 86_400_000);
        self.devices.push(SimulatedDevice {
            user_id,
            query_names,
            clock_start_ms,
            ..SimulatedDevice::default()
        });
        self.open_device(index)
    }

    pub fn get_time(&self, index: usize) -> Time {
        Time {
            monotonic: self.now,
            unix_ms: self.devices[index].clock_start_ms + self.now.as_millis() as u64,
        }
    }

    fn get_path(&self, index: usize, suffix: &str) -> PathBuf {
        self.directory.path().join(format!("device{index}{suffix}"))
    }

    fn read_files(&self, index: usize) -> Files {
        FILE_SUFFIXES.map(|suffix| fs::read(self.get_path(index, suffix)).ok())
    }

    pub fn open_device(&mut self, index: usize) -> Step {
        if self.devices[index].core.is_some() {
            return Ok(());
        }
        self.trace(format_args!("device {index} opens its store"));
        let first_node = self.rng.random_range(0..self.nodes.len());
        let config = Config {
            store_path: self.get_path(index, ""),
            urls: (0..self.nodes.len())
                .map(|offset| format!("{URL_PREFIX}{}", (first_node + offset) % self.nodes.len()))
                .collect(),
            token: Some(create_token(self.devices[index].user_id)),
            catalog: Some(self.application.versions[self.devices[index].version].catalog.clone()),
            is_online: !self.devices[index].is_offline,
            seed: self.rng.random(),
            time_zone: |_| 0,
            storage: StorageLimits { reserved_size: 0, ..StorageLimits::default() },
            faults: self.options.device_faults,
        };
        let core = Device::open(config, self.get_time(index)).map_err(|error| {
            Violation::new(
                Promise::NoFailure,
                format!("device {index} cannot open its store: {error}"),
            )
        })?;
        let device = &mut self.devices[index];
        (device.device_id, device.core) = (core.get_device_id().0, Some(core));
        let (names, application) = (device.query_names.clone(), self.application);
        self.drive_device(index, |core, now| {
            for plan in names.iter().flat_map(|name| application.list_subscribed_plans(name)) {
                core.handle_request(create_subscription_request(plan, true), now);
            }
        })
    }

    pub fn send_request(&mut self, index: usize, request: Request) -> Step {
        self.trace(format_args!("device {index} {request:?}"));
        self.drive_device(index, |core, now| core.handle_request(request, now))
    }

    /// Gives the core an input, and performs its outputs unless it crashes during the input.
    pub fn drive_device(&mut self, index: usize, input: impl FnOnce(&mut Device, Time)) -> Step {
        let files_before =
            self.draw_fault(self.profile.device_crash_probability).then(|| self.read_files(index));
        let now = self.get_time(index);
        let Some(core) = &mut self.devices[index].core else { return Ok(()) };
        input(core, now);
        self.advance_device(index, files_before)
    }

    fn advance_device(&mut self, index: usize, files_before: Option<Files>) -> Step {
        let now = self.get_time(index);
        let Some(core) = &mut self.devices[index].core else { return Ok(()) };
        let actions: Vec<Action> = std::iter::from_fn(|| core.poll_action(now)).collect();
        let outputs: Vec<Output> = std::iter::from_fn(|| core.poll_output()).collect();
        let (deadline, timer_deadline) = (core.get_deadline(), core.get_timer_deadline());
        if let Some(files_before) = files_before {
            return self.crash_during_input(index, files_before, outputs);
        }
        for action in actions {
            self.perform_action(index, action);
        }
        // Each step of work on a large set takes time, in which other inputs arrive.
        let deadline = if deadline.is_zero() { self.now + self.draw_delay() } else { deadline };
        let deadline = deadline.min(timer_deadline);
        if self.devices[index].timer.is_none_or(|timer| deadline < timer) {
            self.devices[index].timer = Some(deadline);
            self.schedule_at(deadline, move |world| {
                match world.devices[index].timer.take_if(|timer| *timer == deadline) {
                    Some(_) => world.drive_device(index, |core, now| core.handle_timeout(now)),
                    None => Ok(()),
                }
            });
        }
        self.check_outputs(index, outputs)
    }

    /// The input's transactions are durable in order: the queue's, then the confirmed data's.
    fn crash_during_input(&mut self, index: usize, mut files: Files, outputs: Vec<Output>) -> Step {
        let files_after = self.read_files(index);
        let durable_count = QUEUE_FILE_COUNT * self.rng.random_range(0..3);
        let [has_lost, has_kept] = [durable_count..files.len(), 0..durable_count]
            .map(|range| files[range.clone()] != files_after[range]);
        self.coverage.record_if(has_lost && !has_kept, Branch::CrashBeforeStore);
        self.coverage.record_if(has_lost && has_kept, Branch::CrashBetweenStores);
        self.coverage.record_if(!has_lost && has_kept, Branch::CrashAfterStore);
        files[..durable_count].clone_from_slice(&files_after[..durable_count]);
        for output in outputs.into_iter().filter(|_| durable_count > 0) {
            match output {
                Output::Event(Event::WriteSaved(write)) => self.record_write(index, write)?,
                Output::Event(Event::Checkpoint(checkpoint)) => {
                    let observed = &mut self.devices[index].observed;
                    if durable_count == files.len()
                        || checkpoint.watermark > observed.highest_watermark
                    {
                        observed.record_progress(Some(checkpoint.position), checkpoint.watermark);
                    }
                }
                _ => {}
            }
        }
        self.trace(format_args!("device {index} crashes with {durable_count} files written"));
        self.replace_files(index, files)
    }

    /// Stops the device without a word to its node, and starts it on `files` after a delay.
    fn replace_files(&mut self, index: usize, files: Files) -> Step {
        let device = &mut self.devices[index];
        (device.core, device.timer) = (None, None);
        device.opening += 1;
        device.observed.handle_restart();
        device.connection = None;
        for connection in std::mem::take(&mut device.dials) {
            self.close_from_device(connection);
        }
        for (suffix, contents) in FILE_SUFFIXES.into_iter().zip(files) {
            fs::write(self.get_path(index, suffix), contents.unwrap_or_default())
                .expect("the temporary directory is writable");
        }
        self.schedule(move |world| world.open_device(index));
        Ok(())
    }

    pub fn crash_device(&mut self, index: usize) -> Step {
        self.trace(format_args!("device {index} crashes"));
        self.replace_files(index, self.read_files(index))
    }

    pub fn corrupt_confirmed_file(&mut self, index: usize) -> Step {
        self.trace(format_args!("device {index} loses its confirmed file"));
        self.coverage.record(Branch::ConfirmedFileLost);
        let [queue, queue_log, ..] = self.read_files(index);
        self.devices[index].observed.forget_memberships();
        self.replace_files(index, [queue, queue_log, Some(vec![0xAB; 8192]), None])
    }

    /// Takes a backup, or restores the one that was taken. A restore forgets the later writes.
    pub fn back_up_or_restore_device(&mut self, index: usize) -> Step {
        let Some((files, observed)) = self.devices[index].backup.take() else {
            self.trace(format_args!("device {index} is backed up"));
            self.devices[index].backup =
                Some((self.read_files(index), self.devices[index].observed.clone()));
            return Ok(());
        };
        self.trace(format_args!("device {index} is restored"));
        self.coverage.record(Branch::DeviceRestored);
        self.devices[index].observed.restore_backup(observed);
        self.replace_files(index, files)
    }
}
