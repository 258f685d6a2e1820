//! Runs the calls of a message, so that each gets a response with its own ID.

use std::sync::Arc;

use jsonrpsee::{
    BatchResponseBuilder, MethodResponse,
    core::middleware::{Batch, BatchEntry, RpcServiceT},
    types::{ErrorObjectOwned, Id, Request},
};
use tokio::time::{Instant, timeout_at};

use super::{Account, MAX_BATCH_LEN, MAX_MESSAGE_LEN};
use crate::error::Error;

/// Leaves room for the errors that replace the results that do not fit.
const MAX_RESULTS_LEN: usize = MAX_MESSAGE_LEN - MAX_BATCH_LEN as usize * 512;

/// The extension of an HTTP request that says when its calls must end.
#[derive(Clone, Copy)]
pub struct Deadline(pub Instant);

/// Charges `request` to the call rate, and runs it until its [`Deadline`].
pub async fn run_method(
    service: impl RpcServiceT<MethodResponse = MethodResponse>,
    account: Arc<Account>,
    request: Request<'_>,
) -> MethodResponse {
    if let Err(error) = account.admit_call() {
        return MethodResponse::error(request.id, error);
    }
    let Some(&Deadline(deadline)) = request.extensions.get() else {
        return service.call(request).await;
    };
    let id = request.id.clone();
    let response = timeout_at(deadline, service.call(request)).await;
    response.unwrap_or_else(|_| MethodResponse::error(id, Error::RequestTimeout))
}

/// Runs the calls of `batch` in sequence, or answers each with `refusal`.
pub async fn run_batch(
    service: impl RpcServiceT<MethodResponse = MethodResponse> + Clone,
    account: Arc<Account>,
    batch: Batch<'_>,
    refusal: Option<ErrorObjectOwned>,
) -> MethodResponse {
    // The errors add little to the IDs, which the request's size bounds.
    let (mut builder, mut total_len) = (BatchResponseBuilder::new_with_limit(usize::MAX), 0);
    for entry in batch {
        let response = match (entry, &refusal) {
            (Ok(BatchEntry::Call(request)), None) => {
                let id = request.id.clone();
                let response = run_method(service.clone(), account.clone(), request).await;
                match total_len + response.as_json().get().len() <= MAX_RESULTS_LEN {
                    true => response,
                    false => MethodResponse::error(id, Error::OversizedBatch(MAX_MESSAGE_LEN)),
                }
            }
            (Ok(BatchEntry::Call(request)), Some(refusal)) => {
                MethodResponse::error(request.id, refusal.clone())
            }
            (Ok(BatchEntry::Notification(_)), _) => {
                MethodResponse::error(Id::Null, Error::MissingId)
            }
            (Err(invalid), _) => {
                let (error, id) = invalid.into_parts();
                MethodResponse::error(id, error)
            }
        };
        total_len += response.as_json().get().len();
        if let Err(response) = builder.append(response) {
            return response;
        }
    }
    MethodResponse::from_batch(builder.finish())
}

#[cfg(test)]
mod tests {
    use std::{future::ready, num::NonZeroU32, time::Duration};

    use futures::FutureExt;
    use jsonrpsee::{ResponsePayload, core::middleware::Notification};
    use serde_json::{Value, json};

    use super::*;
    use crate::limits::Clients;

    /// Each call takes as long as a submission that gets no receipt.
    #[derive(Clone)]
    struct SlowService;

    impl RpcServiceT for SlowService {
        type MethodResponse = MethodResponse;
        type BatchResponse = ();
        type NotificationResponse = ();

        fn call<'a>(
            &self,
            request: Request<'a>,
        ) -> impl Future<Output = MethodResponse> + Send + 'a {
            tokio::time::sleep(Duration::from_secs(90)).map(|()| {
                MethodResponse::response(request.id, ResponsePayload::success(true), usize::MAX)
            })
        }

        fn batch<'a>(&self, _: Batch<'a>) -> impl Future<Output = ()> + Send + 'a {
            ready(())
        }

        fn notification<'a>(&self, _: Notification<'a>) -> impl Future<Output = ()> + Send + 'a {
            ready(())
        }
    }

    #[tokio::test(start_paused = true)]
    async fn batch_that_reaches_its_deadline_keeps_the_earlier_results() {
        let mut clients = Clients::new(NonZeroU32::MAX);
        let (account, _) = clients.admit_connection([127, 0, 0, 1].into()).unwrap();
        let (deadline, mut batch) = (Instant::now() + Duration::from_secs(150), Batch::new());
        for id in 0..3 {
            let mut request = Request::borrowed("method", None, Id::Number(id));
            request.extensions.insert(Deadline(deadline));
            batch.push(request);
        }
        let response = run_batch(SlowService, account, batch, None).await;
        let responses: Vec<Value> = serde_json::from_str(response.as_json().get()).unwrap();
        let fields =
            responses.iter().map(|each| json!([each["id"], each["result"], each["error"]["code"]]));
        let expected = json!([[0, true, null], [1, null, -32009], [2, null, -32009]]);
        assert_eq!((Value::from_iter(fields), Instant::now()), (expected, deadline));
    }
}
