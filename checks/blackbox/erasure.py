"""The Gray Paper's Reed-Solomon encoder over GF(2^16), by additive FFTs."""

from collections.abc import Iterator
from functools import cache

import numpy as np
from numpy.typing import NDArray

Words = NDArray[np.uint16]

WORD_TYPE = np.dtype("<u2")
_GROUP_ORDER = 65535
_FIELD_POLYNOMIAL = 0x1002D
_CANTOR_BASIS = (
    *(0x0001, 0xACCA, 0x3C0E, 0x163E, 0xC582, 0xED2E, 0x914C, 0x4012),
    *(0x6C98, 0x10D8, 0x6A72, 0xB900, 0xFDB8, 0xFB34, 0xFF38, 0x991E),
)


def encode_shards(pieces: list[bytes], threshold: int, shard_count: int) -> list[bytes]:
    """Codes each of `pieces` by itself, and returns the concatenated shards of each index.

    All pieces must have one length, which is a multiple of `2 * threshold`.
    """
    if not pieces:
        return [b""] * shard_count
    words = np.frombuffer(b"".join(pieces), WORD_TYPE).reshape(len(pieces), threshold, -1)
    shards = np.empty((shard_count, words.size // threshold), WORD_TYPE)
    shards[:threshold] = words.swapaxes(0, 1).reshape(threshold, -1)
    _fill_parity(shards, threshold)
    return [shard.tobytes() for shard in shards]


def _fill_parity(shards: Words, threshold: int) -> None:
    point_count = 1 << (threshold - 1).bit_length()
    coefficients = np.zeros((point_count, shards.shape[1]), WORD_TYPE)
    coefficients[:threshold] = shards[:threshold]
    for low, high, factor in reversed(list(_list_butterflies(coefficients, threshold, 0))):
        high ^= low
        _add_product(low, high, factor)
    for index in range(0, len(shards) - threshold, point_count):
        parity, values = shards[threshold + index :][:point_count], coefficients.copy()
        for low, high, factor in _list_butterflies(values, len(parity), point_count + index):
            _add_product(low, high, factor)
            high ^= low
        parity[:] = values[: len(parity)]


def _list_butterflies(
    rows: Words, row_count: int, first_point: int
) -> Iterator[tuple[Words, Words, int]]:
    """Yields the two halves and the twiddle factor of each block of an FFT, largest first.

    It omits the blocks from `row_count` on, which are zero or unused.
    """
    for level in reversed(range(len(rows).bit_length() - 1)):
        size = 1 << level
        for start in range(0, row_count, 2 * size):
            # In the Cantor basis, the subspace polynomial of `level` is a right shift.
            factor, middle = (first_point + start) >> level, start + size
            yield rows[start:middle], rows[middle : middle + size], factor


def _add_product(total: Words, words: Words, factor: int) -> None:
    """Adds `words * factor` to `total`."""
    if factor:
        log, exp = _build_tables()
        total ^= exp[log[factor] :].take(log.take(words))


@cache
def _build_tables() -> tuple[NDArray[np.intp], Words]:
    """Returns `log` and `exp` in the Cantor basis: `exp[log[a] + log[b]]` is a * b if b != 0."""
    elements = np.zeros(1, np.intp)
    for basis_element in _CANTOR_BASIS:
        elements = np.concatenate([elements, elements ^ basis_element])
    words = np.empty_like(elements)
    words[elements] = np.arange(len(elements))
    # `multiples[word]` is `word` times the generator to the power of `len(powers)`.
    powers, multiples = words[1:2], words[elements << 1 ^ (elements >> 15) * _FIELD_POLYNOMIAL]
    while len(powers) < _GROUP_ORDER:
        powers, multiples = np.concatenate([powers, multiples[powers]]), multiples[multiples]
    exp = powers[:_GROUP_ORDER].astype(WORD_TYPE)
    log = np.full_like(words, 2 * _GROUP_ORDER)
    log[exp] = np.arange(_GROUP_ORDER)
    return log, np.concatenate([exp, exp, np.zeros_like(exp)])
