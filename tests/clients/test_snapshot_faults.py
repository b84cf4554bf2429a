"""Snapshots beside malformed requests, awkward folders and nodes that fail."""

import contextlib
import ctypes
import json
import os
import random
import re
import signal
import socket
import struct
import subprocess
from pathlib import Path

import pytest
from localcluster import eventually
from support import PIPES, comes_true, read_line
from test_known_issues import known
from test_snapshots import MAIN, refusal
from test_spaces import ADA, BOB, MAKE, open_site

FILL = "shmwrite(shmget(1, 2 << 20, 01600), 'y' x (2 << 20), 0, 2 << 20)"

# Imitates a shared mount. The command stops itself once, as it first syncs a file.
MOUNT = """
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>
int flock(int file, int how) { return errno = ENOLCK, -1; }
int fsync(int file) {
  static int stops;
  struct stat status;
  if (fstat(file, &status) == 0 && S_ISREG(status.st_mode) && !stops++) raise(SIGSTOP);
  return stops && getenv("SYNC_HANGS") ? pause() : 0;
}
int rename(const char* from, const char* to) {
  return renameat(AT_FDCWD, from, AT_FDCWD, to) != 0 ? -1 : getenv("RENAME_LIES") ? errno = EIO, -1 : 0;
}
"""


@pytest.fixture(scope="module")
def site():
    for opened in open_site(3):
        opened.perl("job", 0, FILL)
        yield opened


