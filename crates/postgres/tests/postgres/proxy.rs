//! A TCP proxy between a node and its test database.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use muster_cluster::TestDatabase;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio_util::task::AbortOnDropHandle;

const SYNC_MESSAGE: &[u8] = b"S\0\0\0\x04";
/// Part of every test device's subject, so it marks the message that carries a push.
const PUSH_MARKER: &[u8] = b"subject's";

#[derive(Default)]
struct State {
    freezes_push: AtomicBool,
    cut: Notify,
}

pub struct Proxy {
    pub url: String,
    state: Arc<State>,
    _task: AbortOnDropHandle<()>,
}

impl Proxy {
    pub async fn start(server: &TestDatabase) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (port, server_port) = (listener.local_addr().unwrap().port(), server.get_port());
        let url = server.get_url().replace(&format!(":{server_port}/"), &format!(":{port}/"));
        let state = Arc::<State>::default();
        let task_state = state.clone();
        let task = tokio::spawn(async move {
            let mut connections = JoinSet::new();
            while let Ok((socket, _)) = listener.accept().await {
                connections.spawn(forward(socket, server_port, task_state.clone()));
            }
        });
        Self { url, state, _task: AbortOnDropHandle::new(task) }
    }

    /// The next push reaches the server without its Sync message, and its connection then stays
    /// open and silent, like that of a process that was paused in the middle of a write.
    pub fn freeze_next_push(&self) {
        self.state.freezes_push.store(true, Ordering::SeqCst);
    }

    /// Closes the connections that are open.
    pub fn cut_connections(&self) {
        self.state.cut.notify_waiters();
    }
}

async fn forward(mut node: TcpStream, server_port: u16, state: Arc<State>) -> std::io::Result<()> {
    let mut server = TcpStream::connect(("127.0.0.1", server_port)).await?;
    node.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let (mut node_reader, mut node_writer) = node.split();
    let (mut server_reader, mut server_writer) = server.split();
    let upstream = async {
        let mut buffer = vec![0; 1 << 16];
        loop {
            let length = node_reader.read(&mut buffer).await?;
            let bytes = &buffer[..length];
            if length == 0 {
                return Ok(());
            } else if bytes.windows(PUSH_MARKER.len()).any(|window| window == PUSH_MARKER)
                && state.freezes_push.swap(false, Ordering::SeqCst)
            {
                server_writer.write_all(bytes.strip_suffix(SYNC_MESSAGE).unwrap()).await?;
                std::future::pending::<()>().await;
            }
            server_writer.write_all(bytes).await?;
        }
    };
    tokio::select! {
        result = upstream => result,
        result = tokio::io::copy(&mut server_reader, &mut node_writer) => result.map(drop),
        () = state.cut.notified() => Ok(()),
    }
}
