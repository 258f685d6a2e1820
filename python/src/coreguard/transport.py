"""JAMNP-S connections: QUIC with mutual Ed25519 TLS, and streams of length-prefixed messages."""

import asyncio
import socket
import ssl
from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextlib import contextmanager
from datetime import datetime
from typing import Self

from aioquic.asyncio.fragmentation import prevent_fragmentation
from aioquic.asyncio.protocol import QuicConnectionProtocol
from aioquic.quic import events
from aioquic.quic.configuration import QuicConfiguration
from aioquic.quic.connection import QuicConnection
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from .codec import encode_int
from .errors import CoreguardError, InvalidDataError, RefusedError, UnavailableError
from .network import Validator
from .progress import get_progress_callbacks

SILENCE_TIMEOUT_SECS = 2.0
"""How long a handshake may take, and how long a stream may deliver nothing."""

# Inside a message, a pause may be a retransmission on a slow link or another reader's turn.
_STALL_TIMEOUT_SECS = 15.0
# A busy validator queues these requests for up to 10 s.
_QUEUED_KINDS = (138, 139)
_LOOPBACK_DATAGRAM_SIZE = 16_000
_RECEIVE_BUFFER_SIZE = 4 << 20
# Above the largest quorum, and below the usual limit of 1,024 open files.
_MAX_POOL_SIZE = 768
_NAME_ALPHABET = "abcdefghijklmnopqrstuvwxyz234567"


def get_alpn(network_id: bytes) -> str:
    """Returns the protocol identifier of a builder's connection."""
    return f"jamnp-s/1/{network_id[:4].hex()}/builder"


def get_alternative_name(public_key: bytes) -> str:
    """Returns the name that a certificate for `public_key` must carry."""
    number = int.from_bytes(public_key, "little")
    return "e" + "".join(_NAME_ALPHABET[number >> 5 * i & 31] for i in range(52))


def parse_alternative_name(name: str) -> bytes:
    """Returns the public key for which `get_alternative_name` gives `name`."""
    number = sum(_NAME_ALPHABET.index(letter) << 5 * i for i, letter in enumerate(name[1:]))
    public_key = (number % 2**256).to_bytes(32, "little")
    if get_alternative_name(public_key) != name:
        raise ValueError(f"{name!r} is not the name of a key")
    return public_key


class Stream:
    """The receiving half of a stream. It fails if over `max_buffer_size` bytes are unread."""

    def __init__(self, max_buffer_size: int, *, may_queue: bool = False) -> None:
        self._may_queue = may_queue
        self._max_buffer_size = max_buffer_size
        self._buffer = bytearray()
        self._is_finished = False
        self._error: CoreguardError | None = None
        self._changed = asyncio.Event()
        self._progress_callbacks = get_progress_callbacks()

    async def receive_message(self) -> bytes | None:
        """Returns the next message, or `None` after FIN."""
        while len(self._buffer) < (end := 4 + int.from_bytes(self._buffer[:4], "little")):
            if self._error:
                raise self._error
            if self._is_finished:
                if self._buffer:
                    raise InvalidDataError(f"FIN after {len(self._buffer)} of {end} message bytes")
                return None
            self._changed.clear()
            timeout_secs = (
                _STALL_TIMEOUT_SECS if self._buffer or self._may_queue else SILENCE_TIMEOUT_SECS
            )
            try:
                async with asyncio.timeout(timeout_secs):
                    await self._changed.wait()
            except TimeoutError:
                raise UnavailableError(f"no data for {timeout_secs} s") from None
        message = bytes(self._buffer[4:end])
        del self._buffer[:end]
        return message

    def _append_data(self, data: bytes, is_finished: bool) -> None:
        if self._error or len(self._buffer) + len(data) > self._max_buffer_size:
            self._set_error(InvalidDataError(f"reply exceeds {self._max_buffer_size} bytes"))
            return
        self._buffer += data
        for callback in self._progress_callbacks:
            callback(len(data))
        self._is_finished = is_finished
        self._changed.set()

    def _set_error(self, error: CoreguardError) -> None:
        if not self._is_finished:
            self._error = self._error or error
            self._changed.set()


