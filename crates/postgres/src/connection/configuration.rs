//! What the connection parameters mean for each server.

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use pgwire_replication::{SslMode, TlsConfig};
use socket2::TcpKeepalive;

use super::parameters::{Parameters, parse_number};
use super::password_file::find_password;

const DEFAULT_PORT: u16 = 5432;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// A statement may run for minutes, so only TCP can tell soon that its server is unreachable.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);

/// One server.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Endpoint {
    /// The name in its certificate and in the password file.
    pub(super) host: String,
    /// What is dialed: a host name, an IP address or the directory of a Unix socket.
    pub(super) address: String,
    pub(super) port: u16,
}

impl std::fmt::Display for Endpoint {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}:{}", self.host, self.port)
    }
}

impl Endpoint {
    pub(super) fn is_unix_socket(&self) -> bool {
        self.address.starts_with('/')
    }

    fn is_loopback(&self) -> bool {
        [&self.host, &self.address].iter().all(|name| {
            name.eq_ignore_ascii_case("localhost")
                || name.parse::<IpAddr>().is_ok_and(|ip| ip.to_canonical().is_loopback())
        })
    }
}

pub(super) struct Configuration {
    pub user: String,
    pub database: String,
    pub options: String,
    pub application_name: Option<String>,
    pub connect_timeout: Duration,
    pub keepalive: Option<TcpKeepalive>,
    #[cfg_attr(not(target_os = "linux"), allow(dead_code))]
    pub tcp_user_timeout: Duration,
    /// `None` if it depends on the endpoint.
    pub ssl_mode: Option<SslMode>,
    tls: TlsConfig,
    password: Option<String>,
    password_path: Option<PathBuf>,
    /// A file of revoked certificates that libpq would read.
    revocation_path: Option<PathBuf>,
}

impl Configuration {
    /// libpq's default files are in `home_directory`.
    pub fn new(parameters: &Parameters, home_directory: Option<&Path>) -> Result<Self, String> {
        let get_text = |name| parameters.get(name).map(str::to_owned);
        let find_file =
            |name: &str| home_directory.map(|home| home.join(name)).filter(|path| path.exists());
        let get_path = |name, default| get_text(name).map(PathBuf::from).or(find_file(default));
        let get_seconds = |name, default| {
            let seconds = parameters.get_number::<u32>(name)?.filter(|seconds| *seconds > 0);
            Ok::<_, String>(seconds.map_or(default, |seconds| Duration::from_secs(seconds.into())))
        };
        let user = get_text("user").ok_or("it has no user: use postgres://USER@HOST/DB")?;
        let mut keepalive = TcpKeepalive::new()
            .with_time(get_seconds("keepalives_idle", KEEPALIVE_INTERVAL)?)
            .with_interval(get_seconds("keepalives_interval", KEEPALIVE_INTERVAL)?);
        if let Some(count @ 1..) = parameters.get_number("keepalives_count")? {
            keepalive = keepalive.with_retries(count);
        }
        let has_system_roots = parameters.get("sslrootcert") == Some("system");
        let tls = TlsConfig {
            ca_pem_path: get_path("sslrootcert", ".postgresql/root.crt")
                .filter(|_| !has_system_roots),
            client_cert_pem_path: get_path("sslcert", ".postgresql/postgresql.crt"),
            client_key_pem_path: get_path("sslkey", ".postgresql/postgresql.key"),
            ..TlsConfig::default()
        };
        // These are libpq's rules. A public authority signs anyone's certificate, so the name must match.
        let ssl_mode = match parameters.get("sslmode").map(parse_ssl_mode).transpose()? {
            Some(SslMode::Disable) => Some(SslMode::Disable),
            None | Some(SslMode::VerifyFull) if has_system_roots => Some(SslMode::VerifyFull),
            Some(_) if has_system_roots => {
                return Err("sslrootcert=system needs sslmode=verify-full".into());
            }
            Some(SslMode::VerifyCa) if tls.ca_pem_path.is_none() => {
                return Err("sslmode=verify-ca needs sslrootcert=FILE".into());
            }
            Some(SslMode::Require) if tls.ca_pem_path.is_some() => Some(SslMode::VerifyCa),
            mode => mode,
        };
        Ok(Self {
            database: get_text("dbname").unwrap_or_else(|| user.clone()),
            user,
            options: get_text("options").unwrap_or_default(),
            application_name: get_text("application_name")
                .or(get_text("fallback_application_name")),
            connect_timeout: get_seconds("connect_timeout", CONNECT_TIMEOUT)?,
            keepalive: (parameters.get_number::<i32>("keepalives")? != Some(0))
                .then_some(keepalive),
            tcp_user_timeout: (parameters.get_number("tcp_user_timeout")?)
                .map_or(4 * KEEPALIVE_INTERVAL, Duration::from_millis),
            ssl_mode,
            tls,
            password: get_text("password"),
            password_path: get_path("passfile", ".pgpass"),
            revocation_path: find_file(".postgresql/root.crl"),
        })
    }