@pytest.fixture
def stopped(tmp_path):
    """Starts a command on the imitated mount, and waits until it has stopped."""
    library = tmp_path / "mount.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", library, "-"], input=MOUNT, text=True, check=True)
    with contextlib.ExitStack() as stack:

        def start(words, **variables):
            variables |= {"LD_PRELOAD": str(library), "ASAN_OPTIONS": "verify_asan_link_order=0"}
            command = stack.enter_context(subprocess.Popen(words, env=os.environ | variables, text=True, **PIPES))
            stack.callback(command.kill)
            os.waitid(os.P_PID, command.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
            return command

        yield start


def finish(command):
    command.send_signal(signal.SIGCONT)
    return command.wait(60)


def is_whole(site, folder):
    site.space("restore", folder, "--as", "back", "--renumber")
    last = site.perl("back", 1, "shmread(shmget(1, 0, 0), $got, (2 << 20) - 1, 1); print $got")
    site.space("remove", "back")
    return last == "y"


def counted(data):
    return struct.pack("<I", len(data)) + data


@contextlib.contextmanager
def connect(site, name):
    with socket.socket(socket.AF_UNIX) as link:
        link.settimeout(60)
        link.connect(str(site.cluster.directory / "node0/run" / name))
        yield link


def ask(link, request):
    link.sendall(counted(request))
    with link.makefile("rb") as replies:
        return replies.read(int.from_bytes(replies.read(4), "little"))


COPY = struct.pack("<I", 0) + counted(b"job") + struct.pack("<BBIB", 0, 0, 60, 0)


def delegate(node, folder):
    return struct.pack("<I", 2) + counted(folder) + struct.pack("<IIIQI", 0, 0o100600, 1, node, 0)


def some_node(site):
    return int(site.cluster.status()["nodes"][1]["id"], 16)


def test_no_malformed_request_ends_an_agent(site):
    dice, node = random.Random(1), some_node(site)
    sound = [delegate(node, folder) for folder in (b"/none", b"1\0\xff", b"\xff" * 4000, b"\xc3" * 100_000)]
    sound += [struct.pack("<IIQ", 2, 1, node) + counted(b"[]\0\xc3"), struct.pack("<IQHQ", 1, 1, 1, 1), struct.pack("<I", 4), struct.pack("<I", 5)]
    commands = ["objects", "pages", "callers", "list-quotas", "allow-space", "set-space", "remove-space", "release-space"]
    fields = ["command", "name", "owner", "users", "groups", "holder", "settings", "reset", "if_exists", "shards", "view", "patience_ms"]
    values = [None, True, -1, 1 << 64, 1e300, "", "\0", "\ud800", "é" * 200, [], [-1], [[]], {}, {"": 0}, {"memory": -1}, {"é" * 17: 1}]
    with site.start(None, 0, ["sh", "-c", "echo; read line; echo $line"]) as bystander:
        read_line(bystander.stdout)
        for turn in range(24):
            request = bytearray(sound[turn % len(sound)])
            for _ in range(turn // len(sound)):
                request[dice.randrange(len(request))] = dice.choice([0, 1, 0x80, 0xFF])
            with connect(site, "snapshots.sock") as link:
                assert ask(link, COPY).startswith(counted(b""))
                ask(link, request)
        for _ in range(300):
            odd = {"command": dice.choice(commands), "name": "none"} | {field: dice.choice(values) for field in dice.sample(fields, 2)}
            with connect(site, "users.sock") as link:
                link.sendall(json.dumps(odd).encode() + dice.choice([b"", b"\0\xff"]) + b"\n")
                assert link.recv(1) == b"{"
        assert bystander.communicate("alive\n")[0] == "alive\n"


def test_a_node_fills_only_a_private_file_that_the_asker_has_just_made(site, tmp_path):
    node = some_node(site)
    with connect(site, "snapshots.sock") as link:
        part = tmp_path / f"keyspan-pages-{node ^ int.from_bytes(ask(link, COPY)[-8:], 'little'):016x}"
        other = tmp_path / "other"
        for file, folder, owner, mode, is_filled in [
            (other, bytes(other) + b"\0", 0, 0o600, False),
            (part, bytes(tmp_path), ADA, 0o600, False),
            (part, bytes(tmp_path), 0, 0o666, False),
            (part, bytes(tmp_path), 0, 0o600, True),
        ]:
            file.touch()
            file.chmod(mode)
            os.chown(file, owner, 0)
            assert ask(link, delegate(node, folder))
            assert (file.stat().st_size > 0) == is_filled


def test_a_snapshot_leaves_other_files_alone(site, tmp_path):
    others = [tmp_path / name for name in ("keyspan-pages-0123456789abcdef.xz", "keyspan-pages-1", "keyspan-pages-of-last-tuesday", f"{MAIN}.new.txt")]
    for file in others:
        file.touch()
    site.space("snapshot", "job", tmp_path)
    assert all(file.exists() for file in others)


@pytest.mark.parametrize("first", [0, 1])
def test_two_commands_without_locks_leave_a_whole_snapshot(site, stopped, tmp_path, first):
    site.space("snapshot", "job", tmp_path)
    commands = [stopped(site.words("space", node, "snapshot", "job", tmp_path)) for node in (0, 1)]
    for command in commands[first], commands[1 - first]:
        finish(command)
        assert is_whole(site, tmp_path)
    assert [command.returncode for command in commands] == [1, 0]
    assert len(list(tmp_path.glob("keyspan-pages-*"))) == 1


def test_a_rename_that_wrongly_fails_leaves_a_whole_snapshot(site, stopped, tmp_path):
    site.space("snapshot", "job", tmp_path)
    assert finish(stopped(site.words("space", 0, "snapshot", "job", tmp_path), RENAME_LIES="1")) == 1
    assert is_whole(site, tmp_path)


def test_root_follows_a_link_only_when_it_trusts(site, tmp_path):
    site.space("snapshot", "job", tmp_path)
    (tmp_path / MAIN).symlink_to((tmp_path / MAIN).rename(tmp_path / "elsewhere"))
    words = ["restore", tmp_path, "--as", "linked", "--renumber"]
    assert "--trust" in refusal(site, *words)
    site.space(*words, "--trust")


def stop_a_writer(agent, command):
    """Gives a pidfd, unless the command ends before one is caught."""
    while command.poll() is None:
        for child in Path(f"/proc/{agent}/task/{agent}/children").read_text().split():
            with contextlib.suppress(OSError):
                if b"\0space\0" in Path(f"/proc/{child}/cmdline").read_bytes():
                    writer = os.pidfd_open(int(child))
                    signal.pidfd_send_signal(writer, signal.SIGSTOP)
                    if eventually(lambda pid=child: re.search(r"\) ([TZ]) ", Path(f"/proc/{pid}/stat").read_text()))[1] == "T":
                        return writer
    return None


def test_the_pages_of_a_writer_that_hangs_come_through_the_command(site, tmp_path):
    site.perl("large", 0, "shmwrite(shmget(1, 60 << 20, 01600), 'y' x (60 << 20), 0, 60 << 20)")
    agent = (site.cluster.directory / "node1/agent.pid").read_text().split()[0]
    writer = None
    while writer is None:
        command = subprocess.Popen(site.words("space", 0, "snapshot", "large", tmp_path))
        writer = stop_a_writer(agent, command)
        try:
            assert command.wait(60) == 0
        finally:
            command.kill()
            if writer is not None:
                signal.pidfd_send_signal(writer, signal.SIGKILL)
    site.space("remove", "large")
    site.space("restore", tmp_path)
    assert site.perl("large", 1, "shmread(shmget(1, 0, 0), $got, 0, 60 << 20); print $got =~ tr/y//") == str(60 << 20)
    site.space("remove", "large")


def test_a_snapshot_has_the_settings_and_guests_of_its_instant(site, tmp_path):
    site.space("create", "changing")
    site.space("allow", "changing", "--users", BOB)
    holder = "$| = 1; semop(semget(1, 1, 01600), pack('s*', 0, 1, 010000)); print qq(\\n); <STDIN>"
    with site.start("changing", 0, ["perl", "-e", holder]) as job, connect(site, "snapshots.sock") as link:
        read_line(job.stdout)
        link.sendall(counted(struct.pack("<I", 0) + counted(b"changing") + struct.pack("<BBIB", 1, 0, 60, 0)))
        site.space("list", node=0)  # the agent has read the request
        site.space("allow", "changing", "--users", ADA, node=0)
        site.space("set", "changing", "--limit", "msgmax=77", node=0)
        job.communicate()
        reply = link.recv(4096)
    assert struct.pack("<II", 1, ADA) in reply and counted(b"msgmax") + struct.pack("<Q", 77) in reply


def test_a_saving_shutdown_whose_holds_have_ended_stops_nothing(stopped, tmp_path):
    for site in open_site(4):
        shutdown = stopped(site.words("shutdown", 3, "--save", tmp_path / "all"))
        os.kill(site.cluster.ask_agent(3, "status")["warden_pid"], signal.SIGKILL)
        site.perl(None, 0, MAKE)
        eventually(lambda: site.cluster.ask_agent(3, "status")["serving"])
        assert finish(shutdown) == 1
        assert len(site.objects("default")) == 1


def test_the_status_names_a_saving_shutdown_that_has_stalled(stopped, tmp_path):
    for site in open_site(3):
        shutdown = stopped(site.words("shutdown", 2, "--save", tmp_path / "all"))
        eventually(lambda: "paused by `keyspan shutdown --save` on node2" in site.cluster.keyspan("status", "--node", 0).stdout)
        assert finish(shutdown) == 0


@known("hung-disk-pauses-jobs")
def test_jobs_go_on_beside_a_saving_shutdown_whose_disk_hangs(stopped, tmp_path):
    for site in open_site(3):
        stopped(site.words("shutdown", 2, "--save", tmp_path / "all"), SYNC_HANGS="1").send_signal(signal.SIGCONT)
        job = site.cluster.start(0, ["perl", "-e", MAKE])
        goes_on = comes_true(lambda: job.poll() == 0, 40)
    assert goes_on


@pytest.mark.parametrize("is_traced", [False, True], ids=["plain", "traced"])
def test_jobs_go_on_beside_a_saving_shutdown_that_stays_stopped(stopped, tmp_path, is_traced):
    ptrace, seize, detach = ctypes.CDLL(None).ptrace, 0x4206, 17
    for site in open_site(3):
        shutdown = stopped(site.words("shutdown", 2, "--save", tmp_path / "all"))
        assert not is_traced or ptrace(seize, shutdown.pid, None, None) == 0
        assert site.cluster.start(0, ["perl", "-e", MAKE]).wait(90) == 0
        assert not is_traced or ptrace(detach, shutdown.pid, None, None) == 0
        assert "paused" not in site.cluster.keyspan("status", "--node", 2).stdout
        assert finish(shutdown) == 1
        assert "nothing has been stopped" in shutdown.stderr.read()
        assert len(site.objects("default")) == 1


RECEIVER = r"""
#include <stdio.h>
#include <sys/msg.h>
#include <sys/shm.h>
int main(int count, char** words) {
  int queue = msgget(1, IPC_CREAT | 0600);
  struct { long type, number; } own = {1}, *shared = shmat(shmget(1, 16, IPC_CREAT | 0600), 0, 0);
  if (count > 1) return msgrcv(queue, &own, 8, 0, 0) != 8 || own.number != shared->number + 1;
  for (;;) {
    if (++own.number == 9) puts(""), fflush(stdout);
    if (msgsnd(queue, &own, 8, 0) != 0 || (own.number > 1 && msgrcv(queue, shared, 8, 0, 0) != 8)) return 1;
  }
}
"""


@pytest.mark.parametrize("linking", ["pie", "static"])
def test_a_message_for_a_segment_is_saved_there_or_in_its_queue(site, tmp_path, linking):
    program = tmp_path / "receiver"
    subprocess.run(["cc", f"-{linking}", "-xc", "-o", program, "-"], input=RECEIVER, text=True, check=True)
    with site.start(linking, 1, ["sh", "-c", 'echo $$; read line; exec "$0"', program]) as job:
        pid = read_line(job.stdout).strip()
        print(file=job.stdin, flush=True)
        read_line(job.stdout)
        for turn in range(8):
            site.perl(None, 1, f"kill {'STOP' if turn % 2 == 0 else 'CONT'} => {pid}")
            site.space("snapshot", linking, tmp_path, "--wait", 60)
            site.space("restore", tmp_path, "--as", f"{linking}{turn}", "--renumber")
            site.run(f"{linking}{turn}", 0, [program, "check"])
    site.space("remove", linking)


# The child gets no further than the system call that stores its message. Its tracer then holds it, or sends it
# to a handler that ends its first thread, or computes for ever.
HELD_RECEIVER = r"""
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/msg.h>
#include <sys/ptrace.h>
#include <sys/shm.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>
void end_thread(int signal) { syscall(SYS_exit, 0); }
void compute(int signal) { for (nice(19);;) continue; }
void* idle(void* unused) { for (;;) pause(); }
int main(int count, char** words) {
  int queue = msgget(1, IPC_CREAT | 0600), status;
  struct { long type; volatile long number; } own = {1, 7}, *shared = shmat(shmget(1, 16, IPC_CREAT | 0600), 0, 0);
  msgsnd(queue, &own, 8, 0);
  pid_t child = fork();
  if (child == 0) {
    signal(SIGUSR1, *words[1] == 'e' ? end_thread : compute);
    pthread_create(&(pthread_t){0}, 0, idle, 0);
    if (ptrace(PTRACE_TRACEME, 0, 0, 0) == 0 && raise(SIGSTOP) == 0) msgrcv(queue, shared, 8, 0, 0);
    return 1;
  }
  while (waitpid(child, &status, 0) == child && shared->number == 0) ptrace(PTRACE_SYSCALL, child, 0, 0);
  if (!WIFSTOPPED(status) || (*words[1] != 't' && ptrace(PTRACE_DETACH, child, 0, SIGUSR1) != 0)) return 1;
  puts("stored"), fflush(stdout), pause();
}
"""


@pytest.mark.parametrize("fate", ["traced", "ended", "computes"])
def test_a_receiver_that_never_returns_from_its_call_holds_up_no_snapshot(site, tmp_path, fate):
    program = tmp_path / "receiver"
    subprocess.run(["cc", "-pthread", "-xc", "-o", program, "-"], input=HELD_RECEIVER, text=True, check=True)
    with site.start(fate, 1, [program, fate]) as job:
        assert read_line(job.stdout).strip() == "stored"
        site.space("snapshot", fate, tmp_path, "--wait", 30)
    site.space("restore", tmp_path, "--as", f"{fate}2", "--renumber")
    show = "shmread(shmget(1, 0, 0), $got, 8, 8); print unpack 'q', $got unless msgrcv(msgget(1, 0), $left, 8, 0, 04000)"
    assert site.perl(f"{fate}2", 0, show) == "7"
    site.space("remove", fate)