class Connection(QuicConnectionProtocol):
    """A connection to one validator, which has proved that it holds its key."""

    def __init__(self, quic: QuicConnection, validator: Validator) -> None:
        super().__init__(quic)
        self._validator = validator
        self._streams: dict[int, Stream] = {}
        self._peer_certificates: list[x509.Certificate] = []
        self._handshake_ended = asyncio.Event()

    @classmethod
    async def dial(cls, network_id: bytes, validator: Validator) -> Self:
        """Connects under a random key: a package's token authorizes it, not the connection."""
        address = validator.address.ipv4_mapped or validator.address
        key = Ed25519PrivateKey.generate()
        quic = QuicConnection(
            configuration=QuicConfiguration(
                alpn_protocols=[get_alpn(network_id)],
                certificate=build_certificate(key),
                private_key=key,
                server_name=get_alternative_name(validator.ed25519),
                # There is no certificate authority. TLS still verifies the handshake signature.
                verify_mode=ssl.CERT_NONE,
                # aioquic's CPU time is per datagram, so on loopback their size sets the rate.
                max_datagram_size=_LOOPBACK_DATAGRAM_SIZE if address.is_loopback else None,
            )
        )
        try:
            transport, connection = await asyncio.get_running_loop().create_datagram_endpoint(
                lambda: cls(quic, validator),
                family=socket.AF_INET if address.version == 4 else socket.AF_INET6,
            )
        except OSError as error:
            raise UnavailableError(f"cannot open a socket for {validator}: {error}") from error
        try:
            udp_socket = transport.get_extra_info("socket")
            udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _RECEIVE_BUFFER_SIZE)
            if prevent_fragmentation(transport):
                quic.enable_path_mtu_discovery()
            ipv6_suffix = () if address.version == 4 else (0, 0)
            connection.connect((str(address), validator.port, *ipv6_suffix))
            await connection._authenticate_peer()
        except BaseException:
            connection.disconnect()
            raise
        return connection

    def disconnect(self) -> None:
        """Closes the connection and its socket without waiting for the draining period."""
        if self._transport is not None and not self._transport.is_closing():
            self.close()
            self._transport.close()

    @contextmanager
    def open_stream(
        self, kind: int, messages: Sequence[bytes], max_buffer_size: int
    ) -> Iterator[Stream]:
        """Sends `kind`, `messages` and FIN. Leaving the block cancels whatever is unfinished."""
        quic = self.quic_connection
        if quic.is_closing():
            raise UnavailableError(f"connection to {self._validator} is closed")
        stream_id = quic.get_next_available_stream_id()
        stream = self._streams[stream_id] = Stream(max_buffer_size, may_queue=kind in _QUEUED_KINDS)
        quic.send_stream_data(stream_id, bytes([kind]))
        for message in messages:
            quic.send_stream_data(stream_id, encode_int(len(message), 4))
            quic.send_stream_data(stream_id, message)
        quic.send_stream_data(stream_id, b"", end_stream=True)
        self.transmit()
        try:
            yield stream
        finally:
            del self._streams[stream_id]
            if not stream._is_finished and not quic.is_closing():
                quic.reset_stream(stream_id, 0)
                quic.stop_stream(stream_id, 0)
                self.transmit()

    async def send_request(
        self, kind: int, messages: Sequence[bytes], reply_count: int, max_reply_size: int
    ) -> list[bytes]:
        """Returns exactly `reply_count` messages of at most `max_reply_size` bytes in total."""
        replies: list[bytes] = []
        remaining_size = max_reply_size
        with self.open_stream(kind, messages, max_reply_size + 4 * reply_count) as stream:
            while (reply := await stream.receive_message()) is not None:
                replies.append(reply)
                remaining_size -= len(reply)
                if len(replies) > reply_count or remaining_size < 0:
                    raise InvalidDataError(
                        f"CE {kind} reply exceeds {reply_count} messages or {max_reply_size} bytes"
                    )
        if len(replies) < reply_count:
            raise InvalidDataError(f"CE {kind} sent {len(replies)} of {reply_count} messages")
        return replies

    def quic_event_received(self, event: events.QuicEvent) -> None:
        match event:
            case events.StreamDataReceived() if event.stream_id in self._streams:
                self._streams[event.stream_id]._append_data(event.data, event.end_stream)
            case events.StreamReset() if event.stream_id in self._streams:
                retry_ms, reason = divmod(event.error_code, 256)
                self._streams[event.stream_id]._set_error(RefusedError(reason, retry_ms))
            case events.HandshakeCompleted():
                self._peer_certificates = event.peer_certificates
                self._handshake_ended.set()
            case events.ConnectionTerminated():
                self._handshake_ended.set()
                for stream in self._streams.values():
                    stream._set_error(UnavailableError(f"connection closed: {event}"))

    async def _authenticate_peer(self) -> None:
        try:
            async with asyncio.timeout(SILENCE_TIMEOUT_SECS):
                await self._handshake_ended.wait()
        except TimeoutError:
            raise UnavailableError(f"no handshake within {SILENCE_TIMEOUT_SECS} s") from None
        if not self._peer_certificates:
            raise UnavailableError(f"{self._validator} refused the handshake")
        certificate, expected_key = self._peer_certificates[0], self._validator.ed25519
        if certificate.public_key() != Ed25519PublicKey.from_public_bytes(expected_key):
            raise InvalidDataError(f"{self._validator} does not hold key 0x{expected_key.hex()}")
        try:
            names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName)
        except (ValueError, x509.DuplicateExtension, x509.ExtensionNotFound) as error:
            raise InvalidDataError(f"certificate of {self._validator}: {error}") from error
        if names.value != _build_names(expected_key):
            raise InvalidDataError(f"certificate of {self._validator} has names {names.value}")


