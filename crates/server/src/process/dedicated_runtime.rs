//! Threads for work that takes many round trips to PostgreSQL. On the connections' runtime, every one
//! of them would wait behind a storm's handshakes.

use tokio::runtime::{Builder, Handle, Runtime};
use tokio_util::task::AbortOnDropHandle;

pub(crate) struct DedicatedRuntime(Option<Runtime>);

impl DedicatedRuntime {
    pub fn start(thread_name: &str, thread_count: usize) -> Self {
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(thread_count).thread_name(thread_name).enable_all();
        Self(Some(builder.build().expect("cannot start a runtime's threads")))
    }

    pub fn spawn<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> AbortOnDropHandle<T> {
        AbortOnDropHandle::new(self.get_handle().spawn(task))
    }

    pub fn get_handle(&self) -> &Handle {
        self.0.as_ref().expect("only drop takes the runtime").handle()
    }
}

impl Drop for DedicatedRuntime {
    /// A runtime's own drop blocks, which panics in an asynchronous function.
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(shut_down_runtime);
    }
}

/// Shuts `runtime` down without waiting for it. `Runtime::shutdown_background` would detach its
/// threads while they exit, and glibc's `pthread_detach` can then read an unmapped stack.
pub fn shut_down_runtime(runtime: Runtime) {
    std::mem::forget(std::thread::spawn(move || drop(runtime)));
}
