"""Direct transfers that take the same pages in opposite orders. Each would pin a page that the other needs."""

from subprocess import TimeoutExpired

import pytest
from localcluster import BareKernel, LocalCluster
from test_escapes import DYNAMIC, PIPES

CROSSER = DYNAMIC.with_name("crosser")
UNSUPPORTED = 77


def cross(machines, key, route, program=CROSSER, patience=600):
    files = [CROSSER.with_name(f"crosser.{key}.{route}.{part}") for part in range(3)]
    movers = [machines.start(part, [program, key, part, files[part], route], **PIPES) for part in range(3)]
    if not all(mover.stdout.readline() for mover in movers):
        assert movers[0].wait(60) == UNSUPPORTED
        pytest.skip("the build's file system has no direct I/O")
    for mover in movers:
        print(file=mover.stdin, flush=True)
    return [mover.communicate(timeout=patience)[0] for mover in movers]


@pytest.mark.parametrize("route", ["libc", "syscall"])
def test_they_finish_as_on_the_kernel(cluster, key, route):
    with BareKernel(3) as kernel:
        assert cross(kernel, key, route) == ["0\n"] * 3
    assert cross(cluster, key, route) == ["0\n"] * 3


def test_a_static_programs_finish_too(cluster, key):
    assert cross(cluster, key, "libc", CROSSER.with_name("crosser-static")) == ["0\n"] * 3


@pytest.mark.parametrize("program", [CROSSER, CROSSER.with_name("crosser-static")], ids=["dynamic", "static"])
def test_only_the_asynchronous_one_that_descends_is_refused(cluster, key, program, capfd):
    assert cross(cluster, key, "aio", program) == ["0\n", "Invalid argument\n", "0\n"]
    assert capfd.readouterr().err.count("takes shared memory out of order") == 1


@pytest.mark.xfail(strict=True, raises=TimeoutExpired, reason="known issue: crossed-transfers-hang")
def test_inline_asynchronous_ones_finish_too(key):
    with BareKernel(3) as kernel:
        assert cross(kernel, key, "aio_inline") == ["0\n"] * 3
    with LocalCluster(3) as cluster:
        assert cross(cluster, key, "aio_inline", patience=20) == ["0\n"] * 3
