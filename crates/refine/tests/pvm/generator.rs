//! Draws random programs. Their memory accesses cluster at the ends of each region, and where an
//! interpreter's buffers grow.

use std::ops::Range;

use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::harness::{Item, assemble_code, assemble_parts};

const BLOCK_COUNT: usize = 12;
const REGISTERS: [&str; 10] = ["a0", "a1", "a2", "a3", "a4", "a5", "s0", "t0", "t1", "t2"];
const OPERATORS: [&str; 12] =
    ["+", "-", "*", "/u", "/s", "%u", "%s", "<<", ">>", ">>a", "<<r", ">>r"];
const WIDE_OPERATORS: [&str; 5] = ["&", "|", "^", "<u", "<s"];
const CONDITIONS: [&str; 6] = ["==", "!=", "<u", "<s", ">=u", ">=s"];
const TYPES: [&str; 7] = ["u8", "u16", "u32", "u64", "i8", "i16", "i32"];

const PAGE_LEN: u32 = 1 << 12;
const ZONE_LEN: u32 = 1 << 16;
const STACK_END: u32 = 0xfefe_0000;
const ARGUMENTS: Range<u32> = 0xfeff_0000..0xfeff_1000;
const INNER_MEMORY: Range<u32> = 0x2_0000..0x2_3000;
/// The gas and the registers of `invoke`.
const FRAME_LEN: u32 = 14 * 8;

struct Generator {
    rng: ChaCha8Rng,
    writable: Vec<Range<u32>>,
    read_only: Vec<Range<u32>>,
    /// The probability that an address is at most a page outside its region.
    error_rate: f64,
}

/// Sets `register` to `address`, without sign extension.
fn format_address(register: &str, address: u32) -> String {
    let value = address as i32;
    format!("{register} = {value}; {register} = {register} << 32; {register} = {register} >> 32")
}

impl Generator {
    fn choose<T: Clone>(&mut self, options: &[T]) -> T {
        options.choose(&mut self.rng).unwrap().clone()
    }

    fn draw_region_len(&mut self) -> u32 {
        let page_count = self.rng.random_range(1..40);
        let byte_count = self.rng.random_range(1..300_000);
        self.choose(&[page_count * PAGE_LEN, byte_count, PAGE_LEN << (page_count % 6)])
    }

    fn draw_address_in(&mut self, region: Range<u32>, len: u32) -> u32 {
        if self.rng.random_bool(self.error_rate) {
            let distance = self.choose(&[1, len.max(1), PAGE_LEN]);
            return self.choose(&[region.start - distance, region.end - len + distance]);
        }
        let max_offset = region.len() as u32 - len;
        let boundary = self.choose(&[8, PAGE_LEN, 2 * PAGE_LEN, 4 * PAGE_LEN, 16 * PAGE_LEN]);
        let near_boundary = boundary - self.rng.random_range(0..=8);
        let anywhere = self.rng.random_range(0..=max_offset);
        let offset = self.choose(&[0, near_boundary, near_boundary, anywhere]).min(max_offset);
        region.start + self.choose(&[offset, max_offset - offset])
    }

    fn draw_address(&mut self, len: u32, is_write: bool) -> u32 {
        let mut regions = self.writable.clone();
        if !is_write || self.rng.random_bool(self.error_rate) {
            regions.extend_from_slice(&self.read_only);
        }
        let region = self.choose(&regions);
        self.draw_address_in(region, len)
    }

    fn draw_pointer(&mut self, register: &str, len: u32, is_write: bool) -> String {
        format_address(register, self.draw_address(len, is_write))
    }

    fn draw_access(&mut self, is_write: bool) -> String {
        let kind = self.choose(if is_write { &TYPES[..4] } else { &TYPES });
        let address = self.draw_address(kind[1..].parse::<u32>().unwrap() / 8, is_write);
        let (register, offset) = (self.choose(&REGISTERS), self.rng.random_range(0..64));
        let (prologue, operand) = if self.rng.random() {
            (String::new(), format!("{kind} [{}]", address as i32))
        } else {
            (format!("sp = {};", (address - offset) as i32), format!("{kind} [sp + {offset}]"))
        };
        if is_write {
            format!("{prologue} {operand} = {register}")
        } else {
            format!("{prologue} {register} = {operand}")
        }
    }

    fn draw_host_call(&mut self) -> String {
        let (register, len) = (self.choose(&REGISTERS), self.choose(&[0, 1, 16, 1_000, PAGE_LEN]));
        match self.rng.random_range(0..8) {
            0 => format!("ecalli {}", self.choose(&[0, 3, 100])),
            1 => {
                let pointer = self.draw_pointer("a0", len, true);
                format!("a3 = {register} & 15; {pointer}; a1 = 0; a2 = {len}; a4 = 0; ecalli 2")
            }
            2 => format!("{}; a1 = {len}; ecalli 8", self.draw_pointer("a0", len, false)),
            kind @ (3 | 4) => {
                let pointer = self.draw_pointer("a1", len, kind == 3);
                let address = self.draw_address_in(INNER_MEMORY, len);
                format!("a0 = 0; {pointer}; a2 = {address}; a3 = {len}; ecalli {}", kind + 7)
            }
            5 => {
                let page = INNER_MEMORY.start / PAGE_LEN + self.rng.random_range(0..3);
                let operation = self.choose(&[0, 1, 2, 2, 3, 4, 4]);
                format!("a0 = 0; a1 = {page}; a2 = 1; a3 = {operation}; ecalli 12")
            }
            _ => {
                let pointer = self.draw_pointer("a1", FRAME_LEN, true);
                let gas = self.rng.random_range(0..3_000);
                format!("{pointer}; a0 = {gas}; u64 [a1] = a0; a0 = 0; ecalli 13")
            }
        }
    }

