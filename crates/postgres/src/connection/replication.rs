//! A connection in PostgreSQL's replication protocol.
//!
//! `tokio-postgres` lacks that protocol, and the client of `pgwire-replication` cannot ask for open
//! transactions. This joins the framing of the second with the authentication of the first.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use bytes::{Buf, BufMut, Bytes};
use futures_util::FutureExt;
use pgwire_replication::protocol::framing::{
    MessageReader, write_copy_data, write_password_message, write_query, write_startup_message,
};
use pgwire_replication::protocol::messages::auth;
use pgwire_replication::protocol::replication::{
    ReplicationCopyData, encode_standby_status_update, parse_copy_data, unix_to_pg_timestamp,
};
use pgwire_replication::protocol::{BackendMessage, parse_auth_request, parse_error_response};
use pgwire_replication::{Lsn, PgWireError};
use postgres_protocol::authentication::md5_hash;
use postgres_protocol::authentication::sasl::{ChannelBinding, SCRAM_SHA_256, ScramSha256};
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWrite, BufReader};
use tokio::task::coop::unconstrained;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::{APPLICATION_NAME, Configuration, Connector, Endpoint, Traffic};
use crate::error::{Error, run_with_timeout};

const PROTOCOL_VERSION: i32 = 3 << 16;
/// It is far below `wal_sender_timeout`, so the server's requests for a status need no other reply.
const STATUS_INTERVAL: Duration = Duration::from_millis(500);
const READ_BUFFER_BYTES: usize = 128 << 10;
/// A message has the old and the new version of a row, and a large set's row may have 64 MB.
const MESSAGE_SIZE_MAX: usize = 130 << 20;
/// The server sends each row in a packet of its own while the client reads at once. If the client
/// pauses, TCP merges them, which saves the server two thirds of its time (journal/bulk-transactions.md).
const PAUSE_DURATION: Duration = Duration::from_millis(20);
/// A pause that collects fewer messages is no faster, as with a small socket buffer.
const PAUSE_MESSAGE_COUNT_MIN: usize = 2000;
/// The time without pauses that follows such a one.
const PAUSE_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Its socket closes when it is dropped.
pub(crate) struct ReplicationConnection {
    /// That of the walsender.
    pub process_id: i32,
    reader: BufReader<Box<dyn AsyncRead + Unpin + Send>>,
    messages: MessageReader,
    /// The end of the last pause, and the messages since the socket was last empty.
    last_pause: (Instant, usize),
    /// `status_task` takes it when replication starts.
    writer: Box<dyn AsyncWrite + Unpin + Send>,
    acknowledged_lsn: Arc<AtomicU64>,
    status_task: Option<AbortOnDropHandle<Result<(), PgWireError>>>,
}

impl Connector {
    /// `settings` are startup options, which override those of the URL. `traffic` counts the bytes.
    pub async fn open_replication(
        &self,
        endpoint: &Endpoint,
        settings: &str,
        traffic: &Arc<Traffic>,
    ) -> Result<ReplicationConnection, Error> {
        let Configuration { user, database, options, connect_timeout, .. } = &self.configuration;
        run_with_timeout("connecting for replication", *connect_timeout, async {
            let socket = traffic.observe_socket(self.open_socket(endpoint).await?.0);
            let (reader, writer) = tokio::io::split(socket);
            let mut connection = ReplicationConnection::new(Box::new(reader), Box::new(writer));
            let parameters = [
                ("user", user.as_str()),
                ("database", database),
                ("replication", "database"),
                ("client_encoding", "UTF8"),
                // Not the URL's name, which could be listed in `synchronous_standby_names`.
                ("application_name", &format!("{APPLICATION_NAME}_stream")),
                ("options", &format!("{options} {settings}")),
            ];
            write_startup_message(&mut connection.writer, PROTOCOL_VERSION, &parameters).await?;
            let password = self.configuration.get_password(endpoint).unwrap_or_default();
            connection.authenticate(user, password.as_bytes()).await?;
            connection.process_id = connection.read_until(b'K').await?.try_get_i32().unwrap_or(0);
            connection.read_until(b'Z').await?;
            Ok::<_, Error>(connection)
        })
        .await
    }
}

impl ReplicationConnection {
    fn new(
        reader: Box<dyn AsyncRead + Unpin + Send>,
        writer: Box<dyn AsyncWrite + Unpin + Send>,
    ) -> Self {
        Self {
            process_id: 0,
            reader: BufReader::with_capacity(READ_BUFFER_BYTES, reader),
            messages: MessageReader::new().with_max_message_size(MESSAGE_SIZE_MAX),
            last_pause: (Instant::now(), 0),
            writer,
            acknowledged_lsn: Arc::default(),
            status_task: None,
        }
    }

    /// Every later read fails.
    pub fn close(&mut self) {
        *self = Self::new(Box::new(tokio::io::empty()), Box::new(tokio::io::sink()));
    }

