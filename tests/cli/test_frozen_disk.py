"""The stop of a voter whose disk holds a write that no signal can end."""

import signal

import pytest
from localcluster import ROOT
from support import *


@pytest.mark.skipif(not os.path.exists("/dev/fuse"), reason="it needs FUSE")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: frozen-disk-keeps-process")
def test_a_stopped_agent_ends_though_its_disk_is_frozen(folder):
    (folder / "disk").mkdir()
    (folder / "disk.gate").touch()
    mount = ["unshare", "--mount", sys.executable, ROOT / "tests/clients/fuse_file.py", folder / "disk", __file__]
    with LocalCluster(3) as cluster, subprocess.Popen(mount, **PIPES) as disk:
        try:
            eventually(lambda: f"{folder}/disk fuse " in Path(f"/proc/{disk.pid}/mounts").read_text())
            cluster.drill("crash", 2)
            (cluster.directory / "node2/data/council.log.new").symlink_to(f"/proc/{disk.pid}/root{folder}/disk/log")
            cluster.drill("restart", 2)
            agent = cluster.ask_agent(2, "status")["agent_pid"]
            eventually((folder / "disk.waiting").exists)
            os.kill(agent, signal.SIGTERM)
            eventually(lambda: "last write is given up" in log(cluster, 2), 2 * PATIENCE)
            assert comes_true(lambda: state(agent) is None, 2)
        finally:
            disk.kill()
