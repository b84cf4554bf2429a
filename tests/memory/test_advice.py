"""Advice that newer kernels take."""

import errno
import mmap
import os
import select
import signal
from pathlib import Path

import pytest
from localcluster import BIN, LocalCluster, eventually
from puppet import Puppet, host_pid

MADV_GUARD_INSTALL = 102
SYS_IOCTL = 16


def test_process_madvise_removes_pages_on_every_node(cluster):
    writer, remover = Puppet(cluster, 0), Puppet(cluster, 1)
    writer.ask("fill", 100, 4)
    assert remover.ask("load", 102) == 102
    removed = remover.ask("advise-process", 100, mmap.MADV_REMOVE)
    if removed == -errno.EINVAL:
        pytest.skip("before Linux 6.13, process_madvise does not take it")
    assert removed == 2 * 4096
    for puppet in (writer, remover):
        assert [puppet.ask("load", page) for page in range(100, 104)] == [0, 101, 0, 103]


def test_a_process_that_died_as_it_removed_a_page_wipes_no_later_store(tmp_path):
    (tmp_path / "config.toml").write_text("lease_ms = 300000\n")
    with LocalCluster(5, ["--config", tmp_path / "config.toml"]) as cluster:
        writer, remover, neighbour = Puppet(cluster, 0), Puppet(cluster, 4), Puppet(cluster, 4)
        assert remover.ask("remove", 100) == 0
        pid = host_pid(remover.process, BIN / "memory_puppet")
        with open(os.pidfd_open(pid)) as pidfd:
            cluster.drill("cut", 4)
            remover.tell("remove", 100)
            eventually(lambda: Path(f"/proc/{pid}/syscall").read_text().startswith(f"{SYS_IOCTL} "))
            cluster.ask_agent(4, "activity")  # by then it has read the request
            os.kill(pid, signal.SIGKILL)
            assert not select.select([pidfd], [], [], 0.5)[0]
            cluster.drill("heal")
            assert select.select([pidfd], [], [], 60)[0]
        assert writer.ask("store", 100, 42) == 42
        assert neighbour.ask("load", 100) == 42  # its request follows the removal
        assert writer.ask("load", 100) == 42


@pytest.mark.parametrize("call", ["advise", "advise-process"])
def test_a_guard_region_is_refused(cluster, call):
    writer, reader = Puppet(cluster, 0), Puppet(cluster, 1)
    writer.ask("store", 100, 5)
    assert reader.ask("load", 100) == 5
    assert reader.ask(call, 100, MADV_GUARD_INSTALL) == -errno.EINVAL
    assert reader.ask("load", 100) == 5


def test_a_removal_that_is_killed_zeroes_all_or_nothing(cluster):
    """A race, so the kill comes later in each round, until it finds the removal complete."""
    script = """$pages = 4096; $id = shmget 0, 4096 * $pages, 0600; $at = shmat $id, undef, 0; shmctl $id, 0, 0;
        for ($delay = 0.001; $zeros != $pages; $delay *= 1.3) {
            memwrite $at, "x", 4096 * $_, 1 for 0 .. $pages - 1;
            shmdt shmat $id, undef, 0;  # a release
            $child = fork or exit syscall 28, unpack("Q", $at), 4096 * $pages, 9;  # MADV_REMOVE
            select undef, undef, undef, $delay; kill "KILL", $child; wait;
            $zeros = grep { memread $at, $byte, 4096 * $_, 1; $byte ne "x" } 0 .. $pages - 1;
            print $zeros and last if $zeros % $pages;
        }"""
    assert cluster.run(0, ["perl", "-MIPC::SysV=shmat,shmdt,memread,memwrite", "-e", script], timeout=600).stdout == ""
