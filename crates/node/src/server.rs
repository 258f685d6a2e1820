//! Routes each incoming stream to its service, and turns a handler's error into a refusal.

use std::{panic::AssertUnwindSafe, sync::Arc};

use coreguard_network::{Endpoint, IncomingCall};
use coreguard_protocol::{
    Reason, Refusal,
    messages::{FaultStatus, NodeStatus, ProcessInfo, kind},
};
use coreguard_request::{Method, methods};
use futures::{FutureExt, future::BoxFuture};
use tokio::time::Instant;

use crate::{
    addresses::Addresses,
    chain::{Chain, ScheduleFollower, TimeFloorService},
    custody::{Custody, Retirement, Synchronizer},
    distribution::{Aggregator, Assurer, CallServer, ClaimTable},
    guarantor::Guarantor,
    ledger::Ledger,
    reads::Reads,
    relay::Relay,
    repair::Repair,
    request::{Call, Request, RequestError},
    signer::Signer,
    supervisor::{Supervisor, get_panic_message},
    tickets::Tickets,
};

/// Who may open a stream of some kind.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Access {
    Anyone,
    Validators,
}

/// Returns whether a handler ends as soon as its reply can no longer arrive.
fn is_cancellable(stream_kind: u8, access: Access) -> bool {
    match stream_kind {
        // A builder may leave once its package has arrived.
        kind::SUBMIT_PACKAGE
        | kind::SUBMIT_AND_WATCH
        | kind::SUBMIT_BUNDLE
        | kind::SUBMIT_DIRECT => false,
        // A message counts against its sender until the ledger has handled it.
        kind::LEDGER => false,
        kind::GET_SHARD | kind::COPY_SHARDS | kind::REPAIR_SHARDS => true,
        _ => access == Access::Anyone,
    }
}

/// Boxed, so that a stream's task is only as large as its own handler.
type Handler<'a> = BoxFuture<'a, Result<(), RequestError>>;

pub struct Server {
    pub chain: Arc<Chain>,
    pub custody: Arc<Custody>,
    pub ledger: Arc<Ledger>,
    pub signer: Arc<Signer>,
    pub guarantor: Arc<Guarantor>,
    pub assurer: Arc<Assurer>,
    pub aggregator: Arc<Aggregator>,
    pub claim_table: Arc<ClaimTable>,
    pub relay: Arc<Relay>,
    pub reads: Reads,
    pub repair: Arc<Repair>,
    pub schedule: Arc<ScheduleFollower>,
    pub synchronizer: Arc<Synchronizer>,
    pub time_floor_service: Arc<TimeFloorService>,
    pub retirement: Arc<Retirement>,
    pub tickets: Arc<Tickets>,
    pub addresses: Arc<Addresses>,
    pub start_instant: Instant,
}

impl Server {
    /// Serves streams until the endpoint closes. The endpoint bounds their number.
    pub async fn serve(self: Arc<Self>, endpoint: Endpoint, supervisor: Supervisor) {
        let (chain, assurer) = (self.chain.clone(), self.assurer.clone());
        let calls = CallServer::new(chain, endpoint.clone(), assurer, self.aggregator.clone());
        let server = self.clone();
        let handle_other = move |call: IncomingCall| match call.kind {
            kind::LEDGER => server.ledger.handle_call(call),
            kind::FIND_GUARANTEES => server.reads.handle_guarantee_call(call),
            kind::CLAIM_SHARDS => {
                server.claim_table.handle_call(&server.chain, &call);
            }
            _ => call.refuse(Refusal::from(Reason::Unsupported).to_stream_code()),
        };
        supervisor.spawn("calls", calls.serve(handle_other));
        while let Some(incoming) = endpoint.accept().await {
            let (server, mut request) = (self.clone(), Request::new(incoming));
            supervisor.spawn("stream handler", async move {
                if let Err(RequestError(refusal)) = server.handle(&mut request).await {
                    let Request { peer, kind, .. } = request;
                    tracing::debug!(%peer, kind, %refusal, "refused a stream");
                    request.refuse(refusal);
                }
            });
        }
    }

