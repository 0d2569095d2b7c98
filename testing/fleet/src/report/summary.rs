//! The report as text.

use std::fmt::{Display, Formatter, Result};

use super::{FaultReport, Percentiles, Report};

impl Display for Percentiles {
    fn fmt(&self, output: &mut Formatter<'_>) -> Result {
        match (self.p50, self.p99, self.max) {
            (Some(p50), Some(p99), Some(max)) => {
                write!(
                    output,
                    "p50 {p50:.0} ms, p99 {p99:.0} ms, max {max:.0} ms ({} samples)",
                    self.count
                )
            }
            _ => write!(output, "no samples"),
        }
    }
}

fn write_labeled(output: &mut Formatter<'_>, label: &str, text: String) -> Result {
    writeln!(output, "  {label:<18}{text}")
}

impl Report {
    /// The part of the text that does not come from the checker.
    pub fn get_measurements(&self) -> impl Display {
        std::fmt::from_fn(|output| self.write_measurements(output))
    }

    fn write_measurements(&self, output: &mut Formatter<'_>) -> Result {
        let Self { mutations, cpu_s, .. } = self;
        writeln!(output)?;
        let mut write_line = |label: &str, text: String| write_labeled(output, label, text);
        write_line(
            "Devices",
            format!(
                "{} ({} full, {} light) with {} queries each; {} reconnected, {} unsettled",
                self.devices,
                self.full_devices,
                self.light_devices,
                self.queries_per_device,
                self.reconnected_devices,
                self.unsettled_devices,
            ),
        )?;
        write_line(
            "Database",
            format!(
                "{} rows; {} dispatcher transactions, {} failed",
                self.table_rows.values().sum::<u64>(),
                self.dispatcher.transactions,
                self.dispatcher.failures,
            ),
        )?;
        write_line(
            "Mutations",
            format!(
                "{} pushed, {} applied, {} rejected; {:.0}/s",
                mutations.pushed, mutations.applied, mutations.rejected, self.mutations_per_s,
            ),
        )?;
        for FaultReport { at_s, description, disturbed_devices: count, .. } in &self.faults {
            write_line(
                "Fault",
                format!("at {at_s:.1} s: {description}; {count} devices disturbed"),
            )?;
        }
        for step in &self.move_steps {
            write_line("Move", format!("at {:.1} s: {}", step.at_s, step.description))?;
        }
        write_line("Lists settled", self.lists_settle_ms.to_string())?;
        write_line("All settled", self.all_settle_ms.to_string())?;
        if self.light_devices > 0 {
            write_line("Full: lists", self.full_lists_settle_ms.to_string())?;
            write_line("Full: all", self.full_all_settle_ms.to_string())?;
        }
        if self.class_lists_settle_ms.len() > 1 {
            for (class, times) in self.class_lists_settle_ms.iter().enumerate() {
                write_line(&format!("Class {class}: lists"), times.to_string())?;
            }
        }
        if self.lists_recovery_ms.count > 0 {
            write_line("Lists recovered", self.lists_recovery_ms.to_string())?;
            write_line("All recovered", self.all_recovery_ms.to_string())?;
        }
        let (lists_s, all_s) = (self.last_lists_settled_s, self.last_all_settled_s);
        write_line("Last settled", format!("lists at {lists_s:.1} s, all at {all_s:.1} s"))?;
        for (label, is_slowest) in [("Stages, mean", false), ("Stages, slowest", true)] {
            let stages = self.lists_stages_ms.iter().map(|stage| {
                let time_ms = if is_slowest { stage.slowest_mean } else { stage.mean };
                format!("{} {time_ms:.0} ms", stage.name)
            });
            if stages.len() > 0 {
                write_line(label, Vec::from_iter(stages).join(", "))?;
            }
        }
        if let Some(change) = &self.set_change {
            write_line("Set change", change.settle_ms.to_string())?;
            write_line(
                "Full: set change",
                format!("{}; {} bytes each", change.full_settle_ms, change.full_bytes),
            )?;
        }
        let transports = self.transports.iter().map(|(name, count)| format!("{name} {count}"));
        write_line("Transports", Vec::from_iter(transports).join(", "))?;
        write_line("Freshness", self.freshness_ms.to_string())?;
        if self.workload.has_database_failure() {
            write_line("With a primary", self.available_freshness_ms.to_string())?;
        }
        write_line(
            "Bytes",
            format!(
                "{} per reconnect, {} with TLS and handshakes",
                self.bytes_per_reconnect, self.wire_bytes_per_reconnect,
            ),
        )?;
        if let Some(ratio) = self.bytes_per_change_byte {
            write_line("Bytes", format!("{ratio:.2} times the compressed changes"))?;
        }
        write_line(
            "CPU",
            format!(
                "in {:.1} s: nodes {:.2} s ({:.2} ms per device), database {:.2} s, devices {:.2} s ({:.0}% of {} cores)",
                self.measured_s,
                cpu_s.nodes,
                self.node_cpu_ms_per_device,
                cpu_s.database,
                cpu_s.devices,
                100.0 * self.device_host_cpu_fraction,
                self.device_host_cores,
            ),
        )?;
        write_line(
            "Peak memory",
            format!(
                "node {:.0} MB (all nodes: {:.0} kB per device), full device {:.1} MB, light device {:.1} MB",
                self.peak_rss_mb.node,
                self.node_rss_kb_per_device,
                self.peak_rss_mb.device,
                self.peak_rss_mb.light_device,
            ),
        )?;
        if !self.is_timing_valid {
            write_line(
                "Warning",
                "the times are invalid: the device hosts exceeded 70% CPU".to_owned(),
            )?;
        }
        Ok(())
    }
}

impl Display for Report {
    fn fmt(&self, output: &mut Formatter<'_>) -> Result {
        self.write_measurements(output)?;
        let mut write_line = |label: &str, text: String| write_labeled(output, label, text);
        write_line(
            "Checked",
            format!("{} of {} shown results", self.results_checked, self.results_shown),
        )?;
        let counts = self
            .violations
            .by_promise
            .iter()
            .map(|(promise, count)| format!("{promise:?} {count}"));
        write_line(
            "Violations",
            format!("{} ({})", self.violations.total, Vec::from_iter(counts).join(", ")),
        )?;
        for violation in &self.violation_examples {
            write_line(
                &format!("{:?} {:?}", violation.rule.get_promise(), violation.rule),
                format!("device {}: {}", violation.device, violation.message),
            )?;
        }
        for example in &self.unsettled_examples {
            write_line("Unsettled", example.clone())?;
        }
        write_line("Result", if self.failures.is_empty() { "PASS" } else { "FAIL" }.to_owned())
    }
}
