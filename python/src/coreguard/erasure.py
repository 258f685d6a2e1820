"""Reed-Solomon coding over GF(2^16): additive FFTs encode, and Lagrange interpolation decodes."""

from collections.abc import Iterator, Mapping
from functools import cache

import numpy as np
from numpy.typing import NDArray

Words = NDArray[np.uint16]

WORD_TYPE = np.dtype("<u2")
_BLOCK_WORD_COUNT = 1 << 19
_MIN_BLOCK_COLUMN_COUNT = 1 << 13
_GROUP_ORDER = 65535
_FIELD_POLYNOMIAL = 0x1002D
_CANTOR_BASIS = (
    *(0x0001, 0xACCA, 0x3C0E, 0x163E, 0xC582, 0xED2E, 0x914C, 0x4012),
    *(0x6C98, 0x10D8, 0x6A72, 0xB900, 0xFDB8, 0xFB34, 0xFF38, 0x991E),
)


def encode_shards(data_shards: Words, shard_count: int) -> Words:
    """Returns `shard_count` rows, of which the first R are the rows of `data_shards`."""
    threshold, word_count = data_shards.shape
    shards = np.empty((shard_count, word_count), WORD_TYPE)
    shards[:threshold] = data_shards
    # Columns are independent. A block fits the CPU's cache, unless NumPy calls would be too short.
    step = max(_BLOCK_WORD_COUNT // threshold, _MIN_BLOCK_COLUMN_COUNT)
    for start in range(0, word_count, step):
        _fill_parity(shards[:, start : start + step], threshold)
    return shards


def recover_data_shards(shards: Mapping[int, bytes]) -> list[bytes]:
    """Returns shards 0 to R-1, given exactly R `shards` of equal length by shard index."""
    threshold = len(shards)
    missing_indices = [index for index in range(threshold) if index not in shards]
    data_shards = dict(shards)
    if missing_indices:
        log, exp = _build_tables()
        parity_start = _get_parity_start(threshold)
        rows = [np.frombuffer(shard, WORD_TYPE) for shard in shards.values()]
        points = np.array([i if i < threshold else parity_start + i - threshold for i in shards])
        # The polynomial is also known at the padding points, where it is zero.
        all_points = np.concatenate([points, np.arange(threshold, parity_start)])

        def compute_log_product(x: int) -> int:
            """Returns the logarithm of the product of (x - point) over all other points."""
            return int(log[x ^ all_points[all_points != x]].sum())

        log_products = np.array([compute_log_product(point) for point in points])
        for index in missing_indices:
            log_factors = compute_log_product(index) - log[index ^ points] - log_products
            total = np.zeros_like(rows[0])
            for row, factor in zip(rows, exp[log_factors % _GROUP_ORDER], strict=True):
                _add_product(total, row, factor)
            data_shards[index] = total.tobytes()
    return [data_shards[index] for index in range(threshold)]


def _fill_parity(shards: Words, threshold: int) -> None:
    point_count = _get_parity_start(threshold)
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


def _get_parity_start(threshold: int) -> int:
    return 1 << (threshold - 1).bit_length()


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
        products = exp[log[factor] :]
        # One lookup per word instead of two, if that repays building the table.
        if words.size > len(log):
            total ^= products.take(log).take(words)
        else:
            total ^= products.take(log.take(words))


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
