//! Runs the ledger. Its rules are in `coreguard_ledger`, and these modules do its I/O.
//!
//! | Module | Duty |
//! |---|---|
//! | `assurance` | Decides which stored shards may be assured or confirmed |
//! | `driver` | The one task that owns the replica: feeds it, logs its records and sends its messages |
//! | `log` | Makes the head and the votes durable, also on a full disk |
//! | `delivery` | Carries the messages of the rounds |
//! | `host` | What the replica reads from the clock, the schedule and the store |
//! | `server` | Serves CE 226 |
//! | `reads` | Serves the head and proofs of events to any client |
//! | `roster_proofs` | Keeps the earlier heads that prove replacements |
//! | `replies` | Builds the replies on inherited and registered entries |
//! | `updates` | Serves blocks and snapshots |
//! | `sync` | Confirms the head after a start, and fetches blocks and snapshots |
//! | `authority` | Takes the blocks with which the authority ends a permanent halt |
//! | `forks` | Reports a conflicting block |
//! | `events` | Stores the events, and fetches the missing ones |
//! | `holdings` | Finds the shards that the store had before the start, and those of a predecessor |

mod assurance;
mod authority;
mod delivery;
mod driver;
mod events;
mod forks;
mod holdings;
mod host;
mod log;
mod reads;
mod replies;
mod roster_proofs;
mod server;
mod sync;
mod updates;

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicU32, AtomicU64, AtomicUsize, Ordering},
    },
    time::Duration,
};

use coreguard_ledger::{
    Header, Height, MAX_REPLY_LEN, MAX_REQUEST_LEN, Position, Request, Round, State, View,
    VoterSecret,
};
use coreguard_network::{PeerDetails, TrafficClass};
use coreguard_protocol::{
    Hash, Public,
    codec::{self, Decode, Encode},
    messages::kind,
};
use coreguard_request::{Method, format::Raw, start_call};
use coreguard_runtime::{Clock, Pool, run_blocking};
use coreguard_store::StateFiles;
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, Semaphore, SetOnce, mpsc, watch},
    time::timeout,
};

use self::driver::{Command, Driver};
pub use self::events::{EventStore, Gap};
use crate::{
    Settings,
    chain::{Peers, ScheduleLog},
    custody::Custody,
    limits::{PerPeer, PerPeerMutex},
    request::RequestError,
    supervisor::Supervisor,
    timing::{PART_TIMEOUT, PEER_REQUEST_TIMEOUT},
};

/// A longer reply is not decoded on the executor.
const MAX_INLINE_REPLY_LEN: usize = 4 << 10;

/// A request of CE 226 that has a reply.
struct Query;

impl Method for Query {
    const KIND: u8 = kind::LEDGER;
    type Request = Raw<MAX_REQUEST_LEN>;
    type Reply = Raw<MAX_REPLY_LEN>;
}

/// A snapshot of a validator's ledger.
#[derive(Clone, Copy, Debug, Default)]
pub struct LedgerStatus {
    /// The last final block, unless there is none yet.
    pub head: Option<Header>,
    /// The round of the next block.
    pub round: Round,
    /// Whether a quorum has confirmed the head since the start.
    pub is_head_confirmed: bool,
    /// The entries in the state.
    pub entry_count: usize,
    /// Those of them that are pending.
    pub pending_count: usize,
    /// The events that were still to be fetched from peers at the last count, about a slot ago.
    pub missing_event_count: u64,
    /// The height at which a quorum has last been seen to sign another block, since the start.
    pub conflict_height: Option<Height>,
}

/// What the ledger uses of the rest of the validator.
pub struct Handles {
    pub peers: Peers,
    pub custody: Arc<Custody>,
    pub files: Arc<StateFiles>,
    pub schedule_log: Arc<ScheduleLog>,
    pub raw_clock: Arc<dyn Clock>,
    pub settings: Arc<Settings>,
    pub supervisor: Supervisor,
}

