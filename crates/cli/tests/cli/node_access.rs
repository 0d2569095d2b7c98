//! Tokens, key rotation, revocation and TLS.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use muster_protocol::{ClientMessage, ErrorCode, PushReply};
use muster_server::{Config, DevelopmentCredentials};

use crate::harness::*;

const JOBS: &str = "my_open_jobs_by_priority";

fn get_unix_time_s() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs()
}

/// Replaces the header (0), the claims (1) or the signature (2) of a token.
fn replace_part(token: &str, index: usize, text: &str) -> String {
    let mut parts: Vec<_> = token.split('.').map(str::to_owned).collect();
    parts[index] = BASE64_URL_SAFE_NO_PAD.encode(text);
    parts.join(".")
}

fn read_keys(config: &Config) -> Vec<Json> {
    let text = std::fs::read_to_string(config.auth.jwks_file.as_ref().unwrap()).unwrap();
    serde_json::from_str::<Json>(&text).unwrap()["keys"].as_array().unwrap().clone()
}

/// Returns another issuer's token for technician 1, and its public keys.
fn create_other_token(directory: &Path) -> (String, Vec<Json>) {
    let credentials = DevelopmentCredentials::create(directory, &[]).unwrap();
    let claims = json!({"technician_id": 1, "depot_id": 3, "region_id": 1});
    let lifetime = Duration::from_secs(3600);
    let token = credentials.create_token("technician-1", claims.as_object().unwrap(), lifetime);
    let config = credentials.create_config("", ([127, 0, 0, 1], 0).into(), false);
    (token.unwrap(), read_keys(&config))
}

