//! A node's end of a TLS connection.

use std::future::poll_fn;
use std::io::{self, IoSlice, Read, Write};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use rustls::ServerConnection;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};

use super::records::{
    APPLICATION_DATA_TYPE, EMPTY_RECORD_SIZE, HANDSHAKE_TYPE, HEADER_SIZE, RecordCipher,
    RecordReader,
};
use crate::ticket::Offer;
use crate::{ByteStream, EARLY_PROTOCOL, NodeTls, get_unix_time_ms};

/// Unlike the stream of `tokio_rustls`, it is readable and writable before the handshake has ended.
/// One task must both read and write it.
pub struct ServerStream<S> {
    socket: S,
    tls: ServerConnection,
    /// `None` after the last record of early data.
    early_data: Option<Box<EarlyData>>,
}

struct EarlyData {
    reader: RecordReader,
    cipher: RecordCipher,
    unread: Bytes,
}

impl<S: ByteStream> ServerStream<S> {
    /// Returns after the ClientHello if its early data is accepted, and otherwise after the handshake.
    pub async fn accept(node: &NodeTls, mut socket: S) -> io::Result<Self> {
        let record = read_record(&mut socket, HANDSHAKE_TYPE).await?;
        let client_hello = &record[HEADER_SIZE..];
        let key = node.early_data_filter.accept_flight(client_hello, get_unix_time_ms());
        let config = if key.is_some() { &node.early_config } else { &node.ordinary_config };
        let tls = ServerConnection::new(config.clone()).map_err(io::Error::other)?;
        let mut stream = Self { socket, tls, early_data: None };
        let mut unread = &record[..];
        while !unread.is_empty() && stream.tls.read_tls(&mut unread)? > 0 {}
        poll_fn(|context| Poll::Ready(stream.process_records(context))).await?;
        stream.flush().await?;

        if let Some(key) = key {
            // After a HelloRetryRequest, anyone could supply the key share. rustls selects the
            // protocol only when it needs none.
            if stream.get_protocol() != Some(EARLY_PROTOCOL) {
                return Err(io::Error::other("early data without a supported key share"));
            }
            let (reader, cipher) = (RecordReader::default(), RecordCipher::new(&key));
            stream.early_data = Some(EarlyData { reader, cipher, unread: Bytes::new() }.into());
            return Ok(stream);
        }
        let mut has_refused_records = Offer::is_present(client_hello);
        while has_refused_records {
            let record = read_record(&mut stream.socket, APPLICATION_DATA_TYPE).await?;
            has_refused_records = record.len() > EMPTY_RECORD_SIZE;
        }
        while stream.tls.is_handshaking() {
            if poll_fn(|context| stream.poll_read_records(context)).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            stream.flush().await?;
        }
        Ok(stream)
    }

    pub fn get_protocol(&self) -> Option<&[u8]> {
        self.tls.alpn_protocol()
    }

    fn poll_read_records(&mut self, context: &mut Context) -> Poll<io::Result<usize>> {
        let size = ready!(to_poll(self.tls.read_tls(&mut SyncIo(&mut self.socket, context))))?;
        Poll::Ready(self.process_records(context).map(|()| size))
    }

    fn process_records(&mut self, context: &mut Context) -> io::Result<()> {
        let result = self.tls.process_new_packets();
        // An alert or a session ticket. If the socket is full, the next write sends it.
        let _ = self.poll_write_records(context);
        result.map(drop).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
    }

    fn poll_write_records(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        while self.tls.wants_write() {
            if ready!(to_poll(self.tls.write_tls(&mut SyncIo(&mut self.socket, context))))? == 0 {
                return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
            }
        }
        Poll::Ready(Ok(()))
    }
}

async fn read_record(socket: &mut impl ByteStream, expected_type: u8) -> io::Result<Vec<u8>> {
    let mut reader = RecordReader::default();
    poll_fn(|context| reader.poll_record(context, socket, expected_type)).await
}

impl<S: ByteStream> AsyncRead for ServerStream<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let stream = self.get_mut();
        while let Some(early_data) = &mut stream.early_data {
            let EarlyData { reader, cipher, unread } = &mut **early_data;
            if !unread.is_empty() {
                buffer.put_slice(&unread.split_to(unread.len().min(buffer.remaining())));
                return Poll::Ready(Ok(()));
            }
            let record =
                ready!(reader.poll_record(context, &mut stream.socket, APPLICATION_DATA_TYPE))?;
            *unread = cipher.open_record(record)?.into();
            stream.early_data.take_if(|early_data| early_data.unread.is_empty());
        }
        loop {
            match to_poll(stream.tls.reader().read(buffer.initialize_unfilled())) {
                Poll::Ready(size) => return Poll::Ready(size.map(|size| buffer.advance(size))),
                Poll::Pending => ready!(stream.poll_read_records(context))?,
            };
        }
    }
}

impl<S: ByteStream> AsyncWrite for ServerStream<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_write_records(context))?;
        Poll::Ready(self.tls.writer().write(bytes))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.poll_write_records(context))?;
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.tls.send_close_notify();
        ready!(self.poll_write_records(context))?;
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

/// A socket as the non-blocking `Read` and `Write` that rustls takes.
struct SyncIo<'a, 'b, S>(&'a mut S, &'a mut Context<'b>);

impl<S: ByteStream> Read for SyncIo<'_, '_, S> {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        let mut buffer = ReadBuf::new(bytes);
        from_poll(Pin::new(&mut *self.0).poll_read(self.1, &mut buffer))?;
        Ok(buffer.filled().len())
    }
}

impl<S: ByteStream> Write for SyncIo<'_, '_, S> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, slices: &[IoSlice]) -> io::Result<usize> {
        from_poll(Pin::new(&mut *self.0).poll_write_vectored(self.1, slices))
    }

    fn flush(&mut self) -> io::Result<()> {
        from_poll(Pin::new(&mut *self.0).poll_flush(self.1))
    }
}

fn from_poll<T>(poll: Poll<io::Result<T>>) -> io::Result<T> {
    match poll {
        Poll::Ready(result) => result,
        Poll::Pending => Err(io::ErrorKind::WouldBlock.into()),
    }
}

fn to_poll<T>(result: io::Result<T>) -> Poll<io::Result<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => Poll::Pending,
        result => Poll::Ready(result),
    }
}
