//! A future that runs on the Tokio runtime, and that a Python coroutine waits for.

use std::{
    panic::resume_unwind,
    sync::Arc,
    task::{Context, Poll, Wake, Waker},
};

use futures::executor::block_on;
use pyo3::prelude::*;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    errors::Result,
    runtime::{Message, get_runtime},
    values::Value,
};

/// Passes values to the waiting coroutine before the result of a [`Call`].
pub type EventSender = UnboundedSender<Value>;

/// A running future. `_calls.py` drives it.
#[pyclass(generic, module = "coreguard._native")]
pub struct Call {
    task: Option<AbortOnDropHandle<Result<Value>>>,
    /// The task holds a sender until it ends.
    events: UnboundedReceiver<Value>,
    result: Option<Result<Value>>,
}

impl Call {
    pub fn spawn<F: Future<Output = Result<Value>> + Send + 'static>(
        create_future: impl FnOnce(EventSender) -> F,
    ) -> PyResult<Self> {
        let (sender, events) = unbounded_channel();
        let future = Box::pin(create_future(sender.clone()));
        let task = get_runtime()?.spawn(async move {
            let _sender = sender;
            future.await
        });
        Ok(Self { task: Some(AbortOnDropHandle::new(task)), events, result: None })
    }
}

#[pymethods]
impl Call {
    /// Returns the new events, and whether the future has ended. If it has not, `wake` is called
    /// once there is more.
    fn poll_events(&mut self, wake: Py<PyAny>) -> (Vec<Value>, bool) {
        let (waker, mut events) = (Waker::from(Arc::new(Callback(wake.into()))), Vec::new());
        loop {
            match self.events.poll_recv(&mut Context::from_waker(&waker)) {
                Poll::Ready(Some(event)) => events.push(event),
                poll => return (events, poll.is_ready()),
            }
        }
    }

    /// Drops the future unless it has ended. It blocks for the rest of the current poll, so that
    /// the future's locks are free on return.
    fn stop_task(&mut self, py: Python<'_>) {
        let Some(task) = self.task.take() else { return };
        task.abort();
        match py.detach(|| block_on(task)) {
            Err(error) if error.is_panic() => resume_unwind(error.into_panic()),
            result => self.result = result.ok(),
        }
    }

    /// Whether the future ended before `stop_task`, and `take_result` has not been called.
    #[getter]
    fn has_result(&self) -> bool {
        self.result.is_some()
    }

    /// Returns the result or raises the error. `has_result` must be true.
    fn take_result(&mut self) -> Result<Value> {
        self.result.take().expect("has_result is true")
    }
}

struct Callback(Arc<Py<PyAny>>);

impl Wake for Callback {
    fn wake(self: Arc<Self>) {
        Message::Callback(self.0.clone()).send();
    }
}
