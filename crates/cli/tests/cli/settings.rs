//! A mistake in a settings file or an option is an error that names it, and never a panic.

use std::process::Command;

use muster_cluster::TemporaryDirectory;
use muster_server::{Config, DevelopmentCredentials};

use crate::harness::*;

fn create_config(directory: &TemporaryDirectory) -> Config {
    let credentials = DevelopmentCredentials::create(directory.get_path(), &[]).unwrap();
    credentials.create_config("postgres://unused", ([127, 0, 0, 1], 0).into(), false)
}

/// The table and key of each numeric setting.
fn list_numbers(config: &Config) -> Vec<(&'static str, String)> {
    let list_keys = |table: &'static str| {
        let Json::Object(keys) = json!(config)[table].take() else { panic!("{table} is missing") };
        keys.into_iter().filter(|(_, value)| value.is_u64()).map(move |(key, _)| (table, key))
    };
    ["auth", "limits"].into_iter().flat_map(list_keys).collect()
}

/// Returns the range that the refusal of a huge value names.
fn find_range(config: &Config, table: &str, key: &str) -> [u64; 2] {
    let mut json = json!(config);
    let is_duration = key.contains("_ms") && !key.ends_with("_per_s");
    json[table][key] = json!(if is_duration { u64::MAX } else { u32::MAX.into() });
    let message =
        serde_json::from_value::<Config>(json).unwrap().validate().unwrap_err().to_string();
    assert_contains(&message, &format!("{table}.{key} = "));
    let (minimum, maximum) = message.split_once("from ").unwrap().1.split_once(" to ").unwrap();
    [minimum, maximum].map(|number| number.parse().unwrap())
}

#[test]
fn node_refuses_each_number_that_is_out_of_range() {
    let directory = TemporaryDirectory::create().unwrap();
    let (config, path) = (create_config(&directory), directory.get_path().join("muster.toml"));
    for (table, key) in list_numbers(&config) {
        for number in [i64::MAX, -1] {
            let mut file: toml::Table = config.to_toml().unwrap().parse().unwrap();
            file[table][&key] = number.into();
            std::fs::write(&path, file.to_string()).unwrap();
            let output = run_muster(&["serve", "--config", path.to_str().unwrap()]);
            assert_contains(&expect_failure(output), &key);
        }
    }
}

#[test]
fn node_serves_a_device_with_every_number_at_its_maximum_and_starts_with_every_minimum() {
    let mut cluster = Cluster::start(0);
    for bound_index in [1, 0] {
        cluster.add_node(|config| {
            let mut json = json!(config);
            for (table, key) in list_numbers(config) {
                json[table][&key] = json!(find_range(config, table, &key)[bound_index]);
            }
            *config = serde_json::from_value(json).unwrap();
        });
        if bound_index == 1 {
            let mut device = cluster.start_device(1, &[OPEN_JOBS, NOTES]);
            device.create_note(1, 1, "Note");
            cluster.wait_until_settled(&mut device);
        }
    }
}

#[test]
fn form_of_a_settings_file_does_not_matter() {
    let directory = TemporaryDirectory::create().unwrap();
    let (text, path) =
        (create_config(&directory).to_toml().unwrap(), directory.get_path().join("muster.toml"));
    let load_text = |text: &str| {
        std::fs::write(&path, text).unwrap();
        Config::load(Some(&path)).map(|config| config.to_toml().unwrap())
    };
    let capitalize_key = |line: &str| match line.split_once('=') {
        Some((key, value)) => format!("{}={value}\n", key.to_uppercase()),
        None => format!("{}\n", line.to_uppercase()),
    };
    for variant in [
        format!("\u{feff}{text}"),
        text.replace('\n', "\r\n"),
        text.replace('\n', " \t\n\n  "),
        text.lines().map(capitalize_key).collect(),
    ] {
        assert_eq!(load_text(&variant).unwrap(), text);
    }
    for (mistake, expected) in [
        (format!("Listen = '127.0.0.1:1'\n{text}"), "set twice"),
        (text.replace("[limits]", "[limit]"), "limit"),
        (text.replace("set_row_count", "set_rows_count"), "set_rows_count"),
        (text.replace("relay = true", "relay = 'yes'"), "relay"),
    ] {
        assert_contains(&load_text(&mistake).unwrap_err().to_string(), expected);
    }
}

#[test]
fn mistakes_in_options_and_variables_are_refused() {
    let directory = TemporaryDirectory::create().unwrap();
    let path = directory.get_path().join("muster.toml");
    std::fs::write(&path, create_config(&directory).to_toml().unwrap()).unwrap();
    let (data_directory, path) = (directory.get_path().to_str().unwrap(), path.to_str().unwrap());
    let token = ["token", "--data-directory", data_directory, "--subject", "a", "--claim"];
    for (arguments, variable, expected) in [
        (vec!["serve", "--config", path], Some(("MUSTER_LIMIT__RELAY", "false")), "limit"),
        (vec!["serve", "--config", path], Some(("MUSTER_LOG", "a=verbose")), "MUSTER_LOG"),
        (vec!["dev", WICKLOW_DIRECTORY, "--standbys", "9223372036854775807"], None, "--standbys"),
        ([&token[..], &["a=1", "a=2"]].concat(), None, "--claim a is given twice"),
        ([&token[..], &["=1"]].concat(), None, "expected NAME=VALUE"),
    ] {
        let output = Command::new(MUSTER).args(&arguments).envs(variable).output().unwrap();
        assert!(matches!(output.status.code(), Some(1 | 2)), "{arguments:?}");
        assert_contains(&String::from_utf8_lossy(&output.stderr), expected);
    }
}
