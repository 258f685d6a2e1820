//! Runs a node's tasks. A task that panics, or a service that returns, stops the whole node.

use std::{any::Any, future::poll_fn, panic::AssertUnwindSafe, sync::Arc, task::ready};

use futures::{FutureExt, future::BoxFuture};
use tokio::sync::SetOnce;
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use crate::TaskGate;

/// Why a node stopped by itself.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum TaskFailure {
    #[error("the task `{task}` panicked: {message}")]
    Panicked { task: &'static str, message: String },
    #[error("the service `{task}` exited")]
    Exited { task: &'static str },
}

/// A group of named tasks that fail together.
#[derive(Clone, Default)]
pub struct Supervisor {
    tasks: TaskTracker,
    shutdown: CancellationToken,
    failure: Arc<SetOnce<TaskFailure>>,
    gate: Option<Arc<dyn TaskGate>>,
}

impl Supervisor {
    pub(crate) fn with_gate(gate: Option<Arc<dyn TaskGate>>) -> Self {
        Self { gate, ..Self::default() }
    }

    /// Runs `work` until it ends or the node stops.
    pub fn spawn(&self, task: &'static str, work: impl Future<Output = ()> + Send + 'static) {
        let this = self.clone();
        // Combinators store `work` once, where an `async` block would store it twice.
        let supervised = AssertUnwindSafe(work).catch_unwind().map(move |result| {
            if let Err(payload) = result {
                this.fail(TaskFailure::Panicked { task, message: get_panic_message(&*payload) });
            }
        });
        let shutdown = self.shutdown.clone();
        let Some(gate) = self.gate.clone() else {
            return drop(self.tasks.spawn(shutdown.run_until_cancelled_owned(supervised)));
        };
        let mut supervised: BoxFuture<()> = supervised.boxed();
        self.tasks.spawn(shutdown.run_until_cancelled_owned(poll_fn(move |context| {
            ready!(gate.poll_ready(context));
            supervised.poll_unpin(context)
        })));
    }

    /// Runs `work`, which must last until the node stops.
    pub fn spawn_service(
        &self,
        task: &'static str,
        work: impl Future<Output = ()> + Send + 'static,
    ) {
        let this = self.clone();
        // A service may notice that another has been cancelled before it is cancelled itself.
        let report_exit = move |()| {
            if !this.shutdown.is_cancelled() {
                this.fail(TaskFailure::Exited { task });
            }
        };
        self.spawn(task, work.map(report_exit));
    }

    /// Waits for the first failure.
    pub async fn wait_for_failure(&self) -> TaskFailure {
        self.failure.wait().await.clone()
    }

    /// Cancels every task.
    pub fn cancel(&self) {
        self.shutdown.cancel();
    }

    /// Cancels every task and waits until they have ended.
    pub async fn stop(&self) {
        self.cancel();
        self.tasks.close();
        self.tasks.wait().await;
    }

    /// The other tasks are cancelled, since a panic may have left their shared state inconsistent.
    fn fail(&self, failure: TaskFailure) {
        self.cancel();
        // Set before it is logged, because the logger may be what panicked.
        if self.failure.set(failure.clone()).is_ok() {
            tracing::error!(%failure, "the node is stopping");
        }
    }
}

pub fn get_panic_message(payload: &(dyn Any + Send)) -> String {
    let literal = payload.downcast_ref::<&str>().map(|&message| message.to_owned());
    literal.or_else(|| payload.downcast_ref().cloned()).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use super::*;

    #[tokio::test]
    async fn service_that_ends_during_a_shutdown_is_no_failure() {
        let (supervisor, (sender, receiver)) =
            (Supervisor::default(), tokio::sync::oneshot::channel::<()>());
        supervisor.spawn_service("producer", async move {
            let _sender = sender;
            pending().await
        });
        supervisor.spawn_service("consumer", receiver.map(drop));
        tokio::task::yield_now().await;
        supervisor.stop().await;
        assert_eq!(supervisor.failure.get(), None);
    }

    #[tokio::test]
    async fn panic_is_reported_and_cancels_the_other_tasks() {
        let supervisor = Supervisor::default();
        supervisor.spawn_service("idle", pending());
        supervisor.spawn("finite", async {});
        supervisor.spawn("broken", async { panic!("index {}", 7) });
        let expected = TaskFailure::Panicked { task: "broken", message: "index 7".into() };
        assert_eq!(supervisor.wait_for_failure().await, expected);
        supervisor.tasks.close();
        supervisor.tasks.wait().await;
    }

    #[tokio::test]
    async fn service_that_returns_is_a_failure_and_a_stopped_one_is_not() {
        let (failing, stopped) = (Supervisor::default(), Supervisor::default());
        failing.spawn_service("expiry", async {});
        assert_eq!(failing.wait_for_failure().await, TaskFailure::Exited { task: "expiry" });
        stopped.spawn_service("expiry", pending());
        stopped.stop().await;
        assert_eq!(stopped.wait_for_failure().now_or_never(), None);
    }
}
