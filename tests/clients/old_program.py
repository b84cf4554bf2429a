"""Runs old_program.c."""

import subprocess
from pathlib import Path

SOURCE = Path(__file__).with_suffix(".c")


def last_descendant(pid):
    children = [child for task in Path(f"/proc/{pid}/task").iterdir() for child in (task / "children").read_text().split()]
    return last_descendant(children[-1]) if children else pid


def check_sum(cluster, key, command, version, traced=False):
    """Three nodes add at once. An untraced program has the shim's speed."""
    pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    adders = [cluster.start(node, [*command, key, 100], **pipes) for node in range(3)]
    for adder in adders:
        assert adder.stdout.readline().split()[1:] == [version], adder.communicate(timeout=60)[1]
        process = Path(f"/proc/{last_descendant(adder.pid)}")
        assert "SYSV" in (process / "maps").read_text()
        assert ("TracerPid:\t0\n" not in (process / "status").read_text()) == traced
    assert [(adder.communicate(timeout=60)[1], adder.returncode) for adder in adders] == [("", 0)] * 3
    assert cluster.run(0, [*command, key, 0], input="").stdout.split() == ["300", version]
