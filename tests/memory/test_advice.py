"""Advice that newer kernels take."""

import errno
import mmap

import pytest
from puppet import Puppet

MADV_GUARD_INSTALL = 102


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


@pytest.mark.parametrize("call", ["advise", "advise-process"])
def test_a_guard_region_is_refused(cluster, call):
    writer, reader = Puppet(cluster, 0), Puppet(cluster, 1)
    writer.ask("store", 100, 5)
    assert reader.ask("load", 100) == 5
    assert reader.ask(call, 100, MADV_GUARD_INSTALL) == -errno.EINVAL
    assert reader.ask("load", 100) == 5
