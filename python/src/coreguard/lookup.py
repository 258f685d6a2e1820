"""What validators know outside a submission: their status, guarantees and assurances."""

from contextlib import aclosing
from dataclasses import dataclass

from .codec import Reader, decode_exact
from .errors import InvalidDataError, UnavailableError
from .network import Validator, get_time_ms
from .peers import Peers
from .receipt import Certificate, Guarantee, Receipt, read_signature, verify_assurance
from .transport import Connection

_MAX_LOOKUP_SIZE = 1 << 20
_MAX_NODE_STATUS_SIZE = 21
_ASSURANCE_SIZE = 66


@dataclass(frozen=True)
class NodeStatus:
    """A validator's reply on CE 209."""

    time_ms: int
    first_signable_anchor: int | None
    clock_offset_ms: int
    """The local clock minus the validator's, as far as the round-trip time cannot explain it."""


async def request_node_status(connection: Connection, _: Validator) -> NodeStatus:
    start_ms = get_time_ms()
    [reply] = await connection.send_request(209, [], 1, _MAX_NODE_STATUS_SIZE)
    end_ms = get_time_ms()

    def read_status(reader: Reader) -> NodeStatus:
        time_ms = reader.read_int(8)
        reader.read_int(4)  # Schedule end epoch
        first_signable_anchor = reader.read_option(lambda _: reader.read_int(4))
        reader.read_int(4)  # First synced anchor slot
        nearest_local_ms = min(max(time_ms, start_ms), end_ms)
        return NodeStatus(time_ms, first_signable_anchor, nearest_local_ms - time_ms)

    return decode_exact(reply, read_status)


async def request_guarantees(
    peers: Peers, connection: Connection, package_hash: bytes, report_hash: bytes | None = None
) -> tuple[Guarantee, ...]:
    """Returns verified guarantees (CE 205). There are none only if the validator is synced.

    They are the newest four of `package_hash`, or else that of `report_hash`.
    """

    def read_lookup(reader: Reader) -> tuple[Guarantee, ...]:
        match reader.read_tag(3):
            case 0:
                return reader.read_list(Guarantee.read)
            case 1:
                return ()
            case _:
                raise UnavailableError("the validator has not synced the retention window")

    key = b"\0" + report_hash if report_hash else b"\1" + package_hash
    [reply] = await connection.send_request(205, [key], 1, _MAX_LOOKUP_SIZE)
    guarantees = decode_exact(reply, read_lookup)
    for guarantee in guarantees:
        if report_hash and guarantee.report.hash != report_hash:
            raise InvalidDataError(f"guarantee is not for report 0x{report_hash.hex()}")
        await peers.verify_guarantee(guarantee, package_hash)
    return guarantees


async def collect_receipt(peers: Peers, guarantee: Guarantee) -> Receipt:
    """Collects a quorum of the current validators' assurances (CE 206)."""
    parameters, report = peers.network.parameters, guarantee.report
    epoch = max(await peers.fetch_current_epoch(), parameters.get_epoch(guarantee.slot))

    async def request_assurance(connection: Connection, _: Validator) -> tuple[int, bytes]:
        [reply] = await connection.send_request(206, [report.hash], 1, _ASSURANCE_SIZE)
        index, signature = decode_exact(reply, read_signature)
        verify_assurance(peers.network, epoch, report, index, signature)
        return index, signature

    signatures: dict[int, bytes] = {}
    validators = peers.sort_validators(peers.network.get_record(epoch).roster.validators)
    async with aclosing(peers.poll_validators(validators, request_assurance)) as assurances:
        async for index, signature in assurances:
            signatures[index] = signature
            if len(signatures) == parameters.quorum:
                certificate = Certificate(epoch, tuple(sorted(signatures.items())))
                return await peers.verify_certificate(certificate, guarantee)
    raise UnavailableError(
        f"{len(signatures)} validators assure the guaranteed report, expected {parameters.quorum}"
    )
