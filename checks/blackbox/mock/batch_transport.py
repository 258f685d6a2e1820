"""Connections that also carry batch streams. They repeat nothing, because loopback loses little."""

import asyncio
import itertools
import socket
import struct
from collections.abc import Sequence
from typing import Any

from aioquic import tls
from aioquic.asyncio.server import QuicServer
from aioquic.quic.connection import NetworkAddress, QuicConnection

from . import batch
from .batch import DataFrame, Direction, Reassembly
from .transport import Acceptor, Connection, Stream, StreamError, encode_messages

CONTENT_LEN = 1_100
# The default drops most of a shard's datagrams, and the validator then sends very slowly.
RECEIVE_BUFFER_LEN = 16 << 20


def enlarge_receive_buffer(transport: asyncio.BaseTransport) -> None:
    udp_socket = transport.get_extra_info("socket")
    udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_LEN)


class BatchStream(Stream):
    def __init__(self, connection: "BatchConnection", stream_id: int) -> None:
        super().__init__(connection, stream_id)
        self.batch_connection, self.reassembly = connection, Reassembly()
        self.block_indices = itertools.count()
        self.is_closed = False

    def write_messages(
        self, messages: Sequence[bytes], is_last: bool = True, prefix: bytes = b""
    ) -> None:
        if not self.is_writable:
            raise StreamError
        block, index = prefix + encode_messages(messages), next(self.block_indices)
        frames = batch.split_block(self.stream_id, index % 256, block, CONTENT_LEN, is_last)
        self.batch_connection.send_frames(frames)
        self.is_writable = not is_last

    def receive_frame(self, frame: bytes) -> None:
        if self.is_closed:
            return
        if frame[0] == batch.STOP:
            self.is_writable = False
        elif frame[0] == batch.RESET:
            self.reader.set_exception(StreamError(frame[-1]))
        elif not self.reassembly.is_finished:
            if data := self.reassembly.add_frame(batch.decode_data_frame(frame)):
                self.reader.feed_data(data)
            if self.reassembly.is_finished:
                self.reader.feed_eof()

    def close(self, reason: int = 0) -> None:
        kinds = [batch.RESET] * self.is_writable + [batch.STOP] * (not self.reassembly.is_finished)
        if kinds and not self.is_closed:
            self.batch_connection.send_batch([batch.encode_aborts(self.stream_id, reason, kinds)])
        self.is_closed, self.reassembly.frames = True, {}


class BatchConnection(Connection):
    # By the session ID of the peer's datagrams.
    sessions: dict[bytes, "BatchConnection"] = {}  # noqa: RUF012

    def __init__(self, quic: QuicConnection, accept_stream: Acceptor, **_: Any) -> None:
        super().__init__(quic, accept_stream)
        is_client = quic.configuration.is_client
        self.batch_streams: dict[int, BatchStream] = {}
        self.stream_ids, self.batch_numbers = itertools.count(3 - is_client, 4), itertools.count()
        self.received_masks: dict[int, int] = {}
        self.has_updated_keys = False
        self.peer_address: NetworkAddress = None
        update_traffic_key = quic._update_traffic_key

        # aioquic has no TLS exporter. Its first 1-RTT key follows the server's Finished.
        def export_keys(direction: tls.Direction, epoch: tls.Epoch, *arguments: Any) -> None:
            is_server_key = (direction == tls.Direction.DECRYPT) == is_client
            if epoch == tls.Epoch.ONE_RTT and is_server_key and quic.tls.key_schedule:
                self.sending = Direction(quic.tls.key_schedule, is_client)
                self.receiving = Direction(quic.tls.key_schedule, not is_client)
                self.sessions[self.receiving.session_id] = self
            update_traffic_key(direction, epoch, *arguments)

        quic._update_traffic_key = export_keys  # type: ignore[assignment]

    def datagram_received(self, data: bytes | str, address: NetworkAddress) -> None:
        self.peer_address = address
        if not route_datagram(data):
            super().datagram_received(data, address)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        enlarge_receive_buffer(transport)
        super().connection_made(transport)

    def is_closed_locally(self) -> bool:
        return not self._transport or self._transport.is_closing()

    def send_datagram(self, number: int, index: int, count: int, frames: bytes) -> None:
        if self._transport and not self._transport.is_closing():
            datagram = self.sending.seal_datagram(number, index, count, frames)
            self._transport.sendto(datagram, self.peer_address)

    def send_batch(self, payloads: Sequence[bytes]) -> None:
        number = next(self.batch_numbers)
        for index, payload in enumerate(payloads):
            self.send_datagram(number, index, len(payloads), payload)

    def send_frames(self, frames: Sequence[DataFrame]) -> None:
        for start in range(0, len(frames), batch.MAX_BATCH_COUNT):
            self.send_batch([frame.encode() for frame in frames[start:][: batch.MAX_BATCH_COUNT]])

    def send_acknowledgement(self, number: int) -> None:
        frame = batch.encode_acknowledgement(number, self.received_masks.get(number, 0))
        self.send_datagram(next(self.batch_numbers), 0, 0, frame)

    def add_batch_stream(self, stream_id: int | None = None) -> BatchStream:
        stream_id = next(self.stream_ids) if stream_id is None else stream_id
        self.batch_streams[stream_id] = BatchStream(self, stream_id)
        return self.batch_streams[stream_id]

    def receive_batch_datagram(self, datagram: bytes) -> None:
        if (frames := self.receiving.open_datagram(datagram)) is None:
            raise ValueError(f"datagram {datagram[:12].hex()} does not open as documented")
        number, index, count = struct.unpack(">IBB", datagram[6:12])
        if count:
            self.received_masks[number] = self.received_masks.get(number, 0) | 1 << index
            if index == count - 1:
                self.send_acknowledgement(number)
        for frame in batch.split_frames(frames):
            subject = int.from_bytes(frame[1:5])
            if frame[0] == batch.QUERY:
                self.send_acknowledgement(subject)
            elif frame[0] != batch.ACKNOWLEDGEMENT:
                is_peers = subject % 4 == 2 + self.quic_connection.configuration.is_client
                if is_peers and subject not in self.batch_streams:
                    self.accept_stream(self.add_batch_stream(subject))
                if stream := self.batch_streams.get(subject):
                    stream.receive_frame(frame)


def route_datagram(data: bytes | str) -> bool:
    """Returns whether it belongs to a batch session."""
    if isinstance(data, bytes) and (connection := BatchConnection.sessions.get(data[:6])):
        connection.receive_batch_datagram(data)
        return True
    return False


class BatchServer(QuicServer):
    def datagram_received(self, data: bytes | str, address: NetworkAddress) -> None:
        if not route_datagram(data):
            super().datagram_received(data, address)
