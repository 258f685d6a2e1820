//! Charges each call to its client before the method runs, and until the response is sent.

use std::{future::ready, sync::Arc};

use futures::FutureExt;
use jsonrpsee::{
    Extensions, MethodResponse,
    core::middleware::{Batch, BatchEntry, Notification, RpcServiceT},
    types::{Id, Request},
};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::{
    Account, MAX_MESSAGE_LEN, Reservation, RunningCalls, SUBMISSIONS, UnsentResponses,
    batch::{run_batch, run_method},
    running_calls::RunningCall,
};
use crate::{error::Error, submissions::MAX_SUBMISSION_COUNT};

/// The memory that one call, or one batch, holds.
pub struct Call {
    account: Arc<Account>,
    is_batch: bool,
    /// Handed to the response, because a subscription keeps its batch's `Call` for as long as it runs.
    reservations: Mutex<Vec<Reservation>>,
    read: OnceCell<()>,
}

impl Call {
    /// Returns the call whose method was given `extensions`.
    pub fn from_extensions(extensions: &Extensions) -> &Self {
        extensions.get::<Arc<Self>>().expect("Admission inserts it into every request")
    }

    /// Reserves memory for a response with `byte_count` bytes in Base64.
    pub async fn reserve_read(&self, byte_count: usize) -> Result<(), Error> {
        // A batch has one response, so a second reservation could wait forever for the first.
        let len = if self.is_batch { MAX_MESSAGE_LEN } else { byte_count.div_ceil(3) * 4 };
        let reserve = async || {
            let reservation = self.account.reserve_read(len).await?;
            self.reservations.lock().push(reservation);
            Ok(())
        };
        self.read.get_or_try_init(reserve).await.copied()
    }

    /// Reserves one follower, which holds a batch of guarantees and polls every validator.
    pub fn reserve_follower(&self) -> Result<Reservation, Error> {
        self.account.try_reserve(|budgets| &budgets.followers, 1)
    }

    /// Reserves memory for a submission, which may outlive the call.
    pub fn reserve_submission(&self, byte_count: usize) -> Result<Reservation, Error> {
        // The minimum gives a client the same share of `MAX_SUBMISSION_COUNT` as of the memory.
        let byte_count = byte_count.max(SUBMISSIONS.total / MAX_SUBMISSION_COUNT);
        self.account.try_reserve(|budgets| &budgets.submissions, byte_count)
    }
}

/// The middleware of one connection, for HTTP requests and WebSocket messages alike.
#[derive(Clone)]
pub struct Admission<S> {
    pub service: S,
    pub account: Arc<Account>,
    pub responses: UnsentResponses,
    pub calls: RunningCalls,
}

impl<S> Admission<S> {
    fn admit(&self, requests: &mut [&mut Request]) -> Result<(Arc<Call>, RunningCall), Error> {
        let len = requests.iter().map(|request| measure_request(request)).sum();
        let running_call = self.calls.start_call(&self.account, len)?;
        let call = Arc::new(Call {
            account: self.account.clone(),
            is_batch: requests.len() > 1,
            reservations: Mutex::new(vec![self.account.reserve_request(len)?]),
            read: OnceCell::new(),
        });
        requests.iter_mut().for_each(|request| _ = request.extensions.insert(call.clone()));
        Ok((call, running_call))
    }
}

/// Returns the length of the parts that a client can make arbitrarily long.
fn measure_request(request: &Request) -> usize {
    let params = request.params.as_ref().map(|params| params.get());
    [Some(&*request.method), request.id.as_str(), params].into_iter().flatten().map(str::len).sum()
}

/// Runs an admitted call, and keeps its memory reserved until its response is sent.
async fn run_call(
    admission: Option<(Arc<Call>, RunningCall)>,
    method: impl Future<Output = MethodResponse>,
    responses: UnsentResponses,
) -> MethodResponse {
    let response = method.await;
    // A subscription has sent its own response by now.
    if let Some((call, _running_call)) = admission
        && (response.is_method_call() || response.is_batch())
    {
        let reservations = std::mem::take(&mut *call.reservations.lock());
        responses.push(response.as_json().get().len(), reservations);
    }
    response
}

impl<S> RpcServiceT for Admission<S>
where
    S: RpcServiceT<MethodResponse = MethodResponse> + Clone + Send + Sync + 'static,
{
    type MethodResponse = MethodResponse;
    type BatchResponse = MethodResponse;
    type NotificationResponse = MethodResponse;

    fn call<'a>(
        &self,
        mut request: Request<'a>,
    ) -> impl Future<Output = MethodResponse> + Send + 'a {
        match self.admit(&mut [&mut request]) {
            Ok(admission) => {
                let method = run_method(self.service.clone(), self.account.clone(), request);
                run_call(Some(admission), method, self.responses.clone()).left_future()
            }
            Err(error) => ready(MethodResponse::error(request.id, error)).right_future(),
        }
    }

    fn batch<'a>(&self, mut batch: Batch<'a>) -> impl Future<Output = MethodResponse> + Send + 'a {
        let mut requests: Vec<_> = (batch.iter_mut())
            .filter_map(|entry| match entry {
                Ok(BatchEntry::Call(request)) => Some(request),
                _ => None,
            })
            .collect();
        let (admission, refusal) = match self.admit(&mut requests) {
            Ok(admission) => (Some(admission), None),
            Err(error) => (None, Some(error.into())),
        };
        let methods = run_batch(self.service.clone(), self.account.clone(), batch, refusal);
        run_call(admission, methods, self.responses.clone())
    }

    /// Every method has a result or an error that its caller needs, so a notification is refused.
    fn notification<'a>(
        &self,
        _notification: Notification<'a>,
    ) -> impl Future<Output = Self::NotificationResponse> + Send + 'a {
        ready(MethodResponse::error(Id::Null, Error::MissingId))
    }
}
