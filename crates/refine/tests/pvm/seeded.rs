//! Random programs, on which the recompiler and the interpreter must agree.

use std::collections::BTreeSet;

use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::harness::{Item, assemble_parts, run_item};

const BLOCK_COUNT: usize = 12;
const REGISTERS: [&str; 10] = ["a0", "a1", "a2", "a3", "a4", "a5", "s0", "t0", "t1", "t2"];
const OPERATORS: [&str; 12] =
    ["+", "-", "*", "/u", "/s", "%u", "%s", "<<", ">>", ">>a", "<<r", ">>r"];
const WIDE_OPERATORS: [&str; 5] = ["&", "|", "^", "<u", "<s"];
const CONDITIONS: [&str; 6] = ["==", "!=", "<u", "<s", ">=u", ">=s"];
const TYPES: [&str; 7] = ["u8", "u16", "u32", "u64", "i8", "i16", "i32"];
const DATA_ADDRESS: usize = 0x2_0000;

fn draw_instruction(rng: &mut ChaCha8Rng) -> String {
    let [target, left, right] = [(); 3].map(|()| REGISTERS.choose(rng).unwrap());
    // A few accesses cross the end of the data.
    let address = DATA_ADDRESS + rng.random_range(3_500..4_096);
    let value = *[0, 1, -1, i32::MIN, rng.random(), rng.random()].choose(rng).unwrap();
    let kind = rng.random_range(0..24);
    let mut choose_text = |options: &[&'static str]| *options.choose(rng).unwrap();
    match kind {
        0..4 => format!("{target} = {value}"),
        4..9 => format!("{target} = {left} {} {right}", choose_text(&OPERATORS)),
        9..13 => format!("i32 {target} = {left} {} {right}", choose_text(&OPERATORS)),
        13..15 => format!("{target} = {left} {} {right}", choose_text(&WIDE_OPERATORS)),
        15 => format!("{target} = {left} {} {value}", choose_text(&WIDE_OPERATORS)),
        16..18 => format!("{target} = {} [{address}]", choose_text(&TYPES)),
        18..21 => format!("{} [{address}] = {left}", choose_text(&TYPES[..4])),
        21 => format!("ecalli {}", choose_text(&["0", "1", "3", "14"])),
        22 => format!("a0 = {address}; a1 = 0; a2 = 16; a3 = {left} & 15; a4 = 0; ecalli 2"),
        _ => format!("a0 = {DATA_ADDRESS}; a1 = {left} & 4095; ecalli 8"),
    }
}

/// The program loops over its blocks, and then outputs its registers and memory.
fn draw_source(rng: &mut ChaCha8Rng) -> String {
    let mut lines = vec!["%rw_data_size = 4096".to_owned()];
    for index in 0..BLOCK_COUNT {
        lines.push(format!("@block{index}:"));
        lines.extend((0..rng.random_range(0..12)).map(|_| draw_instruction(rng)));
        let [left, right] = [(); 2].map(|()| REGISTERS.choose(rng).unwrap());
        let (target, condition) = (
            rng.random_range(index + 1..=BLOCK_COUNT.min(index + 3)),
            CONDITIONS.choose(rng).unwrap(),
        );
        lines.push(format!("jump @block{target} if {left} {condition} {right}"));
    }
    lines.push(format!("@block{BLOCK_COUNT}:; s1 = s1 + 1; jump @block0 if s1 != 3"));
    let addresses = (DATA_ADDRESS..).step_by(8);
    lines.extend(
        addresses.zip(REGISTERS).map(|(address, name)| format!("u64 [{address}] = {name}")),
    );
    lines.push(format!("a0 = {DATA_ADDRESS}; a1 = 4096; ret"));
    lines.join("\n")
}

/// Runs programs with `mutation_count` flipped bits. `PVM_SEED_COUNT` sets their number.
fn compare_backends(mutation_count: usize) {
    let seed_count = std::env::var("PVM_SEED_COUNT").map_or(100, |text| text.parse().unwrap());
    let errors = (0..seed_count).map(|seed| {
        println!("seed {seed}");
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut parts = assemble_parts(&draw_source(rng));
        let mut code = parts.code_and_jump_table.to_vec();
        for _ in 0..mutation_count {
            let index = rng.random_range(0..code.len());
            code[index] ^= 1 << rng.random_range(0..8);
        }
        parts.code_and_jump_table = code.into();
        let item = Item { gas_limit: rng.random_range(0..100_000), ..Item::from_parts(&parts) };
        format!("{:?}", run_item(item).result.err())
    });
    assert_eq!(
        Vec::from_iter(BTreeSet::from_iter(errors)),
        ["None", "Some(OutOfGas)", "Some(Panic)"]
    );
}

#[test]
fn backends_agree_on_seeded_programs() {
    compare_backends(0);
}

#[test]
fn backends_agree_on_corrupted_programs() {
    compare_backends(3);
}
