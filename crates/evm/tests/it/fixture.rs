//! A deployed contract, and voters with all of their secret keys.

use std::{
    fmt::Debug,
    net::SocketAddr,
    ops::Range,
    sync::Arc,
    time::{Duration, SystemTime},
};

use coreguard_evm::{Account, Chain, Error, Verifier};
use coreguard_ledger::{
    Certification, CertifiedHeader, CoreHistory, Entry, Event, EventKind, EventProof, EventRange,
    EventSource, EventTrees, EvmVoters, Header, Span, VoterKeys, VoterSecret,
};
use coreguard_protocol::{
    CoreIndex, Network, Parameters, Roster, ScheduleRecord, Slot, ValIndex, Validator,
    development::{get_authority_seed, get_seed},
};

use crate::anvil::{ACCOUNT_KEY, Anvil};

pub const TRUSTING_PERIOD: Duration = Duration::from_secs(7_000);
pub const VOTER_EPOCH: u32 = 3;
pub const EPOCH_SLOTS: Slot = 600;

/// The voters of one roster.
pub struct Committee {
    pub secrets: Vec<VoterSecret>,
    pub keys: VoterKeys,
    pub voters: EvmVoters,
}

fn create_roster(key_ids: &[u32]) -> Arc<Roster> {
    let create_validator = |&id: &u32| {
        Validator::new(&get_seed(id), SocketAddr::from(([127, 0, 0, 1], 1 + id as u16)))
    };
    Arc::new(Roster {
        validators: key_ids.iter().map(create_validator).collect(),
        authorizers: vec![Vec::new(); key_ids.len() / 3],
        code_hashes: Vec::new(),
    })
}

pub fn create_network(voter_count: ValIndex, genesis_time: Duration) -> Network {
    let parameters =
        Parameters { is_development: true, ..Parameters::new(voter_count, genesis_time) };
    let roster = create_roster(&Vec::from_iter(0..voter_count.into()));
    let record = ScheduleRecord {
        first_epoch: 0,
        epoch_count: 1,
        seed: [1; 32],
        next_authority: None,
        roster,
    };
    Network::new(parameters, get_authority_seed().derive_signing_key().public(), record).unwrap()
}

impl Committee {
    /// The voters at `replaced` have other keys than the first ones, and those at `unlisted` have
    /// announced no BLS key.
    pub fn new(network: &Network, replaced: Range<u32>, unlisted: Range<usize>) -> Self {
        let indices = 0..network.parameters().validator_count.into();
        let key_ids = Vec::from_iter(indices.map(|i| i + 2_000 * u32::from(replaced.contains(&i))));
        let secrets = Vec::from_iter(key_ids.iter().map(|&id| VoterSecret::new(&get_seed(id))));
        let mut announcements =
            Vec::from_iter(secrets.iter().map(|s| s.announce_key(&network.id())));
        announcements.drain(unlisted);
        let keys = VoterKeys::new(create_roster(&key_ids), None);
        let keys = keys.replace_keys(&network.id(), &announcements).unwrap();
        Self { secrets, voters: keys.export_for_evm(&network.id()), keys }
    }

    pub fn sign_header(
        &self,
        header: Header,
        signers: impl IntoIterator<Item = ValIndex>,
    ) -> CertifiedHeader {
        let signers = signers.into_iter().map(|index| (index, &self.secrets[usize::from(index)]));
        CertifiedHeader::sign(header, 2, self.secrets.len(), signers)
    }
}

/// Has only the last events of a core.
struct LastEvents(EventRange);

impl EventSource for LastEvents {
    fn read_span(&self, _: CoreIndex, _: u64, _: Option<Slot>) -> Span {
        Span::Stored(self.0.clone())
    }
}

pub fn create_event(core: CoreIndex) -> Event {
    let entry = Entry {
        core,
        anchor_slot: (VOTER_EPOCH + 1) * EPOCH_SLOTS - 1,
        report_hash: [0xa1; 32],
        package_hash: [0xa2; 32],
        segments_root: [0xa3; 32],
    };
    let (height, index, time_ms) = (0x0102_0304_0506, 0x0708_090a, 0x1112_1314_1516);
    Event { kind: EventKind::Certified, entry, height, index, time_ms, closed_end: 17 }
}

