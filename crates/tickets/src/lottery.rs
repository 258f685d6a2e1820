//! The rules of one lottery: its ring, its proxies and the signatures exchanged in it.

use std::sync::Arc;

use coreguard_protocol::{
    ChainView, Epoch, EpochIndex, Hash, NetworkId, Parameters, Public, Reason, Signature,
    SignedMessage, SigningKey, ValIndex, Validator,
    codec::Encode,
    messages::{Acknowledgement, TicketBody, TicketEnvelope, TicketId},
    verify_signatures,
};
use jam_std_common::{
    bandersnatch::{self, PREOUT_SERIALIZED_SIZE, Secret, vrf},
    hash_encoded,
};

use crate::{Timing, ring::get_seal_message};

/// The number of validators that may forward a ticket: JAMNP-S's proxy and seven fallbacks.
pub const PROXY_COUNT: usize = 8;

/// The lottery that runs in one epoch and collects the tickets of the next.
#[derive(Clone, Debug)]
pub struct Lottery {
    network_id: NetworkId,
    parameters: Parameters,
    timing: Timing,
    current: Arc<Epoch>,
    next: Arc<Epoch>,
}

impl Lottery {
    /// Returns the lottery for tickets of `epoch`, or `None` if `chain` lacks that epoch or the one
    /// before it.
    pub fn new(chain: &dyn ChainView, epoch: EpochIndex) -> Option<Self> {
        Some(Self {
            current: chain.get_epoch(epoch.checked_sub(1)?)?,
            next: chain.get_epoch(epoch)?,
            network_id: chain.network().id(),
            parameters: chain.parameters().clone(),
            timing: Timing::new(chain.parameters(), epoch),
        })
    }

    /// Returns the epoch in which the tickets are used.
    pub fn epoch(&self) -> EpochIndex {
        self.next.index()
    }

    /// Returns the network's parameters.
    pub fn parameters(&self) -> &Parameters {
        &self.parameters
    }

    /// Returns the lottery's points in time.
    pub fn timing(&self) -> &Timing {
        &self.timing
    }

    /// Returns the epoch whose validators receive the tickets.
    pub fn recipients(&self) -> &Epoch {
        &self.current
    }

    /// Returns the epoch whose validators make the tickets and act as proxies.
    pub fn members(&self) -> &Epoch {
        &self.next
    }

    /// Returns the participant index of `key`: its index as a member, or else the validator count
    /// plus its index as a recipient.
    pub fn find_participant(&self, key: &Public) -> Option<ValIndex> {
        let find_recipient =
            || Some(self.parameters.validator_count + self.current.find_validator(key)?);
        self.next.find_validator(key).or_else(find_recipient)
    }

    /// Returns the validator with participant index `index`.
    pub fn get_participant(&self, index: ValIndex) -> &Validator {
        match index.checked_sub(self.parameters.validator_count) {
            Some(recipient) => self.current.get_validator(recipient),
            None => self.next.get_validator(index),
        }
    }

    /// Returns the entropy in each ticket's VRF input.
    pub fn entropy(&self) -> Hash {
        self.next.entropy()
    }

    /// Returns the members' Bandersnatch keys.
    pub fn get_ring(&self) -> Vec<bandersnatch::Public> {
        self.next.roster().validators.iter().map(|validator| validator.bandersnatch).collect()
    }

    /// Checks the attempt and returns the ID that `ticket` has if its proof is valid.
    pub fn identify(&self, ticket: &TicketEnvelope) -> Result<TicketId, Reason> {
        let is_in_range = ticket.attempt < self.parameters.tickets_per_validator;
        is_in_range.then(|| ticket.id()).ok_or(Reason::BadTicket)
    }

    /// Returns the body of the ticket that the holder of `secret` makes for `attempt`.
    pub fn derive_ticket_body(&self, attempt: u8, secret: &Secret) -> TicketBody {
        let output = secret.vrf_output(&get_seal_message(self.entropy(), attempt));
        TicketBody { id: (*output).into(), attempt }
    }

    /// Returns the distinct members that may forward ticket `id`. The first is JAMNP-S's proxy.
    pub fn get_proxies(&self, id: TicketId) -> Vec<ValIndex> {
        let validator_count = self.parameters.validator_count;
        let proxy_count = PROXY_COUNT.min(validator_count.into());
        let fallback_draws = (1u32..).map(|draw| hash_encoded(&(b"coreguard_proxy", id, draw)));
        let mut proxies = Vec::with_capacity(proxy_count);
        for [.., a, b, c, d] in [id.0].into_iter().chain(fallback_draws) {
            let proxy = (u32::from_be_bytes([a, b, c, d]) % u32::from(validator_count)) as ValIndex;
            if !proxies.contains(&proxy) {
                proxies.push(proxy);
            }
            if proxies.len() == proxy_count {
                break;
            }
        }
        proxies
    }

    /// Signs that ticket `id` is in the signer's pool. It must already be durable.
    pub fn sign_acknowledgement(&self, id: TicketId, key: &SigningKey) -> Signature {
        key.sign(&self.get_acknowledgement_message(id))
    }

    /// Returns whether all `acknowledgements` are signed by their validators for ticket `id`.
    pub fn verify_acknowledgements(
        &self,
        id: TicketId,
        acknowledgements: &[Acknowledgement],
    ) -> bool {
        let message = self.get_acknowledgement_message(id);
        let to_claim = |&Acknowledgement { validator, signature }| {
            let signer = self.current.roster().validators.get(usize::from(validator))?.ed25519;
            Some(SignedMessage { signer, message: message.clone(), signature })
        };
        let claims: Option<Vec<_>> = acknowledgements.iter().map(to_claim).collect();
        claims.is_some_and(|claims| !verify_signatures(&claims).contains(&false))
    }

    /// Proves to a proxy that the holder of `secret` made `ticket`.
    ///
    /// Without it, any recipient of a ticket could stop its proxy or start all the fallbacks.
    pub fn sign_ownership(&self, ticket: TicketBody, secret: &Secret) -> vrf::Signature {
        secret
            .vrf_sign(&get_seal_message(self.entropy(), ticket.attempt), &self.get_owner_context())
    }

    /// Returns whether `ownership` proves that `member` made `ticket`, provided that `ticket` is valid.
    pub fn verify_ownership(
        &self,
        ticket: &TicketEnvelope,
        member: ValIndex,
        ownership: &vrf::Signature,
    ) -> bool {
        let key = self.next.get_validator(member).bandersnatch;
        let message = get_seal_message(self.entropy(), ticket.attempt);
        // The ticket's own verification checks the subgroup of the output, which is equal in both.
        ownership.0[..PREOUT_SERIALIZED_SIZE] == ticket.signature.0[..PREOUT_SERIALIZED_SIZE]
            && key.vrf_verify(&message, &self.get_owner_context(), ownership).is_ok()
    }

    fn get_acknowledgement_message(&self, id: TicketId) -> Vec<u8> {
        (b"coreguard_ticket_acknowledgement", self.network_id, self.epoch(), id).encode()
    }

    fn get_owner_context(&self) -> Vec<u8> {
        (b"coreguard_ticket_owner", self.network_id).encode()
    }
}

/// Maps `hash` to a uniform number from 0 up to 1.
pub(crate) fn get_phase(hash: &Hash) -> f64 {
    f64::from(u16::from_le_bytes([hash[8], hash[9]])) / 65_536.0
}