    pub fn get_node_status(&self) -> NodeStatus {
        let Self { chain, custody, signer, .. } = self;
        NodeStatus {
            time_ms: chain.now().as_millis() as u64,
            schedule_end_epoch: chain.schedule.end_epoch(),
            first_signable_anchor: signer.get_first_signable_anchor().ok(),
            first_synced_anchor: custody.progress.get_first_synced_anchor(chain.get_current_slot()),
        }
    }

    /// Serves CE 209. A syncing node answers too, so that a restart of all nodes cannot deadlock.
    async fn serve_status(
        &self,
        mut call: Call<'_, methods::GetNodeStatus>,
    ) -> Result<(), RequestError> {
        call.receive().await?;
        call.reply(&self.get_node_status()).await
    }

    /// Serves CE 249.
    async fn serve_process_info(
        &self,
        mut call: Call<'_, methods::GetProcessInfo>,
    ) -> Result<(), RequestError> {
        call.receive().await?;
        let uptime_ms = self.start_instant.elapsed().as_millis() as u64;
        call.reply(&ProcessInfo { uptime_ms, version: env!("CARGO_PKG_VERSION").into() }).await
    }

    pub fn get_fault_status(&self) -> FaultStatus {
        FaultStatus {
            unrecoverable_positions: self.synchronizer.list_unrecoverable(),
            overloads: self.guarantor.list_overloads(),
        }
    }

    async fn serve_fault_status(
        &self,
        mut call: Call<'_, methods::GetFaultStatus>,
    ) -> Result<(), RequestError> {
        call.receive().await?;
        call.reply(&self.get_fault_status()).await
    }

    async fn handle(&self, request: &mut Request) -> Result<(), RequestError> {
        let Request { is_validator, kind, .. } = *request;
        let transfer = request.transfer.clone();
        let cancellation = request.sender.watch_cancellation();
        let (access, handler) = self.route(request).ok_or(Reason::Unsupported)?;
        if access == Access::Validators && !is_validator {
            return Err(Reason::Forbidden.into());
        }
        let handler = async {
            tokio::select! {
                biased;
                result = handler => result,
                () = cancellation, if is_cancellable(kind, access) => Ok(()),
                () = transfer.wait_for_eviction() => {
                    Err(Reason::Overloaded.retry_after(self.chain.timing.overload_retry_delay).into())
                }
            }
        };
        if is_validator {
            return handler.await;
        }
        // Anyone can open a stream, so input that causes a panic must not stop the validator.
        AssertUnwindSafe(handler).catch_unwind().await.unwrap_or_else(|payload| {
            let message = get_panic_message(&*payload);
            Err(RequestError::from_local(format!("a client's stream handler panicked: {message}")))
        })
    }

