//! The listening side of a proxy.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;

/// Serves each connection to a free loopback port on a runtime of its own.
pub struct Listener {
    pub port: u16,
    drop_signal: Arc<tokio::sync::Notify>,
    is_refusing: Arc<AtomicBool>,
    runtime: Option<Runtime>,
}

impl Listener {
    pub fn start<F>(serve: impl Fn(TcpStream) -> F + Send + 'static) -> Self
    where
        F: Future<Output: Send> + Send + 'static,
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

    /// The open connections continue.
    pub fn refuse_new_connections(&self) {
        self.is_refusing.store(true, Ordering::SeqCst);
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
