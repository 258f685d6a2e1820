//! The `coreguard_*` methods and subscriptions.

use std::{collections::BTreeSet, mem::discriminant, sync::Arc};

use coreguard_client::{Cause, SubmitError};
use coreguard_node::Event;
use coreguard_protocol::{
    CoreIndex, EpochIndex, Reason, Slot, VerifiedGuarantee, VerifiedReceipt, WorkPackageHash,
    messages::GuaranteeKey,
};
use jam_types::AnyBytes;
use jsonrpsee::{
    Extensions, PendingSubscriptionSink, SubscriptionSink,
    core::{SubscriptionResult, async_trait, to_json_raw_value},
    proc_macros::rpc,
};
use serde::Serialize;
use tokio::{sync::broadcast, time::timeout};

use crate::{
    backend::Backend,
    error::{Error, Outcome},
    follow::FollowParam,
    limits::Call,
    monitor::{Dashboard, Peer, Position},
    submissions::{PackageState, Upload},
    views::{
        GuaranteeView, LotteryView, PackageHashParam, ReceiptView, StatusView, TicketEventView,
        TimelineView,
    },
};

#[rpc(server, namespace = "coreguard")]
pub trait Coreguard {
    /// As `submitWorkPackage`, but waits for the receipt.
    #[method(name = "submitAndWait", with_extensions)]
    async fn submit_and_wait(
        &self,
        core: CoreIndex,
        package: AnyBytes,
        extrinsics: Vec<AnyBytes>,
    ) -> Result<ReceiptView, Error>;

    #[method(name = "packageStatus")]
    async fn fetch_package_status(&self, hash: PackageHashParam) -> Result<StatusView, Error>;

    #[method(name = "receipt")]
    async fn fetch_receipt(&self, hash: PackageHashParam) -> Result<Option<ReceiptView>, Error>;

    #[method(name = "guarantors")]
    fn get_guarantors(&self, core: CoreIndex, slot: Option<Slot>) -> Result<Vec<Peer>, Error>;

    #[method(name = "tickets")]
    async fn get_tickets(&self, epoch: Option<EpochIndex>) -> Result<LotteryView, Error>;

    #[method(name = "timelines")]
    fn get_timelines(&self, hash: PackageHashParam) -> Result<Vec<TimelineView>, Error>;

    #[method(name = "locatePackage")]
    async fn find_position(&self, hash: PackageHashParam) -> Result<Option<Position>, Error>;

    #[method(name = "dashboard")]
    async fn get_dashboard(&self, selection: Option<Position>) -> Result<Dashboard, Error>;

    #[subscription(name = "subscribePackageStatus", item = StatusView)]
    async fn subscribe_package_status(&self, hash: PackageHashParam) -> SubscriptionResult;

    #[subscription(name = "subscribeGuarantees", item = GuaranteeView)]
    async fn subscribe_guarantees(&self, core: Option<CoreIndex>) -> SubscriptionResult;

    #[subscription(name = "subscribePackages", item = FollowedPackage, with_extensions)]
    async fn subscribe_packages(&self, start: FollowParam) -> SubscriptionResult;

    #[subscription(name = "subscribeFinalPackages", item = FinalPackageView, with_extensions)]
    async fn subscribe_final_packages(&self, start: FollowParam) -> SubscriptionResult;

    #[subscription(name = "subscribeTickets", item = TicketEventView)]
    async fn subscribe_tickets(&self) -> SubscriptionResult;
}

#[async_trait]
impl CoreguardServer for Arc<Backend> {
    async fn submit_and_wait(
        &self,
        extensions: &Extensions,
        core: CoreIndex,
        package: AnyBytes,
        extrinsics: Vec<AnyBytes>,
    ) -> Result<ReceiptView, Error> {
        let upload = Upload::from_parts(&package, extrinsics)?;
        let call = Call::from_extensions(extensions);
        let receipt = self.submit_until(call, core, upload, select_receipt).await?;
        Ok(ReceiptView::fetch(self.get_client().await?, &receipt).await)
    }

    async fn fetch_package_status(&self, hash: PackageHashParam) -> Result<StatusView, Error> {
        Ok(match self.fetch_progress(hash.0).await? {
            PackageState::Guaranteed(guarantee) => {
                StatusView::Guaranteed { guarantee: self.describe_guarantee(guarantee).await? }
            }
            state => StatusView::fetch(self.get_client().await?, &state).await,
        })
    }

    async fn fetch_receipt(&self, hash: PackageHashParam) -> Result<Option<ReceiptView>, Error> {
        let receipt = match self.fetch_package_state(hash.0).await? {
            PackageState::Available(receipt) => receipt,
            PackageState::Guaranteed(guarantee) => {
                let receipt = self.collect_receipt(&guarantee).await?;
                // This validator may still be checking the report.
                if let Some(mut states) = self.submissions.find(hash.0)
                    && let Ok(PackageState::Failed(failure)) =
                        states.wait_for(PackageState::is_final).await.as_deref()
                    && failure.outcome == Some(Outcome::ReportMismatch)
                {
                    return Ok(None);
                }
                receipt.into()
            }
            _ => return Ok(None),
        };
        Ok(Some(ReceiptView::fetch(self.get_client().await?, &receipt).await))
    }

