//! Six `coreguard node` processes on loopback whose data directories hold a prepared history.

use std::{
    fs::{self, File},
    net::{SocketAddr, UdpSocket},
    path::Path,
    process::{Child, Command},
    sync::{Arc, LazyLock},
    time::Duration,
};

use anyhow::{Context, Result};

use coreguard_client::{Client, PackageBuilder};
use coreguard_coding::ShardDigest;
use coreguard_protocol::{
    ChainView, CoreIndex, Network, Package, Parameters, RecordList, ReportGuarantee, Roster,
    Schedule, SigningKey, ValIndex, ValSignature, VerifiedBundle, VerifiedGuarantee, codec::Encode,
    development, get_guarantee_message,
};
use coreguard_refine::{BuiltinRefiner, build_development_network, compute_report};
use coreguard_runtime::{Clock, SystemClock};
use coreguard_store::{Entry, Identity, OsFileSystem, Record, ShardData, Store, StoreConfig};
use tokio::time::sleep;

pub const VALIDATOR_COUNT: ValIndex = 6;
/// The key number of the successor. It takes index 0.
pub const SUCCESSOR: u16 = VALIDATOR_COUNT;
pub const BUILDER: u16 = SUCCESSOR + 1;
pub const HISTORY_PACKAGES_PER_SLOT: u32 = 4;
const SLOT_MS: u32 = 2_000;

/// Kills its process when it is dropped.
pub struct Process(pub Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

pub fn get_key(key: u16) -> &'static SigningKey {
    static KEYS: LazyLock<Vec<SigningKey>> = LazyLock::new(|| {
        (0..=BUILDER).map(|key| development::get_seed(key.into()).derive_signing_key()).collect()
    });
    &KEYS[usize::from(key)]
}

/// Returns a network whose first record covers `history_slots`, and has just ended.
pub fn create_network(package_count: u32, addresses: &[SocketAddr]) -> Result<Network> {
    let defaults = Parameters::new(VALIDATOR_COUNT, SystemClock.now());
    let mut parameters = Parameters { slot_ms: SLOT_MS, tickets_per_validator: 0, ..defaults };
    let epoch_count = package_count.div_ceil(HISTORY_PACKAGES_PER_SLOT * parameters.epoch_slots);
    // A successor is complete only for settled anchor slots, so the record ended a little earlier.
    let age_slots = parameters.get_epoch_start(epoch_count) + 3 * parameters.window_slots();
    parameters.genesis_time_ms -= u64::from(age_slots) * u64::from(SLOT_MS);
    let addresses = addresses[..VALIDATOR_COUNT.into()].iter().copied();
    Ok(build_development_network(parameters, addresses, get_key(BUILDER).public(), epoch_count)?)
}

pub fn open_store(directory: &Path, network: &Network, key: u16) -> Result<Store> {
    let config = StoreConfig {
        directory: directory.join(format!("{key}.data")),
        identity: Identity {
            network_id: network.id(),
            validator_key: get_key(key).public().to_bytes(),
        },
        retention_slots: network.parameters().retention_slots,
    };
    Ok(Store::open(Arc::new(OsFileSystem), config)?)
}

/// Returns the total length of one validator's shards, and that of their proofs.
pub fn write_history(
    directory: &Path,
    schedule: &Schedule,
    package_count: u32,
    min_shard_bytes: usize,
) -> Result<(usize, usize)> {
    let stores = (0..VALIDATOR_COUNT).map(|key| open_store(directory, schedule.network(), key));
    let stores = stores.collect::<Result<Vec<_>>>()?;
    let (mut shard_bytes, mut proof_bytes) = (0, 0);
    for numbers in Vec::from_iter(0..package_count).chunks(256) {
        let packages =
            numbers.iter().map(|&number| build_records(schedule, number, min_shard_bytes));
        let packages = packages.collect::<Result<Vec<_>>>()?;
        for (index, store) in stores.iter().enumerate() {
            store.append(&Vec::from_iter(packages.iter().map(|records| records[index].clone())))?;
            store.maintain()?;
        }
        for shard in packages.iter().flat_map(|records| &records[0].shard) {
            shard_bytes += shard.bundle_shard.len();
            proof_bytes += shard.proof.len() - size_of::<ShardDigest>();
        }
    }
    Ok((shard_bytes, proof_bytes))
}

