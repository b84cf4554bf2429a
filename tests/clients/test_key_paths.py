"""How ftok follows a path, and what it gives for a file that only another machine has."""

import contextlib
import errno
import os
import subprocess
import sys
from pathlib import Path

import pytest
from localcluster import LocalCluster, eventually, run_checked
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
def test_a_file_that_only_another_machine_has_gives_its_key_until_it_is_removed(cluster, key, program):
    path, made = on_master_alone(cluster, key)
    errors = lambda node, name: cluster.run(node, [program, "get", name, "ftok"], check=False).stderr
    assert [set_of(cluster, node, program, path) for node in (1, 2, 1, 0)] == [made] * 4
    cluster.run(0, ["rm", path])
    assert "this machine lacks a file" in errors(1, path)
    assert "keyspan" not in errors(0, path) + errors(1, f"{path}2")
    cluster.run(0, ["sh", "-ec", f"touch {path}3 {path}"])
    assert set_of(cluster, 1, program, path) == set_of(cluster, 0, program, path)


def has_key(cluster, node, path, *before):
    return cluster.run(node, [*before, "perl", "-MIPC::SysV=ftok", "-e", "print defined ftok(shift, 1)", path]).stdout == "1"


def test_a_machine_that_removes_its_own_copy_finds_no_other(cluster, key):
    path = f"{own_files(cluster, key, 'a')}/a"
    assert has_key(cluster, 0, path) and has_key(cluster, 1, path)
    cluster.run(0, ["rm", path])
    assert not has_key(cluster, 0, path)


def test_another_machines_folder_keeps_its_rights(cluster, key):
    path, _ = on_master_alone(cluster, key)
    for mode, groups, is_open in [(700, "61002", False), (710, "61003", False), (710, "61002", True), (701, "61003", True)]:
        cluster.run(0, ["sh", "-ec", f"cd {Path(path).parent}; chgrp 61002 .; chmod {mode} ."])
        assert has_key(cluster, 1, path, "setpriv", "--reuid=61001", "--regid=61001", f"--groups={groups}") == is_open


def test_a_key_waits_while_the_machine_with_its_file_is_silent(key, tmp_path):
    (tmp_path / "patient.toml").write_text("lease_ms = 60000\n")
    with LocalCluster(4, ["--config", tmp_path / "patient.toml"]) as cluster:
        cluster.run(3, ["touch", "/dev/shm/file"])
        made = set_of(cluster, 3, DYNAMIC, "/dev/shm/file")
        cluster.drill("pause", 3)
        eventually(lambda: cluster.ask_agent(1, "status")["nodes"][3]["state"] == "suspected")
        worker = cluster.start(1, [DYNAMIC, "get", "/dev/shm/file", "ftok"], stdout=subprocess.PIPE)
        with contextlib.suppress(subprocess.TimeoutExpired):
            worker.wait(1)
        cluster.drill("resume", 3)
        assert worker.communicate(timeout=60)[0] == f"{made}\n"


def test_polling_for_a_missing_file_earns_one_message(cluster, key):
    path, _ = on_master_alone(cluster, key)
    cluster.run(0, ["rm", path])
    done = cluster.run(1, ["perl", "-MIPC::SysV=ftok", "-e", f"ftok('{path}', 1) for 1 .. 20"])
    assert done.stderr.count("this machine lacks a file") == 1


# careless PATH FLAGS...: a msgget with ftok's unchecked result, for each of the octal flags. Prints whether it succeeded.
CARELESS = """#include <stdio.h>
#include <stdlib.h>
#include <sys/msg.h>
#include <unistd.h>
int main(int argc, char** argv) {
  const key_t key = ftok(argv[1], 1);
  ftok("/dev/shm/on-no-machine", 1);
  if (chdir("/")) return 2;
  for (int i = 2; i < argc; ++i) dprintf(1, "%d", msgget(key, strtol(argv[i], 0, 8)) >= 0);
}"""


@pytest.fixture(scope="module", params=["-pie", "-static"])
def careless(request, tmp_path_factory):
    program = tmp_path_factory.mktemp("careless") / "careless"
    run_checked(["gcc", request.param, "-x", "c", "-", "-o", program], input=CARELESS)
    return program