class ConnectionPool:
    """One connection per validator, dialed on first use."""

    def __init__(self, dial: Callable[[Validator], Awaitable[Connection]]) -> None:
        self._dial = dial
        self._connections: dict[Validator, Connection] = {}
        self._locks: dict[Validator, asyncio.Lock] = {}

    def find_open(self, validator: Validator) -> Connection | None:
        connection = self._connections.get(validator)
        return None if connection is None or connection.quic_connection.is_closing() else connection

    async def get_connection(self, validator: Validator) -> Connection:
        async with self._locks.setdefault(validator, asyncio.Lock()):
            connection = self._connections.get(validator)
            if connection is None or connection.quic_connection.is_closing():
                if connection is not None:
                    connection.disconnect()
                connection = await self._dial(validator)
                self._evict_connections()
            # `_connections` is ordered by last use.
            self._connections.pop(validator, None)
            self._connections[validator] = connection
            return connection

    def close_if_idle(self, validator: Validator) -> None:
        if (connection := self._connections.get(validator)) and not connection._streams:
            self._connections.pop(validator).disconnect()

    def _evict_connections(self) -> None:
        for validator in list(self._connections):
            if len(self._connections) < _MAX_POOL_SIZE:
                break
            self.close_if_idle(validator)

    def close(self) -> None:
        for connection in self._connections.values():
            connection.disconnect()


def _build_names(public_key: bytes) -> x509.SubjectAlternativeName:
    return x509.SubjectAlternativeName([x509.DNSName(get_alternative_name(public_key))])


def build_certificate(key: Ed25519PrivateKey) -> x509.Certificate:
    """Returns the self-signed certificate that JAMNP-S requires of `key`."""
    name = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, "coreguard")])
    builder = x509.CertificateBuilder(
        name, name, key.public_key(), 1, datetime(2000, 1, 1), datetime(9999, 1, 1)
    )
    names = _build_names(key.public_key().public_bytes_raw())
    return builder.add_extension(names, critical=False).sign(key, None)
