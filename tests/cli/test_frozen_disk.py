"""A voter whose disk holds a write that no signal can end."""

import signal

import pytest
from localcluster import ROOT
from support import *

pytestmark = pytest.mark.skipif(not os.path.exists("/dev/fuse"), reason="it needs FUSE")


@pytest.fixture
def cluster(folder):
    """Node 2 serves, and its log's write is held."""
    (folder / "disk").mkdir()
    (folder / "disk.gate").touch()
    mount = ["timeout", "-sKILL", "300", "unshare", "--mount", sys.executable, ROOT / "tests/clients/fuse_file.py", folder / "disk", __file__]
    with LocalCluster(3) as cluster, subprocess.Popen(mount, **PIPES) as disk:
        try:
            assert read_line(disk.stdout) == "mounted"
            server = int(Path(f"/proc/{disk.pid}/task/{disk.pid}/children").read_text())
            cluster.drill("crash", 2)
            (cluster.directory / "node2/data/council.log.new").symlink_to(f"/proc/{server}/root{folder}/disk/log")
            os.kill(server, signal.SIGSTOP)  # so that the log is not yet open when the warden starts
            cluster.drill("restart", 2)
            cluster.run(2, ["true"])
            os.kill(server, signal.SIGCONT)
            eventually((folder / "disk.waiting").exists)
            yield cluster
        finally:
            os.killpg(disk.pid, signal.SIGKILL)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: frozen-disk-keeps-process")
def test_a_stopped_agent_ends_though_its_disk_is_frozen(cluster):
    agent = cluster.ask_agent(2, "status")["agent_pid"]
    os.kill(agent, signal.SIGTERM)
    eventually(lambda: "last write is given up" in log(cluster, 2), 2 * PATIENCE)
    assert comes_true(lambda: state(agent) is None, 2)


@pytest.mark.xfail(raises=AssertionError, reason="known issue: hung-file-server-stops-voter")
def test_it_can_start_a_new_warden(cluster):
    """Now and then it can."""
    admissions = log(cluster, 2).count("admitted, with")
    os.kill(cluster.ask_agent(2, "status")["warden_pid"], signal.SIGKILL)
    eventually(lambda: log(cluster, 2).count("admitted, with") > admissions)
    job = cluster.start(2, ["true"])
    assert comes_true(lambda: job.poll() == 0, 10)
