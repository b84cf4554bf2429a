"""The store that a rewrite would use: Redis or Valkey primaries, each with one replica."""

import socket
from contextlib import ExitStack
from pathlib import Path

from localcluster import CommandFailed, Machines, eventually

LOOPBACK = "127.0.0.1"
READY = "Ready to accept connections"
SETTINGS = ["--bind", LOOPBACK, "--save", "", "--appendonly", "no", "--repl-diskless-sync-delay", "0"]


def start_peer(machines: Machines, server: str, shards: int, folder: Path) -> list[int]:
    """Starts servers that end with `machines`, and returns the primaries' ports."""
    ports = _free_ports(2 * shards)
    primaries, replicas = ports[:shards], ports[shards:]

    def start(port: int, *role: str) -> None:
        command = [server, "--port", str(port), "--dbfilename", f"{port}.rdb", *SETTINGS, *role]
        log = folder / f"{port}.log"
        with log.open("w") as output:
            started = machines.start(0, command, cwd=folder, stdout=output)
        eventually(lambda: started.poll() is not None or READY in log.read_text(), what="the peer")
        if started.poll() is not None:
            raise CommandFailed("the peer did not start: install redis-server, or name a server with --peer")

    for primary, replica in zip(primaries, replicas):
        start(primary)
        start(replica, "--replicaof", LOOPBACK, str(primary))
    return primaries


def _free_ports(count: int) -> list[int]:
    with ExitStack() as held:
        sockets = [held.enter_context(socket.create_server((LOOPBACK, 0))) for _ in range(count)]
        ports = [listener.getsockname()[1] for listener in sockets]
    return ports
