//! Opens a node's sessions for reads one at a time.
//!
//! A new session plans each statement again and maps the buffers that it reads. A busy primary opens one
//! slowly, and meanwhile each further statement would open another (journal/hydration.md).

use std::time::Duration;

use tokio::sync::{Mutex, MutexGuard, Notify};
use tokio::time::sleep;

/// After this wait a statement opens a session anyway, so that an unreachable server fails all of them together.
const WAIT_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct SessionOpenings {
    /// Held while a session is being opened.
    turn: Mutex<()>,
    session_returned: Notify,
}

pub(super) enum SessionSource<'a, Session> {
    Idle(Session),
    /// The caller opens a session, and then drops the guard.
    New(Option<MutexGuard<'a, ()>>),
}

impl SessionOpenings {
    /// Call it when a session has become idle.
    pub fn notify_idle_session(&self) {
        self.session_returned.notify_one();
    }

    /// Waits until `take_idle_session` succeeds or no other session is being opened.
    pub async fn wait_for_session<Session>(
        &self,
        take_idle_session: impl Fn() -> Option<Session>,
    ) -> SessionSource<'_, Session> {
        let wait_for_idle_session = async {
            loop {
                let mut notification = std::pin::pin!(self.session_returned.notified());
                notification.as_mut().enable();
                match take_idle_session() {
                    Some(session) => return session,
                    None => notification.await,
                }
            }
        };
        if let Some(session) = take_idle_session() {
            return SessionSource::Idle(session);
        }
        tokio::select! {
            biased;
            session = wait_for_idle_session => SessionSource::Idle(session),
            guard = self.turn.lock() => SessionSource::New(Some(guard)),
            () = sleep(WAIT_TIMEOUT) => SessionSource::New(None),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::future::join_all;

    use super::*;

    /// Runs 12 concurrent statements, and returns how many sessions they have opened.
    async fn count_opened_sessions(open_duration: Duration, statement_duration: Duration) -> u32 {
        let (openings, idle_count) = (SessionOpenings::default(), Cell::new(0_u32));
        let take_idle_session =
            || idle_count.get().checked_sub(1).map(|count| idle_count.set(count));
        let run_statement = async |_| {
            let source = openings.wait_for_session(take_idle_session).await;
            let is_new = matches!(source, SessionSource::New(_));
            if is_new {
                sleep(open_duration).await;
            }
            drop(source);
            sleep(statement_duration).await;
            idle_count.set(idle_count.get() + 1);
            openings.notify_idle_session();
            u32::from(is_new)
        };
        join_all((0..12).map(run_statement)).await.into_iter().sum()
    }

    #[tokio::test(start_paused = true)]
    async fn statements_share_sessions_unless_they_or_the_server_are_slow() {
        let [short, medium, long] = [5, 80, 10_000].map(Duration::from_millis);
        assert_eq!(count_opened_sessions(medium, short).await, 2);
        assert_eq!(count_opened_sessions(short, long).await, 12);
        assert_eq!(count_opened_sessions(long, short).await, 12);
    }
}
