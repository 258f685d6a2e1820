"""The Python client and the key of a cluster's first builder."""

import coreguard


def create_client(cluster):
    return coreguard.Client(coreguard.Network.load(cluster.network_path))


def load_builder_key(cluster):
    return coreguard.load_key(cluster.directory / "builder-0.key")