pub struct Ledger {
    handles: Handles,
    commands: mpsc::UnboundedSender<Command>,
    updates: Mutex<updates::Updates>,
    roster_proofs: Mutex<Arc<[roster_proofs::RosterProof]>>,
    /// Held during the download of a long update. Two would only share the link.
    long_download: Semaphore,
    /// The position of the last head that the log has.
    durable_position: watch::Sender<Position>,
    /// Set once the replica has the last head and the votes of the earlier processes.
    restoration: SetOnce<()>,
    round: AtomicU32,
    /// The last reading of the raw clock, and the sum of its short steps.
    observed_time: Mutex<(Duration, Duration)>,
    /// The validators of the retained slots. One that has left the mesh needs a head before it stops.
    retained_keys: Mutex<BTreeSet<Public>>,
    /// Zero until a conflict is seen.
    conflict_height: AtomicU64,
    /// The validators that have claimed a later head, and what wakes the tasks that fetch it.
    sync_peers: Mutex<BTreeSet<Public>>,
    sync_signal: Notify,
    /// A peer has one stream's message in progress, which bounds `commands` together with `call_counts`.
    deliveries: PerPeerMutex,
    /// The calls of each peer that are in `commands`.
    call_counts: PerPeer<AtomicUsize>,
    /// A peer has one long reply in progress, from its creation until the transport has taken it.
    queries: PerPeerMutex,
    /// A reply that copies the state is built for one peer at a time.
    large_replies: Semaphore,
    /// Set once the driver has opened its files.
    events: SetOnce<Arc<EventStore>>,
    flush_signal: Notify,
    /// A snapshot has left a gap in the events.
    gap_signal: Notify,
    missing_event_count: AtomicU64,
    /// Events are read for one peer at a time.
    event_replies: Semaphore,
    /// As `queries`, for events, whose replies are sent at the lowest priority.
    event_queries: PerPeerMutex,
    reads: reads::Reads,
}

impl Ledger {
    pub fn start(handles: Handles, secret: VoterSecret) -> Arc<Self> {
        let (commands, receiver) = mpsc::unbounded_channel();
        let this = Arc::new(Self {
            handles,
            commands,
            updates: Mutex::default(),
            roster_proofs: Mutex::default(),
            long_download: Semaphore::new(1),
            durable_position: watch::Sender::default(),
            restoration: SetOnce::new(),
            round: AtomicU32::default(),
            observed_time: Mutex::default(),
            retained_keys: Mutex::default(),
            conflict_height: AtomicU64::default(),
            sync_peers: Mutex::default(),
            sync_signal: Notify::new(),
            deliveries: PerPeerMutex::default(),
            call_counts: PerPeer::default(),
            queries: PerPeerMutex::default(),
            large_replies: Semaphore::new(1),
            events: SetOnce::new(),
            flush_signal: Notify::new(),
            gap_signal: Notify::new(),
            missing_event_count: AtomicU64::default(),
            event_replies: Semaphore::new(1),
            event_queries: PerPeerMutex::default(),
            reads: reads::Reads::default(),
        });
        let supervisor = &this.handles.supervisor;
        supervisor.spawn_service("ledger", Driver::run(this.clone(), secret, receiver));
        supervisor.spawn_service("ledger sync", this.clone().synchronize());
        supervisor.spawn_service("ledger holdings", this.clone().maintain_holdings());
        supervisor.spawn_service("ledger events", this.clone().maintain_events());
        supervisor.spawn_service("ledger forks", this.clone().watch_for_forks());
        supervisor.spawn_service("ledger rosters", this.clone().store_roster_proofs());
        supervisor.spawn_service("ledger clock", this.clone().observe_raw_clock());
        supervisor.spawn_service("ledger offers", this.clone().follow_offers());
        this
    }