pub struct Fixture {
    _anvil: Anvil,
    pub account: Account,
    pub network: Network,
    pub committee: Committee,
    pub verifier: Verifier,
    /// The header that the contract has trusted first.
    pub header: Header,
    pub deployment_gas: u64,
}

impl Fixture {
    pub async fn deploy(voter_count: ValIndex) -> Self {
        let mut fixture = Self::create_contract(voter_count, "osaka").await;
        let initialization =
            fixture.verifier.initialize_voters(&fixture.account, &fixture.committee.voters);
        fixture.deployment_gas += initialization.await.unwrap();
        fixture
    }

    pub async fn create_contract(voter_count: ValIndex, hardfork: &str) -> Self {
        let (anvil, account) = (Anvil::start(hardfork), ACCOUNT_KEY.parse().unwrap());
        let network = create_network(voter_count, Duration::ZERO);
        let committee = Committee::new(&network, 0..0, 0..0);
        let header = Header {
            network_id: network.id(),
            height: 100,
            parent_hash: [0xb1; 32],
            time_ms: SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64,
            voter_epoch: VOTER_EPOCH,
            next_voters_hash: committee.keys.voters().hash(),
            ..Header::default()
        };
        let chain = Chain::new(&anvil.url).unwrap();
        let creation = Verifier::create_contract(
            chain,
            &account,
            &network,
            &header,
            &committee.voters,
            TRUSTING_PERIOD,
        );
        let (verifier, deployment_gas) = creation.await.unwrap();
        Self { _anvil: anvil, account, network, committee, verifier, header, deployment_gas }
    }

    /// Returns a later header that names `committee`.
    pub fn create_header(&self, height: u64, committee: &Committee) -> Header {
        Header { height, next_voters_hash: committee.keys.voters().hash(), ..self.header }
    }

    /// Proves `event` at `index` of a tree of `event_count` events.
    pub fn prove_event(&self, event: Event, index: u64, event_count: u64) -> (Header, EventProof) {
        let (parameters, core) = (self.network.parameters(), event.entry.core);
        let mut trees = EventTrees::new(parameters.core_count());
        let others = vec![Event { index: 0, ..event }; 1 << 12];
        for start in (0..index).step_by(others.len()) {
            trees.advance(self.header, &others[..others.len().min((index - start) as usize)]);
        }
        let mut range = trees.get_end_range(core);
        range.events = [&[event], &others[..(event_count - index - 1) as usize]].concat();
        trees.advance(self.header, &range.events);
        let history = CoreHistory { source: &LastEvents(range), parameters, trees: &trees, core };
        (trees.header, history.prove_event(index).unwrap())
    }

    /// Returns a proof of `event`, whose header `sign_header` signs.
    pub fn create_proof(
        &self,
        event: Event,
        sign_header: impl FnOnce(Header) -> CertifiedHeader,
    ) -> Vec<u8> {
        let (header, event) = self.prove_event(event, 4, 7);
        Certification { head: sign_header(header), event }.encode_for_evm().unwrap()
    }

    /// Lets the contract verify a proof that `signers` of `committee` have signed.
    pub async fn verify_signers(
        &self,
        committee: &Committee,
        signers: impl IntoIterator<Item = ValIndex>,
    ) -> Result<(), Error> {
        let proof =
            self.create_proof(create_event(1), |header| committee.sign_header(header, signers));
        self.verifier.verify_proof(&proof).await.map(drop)
    }

    /// Sends a header at `height` that names `committee`, and that its `signers` have signed.
    pub async fn submit_voters(
        &self,
        height: u64,
        committee: &Committee,
        signers: impl IntoIterator<Item = ValIndex>,
    ) -> Result<u64, Error> {
        let head = committee.sign_header(self.create_header(height, committee), signers);
        self.verifier.submit_voters(&self.account, &head, &committee.voters).await
    }

    pub async fn advance_time(&self, duration: Duration) {
        let chain = &self.verifier.chain;
        chain.send_request("evm_increaseTime", &[duration.as_secs().into()]).await.unwrap();
        chain.send_request("evm_mine", &[]).await.unwrap();
    }
}

#[track_caller]
pub fn assert_revert(result: Result<impl Debug, Error>, expected_name: &str) {
    assert!(
        matches!(&result, Err(Error::Reverted { name, .. }) if *name == expected_name),
        "{result:?}"
    );
}
