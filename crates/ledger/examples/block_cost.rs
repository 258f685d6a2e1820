//! Prints what the entries of a block cost a voter of 1,023, once the state has its final size.
//! It leaves out the signatures, whose cost does not depend on the entries.
//!
//! The argument is the number of packages per second, 680 by default. Blocks are 1 s apart.

use std::{
    collections::BTreeMap,
    error::Error,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use coreguard_ledger::{
    Body, CompactBlock, Entry, Holdings, Origin, Signatures, State, StatementGroup,
};
use coreguard_protocol::{
    Parameters, ValIndex,
    codec::Encode,
    development::{build_network, build_roster},
};

const VALIDATOR_COUNT: ValIndex = 1_023;
/// The first slots close after about 110 s.
const WARM_UP_BLOCK_COUNT: u64 = 150;
const MEASURED_BLOCK_COUNT: u32 = 60;

#[derive(Default)]
struct Timer(BTreeMap<&'static str, Duration>);

impl Timer {
    fn measure<T>(&mut self, name: &'static str, step: impl FnOnce() -> T) -> T {
        let (start, output) = (Instant::now(), step());
        *self.0.entry(name).or_default() += start.elapsed();
        output
    }
}

fn create_first_state() -> Result<(State, Origin), Box<dyn Error>> {
    let parameters = Parameters::new(VALIDATOR_COUNT, Duration::ZERO);
    let addresses = (1..=VALIDATOR_COUNT).map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
    let authorizers = vec![Vec::new(); parameters.core_count().into()];
    let network = build_network(parameters, build_roster(addresses, authorizers, Vec::new()), 1)?;
    let origin = Origin {
        record: network.first_record().clone(),
        base_hash: [0; 32],
        authority: network.authority(),
        retention_time_ms: 0,
        complete_start: 0,
    };
    Ok((State::from_origin(Arc::new(network), &origin)?, origin))
}

fn main() -> Result<(), Box<dyn Error>> {
    let entry_count: u16 = std::env::args().nth(1).map_or(Ok(680), |count| count.parse())?;
    let ((mut state, origin), mut holdings) = (create_first_state()?, Holdings::default());
    holdings.set_term_start(0);
    holdings.finish_scan([], u32::MAX);
    holdings.confirm_head(&state);
    let bitmap = vec![u8::MAX; usize::from(VALIDATOR_COUNT) / 8];
    let signatures = Signatures { aggregate: Some((bitmap, [0; 96])), individual: Vec::new() };
    let (mut timer, mut proposal_len) = (Timer::default(), 0);
    for height in 1..=WARM_UP_BLOCK_COUNT + u64::from(MEASURED_BLOCK_COUNT) {
        if height == WARM_UP_BLOCK_COUNT + 1 {
            timer = Timer::default();
        }
        let (time, core_count) = (Duration::from_secs(height), state.parameters().core_count());
        let anchor_slot = state.parameters().get_slot(time);
        let mut entries = Vec::from_iter((0..entry_count).map(|index| {
            let [report_hash, package_hash, segments_root] = rand::random();
            Entry {
                core: index % core_count,
                anchor_slot,
                report_hash,
                package_hash,
                segments_root,
            }
        }));
        timer.measure("add holdings and permit assurances", || {
            for &entry in &entries {
                holdings.add_entry(entry, time);
                holdings.request_assurance(&state, entry, time);
            }
        });
        entries.sort_by_key(|entry| entry.core);
        let statement = timer
            .measure("make a statement", || holdings.draft_statement(&state).complete(|_| None));
        let body = Body {
            origin: (height == 1).then(|| origin.clone()),
            statements: vec![StatementGroup { statement, signatures: signatures.clone() }],
            entries,
            ..Body::default()
        };
        let time_ms = time.as_millis() as u64;
        let draft = state.draft_block(time_ms, *state.get_running_range(time_ms).end(), body)?;
        let block = draft.finish()?.0;
        proposal_len = CompactBlock::from(&block).encoded_size();
        let transition =
            timer.measure("apply the block", || state.apply_certified_block(&block))?;
        timer.measure("encode it for the log, twice", || [block.encode(), block.encode()]);
        timer.measure("commit it", || state.commit(&transition));
        timer.measure("prune the holdings", || holdings.prune(&state));
    }
    println!(
        "{} entries in the state, {} pending",
        state.count_entries(),
        state.count_pending_entries()
    );
    println!("{proposal_len} bytes per proposal");
    timer.0.insert("total", timer.0.values().sum());
    for (name, time) in timer.0 {
        println!("{name}: {:.2?} per block", time / MEASURED_BLOCK_COUNT);
    }
    Ok(())
}
