//! Announces `public_address`, and stores and serves every validator's announcement (CE 224).

use std::{sync::Arc, time::Duration};

use coreguard_protocol::{
    AddressAnnouncement, ChainView, Hash, HostPort, PeerDetails, Validator,
    codec::{self, Encode},
    list_tenures_since,
};
use coreguard_recovery::AddressBook;
use coreguard_request::methods::ExchangeAddresses;
use coreguard_runtime::{Pool, run_blocking, sleep_approximately};
use coreguard_store::StateFiles;
use futures::{
    StreamExt,
    future::{join, join_all},
    stream,
};
use rand::seq::IndexedRandom;

use crate::{
    chain::Peers,
    request::{Call, RequestError},
    signer::Signer,
};

const STATE_NAME: &str = "addresses";
/// The announcer tells every peer itself, so polling only repairs what a validator has missed.
const POLL_INTERVAL: Duration = Duration::from_secs(5);
const MAX_CONCURRENT_PUSHES: usize = 64;

pub struct Addresses {
    pub book: AddressBook,
    pub peers: Peers,
    pub signer: Arc<Signer>,
    pub files: Arc<StateFiles>,
    pub public_address: Option<HostPort>,
    pub bootstrap_peers: Vec<PeerDetails>,
}

impl Addresses {
    pub async fn run(self: Arc<Self>) {
        self.update_stored_anchor();
        self.book.add_announcements(self.load_announcements().await).await;
        join(self.follow_announcements(), self.follow_bootstrap_peers()).await;
    }

    /// A predecessor's announcement is kept until its shards are deletable.
    fn update_stored_anchor(&self) {
        self.book.set_stored_anchor(self.peers.chain.get_retained_start());
    }

    async fn follow_announcements(&self) {
        let mut rng = self.peers.chain.create_rng("addresses");
        let mut saved_digest = self.book.compute_digest();
        loop {
            let renewed = self.renew_announcement().await;
            self.save_announcements(&mut saved_digest).await;
            self.book.resolve_names();
            if let Some(announcement) = renewed {
                self.push_announcement(announcement).await;
            }
            sleep_approximately(POLL_INTERVAL).await;
            self.update_stored_anchor();
            // A network without announcements sends nothing. A peer that has none gets one here,
            // and then polls too.
            let offer = self.book.list_announcements().choose(&mut rng).cloned();
            let validators = self.list_current_validators();
            let peer = if validators.iter().any(|peer| peer.id.0 == self.peers.chain.own_key) {
                offer.as_ref().and_then(|_| self.peers.sample(&mut rng).next())
            } else {
                // Nobody polls a validator outside the roster, and it may have no connection.
                validators.choose(&mut rng).cloned()
            };
            if let Some(peer) = peer {
                self.book.exchange_with(&peer, offer, true).await;
                self.book.remove_retired();
            }
        }
    }

    /// Exchanges announcements with the bootstrap peers while no quorum is connected. If all
    /// validators have moved at once, no other known address answers.
    async fn follow_bootstrap_peers(&self) {
        let chain = &self.peers.chain;
        let others = || self.bootstrap_peers.iter().filter(|peer| peer.id.0 != chain.own_key);
        while others().next().is_some() {
            // The known addresses are tried first, since a configured one may be stale.
            sleep_approximately(POLL_INTERVAL).await;
            if self.peers.count_connections().live_count < chain.parameters().quorum() {
                let offer = self.book.get_announcement(&chain.own_key);
                join_all(others().map(|peer| self.book.exchange_at_address(peer, offer.clone())))
                    .await;
            }
        }
    }

    /// Serves CE 224. Anyone may pass an announcement on, since its signature is what counts.
    pub async fn handle_exchange(
        &self,
        mut call: Call<'_, ExchangeAddresses>,
    ) -> Result<(), RequestError> {
        let (announcement, digest) = call.receive().await?;
        self.book.add_announcements(Vec::from_iter(announcement)).await;
        let is_different = digest.is_some_and(|digest| digest != self.book.compute_digest());
        call.reply(&if is_different { self.book.list_announcements() } else { Vec::new() }).await
    }

    /// Signs `public_address` if the newest known announcement differs. That may have come from a
    /// peer, after this validator lost its disk or its clock went back.
    async fn renew_announcement(&self) -> Option<AddressAnnouncement> {
        let chain = &self.peers.chain;
        let known = self.book.get_announcement(&chain.own_key);
        if known.as_ref().and_then(|known| known.address.as_ref()) == self.public_address.as_ref() {
            return None;
        }
        let min_sequence = known.map_or(0, |known| known.sequence.saturating_add(1));
        let sequence = min_sequence.max(chain.now().as_millis() as u64);
        let announcement = self.signer.sign_address(sequence, self.public_address.clone());
        self.book.add_announcements(vec![announcement.clone()]).await;
        // The book refuses it until this validator is in the schedule.
        self.book.get_announcement(&chain.own_key).filter(|added| *added == announcement)
    }

    fn list_current_validators(&self) -> Vec<PeerDetails> {
        let chain = &self.peers.chain;
        let epoch =
            chain.get_latest_epoch(chain.parameters().get_epoch_index(chain.get_current_slot()));
        epoch.roster().validators.iter().map(Validator::to_peer).collect()
    }

    async fn push_announcement(&self, announcement: AddressAnnouncement) {
        let address = announcement.address.as_ref().map(HostPort::to_string);
        tracing::info!(address, "announcing a changed public_address");
        let chain = &self.peers.chain;
        let mut peers = self.list_current_validators();
        // A predecessor needs this address for its handover.
        if let Some(index) = chain.get_own_index() {
            let tenures = list_tenures_since(
                &**chain,
                index,
                chain.get_retained_start(),
                chain.get_current_slot(),
            );
            peers.extend(tenures.iter().skip(1).map(|tenure| tenure.holder.to_peer()));
        }
        peers.retain(|peer| peer.id.0 != chain.own_key);
        let announcement = &announcement;
        let push = |peer| async move {
            self.book.exchange_with(&peer, Some(announcement.clone()), false).await;
        };
        stream::iter(peers).for_each_concurrent(MAX_CONCURRENT_PUSHES, push).await;
    }

    /// Peers supply whatever is missing or damaged.
    async fn load_announcements(&self) -> Vec<AddressAnnouncement> {
        let files = self.files.clone();
        let state = run_blocking(Pool::Short, move || files.read_state(STATE_NAME)).await;
        state.ok().flatten().and_then(|state| codec::decode(&state).ok()).unwrap_or_default()
    }

    async fn save_announcements(&self, saved_digest: &mut Hash) {
        let digest = self.book.compute_digest();
        if digest != *saved_digest {
            let (files, state) = (self.files.clone(), self.book.list_announcements().encode());
            match run_blocking(Pool::Short, move || files.write_state(STATE_NAME, &state)).await {
                Ok(()) => *saved_digest = digest,
                Err(error) => tracing::warn!(%error, "cannot save the announced addresses"),
            }
        }
    }
}
