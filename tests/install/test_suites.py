"""Other groups' tests, on a machine where the build's programs and libraries are the installed package's."""

import sys

import pytest
from conda_forge import Glibc, installed
from guest import Guest
from localcluster import BIN, ROOT

BUILD = BIN.parent
# Each with the cases to run, for pytest's -k. The others are slow, and owe nothing to how Keyspan was installed.
SUITES = {
    "cli/test_doctor.py": "folder or drops_some_packets and saddr or neighbour or huge_pages or ptrace",
    "cli/test_networks.py": "",
    "cli/test_profile.py": "false_sharing_is or ping_pong or farm or stencil or long_sleep or blocked or nobody_elses",
    "clients/test_32_bits.py": "",
    "clients/test_apptainer.py": "",
    "clients/test_old_kernel.py": "",
    "clients/test_old_libc.py": "not conformance",
    "clients/test_spaces.py": "not crash",
    "memory/test_core_dumps.py": "",
    "memory/test_other_kernel.py": "",
}


@pytest.fixture(scope="module")
def guest():
    for version in Glibc.VERSIONS:  # The guest has no network.
        Glibc(version)
    installed("apptainer"), installed("libgcc")
    with Guest(shown=[ROOT, BUILD]) as machine:
        machine.install_package()
        machine.sh(f"cd /usr/lib/keyspan; for file in bin/* lib/*; do rm '{BUILD}'/$file; ln -s $PWD/$file '{BUILD}'/$file; done")
        yield machine


@pytest.mark.parametrize("suite", SUITES)
def test_from_the_package(guest, suite):
    script = f"cd '{ROOT}'; KEYSPAN_BUILD='{BUILD}' {sys.executable} -B -m pytest -q -rs tests/{suite} -k '{SUITES[suite]}'"
    done = guest.sh(script, check=False, timeout=600)
    assert done.returncode == 0, done.stdout + done.stderr
    if "SKIPPED" in done.stdout:
        pytest.skip(done.stdout)
