//! Protocol messages over a WebSocket, or directly over a TLS or QUIC stream.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes};
use futures_util::stream::{SplitSink, SplitStream};
use futures_util::{SinkExt, StreamExt};
use muster_protocol::{ErrorCode, ServerMessage, encode_server_frame};
use muster_transport::{ByteStream, NodeTls, append_frame};
use prometheus_client::metrics::counter::Counter;
use tokio::io::{AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::time::timeout;
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::error::ProtocolError;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::tungstenite::protocol::frame::Frame;
use tokio_tungstenite::tungstenite::protocol::frame::coding::{Data, OpCode};
use tokio_tungstenite::tungstenite::{Error, Message};

use crate::connections::admission::UnauthenticatedMeter;
use crate::error::{Refusal, create_error};
use crate::metrics::Metrics;

/// The size of a device's frame, as sent and after decompression.
pub(crate) const FRAME_SIZE_MAX: usize = 8 << 20;
const READ_BUFFER_SIZE: usize = 2048;
/// A connection's write buffer keeps the capacity of its largest fragment.
const FRAGMENT_SIZE: usize = 8 << 10;
/// A device sends a heartbeat at least every 20 s.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// Enough for the largest `Hello` of a device at 10 kbit/s.
const HELLO_TIMEOUT: Duration = Duration::from_secs(30);
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);

type Socket = Box<dyn ByteStream>;
type WebSocket = WebSocketStream<Socket>;

/// Why a connection ends.
pub(crate) enum Disconnect {
    /// The device has left or cannot be reached.
    Lost,
    Refused(Refusal),
}

impl<T: Into<Refusal>> From<T> for Disconnect {
    fn from(refusal: T) -> Self {
        Self::Refused(refusal.into())
    }
}

pub(crate) struct Reader {
    source: Source,
    meter: Arc<UnauthenticatedMeter>,
    byte_count: Counter,
}

pub(crate) struct Writer {
    sink: Sink,
    byte_count: Counter,
    /// The rest of the current write. It is kept here so that a cancelled write can be finished.
    unsent: Bytes,
}

enum Source {
    WebSocket(SplitStream<WebSocket>),
    Native(ReadHalf<Socket>),
}

enum Sink {
    WebSocket { sink: SplitSink<WebSocket, Message>, next_opcode: Data },
    Native(WriteHalf<Socket>),
}

/// Sends the ticket for the device's next connection.
pub(crate) async fn accept_native(
    mut socket: Socket,
    tls: &NodeTls,
    meter: Arc<UnauthenticatedMeter>,
    metrics: &Metrics,
) -> io::Result<(Reader, Writer)> {
    let mut bytes = Vec::new();
    append_frame(&tls.early_data_filter.issue_ticket().encode(), &mut bytes);
    socket.write_all(&bytes).await?;
    socket.flush().await?;
    let (source, sink) = tokio::io::split(socket);
    Ok(create_halves(Source::Native(source), Sink::Native(sink), meter, metrics))
}

pub(crate) async fn accept_websocket(
    socket: Socket,
    meter: Arc<UnauthenticatedMeter>,
    metrics: &Metrics,
) -> io::Result<(Reader, Writer)> {
    let config = WebSocketConfig::default()
        .read_buffer_size(READ_BUFFER_SIZE)
        .write_buffer_size(0)
        .max_write_buffer_size(4 * FRAGMENT_SIZE)
        .max_frame_size(Some(FRAME_SIZE_MAX))
        .max_message_size(Some(FRAME_SIZE_MAX));
    let websocket = tokio_tungstenite::accept_async_with_config(socket, Some(config)).await;
    let (sink, source) = websocket.map_err(io::Error::other)?.split();
    let sink = Sink::WebSocket { sink, next_opcode: Data::Binary };
    Ok(create_halves(Source::WebSocket(source), sink, meter, metrics))
}

fn create_halves(
    source: Source,
    sink: Sink,
    meter: Arc<UnauthenticatedMeter>,
    metrics: &Metrics,
) -> (Reader, Writer) {
    (
        Reader { source, meter, byte_count: metrics.received_bytes.clone() },
        Writer { sink, byte_count: metrics.sent_bytes.clone(), unsent: Bytes::new() },
    )
}

impl Reader {
    /// The first frame. Its memory counts as unauthenticated until [`Self::mark_authenticated`].
    pub async fn read_first_frame(&mut self) -> Result<Bytes, Disconnect> {
        let meter = self.meter.clone();
        let read = async {
            loop {
                if let Some(frame) = self.read_frame().await? {
                    return Ok(frame);
                }
            }
        };
        tokio::select! {
            biased;
            error = meter.wait_until_exceeded() => Err(error.into()),
            result = timeout(HELLO_TIMEOUT, read) => result.unwrap_or(Err(Disconnect::Lost)),
        }
    }

    pub fn mark_authenticated(&self) {
        self.meter.release_memory();
    }

