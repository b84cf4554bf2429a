"""An agent whose log takes no more goes on."""

from support import *
from test_leaving import agent_pid, await_rest
from test_membership import RECEIVE, SEND


def fill(pipe):
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(pipe, b"\n")


def drain(pipe):
    with contextlib.suppress(BlockingIOError):
        return os.read(pipe, 1 << 20).decode()
    return ""


def test_a_council_whose_logs_hang_repairs_a_crash_and_logs_it_later():
    with LocalCluster(5) as cluster, contextlib.ExitStack() as stack:
        pipes = []
        for node in range(3):
            cluster.drill("crash", node)
            path = cluster.directory / f"node{node}/log"
            path.unlink()
            os.mkfifo(path)
            stack.callback(path.touch)
            stack.callback(path.unlink)
            pipes.append(os.open(path, os.O_RDWR | os.O_NONBLOCK))
            stack.callback(os.close, pipes[-1])
            cluster.drill("restart", node)
            cluster.run(node, ["true"])
            await_rest(cluster, 5)
        cluster.run(3, [*PERL, SEND])
        voters = [agent_pid(cluster, node) for node in range(3)]
        for pipe in pipes:
            fill(pipe)

        cluster.drill("crash", 4)
        eventually(lambda: any(each["state"] == "expelled" for each in cluster.ask_agent(3, "status")["nodes"]))
        cluster.run(3, [*PERL, RECEIVE])
        assert not any(map(is_dead, voters))
        eventually(lambda: any("node4" in drain(pipe) for pipe in pipes))


def test_an_agent_that_fails_ends_though_its_log_hangs():
    reader, writer = os.pipe2(os.O_NONBLOCK)
    with open(reader), open(writer, "w") as log:
        fill(writer)
        os.set_blocking(writer, True)
        assert subprocess.run([BIN / "keyspand", "--config", "/dev/null/none"], stderr=log, timeout=PATIENCE).returncode == os.EX_CONFIG
