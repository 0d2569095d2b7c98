//! Counts a connection's bytes, which tells a lost connection from a slow one.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use tokio::io::{AsyncRead, AsyncWrite};
use tokio_util::io::{InspectReader, InspectWriter};

#[derive(Default)]
pub(crate) struct Traffic {
    received_count: AtomicUsize,
    sent_count: AtomicUsize,
}

impl Traffic {
    pub(super) fn observe_socket<S: AsyncRead + AsyncWrite + Unpin>(
        self: &Arc<Self>,
        socket: S,
    ) -> impl AsyncRead + AsyncWrite + Unpin + use<S> {
        let (reads, writes) = (self.clone(), self.clone());
        let socket = InspectReader::new(socket, move |bytes: &[u8]| {
            reads.received_count.fetch_add(bytes.len(), Ordering::Relaxed);
        });
        InspectWriter::new(socket, move |bytes: &[u8]| {
            writes.sent_count.fetch_add(bytes.len(), Ordering::Relaxed);
        })
    }

    pub fn get_received_count(&self) -> usize {
        self.received_count.load(Ordering::Relaxed)
    }

    pub fn get_sent_count(&self) -> usize {
        self.sent_count.load(Ordering::Relaxed)
    }
}
