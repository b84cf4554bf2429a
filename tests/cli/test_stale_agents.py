"""An agent that hangs ends, and one that is behind with the map does not answer from it."""

import os
import socket
import socketserver
import subprocess
import threading

from localcluster import LocalCluster
from support import *


def test_an_agent_whose_loop_hangs_ends_and_one_that_is_stopped_does_not(folder):
    (folder / "settings.toml").write_text("lease_ms = 2000\n")
    with LocalCluster(5, ["--config", folder / "settings.toml"]) as cluster:
        stopped, hung = (cluster.status()["local"][node]["agent_pid"] for node in (3, 4))
        cluster.drill("pause", 3)
        time.sleep(2)
        with held_by_a_debugger(hung):
            eventually(lambda: is_dead(hung))
        assert "has hung" in (cluster.directory / "node4/log").read_text()
        cluster.drill("resume", 3)
        eventually(lambda: cluster.run(3, ["true"], check=False).returncode == 0)
        assert not is_dead(stopped)


def test_a_node_that_has_not_heard_of_another_does_not_call_its_processes_dead(folder):
    (folder / "settings.toml").write_text("lease_ms = 30000\n")
    watch = "echo ready; read pid; echo asking; kill -0 $pid && test -d /proc/$pid && echo alive; kill -0 4000000 || echo none"
    with LocalCluster(4, ["--config", folder / "settings.toml"]) as cluster:
        watcher = cluster.start(3, ["sh", "-c", watch], **PIPES)
        assert read_line(watcher.stdout) == "ready"
        cluster.drill("cut", 3)
        grower = subprocess.Popen([BIN / "keyspan", "grow", "--dir", cluster.directory], stdout=subprocess.DEVNULL)
        eventually(lambda: cluster.run(4, ["true"], check=False).returncode == 0)
        newcomer = cluster.start(4, ["sh", "-c", "echo $$; read end"], **PIPES)
        os.write(watcher.stdin.fileno(), f"{read_line(newcomer.stdout)}\n".encode())
        assert read_line(watcher.stdout) == "asking"
        time.sleep(0.2)
        cluster.drill("heal")
        assert watcher.communicate(timeout=PATIENCE)[0] == "alive\nnone\n"
        grower.wait(PATIENCE)


def test_the_status_works_with_an_agent_that_predates_an_upgrade(folder):
    class OldAgent(socketserver.StreamRequestHandler):
        def handle(self):
            with socket.socket(socket.AF_UNIX) as agent:
                agent.connect(str(cluster.directory / "node0/run" / Path(self.server.server_address).name))
                agent.sendall(self.rfile.readline())
                self.wfile.write(agent.makefile("rb").readline().replace(b"saves_for_shutdown", b"unknown"))

    with LocalCluster(1) as cluster, contextlib.ExitStack() as stack:
        for name in ("admin.sock", "users.sock"):
            server = stack.enter_context(socketserver.UnixStreamServer(str(folder / name), OldAgent))
            threading.Thread(target=server.serve_forever).start()
            stack.callback(server.shutdown)
        assert "Nodes: 1 of 1 up" in keyspan("status", "--run-dir", folder).stdout
