"""Programs that get past the shim, and the guards that keep a difference from being silent."""

import errno
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest
from localcluster import BIN, LocalCluster, run_checked
from support import program_of

DYNAMIC, STATIC = (BIN.parent / "tests/clients" / name for name in ["escapee", "escapee-static"])
FUSE = Path(__file__).resolve().with_name("fuse_file.py")
PIPES = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE)
both_ways = pytest.mark.parametrize("program", [DYNAMIC, STATIC], ids=["dynamic", "static"])


@both_ways
def test_inline_calls_are_exact_under_signals(cluster, program):
    failures, value, signals = map(int, cluster.run(0, [program, "post", 10000]).stdout.split())
    assert (failures, value) == (0, 10000) and signals > 0


def test_a_set_user_id_program_acts_as_its_owner(cluster, key):
    program = shutil.copy(DYNAMIC, cluster.directory.parent)
    os.chown(program, 61001, 0)
    os.chmod(program, 0o4755)
    if os.statvfs(program).f_flag & os.ST_NOSUID:
        pytest.skip("the temporary folder is mounted nosuid")
    made = cluster.run(0, ["setpriv", "--reuid=61002", program, "semget", key]).stdout.strip()
    assert "cuid=61001" in cluster.run(1, ["ipcs", "-s", "-i", made]).stdout


@pytest.mark.parametrize("user, variables, is_preloaded", [(61002, 0, True), (61002, 20000, False), (0, 0, False), (-1, 0, False)],
                         ids=["dropped", "huge", "root", "kept"])
def test_what_a_set_user_id_program_starts_has_the_shim_once_it_drops_its_rights(cluster, user, variables, is_preloaded):
    source = """#include <stdlib.h>
#include <unistd.h>
int main(int count, char** words) {
  static char* environment[VARIABLES + 2] = {"KEPT=1"};
  for (int i = 1; i <= VARIABLES; ++i) environment[i] = "MORE=1";
  if (getuid() != 61002 || (USER >= 0 && setuid(USER) != 0) || execve("/missing", words, environment) == 0) return 2;
  return execve("/usr/bin/env", (char*[]){"env", NULL}, environment);
}"""
    program = cluster.directory.parent / "starter"
    if os.statvfs(program.parent).f_flag & os.ST_NOSUID:
        pytest.skip("the temporary folder is mounted nosuid")
    run_checked(["gcc", f"-DUSER={user}", f"-DVARIABLES={variables}", "-x", "c", "-", "-o", program], input=source)
    os.chmod(program, 0o4755)
    seen = cluster.run(0, ["setpriv", "--reuid=61002", program]).stdout.split()
    assert seen == ["KEPT=1"] + ["MORE=1"] * variables + ["LD_PRELOAD=/run/keyspan/libkeyspan.so"] * is_preloaded


def test_programs_that_need_no_tracer_have_none(cluster):
    script = f"{STATIC} post 1 && ipcs >/dev/null && echo done; read line"
    runner = cluster.start(0, ["sh", "-c", script], **PIPES)
    runner.stdout.readline(), runner.stdout.readline()
    shell = program_of(runner)
    assert "TracerPid:\t0\n" in open(f"/proc/{shell}/status").read()


@both_ways
def test_direct_reads_inside_libc_lose_nothing(cluster, key, program):
    thief = cluster.start(1, [DYNAMIC, "steal", key])
    done = cluster.run(0, [program, "read", key], check=False)
    thief.kill()
    if done.returncode == 77:
        pytest.skip("the build's file system has no direct I/O")
    assert done.stdout == "0\n"


@pytest.mark.parametrize("how", ["before", "after", "fcntl"])
def test_inline_direct_reads_lose_nothing(cluster, key, how):
    thief = cluster.start(1, [DYNAMIC, "steal", key])
    done = cluster.run(0, [DYNAMIC, "unseen", key, how], check=False)
    thief.kill()
    if done.returncode == 77:
        pytest.skip("the build's file system has no direct I/O")
    assert done.stdout == "0\n"


