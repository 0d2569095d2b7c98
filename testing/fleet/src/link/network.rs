//! The `[network]` table of a workload.

use anyhow::{Context, Result, ensure};
use muster_client::Transport;
use rand::Rng;
use serde::{Deserialize, Serialize};

use crate::random::create_random;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Network {
    pub round_trip_ms: f64,
    /// 0 is unlimited.
    pub kbit_per_s: f64,
    /// From the device. Defaults to `kbit_per_s`.
    pub uplink_kbit_per_s: Option<f64>,
    /// Of the packets in each direction.
    pub loss_fraction: f64,
    /// The real network between the machines has `round_trip_ms` and `loss_fraction`, so the link
    /// adds neither.
    pub is_external: bool,
    pub blocks_udp: bool,
    pub transport: Transport,
    pub outage: OutageKind,
    pub disconnects_per_device_per_minute: f64,
    pub lost_reply_fraction: f64,
    pub half_open_per_device_per_minute: f64,
    pub classes: Vec<LinkClass>,
}

/// What a device sees while its link is down.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OutageKind {
    /// A dial fails at once, and the operating system reports each change of the link.
    #[default]
    NoRoute,
    /// As `NoRoute`, but nothing reports the link's return.
    Unreported,
    /// Packets vanish, and nothing reports that.
    Silent,
    /// A dial is refused after a round trip, and nothing reports the link's return.
    Refused,
    /// As `NoRoute`, and the application calls `set_online`.
    Reported,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LinkClass {
    /// The share of the devices.
    pub fraction: f64,
    /// Keys of [`Network`].
    #[serde(flatten)]
    pub overrides: toml::Table,
}

impl Network {
    pub fn get_kbit_per_s(&self, is_downstream: bool) -> f64 {
        self.uplink_kbit_per_s.filter(|_| !is_downstream).unwrap_or(self.kbit_per_s)
    }

    /// The settings of each class, and last those of the remaining devices.
    pub fn resolve_classes(&self) -> Result<Vec<Self>> {
        let total: f64 = self.classes.iter().map(|class| class.fraction).sum();
        ensure!(total < 1.0 + 1e-9, "the fractions of network.classes add up to {total}, above 1");
        let base = Self { classes: Vec::new(), ..self.clone() };
        let resolve = |class: &LinkClass| {
            let mut table = toml::Table::try_from(&base)?;
            table.extend(class.overrides.clone());
            let network: Self = table.try_into()?;
            ensure!(network.classes.is_empty(), "a class cannot have classes");
            Ok(network)
        };
        let classes = self.classes.iter().enumerate().map(|(index, class)| {
            resolve(class).with_context(|| format!("invalid network.classes.{index}"))
        });
        classes.chain([Ok(base.clone())]).collect()
    }

    /// An index into [`Self::resolve_classes`].
    pub fn choose_class(&self, seed: u64, device: u32) -> usize {
        let mut remainder: f64 = create_random(seed, "link class", device.into()).random();
        let is_chosen = |class: &LinkClass| {
            remainder -= class.fraction;
            remainder < 0.0
        };
        self.classes.iter().position(is_chosen).unwrap_or(self.classes.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn classes_inherit_omitted_keys_and_get_their_share_of_the_devices() {
        let text = "round_trip_ms = 80\nclasses = [{ fraction = 0.25, outage = 'silent' }]";
        let network: Network = toml::from_str(text).unwrap();
        let classes = network.resolve_classes().unwrap();
        let settings =
            Vec::from_iter(classes.iter().map(|class| (class.round_trip_ms, class.outage)));
        assert_eq!(settings, [(80.0, OutageKind::Silent), (80.0, OutageKind::NoRoute)]);
        let count = (0..4_000).filter(|&device| network.choose_class(1, device) == 0).count();
        assert!((900..1_100).contains(&count), "{count}");
    }

    #[test]
    fn errors_name_the_class() {
        for (text, expected) in [
            ("classes = [{ fraction = 0.5, latency = 1 }]", "classes.0: unknown field `latency`"),
            ("classes = [{ fraction = 0.5 }, { fraction = 0.75 }]", "add up to 1.25"),
        ] {
            let error = toml::from_str::<Network>(text).unwrap().resolve_classes().unwrap_err();
            assert!(format!("{error:#}").contains(expected), "{error:#}");
        }
    }
}
