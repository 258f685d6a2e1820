"""A cluster with the default link rates, and a limited uplink for its clients."""

from . import BASE_PORT, run_checked

HOST_ADDRESS = "10.0.0.1"


def start_on_host_address(cluster, **options):
    """Starts `cluster` on an address that is not loopback, so that the default link rates apply."""
    run_checked("ip", "address", "add", f"{HOST_ADDRESS}/32", "dev", "lo")
    run_checked("ip", "link", "set", "lo", "mtu", 1500)

    def prepare_nodes(nodes):
        for node in nodes:
            node.address = f"{HOST_ADDRESS}:{node.port}"
            node.write_config()

    cluster.start(prepare_nodes=prepare_nodes, **options)


def limit_uplink(rate_kbit):
    """Limits the UDP traffic from clients, whose ports start at 32,768, to validators."""
    ports = f"match ip sport 32768 0x8000 match ip dport {BASE_PORT & 0xFF00} 0xff00"
    match = f"match ip protocol 17 0xff {ports}"
    commands = [f"qdisc replace dev lo parent 1:2 tbf rate {rate_kbit}kbit burst 16k latency 100ms"]
    if "htb" not in run_checked("tc", "qdisc", "show", "dev", "lo", capture_output=True).stdout:
        commands[:0] = [
            "qdisc add dev lo root handle 1: htb default 0",
            "class add dev lo parent 1: classid 1:2 htb rate 10gbit quantum 1500",
            f"filter add dev lo parent 1: protocol ip u32 {match} flowid 1:2",
        ]
    for command in commands:
        run_checked("tc", *command.split())