@both_ways
def test_opening_a_direct_file_is_not_interrupted(cluster, program):
    done = cluster.run(0, [program, "open", 10000], check=False)
    if done.returncode == 77:
        pytest.skip("the build's file system has no direct I/O")
    assert done.stdout == "0\n"


def with_fuse(folder, source, script):
    """A command that mounts fuse_file.py on the folder, in the run's own mount namespace, and runs the script."""
    if not os.path.exists("/dev/fuse"):
        pytest.skip("this machine has no FUSE")
    serve = f"mkdir {folder}; coproc /usr/bin/python3 {FUSE} {folder} {source}; trap 'kill $!' EXIT; read -u $COPROC"
    return ["bash", "-ec", f"{serve}; {script}"]


def test_a_dump_fails_if_its_file_system_reports_the_lack_of_room_late(cluster, key, tmp_path):
    shmid = cluster.run(0, ["perl", "-e", f"print 0 + shmget({key}, 8192, 01600)"]).stdout
    dump = f"{BIN / 'keyspan'} dump {shmid} - >>fuse/backup"
    done = cluster.run(0, with_fuse("fuse", DYNAMIC, f"touch fuse.full; {dump}"), cwd=tmp_path, check=False)
    assert done.returncode == 1 and "cannot write the dump: No space left" in done.stderr


@both_ways
def test_direct_reads_from_fuse_lose_nothing(cluster, key, tmp_path, program):
    command = with_fuse("fuse", program, f"{program} unseen {key} plain")
    thief = cluster.start(1, [DYNAMIC, "steal", key])
    done = cluster.run(0, command, cwd=tmp_path, check=False)
    thief.kill()
    assert done.stdout == "0\n", done.stderr


@pytest.mark.parametrize("call", ["semget", "ftok", "getpid"])
def test_a_static_program_is_traced_from_its_start(cluster, call):
    runner = cluster.start(0, [STATIC.with_name(f"raw-{call}")], **PIPES)
    assert runner.stdout.readline() == "ready\n"
    program = program_of(runner)
    assert "TracerPid:\t0\n" not in open(f"/proc/{program}/status").read()
    output = runner.communicate("", timeout=60)[0]
    assert runner.returncode == 0
    assert output == (cluster.run(1, [DYNAMIC, "ftok", "/"]).stdout if call == "ftok" else "")


@both_ways
def test_process_vm_writev_reaches_a_segment(cluster, key, program):
    done = cluster.run(0, [program, "write", key])
    assert done.stdout == "1 5\n1 5\n" and "process_vm_writev" not in done.stderr


@both_ways
def test_a_signal_for_the_parent_does_not_hit_the_process_group(cluster, program):
    done = cluster.run(0, [program, "parent"], start_new_session=True)
    assert int(done.stdout) == errno.EPERM and "parent" in done.stderr


def test_a_signal_arrives_once_however_it_is_sent(cluster):
    runner = cluster.start(0, [DYNAMIC, "count"], start_new_session=True, **PIPES)
    assert runner.stdout.readline() == "ready\n"
    for count, send in enumerate([os.killpg, os.kill] * 10, start=1):
        send(runner.pid, signal.SIGRTMIN)
        assert int(runner.stdout.readline()) == count
    runner.send_signal(signal.SIGRTMIN + 1)
    assert runner.stdout.read() == ""


def test_a_traced_program_notices_no_freeze_and_no_ignored_signal():
    with LocalCluster(nodes=3) as cluster:
        runner = cluster.start(0, [STATIC, "epoll"], **PIPES)
        assert runner.stdout.readline() == "ready\n"
        time.sleep(0.2)
        runner.send_signal(signal.SIGUSR1)
        cluster.drill("blackout")
        time.sleep(4)  # longer than the lease
        cluster.drill("heal")
        cluster.run(0, ["true"])
        assert runner.communicate("\n", timeout=60)[0] == "1\n"


@pytest.mark.parametrize("program", ["sandboxed", "sandboxed-static"])
def test_a_program_may_forbid_itself_unshare(cluster, program):
    cluster.run(0, [BIN.parent / "tests/clients" / program])
