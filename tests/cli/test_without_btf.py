"""A kernel that does not describe its types cannot show pinned pages, and must not serve in silence."""

import shlex

from localcluster import BIN, run_checked

HIDE = "for folder in /sys/kernel/btf /boot /lib/modules /usr/lib/debug; do [ ! -d $folder ] || mount -t tmpfs none $folder; done"


def without_btf(*command):
    script = f"{HIDE}; exec {shlex.join(map(str, command))}"
    return run_checked(["unshare", "--mount", "--net", "sh", "-ec", script], check=False)


def test_the_doctor_says_so():
    done = without_btf(BIN / "keyspan", "doctor")
    assert done.returncode == 1 and "CONFIG_DEBUG_INFO_BTF" in done.stdout and done.stderr == ""


def test_no_cluster_starts(tmp_path):
    done = without_btf(BIN / "keyspan", "up", "--nodes", 1, "--dir", tmp_path / "cluster")
    run_checked([BIN / "keyspan", "down", "--dir", tmp_path / "cluster"], check=False)
    assert done.returncode != 0 and "CONFIG_DEBUG_INFO_BTF" in done.stderr
