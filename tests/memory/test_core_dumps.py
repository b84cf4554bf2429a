"""A core dump leaves segments out, since it could only show zeros for the pages that are elsewhere."""

import struct
from pathlib import Path

import pytest
from puppet import Puppet

LOADED = 1


def dumped_ranges(core):
    (table,), (count,) = struct.unpack_from("Q", core, 32), struct.unpack_from("H", core, 56)
    headers = [struct.unpack_from("II6Q", core, table + 56 * i) for i in range(count)]
    return [range(address, address + size) for kind, _, _, address, _, size, _, _ in headers if kind == LOADED]


@pytest.mark.skipif(Path("/proc/sys/kernel/core_pattern").read_text()[0] in "|/@", reason="dumps go elsewhere")
@pytest.mark.parametrize("asks_for_dump", [False, True])
def test_a_page_that_is_elsewhere_does_not_show_as_zeros(cluster, tmp_path, asks_for_dump):
    Puppet(cluster, 1).ask("store", 5, 55)
    crasher = Puppet(cluster, 0, file=tmp_path)
    address = crasher.ask("address", 5)
    if asks_for_dump:
        assert crasher.ask("allow-dump", 0) == 0
    assert crasher.ask("abort", 0) is None
    crasher.process.wait(60)
    (core,) = tmp_path.iterdir()
    ranges = dumped_ranges(core.read_bytes())
    assert any(ranges)
    assert not any(address in dumped for dumped in ranges)