    /// Returns the number of rows. The connection is unusable after an error.
    pub async fn run_query(&mut self, sql: &str) -> Result<usize, Error> {
        write_query(&mut self.writer, sql).await?;
        let mut row_count = 0;
        loop {
            match self.read_message().await?.tag {
                b'D' => row_count += 1,
                b'Z' => return Ok(row_count),
                _ => {}
            }
        }
    }

    /// Runs a `START_REPLICATION` command.
    pub async fn start_replication(&mut self, command: &str) -> Result<(), Error> {
        write_query(&mut self.writer, command).await?;
        self.read_until(b'W').await?;
        let mut writer = std::mem::replace(&mut self.writer, Box::new(tokio::io::sink()));
        let lsn = self.acknowledged_lsn.clone();
        // A failure also shows in a read.
        self.status_task = Some(AbortOnDropHandle::new(tokio::spawn(async move {
            loop {
                let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
                let time = unix_to_pg_timestamp(unix_time.as_micros() as i64);
                let lsn = Lsn(lsn.load(Ordering::Relaxed));
                // It asks for a reply, which tells a walsender that works from a frozen one.
                write_copy_data(&mut writer, &encode_standby_status_update(lsn, time, true))
                    .await?;
                tokio::time::sleep(STATUS_INTERVAL).await;
            }
        })));
        Ok(())
    }

    /// Lets the slot advance to `lsn`, unless a higher one was given.
    pub fn acknowledge_wal(&self, lsn: u64) {
        self.acknowledged_lsn.fetch_max(lsn, Ordering::Relaxed);
    }

    /// Lets messages accumulate if none has arrived. Call it only while thousands are likely to follow.
    pub async fn pause_reading(&mut self) {
        if unconstrained(self.reader.fill_buf()).now_or_never().is_some() {
            return;
        }
        let (end_time, message_count) = self.last_pause;
        let elapsed = end_time.elapsed();
        let has_gained = message_count >= PAUSE_MESSAGE_COUNT_MIN;
        if has_gained || elapsed >= PAUSE_RETRY_DELAY {
            tokio::time::sleep(PAUSE_DURATION).await;
            self.last_pause = (Instant::now(), 0);
        } else {
            self.last_pause.1 = 0;
        }
    }

    /// The next message of the output plugin.
    pub async fn read_data(&mut self) -> Result<Bytes, Error> {
        loop {
            let payload = self.read_until(b'd').await?;
            if let ReplicationCopyData::XLogData { data, .. } = parse_copy_data(payload)? {
                self.last_pause.1 += 1;
                return Ok(data);
            }
        }
    }

    async fn read_message(&mut self) -> Result<BackendMessage, Error> {
        let message = self.messages.read(&mut self.reader).await?;
        match message.is_error() {
            true => Err(PgWireError::Server(parse_error_response(&message.payload)).into()),
            false => Ok(message),
        }
    }

    /// The payload of the next message with `tag`.
    async fn read_until(&mut self, tag: u8) -> Result<Bytes, Error> {
        loop {
            let message = self.read_message().await?;
            if message.tag == tag {
                return Ok(message.payload);
            }
        }
    }

    /// The data of the next authentication request, which must have `expected_code`.
    async fn read_request(&mut self, expected_code: i32) -> Result<Vec<u8>, Error> {
        match parse_auth_request(&self.read_until(b'R').await?)? {
            (code, data) if code == expected_code => Ok(data.to_vec()),
            (code, _) => Err(create_request_error(code)),
        }
    }

    async fn authenticate(&mut self, user: &str, password: &[u8]) -> Result<(), Error> {
        let request = self.read_until(b'R').await?;
        match parse_auth_request(&request)? {
            (auth::OK, _) => return Ok(()),
            (auth::CLEARTEXT_PASSWORD, _) => self.send_secret(&[password, &[0]].concat()).await?,
            (auth::MD5_PASSWORD, &[a, b, c, d]) => {
                let hash = md5_hash(user.as_bytes(), password, [a, b, c, d]);
                self.send_secret(&[hash.as_bytes(), &[0]].concat()).await?;
            }
            (auth::SASL, _) => {
                let mut scram = ScramSha256::new(password, ChannelBinding::unsupported());
                let mut response = [SCRAM_SHA_256.as_bytes(), &[0]].concat();
                response.put_u32(scram.message().len() as u32);
                response.put_slice(scram.message());
                self.send_secret(&response).await?;
                scram.update(&self.read_request(auth::SASL_CONTINUE).await?)?;
                self.send_secret(scram.message()).await?;
                scram.finish(&self.read_request(auth::SASL_FINAL).await?)?;
            }
            (code, _) => return Err(create_request_error(code)),
        }
        self.read_request(auth::OK).await.map(drop)
    }

    async fn send_secret(&mut self, payload: &[u8]) -> Result<(), Error> {
        Ok(write_password_message(&mut self.writer, payload).await?)
    }
}

fn create_request_error(code: i32) -> Error {
    PgWireError::Auth(format!("unsupported or unexpected authentication request {code}")).into()
}
