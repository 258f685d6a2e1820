//! Blake2b's round in assembly, for one AVX2 vector and for two interleaved AVX-512 vectors.
//!
//! In both cases the working state fills all vector registers. The compiler then spills about a
//! third of its values, whereas these instructions need one temporary at most. The first and the
//! last half round are left to the compiler, which removes their constant and unused values.

use std::arch::asm;

use super::avx2::Avx2;
use super::avx512::Avx512;
use super::kernel::SIGMA;
use super::lanes::Pair;

/// Adds message word `SIGMA[ROUND][$position + $half]` to register `$kind$a`, unless it is zero.
#[rustfmt::skip]
macro_rules! add_word {
    ($kind:literal $a:literal $position:literal $half:literal $offset:literal) => {
        concat!(
            ".if (({sigma} >> (4 * (", $position, " + ", $half, "))) & 15) < {word_count}\n",
            "vpaddq ", $kind, $a, ", ", $kind, $a, ", [{block} + ", $offset,
            " + {word_len} * (({sigma} >> (4 * (", $position, " + ", $half, "))) & 15)]\n",
            ".endif\n",
        )
    };
}

/// `G` on four groups. Each group gives its position in a row of `SIGMA`, and its registers.
macro_rules! mix_avx2 {
    ($($position:literal: $a:literal $b:literal $c:literal $d:literal),*) => {
        concat!(
            $(add_word!("ymm" $a $position 0 0), "vpaddq ymm", $a, ", ymm", $a, ", ymm", $b, "\n",)*
            $(
                "vpxor ymm", $d, ", ymm", $d, ", ymm", $a, "\n",
                "vpshufd ymm", $d, ", ymm", $d, ", 0xb1\n",
            )*
            $("vpaddq ymm", $c, ", ymm", $c, ", ymm", $d, "\n",)*
            $(
                "vpxor ymm", $b, ", ymm", $b, ", ymm", $c, "\n",
                "vpshufb ymm", $b, ", ymm", $b, ", [{masks} + 32]\n",
            )*
            $(add_word!("ymm" $a $position 1 0), "vpaddq ymm", $a, ", ymm", $a, ", ymm", $b, "\n",)*
            $(
                "vpxor ymm", $d, ", ymm", $d, ", ymm", $a, "\n",
                "vpshufb ymm", $d, ", ymm", $d, ", [{masks}]\n",
            )*
            $("vpaddq ymm", $c, ", ymm", $c, ", ymm", $d, "\n",)*
            "vmovdqa [{spill}], ymm15\n",
            $(
                "vpxor ymm", $b, ", ymm", $b, ", ymm", $c, "\n",
                "vpsrlq ymm15, ymm", $b, ", 63\n",
                "vpaddq ymm", $b, ", ymm", $b, ", ymm", $b, "\n",
                "vpor ymm", $b, ", ymm", $b, ", ymm15\n",
            )*
            "vmovdqa ymm15, [{spill}]\n",
        )
    };
}

/// One half of `G` on four groups of one vector, which is at `$offset` in a message word.
macro_rules! mix_half {
    ($half:literal $d_bits:literal $b_bits:literal $offset:literal
     [$($position:literal: $a:literal $b:literal $c:literal $d:literal),*]) => {
        concat!(
            $(add_word!("zmm" $a $position $half $offset),)*
            $("vpaddq zmm", $a, ", zmm", $a, ", zmm", $b, "\n",)*
            $("vpxorq zmm", $d, ", zmm", $d, ", zmm", $a, "\n",)*
            $("vprorq zmm", $d, ", zmm", $d, ", ", $d_bits, "\n",)*
            $("vpaddq zmm", $c, ", zmm", $c, ", zmm", $d, "\n",)*
            $("vpxorq zmm", $b, ", zmm", $b, ", zmm", $c, "\n",)*
            $("vprorq zmm", $b, ", zmm", $b, ", ", $b_bits, "\n",)*
        )
    };
}

/// `G` on the groups of the `$low` and the `$high` vector.
macro_rules! mix_avx512 {
    ($low:tt $high:tt) => {
        concat!(
            mix_half!(0 32 24 0 $low),
            mix_half!(0 32 24 64 $high),
            mix_half!(1 16 63 0 $low),
            mix_half!(1 16 63 64 $high),
        )
    };
}

/// Returns `row` with four bits per entry, the first one lowest.
const fn pack_indices(row: &[u8]) -> i64 {
    match row {
        [] => 0,
        [first, rest @ ..] => *first as i64 | pack_indices(rest) << 4,
    }
}

/// `vpshufb` masks that rotate words right by 16 and by 24 bits.
#[repr(C, align(64))]
struct RotationMasks([u128; 4]);