    /// Unless `sslmode` says otherwise, a server on another machine must prove its name.
    pub fn get_tls_config(&self, endpoint: &Endpoint) -> TlsConfig {
        let mode = match self.ssl_mode {
            _ if endpoint.is_unix_socket() => SslMode::Disable,
            Some(mode) => mode,
            None if endpoint.is_loopback() => SslMode::Prefer,
            None => SslMode::VerifyFull,
        };
        TlsConfig { mode, ..self.tls.clone() }.with_sni_hostname(&endpoint.host)
    }

    /// Reads the password file each time, so a changed password needs no restart.
    pub fn get_password(&self, endpoint: &Endpoint) -> Option<String> {
        let port = endpoint.port.to_string();
        let find = |host| {
            find_password(self.password_path.as_ref()?, [host, &port, &self.database, &self.user])
        };
        (self.password.clone())
            .or_else(|| find(&endpoint.host))
            .or_else(|| find("localhost").filter(|_| endpoint.is_unix_socket()))
    }

    pub fn list_endpoints(&self, parameters: &Parameters) -> Result<Vec<Endpoint>, String> {
        let [hosts, addresses, ports] =
            ["host", "hostaddr", "port"].map(|name| parameters.get_list(name));
        let count = hosts.len().max(addresses.len()).max(1);
        if hosts.len().min(addresses.len()) > 0 && hosts.len() != addresses.len() {
            return Err(format!("it has {} hosts and {} addresses", hosts.len(), addresses.len()));
        }
        if ports.len() > 1 && ports.len() != count {
            return Err(format!("it has {count} hosts and {} ports", ports.len()));
        }
        let create_endpoint = |index: usize| {
            let [host, address, port] = [hosts.get(index), addresses.get(index), ports.get(index)]
                .map(|item| item.copied());
            let port = port.or(ports.first().copied());
            let [host, address, port] =
                [host, address, port].map(|item| item.filter(|text| !text.is_empty()));
            let host = host.or(address).ok_or("it has no host: use postgres://USER@HOST/DB")?;
            let endpoint = Endpoint {
                host: host.to_owned(),
                address: address.unwrap_or(host).to_owned(),
                port: port.map_or(Ok(DEFAULT_PORT), |text| parse_number("port", text))?,
            };
            match &self.revocation_path {
                Some(path) if self.get_tls_config(&endpoint).mode.verifies_certificate() => {
                    Err(format!("the revocation list {} is not supported", path.display()))
                }
                _ => Ok(endpoint),
            }
        };
        (0..count).map(create_endpoint).collect()
    }
}