@pytest.fixture
def space(key):
    """Of its own, so that it has nothing under the key -1."""
    return os.environ | {"KEYSPAN_SPACE": f"space-{key}"}


def test_the_key_of_a_failed_ftok_is_refused_if_another_machine_has_the_file(cluster, key, careless, space):
    cluster.run(0, ["touch", f"/dev/shm/early-{key}"])
    worker = ["env", "-C", "/dev/shm", careless, f"early-{key}"]
    done = cluster.run(1, [*worker, 0, 1600], env=space, check=False)
    assert (done.returncode, done.stdout) == (125, "0") and f"/dev/shm/early-{key}" in done.stderr
    assert cluster.run(1, [*worker, 0], env=space).stdout == "0", "it has created nothing"
    cluster.run(2, ["perl", "-e", "msgget(-1, 01600) // die"], env=space)
    assert cluster.run(1, [*worker, 0], env=space, check=False).returncode == 125


def test_processes_share_the_key_of_a_file_that_no_machine_has(cluster, key, careless, space):
    for node, flags in (0, 3600), (1, 0), (2, 1600):
        done = cluster.run(node, [careless, f"/dev/shm/never-{key}", flags], env=space)
        assert (done.stdout, done.stderr) == ("1", "")


def test_so_they_do_once_the_only_file_has_been_removed(cluster, key, careless, space):
    path = f"/dev/shm/gone-{key}"
    cluster.run(0, ["sh", "-ec", f"touch {path}; {careless} {path}; rm {path}"], env=space)
    assert [cluster.run(node, [careless, path, flags], env=space).stdout for node, flags in ((1, 3600), (0, 0))] == ["1", "1"]


def test_a_file_that_the_caller_makes_after_its_ftok_is_no_other_machines(cluster, key, space):
    script = f"ftok($path = '/dev/shm/late-{key}', 1); open F, '>', $path; print defined msgget(-1, 01600)"
    assert cluster.run(0, ["perl", "-MIPC::SysV=ftok", "-e", script], env=space).stdout == "1"


def test_a_file_has_a_key_until_the_machine_that_has_it_removes_it(cluster, key):
    path = f"/dev/shm/left-{key}"
    cluster.run(0, ["touch", path])
    assert has_key(cluster, 0, path)
    cluster.run(1, ["rm", "-f", path])
    assert has_key(cluster, 1, path)
    cluster.run(0, ["rm", path])
    assert not has_key(cluster, 1, path)


def descend(key):
    return f"for ('/dev/shm/deep-{key}', ('a' x 200) x 23) {{ mkdir; chdir $_ or die }}"


@pytest.mark.parametrize("linking", ["-pie", "-static"])
def test_each_very_long_path_has_one_key_on_all_machines(cluster, key, tmp_path, linking):
    run_checked(["gcc", linking, "-x", "c", "-", "-o", tmp_path / "keys"], input=KEYS)

    def keys(node, names):
        script = f"{descend(key)} mkdir for qw({names}); open F, '>x/file'; symlink '../x/file', 'y/link'; exec @ARGV"
        done = cluster.run(node, ["perl", "-e", script, tmp_path / "keys", "x", ".", ".", "file", "../y", ".", "..", "x/", ".", "y/link", ".", "y"])
        assert done.stderr == ""
        return done.stdout.split()

    first = keys(0, "x y")
    assert first[:3] == first[3:] and len({*first, "-1"}) == 4
    assert keys(1, "z y x") == first


def test_a_very_long_path_that_cannot_be_read_gives_no_key(cluster, key):
    script = f"$| = 1; {descend(key)} chmod 0300, '..'; ftok('.', 1) // print 0 + $!; msgget(-1, 01600)"
    done = cluster.run(1, ["setpriv", "--reuid=61001", "--regid=61001", "--clear-groups", "perl", "-MIPC::SysV=ftok", "-e", script], check=False)
    assert (done.stdout, done.returncode) == (str(errno.ENAMETOOLONG), 125) and "too long" in done.stderr
