//! Arguments and input files that several commands share.

use std::{
    fs::File,
    io::{self, Read},
    ops::RangeInclusive,
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use clap::builder::RangedI64ValueParser;
use coreguard_client::{Client, ClientConfig, Error, FileReceipt};
use coreguard_protocol::{
    BLOCK_MS_RANGE, Network, PACKAGES_PER_SLOT_RANGE, Parameters, PeerDetails, Receipt, Schedule,
    Seed, SegmentTreeRoot, Slot, ValIndex, VerifiedGuarantee, WorkPackageHash, WorkReportHash,
    hex::parse_hex,
    messages::{GuaranteeKey, MAX_RECORD_LIST_LEN},
};
use coreguard_runtime::{format_unreadable_path, mask_secrets, read_limited, read_limited_text};
use futures::future::{Either, select};

/// The path that means standard input or standard output.
pub const STANDARD_STREAM: &str = "-";
/// Its schedule records are all of a receipt that can be large.
pub const MAX_RECEIPT_LEN: usize = 2 * MAX_RECORD_LIST_LEN;
/// About 10,000 changes of the roster at 1,023 validators, in the format of release 0.1.0.
const MAX_RECORDS_FILE_LEN: usize = 1 << 30;

/// Adds the records of the authority's records file at `path` to `schedule`.
pub fn load_records(schedule: &Schedule, path: &Path) -> Result<()> {
    (schedule.load_records_file(&read_bytes(path, MAX_RECORDS_FILE_LEN)?))
        .with_context(|| format!("{} is not this network's records file", path.display()))
}

/// The network of an offline command.
#[derive(clap::Args)]
pub struct NetworkFileArg {
    /// The network's network.json
    #[arg(long = "network", value_name = "FILE")]
    pub path: PathBuf,
}

impl NetworkFileArg {
    pub fn load(&self) -> Result<Network> {
        load_network(&self.path)
    }
}

/// The network that a command connects to.
#[derive(clap::Args)]
pub struct NetworkArg {
    #[command(flatten)]
    pub network_file: NetworkFileArg,
    /// A current validator from `coreguard network peers`, if those in network.json were replaced
    #[arg(long = "bootstrap-peer", value_name = "ID@IP:PORT", value_delimiter = ',')]
    bootstrap_peers: Vec<PeerDetails>,
}

impl NetworkArg {
    pub fn build_client_config(&self) -> Result<ClientConfig> {
        self.bind_network(self.network_file.load()?)
    }

    /// Takes the loaded `network`, because its file may be a pipe, which can be read only once.
    pub fn bind_network(&self, network: Network) -> Result<ClientConfig> {
        let bootstrap_peers = self.bootstrap_peers.clone();
        Ok(ClientConfig { bootstrap_peers, ..ClientConfig::bind(network)? })
    }

    /// Runs `task` with a client, then closes its connections so that validators can free them.
    pub async fn run_with_client<T>(
        &self,
        task: impl AsyncFnOnce(&Client) -> Result<T>,
    ) -> Result<T> {
        self.run_with_link_rate(None, task).await
    }

    /// As [`run_with_client`](Self::run_with_client); `link_mbit` overrides the default link rate.
    pub async fn run_with_link_rate<T>(
        &self,
        link_mbit: Option<u32>,
        task: impl AsyncFnOnce(&Client) -> Result<T>,
    ) -> Result<T> {
        let mut config = self.build_client_config()?;
        config.link_mbit = link_mbit.unwrap_or(config.link_mbit);
        let client = Client::new(config)?;
        let result = task(&client).await;
        client.close().await;
        result
    }
}

/// The archive that a command falls back to.
#[derive(clap::Args)]
pub struct ArchiveArg {
    /// The store of `coreguard archive`, for what the validators no longer have
    #[arg(long = "archive", value_name = "URL")]
    url: Option<String>,
}

impl ArchiveArg {
    /// Returns `client` with the archive, if there is one.
    pub fn extend_client(&self, client: &Client) -> Result<Client> {
        let store = self.url.as_deref().map(coreguard_archive::open_store).transpose()?;
        Ok(store.map_or_else(|| client.clone(), |store| client.with_archive(store)))
    }
}

/// One guaranteed package.
#[derive(clap::Args)]
pub struct PackageArgs {
    #[command(flatten)]
    pub network: NetworkArg,
    #[command(flatten)]
    key: PackageKeyArgs,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct PackageKeyArgs {
    /// The package hash
    #[arg(long, value_name = "HASH", value_parser = parse_hex::<WorkPackageHash>)]
    package: Option<WorkPackageHash>,
    /// The report hash
    #[arg(long, value_name = "HASH", value_parser = parse_hex::<WorkReportHash>)]
    report: Option<WorkReportHash>,
    /// The segments root. Of several packages with it, the oldest one that can be rebuilt is used,
    /// but `fetch file` fails if their files may differ
    #[arg(long, value_name = "ROOT", value_parser = parse_hex::<SegmentTreeRoot>)]
    segments_root: Option<SegmentTreeRoot>,
    /// The package's receipt file
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
}

impl PackageArgs {
    pub fn list_input_paths(&self) -> Vec<&Path> {
        [&*self.network.network_file.path].into_iter().chain(self.key.receipt.as_deref()).collect()
    }

    /// Returns `--receipt`, if that is the receipt of a file of several parts.
    pub fn find_file_receipt(&self) -> Option<&Path> {
        self.key.receipt.as_deref().filter(|path| is_file_receipt(path))
    }

    /// Returns a package of `--segments-root` that is certified or cannot expire, if there is one.
    pub async fn find_durable_exporter(&self, client: &Client) -> Option<VerifiedGuarantee> {
        let key = GuaranteeKey::SegmentsRoot(self.key.segments_root?);
        Box::pin(client.find_durable_guarantee(key)).await.ok()
    }

    /// Returns whether the package of `guarantee` is certified, or `None` if that is unknown.
    pub async fn check_certified(
        &self,
        client: &Client,
        guarantee: &VerifiedGuarantee,
    ) -> Option<bool> {
        if self.key.receipt.is_some() {
            return Some(true);
        }
        client.check_certified(std::slice::from_ref(guarantee)).await.ok()?.pop()?
    }

    /// Returns the package's guarantee. With `is_file`, a segments root must identify one file.
    pub async fn find_guarantee(
        &self,
        client: &Client,
        is_file: bool,
    ) -> Result<VerifiedGuarantee> {
        match self.key.segments_root {
            Some(root) if is_file => Ok(client.find_file_guarantee(root).await?),
            _ => self.key.find_guarantee(client).await,
        }
    }

    /// As [`Self::find_guarantee`], and then in the client's archive. Also returns whether the guarantee
    /// is from that, which has only certified packages.
    pub async fn find_guarantee_with_archive(
        &self,
        client: &Client,
        is_file: bool,
    ) -> Result<(VerifiedGuarantee, bool)> {
        let from_network = Box::pin(self.find_guarantee(client, is_file));
        let Some(key) = self.key.to_key().filter(|_| client.has_archive()) else {
            return Ok((from_network.await?, false));
        };
        let from_archive = Box::pin(async {
            ensure!(
                !is_file || self.key.segments_root.is_none(),
                "in an archive, a segments root does not identify one file, so pass --package, \
                 --report or --receipt"
            );
            Ok(client.find_archived_guarantee(key).await?)
        });
        let is_expired = |guarantee: &VerifiedGuarantee| {
            (client.get_ledger_head())
                .is_some_and(|head| guarantee.anchor_slot() < head.retained_start)
        };
        let (error, archived) = match select(from_network, from_archive).await {
            Either::Left((Ok(guarantee), _)) => return Ok((guarantee, false)),
            Either::Left((Err(error), from_archive)) => (error, from_archive.await),
            // The validators take a second to deny a key.
            Either::Right((Ok(guarantee), _)) if is_expired(&guarantee) => {
                return Ok((guarantee, true));
            }
            Either::Right((archived, from_network)) => match from_network.await {
                Ok(guarantee) => return Ok((guarantee, false)),
                Err(error) => (error, archived),
            },
        };
        if let Some(Error::AmbiguousFile { .. } | Error::Disputed(_)) = error.downcast_ref() {
            return Err(error);
        }
        Ok((archived.map_err(|archive_error| anyhow!("{error}; {archive_error}"))?, true))
    }
}

impl PackageKeyArgs {
    fn to_key(&self) -> Option<GuaranteeKey> {
        (self.package.map(GuaranteeKey::Package))
            .or(self.report.map(GuaranteeKey::Report))
            .or(self.segments_root.map(GuaranteeKey::SegmentsRoot))
    }

    async fn find_guarantee(&self, client: &Client) -> Result<VerifiedGuarantee> {
        if let Some(path) = &self.receipt {
            let receipt = client.verify_receipt_signatures(read_receipt(path)?).await;
            let receipt = receipt.with_context(|| format!("cannot verify {}", path.display()))?;
            return Ok(receipt.guarantee().clone());
        }
        Ok(client.find_guarantee(self.to_key().expect("the argument group is required")).await?)
    }
}

/// Changes to JAM's parameters, for a new network.
#[derive(clap::Args, Default)]
pub struct ParameterArgs {
    /// The length of a slot [default: 6000]
    #[arg(long, value_name = "MS")]
    pub slot_ms: Option<u32>,
    /// Slots between two changes of a core's guarantors [default: the largest divisor of the epoch up to 10]
    #[arg(long, value_name = "SLOTS")]
    pub rotation_slots: Option<Slot>,
    /// Slots in an epoch, at most 765 [default: 600]
    #[arg(long, value_name = "SLOTS")]
    pub epoch_slots: Option<Slot>,
    /// Slots for which data is kept after its signing window [default: 403200, or 28 days of 6 s slots]
    #[arg(long, value_name = "SLOTS")]
    pub retention_slots: Option<Slot>,
    /// Lottery tickets per validator and epoch; 0 disables the lottery [default: 2]
    #[arg(long, value_name = "COUNT")]
    pub tickets_per_validator: Option<u8>,
    /// The time between two blocks of the ledger, which the desired state can change later [default: 1000]
    #[arg(long, value_name = "MS", value_parser = build_range_parser(BLOCK_MS_RANGE))]
    pub block_ms: Option<u32>,
    /// The packages that a core admits per slot, which the desired state can change later [default: 48]
    #[arg(long, value_name = "COUNT", value_parser = build_range_parser(PACKAGES_PER_SLOT_RANGE))]
    pub packages_per_slot: Option<u32>,
}

fn build_range_parser(range: RangeInclusive<u32>) -> RangedI64ValueParser<u32> {
    clap::value_parser!(u32).range(i64::from(*range.start())..=i64::from(*range.end()))
}

impl ParameterArgs {
    /// Returns the parameters of a new network.
    pub fn build_parameters(
        &self,
        validator_count: ValIndex,
        genesis_time: Duration,
    ) -> Result<Parameters> {
        let mut parameters = self.apply(Parameters::new(validator_count, genesis_time));
        while self.rotation_slots.is_none()
            && !parameters.epoch_slots.is_multiple_of(parameters.rotation_slots)
        {
            parameters.rotation_slots -= 1;
        }
        parameters.validate_new().map_err(anyhow::Error::msg)?;
        Ok(parameters)
    }

    /// Returns `base` with the options that were given.
    pub fn apply(&self, base: Parameters) -> Parameters {
        Parameters {
            slot_ms: self.slot_ms.unwrap_or(base.slot_ms),
            rotation_slots: self.rotation_slots.unwrap_or(base.rotation_slots),
            epoch_slots: self.epoch_slots.unwrap_or(base.epoch_slots),
            retention_slots: self.retention_slots.unwrap_or(base.retention_slots),
            tickets_per_validator: self.tickets_per_validator.unwrap_or(base.tickets_per_validator),
            ..base
        }
    }
}

/// Parses a validator count that a network may have.
pub fn parse_validator_count(text: &str) -> Result<ValIndex, String> {
    let count = text.parse().map_err(|error| format!("{error}"))?;
    Parameters::new(count, Default::default()).validate().map(|()| count)
}

/// Parses `INDEX` or `FIRST-LAST`.
pub fn parse_index_range(text: &str) -> Result<RangeInclusive<u16>, String> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    match (first.trim().parse(), last.trim().parse()) {
        (Ok(first), Ok(last)) if first <= last => Ok(first..=last),
        _ => Err(format!(
            "{text:?} is not a segment index, or a range FIRST-LAST with FIRST <= LAST"
        )),
    }
}

pub fn load_network(path: &Path) -> Result<Network> {
    let network = Network::from_json(&read_text(path)?);
    network.map_err(|error| anyhow!(mask_secrets(&error.to_string()))).with_context(|| {
        format!("{} is not a valid network file from `coreguard network create`", path.display())
    })
}

pub fn read_receipt(path: &Path) -> Result<Receipt> {
    parse_receipt(path, &read_receipt_bytes(path)?)
}

/// Returns whether `path` is a regular file with the receipt of a file of several parts.
pub fn is_file_receipt(path: &Path) -> bool {
    let mut prefix = [0; FileReceipt::PREFIX_LEN];
    path != STANDARD_STREAM
        && path.is_file()
        && File::open(path).and_then(|mut file| file.read_exact(&mut prefix)).is_ok()
        && FileReceipt::has_multiple_parts(&prefix)
}

/// Reads a receipt of one package, or a finality proof.
pub fn read_receipt_bytes(path: &Path) -> Result<Bytes> {
    let mut prefix = Vec::new();
    let contents = read_input(path, |mut reader| {
        (&mut reader).take(FileReceipt::PREFIX_LEN as u64).read_to_end(&mut prefix)?;
        let read_rest = || read_limited(prefix.chain(reader), 0, MAX_RECEIPT_LEN);
        (!FileReceipt::has_multiple_parts(&prefix)).then(read_rest).transpose()
    })?;
    contents.map(Bytes::from).with_context(|| {
        format!(
            "{} is the receipt of a file of several packages, which only `fetch file` and `verify` \
             take, and only as a regular file; `verify --json` lists their hashes",
            path.display()
        )
    })
}

/// Parses the `contents` of the file at `path`.
pub fn parse_receipt(path: &Path, contents: &[u8]) -> Result<Receipt> {
    Receipt::from_bytes(contents)
        .with_context(|| format!("{} is not a valid receipt", path.display()))
}

pub fn load_seed(path: &Path) -> Result<Seed> {
    (read_text(path)?.parse())
        .with_context(|| format!("{} is not a key file from `coreguard keygen`", path.display()))
}

pub fn read_text(path: &Path) -> Result<String> {
    read_input(path, read_limited_text)
}

/// Reads a file of at most `max_len` bytes, without reading the rest of a longer one.
pub fn read_bytes(path: &Path, max_len: usize) -> Result<Bytes> {
    let file_len = path.metadata().map_or(0, |metadata| metadata.len() as usize);
    read_input(path, |reader| read_limited(reader, file_len, max_len).map(Bytes::from))
}

/// Opens a file that may be too large for memory.
pub fn open_input(path: &Path) -> Result<impl Read> {
    read_input(path, Ok)
}

/// Passes the file at `path` to `read`, or standard input if `path` is `-`.
fn read_input<T>(path: &Path, read: impl FnOnce(Box<dyn Read>) -> io::Result<T>) -> Result<T> {
    static IS_STDIN_CONSUMED: AtomicBool = AtomicBool::new(false);
    if path != STANDARD_STREAM {
        let result = File::open(path).and_then(|file| read(Box::new(file)));
        return result.with_context(|| format!("cannot read {}", format_unreadable_path(path)));
    }
    ensure!(
        !IS_STDIN_CONSUMED.swap(true, Ordering::Relaxed),
        "cannot read standard input twice: only one argument may be -"
    );
    read(Box::new(io::stdin())).context("cannot read standard input")
}
