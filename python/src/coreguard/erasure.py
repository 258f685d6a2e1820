"""Reed-Solomon decoding over GF(2^16) by Lagrange interpolation."""

from collections.abc import Mapping
from functools import cache

_GROUP_ORDER = 65535
_FIELD_POLYNOMIAL = 0x1002D
_CANTOR_BASIS = (
    *(0x0001, 0xACCA, 0x3C0E, 0x163E, 0xC582, 0xED2E, 0x914C, 0x4012),
    *(0x6C98, 0x10D8, 0x6A72, 0xB900, 0xFDB8, 0xFB34, 0xFF38, 0x991E),
)


def recover_data_shards(shards: Mapping[int, bytes]) -> list[bytes]:
    """Returns shards 0 to R-1, given exactly R `shards` of equal length by shard index."""
    threshold = len(shards)
    missing_indices = [index for index in range(threshold) if index not in shards]
    data_shards = dict(shards)
    if missing_indices:
        log, _ = _build_tables()
        parity_start = 1 << (threshold - 1).bit_length()
        values = {
            index if index < threshold else parity_start + index - threshold: shard
            for index, shard in shards.items()
        }
        # The polynomial is also known at the padding points, where it is zero.
        points = [*values, *range(threshold, parity_start)]
        # The logarithm of the product of (x - point) over all other points.
        log_products = {
            x: sum(log[x ^ point] for point in points if point != x)
            for x in [*values, *missing_indices]
        }
        for index in missing_indices:
            data_shards[index] = _sum_products(
                [
                    (shard, log_products[index] - log[index ^ point] - log_products[point])
                    for point, shard in values.items()
                ]
            )
    return [data_shards[index] for index in range(threshold)]


def _sum_products(terms: list[tuple[bytes, int]]) -> bytes:
    """Sums `shard * factor` over `(shard, log(factor))`, with no Python loop over the words."""
    log, exp = _build_tables()
    low_sum = high_sum = 0
    for shard, log_factor in terms:
        for byte_index in range(2):
            # Multiplication is linear, so each byte of a word has its own lookup table.
            bits = [1 << 8 * byte_index + bit for bit in range(8)]
            table = _build_span([exp[(log[bit] + log_factor) % _GROUP_ORDER] for bit in bits])
            column = shard[byte_index::2]
            low_sum ^= int.from_bytes(column.translate(bytes(word & 255 for word in table)))
            high_sum ^= int.from_bytes(column.translate(bytes(word >> 8 for word in table)))
    total = bytearray(len(terms[0][0]))
    total[0::2], total[1::2] = low_sum.to_bytes(len(total) // 2), high_sum.to_bytes(len(total) // 2)
    return bytes(total)


def _build_span(basis: list[int]) -> list[int]:
    """Returns, at each index, the XOR of the `basis` elements that the index's bits select."""
    span = [0]
    for element in basis:
        span += [value ^ element for value in span]
    return span


@cache
def _build_tables() -> tuple[list[int], list[int]]:
    """Returns the logarithm and exponential tables for words in the Cantor basis."""
    words = {element: word for word, element in enumerate(_build_span(list(_CANTOR_BASIS)))}
    log, exp, element = [0] * len(words), [], 1
    for exponent in range(_GROUP_ORDER):
        log[words[element]] = exponent
        exp.append(words[element])
        element = element << 1 ^ (_FIELD_POLYNOMIAL if element >> 15 else 0)
    return log, exp
