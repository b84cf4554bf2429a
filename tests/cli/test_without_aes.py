"""A processor that lacks the ciphers' instructions, as a virtual machine's plainest model does, is named."""

import os

from localcluster import BIN, run_checked


def without_aes(*words):
    return run_checked([BIN / "keyspan", *words], check=False,
                       env=os.environ | {"LD_PRELOAD": str(BIN.parent / "lib/libwithout_aes.so")})


def test_the_doctor_says_so():
    done = without_aes("doctor")
    assert done.returncode == 1 and "AES-NI" in done.stdout


def test_no_cluster_starts(tmp_path):
    done = without_aes("up", "--nodes", 3, "--dir", tmp_path / "cluster")
    run_checked([BIN / "keyspan", "down", "--dir", tmp_path / "cluster"], check=False)
    assert done.returncode != 0 and "AES-NI" in done.stderr
