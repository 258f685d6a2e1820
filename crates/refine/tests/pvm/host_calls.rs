//! Each host call's results and gas, against the values in Gray Paper 0.8.0.

use coreguard_refine::WorkError::{self, OutOfGas, Panic};

use crate::harness::{Item, assemble_code, run_item, run_last_item};

const OK: i64 = 0;
const NONE: i64 = -1;
const WHAT: i64 = -2;
const OOB: i64 = -3;
const WHO: i64 = -4;
const FULL: i64 = -5;
const HUH: i64 = -9;

/// The first three pages of writable data.
const CODE: i64 = 0x2_0000;
const FRAME: i64 = 0x2_1000;
const RESULTS: i64 = 0x2_2000;

/// Assembly that leaves a result in `a0`, that result, and the gas of its host call.
type Step = (String, i64, Option<i64>);

fn format_call(index: u32, arguments: &[i64]) -> String {
    let loads = arguments.iter().enumerate().map(|(index, value)| format!("a{index} = {value};"));
    format!("{} ecalli {index}", String::from_iter(loads))
}

fn expect_call(index: u32, arguments: &[i64], result: i64, gas: i64) -> Step {
    (format_call(index, arguments), result, Some(gas))
}

fn expect_value(source: String, value: i64) -> Step {
    (source, value, None)
}

/// Returns a program that copies `payload` to `CODE`, and then runs `source`.
fn build_item(payload: &[u8], source: &str) -> Item {
    let prologue = format!("%rw_data_size = 16384; {}", format_call(2, &[CODE, 0, 4096, 13, 0]));
    Item { payload: payload.into(), ..Item::from_source(&format!("{prologue}; {source}; ret")) }
}

/// The steps form one basic block, so between two `gas` calls only host calls are charged.
fn check_steps(payload: &[u8], steps: &[Step]) {
    let body = String::from_iter(steps.iter().map(|(source, ..)| {
        format!(
            "ecalli 0; s1 = a0; {source}; u64 [s0] = a0
             ecalli 0; a0 = s1 - a0; u64 [s0 + 8] = a0; s0 = s0 + 16;"
        )
    }));
    let source = format!("s0 = {RESULTS}; {body} a0 = {RESULTS}; a1 = s0 - a0");
    let output = run_item(build_item(payload, &source)).result.unwrap();
    let mut values = output.as_chunks().0.iter().copied().map(i64::from_le_bytes);
    for (index, (source, expected_result, expected_gas)) in steps.iter().enumerate() {
        let (result, gas) = (values.next().unwrap(), values.next().unwrap() - 48);
        let expected = (*expected_result, expected_gas.unwrap_or(gas));
        assert_eq!((result, gas), expected, "step {index}: {source}");
    }
}

#[test]
fn initial_state_is_the_standard_one() {
    let source = "%stack_size = 4096; u64 [sp + -24] = ra; u64 [sp + -16] = sp; u64 [sp + -8] = a0
                  a0 = sp + -24; a1 = 24; ret";
    let expected = [0xffff_0000, 0xfefe_0000, 0xfeff_0000].map(u64::to_le_bytes).concat();
    assert_eq!(run_item(Item::from_source(source)).result, Ok(expected));
}

#[test]
fn general_calls_match_the_specification() {
    let steps = [
        expect_call(1, &[0], 36, 275),
        expect_call(1, &[39], 39, 275 + 3 * 121),
        expect_call(1, &[-1], 39, 275),
        expect_call(2, &[0, 0, 0, 0], 122, 390),
        expect_call(2, &[FRAME, 0, -1, 1], 32, 103),
        expect_call(2, &[FRAME, 5, 1_025, 13, 0], 7, 95 + 97),
        expect_value(format!("a0 = u64 [{FRAME}]"), 0x0706),
        expect_call(2, &[0, -1, 1, 13, 0], 7, 95 + 1),
        expect_call(2, &[0, 0, 1, 13, 1], NONE, 95 + 1),
        expect_call(2, &[0, 0, 0, 6, 0], NONE, 171),
        expect_call(2, &[0, 0, 0, 14], NONE, 287),
        expect_call(2, &[0, 0, 9, 16], NONE, 80),
        expect_call(7, &[-1, CODE, 0, 0, 2_048], NONE, 1_125 + 2 * 264),
        expect_call(8, &[0, 0], 0, 3_521),
        expect_call(8, &[CODE, -1], 1, 3_521),
        expect_call(4, &[], WHAT, 1_000),
        expect_call(15, &[], WHAT, 1_000),
        expect_call(100, &[0, 0, 0, 0, 9], WHAT, 1_000),
    ];
    check_steps(&[1, 2, 3, 4, 5, 6, 7], &steps);
}

