"""How large a segment may be, and how a program finds objects by their indexes."""

import errno
from pathlib import Path

import pytest
from localcluster import BareKernel

NORESERVE, CREATE, HUGE = 0o10000, 0o1000, 1 << 46

guesses = pytest.mark.skipif(Path("/proc/sys/vm/overcommit_memory").read_text() != "0\n", reason="needs Linux's default rule of overcommit")


@pytest.fixture
def kernel():
    with BareKernel() as machine:
        yield machine


@guesses
def test_a_program_that_halves_its_request_gets_about_what_the_machines_have(cluster, kernel):
    halve = ["perl", "-e", f"for ($size = {HUGE}; !defined($id = shmget 0, $size, 0600); $size /= 2) {{}} shmctl $id, 0, 0; print $size"]
    one_machine = int(kernel.run(0, halve).stdout)
    assert one_machine <= int(cluster.run(1, halve).stdout) <= 2 * one_machine


@guesses
def test_only_the_creation_of_a_huge_segment_needs_noreserve(cluster, kernel, key):
    script = f"print defined($id = shmget {key}, {HUGE}, 0600 | $_) ? 0 : $! + 0, ' ' for @ARGV; shmctl $id, 0, 0"
    for place in kernel, cluster:
        errors = place.run(0, ["perl", "-e", script, 0, CREATE, CREATE | NORESERVE, CREATE, 0]).stdout.split()
        assert list(map(int, errors)) == [errno.ENOENT, errno.ENOMEM, 0, 0, 0]


def test_a_walk_must_go_to_the_highest_index_as_on_linux(cluster, kernel):
    """Once objects have come and gone, the first `used_ids` indexes are empty there too."""
    script = """sub control { syscall 31, $_[0] + 0, $_[1] + 0, $buffer = "\\0" x 256 }
        shmctl shmget(0, 1, 0600), 0, 0 for 1 .. 5; shmget 0, 1, 0600 for 1 .. 5;
        $highest = control(0, 14); $used = unpack 'i', $buffer;  # SHM_INFO
        print join ' ', map { scalar grep { control($_, 13) >= 0 } 0 .. $_ } $used - 1, $highest"""  # SHM_STAT
    assert kernel.run(0, ["perl", "-e", script]).stdout == "0 5"
    assert cluster.run(0, ["perl", "-e", script]).stdout.split()[1] == "5"
