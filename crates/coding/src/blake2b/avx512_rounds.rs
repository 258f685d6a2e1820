//! Blake2b's rounds on two interleaved AVX-512 vectors, in assembly.
//!
//! The working state is exactly the 32 vector registers. The compiler spills when it has none
//! left over, whereas these instructions need no temporary and keep all four vector pipes busy.
//! `rdi` is the state, `rsi` the block, `rdx` the round's row of `SIGMA` and `rax` a message word.

use std::arch::asm;

use super::avx512::Avx512;
use super::kernel::SIGMA;
use super::lanes::Pair;

/// One half of `G` on the registers `a, b, c, d`, with the message vector at `rax + offset`.
macro_rules! mix_vector {
    ($offset:literal, $d_bits:literal, $b_bits:literal, $a:literal $b:literal $c:literal $d:literal) => {
        concat!(
            concat!("vpaddq zmm", $a, ", zmm", $a, ", [rax + ", $offset, "]\n"),
            concat!("vpaddq zmm", $a, ", zmm", $a, ", zmm", $b, "\n"),
            concat!("vpxorq zmm", $d, ", zmm", $d, ", zmm", $a, "\n"),
            concat!("vprorq zmm", $d, ", zmm", $d, ", ", $d_bits, "\n"),
            concat!("vpaddq zmm", $c, ", zmm", $c, ", zmm", $d, "\n"),
            concat!("vpxorq zmm", $b, ", zmm", $b, ", zmm", $c, "\n"),
            concat!("vprorq zmm", $b, ", zmm", $b, ", ", $b_bits, "\n"),
        )
    };
}

/// `G` on four groups. Each group gives its index in `SIGMA` and the registers of both vectors.
macro_rules! mix_groups {
    ($($groups:tt)*) => {
        concat!(mix_half!(0, 32, 24, $($groups)*), mix_half!(1, 16, 63, $($groups)*))
    };
}

macro_rules! mix_half {
    ($half:literal, $d_bits:literal, $b_bits:literal,
     $($sigma_index:literal: [$($low:literal)*] [$($high:literal)*];)*) => {
        concat!($(
            concat!("movzx eax, byte ptr [rdx + ", $sigma_index, " + ", $half, "]\n"),
            "shl eax, 7\n",
            "add rax, rsi\n",
            mix_vector!(0, $d_bits, $b_bits, $($low)*),
            mix_vector!(64, $d_bits, $b_bits, $($high)*),
        )*)
    };
}

/// Repeats `$instruction` with `\n` set to each register number.
macro_rules! repeat_for_registers {
    ($instruction:literal) => {
        concat!(
            ".irp n, 0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15,",
            "16,17,18,19,20,21,22,23,24,25,26,27,28,29,30,31\n",
            $instruction,
            "\n.endr",
        )
    };
}

/// Applies all rounds. Word `i` of `v` is in registers `2 * i` and `2 * i + 1`.
#[inline]
#[target_feature(enable = "avx512f")]
pub fn apply_rounds(v: &mut [Pair<Avx512>; 16], block: &[Pair<Avx512>; 16]) {
    let sigma = (&SIGMA).as_ptr_range();
    // SAFETY: `v` and `block` are 16 entries of 128 aligned bytes, and `SIGMA` has only entries
    // below 16. The loop ends at the end of `SIGMA`. The System V ABI clobbers every `zmm` register.
    unsafe {
        asm!(
            repeat_for_registers!(r"vmovdqa64 zmm\n, [rdi + 64 * \n]"),
            "2:",
            mix_groups!(
                0: [0 8 16 24] [1 9 17 25];
                2: [2 10 18 26] [3 11 19 27];
                4: [4 12 20 28] [5 13 21 29];
                6: [6 14 22 30] [7 15 23 31];
            ),
            mix_groups!(
                8: [0 10 20 30] [1 11 21 31];
                10: [2 12 22 24] [3 13 23 25];
                12: [4 14 16 26] [5 15 17 27];
                14: [6 8 18 28] [7 9 19 29];
            ),
            "add rdx, 16",
            "cmp rdx, rcx",
            "jne 2b",
            repeat_for_registers!(r"vmovdqa64 [rdi + 64 * \n], zmm\n"),
            in("rdi") v.as_mut_ptr(),
            in("rsi") block.as_ptr(),
            inout("rdx") sigma.start => _,
            in("rcx") sigma.end,
            clobber_abi("sysv64"),
            options(nostack),
        );
    }
}