    fn get_guarantors(&self, core: CoreIndex, slot: Option<Slot>) -> Result<Vec<Peer>, Error> {
        let get_current_slot = || self.parameters().get_slot(self.node.get_client_time());
        self.list_guarantors(core, slot.unwrap_or_else(get_current_slot))
    }

    async fn get_tickets(&self, epoch: Option<EpochIndex>) -> Result<LotteryView, Error> {
        Ok((&self.get_lottery_status(epoch).await?).into())
    }

    fn get_timelines(&self, hash: PackageHashParam) -> Result<Vec<TimelineView>, Error> {
        Ok(self.list_timelines(hash.0))
    }

    async fn find_position(&self, hash: PackageHashParam) -> Result<Option<Position>, Error> {
        self.locate_package(hash.0).await
    }

    async fn get_dashboard(&self, selection: Option<Position>) -> Result<Dashboard, Error> {
        Ok(self.build_dashboard(selection).await)
    }

    async fn subscribe_package_status(
        &self,
        pending: PendingSubscriptionSink,
        hash: PackageHashParam,
    ) -> SubscriptionResult {
        let sink = pending.accept().await?;
        run_until_closed(&sink, self.follow_package(&sink, hash.0)).await
    }

    async fn subscribe_guarantees(
        &self,
        pending: PendingSubscriptionSink,
        core: Option<CoreIndex>,
    ) -> SubscriptionResult {
        if let Some(Err(error)) = core.map(|core| self.check_core(core)) {
            pending.reject(error).await;
            return Ok(());
        }
        // The node announces a guarantee again when its shard is pushed twice, or follows later.
        let mut announced = BTreeSet::new();
        relay_events(pending, self.node.subscribe(), |event| match event {
            Event::Stored { guarantee, .. } if core.is_none_or(|core| core == guarantee.core()) => {
                let is_new = announced.insert((guarantee.anchor_slot(), guarantee.report_hash()));
                if announced.len() > MAX_ANNOUNCED_COUNT {
                    announced.pop_first();
                }
                is_new.then(|| GuaranteeView::from(&guarantee))
            }
            _ => None,
        })
        .await
    }

    async fn subscribe_packages(
        &self,
        pending: PendingSubscriptionSink,
        extensions: &Extensions,
        start: FollowParam,
    ) -> SubscriptionResult {
        self.send_packages(Call::from_extensions(extensions), pending, start).await
    }

    async fn subscribe_final_packages(
        &self,
        pending: PendingSubscriptionSink,
        extensions: &Extensions,
        start: FollowParam,
    ) -> SubscriptionResult {
        self.send_final_packages(Call::from_extensions(extensions), pending, start).await
    }

    async fn subscribe_tickets(&self, pending: PendingSubscriptionSink) -> SubscriptionResult {
        relay_events(pending, self.node.subscribe(), |event| match event {
            Event::TicketPooled { epoch, ticket } => {
                Some(TicketEventView::Pooled { epoch, ticket: (&ticket).into() })
            }
            Event::TicketDecided { epoch, ticket } => {
                Some(TicketEventView::Decided { epoch, ticket: (&ticket).into() })
            }
            _ => None,
        })
        .await
    }
}

/// Three slots of all 341 cores.
const MAX_ANNOUNCED_COUNT: usize = 1_024;

impl Backend {
    fn get_submission_state(&self, hash: WorkPackageHash) -> PackageState {
        self.submissions.find(hash).map_or(PackageState::Unknown, |states| states.borrow().clone())
    }

    /// A state without a guarantee means that the package has none that is retained.
    async fn fetch_package_state(&self, hash: WorkPackageHash) -> Result<PackageState, Error> {
        self.check_expiry(self.look_up_state(hash).await?).await
    }

    async fn look_up_state(&self, hash: WorkPackageHash) -> Result<PackageState, Error> {
        let mut state = self.get_submission_state(hash);
        // Another submission of the same bytes may have had the package guaranteed.
        if state.get_guarantee().is_none() && !state.is_final_failure() {
            let guarantee = self.find_guarantee(GuaranteeKey::Package(hash)).await?;
            state =
                guarantee.map_or_else(|| self.get_submission_state(hash), PackageState::Guaranteed);
        }
        Ok(state)
    }

    /// Returns `state`, unless its retention has ended or a quorum has excluded its package.
    async fn check_expiry(&self, state: PackageState) -> Result<PackageState, Error> {
        let (client, Some(guarantee)) = (self.get_client().await?, state.get_guarantee()) else {
            return Ok(state);
        };
        let slot = guarantee.anchor_slot();
        if client.find_first_retained_anchor(slot).await? > slot {
            return Ok(PackageState::Unknown);
        }
        // Without proof of its exclusion, the package is still guaranteed.
        if matches!(state, PackageState::Guaranteed(_))
            && let Ok(true) = client.is_package_excluded(guarantee).await
        {
            let cause = Cause::Refused(Reason::NoQuorum.into());
            return Ok(PackageState::Failed(SubmitError::Expired(cause).into()));
        }
        Ok(state)
    }

