"""JAMNP-S streams over aioquic, in both directions. No peer is authenticated."""

import asyncio
import socket
import ssl
from collections.abc import Callable, Sequence
from contextlib import suppress
from datetime import datetime
from typing import Any

from aioquic.asyncio.protocol import QuicConnectionProtocol
from aioquic.asyncio.server import QuicServer
from aioquic.quic import events
from aioquic.quic.configuration import QuicConfiguration
from aioquic.quic.connection import QuicConnection
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from ..wire import encode_int

HANDSHAKE_TIMEOUT_SECS = 1.5
STREAM_TIMEOUT_SECS = 10
WINDOW_BYTES = 1 << 24
# aioquic's CPU time is per datagram.
DATAGRAM_BYTES = 16_000


class StreamError(Exception):
    """The peer has reset the stream with `reason`, or is unreachable if that is 0."""

    def __init__(self, reason: int = 0) -> None:
        super().__init__(f"stream ended with reason {reason}")
        self.reason = reason


def encode_messages(messages: Sequence[bytes]) -> bytes:
    return b"".join(encode_int(len(message), 4) + message for message in messages)


class Stream:
    def __init__(self, connection: "Connection", stream_id: int) -> None:
        self.connection, self.stream_id = connection, stream_id
        self.reader = asyncio.StreamReader()
        self.is_writable = True

    async def read_bytes(self, byte_count: int) -> bytes:
        async with asyncio.timeout(STREAM_TIMEOUT_SECS):
            return await self.reader.readexactly(byte_count)

    async def read_message(self) -> bytes:
        """Raises EOFError after FIN."""
        return await self.read_bytes(int.from_bytes(await self.read_bytes(4), "little"))

    async def read_messages(self) -> list[bytes]:
        messages: list[bytes] = []
        with suppress(EOFError):
            while True:
                messages.append(await self.read_message())
        return messages

    def write_messages(
        self, messages: Sequence[bytes], is_last: bool = True, prefix: bytes = b""
    ) -> None:
        """Raises StreamError if the peer no longer reads the stream."""
        if not self.is_writable:
            raise StreamError
        data = prefix + encode_messages(messages)
        self.connection.quic_connection.send_stream_data(self.stream_id, data, is_last)
        self.is_writable = not is_last
        self.connection.transmit()

    def close(self, reason: int = 0) -> None:
        """Resets each direction that has not ended."""
        quic = self.connection.quic_connection
        if self.connection.streams.pop(self.stream_id, None) and not quic.is_closing():
            with suppress(ValueError):
                if self.is_writable:
                    quic.reset_stream(self.stream_id, reason)
                    quic.stop_stream(self.stream_id, reason)
            self.connection.transmit()


Acceptor = Callable[[Stream], None]


class Connection(QuicConnectionProtocol):
    def __init__(self, quic: QuicConnection, accept_stream: Acceptor, **_: Any) -> None:
        super().__init__(quic)
        self.accept_stream = accept_stream
        self.streams: dict[int, Stream] = {}
        self.next_peer_stream_id = int(quic.configuration.is_client)
        self.is_from_client, self.connected_event = False, asyncio.Event()

    def quic_event_received(self, event: events.QuicEvent) -> None:
        if isinstance(event, events.ProtocolNegotiated):
            self.is_from_client = (event.alpn_protocol or "").endswith("/builder")
        elif isinstance(event, events.HandshakeCompleted):
            self.connected_event.set()
        elif isinstance(event, events.ConnectionTerminated):
            for item in self.streams.values():
                item.is_writable = False
                item.reader.set_exception(StreamError())
        stream_id = getattr(event, "stream_id", -1)
        while (
            stream_id >= self.next_peer_stream_id and stream_id % 4 == self.next_peer_stream_id % 4
        ):
            self.accept_stream(self.add_stream(self.next_peer_stream_id))
            self.next_peer_stream_id += 4
        if not (stream := self.streams.get(stream_id)):
            return
        if isinstance(event, events.StreamDataReceived):
            if event.data:
                stream.reader.feed_data(event.data)
            if event.end_stream:
                stream.reader.feed_eof()
        elif isinstance(event, events.StreamReset):
            stream.reader.set_exception(StreamError(event.error_code % 256))
        elif isinstance(event, events.StopSendingReceived):
            stream.is_writable = False

    def add_stream(self, stream_id: int) -> Stream:
        self.streams[stream_id] = Stream(self, stream_id)
        return self.streams[stream_id]

    def open_stream(self, kind: int, messages: Sequence[bytes]) -> Stream:
        stream = self.add_stream(self.quic_connection.get_next_available_stream_id())
        stream.write_messages(messages, prefix=bytes([kind]))
        return stream

    def close_socket(self) -> None:
        if self._transport and not self._transport.is_closing():
            self.close()
            self._transport.close()


