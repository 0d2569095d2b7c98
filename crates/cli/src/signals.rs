//! Termination signals.

use tokio::signal::unix::{SignalKind, signal};

/// Installs the handlers now, and returns a future that completes on SIGTERM or SIGINT.
pub fn listen_for_termination() -> std::io::Result<impl Future<Output = ()>> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}
