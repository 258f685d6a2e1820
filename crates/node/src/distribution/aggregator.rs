//! Passes assurances to a nearby builder (CE 255), which saves them the detour through a distant
//! guarantor.
//!
//! Nobody relies on an aggregator: the builder verifies each assurance, and the guarantors send it the
//! same ones. See `journal/aggregator.md`.

use std::collections::{BTreeMap, btree_map::Entry};

use coreguard_network::{IncomingCall, TrafficClass};
use coreguard_protocol::{
    Assurance, ChainView, Reason, SCATTER_SLOTS, WorkPackageHash, codec,
    messages::MAX_SMALL_MESSAGE_LEN,
};
use parking_lot::Mutex;
use tokio::{
    sync::mpsc,
    time::{sleep, timeout},
};

use crate::{
    chain::Chain,
    request::{Request, RequestError},
    timing::ASSURANCE_STREAM_INTERVAL,
};

#[derive(Default)]
pub struct Aggregator {
    subscriptions: Mutex<BTreeMap<WorkPackageHash, Subscription>>,
}

struct Subscription {
    /// Bounded by `has_assured`.
    sender: mpsc::UnboundedSender<Assurance>,
    /// By validator, and empty until the first assurance.
    has_assured: Vec<bool>,
}

impl Aggregator {
    /// Serves a builder's stream of CE 255, until the builder cancels it or its package is too old.
    pub async fn handle_subscription(
        &self,
        chain: &Chain,
        request: &mut Request,
    ) -> Result<(), RequestError> {
        let package_hash: WorkPackageHash = request.receive_last(MAX_SMALL_MESSAGE_LEN).await?;
        let (sender, mut receiver) = mpsc::unbounded_channel();
        match self.subscriptions.lock().entry(package_hash) {
            Entry::Vacant(entry) => entry.insert(Subscription { sender, has_assured: Vec::new() }),
            Entry::Occupied(_) => return Err(Reason::Overloaded.into()),
        };
        let _guard =
            scopeguard::guard((), |()| drop(self.subscriptions.lock().remove(&package_hash)));
        request.sender.set_dormant(true);
        let forward_assurances = async {
            let mut batch = Vec::new();
            while receiver.recv_many(&mut batch, usize::MAX).await > 0 {
                // Only a package that guarantors have signed earns this priority.
                request.sender.set_class(TrafficClass::Critical);
                request.send_all([codec::encode(&std::mem::take(&mut batch))]).await?;
                sleep(ASSURANCE_STREAM_INTERVAL).await;
            }
            Ok(())
        };
        let lifetime = chain.timing.slot * SCATTER_SLOTS;
        timeout(lifetime, forward_assurances).await.unwrap_or(Ok::<_, RequestError>(()))?;
        request.sender.finish();
        Ok(())
    }

    /// Takes the assurance in a call of CE 255, if a builder awaits it and it is the caller's own.
    pub fn handle_call(&self, chain: &Chain, call: &IncomingCall) -> Option<()> {
        let [message] = call.split_messages()?;
        let (package_hash, assurance): (WorkPackageHash, Assurance) =
            codec::decode(&message).ok()?;
        let epoch = chain.get_epoch_at(chain.get_current_slot())?;
        let holder = epoch.roster().validators.get(usize::from(assurance.validator))?;
        (holder.ed25519 == call.peer.0)
            .then(|| self.insert_assurance(chain, package_hash, assurance))?
    }

    /// Sends `assurance`, whose index is valid, to the builder that awaits it.
    pub fn insert_assurance(
        &self,
        chain: &Chain,
        package_hash: WorkPackageHash,
        assurance: Assurance,
    ) -> Option<()> {
        let mut subscriptions = self.subscriptions.lock();
        let Subscription { sender, has_assured } = subscriptions.get_mut(&package_hash)?;
        has_assured.resize(chain.parameters().validator_count.into(), false);
        let index = usize::from(assurance.validator);
        (!std::mem::replace(&mut has_assured[index], true)).then(|| sender.send(assurance))?.ok()
    }
}
