//! Routes each incoming stream to its service, after checking the peer's role.

use std::sync::Arc;

use coreguard_protocol::{Reason, messages::kind};
use futures::{
    FutureExt,
    future::{self, BoxFuture},
};

use crate::{
    assurer::Assurer,
    context::Context,
    guarantor::Guarantor,
    reads::Reads,
    relay::Relay,
    request::{Request, RequestError},
    sync::Synchronizer,
    tickets::Tickets,
};

pub struct Services {
    pub context: Arc<Context>,
    pub guarantor: Arc<Guarantor>,
    pub assurer: Arc<Assurer>,
    pub relay: Arc<Relay>,
    pub reads: Reads,
    pub synchronizer: Arc<Synchronizer>,
    pub tickets: Arc<Tickets>,
}

impl Services {
    /// Serves streams until the endpoint closes. The endpoint bounds their number.
    pub async fn serve(self: Arc<Self>) {
        while let Some(incoming) = self.context.endpoint.accept().await {
            let (services, mut request) = (self.clone(), Request::new(incoming));
            self.context.spawn(async move {
                if let Err(RequestError(refusal)) = services.route(&mut request).await {
                    let Request { peer, kind, .. } = request;
                    tracing::debug!(%peer, kind, %refusal, "refused a stream");
                    request.refuse(refusal);
                }
            });
        }
    }

    /// Handlers are boxed so that a stream's task is only as large as its own handler.
    fn route<'a>(&'a self, request: &'a mut Request) -> BoxFuture<'a, Result<(), RequestError>> {
        let Self { guarantor, assurer, reads, synchronizer, tickets, .. } = self;
        match request.kind {
            kind::SUBMIT_PACKAGE | kind::SUBMIT_AND_WATCH | kind::SUBMIT_BUNDLE => {
                guarantor.handle_submission(request).boxed()
            }
            kind::WATCH_PACKAGE => guarantor.handle_watch(request).boxed(),

            kind::GET_REPORT => reads.serve_report(request).boxed(),
            kind::FIND_GUARANTEES => reads.serve_guarantees(request).boxed(),
            kind::LIST_GUARANTEES => reads.serve_list(request).boxed(),
            kind::GET_BUNDLE_SHARD => reads.serve_bundle_shard(request).boxed(),
            kind::GET_SEGMENT_SHARDS
            | kind::GET_JUSTIFIED_SEGMENT_SHARDS
            | kind::GET_HELD_SEGMENT_SHARDS => reads.serve_segment_shards(request).boxed(),
            kind::GET_BUNDLE => reads.serve_bundle(request).boxed(),
            kind::GET_SEGMENTS => reads.serve_segments(request).boxed(),
            kind::GET_ASSURANCE => assurer.serve_assurance(request).boxed(),

            kind::GET_NODE_STATUS => synchronizer.serve_status(request).boxed(),
            kind::GET_SCHEDULE => synchronizer.serve_schedule(request).boxed(),
            kind::OFFER_SCHEDULE => synchronizer.handle_schedule_offer(request).boxed(),
            kind::GET_LOTTERY_STATUS => tickets.serve_status(request).boxed(),
            _ => self.route_validator_stream(request),
        }
    }

    fn route_validator_stream<'a>(
        &'a self,
        request: &'a mut Request,
    ) -> BoxFuture<'a, Result<(), RequestError>> {
        let Self { guarantor, assurer, reads, tickets, .. } = self;
        let is_validator = request.is_validator;
        let handler = match request.kind {
            kind::SHARE_BUNDLE | kind::RELAY_BUNDLE => guarantor.handle_share(request).boxed(),
            kind::UPDATE_GROUP => guarantor.handle_group_updates(request).boxed(),
            kind::PUSH_SHARD => assurer.handle_push(request).boxed(),
            kind::PUSH_SHARDS => assurer.handle_batch(request).boxed(),
            kind::RELAY_SHARDS => self.relay.handle_shards(request).boxed(),
            kind::ANNOUNCE_GUARANTEE => assurer.handle_announcement(request).boxed(),
            kind::GET_SHARD => reads.serve_shard(request).boxed(),
            kind::SUBMIT_TICKET => tickets.handle_submission(request).boxed(),
            kind::FETCH_TICKETS => tickets.serve_tickets(request).boxed(),
            kind::DELEGATE_TICKET => tickets.handle_delegation(request).boxed(),
            kind::FORWARD_TICKET | kind::FORWARD_ACKNOWLEDGED_TICKET => {
                tickets.handle_forward(request).boxed()
            }
            _ => return future::err(Reason::Unsupported.into()).boxed(),
        };
        if is_validator { handler } else { future::err(Reason::Forbidden.into()).boxed() }
    }
}