    /// The next binary frame, or `None` for a ping or a pong. Not cancel safe.
    pub async fn read_frame(&mut self) -> Result<Option<Bytes>, Disconnect> {
        let result = timeout(IDLE_TIMEOUT, self.source.read_frame()).await;
        let frame = result.unwrap_or(Err(Disconnect::Lost))?;
        self.byte_count.inc_by(frame.as_ref().map_or(0, Bytes::len) as u64);
        Ok(frame)
    }
}

impl Source {
    async fn read_frame(&mut self) -> Result<Option<Bytes>, Disconnect> {
        let refuse_size = || {
            let message = format!("the frame exceeds {FRAME_SIZE_MAX} bytes");
            Err(create_error(ErrorCode::LimitExceeded, message).into())
        };
        let received = match self {
            Self::WebSocket(source) => source.next().await.ok_or(Disconnect::Lost)?,
            Self::Native(source) => {
                return match muster_transport::read_frame(source, FRAME_SIZE_MAX).await {
                    Ok(frame) => Ok(Some(frame.into())),
                    Err(error) if error.kind() == io::ErrorKind::FileTooLarge => refuse_size(),
                    Err(_) => Err(Disconnect::Lost),
                };
            }
        };
        match received {
            Ok(Message::Binary(frame)) => Ok(Some(frame)),
            Ok(Message::Text(_)) => {
                Err(create_error(ErrorCode::MalformedMessage, "expected a binary frame").into())
            }
            Ok(Message::Close(_))
            | Err(Error::Io(_) | Error::Protocol(ProtocolError::ResetWithoutClosingHandshake)) => {
                Err(Disconnect::Lost)
            }
            Ok(_) => Ok(None),
            Err(Error::Capacity(_)) => refuse_size(),
            Err(error) => Err(create_error(ErrorCode::MalformedMessage, error.to_string()).into()),
        }
    }
}

impl Writer {
    /// Sends a small message at once, before those that the session's multiplexer holds.
    pub async fn write_message(&mut self, message: ServerMessage) -> Result<(), Disconnect> {
        self.write_frames(vec![encode_server_frame(&[message])]).await
    }

    /// Fails if the device accepts no fragment for `IDLE_TIMEOUT`.
    pub async fn write_frames(&mut self, mut frames: Vec<Vec<u8>>) -> Result<(), Disconnect> {
        self.write_fragments().await?;
        self.byte_count.inc_by(frames.iter().map(|frame| frame.len() as u64).sum());
        if let Sink::Native(_) = self.sink {
            let mut bytes = Vec::new();
            frames.iter().for_each(|frame| append_frame(frame, &mut bytes));
            frames = vec![bytes];
        }
        for frame in frames {
            self.unsent = frame.into();
            self.write_fragments().await?;
        }
        Ok(())
    }

    async fn write_fragments(&mut self) -> Result<(), Disconnect> {
        while !self.unsent.is_empty() {
            let write = self.sink.write_fragment(&mut self.unsent);
            timeout(IDLE_TIMEOUT, write).await.ok().flatten().ok_or(Disconnect::Lost)?;
        }
        // An empty `Bytes` still holds the frame's memory.
        self.unsent = Bytes::new();
        Ok(())
    }
}

impl Sink {
    /// Cancel safe.
    async fn write_fragment(&mut self, unsent: &mut Bytes) -> Option<()> {
        match self {
            Self::WebSocket { sink, next_opcode } => {
                let size = unsent.len().min(FRAGMENT_SIZE);
                let (opcode, is_final) = (OpCode::Data(*next_opcode), size == unsent.len());
                let fragment = Frame::message(unsent.slice(..size), opcode, is_final);
                sink.feed(Message::Frame(fragment)).await.ok()?;
                unsent.advance(size);
                *next_opcode = if is_final { Data::Binary } else { Data::Continue };
                sink.flush().await.ok()
            }
            Self::Native(sink) => {
                sink.write_buf(unsent).await.ok().filter(|&size| size > 0)?;
                sink.flush().await.ok()
            }
        }
    }
}

/// Sends the refusal, then discards input until the device leaves: closing a socket that has unread
/// input resets it, and the device could lose the refusal.
pub(crate) async fn send_refusal(reader: Reader, mut writer: Writer, refusal: Refusal) {
    let Refusal { error, urls } = refusal;
    let close = async {
        reader.meter.release_memory();
        writer.write_message(ServerMessage::Close { error, urls }).await.ok()?;
        let mut socket = match (reader.source, writer.sink) {
            (Source::WebSocket(source), Sink::WebSocket { sink, .. }) => {
                let mut websocket = source.reunite(sink).ok()?;
                websocket.close(None).await.ok()?;
                websocket.into_inner()
            }
            (Source::Native(source), Sink::Native(sink)) => source.unsplit(sink),
            _ => return None,
        };
        socket.shutdown().await.ok()?;
        tokio::io::copy(&mut socket, &mut tokio::io::sink()).await.ok()
    };
    let _ = timeout(CLOSE_TIMEOUT, close).await;
}
