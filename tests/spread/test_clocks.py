"""Node 3's machine has been up for ten days longer than the others."""

import subprocess

import pytest
from jobs import SpreadCluster, master, places
from localcluster import BIN, eventually, run_checked

TEN_DAYS = 864000


@pytest.fixture(scope="module")
def uneven():
    with SpreadCluster(nodes=4) as made:
        run_checked(["unshare", "--time", "--fork", "--monotonic", TEN_DAYS // 2, "--boottime", TEN_DAYS,
                     BIN / "keyspan", "drill", "--dir", made.directory, "restart", 3])
        eventually(lambda: not made.run([0, "--spread", "env", "--nodes", "node3"], ["env"], input="", check=False).stderr)
        yield made


def on_node3(cluster, options, program):
    agent = (cluster.directory / "node3/agent.pid").read_text().split()[0]
    return run_checked(["nsenter", "--time", "--target", agent, *cluster.command([3, *options], program)], input="")


JOB = """
    gate = libc.semget(0, 1, 0o600); clocks = [time.CLOCK_MONOTONIC, time.CLOCK_BOOTTIME]
    before = [time.clock_gettime(each) for each in clocks]; out, into = pipe()
    wait(start(f"semop({gate}, 1); os.write({into}, b'%a' % [time.clock_gettime(each) for each in {clocks}])"))
    semop(gate, -1, 0o4000)
    say([first < its < time.clock_gettime(each) for first, its, each in zip(before, eval(os.read(out, 99)), clocks)])
"""


@pytest.mark.parametrize("options", [[], ["--space", "clocks"]], ids=["default", "named"])
def test_a_worker_keeps_its_clocks_and_its_key_space(uneven, folder, options):
    done = uneven.job(master(JOB), *options, nodes="node3")
    assert (done.stdout, done.stderr, places(folder)) == ("[True, True]\n", "", ["away"])


def test_it_keeps_them_on_a_younger_machine(uneven, folder):
    done = on_node3(uneven, ["--spread", "worker", "--nodes", "node1"], master(JOB))
    assert (done.stdout, done.stderr, places(folder)) == ("[True, True]\n", "", ["away"])


def test_a_new_process_looks_new_from_the_older_machine(uneven):
    with uneven.start(0, ["sh", "-c", "echo $$; read end"], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert int(on_node3(uneven, [], ["ps", "-o", "etimes=", "-p", int(process.stdout.readline())]).stdout) < 600