/// Returns each validator's record of package `number`, as its node would have stored it.
fn build_records(schedule: &Schedule, number: u32, shard_bytes: usize) -> Result<Vec<Record>> {
    let parameters = schedule.parameters();
    let (core, slot) =
        (number as CoreIndex % parameters.core_count(), number / HISTORY_PACKAGES_PER_SLOT);
    let sign = |extrinsic_len| -> Result<_> {
        let builder = PackageBuilder::compute(1).payload(&number.to_le_bytes());
        let work = builder.extrinsic(vec![1; extrinsic_len].into()).build()?;
        Ok(work.sign(schedule.network(), core, slot, get_key(BUILDER)))
    };
    let bundle_len = shard_bytes * parameters.recovery_threshold();
    let signed = sign(bundle_len.saturating_sub(sign(0)?.encoded.len()))?;
    let encoded = [&signed.encoded[..], &signed.extrinsics[0]].concat().into();
    let bundle =
        VerifiedBundle::verify(Package::decode(&signed.encoded)?, Default::default(), encoded)?;
    let computed = compute_report(&BuiltinRefiner, parameters.code(), &bundle)?;

    let group = schedule.get_epoch_at(slot).and_then(|epoch| epoch.get_guarantors(core, slot));
    let mut signers = group.context("the first record covers the slot")?[..2].to_vec();
    signers.sort_unstable();
    let message = get_guarantee_message(computed.report.hash());
    let signatures = (signers.into_iter())
        .map(|val_index| ValSignature { val_index, signature: get_key(val_index).sign(&message) });
    let signatures = Vec::from_iter(signatures).try_into().ok().context("two signatures fit")?;
    let guarantee = ReportGuarantee { report: computed.report, slot, signatures };
    let guarantee = VerifiedGuarantee::decode_trusted(&guarantee.encode())?;
    let entry = Entry {
        report_hash: guarantee.report_hash().0,
        package_hash: guarantee.package_hash().0,
        erasure_root: guarantee.erasure_root().0,
        segments_root: guarantee.segments_root().0,
        core,
        anchor_slot: slot,
        guarantee: guarantee.encode(),
    };
    let to_record = |validator| {
        let index = parameters.get_shard_index(core, validator);
        let shard = computed.shards.get_shard(index).context("the index is below V")?;
        let digest = shard.verify(&guarantee.get_commitment(parameters), index)?;
        let proof =
            [&digest.bundle_shard_hash[..], &digest.segment_shards_root, &shard.justification];
        let shard = ShardData {
            overlap_len: 0,
            index,
            proof: proof.concat().into(),
            bundle_shard: shard.bundle_shard,
            segment_shards: shard.segment_shards,
            segment_shard_len: parameters.code().segment_shard_len(),
        };
        Ok(Record { entry: entry.clone(), shard: Some(shard) })
    };
    (0..VALIDATOR_COUNT).map(to_record).collect()
}

pub fn start_node(
    directory: &Path,
    key: u16,
    address: SocketAddr,
    binary: &Path,
    repair_mbit: u32,
) -> Result<Process> {
    let get_path = |extension| directory.join(format!("{key}.{extension}"));
    fs::write(get_path("key"), development::get_seed(key.into()).to_key_file())?;
    let config = format!(
        "network_file = 'network.json'\nkey_file = '{key}.key'\ndata_directory = '{key}.data'\n\
         listen_address = '{address}'\nsettings.repair_mbit = {repair_mbit}\nrpc.is_enabled = false\n"
    );
    fs::write(get_path("toml"), config)?;
    let mut command = Command::new(binary);
    command.args(["node", "--config"]).arg(get_path("toml")).stderr(File::create(get_path("log"))?);
    Ok(Process(command.spawn().with_context(|| format!("cannot run {}", binary.display()))?))
}

pub async fn wait_until_synced(client: &Client) -> Result<()> {
    loop {
        sleep(Duration::from_secs(1)).await;
        client.exchange_records().await?;
        let validators = client.fetch_network_status().await?.validators;
        if validators.iter().flatten().all(|status| status.node.first_synced_anchor == 0) {
            return Ok(());
        }
    }
}

/// Signs the record that covers the present, with the first roster as `edit` changes it.
pub fn append_record(schedule: &Schedule, edit: impl FnOnce(&mut Roster)) -> Result<()> {
    let mut record = schedule.get_last_record();
    record.first_epoch = schedule.end_epoch();
    edit(Arc::make_mut(&mut record.roster));
    let authority = development::get_authority_seed().derive_signing_key();
    schedule.extend(RecordList(vec![record.sign(&schedule.network().id(), &authority)]))?;
    Ok(())
}

/// Returns a free address for each key up to [`SUCCESSOR`].
pub fn find_free_addresses() -> std::io::Result<Vec<SocketAddr>> {
    let sockets = Vec::from_iter((0..=SUCCESSOR).map(|_| UdpSocket::bind("127.0.0.1:0")));
    sockets.into_iter().map(|socket| socket?.local_addr()).collect()
}
