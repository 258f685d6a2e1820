"""A DNS server for the mount and network namespaces of a test."""

import ipaddress
import socket
import struct
import threading

from . import run_checked


class NameServer:
    """Answers A and AAAA queries on port 53 of the loopback address `ip`, unless `is_silent`."""

    def __init__(self, ip, addresses_by_name):
        self.addresses_by_name, self.is_silent = addresses_by_name, False
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.bind((ip, 53))
        threading.Thread(target=self.serve_queries, daemon=True).start()

    def serve_queries(self):
        while True:
            query, sender = self.socket.recvfrom(512)
            if not self.is_silent:
                self.socket.sendto(self.build_reply(query), sender)

    def build_reply(self, query):
        labels, offset = [], 12
        while length := query[offset]:
            labels.append(query[offset + 1 : offset + 1 + length].decode())
            offset += 1 + length
        record_type = int.from_bytes(query[offset + 1 : offset + 3], "big")
        known = self.addresses_by_name.get(".".join(labels))
        addresses = [ipaddress.ip_address(address).packed for address in known or []]
        records = [
            struct.pack("!HHHIH", 0xC00C, record_type, 1, 60, len(address)) + address
            for address in addresses
            if len(address) == {1: 4, 28: 16}.get(record_type)
        ]
        header = struct.pack("!5H", 0x8180 if known else 0x8183, 1, len(records), 0, 0)
        return query[:2] + header + query[12 : offset + 5] + b"".join(records)


def set_name_servers(cluster, *ips):
    """Replaces /etc/resolv.conf in this mount namespace. All options keep their defaults."""
    path = cluster.directory / "resolv.conf"
    path.write_text("".join(f"nameserver {ip}\n" for ip in ips))
    run_checked("mount", "--bind", path, "/etc/resolv.conf")


def assign_names(cluster, name_server, ips, nodes):
    """Gives each of `nodes` a DNS name, which `name_server` resolves to `ips`."""
    set_name_servers(cluster, name_server.socket.getsockname()[0])
    for node in nodes:
        name = f"validator-{node.number}.test"
        name_server.addresses_by_name[name], node.address = ips, f"{name}:{node.port}"
        node.write_config(listen_address="")
