"""A QUIC client that sends hand-built 1-RTT frames."""

import itertools
import select
import socket
import ssl
import threading
import time
from collections import defaultdict, deque
from contextlib import contextmanager

from aioquic import tls
from aioquic.buffer import Buffer, encode_uint_var
from aioquic.quic.configuration import QuicConfiguration
from aioquic.quic.connection import QuicConnection
from aioquic.quic.crypto import CryptoError
from coreguard_7ca1b54f.transport import build_certificate, get_alternative_name
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from . import SetupError


def encode_frame(*fields):
    return b"".join(map(encode_uint_var, fields))


def encode_stream_frame(stream_id, offset, data, is_final=False):
    return encode_frame(0x0E | is_final, stream_id, offset, len(data)) + data


def encode_stop_sending_frame(stream_id):
    return encode_frame(0x05, stream_id, 0)


def encode_request(kind, *messages):
    return bytes([kind]) + b"".join(len(each).to_bytes(4, "little") + each for each in messages)


class RawConnection:
    """aioquic makes the handshake. Later packets are built here, and never retransmitted."""

    def __init__(self, network, index, key=None, alpn_suffix="/builder", address=None, **settings):
        validator = network.records[0].roster.validators[index]
        key = key or Ed25519PrivateKey.generate()
        configuration = QuicConfiguration(
            alpn_protocols=[f"jamnp-s/1/{network.id[:4].hex()}{alpn_suffix}"],
            certificate=build_certificate(key),
            private_key=key,
            server_name=get_alternative_name(validator.ed25519),
            verify_mode=ssl.CERT_NONE,
            **settings,
        )
        self.quic = quic = QuicConnection(configuration=configuration)
        self.address = address or ("127.0.0.1", validator.port)
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        self.socket.bind(("127.0.0.1", 0))
        quic.connect(self.address, time.monotonic())
        deadline = time.monotonic() + 10
        while True:
            for data, _ in quic.datagrams_to_send(time.monotonic()):
                self.socket.sendto(data, self.address)
            if quic._handshake_confirmed:
                break
            if time.monotonic() > deadline or quic.is_closing():
                self.socket.close()
                raise SetupError(f"no handshake with validator {index}")
            if self.wait_for_datagram(0.02):
                quic.receive_datagram(self.socket.recv(65_535), self.address, time.monotonic())
            elif (quic.get_timer() or deadline) <= time.monotonic():
                quic.handle_timer(time.monotonic())
        self.crypto = quic._cryptos[tls.Epoch.ONE_RTT]
        space = quic._spaces[tls.Epoch.ONE_RTT]
        self.next_number = 32
        self.expected_number = space.expected_packet_number
        self.largest_acked_number = -1
        self.received_numbers = deque(maxlen=256)
        self.max_streams = quic._remote_max_streams_bidi
        self.max_data = quic._remote_max_data
        self.stream_count = 0
        self.replies = defaultdict(bytearray)
        self.finished_streams = set()
        self.reset_codes = {}
        self.close_reason = None

    def wait_for_datagram(self, timeout_secs):
        poller = select.poll()
        poller.register(self.socket, select.POLLIN)
        return bool(poller.poll(timeout_secs * 1000))

    def open_stream(self):
        """Returns the next stream ID, or None without credit from the validator."""
        if self.stream_count >= self.max_streams:
            return None
        self.stream_count += 1
        return 4 * (self.stream_count - 1)

    def send_packet(self, frames):
        number, self.next_number = self.next_number, self.next_number + 1
        first_byte = 0x43 | self.crypto.key_phase << 2
        header = bytes([first_byte]) + self.quic._peer_cid.cid + number.to_bytes(4, "big")
        self.socket.sendto(self.crypto.encrypt_packet(header, frames, number), self.address)

    def receive_packets(self, timeout_secs=0, should_acknowledge=True):
        """Processes the packets that have arrived, after waiting `timeout_secs` for the first."""
        needs_acknowledgement = False
        for _ in range(256):
            if not self.wait_for_datagram(timeout_secs):
                break
            data, timeout_secs = self.socket.recv(65_535), 0
            if data[0] >> 6 != 1:
                continue
            try:
                _, payload, number, *_ = self.crypto.decrypt_packet(
                    data, 1 + len(self.quic.host_cid), self.expected_number
                )
            except CryptoError:
                continue
            self.expected_number = max(self.expected_number, number + 1)
            self.received_numbers.append(number)
            needs_acknowledgement |= self.parse_frames(Buffer(data=payload))
        if needs_acknowledgement and should_acknowledge:
            self.send_acknowledgement()

    def send_acknowledgement(self):
        ranges = []
        for number in sorted(set(self.received_numbers), reverse=True):
            if ranges and ranges[-1][1] == number + 1:
                ranges[-1][1] = number
            else:
                ranges.append([number, number])
        fields = [ranges[0][0], 0, len(ranges) - 1, ranges[0][0] - ranges[0][1]]
        for (_, previous_low), (high, low) in itertools.pairwise(ranges):
            fields += [previous_low - high - 2, high - low]
        self.send_packet(encode_frame(0x02, *fields))

    def wait_for_acknowledgement(self, timeout_secs=5):
        """Returns whether the validator has acknowledged a new ping."""
        number, deadline = self.next_number, time.monotonic() + timeout_secs
        while self.largest_acked_number < number and not self.close_reason:
            if time.monotonic() > deadline:
                return False
            # quinn acknowledges two packets without delay.
            self.send_packet(b"\x01")
            self.send_packet(b"\x01")
            self.receive_packets(0.2)
        return not self.close_reason

    def parse_frames(self, buffer):
        """Returns whether a frame needs an acknowledgement."""
        read, needs_acknowledgement = buffer.pull_uint_var, False
        field_counts = {0x05: 2, 0x11: 2, 0x13: 1, 0x14: 1, 0x15: 2, 0x16: 1, 0x17: 1, 0x19: 1}
        while not buffer.eof():
            kind = read()
            needs_acknowledgement |= kind not in (0x00, 0x02, 0x03, 0x1C, 0x1D)
            if kind in (0x02, 0x03):
                largest_number, _, range_count, _ = read(), read(), read(), read()
                self.largest_acked_number = max(self.largest_acked_number, largest_number)
                for _ in range(2 * range_count + 3 * (kind & 1)):
                    read()
            elif kind == 0x04:
                stream_id, code, _ = read(), read(), read()
                self.reset_codes[stream_id] = code
            elif 0x08 <= kind <= 0x0F:
                stream_id, offset = read(), read() if kind & 4 else 0
                data = buffer.pull_bytes(read() if kind & 2 else buffer.capacity - buffer.tell())
                reply = self.replies[stream_id]
                reply.extend(bytes(max(0, offset - len(reply))))
                reply[offset : offset + len(data)] = data
                if kind & 1:
                    self.finished_streams.add(stream_id)
            elif kind == 0x07:
                buffer.pull_bytes(read())
            elif kind == 0x10:
                self.max_data = max(self.max_data, read())
            elif kind == 0x12:
                self.max_streams = max(self.max_streams, read())
            elif kind == 0x18:
                read(), read(), buffer.pull_bytes(buffer.pull_uint8() + 16)
            elif kind == 0x1A:
                self.send_packet(b"\x1b" + buffer.pull_bytes(8))
            elif kind == 0x1B:
                buffer.pull_bytes(8)
            elif kind in (0x1C, 0x1D):
                code, _ = read(), kind == 0x1C and read()
                self.close_reason = f"{code}: {buffer.pull_bytes(read()).decode()}"
            elif kind in (0x30, 0x31):
                buffer.pull_bytes(read() if kind & 1 else buffer.capacity - buffer.tell())
            else:
                for _ in range(field_counts.get(kind, 0)):
                    read()
        return needs_acknowledgement

    def close(self):
        self.send_packet(encode_frame(0x1D, 0, 0))
        self.socket.close()


