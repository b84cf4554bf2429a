"""The stop of a node whose program reads into a segment from a file server that hangs."""

import signal

import pytest
from localcluster import ROOT
from support import *

READER = """
import ctypes
libc = ctypes.CDLL(None)
libc.shmat.restype = ctypes.c_void_p
page = libc.shmat(libc.shmget(7, 4096, 0o1600), None, 0)
ctypes.memmove(page, b"announced", 9)
libc.semop(libc.semget(7, 1, 0o1600), (ctypes.c_short * 3)(0, 1, 0), 1)
libc.read(0, ctypes.c_void_p(page + 2048), 8)
"""
CHECK = 'shmread(shmget(7, 0, 0), $text, 0, 9) or die; print $text'


@pytest.mark.skipif(not os.path.exists("/dev/fuse"), reason="it needs FUSE")
def test_a_stop_saves_a_page_that_a_killed_programs_read_keeps_pinned(folder):
    (folder / "disk").mkdir()
    (folder / "disk.gate").touch()
    (folder / "config.toml").write_text("pages.lost_wait_ms = 500\n")
    mount = ["timeout", "-sKILL", "300", "unshare", "--mount", sys.executable, ROOT / "tests/clients/fuse_file.py", folder / "disk", __file__]
    with LocalCluster(4, ["--config", folder / "config.toml"]) as cluster, subprocess.Popen(mount, **PIPES) as disk:
        try:
            assert read_line(disk.stdout) == "mounted"
            server = int(Path(f"/proc/{disk.pid}/task/{disk.pid}/children").read_text())
            with open(f"/proc/{server}/root{folder}/disk/input", "rb") as file:
                cluster.start(3, [sys.executable, "-c", READER], stdin=file)
                eventually((folder / "disk.waiting").exists)
                agent = cluster.ask_agent(3, "status")["agent_pid"]
                os.kill(agent, signal.SIGTERM)
                try:
                    assert cluster.run(0, ["perl", "-e", CHECK]).stdout == "announced"
                finally:
                    (folder / "disk.gate").unlink()
            eventually(lambda: is_dead(agent))
        finally:
            os.killpg(disk.pid, signal.SIGKILL)
