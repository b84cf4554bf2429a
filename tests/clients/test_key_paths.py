"""How ftok follows a path, and what it says of a file that only another machine has."""

import os
import sys
from pathlib import Path

import pytest
from localcluster import run_checked
from test_keys import DYNAMIC, both_ways, own_files, set_of

KEYS = """#include <stdio.h>
#include <sys/ipc.h>
#include <unistd.h>
int main(int argc, char** argv) {
  for (int i = 1; i + 1 < argc; i += 2) printf("%d\\n", chdir(argv[i]) ? -1 : ftok(argv[i + 1], 1));
}"""


@pytest.mark.parametrize("linking", ["-pie", "-static"])
def test_a_path_has_its_key_without_proc(cluster, key, tmp_path, linking):
    run_checked(["gcc", linking, "-x", "c", "-", "-o", tmp_path / "keys"], input=KEYS)
    one, other = (own_files(cluster, f"{key}{suffix}", "a") for suffix in ("x", "y"))
    wanted = cluster.run(0, [tmp_path / "keys", "/", f"{one}/a", "/", f"{other}/a"]).stdout.split()
    cluster.run(1, ["sh", "-ec", f"cd {one}; mkdir -p in/deep; ln -s in/deep near; ln -s {one}/near/ far; ln -s ../../a in/deep/up"])
    names = [one, "a", other, "a", "/", f".{one}//./a", one, "near/../../a", one, "far/up"]
    hidden = ["unshare", "--mount", "sh", "-ec", 'mount -t tmpfs none /proc; exec "$@"', "sh"]
    assert cluster.run(1, [*hidden, tmp_path / "keys", *names]).stdout.split() == wanted + wanted[:1] * 3
    assert len({*wanted, "-1"}) == 3


@both_ways
def test_a_name_that_its_server_has_given_to_another_file(cluster, tmp_path, program):
    if not os.path.exists("/dev/fuse"):
        pytest.skip("this machine has no FUSE")
    script = f"""mkfifo ready; timeout 60 {sys.executable} {Path(__file__).with_name("cached_names.py")} folder > ready & exec 3< ready; read line <&3
        {program} get folder/pass/key ftok; kill -USR1 $line; read line <&3
        {program} get folder/pass/key ftok; stat -c %i folder/pass/key; kill $!"""
    (tmp_path / "folder").mkdir()
    first, second, inode = cluster.run(0, ["unshare", "--mount", "sh", "-ec", script], cwd=tmp_path).stdout.split()
    assert first != second and inode == "5"


def on_master_alone(cluster, key):
    path = f"/dev/shm/only-{key}/file"
    cluster.run(0, ["sh", "-ec", f"mkdir {Path(path).parent}; touch {path}"])
    return path, set_of(cluster, 0, DYNAMIC, path)


@both_ways
def test_a_file_that_only_another_machine_has_earns_a_message(cluster, key, program):
    path, _ = on_master_alone(cluster, key)
    errors = lambda node, name: cluster.run(node, [program, "get", name, "ftok"], check=False).stderr
    assert "this machine lacks a file" in errors(1, path)
    cluster.run(0, ["rm", path])
    assert "keyspan" not in errors(0, path) + errors(1, f"{path}2")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: key-file-only-on-master")
def test_a_file_that_only_another_machine_has_gives_its_key(cluster, key):
    path, made = on_master_alone(cluster, key)
    assert cluster.run(1, [DYNAMIC, "get", path, "ftok"], check=False).stdout == f"{made}\n"


def test_polling_for_a_missing_file_earns_one_message(cluster, key):
    path, _ = on_master_alone(cluster, key)
    done = cluster.run(1, ["perl", "-MIPC::SysV=ftok", "-e", f"ftok('{path}', 1) for 1 .. 20"])
    assert done.stderr.count("this machine lacks a file") == 1


def test_folders_whose_paths_are_too_long_have_a_key_each(cluster, key, tmp_path):
    run_checked(["gcc", "-x", "c", "-", "-o", tmp_path / "keys"], input=KEYS)
    descend = f"for ('/dev/shm/deep-{key}', ('a' x 200) x 23) {{ mkdir; chdir $_ or die }} mkdir for 'x', 'y'; exec @ARGV"
    command = ["perl", "-e", descend, tmp_path / "keys", "x", ".", "../y", ".", "..", "x"]
    done = cluster.run(1, command)
    one, other, again = done.stdout.split()
    assert one == again and len({one, other, "-1"}) == 3
    assert done.stderr.count("other machines get another key") == 2
    assert cluster.run(1, command).stdout == done.stdout
