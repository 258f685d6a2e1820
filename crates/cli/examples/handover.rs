//! Measures a handover between `coreguard node` processes on loopback, under load.
//!
//! It writes a history into the data directories of six validators, starts them, and replaces one.
//! The time runs from the start of the successor's process until `status` lets its predecessor stop.

use std::{
    fs::{self, File},
    net::{SocketAddr, UdpSocket},
    path::{Path, PathBuf},
    process::{Child, Command},
    sync::{Arc, LazyLock},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use clap::Parser;
use coreguard_client::{Client, PackageBuilder, SubmitOptions};
use coreguard_coding::ShardDigest;
use coreguard_protocol::{
    ChainView, CoreIndex, Network, Package, Parameters, RecordList, ReportGuarantee, Schedule,
    SigningKey, Slot, ValIndex, ValSignature, Validator, VerifiedBundle, VerifiedGuarantee,
    codec::Encode, development, get_guarantee_message,
};
use coreguard_refine::{BuiltinRefiner, build_development_network, compute_report};
use coreguard_runtime::{Clock, SystemClock};
use coreguard_store::{Entry, Identity, OsFileSystem, Record, ShardData, Store, StoreConfig};
use tokio::time::{sleep, timeout};

const VALIDATOR_COUNT: ValIndex = 6;
/// The key number of the successor. It takes index 0.
const SUCCESSOR: u16 = VALIDATOR_COUNT;
const BUILDER: u16 = SUCCESSOR + 1;
const HISTORY_PACKAGES_PER_SLOT: u32 = 4;
/// Two of these in each 2 s slot bring a validator 32 Mbit/s of shards, as full load does at 1,023.
const LOAD_PACKAGE_LEN: usize = 12_000_000;
const SLOT_MS: u32 = 2_000;
const BASELINE_SLOTS: u32 = 8;
const TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Parser)]
struct Args {
    /// The `coreguard` binary
    binary: PathBuf,
    /// The least length of a shard, without its proof
    #[arg(long)]
    shard_bytes: usize,
    /// The packages in the history
    #[arg(long)]
    packages: u32,
    /// The successor's `repair_mbit`
    #[arg(long, default_value_t = 100)]
    repair_mbit: u32,
}

/// Kills its process when it is dropped.
struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    let (args, directory) = (Args::parse(), tempfile::tempdir()?);
    let sockets = (0..=SUCCESSOR).map(|_| UdpSocket::bind("127.0.0.1:0")).collect::<Vec<_>>();
    let addresses: Vec<_> =
        sockets.into_iter().map(|socket| socket?.local_addr()).collect::<Result<_, _>>()?;
    let network = create_network(args.packages.div_ceil(HISTORY_PACKAGES_PER_SLOT), &addresses)?;
    fs::write(directory.path().join("network.json"), network.to_json())?;
    let client = Client::connect(network)?;
    let (shard_bytes, proof_bytes) = write_history(directory.path(), client.schedule(), &args)?;
    replace_first_validator(client.schedule(), addresses[usize::from(SUCCESSOR)])?;

    let start = |key: u16| start_node(directory.path(), key, addresses[usize::from(key)], &args);
    let _validators = (0..VALIDATOR_COUNT).map(start).collect::<Result<Vec<_>>>()?;
    timeout(TIMEOUT, wait_until_synced(&client)).await??;
    let (mut baseline_ms, mut handover_ms) = (Vec::new(), Vec::new());
    let (start_time, successor) = (Instant::now(), start(SUCCESSOR)?);
    tokio::select! {
        result = submit_load(&client, &mut handover_ms) => result?,
        result = timeout(TIMEOUT, wait_until_handed_over(&client)) => result??,
    }
    let seconds = start_time.elapsed().as_secs_f64();
    tokio::select! {
        result = submit_load(&client, &mut baseline_ms) => result?,
        () = sleep(client.parameters().slot_duration() * BASELINE_SLOTS) => {}
    }

    drop(successor);
    let store = open_store(directory.path(), client.network(), SUCCESSOR)?;
    let anchors = 0..args.packages.div_ceil(HISTORY_PACKAGES_PER_SLOT);
    let summaries = store.list(anchors, None, None, usize::MAX)?;
    let held_count = summaries.iter().filter(|summary| summary.has_shard).count();
    ensure!(held_count == args.packages as usize, "the successor holds only {held_count} shards");
    println!("{held_count} shards of {} bytes in {seconds:.1} s", shard_bytes / held_count);
    let [net_mbit, gross_mbit] =
        [shard_bytes, shard_bytes + proof_bytes].map(|len| len as f64 * 8e-6 / seconds);
    println!("{gross_mbit:.1} Mbit/s of shards and proofs, {net_mbit:.1} Mbit/s of shards alone");
    for (phase, mut latencies) in [("during", handover_ms), ("after", baseline_ms)] {
        latencies.sort_unstable();
        println!("receipt latencies in ms {phase} the handover: {latencies:?}");
    }
    Ok(())
}

