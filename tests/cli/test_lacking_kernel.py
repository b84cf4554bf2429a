"""A kernel whose userfaultfd lacks a feature, and says so only in the bits of its answer."""

import os
import re

import pytest
from localcluster import BIN, ROOT, run_checked


@pytest.mark.parametrize("bit, cause", [(12, "cannot write-protect shared memory"), (14, "lacks the features 0x4000")])
def test_doctor_and_the_demo_give_the_remedy_in_one_line(bit, cause, tmp_path):
    def run(*command):
        masked = {"LD_PRELOAD": str(BIN.parent / "lib/libmasked_userfaultfd.so"), "MASKED": str(1 << bit)}
        done = run_checked(["unshare", "--net", *command], env=os.environ | masked, check=False)
        assert done.returncode == 1
        return done

    line = f".*{cause}.*; boot Linux 6.8 or later.*\n"
    doctor = run(BIN / "keyspan", "doctor")
    assert re.search(f"problem +userfaultfd: {line}", doctor.stdout) and doctor.stderr == ""
    demo = run(ROOT / "tools/demo", "--out", tmp_path, "--model-mb=16")
    assert re.fullmatch(line, demo.stdout + demo.stderr)
