//! Applications other than Wicklow.

use std::path::PathBuf;
use std::process::Output;

use muster_catalog::fixtures::PERMISSIVE_ACCESS;

use super::*;

impl Deployment {
    /// Returns the application's directory.
    pub fn write_application(&self, queries_sql: &str, mutations_sql: &str) -> PathBuf {
        let directory = self.get_path("application");
        std::fs::create_dir_all(&directory).unwrap();
        std::fs::write(directory.join("queries.sql"), queries_sql).unwrap();
        std::fs::write(directory.join("mutations.sql"), mutations_sql).unwrap();
        std::fs::write(directory.join("access.conf"), PERMISSIVE_ACCESS).unwrap();
        directory
    }

    pub fn try_deployment(
        &self,
        queries_sql: &str,
        mutations_sql: &str,
        options: &[&str],
    ) -> Output {
        let directory = self.write_application(queries_sql, mutations_sql);
        self.try_command(&[&["deploy", directory.to_str().unwrap()], options].concat())
    }

    /// A device whose application bundles the catalog that is the newest now.
    pub fn start_bundled_device(&self, technician_id: u64) -> DeviceProcess {
        let sql = "SELECT content FROM muster.catalogs ORDER BY deployment DESC LIMIT 1";
        let path = self.get_path(&format!("catalog-{technician_id}.json"));
        std::fs::write(&path, self.run_sql(sql)).unwrap();
        let mut options = self.get_device_options(technician_id);
        options.extra_arguments = vec!["--catalog".into(), path.display().to_string()];
        DeviceProcess::start(options)
    }
}

impl DeviceProcess {
    #[track_caller]
    pub fn wait_for_rows(&mut self, query: &str, expected: Json) {
        self.wait_until(&format!("{query} is current with {expected}"), |device, _| {
            let result = device.get_result(query);
            result["status"] == "current" && result["rows"] == expected
        });
    }

    /// Returns the error's message.
    #[track_caller]
    pub fn wait_for_query_error(&mut self, query: &str) -> String {
        let has_failed = |device: &Self, _: &Json| device.get_result(query)["status"] == "error";
        self.wait_until(&format!("{query} fails"), has_failed);
        self.get_result(query)["message"].as_str().unwrap().to_owned()
    }

    #[track_caller]
    pub fn wait_for_verdicts(&mut self) {
        self.wait_until("no write is pending", |_, status| status["pending_write_count"] == 0);
    }
}
