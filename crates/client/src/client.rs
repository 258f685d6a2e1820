//! The [`Client`]: its configuration, its clock and its view of the schedule.

use std::{
    net::{Ipv4Addr, Ipv6Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use coreguard_network::{
    Endpoint, EndpointConfig, Role, TrafficClass, bind_socket, quinn::AsyncUdpSocket,
};
use coreguard_protocol::{
    ChainView, Epoch, EpochIndex, Network, Parameters, RecordList, Schedule, Seed, SigningKey,
    Slot, ValIndex, Validator,
    codec::{self, Decode, Encode},
    messages::{MAX_RECORD_LIST_LEN, kind},
};
use coreguard_recovery::{Recovery, RecoveryConfig, exchange};
use coreguard_runtime::{Clock, Pool, SystemClock, run_blocking};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use tokio::time::timeout;

use crate::{Error, RequestError, submit::SlowGuarantors};

/// The limit on one small request, including its handshake.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// This many validators are asked for records at once, and this many answers without a new record
/// end the search. With a third of the validators down, all are down once in 729 times.
const SCHEDULE_SAMPLE_SIZE: usize = 6;
/// At the default rate, a new client would pace a 12 MB upload to a devnet over about 200 ms
/// (`journal/rpc.md`).
const LOOPBACK_MBIT: u32 = 10_000;

/// What a [`Client`] takes from its environment.
pub struct ClientConfig {
    /// The network and its known records. Clients may share one, and each of them extends it.
    pub schedule: Arc<Schedule>,
    /// The socket of all connections.
    pub socket: Arc<dyn AsyncUdpSocket>,
    /// Decides the current slot. It must be within 500 ms of the validators' clocks.
    pub clock: Arc<dyn Clock>,
    /// Derives the connection key and every random choice. It is unrelated to the builder key.
    pub seed: Seed,
    /// Replaces the derived connection key. A validator shows its own tickets to its own key only.
    pub connection_key: Option<SigningKey>,
    /// The expected link rate in Mbit/s. The send rate starts here and then adapts.
    pub link_mbit: u32,
}

impl ClientConfig {
    /// Returns a configuration with the system clock and a random seed.
    pub fn new(schedule: Arc<Schedule>, socket: Arc<dyn AsyncUdpSocket>) -> Self {
        let (clock, seed) = (Arc::new(SystemClock), Seed::generate());
        Self { schedule, socket, clock, seed, connection_key: None, link_mbit: 500 }
    }

    /// Returns [`ClientConfig::new`] for `network` on a free UDP port. It needs a Tokio runtime.
    pub fn bind(network: Network) -> Result<Self, Error> {
        let validators = &network.first_record().roster.validators;
        let needs_ipv6 = validators.iter().any(|entry| SocketAddr::from(entry.address).is_ipv6());
        let ip =
            if needs_ipv6 { Ipv6Addr::UNSPECIFIED.into() } else { Ipv4Addr::UNSPECIFIED.into() };
        let socket = bind_socket(SocketAddr::new(ip, 0)).map_err(Error::Socket)?;
        let is_local =
            validators.iter().all(|entry| SocketAddr::from(entry.address).ip().is_loopback());
        let defaults = Self::new(Arc::new(Schedule::new(network)), socket);
        Ok(if is_local { Self { link_mbit: LOOPBACK_MBIT, ..defaults } } else { defaults })
    }
}

/// Submits packages and reads data. It verifies everything that it returns. Cloning is cheap.
#[derive(Clone)]
pub struct Client {
    pub(crate) schedule: Arc<Schedule>,
    pub(crate) endpoint: Endpoint,
    pub(crate) recovery: Recovery,
    pub(crate) clock: Arc<dyn Clock>,
    pub(crate) slow_guarantors: Arc<SlowGuarantors>,
    rng: Arc<Mutex<ChaCha8Rng>>,
    /// Held while records are fetched, so that concurrent calls share one search.
    schedule_fetch_lock: Arc<tokio::sync::Mutex<()>>,
}

impl Client {
    /// Creates a client of `network` on a free UDP port. Validators are dialed on first use.
    /// Must be called inside a Tokio runtime.
    pub fn connect(network: Network) -> Result<Self, Error> {
        Self::new(ClientConfig::bind(network)?)
    }

    /// Creates a client from `config`. Must be called inside a Tokio runtime.
    pub fn new(config: ClientConfig) -> Result<Self, Error> {
        let ClientConfig { schedule, socket, clock, seed, connection_key, link_mbit } = config;
        let mut rng = ChaCha8Rng::from_seed(seed.derive_random_seed(b"client"));
        let secret_key = connection_key.map_or_else(
            || seed.derive_random_seed(b"client connection key"),
            |key| key.to_secret_bytes(),
        );
        let defaults = EndpointConfig::new(secret_key, schedule.network().id(), Role::Builder);
        let endpoint =
            Endpoint::new(EndpointConfig { link_mbit, seed: rng.random(), ..defaults }, socket)?;
        let recovery_config =
            RecoveryConfig { link_mbit, seed: rng.random(), ..Default::default() };
        Ok(Self {
            recovery: Recovery::new(
                endpoint.clone(),
                schedule.clone(),
                clock.clone(),
                None,
                recovery_config,
            ),
            schedule,
            endpoint,
            clock,
            slow_guarantors: Arc::default(),
            rng: Arc::new(Mutex::new(rng)),
            schedule_fetch_lock: Arc::default(),
        })
    }

    /// Closes all connections, which frees their memory on the validators at once.
    pub async fn close(&self) {
        self.endpoint.close().await;
    }

    /// Returns the network's specification.
    pub fn network(&self) -> &Network {
        self.schedule.network()
    }

    /// Returns the network's fixed parameters.
    pub fn parameters(&self) -> &Parameters {
        self.schedule.parameters()
    }

    /// Returns the records known so far.
    pub fn schedule(&self) -> &Arc<Schedule> {
        &self.schedule
    }

    /// Returns the transport, for streams that this library does not open itself.
    pub fn endpoint(&self) -> &Endpoint {
        &self.endpoint
    }

    /// Returns the slot that the client's clock is in.
    pub fn get_current_slot(&self) -> Slot {
        self.parameters().get_slot(self.clock.now())
    }

    /// Waits until `slot` has started.
    pub async fn wait_for_slot(&self, slot: Slot) {
        let start_time = self.parameters().get_slot_start(slot);
        // The wall clock may be set while the timer runs, so it is read again at least once a slot.
        while let Some(remaining) = start_time.checked_sub(self.clock.now())
            && !remaining.is_zero()
        {
            tokio::time::sleep(remaining.min(self.parameters().slot_duration())).await;
        }
    }

    /// Returns epoch `index`, fetching schedule records from validators if necessary.
    pub async fn fetch_epoch(&self, index: EpochIndex) -> Result<Arc<Epoch>, Error> {
        if index >= self.schedule.end_epoch() {
            let _guard = self.schedule_fetch_lock.lock().await;
            while index >= self.schedule.end_epoch() && self.search_new_records().await? {}
        }
        let end_epoch = self.schedule.end_epoch();
        self.schedule.get_epoch(index).ok_or(Error::UnknownEpoch { epoch: index, end_epoch })
    }

    /// Returns the current epoch, or the last one if the schedule has ended. Validators keep serving
    /// reads after that.
    pub(crate) async fn fetch_latest_epoch(&self) -> Result<Arc<Epoch>, Error> {
        match self.fetch_epoch(self.parameters().get_epoch_index(self.get_current_slot())).await {
            Err(Error::UnknownEpoch { end_epoch, .. }) => self.fetch_epoch(end_epoch - 1).await,
            result => result,
        }
    }

    /// Asks validators until one has a new record, and returns whether one had.
    async fn search_new_records(&self) -> Result<bool, Error> {
        let (old_end_epoch, roster) =
            (self.schedule.end_epoch(), self.schedule.get_last_record().roster);
        let mut responses = stream::iter(self.shuffle_validators())
            .map(|index| self.fetch_records(&roster.validators[usize::from(index)]))
            .buffer_unordered(SCHEDULE_SAMPLE_SIZE);
        let mut answer_count = 0;
        while answer_count < SCHEDULE_SAMPLE_SIZE
            && let Some(result) = responses.next().await
        {
            if self.schedule.end_epoch() > old_end_epoch {
                return Ok(true);
            }
            answer_count += usize::from(result.is_ok());
        }
        if answer_count == 0 { Err(Error::NoValidatorAnswered) } else { Ok(false) }
    }

    /// Appends the next page of `validator`'s records to the schedule.
    pub(crate) async fn fetch_records(&self, validator: &Validator) -> Result<(), RequestError> {
        let request = Some(codec::encode(&self.schedule.end_epoch()));
        let records: RecordList =
            self.send_request(validator, kind::GET_SCHEDULE, request, MAX_RECORD_LIST_LEN).await?;
        let schedule = self.schedule.clone();
        run_blocking(Pool::Short, move || schedule.extend(records)).await?;
        Ok(())
    }

    /// Sends at most one message on a stream of `kind`, and decodes the one message of the response.
    pub(crate) async fn send_request<T: Decode + Encode>(
        &self,
        validator: &Validator,
        kind: u8,
        request: Option<Bytes>,
        max_response_len: usize,
    ) -> Result<T, RequestError> {
        let (peer, class) = (validator.to_peer(), TrafficClass::Critical);
        let response = exchange(&self.endpoint, &peer, kind, class, request, max_response_len);
        let response =
            timeout(REQUEST_TIMEOUT, response).await.map_err(|_| RequestError::Timeout)?;
        Ok(codec::decode(&response?)?)
    }

    /// Returns all validator indices in random order.
    pub(crate) fn shuffle_validators(&self) -> Vec<ValIndex> {
        let mut indices: Vec<_> = (0..self.parameters().validator_count).collect();
        self.shuffle(&mut indices);
        indices
    }

    pub(crate) fn shuffle<T>(&self, items: &mut [T]) {
        items.shuffle(&mut *self.rng.lock());
    }
}