#[test]
fn inner_memory_matches_the_specification() {
    let code = assemble_code("a0 = 1; trap");
    let len = code.len() as i64;
    let expect_machine = |counter, result| expect_call(9, &[CODE, len, counter], result, 1_863);
    let mut steps = vec![
        expect_machine(1, HUH),
        expect_machine(-1, HUH),
        expect_call(9, &[CODE, len - 1, 0], HUH, 1_863),
        expect_machine(3, 0),
        expect_call(12, &[1, 16, 1, 2], WHO, 275 + 121),
        expect_call(12, &[0, 15, 1, 2], HUH, 275 + 121),
        expect_call(12, &[0, 0xf_ffff, 1, 2], HUH, 275 + 121),
        expect_call(12, &[0, 16, 1, 5], HUH, 80),
        expect_call(12, &[0, 16, 65_533, 2], FULL, 275 + 65_533 * 121),
        expect_call(12, &[0, 16, 2, 1], OK, 275 + 2 * 121),
        expect_call(11, &[0, CODE, 0x1_0000, 4], OOB, 298),
        expect_call(12, &[0, 16, 3, 4], HUH, 130 + 3 * 29),
        expect_call(12, &[0, 16, 2, 4], OK, 130 + 2 * 29),
        expect_call(11, &[1, CODE, 0x1_0000, 4], WHO, 298),
        expect_call(11, &[0, CODE, 0x1_0ffe, 1_024], OK, 297 + 224),
        expect_call(12, &[0, 16, 2, 3], OK, 130 + 2 * 29),
        expect_call(10, &[0, FRAME, 0x1_1000, 1], OK, 378),
        expect_value(format!("a0 = u64 [{FRAME}]"), code[2].into()),
        expect_call(12, &[0, 17, 1, 2], OK, 275 + 121),
        expect_call(10, &[0, FRAME, 0x1_1000, 1_024], OK, 377 + 336),
        expect_value(format!("a0 = u64 [{FRAME}]"), 0),
        expect_call(12, &[0, 17, 9, 0], OK, 212 + 9 * 118),
        expect_call(10, &[0, FRAME, 0x1_0fff, 2], OOB, 378),
        expect_call(10, &[1, FRAME, 0x1_0000, 1], WHO, 378),
        expect_call(14, &[0], 3, 335),
        expect_call(14, &[0], WHO, 335),
    ];
    steps.extend((0..63).chain([FULL]).map(|handle| expect_machine(0, handle)));
    steps.extend([expect_call(14, &[40], 0, 335), expect_machine(0, 40)]);
    check_steps(&code, &steps);
}

#[test]
fn invoke_reports_each_exit_and_refunds_unused_gas() {
    let [halt, panic, fault, host, out_of_gas] = [0, 1, 2, 3, 4];
    let format_invoke = |handle, gas: i64| {
        format!("a0 = {gas}; u64 [{FRAME}] = a0; {}", format_call(13, &[handle, FRAME]))
    };
    let check_machine = |source: &str, steps: &[Step]| {
        let code = assemble_code(source);
        let creation = expect_value(format_call(9, &[CODE, code.len() as i64, 0]), 0);
        check_steps(&code, &[&[creation], steps].concat());
    };
    let expect_exit = |exit| expect_value(format_invoke(0, 1_000), exit);
    let expect_free_exit = |exit| (format_invoke(0, 0), exit, Some(968));
    let expect_detail = |value| expect_value("a0 = a1".into(), value);
    let expect_counter = |counter| expect_call(14, &[0], counter, 335);

    let steps = [
        (format_invoke(1, 500), WHO, Some(968 + 500)),
        (format_invoke(0, 14), out_of_gas, Some(968)),
        (format_invoke(0, 60_000_007), out_of_gas, Some(968 + 60_000_000)),
        expect_value(format!("a0 = u64 [{FRAME}]"), 7),
    ];
    check_machine("@loop:; jump @loop", &steps);
    check_machine("fallthrough; trap", &[expect_exit(panic), expect_counter(0)]);
    check_machine("a0 = u8 [0xffff]; ret", &[expect_exit(panic)]);
    check_machine("ra = -65536; ret", &[expect_exit(halt), expect_free_exit(halt)]);
    check_machine("ecalli 9; trap", &[expect_exit(host), expect_detail(9), expect_counter(2)]);
    let steps = [
        expect_exit(fault),
        expect_detail(0x3_0000),
        expect_call(12, &[0, 0x30, 1, 1], OK, 396),
        expect_free_exit(fault),
        expect_call(12, &[0, 0x30, 1, 4], OK, 159),
        expect_free_exit(host),
        expect_value(format!("a0 = u64 [{}]", FRAME + 8 * 8), 5),
    ];
    check_machine("a0 = 5; u8 [0x30010] = a0; ecalli 0; trap", &steps);

    // A deviation that reports depend on: the Gray Paper names the lower, read-only page.
    let steps =
        [expect_call(12, &[0, 0x30, 1, 1], OK, 396), expect_exit(fault), expect_detail(0x3_1000)];
    check_machine("u16 [0x30fff] = a0; trap", &steps);
}