fn parse_ssl_mode(text: &str) -> Result<SslMode, String> {
    match text {
        "disable" => Ok(SslMode::Disable),
        "prefer" => Ok(SslMode::Prefer),
        "require" => Ok(SslMode::Require),
        "verify-ca" => Ok(SslMode::VerifyCa),
        "verify-full" => Ok(SslMode::VerifyFull),
        _ => Err(format!(
            "sslmode (PGSSLMODE) is {text:?}; expected disable, prefer, require, verify-ca or \
             verify-full"
        )),
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use muster_cluster::TemporaryDirectory;

    use super::*;

    type Parsed = (Configuration, Vec<Endpoint>);

    /// `input` is a URL, followed by variables.
    fn parse(input: &str, home_directory: Option<&Path>) -> Result<Parsed, String> {
        let url = input.split(' ').next().unwrap();
        let variables = input.split(' ').skip(1).filter_map(|pair| pair.split_once('='));
        let get_variable = |name: &str| {
            variables
                .clone()
                .find(|variable| variable.0 == name)
                .map(|variable| variable.1.to_owned())
        };
        let parameters = Parameters::parse(url, get_variable)?;
        let configuration = Configuration::new(&parameters, home_directory)?;
        let endpoints = configuration.list_endpoints(&parameters)?;
        Ok((configuration, endpoints))
    }

    fn describe((configuration, endpoints): &Parsed) -> String {
        let describe_endpoint = |endpoint: &Endpoint| {
            let mode = configuration.get_tls_config(endpoint).mode;
            let password = configuration.get_password(endpoint).unwrap_or_default();
            let Configuration { user, database, .. } = configuration;
            format!("{user}:{password}@{}:{}/{database} {mode:?}", endpoint.address, endpoint.port)
        };
        crate::sql::join(endpoints, describe_endpoint)
    }

    #[test]
    fn query_overrides_the_url_which_overrides_the_variables() {
        for (input, expected) in [
            ("postgres://u:p@a:1,b/d", "u:p@a:1/d VerifyFull, u:p@b:5432/d VerifyFull"),
            (
                "postgres://u@localhost,10.0.0.1",
                "u:@localhost:5432/u Prefer, u:@10.0.0.1:5432/u VerifyFull",
            ),
            ("postgres://u@127.0.0.2,[::1]:2/d", "u:@127.0.0.2:5432/d Prefer, u:@::1:2/d Prefer"),
            ("postgres://u@localhost.example/d", "u:@localhost.example:5432/d VerifyFull"),
            ("postgres://u@localhost/d?hostaddr=10.0.0.1", "u:@10.0.0.1:5432/d VerifyFull"),
            ("postgres://u@%2Frun/d PGSSLMODE=require", "u:@/run:5432/d Disable"),
            ("postgres://u@a/d?port=7", "u:@a:7/d VerifyFull"),
            (
                "postgres://u@a:1/d?host=b,c&port=7&dbname=e",
                "u:@b:7/e VerifyFull, u:@c:7/e VerifyFull",
            ),
            ("postgres://a/d?user=u@x&password=%26&ssl=true", "u@x:&@a:5432/d Require"),
            ("postgres://u:a/b?c@a/d?sslmode=disable", "u:a/b?c@a:5432/d Disable"),
            ("postgres://u@localhost/d PGSSLMODE=verify-full", "u:@localhost:5432/d VerifyFull"),
            ("postgres://u@a/d PGSSLMODE=require PGSSLROOTCERT=ca", "u:@a:5432/d VerifyCa"),
            ("postgres://u@localhost/d?sslrootcert=system", "u:@localhost:5432/d VerifyFull"),
            (
                "postgres:// PGHOST=a PGPORT=7 PGUSER=u PGPASSWORD=p PGDATABASE=d",
                "u:p@a:7/d VerifyFull",
            ),
            (
                "postgres://u:p@a:1/d?sslmode=prefer PGPORT=7 PGUSER=v PGSSLMODE=disable",
                "u:p@a:1/d Prefer",
            ),
            (
                "postgres://u@a/d?target_session_attrs=read-write&gssencmode=disable",
                "u:@a:5432/d VerifyFull",
            ),
        ] {
            assert_eq!(describe(&parse(input, None).unwrap()), expected, "{input}");
        }
    }

    #[test]
    fn default_files_are_read_from_the_home_directory() {
        let directory = TemporaryDirectory::create().unwrap();
        let home = directory.get_path();
        std::fs::create_dir_all(home.join(".postgresql")).unwrap();
        std::fs::write(home.join(".postgresql/root.crt"), "").unwrap();
        std::fs::write(home.join(".pgpass"), "# a:*:*:*:no\na:1:d:u:p\\:1\r\n*:*:*:u:p2\n")
            .unwrap();
        let input = "postgres://u@a:1,b/d?sslmode=require";
        for (mode, expected) in [
            (0o600, "u:p:1@a:1/d VerifyCa, u:p2@b:5432/d VerifyCa"),
            (0o644, "u:@a:1/d VerifyCa, u:@b:5432/d VerifyCa"),
        ] {
            std::fs::set_permissions(home.join(".pgpass"), PermissionsExt::from_mode(mode))
                .unwrap();
            assert_eq!(describe(&parse(input, Some(home)).unwrap()), expected);
        }
        std::fs::write(home.join(".postgresql/root.crl"), "").unwrap();
        assert!(parse(input, Some(home)).err().unwrap().contains("root.crl"));
    }

    #[test]
    fn invalid_or_unsupported_parameter_is_refused_by_name() {
        for (input, expected) in [
            ("mysql://u@a/d", "must start with"),
            ("postgres://a/d", "no user"),
            ("postgres://u@/d", "no host"),
            ("postgres://u@a:secret/d", "port is not"),
            ("postgres://u@a,b,c/d?port=1,2", "3 hosts and 2 ports"),
            ("postgres://u@a,b/d?hostaddr=10.0.0.1", "2 hosts and 1 addresses"),
            ("postgres://u@a/d PGSSLMODE=allow", "PGSSLMODE"),
            ("postgres://u@a/d?sslmode=require&sslrootcert=system", "verify-full"),
            ("postgres://u@a/d?sslmode=verify-ca", "sslrootcert=FILE"),
            ("postgres://u@a/d?colour=red", "colour"),
            ("postgres://u@a/d?connect_timeout=soon", "connect_timeout"),
            ("postgres://u@a/d?target_session_attrs=standby", "target_session_attrs"),
            ("postgres://u@a/d?sslpassword=secret", "sslpassword"),
            ("postgres://u@a/d PGCHANNELBINDING=require", "PGCHANNELBINDING"),
            ("postgres://u@a/d PGGSSENCMODE=require", "PGGSSENCMODE"),
            ("postgres://u@a/d PGSSLCRL=list", "PGSSLCRL"),
            ("postgres://u@a/d PGSERVICE=other", "PGSERVICE"),
        ] {
            let message = parse(input, None).err().unwrap();
            assert!(
                message.contains(expected) && !message.contains("secret"),
                "{input}: {message}"
            );
        }
    }
}
