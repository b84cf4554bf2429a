"""An argument that the kernel would refuse with EFAULT does not crash the shim."""

import errno

import pytest
from localcluster import BIN, run_checked


@pytest.mark.parametrize("name", ["misaddresser", "misaddresser-static"])
def test_each_call_fails_as_on_linux(cluster, name):
    program = BIN.parent / "tests/clients" / name
    expected = run_checked([program]).stdout
    assert expected.startswith(f"unlink(bad): {errno.EFAULT}\n")
    assert cluster.run(0, [program]).stdout == expected


@pytest.mark.xfail(raises=AssertionError, reason="known issue: sandboxed-bad-pointer-crashes")
def test_so_does_unlink_under_a_programs_own_filter(cluster):
    script = """import ctypes, struct
libc, allow = ctypes.CDLL(None), ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0x7fff0000))
libc.prctl(22, 2, struct.pack("HP", 1, ctypes.addressof(allow)), 0, 0)
print(libc.unlink(ctypes.c_long(-1)))"""
    assert cluster.run(0, ["/usr/bin/python3", "-c", script], check=False).stdout == "-1\n"
