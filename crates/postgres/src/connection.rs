//! Connection URLs, TLS, and finding the primary among several hosts.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use pgwire_replication::tls::rustls::maybe_upgrade_to_tls;
use pgwire_replication::{ReplicationConfig, SslMode, TlsConfig};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpStream, UnixStream};
use tokio::time::Instant;
use tokio_postgres::config::Host;
use tokio_postgres::{Client, NoTls};
use tokio_util::task::AbortOnDropHandle;

use crate::error::{Error, run_with_timeout};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// How long the other hosts may take to answer after one has claimed to be the primary.
const PROBE_GRACE_PERIOD: Duration = Duration::from_millis(250);
const STANDBY_PROBE_INTERVAL: Duration = Duration::from_millis(250);
const DEFAULT_PORT: u16 = 5432;
const APPLICATION_NAME: &str = "muster";

/// Connects to the primary among the hosts of `url`.
pub async fn connect(url: &str) -> Result<Client, Error> {
    Ok(Connector::parse(url)?.find_primary().await?.connection.into_client())
}

/// One server: a host name, an address or a Unix socket directory, and a port.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Endpoint {
    host: String,
    port: u16,
}

impl std::fmt::Display for Endpoint {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}:{}", self.host, self.port)
    }
}

/// A client whose socket closes when it is dropped, even while a statement is unanswered.
pub(crate) struct Connection {
    pub client: Client,
    /// This end's address, or loopback for a Unix socket.
    pub local_ip: IpAddr,
    task: AbortOnDropHandle<()>,
}

impl Connection {
    pub fn into_client(self) -> Client {
        self.task.detach();
        self.client
    }
}

/// A server that is not in recovery.
pub(crate) struct Candidate {
    pub endpoint: Endpoint,
    pub timeline: u32,
    pub connection: Connection,
}

/// A parsed connection URL.
pub(crate) struct Connector {
    config: tokio_postgres::Config,
    tls: TlsConfig,
    pub endpoints: Vec<Endpoint>,
}

impl Connector {
    pub fn parse(url: &str) -> Result<Self, Error> {
        let (url, tls) = extract_tls_parameters(url)?;
        let mut config: tokio_postgres::Config =
            url.parse().map_err(|error| Error::InvalidUrl(Error::from(error).to_string()))?;
        // `open` negotiates TLS itself, with the same code as the replication connection.
        config.ssl_mode(tokio_postgres::config::SslMode::Disable);
        if config.get_application_name().is_none() {
            config.application_name(APPLICATION_NAME);
        }
        if config.get_user().is_none() {
            return Err(Error::InvalidUrl("it has no user: use postgres://USER@HOST/DB".into()));
        }
        let ports = config.get_ports();
        let endpoints: Vec<_> = (config.get_hosts().iter().enumerate())
            .map(|(index, host)| Endpoint {
                host: match host {
                    Host::Tcp(name) => name.clone(),
                    Host::Unix(directory) => directory.to_string_lossy().into_owned(),
                },
                port: ports.get(index).or(ports.first()).copied().unwrap_or(DEFAULT_PORT),
            })
            .collect();
        if endpoints.is_empty() {
            return Err(Error::InvalidUrl("it has no host: use postgres://USER@HOST/DB".into()));
        }
        Ok(Self { config, tls, endpoints })
    }

    pub async fn open(&self, endpoint: &Endpoint) -> Result<Connection, Error> {
        run_with_timeout("connecting to PostgreSQL", CONNECT_TIMEOUT, async {
            let Endpoint { host, port } = endpoint;
            if host.starts_with('/') {
                let socket = UnixStream::connect(format!("{host}/.s.PGSQL.{port}")).await?;
                return self.authenticate(socket, Ipv4Addr::LOCALHOST.into()).await;
            }
            let socket = TcpStream::connect((host.as_str(), *port)).await?;
            socket.set_nodelay(true)?;
            detect_dead_peer(&socket)?;
            let (tls, local_ip) = (self.get_tls_config(endpoint), socket.local_addr()?.ip());
            self.authenticate(maybe_upgrade_to_tls(socket, &tls, host).await?, local_ip).await
        })
        .await
    }

