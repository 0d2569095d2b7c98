//! Opening connections, and finding the primary among several hosts.

mod authority_tls;
mod configuration;
mod message_limit;
mod parameters;
mod password_file;
mod replication;
mod traffic;

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use pgwire_replication::PgWireError;
use pgwire_replication::tls::rustls::maybe_upgrade_to_tls;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpStream, UnixStream};
use tokio::sync::Notify;
use tokio::time::Instant;
use tokio_postgres::config::SslMode;
use tokio_postgres::error::SqlState;
use tokio_postgres::tls::NoTlsStream;
use tokio_postgres::{AsyncMessage, Client, NoTls};
use tokio_util::task::AbortOnDropHandle;

use self::configuration::Configuration;
pub(crate) use self::configuration::Endpoint;
use self::message_limit::{LimitedReader, MessageLimit};
use self::parameters::Parameters;
pub(crate) use self::replication::ReplicationConnection;
pub(crate) use self::traffic::Traffic;
use crate::error::{Error, run_with_timeout};

/// How long the other hosts may take to answer after one has claimed to be the primary.
const PROBE_GRACE_PERIOD: Duration = Duration::from_secs(3);
/// The same, if that primary has the newest timeline that is known.
const KNOWN_TIMELINE_GRACE_PERIOD: Duration = Duration::from_millis(250);
const STANDBY_PROBE_INTERVAL: Duration = Duration::from_millis(250);
const APPLICATION_NAME: &str = "muster";
/// A pooler refuses or drops this startup option. Muster's session settings and prepared statements
/// would stay on the pooler's connections, where the application would get them.
const DIRECT_OPTION: &str = "-c muster.is_direct=on";
/// Muster's statements assume this level, and a standby refuses every statement under `serializable`.
const ISOLATION_OPTION: &str = r"-c default_transaction_isolation=read\ committed";
/// That of the notice with which `muster.push_writes` begins its commit.
const COMMIT_START_SQLSTATE: &str = "MU200";
const WAL_TIMELINE_SQL: &str =
    "('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::bigint";
/// For Aurora, which has no WAL files and never two primaries. It lags after a promotion.
const CHECKPOINT_TIMELINE_SQL: &str = "SELECT timeline_id FROM pg_control_checkpoint()";

/// Connects to the primary among the hosts of `url`.
pub async fn connect(url: &str) -> Result<Client, Error> {
    Ok(Connector::parse(url)?.find_primary().await?.connection.into_client())
}

/// A client whose socket closes when it is dropped, even while a statement is unanswered.
pub(crate) struct Connection {
    pub client: Client,
    /// This end's address, or loopback for a Unix socket.
    pub local_ip: IpAddr,
    pub message_limit: Arc<MessageLimit>,
    pub traffic: Arc<Traffic>,
    /// Wakes its waiters when the server sends [`COMMIT_START_SQLSTATE`].
    pub commit_start: Arc<Notify>,
    task: AbortOnDropHandle<()>,
}

impl Connection {
    pub fn into_client(self) -> Client {
        self.task.detach();
        self.client
    }
}

trait Socket: AsyncRead + AsyncWrite + Unpin + Send {}

impl<T: AsyncRead + AsyncWrite + Unpin + Send> Socket for T {}

