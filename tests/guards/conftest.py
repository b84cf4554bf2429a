import ast
import re
import select
import subprocess
from pathlib import Path

import pytest
from localcluster import LocalCluster

HERE = Path(__file__).resolve().parent
PATIENCE = 120


class User:
    """A process of an ordinary user. Calling it evaluates an expression there, with the names of rogue.py."""

    def __init__(self, cluster, uid, node=0):
        program = ["/usr/bin/python3", "-B", HERE / "rogue.py", uid]
        self.process = cluster.start(node, program, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self("os.getuid()") == uid

    def begin(self, expression):
        print(expression, file=self.process.stdin, flush=True)

    def __call__(self, expression):
        self.begin(expression)
        assert select.select([self.process.stdout], [], [], PATIENCE)[0], f"no answer to {expression}"
        line = self.process.stdout.readline()
        assert line, f"the process ended with status {self.process.wait()}"
        return ast.literal_eval(line)


class Site(LocalCluster):
    """Three nodes. Node 0 has a rogue, and a bystander who must come to no harm."""

    def _up(self):
        super()._up()
        self.address = re.search(r"listens on (\S+)", self.log())[1]
        self.bystander = User(self, 61001)
        assert self.bystander("work()")
        self.rogue = User(self, 61002)

    def user(self, uid, node=0):
        return User(self, uid, node)

    def pid(self, record):
        return int((self.directory / record).read_text().split()[0])

    def log(self):
        return (self.directory / "node0" / "log").read_text()

    def on_network(self, script):
        """The command that runs a Python script in the cluster's network, with node 0's address as argument."""
        return ["nsenter", f"--net=/proc/{self.pid('network.pid')}/ns/net", "/usr/bin/python3", "-c", script, self.address]

    def knock(self):
        """Leaves a connection for node 0 to accept."""
        script = "import socket, sys; socket.create_connection(sys.argv[1].split(':'))"
        subprocess.run(self.on_network(script), check=True)

    def assert_unharmed(self):
        assert self.bystander("work()")
        assert self.user(61003)("work()")
        assert "expelled" not in self.log()


@pytest.fixture
def site(tmp_path):
    config = tmp_path / "config.toml"
    config.write_text("pids_per_node = 30000\n")
    with Site(3, ["--config", config]) as made:
        yield made
