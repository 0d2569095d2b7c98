//! Writes keep their values and their meaning, also through schema changes and restores.

use anyhow::{Result, ensure};
use serde_json::json;

use super::Scenario;
use super::deployment::Deployment;
use crate::nodes::START_TIMEOUT;

pub const SCENARIOS: &[Scenario] = &[
    ("exact_values", write_exact_values),
    ("composed_query", roll_back_total),
    ("schema_change", change_schema_under_queued_write),
    ("undeclared_restore", replay_only_after_declared_restore),
];

fn write_exact_values(deployment: &mut Deployment) -> Result<()> {
    const AMOUNT: &str = "12345678901234567.89";
    let chart = json!({"serial": 1_234_567_890_123_456_789_u64, "reading": null});
    let mut device = deployment.start_device(1)?;
    let dose = json!({"id": 100, "patient_id": 1, "amount": AMOUNT, "remark": "'); --"});
    device.save_write("record_dose", dose)?;
    device.save_write("set_chart", json!({"id": 1, "chart": chart}))?;
    deployment.run_sql(
        "UPDATE patients SET name = (ARRAY['O’Brien', 'O''Neill', '小', '尹', 'éa', 'Eb', '😀', 'ß'])[id]
         WHERE id <= 8",
    )?;
    deployment.wait_until_settled(&mut device)?;
    device.restart(false)?;
    deployment.wait_until_settled(&mut device)?;
    deployment.require_value(
        "SELECT amount || remark FROM doses WHERE id = 100",
        &format!("{AMOUNT}'); --"),
    )?;
    deployment
        .require_value(&format!("SELECT chart = '{chart}' FROM patients WHERE id = 1"), "true")?;
    let [dose, patient] = [("my_doses", 100), ("my_patients", 1)]
        .map(|(query, id)| json!(device.find_row(query, id)));
    ensure!(dose["amount"] == AMOUNT && patient["chart"] == chart, "it shows {dose} and {patient}");
    Ok(())
}

fn roll_back_total(deployment: &mut Deployment) -> Result<()> {
    let mut device = deployment.start_device(1)?;
    device.set_online(false)?;
    for patient_id in [1, 2] {
        let dose =
            json!({"id": 100 + patient_id, "patient_id": patient_id, "amount": "2", "remark": ""});
        device.save_write("record_dose", dose)?;
        let row = json!(device.find_row("dose_totals", patient_id));
        ensure!(row["total"] == "3.5", "dose_totals shows {row}, expected a total of 3.5");
    }
    device.set_subscribed("dose_totals", false)?;
    deployment.run_sql("UPDATE patients SET nurse_id = 2 WHERE id = 2")?;
    device.set_online(true)?;
    device.wait_until_decided()?;
    device.require_rejections(&["no_row"])?;
    device.set_online(false)?;
    device.set_subscribed("dose_totals", true)?;
    // The first result precedes the next reply.
    device.get_pending_write_count()?;
    let [accepted, rejected] = [1, 2].map(|id| json!(device.find_row("dose_totals", id)));
    ensure!(
        accepted["total"] == "3.5" && rejected["total"] != "3.5",
        "the reopened dose_totals shows {accepted} and {rejected}"
    );
    device.set_online(true)?;
    deployment.wait_until_settled(&mut device)
}

fn change_schema_under_queued_write(deployment: &mut Deployment) -> Result<()> {
    let mut device = deployment.start_device(1)?;
    device.set_online(false)?;
    device.save_write(
        "record_dose",
        json!({"id": 100, "patient_id": 1, "amount": "2", "remark": ""}),
    )?;
    deployment.run_sql("ALTER TYPE patient_state ADD VALUE 'critical' BEFORE 'waiting'")?;
    deployment.run_sql(
        "ALTER TABLE patients ALTER urgency TYPE bigint;
         UPDATE patients SET state = 'critical', urgency = 0 WHERE id = 9;
         ALTER TABLE doses ADD unit text NOT NULL DEFAULT 'mg';
         ALTER TABLE doses ALTER unit DROP DEFAULT",
    )?;
    device.set_online(true)?;
    device.wait_until_blocked("23502")?;
    deployment.run_sql("ALTER TABLE doses ALTER unit SET DEFAULT 'mg'")?;
    deployment.wait_until_settled(&mut device)?;
    device.require_rejections(&[])?;
    deployment.require_presence(&mut device, ("my_doses", 100), &[false, true])?;
    deployment.require_presence(&mut device, ("my_patients", 9), &[true])
}

fn replay_only_after_declared_restore(deployment: &mut Deployment) -> Result<()> {
    const CHARTS_SQL: &str = "SELECT array_agg(chart ORDER BY id) FROM patients WHERE id <= 2";
    let mut device = deployment.start_device(1)?;
    deployment.database.save_disk(0)?;
    (1..=2).try_for_each(|id| device.save_write("set_chart", json!({"id": id, "chart": 1})))?;
    deployment.wait_until_settled(&mut device)?;
    deployment.database.restore_old_disk(0)?;
    deployment.database.restart(0)?;
    deployment.database.wait_until_healthy(START_TIMEOUT)?;
    device.wait_until_blocked("restore_not_declared")?;
    deployment.run_sql("UPDATE patients SET chart = '2' WHERE id = 2")?;
    deployment.require_value(CHARTS_SQL, "{NULL,2}")?;
    deployment.run_command("restore --no-revocations")?;
    deployment.wait_until_settled(&mut device)?;
    deployment.require_value(CHARTS_SQL, "{1,2}")?;
    device.require_rejections(&["superseded"])?;
    deployment.require_presence(&mut device, ("my_patients", 1), &[true])
}