    /// Lets a leader propose an offered schedule record at once.
    async fn follow_offers(self: Arc<Self>) {
        let mut offers = self.handles.peers.chain.offers.subscribe();
        while offers.changed().await.is_ok() {
            // The channel closes only at shutdown.
            let _ = self.commands.send(Command::Wake);
        }
    }

    pub fn get_status(&self) -> LedgerStatus {
        let is_head_confirmed = self.is_head_confirmed();
        let fork_height = self.events.get().and_then(|events| events.get_conflict_height());
        let status = self.read_state(|state| LedgerStatus {
            head: Some(*state.header()).filter(|header| header.height > 0),
            round: self.round.load(Ordering::Relaxed),
            conflict_height: Some(self.conflict_height.load(Ordering::Relaxed))
                .filter(|&height| height > 0)
                .or(fork_height),
            is_head_confirmed,
            entry_count: state.count_entries(),
            pending_count: state.count_pending_entries(),
            missing_event_count: self.missing_event_count.load(Ordering::Relaxed),
        });
        status.unwrap_or_default()
    }

    /// Returns whether a long snapshot is being downloaded.
    pub fn is_fetching_state(&self) -> bool {
        self.long_download.available_permits() == 0
    }

    fn get_view(&self) -> &Arc<View> {
        &self.handles.peers.chain.ledger
    }

    fn read_state<T>(&self, read: impl FnOnce(&State) -> T) -> Option<T> {
        self.get_view().state.read_recursive().as_ref().map(read)
    }

    fn get_position(&self) -> Position {
        self.read_state(|state| state.header().get_position()).unwrap_or_default()
    }

    /// Returns the position and the hash of the head.
    fn get_head_id(&self) -> (Position, Hash) {
        self.read_state(|state| (state.header().get_position(), state.hash())).unwrap_or_default()
    }

    /// Returns the address of a voter, or of a validator of an adjacent epoch.
    fn find_peer(&self, key: &Public) -> Option<PeerDetails> {
        let voter = self.read_state(|state| {
            let index = state.voters().find_index(key)?;
            Some(state.voters().roster().validators[usize::from(index)].to_peer())
        });
        voter.flatten().or_else(|| {
            let mut epochs = self.handles.peers.chain.get_adjacent_epochs();
            epochs.find_map(|epoch| Some(epoch.get_validator(epoch.find_validator(key)?).to_peer()))
        })
    }

    /// Sends `request` to `peer`, and decodes a reply of at most `max_len` bytes.
    async fn query_peer<T: Decode + Encode + Send + 'static>(
        &self,
        peer: &PeerDetails,
        request: &Request,
        max_len: usize,
    ) -> Result<T, RequestError> {
        let (endpoint, request) = (&self.handles.peers.endpoint, codec::encode(request));
        let start = async {
            let replies =
                start_call::<Query>(endpoint, peer, TrafficClass::Reads, &request).await?;
            let mut receiver = replies.into_receiver();
            Ok::<_, RequestError>((receiver.receive_len(max_len).await?, receiver))
        };
        let (len, mut receiver) = timeout(PEER_REQUEST_TIMEOUT, start).await??;
        let reply = timeout(PART_TIMEOUT, receiver.read_exact(len)).await??;
        Ok(match len {
            ..=MAX_INLINE_REPLY_LEN => codec::decode(&reply)?,
            _ => run_blocking(Pool::Short, move || codec::decode(&reply)).await?,
        })
    }
}

#[cfg(feature = "fault-injection")]
impl crate::Node {
    /// Makes this validator keep only about `event_count` events that it has not written.
    pub async fn set_event_capacity(&self, event_count: usize) {
        self.server.ledger.events.wait().await.set_capacity(event_count);
    }

    /// Makes this validator list and claim `entry` as if it had its shard, as a faulty one can.
    pub fn invent_ledger_entry(&self, entry: coreguard_ledger::Entry) {
        self.server.ledger.get_view().holdings.lock().add_entry(entry, Default::default());
    }
}