    /// As [`Self::fetch_package_state`]. A running submission's state is true even if the lookup
    /// fails, because it does not deny a guarantee.
    async fn fetch_progress(&self, hash: WorkPackageHash) -> Result<PackageState, Error> {
        let state = self.look_up_state(hash).await.or_else(|error| {
            match self.get_submission_state(hash) {
                PackageState::Unknown | PackageState::Failed(_) => Err(error),
                state => Ok(state),
            }
        })?;
        self.check_expiry(state).await
    }

    async fn collect_receipt(
        &self,
        guarantee: &VerifiedGuarantee,
    ) -> Result<VerifiedReceipt, Error> {
        Ok(self.get_client().await?.collect_receipt(guarantee).await?)
    }

    /// Sends each change of the package's state, up to a final one.
    async fn follow_package(
        &self,
        sink: &SubscriptionSink,
        hash: WorkPackageHash,
    ) -> SubscriptionResult {
        let mut last_kind = None;
        let mut send_change = async |state: &PackageState| {
            let kind = Some(discriminant(state));
            if std::mem::replace(&mut last_kind, kind) == kind {
                return Ok(());
            }
            send_item(sink, &StatusView::fetch(self.get_client().await?, state).await).await
        };
        // The lookup of a new package lasts until it is guaranteed.
        if let state @ (PackageState::Submitting | PackageState::Received) =
            self.get_submission_state(hash)
        {
            send_change(&state).await?;
        }
        let mut state = PackageState::Unknown;
        loop {
            let events = self.node.subscribe();
            let submission =
                self.submissions.find(hash).filter(|states| !states.borrow().is_final());
            let submission_kind = submission.as_ref().map(|states| discriminant(&*states.borrow()));
            let result = match (&state, &submission) {
                // A lookup may no longer find a guarantee that is excluded.
                (PackageState::Guaranteed(_), None) => self.check_expiry(state.clone()).await,
                _ => self.fetch_progress(hash).await,
            };
            match result {
                Ok(fetched) => {
                    state = fetched;
                    send_change(&state).await?;
                }
                // It can last as long as the package is retained.
                Err(error @ Error::Client(coreguard_client::Error::Disputed(_))) => {
                    return Err(error.into());
                }
                Err(error) => tracing::debug!(%error, "retrying the lookup of a subscription"),
            }
            if let (PackageState::Guaranteed(guarantee), None) = (&state, &submission)
                && let Ok(receipt) = self.collect_receipt(guarantee).await
            {
                state = PackageState::Available(Arc::new(receipt));
                send_change(&state).await?;
            }
            if state.is_final() {
                return Ok(());
            }
            let change = async {
                match submission {
                    Some(mut states) => {
                        _ = states
                            .wait_for(|state| Some(discriminant(state)) != submission_kind)
                            .await;
                    }
                    None => wait_until_stored(events, hash).await,
                }
            };
            // The timeout covers a push that this validator missed, and a quorum that comes late.
            _ = timeout(self.parameters().slot_duration(), change).await;
        }
    }
}

fn select_receipt(state: &PackageState) -> Option<Arc<VerifiedReceipt>> {
    if let PackageState::Available(receipt) = state { Some(receipt.clone()) } else { None }
}

/// Also returns when events were lost, since one of them may have been the expected one.
async fn wait_until_stored(mut events: broadcast::Receiver<Event>, hash: WorkPackageHash) {
    while let Ok(event) = events.recv().await {
        if matches!(event, Event::Stored { guarantee, .. } if guarantee.package_hash() == hash) {
            return;
        }
    }
}

/// Sends what `select` returns for each event. A subscriber that falls behind gets an error.
async fn relay_events<T: Serialize>(
    pending: PendingSubscriptionSink,
    mut events: broadcast::Receiver<Event>,
    mut select: impl FnMut(Event) -> Option<T>,
) -> SubscriptionResult {
    let sink = pending.accept().await?;
    let relay = async {
        loop {
            if let Some(item) = select(events.recv().await?) {
                send_item(&sink, &item).await?;
            }
        }
    };
    run_until_closed(&sink, relay).await
}

pub async fn send_item(sink: &SubscriptionSink, item: &impl Serialize) -> SubscriptionResult {
    Ok(sink.send(to_json_raw_value(item)?).await?)
}

/// `jsonrpsee` does not cancel a subscription's task when its subscriber leaves.
pub async fn run_until_closed(
    sink: &SubscriptionSink,
    task: impl Future<Output = SubscriptionResult>,
) -> SubscriptionResult {
    tokio::select! {
        biased;
        () = sink.closed() => Ok(()),
        result = task => result,
    }
}
