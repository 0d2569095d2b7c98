//! Network and lifecycle events that only the platform's own language receives.

use std::io;
use std::sync::{Arc, LazyLock};

use futures_util::future::BoxFuture;
use futures_util::stream::{self, BoxStream, StreamExt};
use muster_client::{ByteStream, Connector, DatagramSocket, TcpConnector};
use tokio::sync::watch;

static CHANGES: LazyLock<watch::Sender<()>> = LazyLock::new(watch::Sender::default);

/// The network has changed, or the application has returned to the foreground. Each client of the
/// process then probes its connection or dials at once, unless the application has set it offline.
#[uniffi::export]
pub fn notify_network_change() {
    CHANGES.send_replace(());
}

/// [`TcpConnector`], with the events of [`notify_network_change`].
pub(crate) struct PlatformConnector;

impl Connector for PlatformConnector {
    fn connect<'a>(
        &'a self,
        host: &'a str,
        port: u16,
    ) -> BoxFuture<'a, io::Result<Box<dyn ByteStream>>> {
        TcpConnector.connect(host, port)
    }

    fn connect_datagrams<'a>(
        &'a self,
        host: &'a str,
        port: u16,
    ) -> BoxFuture<'a, io::Result<Arc<dyn DatagramSocket>>> {
        TcpConnector.connect_datagrams(host, port)
    }

    fn watch_network(&self) -> BoxStream<'static, ()> {
        let changes = stream::unfold(CHANGES.subscribe(), async |mut receiver| {
            receiver.changed().await.ok().map(|()| ((), receiver))
        });
        stream::select(changes, TcpConnector.watch_network()).boxed()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_notification_reaches_every_connector() {
        let streams = [(); 2].map(|()| PlatformConnector.watch_network());
        notify_network_change();
        for mut changes in streams {
            let change = tokio::time::timeout(std::time::Duration::from_secs(60), changes.next());
            assert_eq!(change.await, Ok(Some(())));
        }
    }
}
