"""Receipts with invalid signatures that a careless batch verifier would accept."""

from collections.abc import Iterator

from .receipts import read_report, read_signatures
from .wire import Decoder, compute_hash, encode_int

GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
HEADER_LEN = len(b"coreguard-receipt\x01") + 32


def find_signatures(receipt: bytes) -> list[list[int]]:
    """Returns the offsets of the guarantee's signatures, then those of the certificate's."""
    decoder = Decoder(receipt)
    decoder.read_bytes(HEADER_LEN)
    read_report(decoder)
    groups = []
    for _ in range(2):
        decoder.read_int(4)
        groups.append([receipt.index(signature) for _, signature in read_signatures(decoder)])
    return groups


def forge_receipts(receipt: bytes) -> Iterator[tuple[str, bytes]]:
    """Yields a description and the bytes of each forgery. Its trailing hash is valid."""

    def add_to_scalar(offset: int, term: int, modulus: int = GROUP_ORDER) -> dict[int, bytes]:
        scalar = int.from_bytes(receipt[offset + 32 : offset + 64], "little")
        return {offset + 32: encode_int((scalar + term) % modulus, 32)}

    for offsets in find_signatures(receipt):
        for offset, other in zip(offsets, offsets[1:] + offsets[:1], strict=True):
            edits = {
                "s + 1": add_to_scalar(offset, 1),
                "s + group order": add_to_scalar(offset, GROUP_ORDER, 2**256),
                "errors that cancel in a sum": add_to_scalar(offset, 1) | add_to_scalar(other, -1),
                "exchanged R": {
                    offset: receipt[other : other + 32],
                    other: receipt[offset : offset + 32],
                },
                "R is the identity and s is 0": {offset: encode_int(1, 64)},
                "R is not on the curve": {offset: encode_int(2, 32)},
            }
            for name, replacements in edits.items():
                body = bytearray(receipt[:-32])
                for start, data in replacements.items():
                    body[start : start + len(data)] = data
                yield f"{name} at offset {offset}", bytes(body) + compute_hash(bytes(body))
