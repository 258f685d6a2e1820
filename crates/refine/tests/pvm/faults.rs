//! Faulty programs and blobs, and the error that each puts into the report.

use coreguard_coding::Code;
use coreguard_protocol::{Reason, development::build_roster};
use coreguard_refine::{
    BuilderAuthorizer, BuiltinRefiner, Program, WorkError::*, compute_report, get_pvm_code_hash,
    is_pvm_item,
};

use crate::harness::{GAS_LIMIT, Item, assemble_parts, build_bundle, run_item};

const ENDLESS_LOOP: &str = "@loop:; jump @loop";

#[test]
fn endless_loops_run_out_of_gas() {
    let output = run_item(Item::from_source(ENDLESS_LOOP));
    assert_eq!(output.result, Err(OutOfGas));
    // A jump costs 15, and a basic block that cannot be paid for is not charged.
    assert_eq!(output.gas_used, GAS_LIMIT / 15 * 15);

    let item = Item { gas_limit: 100_000, ..Item::from_source("@loop:; ecalli 0; jump @loop") };
    assert_eq!(run_item(item).result, Err(OutOfGas));
}

#[test]
fn basic_block_may_cost_more_than_a_slice_of_gas() {
    let output = run_item(Item::from_source(&("a1 = a1 %u a1;".repeat(200_000) + "ret")));
    assert!(output.result == Ok(vec![]) && output.gas_used >= 200_000 * 60, "{output:?}");
}

#[test]
fn host_call_count_is_limited() {
    for (call_count, expected) in [(1 << 20, Ok(vec![])), ((1 << 20) + 1, Err(OutOfGas))] {
        let source =
            format!("@loop:; ecalli 0; s0 = s0 + 1; jump @loop if s0 != {call_count}; ret");
        assert_eq!(run_item(Item::from_source(&source)).result, expected);
    }
}

#[test]
fn traps_and_invalid_accesses_panic() {
    for source in [
        "trap",
        "a0 = u8 [0]; ret",
        "%ro_data_size = 1; u8 [0x10000] = a0; ret",
        "u8 [a0] = a1; ret",
        "a0 = u8 [a0 + 4096]; ret",
        "ra = 2; ret",
        "%stack_size = 65536; @loop:; sp = sp + -8; u64 [sp] = ra; jump @loop",
    ] {
        let output = run_item(Item::from_source(source));
        assert!(output.result == Err(Panic) && output.gas_used > 0, "{source}: {output:?}");
    }
}

#[test]
fn memory_hog_panics_at_the_limit() {
    // The heap starts at page 32. Each round adds 64 MiB and reads their last byte.
    let run_rounds = |round_count: u32| {
        let source = format!(
            "s0 = 32; @loop:; s0 = s0 + 16384; a0 = s0; ecalli 1; a2 = s0 << 12; a1 = u8 [a2 + -1]
             s1 = s1 + 1; jump @loop if s1 != {round_count}; ret"
        );
        run_item(Item::from_source(&source)).result
    };
    assert_eq!([4, 5].map(run_rounds), [Ok(vec![]), Err(Panic)]);

    let output =
        run_item(Item::from_source("%rw_data_size = 268000000; %stack_size = 999999; ret"));
    assert_eq!((output.result, output.gas_used), (Err(Panic), 0));
}

#[test]
fn each_item_reports_its_own_error() {
    let valid = Item { gas_limit: 999, ..Item::from_source("a1 = 0; ret") };
    let from_code = |code: &[u8]| {
        let mut parts = assemble_parts("ret");
        parts.code_and_jump_table = code.into();
        Item { gas_limit: 999, ..Item::from_parts(&parts) }
    };
    let (items, expected): (Vec<_>, Vec<_>) = [
        (Item::new(&vec![0; 4_000_001]), Some(CodeOversize)),
        (Item::new(&vec![0; 4_000_000]), Some(Panic)),
        (Item::new(b""), Some(BadCode)),
        (Item::new(b"not a program"), Some(BadCode)),
        (Item::new(&valid.blob[..valid.blob.len() - 1]), Some(Panic)),
        // `ret`; with an invalid opcode; without a terminator; with 2^21 empty jump table entries.
        (from_code(&[0, 0, 2, 50, 0, 0b1]), None),
        (from_code(&[0, 0, 4, 50, 0, 255, 0, 0b1101]), Some(Panic)),
        (from_code(&[0, 0, 4, 50, 0, 100, 0, 0b101]), Some(Panic)),
        (from_code(&[0xe0, 0, 0, 0x20, 0, 2, 50, 0, 0b1]), None),
        // Deviations: the Gray Paper permits a final `fallthrough` and jump table entries of 5 bytes,
        // and `a0 = 2; jump [a0]` would loop through an entry of 0 bytes as through one of 1 byte.
        (from_code(&[0, 0, 3, 50, 0, 1, 0b101]), Some(Panic)),
        (from_code(&[1, 5, 2, 0, 0, 0, 0, 0, 50, 0, 0b1]), Some(Panic)),
        (from_code(&[1, 0, 5, 51, 7, 2, 50, 7, 0b1001]), Some(Panic)),
        (from_code(&[1, 1, 5, 0, 51, 7, 2, 50, 7, 0b1001]), Some(OutOfGas)),
        (Item { export_count: 1, ..valid.clone() }, Some(BadExports)),
        (
            Item::from_source("%rw_data_size = 200000000; a0 = 0x20000; a1 = 200000000; ret"),
            Some(OutputOversize),
        ),
        (valid, None),
    ]
    .into_iter()
    .unzip();
    let computed = compute_report(&BuiltinRefiner, Code::new(6, 3).unwrap(), &build_bundle(&items));
    let errors = computed.unwrap().report.results.into_iter().map(|digest| digest.result.err());
    assert_eq!(Vec::from_iter(errors), expected);
}

#[test]
fn roster_permits_every_pvm_program_or_single_ones() {
    let mut package = build_bundle(&[Item::from_source("ret")]).package().contents().clone();
    let authorizer = BuilderAuthorizer::parse(&package).unwrap();
    let [any, single, native] =
        [get_pvm_code_hash(), package.items[0].code_hash, Program::Publish.code_hash()]
            .map(|code_hash| build_roster([], vec![vec![authorizer.hash()]; 2], vec![code_hash]));
    let results = [&any, &single, &native].map(|roster| authorizer.check_roster(roster, &package));
    assert_eq!(results, [Ok(()), Ok(()), Err(Reason::UnknownCode)]);

    // `pvm` permits no native program, even with the preimage of its code hash as an extrinsic.
    package.items[0].code_hash = Program::Publish.code_hash();
    assert_eq!(authorizer.check_roster(&any, &package), Err(Reason::UnknownCode));
    package.items[0].extrinsics[0].hash = Program::Publish.code_hash().0.into();
    assert!(!is_pvm_item(&package.items[0]));
}

/// The interpreter of `polkavm` 0.37 rounded the stack up to a power of two.
#[test]
fn stack_of_12288_bytes_keeps_its_contents_and_its_end() {
    let run_blob = |blob| {
        let output = run_item(Item { gas_limit: jam_types::max_refine_gas(), ..Item::new(blob) });
        (output.result, output.gas_used)
    };
    let read = run_blob(include_bytes!("blobs/stack-read-12288.jam"));
    let overflow = run_blob(include_bytes!("blobs/stack-overflow-12288.jam"));
    assert_eq!(read, (Ok(vec![0, 0, 0, 0, 0x11, 0x22, 0x33, 0x44]), 2_100_000_028));
    assert_eq!(overflow, (Err(Panic), 2_100_000_028));
}