class SlowReader(RawConnection):
    """Requests one segment shard `index_count` times over CE 140, and reads it at 64 kbit/s."""

    BYTES_PER_SEC = 8_000

    def __init__(self, network, index, erasure_root, index_count, key=None, request_count=1):
        super().__init__(network, index, key, max_stream_data=self.BYTES_PER_SEC, max_data=1 << 30)
        # On core 0, validator `index` holds shard `index`.
        part = erasure_root + index.to_bytes(2, "little")
        part += bytes([0x80 | index_count >> 8, index_count & 0xFF]) + bytes(2 * index_count)
        request = encode_request(140, part)
        for _ in range(request_count):
            self.send_packet(encode_stream_frame(self.open_stream(), 0, request, True))
        self.start_time = time.monotonic()

    def grant_credit(self):
        limit = int((time.monotonic() - self.start_time + 1) * self.BYTES_PER_SEC)
        self.send_packet(encode_frame(0x11, 0, limit))


@contextmanager
def run_slow_readers(readers):
    """Keeps `readers` reading, in another thread."""
    is_stopped = threading.Event()

    def read_replies():
        for step in range(6_000):
            for reader in readers:
                if step % 20 == 0:
                    reader.grant_credit()
                reader.receive_packets()
            if is_stopped.wait(0.05):
                return

    thread = threading.Thread(target=read_replies)
    thread.start()
    try:
        yield
    finally:
        is_stopped.set()
        thread.join()
        ended_count = sum(bool(reader.reset_codes or reader.close_reason) for reader in readers)
        print(f"the validators ended {ended_count} of {len(readers)} slow reads")
