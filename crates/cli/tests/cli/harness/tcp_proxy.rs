//! A TCP proxy that can hold or drop traffic.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::watch;

/// Dropping it closes its connections.
pub struct TcpProxy {
    listener: Listener,
    is_holding: watch::Sender<bool>,
}

impl TcpProxy {
    /// Only the connections on which the client has sent `marker` are ever held; all, if it is empty.
    pub fn start(target_port: u16, marker: &'static [u8]) -> Self {
        let (is_holding, receiver) = watch::channel(false);
        let listener = Listener::start(move |client| {
            forward_bytes(client, target_port, marker, receiver.clone())
        });
        Self { listener, is_holding }
    }

    pub fn get_port(&self) -> u16 {
        self.listener.port
    }

    /// While held, the target's bytes wait in the proxy and the connections stay open.
    pub fn set_holding(&self, is_holding: bool) {
        self.is_holding.send_replace(is_holding);
    }
}

async fn forward_bytes(
    mut client: TcpStream,
    target_port: u16,
    marker: &[u8],
    mut is_holding: watch::Receiver<bool>,
) -> anyhow::Result<()> {
    let mut target = TcpStream::connect((Ipv4Addr::LOCALHOST, target_port)).await?;
    target.set_nodelay(true)?;
    let ((mut from_client, mut to_client), (mut from_target, mut to_target)) =
        (client.split(), target.split());
    let is_marked = AtomicBool::new(marker.is_empty());
    let upstream = async {
        let mut buffer = vec![0; 1 << 16];
        while let length @ 1.. = from_client.read(&mut buffer).await? {
            if !is_marked.load(Ordering::Relaxed)
                && buffer[..length].windows(marker.len()).any(|bytes| bytes == marker)
            {
                is_marked.store(true, Ordering::Relaxed);
            }
            to_target.write_all(&buffer[..length]).await?;
        }
        Ok(())
    };
    let downstream = async {
        let mut buffer = vec![0; 1 << 16];
        while let length @ 1.. = from_target.read(&mut buffer).await? {
            is_holding
                .wait_for(|is_holding| !is_holding || !is_marked.load(Ordering::Relaxed))
                .await?;
            to_client.write_all(&buffer[..length]).await?;
        }
        Ok(())
    };
    tokio::select! {
        result = upstream => result,
        result = downstream => result,
    }
}

/// Serves each connection to a free loopback port on a runtime of its own.
pub(super) struct Listener {
    pub port: u16,
    drop_signal: Arc<tokio::sync::Notify>,
    is_refusing: Arc<AtomicBool>,
    runtime: Option<Runtime>,
}

impl Listener {
    pub fn start<F>(serve: impl Fn(TcpStream) -> F + Send + 'static) -> Self
    where
        F: Future<Output = anyhow::Result<()>> + Send + 'static,
    {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()
            .unwrap();
        let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        listener.set_nonblocking(true).unwrap();
        let port = listener.local_addr().unwrap().port();
        let drop_signal = Arc::new(tokio::sync::Notify::new());
        let is_refusing = Arc::new(AtomicBool::new(false));
        let (signal, must_refuse) = (drop_signal.clone(), is_refusing.clone());
        runtime.spawn(async move {
            let listener = TcpListener::from_std(listener).unwrap();
            while let Ok((client, _)) = listener.accept().await {
                let _ = client.set_nodelay(true);
                let (dropped, served) = (signal.clone().notified_owned(), serve(client));
                if must_refuse.load(Ordering::SeqCst) {
                    continue;
                }
                tokio::spawn(async move {
                    tokio::select! {
                        biased;
                        () = dropped => {}
                        _ = served => {}
                    }
                });
            }
        });
        Self { port, drop_signal, is_refusing, runtime: Some(runtime) }
    }

    pub fn set_refusing(&self, is_refusing: bool) {
        self.is_refusing.store(is_refusing, Ordering::SeqCst);
        if is_refusing {
            self.drop_connections();
        }
    }

    /// No connection that was open forwards anything after this returns.
    pub fn drop_connections(&self) {
        self.drop_signal.notify_waiters();
        // The runtime has one worker, so a poll that began before the signal ends before this task.
        let (sender, receiver) = std::sync::mpsc::channel();
        self.runtime.as_ref().unwrap().spawn(async move { sender.send(()) });
        receiver.recv().unwrap();
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        self.runtime.take().unwrap().shutdown_background();
    }
}