static ROTATION_MASKS: RotationMasks = {
    let by_16 = u128::from_le_bytes([2, 3, 4, 5, 6, 7, 0, 1, 10, 11, 12, 13, 14, 15, 8, 9]);
    let by_24 = u128::from_le_bytes([3, 4, 5, 6, 7, 0, 1, 2, 11, 12, 13, 14, 15, 8, 9, 10]);
    RotationMasks([by_16, by_16, by_24, by_24])
};

/// Applies round `ROUND` to the working state `v`, without the columns of round 0 and the diagonals
/// of round 11. Message words beyond `block` are zero.
#[inline]
#[target_feature(enable = "avx2")]
pub fn apply_avx2_round<const ROUND: usize, const WORD_COUNT: usize>(
    v: &mut [Avx2; 16],
    block: &[Avx2; WORD_COUNT],
) {
    let mut spill = std::mem::MaybeUninit::<Avx2>::uninit();
    // SAFETY: the instructions change only the operands and `spill`, and read only `block` and the
    // masks.
    unsafe {
        asm!(
            ".if {round} > 0",
            mix_avx2!(0: 0 4 8 12, 2: 1 5 9 13, 4: 2 6 10 14, 6: 3 7 11 15),
            ".endif",
            ".if {round} < 11",
            mix_avx2!(14: 3 4 9 14, 8: 0 5 10 15, 10: 1 6 11 12, 12: 2 7 8 13),
            ".endif",
            round = const ROUND,
            sigma = const pack_indices(&SIGMA[ROUND]),
            word_count = const WORD_COUNT,
            word_len = const size_of::<Avx2>(),
            block = in(reg) block,
            masks = in(reg) &ROTATION_MASKS,
            spill = in(reg) spill.as_mut_ptr(),
            inout("ymm0") v[0].0, inout("ymm1") v[1].0, inout("ymm2") v[2].0,
            inout("ymm3") v[3].0, inout("ymm4") v[4].0, inout("ymm5") v[5].0,
            inout("ymm6") v[6].0, inout("ymm7") v[7].0, inout("ymm8") v[8].0,
            inout("ymm9") v[9].0, inout("ymm10") v[10].0, inout("ymm11") v[11].0,
            inout("ymm12") v[12].0, inout("ymm13") v[13].0, inout("ymm14") v[14].0,
            inout("ymm15") v[15].0,
            options(nostack, preserves_flags),
        );
    }
}

/// As [`apply_avx2_round`]. Word `i` is in `zmm{i}` and `zmm{i + 16}`.
#[inline]
#[target_feature(enable = "avx512f")]
pub fn apply_avx512_round<const ROUND: usize, const WORD_COUNT: usize>(
    v: &mut [Pair<Avx512>; 16],
    block: &[Pair<Avx512>; WORD_COUNT],
) {
    macro_rules! run_on_registers {
        ($($word:literal $low:tt $high:tt)*) => {
            asm!(
                ".if {round} > 0",
                mix_avx512!(
                    [0: 0 4 8 12, 2: 1 5 9 13, 4: 2 6 10 14, 6: 3 7 11 15]
                    [0: 16 20 24 28, 2: 17 21 25 29, 4: 18 22 26 30, 6: 19 23 27 31]
                ),
                ".endif",
                ".if {round} < 11",
                mix_avx512!(
                    [8: 0 5 10 15, 10: 1 6 11 12, 12: 2 7 8 13, 14: 3 4 9 14]
                    [8: 16 21 26 31, 10: 17 22 27 28, 12: 18 23 24 29, 14: 19 20 25 30]
                ),
                ".endif",
                round = const ROUND,
                sigma = const pack_indices(&SIGMA[ROUND]),
                word_count = const WORD_COUNT,
                word_len = const size_of::<Pair<Avx512>>(),
                block = in(reg) block,
                $(inout($low) v[$word].0.0, inout($high) v[$word].1.0,)*
                options(pure, readonly, nostack, preserves_flags),
            )
        };
    }
    // SAFETY: the instructions change only the operands, and read only the `WORD_COUNT` words of
    // `block`, each of which is two vectors of 64 bytes.
    unsafe {
        run_on_registers!(
            0 "zmm0" "zmm16"    1 "zmm1" "zmm17"    2 "zmm2" "zmm18"    3 "zmm3" "zmm19"
            4 "zmm4" "zmm20"    5 "zmm5" "zmm21"    6 "zmm6" "zmm22"    7 "zmm7" "zmm23"
            8 "zmm8" "zmm24"    9 "zmm9" "zmm25"    10 "zmm10" "zmm26"  11 "zmm11" "zmm27"
            12 "zmm12" "zmm28"  13 "zmm13" "zmm29"  14 "zmm14" "zmm30"  15 "zmm15" "zmm31"
        );
    }
}