#[test]
fn invalid_token_is_refused_with_its_cause() {
    let cluster = Cluster::start(1);
    let create = |claims| cluster.create_token(1, claims);
    let valid = create(json!({}));
    let other_claims =
        BASE64_URL_SAFE_NO_PAD.decode(create(json!({"depot_id": 4})).split('.').nth(1).unwrap());
    let invalid = ErrorCode::InvalidToken;
    for (token, code, expected) in [
        (String::new(), invalid, "not that of a signed JWT"),
        ("x".repeat(20_000), ErrorCode::MalformedMessage, "at most 16384 bytes"),
        (replace_part(&replace_part(&valid, 0, r#"{"alg":"none"}"#), 2, ""), invalid, "signed JWT"),
        (replace_part(&valid, 0, r#"{"alg":"HS256"}"#), invalid, "algorithm HS256"),
        (replace_part(&valid, 0, r#"{"alg":"EdDSA","crit":["x"],"x":1}"#), invalid, "critical"),
        (
            replace_part(&valid, 1, str::from_utf8(&other_claims.unwrap()).unwrap()),
            invalid,
            "signature",
        ),
        (create_other_token(&cluster.get_path("other")).0, invalid, "no key of the issuer"),
        (create(json!({"iss": "other"})), invalid, "iss claim"),
        (create(json!({"iss": ["muster-development"]})), invalid, "iss claim"),
        (create(json!({"iss": null})), invalid, "iss claim"),
        (create(json!({"aud": ["other"]})), invalid, "aud claim"),
        (create(json!({"aud": null})), invalid, "aud claim"),
        (create(json!({"exp": null})), invalid, "exp claim"),
        (create(json!({"exp": "never"})), invalid, "exp claim"),
        (create(json!({"sub": 1})), invalid, "sub claim"),
        (create(json!({"sub": "a\0b"})), invalid, "sub claim"),
        (create(json!({"exp": get_unix_time_s() - 60})), ErrorCode::TokenExpired, "expired"),
        (create(json!({"nbf": get_unix_time_s() + 3600})), ErrorCode::Unavailable, "nbf claim"),
    ] {
        let mut connection =
            RawConnection::open(&cluster.nodes[0], create_hello(&token, Vec::new()));
        let error = connection.receive(|message| match message {
            muster_protocol::ServerMessage::Close { error, .. } => Some(error.clone()),
            other => panic!("expected {expected:?}, got {other:?}"),
        });
        assert_eq!(error.code, code, "{error}");
        assert_contains(&error.message, expected);
    }
    let token = create(json!({"aud": ["other", "muster"]}));
    RawConnection::open(&cluster.nodes[0], create_hello(&token, Vec::new())).receive_checkpoint();
}

/// The claims imitate those of Amazon Cognito and Keycloak.
#[test]
fn token_can_have_its_audience_in_another_claim_and_roles_in_a_nested_one() {
    let mut cluster = Cluster::start(0);
    let query = "-- name: all_depots
        SELECT id FROM depots WHERE 'dispatcher' = ANY (:\"auth_resource_access.app.roles\") ORDER BY id;";
    cluster.deploy_extra_definitions(query, "");
    cluster.add_node(|config| config.auth.audience_claim = Some("client_id".to_owned()));
    for claims in [json!({}), json!({"client_id": "other"})] {
        let hello = create_hello(&cluster.create_token(1, claims), Vec::new());
        let error = RawConnection::open(&cluster.nodes[0], hello).receive_close();
        assert_contains(&error.message, "its client_id claim is not");
    }
    for (number, role, expected) in
        [(1, "dispatcher", json!([{"id": 3}, {"id": 4}])), (2, "technician", json!([]))]
    {
        let roles = json!({"app": {"roles": [role]}});
        let claims = json!({"aud": null, "client_id": "muster", "resource_access": roles});
        let mut options = cluster.get_device_options(number);
        options.token = Some(cluster.create_token(number, claims));
        let mut device = DeviceProcess::start(options);
        device.subscribe("all_depots", json!({}));
        device.wait_for_rows("all_depots", expected);
    }
}

/// `issuer.json` has public keys and tokens that OpenSSL signed, with and without a `kid`.
#[test]
fn tokens_of_another_implementation_are_verified_unless_their_key_is_weak() {
    let issuer: Json = serde_json::from_str(include_str!("../issuer.json")).unwrap();
    let mut cluster = Cluster::start(0);
    let jwks_path = cluster.get_path("issuer.json");
    std::fs::write(&jwks_path, issuer.to_string()).unwrap();
    cluster.add_node(|config| {
        config.auth.jwks_file = Some(jwks_path);
        config.auth.algorithms =
            ["RS256", "PS256", "ES256", "ES384", "EdDSA"].map(|name| name.parse().unwrap()).into();
    });
    let open = |token: &Json| {
        RawConnection::open(&cluster.nodes[0], create_hello(token.as_str().unwrap(), Vec::new()))
    };
    for token in issuer["accepted"].as_array().unwrap() {
        open(token).receive_checkpoint();
    }
    let causes = ["no key of the issuer", "its signature is wrong", "its iss claim"];
    for (token, cause) in issuer["refused"].as_array().unwrap().iter().zip(causes) {
        assert_contains(&open(token).receive_close().message, cause);
    }
}

/// Serves the keys in `document` as a JWKS, or status 503 while it is `None`.
fn start_issuer(document: Arc<Mutex<Option<Vec<Json>>>>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}/keys", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
            let _ = match &*document.lock().unwrap() {
                Some(keys) => write!(stream, "HTTP/1.0 200 OK\r\n\r\n{}", json!({"keys": keys})),
                None => write!(stream, "HTTP/1.0 503 Unavailable\r\n\r\n"),
            };
        }
    });
    url
}

#[test]
fn signing_keys_rotate_without_a_restart() {
    let mut cluster = Cluster::start(0);
    let document = Arc::new(Mutex::new(None));
    // The issuer is on loopback, so the node must not use this proxy, which refuses connections.
    let proxy_port = muster_cluster::PortReservation::reserve().unwrap();
    let proxy = format!("HTTP_PROXY=http://127.0.0.1:{}", proxy_port.get_port());
    let wrapper = ["env", "-u", "NO_PROXY", "-u", "no_proxy", &proxy].map(str::to_owned);
    cluster.add_wrapped_node(&wrapper, |config| {
        *document.lock().unwrap() = Some(read_keys(config));
        config.auth.jwks_file = None;
        config.auth.jwks_url = Some(start_issuer(document.clone()));
        config.auth.jwks_refresh_s = 1;
    });
    let open =
        |token: &str| RawConnection::open(&cluster.nodes[0], create_hello(token, Vec::new()));
    let old_token = cluster.create_token(1, json!({}));
    let (new_token, new_keys) = create_other_token(&cluster.get_path("new"));

    // An outage of the issuer keeps the old keys, and is no verdict on a new one.
    let old_keys = document.lock().unwrap().take().unwrap();
    assert_eq!(open(&new_token).receive_close().code, ErrorCode::Unavailable);
    let (mut refreshed, mut unrefreshed) = (open(&old_token), open(&old_token));
    refreshed.receive_checkpoint();
    unrefreshed.receive_checkpoint();

    let unsupported = vec![json!({"kty": "future"}), json!({"kty": "oct", "k": "c2VjcmV0"})];
    *document.lock().unwrap() = Some([unsupported, old_keys, new_keys.clone()].concat());
    open(&new_token).receive_checkpoint();
    refreshed.send_message(ClientMessage::RefreshToken(new_token));
    assert!(matches!(
        refreshed.push(1, vec![create_pushed_note(1, 1, "A")]),
        PushReply::Committed(_)
    ));

    *document.lock().unwrap() = Some(new_keys);
    assert_contains(&unrefreshed.receive_close().message, "withdrawn");
    assert_eq!(open(&old_token).receive_close().code, ErrorCode::InvalidToken);
    assert!(matches!(
        refreshed.push(2, vec![create_pushed_note(2, 1, "B")]),
        PushReply::Committed(_)
    ));

    *document.lock().unwrap() = Some(Vec::new());
    assert_contains(&refreshed.receive_close().message, "withdrawn");
}

#[test]
fn refreshed_token_with_other_claims_never_keeps_the_old_views() {
    let cluster = Cluster::start(1);
    for claims in [json!({"technician_id": 2}), json!({"sub": "technician-2"})] {
        let hello = create_hello(
            &cluster.create_token(1, json!({})),
            vec![create_subscription(0, JOBS, &[])],
        );
        let mut connection = RawConnection::open(&cluster.nodes[0], hello);
        connection.receive_update(0);
        connection.send_message(ClientMessage::RefreshToken(cluster.create_token(1, claims)));
        assert_contains(&connection.receive_close().message, "other claims");
    }
}

#[test]
fn revoked_device_is_cut_off_wipes_its_rows_and_keeps_its_writes() {
    let cluster = Cluster::start(2);
    let (mut device, mut colleague) =
        (cluster.start_device(1, &[JOBS]), cluster.start_device(2, &[JOBS]));
    cluster.nodes.iter().for_each(|node| node.proxy.hold_from_device(is_push));
    device.create_note(1, 1, "Unsent");
    cluster.run_command(&["revoke", "--subject", "technician-1"]);
    device.wait_for_connection("token_required");
    cluster.nodes.iter().for_each(|node| node.proxy.release_messages());
    device.restart(false);
    assert_eq!(device.get_result(JOBS)["status"], "loading");
    assert_eq!(device.get_numbers(JOBS), [] as [u64; 0]);
    cluster.wait_until_settled(&mut colleague);

    // A lost tablet usually returns with an expired token, and must wipe all the same.
    let expired = cluster.create_token(1, json!({"exp": 1}));
    for node in &cluster.nodes {
        wait_until("the node knows the revocation", || {
            RawConnection::open(node, create_hello(&expired, Vec::new())).receive_close().code
                == ErrorCode::Revoked
        });
    }
    assert_eq!(cluster.run_sql("SELECT count(*) FROM notes"), "0");

    cluster.run_command(&["revoke", "--subject", "technician-1", "--undo"]);
    device.set_online(true);
    cluster.wait_until_settled(&mut device);
    assert_eq!(cluster.run_sql("SELECT body FROM notes"), "Unsent");
}

#[test]
fn revoking_one_device_leaves_the_subject_its_others() {
    let cluster = Cluster::start(1);
    let mut device = cluster.start_device(1, &[JOBS]);
    let hello = create_hello(&cluster.create_token(1, json!({})), Vec::new());
    let mut lost = RawConnection::open(&cluster.nodes[0], hello);
    lost.receive_checkpoint();
    let device_id = uuid::Uuid::from_bytes(RAW_DEVICE_ID.0).to_string();
    cluster.run_command(&["revoke", "--subject", "technician-1", "--device", &device_id]);
    assert_eq!(lost.receive_close().code, ErrorCode::Revoked);
    device.start_job(2);
    cluster.wait_until_settled(&mut device);
}

#[test]
fn unsafe_configuration_is_refused_with_the_fix() {
    let directory = muster_cluster::TemporaryDirectory::create().unwrap();
    let credentials = DevelopmentCredentials::create(directory.get_path(), &[]).unwrap();
    let config = credentials.create_config("postgres://unused", ([127, 0, 0, 1], 0).into(), false);
    let path = directory.get_path().join("muster.toml");
    let text = format!("\u{feff}{}", config.to_toml().unwrap().replace('\n', "\r\n"));
    std::fs::write(&path, text).unwrap();
    for (variable, value, expected) in [
        ("MUSTER_LISTEN", "0.0.0.0:0", "add a [tls] table, or set is_behind_tls_proxy"),
        ("MUSTER_IS_BEHIND_TLS_PROXY", "true", "set public_url"),
        ("MUSTER_AUTH__ALGORITHMS", "[HS256]", "can also sign tokens"),
        ("MUSTER_AUTH__JWKS_URL", "https://127.0.0.1/keys", "exactly one of"),
        ("MUSTER_AUTH__JWKS_FILE", "missing.json", "missing.json"),
        ("MUSTER_LIMITS__PARTITION_COUNT", "0", "limits.partition_count = 0"),
        ("MUSTER_LIMITS__OPENING_COUNT", "1", "opening_count"),
        ("MUSTER_DATABASE_URL", "mysql://unused", "must start with postgres://"),
    ] {
        let mut command = std::process::Command::new(MUSTER);
        command.args(["serve", "--config"]).arg(&path).env(variable, value);
        assert_contains(&expect_failure(command.output().unwrap()), expected);
    }
    assert_contains(&expect_failure(run_muster(&["serve"])), "database_url");

    let mut plaintext_issuer = config;
    plaintext_issuer.auth.jwks_file = None;
    plaintext_issuer.auth.jwks_url = Some("http://issuer.invalid/keys".to_owned());
    assert_contains(&plaintext_issuer.validate().unwrap_err().to_string(), "https://");
}

#[test]
fn tls_session_from_one_node_resumes_on_another() {
    let mut cluster = Cluster::start(0);
    (0..2).for_each(|_| cluster.add_tls_node());
    let certificate_path = cluster.credentials.get_certificate_path();
    let mut options = cluster.get_device_options(1);
    options.extra_arguments =
        vec!["--root-certificate".into(), certificate_path.display().to_string()];
    let mut device = DeviceProcess::start(options);
    device.subscribe(JOBS, json!({}));
    cluster.wait_until_settled(&mut device);

    let config = cluster.create_tls_config();
    let handshake_kinds = cluster.nodes.iter().map(|node| {
        let mut stream = connect_with_tls(node, config.clone());
        // Reading until the node refuses the request also receives the ticket.
        stream.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
        let _ = stream.read_to_end(&mut Vec::new());
        stream.conn.handshake_kind().unwrap()
    });
    let expected = [rustls::HandshakeKind::Full, rustls::HandshakeKind::Resumed];
    assert_eq!(handshake_kinds.collect::<Vec<_>>(), expected);
}