    fn draw_instruction(&mut self) -> String {
        let [target, left, right] = [(); 3].map(|()| self.choose(&REGISTERS));
        let random_value = self.rng.random();
        let value = self.choose(&[0, 1, -1, i32::MIN, random_value, random_value]);
        match self.rng.random_range(0..28) {
            0..4 => format!("{target} = {value}"),
            4..8 => format!("{target} = {left} {} {right}", self.choose(&OPERATORS)),
            8..12 => format!("i32 {target} = {left} {} {right}", self.choose(&OPERATORS)),
            12..14 => format!("{target} = {left} {} {right}", self.choose(&WIDE_OPERATORS)),
            14 => format!("{target} = {left} {} {value}", self.choose(&WIDE_OPERATORS)),
            15..19 => self.draw_access(false),
            19..24 => self.draw_access(true),
            _ => self.draw_host_call(),
        }
    }

    /// Returns code that runs three times through its blocks.
    fn draw_loop(&mut self) -> String {
        let mut lines = Vec::new();
        for index in 0..BLOCK_COUNT {
            lines.push(format!("@block{index}:"));
            lines.extend((0..self.rng.random_range(0..12)).map(|_| self.draw_instruction()));
            let [left, right] = [(); 2].map(|()| self.choose(&REGISTERS));
            let target = self.rng.random_range(index + 1..=BLOCK_COUNT.min(index + 3));
            lines.push(if self.rng.random_bool(0.2) {
                let is_invalid = self.rng.random_bool(self.error_rate);
                let offset = i32::from(is_invalid) * self.choose(&[1, -2, 1 << 12, -1 << 16]);
                format!("sp = @block{target}; jump [sp + {offset}]")
            } else {
                format!("jump @block{target} if {left} {} {right}", self.choose(&CONDITIONS))
            });
        }
        lines.push(format!("@block{BLOCK_COUNT}:; s1 = s1 + 1; jump @block0 if s1 != 3"));
        lines.join("\n")
    }

    /// Returns code that exports the registers and both ends of each writable region.
    fn draw_epilogue(&mut self) -> String {
        let address = self.draw_address(PAGE_LEN, true);
        let mut lines = vec![format_address("sp", address)];
        let offsets = (0..).step_by(8);
        lines.extend(
            offsets.zip(REGISTERS).map(|(offset, name)| format!("u64 [sp + {offset}] = {name}")),
        );
        for start in self.writable.iter().flat_map(|region| [region.start, region.end - PAGE_LEN]) {
            lines.push(format!("{}; a1 = {PAGE_LEN}; ecalli 8", format_address("a0", start)));
        }
        lines.push(format!("a0 = sp; a1 = {PAGE_LEN}; ret"));
        lines.join("\n")
    }
}

/// Returns the program of `seed`, with `mutation_count` flipped bits in its code.
pub fn draw_item(seed: u64, mutation_count: usize) -> Item {
    let rng = ChaCha8Rng::seed_from_u64(seed);
    let mut generator =
        Generator { rng, writable: vec![INNER_MEMORY], read_only: Vec::new(), error_rate: 0.02 };
    let inner_code = assemble_code(&format!("{}; ra = -65536; ret", generator.draw_loop()));
    let inner_len = inner_code.len() as u32;

    let [ro_len, rw_len, heap_len, stack_len] = [(); 4].map(|()| generator.draw_region_len());
    let ro_len = inner_len + generator.choose(&[0, ro_len]);
    let [rw_len, heap_len] = generator.choose(&[[rw_len, heap_len], [0, heap_len], [rw_len, 0]]);
    let rw_start = 2 * ZONE_LEN + ro_len.next_multiple_of(ZONE_LEN);
    let heap_end =
        rw_start + rw_len.next_multiple_of(PAGE_LEN) + heap_len.next_multiple_of(PAGE_LEN);
    generator.writable =
        vec![rw_start..heap_end, STACK_END - stack_len.next_multiple_of(PAGE_LEN)..STACK_END];
    generator.read_only = vec![ZONE_LEN..ZONE_LEN + ro_len.next_multiple_of(PAGE_LEN), ARGUMENTS];
    generator.error_rate = generator.choose(&[0.0, 0.0, 0.03]);

    let (inner_page, heap_end_page) = (INNER_MEMORY.start / PAGE_LEN, heap_end / PAGE_LEN);
    let mut parts = assemble_parts(&format!(
        "a0 = {heap_end_page}; ecalli 1; a0 = {ZONE_LEN}; a1 = {inner_len}; a2 = 0; ecalli 9
         a1 = {inner_page}; a2 = 3; a3 = 2; ecalli 12; {}; {}",
        generator.draw_loop(),
        generator.draw_epilogue(),
    ));
    let rng = &mut generator.rng;
    let mut rw_data = vec![0; rng.random_range(0..=rw_len) as usize];
    rng.fill(&mut rw_data[..]);
    let mut code = parts.code_and_jump_table.to_vec();
    for _ in 0..mutation_count {
        let index = rng.random_range(0..code.len());
        code[index] ^= 1 << rng.random_range(0..8);
    }
    (parts.ro_data_size, parts.rw_data_size, parts.stack_size) = (ro_len, rw_len, stack_len);
    (parts.ro_data, parts.rw_data) = (inner_code.into(), rw_data.into());
    parts.code_and_jump_table = code.into();
    Item { gas_limit: rng.random_range(0..400_000), ..Item::from_parts(&parts) }
}
