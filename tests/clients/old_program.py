"""Runs old_program.c."""

import shutil
import subprocess
from pathlib import Path

from conda_forge import Glibc, installed

SOURCE = Path(__file__).with_suffix(".c")


def make_container(folder):
    """Gives Apptainer, and an image with glibc 2.17 and /program. Any user can read both."""
    folder.chmod(0o755)
    prefix = shutil.copytree(installed("apptainer"), folder / "apptainer", symlinks=True)
    image = folder / "image"
    glibc = Glibc("2.17")
    shutil.copytree(glibc.libraries, image / "lib64", symlinks=True)
    for part in "dev", "etc", "proc", "sys", "tmp", "var/tmp":
        (image / part).mkdir(parents=True)
    for file in "passwd", "group":
        (image / "etc" / file).touch()
    glibc.build(image / "program", SOURCE)
    return prefix / "bin/apptainer", image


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