    async fn authenticate(
        &self,
        socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        local_ip: IpAddr,
    ) -> Result<Connection, Error> {
        let (client, connection) = self.config.connect_raw(socket, NoTls).await?;
        let task = tokio::spawn(async move {
            if let Err(error) = connection.await {
                tracing::debug!(error = %Error::from(error), "a database connection ended");
            }
        });
        Ok(Connection { client, local_ip, task: AbortOnDropHandle::new(task) })
    }

    fn get_tls_config(&self, endpoint: &Endpoint) -> TlsConfig {
        if endpoint.host.starts_with('/') {
            return TlsConfig::disabled();
        }
        self.tls.clone().with_sni_hostname(&endpoint.host)
    }

    /// Asks every host. A deposed primary may still answer, so the highest timeline wins. While a
    /// host is silent the standbys are asked again, because one of them may be replacing it.
    pub async fn find_primary(&self) -> Result<Candidate, Error> {
        let probe_after = |index: usize, delay: Duration| async move {
            tokio::time::sleep(delay).await;
            (index, self.probe(&self.endpoints[index]).await)
        };
        let mut probes: FuturesUnordered<_> =
            (0..self.endpoints.len()).map(|index| probe_after(index, Duration::ZERO)).collect();
        let mut best: Option<Candidate> = None;
        let mut answers = BTreeMap::new();
        let mut deadline = Instant::now() + 3 * CONNECT_TIMEOUT;
        while answers.len() < self.endpoints.len()
            && let Ok(Some((index, result))) =
                tokio::time::timeout_at(deadline, probes.next()).await
        {
            let endpoint = &self.endpoints[index];
            let answer = match result {
                Ok(Some(candidate)) => {
                    deadline = deadline.min(Instant::now() + PROBE_GRACE_PERIOD);
                    if best.as_ref().is_none_or(|best| candidate.timeline > best.timeline) {
                        best = Some(candidate);
                    }
                    format!("{endpoint} is a primary")
                }
                Ok(None) => {
                    probes.push(probe_after(index, STANDBY_PROBE_INTERVAL));
                    format!("{endpoint} is a standby")
                }
                Err(error) => format!("{endpoint}: {error}"),
            };
            answers.insert(index, answer);
        }
        best.ok_or_else(|| Error::NoPrimary(Vec::from_iter(answers.into_values()).join("; ")))
    }

    /// Returns `None` for a standby.
    pub async fn probe(&self, endpoint: &Endpoint) -> Result<Option<Candidate>, Error> {
        const TIMELINE_SQL: &str = "SELECT ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))
            ::bit(32)::bigint::oid WHERE NOT pg_is_in_recovery()";
        let connection = self.open(endpoint).await?;
        let query = connection.client.query_typed(TIMELINE_SQL, &[]);
        let rows = run_with_timeout("reading the timeline", CONNECT_TIMEOUT, query).await?;
        let timeline = rows.first().map(|row| row.get(0));
        Ok(timeline.map(|timeline| Candidate { endpoint: endpoint.clone(), timeline, connection }))
    }

    pub fn create_replication_config(
        &self,
        endpoint: &Endpoint,
        slot: &str,
        publication: &str,
    ) -> ReplicationConfig {
        let user = self.config.get_user().unwrap_or_default();
        let password = String::from_utf8_lossy(self.config.get_password().unwrap_or_default());
        let database = self.config.get_dbname().unwrap_or(user);
        let mut config =
            ReplicationConfig::new(&endpoint.host, user, password, database, slot, publication)
                .with_port(endpoint.port)
                .with_tls(self.get_tls_config(endpoint));
        // Not the URL's name, which could be listed in `synchronous_standby_names`.
        config.application_name = Some(format!("{APPLICATION_NAME}_stream"));
        config
    }
}

/// A statement may run for minutes, so only TCP can tell soon that its server is unreachable.
fn detect_dead_peer(socket: &TcpStream) -> std::io::Result<()> {
    const PROBE_INTERVAL: Duration = Duration::from_secs(5);
    let socket = socket2::SockRef::from(socket);
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(4 * PROBE_INTERVAL))?;
    let keepalive = socket2::TcpKeepalive::new().with_time(PROBE_INTERVAL);
    socket.set_tcp_keepalive(&keepalive.with_interval(PROBE_INTERVAL))
}