/// Does the I/O of a connection until it ends.
async fn drive_connection(
    mut connection: tokio_postgres::Connection<impl Socket, NoTlsStream>,
    commit_start: Arc<Notify>,
) {
    while let Some(message) = std::future::poll_fn(|cx| connection.poll_message(cx)).await {
        match message {
            Ok(AsyncMessage::Notice(notice)) if notice.code().code() == COMMIT_START_SQLSTATE => {
                commit_start.notify_waiters();
            }
            Ok(_) => {}
            Err(error) => {
                return tracing::debug!(error = %Error::from(error), "a database connection ended");
            }
        }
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
    configuration: Configuration,
    pub endpoints: Vec<Endpoint>,
    /// That of the last primary that was chosen, or a higher one that a probe has seen since. 0 at first.
    newest_timeline: AtomicU32,
}

impl Connector {
    /// Reads libpq's environment variables and default files too.
    pub fn parse(url: &str) -> Result<Self, Error> {
        let parse = || {
            let parameters = Parameters::parse(url, |name| std::env::var(name).ok())?;
            let configuration = Configuration::new(&parameters, std::env::home_dir().as_deref())?;
            let endpoints = configuration.list_endpoints(&parameters)?;
            Ok(Self { endpoints, configuration, newest_timeline: AtomicU32::new(0) })
        };
        parse().map_err(Error::InvalidUrl)
    }

    pub async fn open(&self, endpoint: &Endpoint) -> Result<Connection, Error> {
        self.open_with_option(endpoint, ISOLATION_OPTION).await
    }

    /// The session begins with the isolation level that the database gives its role.
    pub async fn open_with_default_isolation(
        &self,
        endpoint: &Endpoint,
    ) -> Result<Connection, Error> {
        self.open_with_option(endpoint, "").await
    }

    async fn open_with_option(
        &self,
        endpoint: &Endpoint,
        option: &str,
    ) -> Result<Connection, Error> {
        run_with_timeout("connecting to PostgreSQL", self.configuration.connect_timeout, async {
            let (socket, local_ip) = self.open_socket(endpoint).await?;
            self.authenticate(socket, endpoint, local_ip, option).await
        })
        .await
    }

    /// Negotiates TLS. Also returns this end's address, or loopback for a Unix socket.
    async fn open_socket(&self, endpoint: &Endpoint) -> Result<(Box<dyn Socket>, IpAddr), Error> {
        let (configuration, Endpoint { host, address, port }) = (&self.configuration, endpoint);
        if endpoint.is_unix_socket() {
            let socket = UnixStream::connect(format!("{address}/.s.PGSQL.{port}")).await?;
            return Ok((Box::new(socket), Ipv4Addr::LOCALHOST.into()));
        }
        let socket = self.connect_socket(address, *port).await?;
        let (tls, local_ip) = (configuration.get_tls_config(endpoint), socket.local_addr()?.ip());
        if authority_tls::is_needed(&tls) {
            return Ok((Box::new(authority_tls::start_tls(socket, &tls, host).await?), local_ip));
        }
        match maybe_upgrade_to_tls(socket, &tls, host).await {
            Err(PgWireError::Tls(cause)) if configuration.ssl_mode.is_none() => {
                Err(Error::Replication(PgWireError::Tls(format!(
                    "{cause}. For another machine, sslmode defaults to verify-full: name the \
                     server's authority with sslrootcert=FILE, or choose another sslmode"
                ))))
            }
            socket => Ok((Box::new(socket?), local_ip)),
        }
    }

    async fn connect_socket(&self, address: &str, port: u16) -> Result<TcpStream, Error> {
        let socket = TcpStream::connect((address, port)).await?;
        socket.set_nodelay(true)?;
        let socket_options = socket2::SockRef::from(&socket);
        #[cfg(target_os = "linux")]
        socket_options.set_tcp_user_timeout(Some(self.configuration.tcp_user_timeout))?;
        if let Some(keepalive) = &self.configuration.keepalive {
            socket_options.set_tcp_keepalive(keepalive)?;
        }
        Ok(socket)
    }

    async fn authenticate(
        &self,
        socket: Box<dyn Socket>,
        endpoint: &Endpoint,
        local_ip: IpAddr,
        option: &str,
    ) -> Result<Connection, Error> {
        let Configuration { user, database, options, application_name, .. } = &self.configuration;
        let mut config = tokio_postgres::Config::new();
        // `open_socket` has negotiated TLS.
        config.ssl_mode(SslMode::Disable).user(user).dbname(database);
        config.options(format!("{options} {DIRECT_OPTION} {option}"));
        config.application_name(application_name.as_deref().unwrap_or(APPLICATION_NAME));
        if let Some(password) = self.configuration.get_password(endpoint) {
            config.password(password);
        }
        let traffic = Arc::new(Traffic::default());
        let (reader, writer) = tokio::io::split(traffic.observe_socket(socket));
        let reader = LimitedReader::new(reader);
        let (message_limit, socket) = (reader.limit.clone(), tokio::io::join(reader, writer));
        let (client, connection) = config.connect_raw(socket, NoTls).await.map_err(|error| {
            match error
                .as_db_error()
                .filter(|candidate| *candidate.code() == SqlState::PROTOCOL_VIOLATION)
            {
                Some(item) if item.message().contains("options") => create_pooler_error(endpoint),
                _ => error.into(),
            }
        })?;
        let commit_start = Arc::new(Notify::new());
        let task = tokio::spawn(drive_connection(connection, commit_start.clone()));
        Ok(Connection {
            client,
            local_ip,
            message_limit,
            traffic,
            commit_start,
            task: AbortOnDropHandle::new(task),
        })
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
        let known_timeline = self.newest_timeline.load(Ordering::Relaxed);
        let mut best: Option<Candidate> = None;
        let mut answers = BTreeMap::new();
        let mut deadline = Instant::now() + 3 * self.configuration.connect_timeout;
        while answers.len() < self.endpoints.len()
            && let Ok(Some((index, result))) =
                tokio::time::timeout_at(deadline, probes.next()).await
        {
            let endpoint = &self.endpoints[index];
            let answer = match result {
                Ok(Some(candidate)) => {
                    let grace_period = match (1..=candidate.timeline).contains(&known_timeline) {
                        true => KNOWN_TIMELINE_GRACE_PERIOD,
                        false => PROBE_GRACE_PERIOD,
                    };
                    deadline = deadline.min(Instant::now() + grace_period);
                    if best.as_ref().is_none_or(|best| candidate.timeline > best.timeline) {
                        best = Some(candidate);
                    }
                    format!("{endpoint} is a primary")
                }
                Ok(None) => {
                    probes.push(probe_after(index, STANDBY_PROBE_INTERVAL));
                    format!("{endpoint} is a standby")
                }
                Err(error @ Error::Setting { .. }) => return Err(error),
                Err(error) => format!("{endpoint}: {error}"),
            };
            answers.insert(index, answer);
        }
        best.inspect(|best| self.newest_timeline.store(best.timeline, Ordering::Relaxed))
            .ok_or_else(|| Error::NoPrimary(Vec::from_iter(answers.into_values()).join("; ")))
    }

    /// Returns `None` for a standby.
    pub async fn probe(&self, endpoint: &Endpoint) -> Result<Option<Candidate>, Error> {
        let connection = self.open(endpoint).await?;
        let read_timeline = async |timeline_sql: &str| {
            let sql = format!(
                "SELECT current_setting('muster.is_direct', true) IS NOT NULL,
                 CASE WHEN NOT pg_is_in_recovery() THEN ({timeline_sql})::oid END"
            );
            connection.client.query_typed_one(&sql, &[]).await
        };
        let query = async {
            match read_timeline(WAL_TIMELINE_SQL).await {
                Err(error) if error.code() == Some(&SqlState::FEATURE_NOT_SUPPORTED) => {
                    read_timeline(CHECKPOINT_TIMELINE_SQL).await
                }
                result => result,
            }
        };
        let timeout = self.configuration.connect_timeout;
        let row = run_with_timeout("reading the timeline", timeout, query).await?;
        if !row.get::<_, bool>(0) {
            return Err(create_pooler_error(endpoint));
        }
        let timeline: Option<u32> = row.get(1);
        self.newest_timeline.fetch_max(timeline.unwrap_or_default(), Ordering::Relaxed);
        Ok(timeline.map(|timeline| Candidate { endpoint: endpoint.clone(), timeline, connection }))
    }
}

fn create_pooler_error(endpoint: &Endpoint) -> Error {
    Error::Setting {
        problem: format!(
            "{endpoint} is a connection pooler, whose sessions Muster must not change"
        ),
        fix: "use the address and the port of PostgreSQL itself".into(),
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn server_that_stops_during_the_tls_negotiation_is_a_transient_error() {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let url =
            format!("postgresql://user@{}/name?sslmode=require", listener.local_addr().unwrap());
        let connector = Connector::parse(&url).unwrap();
        for (reply, is_transient) in [("", true), ("S", true), ("N", false)] {
            let serve = async {
                let (mut socket, _) = listener.accept().await.unwrap();
                socket.read_u64().await.unwrap();
                socket.write_all(reply.as_bytes()).await.unwrap();
            };
            let (result, ()) = tokio::join!(connector.open(&connector.endpoints[0]), serve);
            let error = result.err().unwrap();
            assert_eq!(error.is_transient(), is_transient, "{reply:?}: {error}");
        }
    }
}