def configure_quic(key: Ed25519PrivateKey, alpns: list[str], is_client: bool) -> QuicConfiguration:
    number = int.from_bytes(key.public_key().public_bytes_raw(), "little")
    digits = "".join("abcdefghijklmnopqrstuvwxyz234567"[number >> 5 * i & 31] for i in range(52))
    name = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, "mock")])
    validity = datetime(2000, 1, 1), datetime(9999, 1, 1)
    builder = x509.CertificateBuilder(name, name, key.public_key(), 1, *validity)
    builder = builder.add_extension(
        x509.SubjectAlternativeName([x509.DNSName("e" + digits)]), False
    )
    return QuicConfiguration(
        alpn_protocols=alpns,
        certificate=builder.sign(key, None),
        private_key=key,
        is_client=is_client,
        verify_mode=ssl.CERT_NONE,
        idle_timeout=10,
        max_data=WINDOW_BYTES,
        max_stream_data=WINDOW_BYTES,
        max_datagram_size=DATAGRAM_BYTES,
    )


def parse_address(address: str) -> tuple[str, int]:
    host, port = address.split(":")
    if not host.startswith("127."):
        raise ValueError(f"address {address} is not on loopback")
    return host, int(port)


class Endpoint:
    """One key's connections. It dials with `alpn`, and accepts validators and clients."""

    def __init__(
        self,
        key: Ed25519PrivateKey,
        alpn: str,
        accept_stream: Acceptor,
        connection_type: type[Connection] = Connection,
        server_type: type[QuicServer] = QuicServer,
    ) -> None:
        self.connection_type, self.server_type = connection_type, server_type
        self.key, self.alpn, self.accept_stream = key, alpn, accept_stream
        self.connections: dict[str, asyncio.Task[Connection | None]] = {}

    def clone(self) -> "Endpoint":
        """Returns an endpoint with the same key and no connections."""
        return Endpoint(
            self.key, self.alpn, self.accept_stream, self.connection_type, self.server_type
        )

    async def listen(self, address: str) -> None:
        alpns = [self.alpn, self.alpn.removesuffix("/batch") + "/builder"]
        server = self.server_type(
            configuration=configure_quic(self.key, alpns, False),
            create_protocol=lambda quic, **_: self.connection_type(quic, self.accept_stream),
        )
        await asyncio.get_running_loop().create_datagram_endpoint(
            lambda: server, parse_address(address)
        )

    async def dial_address(self, address: str) -> Connection | None:
        quic = QuicConnection(configuration=configure_quic(self.key, [self.alpn], True))
        host, port = parse_address(address)
        _, connection = await asyncio.get_running_loop().create_datagram_endpoint(
            lambda: self.connection_type(quic, self.accept_stream), (host, 0), family=socket.AF_INET
        )
        connection.connect((host, port))
        try:
            await asyncio.wait_for(connection.connected_event.wait(), HANDSHAKE_TIMEOUT_SECS)
        except TimeoutError:
            connection.close_socket()
            return None
        return connection

    async def connect_address(self, address: str) -> Connection:
        task = self.connections.get(address)
        if task and task.done():
            if (previous := task.result()) and previous.quic_connection.is_closing():
                previous.close_socket()
            task = None if not previous or previous.quic_connection.is_closing() else task
        self.connections[address] = task = task or asyncio.create_task(self.dial_address(address))
        if not (connection := await asyncio.shield(task)):
            raise StreamError
        return connection

    async def open_stream(self, address: str, kind: int, messages: Sequence[bytes]) -> Stream:
        return (await self.connect_address(address)).open_stream(kind, messages)

    async def send_messages(self, address: str, kind: int, messages: Sequence[bytes]) -> None:
        """Returns once the peer has ended or refused the stream."""
        stream = await self.open_stream(address, kind, messages)
        try:
            await stream.read_messages()
        except StreamError as error:
            if not error.reason:
                raise
        finally:
            stream.close()

    async def send_request(
        self, address: str, kind: int, messages: Sequence[bytes], timeout_secs: float = 2
    ) -> list[bytes]:
        stream = await self.open_stream(address, kind, messages)
        try:
            return await asyncio.wait_for(stream.read_messages(), timeout_secs)
        except TimeoutError:
            # The validator may have been killed, so the next request dials again.
            stream.connection.close_socket()
            raise StreamError from None
        finally:
            stream.close()