fn get_key(key: u16) -> &'static SigningKey {
    static KEYS: LazyLock<Vec<SigningKey>> = LazyLock::new(|| {
        (0..=BUILDER).map(|key| development::get_seed(key.into()).derive_signing_key()).collect()
    });
    &KEYS[usize::from(key)]
}

/// Returns a network whose first record covers `history_slots`, and has just ended.
fn create_network(history_slots: Slot, addresses: &[SocketAddr]) -> Result<Network> {
    let defaults = Parameters::new(VALIDATOR_COUNT, SystemClock.now());
    let mut parameters = Parameters { slot_ms: SLOT_MS, tickets_per_validator: 0, ..defaults };
    let epoch_count = history_slots.div_ceil(parameters.epoch_slots);
    // A successor is complete only for settled anchor slots, so the record ended a little earlier.
    let age_slots = parameters.get_epoch_start(epoch_count) + 3 * parameters.window_slots();
    parameters.genesis_time_ms -= u64::from(age_slots) * u64::from(SLOT_MS);
    let addresses = addresses[..VALIDATOR_COUNT.into()].iter().copied();
    Ok(build_development_network(parameters, addresses, get_key(BUILDER).public(), epoch_count)?)
}

fn replace_first_validator(schedule: &Schedule, address: SocketAddr) -> Result<()> {
    let mut record = schedule.get_last_record();
    record.first_epoch = schedule.end_epoch();
    Arc::make_mut(&mut record.roster).validators[0] =
        Validator::new(&development::get_seed(SUCCESSOR.into()), address);
    let authority = development::get_authority_seed().derive_signing_key();
    schedule.extend(RecordList(vec![record.sign(&schedule.network().id(), &authority)]))?;
    Ok(())
}

fn open_store(directory: &Path, network: &Network, key: u16) -> Result<Store> {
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
fn write_history(directory: &Path, schedule: &Schedule, args: &Args) -> Result<(usize, usize)> {
    let stores = (0..VALIDATOR_COUNT).map(|key| open_store(directory, schedule.network(), key));
    let stores = stores.collect::<Result<Vec<_>>>()?;
    let (mut shard_bytes, mut proof_bytes) = (0, 0);
    for numbers in Vec::from_iter(0..args.packages).chunks(256) {
        let packages =
            numbers.iter().map(|&number| build_records(schedule, number, args.shard_bytes));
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

fn start_node(directory: &Path, key: u16, address: SocketAddr, args: &Args) -> Result<Process> {
    let get_path = |extension| directory.join(format!("{key}.{extension}"));
    fs::write(get_path("key"), development::get_seed(key.into()).to_key_file())?;
    let config = format!(
        "network_file = 'network.json'\nkey_file = '{key}.key'\ndata_directory = '{key}.data'\n\
         listen_address = '{address}'\nsettings.repair_mbit = {}\nrpc.is_enabled = false\n",
        args.repair_mbit
    );
    fs::write(get_path("toml"), config)?;
    let mut command = Command::new(&args.binary);
    command.args(["node", "--config"]).arg(get_path("toml")).stderr(File::create(get_path("log"))?);
    Ok(Process(command.spawn().with_context(|| format!("cannot run {}", args.binary.display()))?))
}

async fn wait_until_synced(client: &Client) -> Result<()> {
    loop {
        sleep(Duration::from_secs(1)).await;
        client.exchange_records().await?;
        let validators = client.fetch_network_status().await?.validators;
        if validators.iter().flatten().all(|status| status.node.first_synced_anchor == 0) {
            return Ok(());
        }
    }
}

async fn wait_until_handed_over(client: &Client) -> Result<()> {
    loop {
        sleep(Duration::from_millis(100)).await;
        let status = client.fetch_network_status().await?;
        if status.replaced_validators.iter().any(|replaced| replaced.may_stop) {
            return Ok(());
        }
    }
}

/// Submits one package to each of the two cores in every slot, until an error.
async fn submit_load(client: &Client, latencies_ms: &mut Vec<u128>) -> Result<()> {
    let extrinsic = Bytes::from(vec![2; LOAD_PACKAGE_LEN]);
    let (work, key) = (PackageBuilder::compute(1).extrinsic(extrinsic).build()?, get_key(BUILDER));
    let submit = async |core| -> Result<u128> {
        let start_time = Instant::now();
        client.submit_work(&work, key, core, &[], SubmitOptions::default()).await?;
        Ok(start_time.elapsed().as_millis())
    };
    loop {
        client.wait_for_slot(client.get_current_slot() + 1).await;
        latencies_ms.extend(<[_; 2]>::from(tokio::try_join!(submit(0), submit(1))?));
    }
}
