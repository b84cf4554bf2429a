"""A signal that arrives while the tracer deals with a call does not change the call's result."""

import pytest
from localcluster import BIN, BareKernel

PROGRAMS = [BIN.parent / "tests/clients" / name for name in ["pestered", "pestered-static"]]
every_program = pytest.mark.parametrize("program", PROGRAMS, ids=lambda path: path.name)
every_handler = pytest.mark.parametrize("handler", ["restart", "interrupt"])


@every_handler
def test_linux_gives_the_expected_results(handler):
    with BareKernel() as kernel:
        assert kernel.run(0, [PROGRAMS[0], handler]).stdout == ""


@every_program
@every_handler
def test_every_reported_call(cluster, program, handler):
    done = cluster.run(0, [program, handler], check=False)
    assert (done.returncode, done.stdout, done.stderr) == (0, "", "")


@every_program
@every_handler
def test_exec_succeeds(cluster, program, handler):
    done = cluster.run(0, ["sh", "-c", f"for i in $(seq 30); do {program} {handler} exec; done"], check=False)
    assert done.stdout == "ok\n" * 30