    /// Routes the streams whose handlers read one message at a time, and all others as calls.
    fn route<'a>(&'a self, request: &'a mut Request) -> Option<(Access, Handler<'a>)> {
        use Access::{Anyone, Validators};
        let Self { guarantor, assurer, relay, .. } = self;
        Some(match request.kind {
            kind::SUBMIT_PACKAGE | kind::SUBMIT_AND_WATCH | kind::SUBMIT_BUNDLE => {
                (Anyone, guarantor.handle_submission(request).boxed())
            }
            kind::SUBMIT_DIRECT => (Anyone, guarantor.handle_direct_submission(request).boxed()),
            kind::WATCH_PACKAGE => (Anyone, guarantor.handle_watch(request).boxed()),
            kind::AGGREGATE_ASSURANCES => {
                (Anyone, self.aggregator.handle_subscription(&self.chain, request).boxed())
            }
            kind::SHARE_BUNDLE => (Validators, guarantor.handle_bundle_share(request).boxed()),
            kind::SHARE_PACKAGE => (Validators, guarantor.handle_package_share(request).boxed()),
            kind::FORWARD_SHARE => (Validators, guarantor.handle_forwarded_share(request).boxed()),
            kind::UPDATE_GROUP => (Validators, guarantor.handle_group_updates(request).boxed()),

            kind::PUSH_SHARD => (Validators, assurer.handle_push(request).boxed()),
            kind::PUSH_SHARD_EARLY => (Validators, assurer.handle_early_push(request).boxed()),
            kind::PUSH_SHARDS => (Validators, assurer.handle_batch(request).boxed()),
            kind::RELAY_SHARDS => (Validators, relay.handle_shards(request).boxed()),

            kind::LEDGER => (Anyone, self.ledger.handle_request(request).boxed()),

            _ => return self.route_call(request),
        })
    }

    fn route_call<'a>(&'a self, request: &'a mut Request) -> Option<(Access, Handler<'a>)> {
        let Self {
            guarantor,
            time_floor_service,
            reads,
            repair,
            retirement,
            schedule,
            synchronizer,
            tickets,
            addresses,
            ..
        } = self;
        let peers = &synchronizer.peers;
        macro_rules! route {
            ($($method:ident: $access:ident => $service:ident.$handler:ident,)+) => {
                match request.kind {
                    $(methods::$method::KIND => {
                        let call = Call::<methods::$method>::new(request);
                        Some((Access::$access, $service.$handler(call).boxed()))
                    })+
                    _ => None,
                }
            };
        }
        route! {
            CopyImports: Validators => guarantor.handle_import_copy,
            ResumeShare: Validators => guarantor.handle_share_resumption,

            AnnounceGuarantee: Validators => synchronizer.handle_announcement,
            GetReport: Anyone => reads.serve_report,
            FindGuarantees: Anyone => reads.serve_guarantees,
            SurveyKey: Anyone => reads.serve_survey,
            FindExpiredRoots: Anyone => reads.serve_expired_roots,
            CheckRepeatedHashes: Anyone => reads.serve_repetition_check,
            FindDeletedExporter: Anyone => reads.serve_deleted_exporter,
            ListGuarantees: Anyone => reads.serve_list,
            GetAssurance: Anyone => reads.serve_assurance,

            GetShard: Validators => reads.serve_shard,
            CopyShards: Validators => reads.serve_shard_copies,
            RepairShards: Validators => repair.serve_request,
            CheckShards: Anyone => reads.serve_shard_check,
            ConfirmHoldings: Anyone => reads.serve_holdings_check,
            OfferReceipt: Anyone => reads.serve_receipt_offer,
            ConfirmHandover: Anyone => reads.serve_handover_check,
            GetBundleShard: Anyone => reads.serve_bundle_shard,
            GetSegmentShards: Anyone => reads.serve_segment_shards,
            GetJustifiedSegmentShards: Anyone => reads.serve_segment_shards,
            GetHeldSegmentShards: Anyone => reads.serve_segment_shards,
            GetPackage: Anyone => reads.serve_package,
            GetBundle: Anyone => reads.serve_bundle,
            GetSegments: Anyone => reads.serve_segments,

            GetNodeStatus: Anyone => self.serve_status,
            GetNetworkTime: Anyone => time_floor_service.serve_time,
            GetCustodyStatus: Anyone => synchronizer.serve_status,
            GetRepairStatus: Anyone => synchronizer.serve_repair_status,
            CheckMayStop: Anyone => retirement.serve_may_stop,
            FinishHandover: Anyone => synchronizer.handle_handover_end,
            GetFormerHolders: Anyone => synchronizer.serve_former_holders,
            GetProcessInfo: Anyone => self.serve_process_info,
            ListDisconnectedPeers: Anyone => peers.serve_disconnected_peers,
            GetCoreQueue: Anyone => guarantor.serve_queue,
            GetFaultStatus: Anyone => self.serve_fault_status,
            GetBudgetUse: Anyone => guarantor.serve_budget_use,
            GetGuarantorLoad: Anyone => guarantor.serve_load,
            ExchangeAddresses: Anyone => addresses.handle_exchange,
            GetSchedule: Anyone => schedule.serve_schedule,
            GetScheduleRange: Anyone => schedule.serve_schedule_range,
            OfferSchedule: Anyone => schedule.handle_schedule_offer,

            GetLotteryStatus: Anyone => tickets.serve_status,
            SubmitTicket: Validators => tickets.handle_submission,
            DelegateTicket: Validators => tickets.handle_delegation,
            ForwardTicket: Validators => tickets.handle_forward,
            ForwardAcknowledgedTicket: Validators => tickets.handle_acknowledged_forward,
            QueryTicket: Validators => tickets.serve_acknowledgement,
            FetchTickets: Validators => tickets.serve_tickets,
        }
    }
}