#[test]
fn peek_and_poke_copy_long_ranges() {
    let code = assemble_code("trap");
    let (source, target, len) = (0x3_0000, 0x6_0000, 0x2_0008);
    let steps = [
        expect_value(format_call(9, &[CODE, code.len() as i64, 0]), 0),
        expect_value(format_call(1, &[0x90]), 0x90),
        expect_value(format_call(12, &[0, 16, 0x21, 2]), OK),
        expect_value(format!("a0 = 77; u64 [{}] = a0", source + len - 8), 77),
        expect_value(format_call(11, &[0, source, 0x1_0000, len]), OK),
        expect_value(format_call(10, &[0, target, 0x1_0000, len]), OK),
        expect_value(format!("a0 = u64 [{}]", target + len - 8), 77),
    ];
    check_steps(&code, &steps);
}

#[test]
fn inner_code_is_limited_in_total() {
    let format_machine = |len| format_call(9, &[CODE, len, 0]);
    let steps = [
        expect_value(format_call(1, &[1_000]), 1_000),
        expect_value(format_machine(3_000_000), HUH),
        expect_value(format_machine(1_000_001), FULL),
        expect_value(format_machine(1_000_000), HUH),
    ];
    check_steps(&[], &steps);
}

#[test]
fn exports_of_earlier_items_count_towards_the_limit() {
    let first = Item { export_count: 3_071, ..Item::from_source("ret") };
    let source =
        format!("a1 = 0; ecalli 8; ecalli 8; jump @full if a0 == {FULL}; trap; @full:; ret");
    let output = run_last_item(&[first, Item::from_source(&source)]);
    assert_eq!((output.result, output.exports.len()), (Ok(vec![]), 4_104));
}

#[test]
fn invalid_ranges_and_unaffordable_calls_end_the_program() {
    let read_only = "a1 = 0xfeff; a1 = a1 << 16; a3 = 1";
    let cases: [(String, WorkError); _] = [
        (format_call(2, &[CODE + 16_383, 0, 2, 1]), Panic),
        (format!("a0 = 1; a0 = a0 << 32; a0 = a0 + {CODE}; a1 = 1; ecalli 8"), Panic),
        ("a0 = -1; a0 = a0 >> 32; a1 = 1; ecalli 8".into(), Panic),
        (format_call(7, &[0, 0, 0, 0, 0]), Panic),
        (format_call(9, &[0, 1, 0]), Panic),
        (format!("{read_only}; ecalli 10"), Panic),
        (format_call(11, &[0, 0, 0, 1]), Panic),
        (format!("{read_only}; ecalli 13"), Panic),
        (format_call(2, &[CODE, 0, -1, 13, 0]), OutOfGas),
        (format_call(12, &[0, 16, -1, 0]), OutOfGas),
        (format!("a0 = -1; u64 [{FRAME}] = a0; {}", format_call(13, &[0, FRAME])), OutOfGas),
    ];
    for (source, expected) in cases {
        assert_eq!(run_item(build_item(&[], &source)).result, Err(expected), "{source}");
    }
}