/// Removes libpq's TLS parameters from `url`; `tokio_postgres` knows only some of them.
fn extract_tls_parameters(url: &str) -> Result<(String, TlsConfig), Error> {
    if !url.starts_with("postgres://") && !url.starts_with("postgresql://") {
        return Err(Error::InvalidUrl("it must start with postgres:// or postgresql://".into()));
    }
    let mut tls = TlsConfig { mode: SslMode::Prefer, ..TlsConfig::default() };
    let Some((base, query)) = url.split_once('?') else { return Ok((url.to_owned(), tls)) };
    let (mut other_parameters, mut mode, mut has_system_roots) = (Vec::new(), None, false);
    for parameter in query.split('&') {
        let (name, value) = parameter.split_once('=').unwrap_or((parameter, ""));
        let value = percent_encoding::percent_decode_str(value).decode_utf8_lossy();
        match name {
            "sslmode" => mode = Some(parse_ssl_mode(&value)?),
            "sslrootcert" if value == "system" => has_system_roots = true,
            "sslrootcert" => tls.ca_pem_path = Some((*value).into()),
            "sslcert" => tls.client_cert_pem_path = Some((*value).into()),
            "sslkey" => tls.client_key_pem_path = Some((*value).into()),
            _ => other_parameters.push(parameter),
        }
    }
    // These are libpq's rules. A public authority signs anyone's certificate, so the name must match.
    tls.mode = match mode {
        None | Some(SslMode::VerifyFull) if has_system_roots => SslMode::VerifyFull,
        Some(_) if has_system_roots => {
            return Err(Error::InvalidUrl("sslrootcert=system needs sslmode=verify-full".into()));
        }
        Some(SslMode::VerifyCa) if tls.ca_pem_path.is_none() => {
            return Err(Error::InvalidUrl("sslmode=verify-ca needs sslrootcert=FILE".into()));
        }
        Some(SslMode::Require) if tls.ca_pem_path.is_some() => SslMode::VerifyCa,
        mode => mode.unwrap_or(tls.mode),
    };
    Ok((format!("{base}?{}", other_parameters.join("&")), tls))
}

fn parse_ssl_mode(text: &str) -> Result<SslMode, Error> {
    match text {
        "disable" => Ok(SslMode::Disable),
        "prefer" => Ok(SslMode::Prefer),
        "require" => Ok(SslMode::Require),
        "verify-ca" => Ok(SslMode::VerifyCa),
        "verify-full" => Ok(SslMode::VerifyFull),
        _ => Err(Error::InvalidUrl(format!(
            "sslmode is {text:?}; expected disable, prefer, require, verify-ca or verify-full"
        ))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn url_yields_hosts_and_tls_parameters() {
        let connector = Connector::parse(
            "postgres://u:p@a:1,b/db?sslmode=verify-full&connect_timeout=3&sslrootcert=%2Fca.pem",
        )
        .unwrap();
        let endpoints: Vec<_> = connector.endpoints.iter().map(Endpoint::to_string).collect();
        assert_eq!(endpoints, ["a:1", "b:5432"]);
        assert_eq!(connector.tls, TlsConfig::verify_full(Some("/ca.pem".into())));
        let connector = Connector::parse("postgres://u@a/db?sslrootcert=system").unwrap();
        assert_eq!(connector.tls, TlsConfig::verify_full(None));
    }

    #[test]
    fn invalid_url_names_the_cause() {
        for (url, expected) in [
            ("mysql://u@a/db", "must start with"),
            ("postgres://a/db", "no user"),
            ("postgres://u@/db", "no host"),
            ("postgres://u@a/db?sslmode=always", "sslmode"),
            ("postgres://u@a/db?sslmode=require&sslrootcert=system", "verify-full"),
            ("postgres://u@a/db?sslmode=verify-ca", "sslrootcert=FILE"),
            ("postgres://u@a/db?colour=red", "colour"),
        ] {
            let message = Connector::parse(url).err().unwrap().to_string();
            assert!(message.contains(expected), "{url}: {message}");
        }
    }
}
