"""A pid stands for one process, from every node and by every way of asking, and a sender keeps its rights."""

import collections
import errno
import json
import os
import shutil
import signal
import struct
import subprocess
import tempfile
from pathlib import Path

import pytest
from localcluster import BIN, LocalCluster, eventually

PIPES = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE)
every_onlooker = pytest.mark.parametrize("onlooker", [BIN.parent / "tests/clients" / name for name in ["onlooker", "onlooker-static"]], ids=lambda path: path.name)

# Prints its pid, then takes each line of input for its name.
NAMED = ["perl", "-e", '$| = 1; print "$$\\n"; while (<STDIN>) { chomp; $0 = $_; print "ok\\n" }']


def ask(process, line=""):
    print(line, file=process.stdin, flush=True)
    return process.stdout.readline().strip()


def pollers(target, count):
    """They print their pids, then send signal 0 until it fails or they lose their parent, and print the errno."""
    script = f"""$| = 1; $parent = $$;
        for (1..{count}) {{ next if fork; print "$$\\n"; 1 while getppid == $parent && kill 0, {target}; printf "%d\\n", $!; exit }}
        <STDIN>"""
    return ["perl", "-e", script]


@every_onlooker
def test_a_process_that_sends_signals_here_still_looks_like_itself(cluster, onlooker):
    with cluster.start(0, NAMED, **PIPES) as target, cluster.start(1, pollers(target.stdout.readline(), 1), **PIPES) as sender:
        pid = sender.stdout.readline().strip()
        assert set(cluster.run(0, [onlooker, "stare", pid, 300]).stdout.split()) == {"perl"}
        listed = cluster.run(0, ["sh", "-c", f"for i in $(seq 20); do ps -o comm= -p {pid}; done"]).stdout
        assert listed.split() == ["perl"] * 20


def test_hidepid_does_not_keep_a_reply_from_a_sender(cluster):
    user = ["setpriv", "--reuid=61007", "--regid=61007", "--clear-groups"]
    with cluster.start(0, [*user, *NAMED], **PIPES) as target, cluster.start(1, [*user, *pollers(target.stdout.readline(), 1)], **PIPES) as sender:
        replies = cluster.command(0, [*user, "perl", "-e", f"print scalar grep {{ kill 'WINCH', {sender.stdout.readline()} }} 1..500"])
        hidden = ["unshare", "--mount", "sh", "-c", 'mount -t proc -o hidepid=noaccess proc /proc && exec "$@"', "sh", *replies]
        assert subprocess.run(hidden, cwd="/", capture_output=True, text=True, timeout=60).stdout == "500"


def test_a_sender_looks_like_itself_while_something_is_mounted(cluster):
    mounts = ["unshare", "--mount", "perl", "-e", "syscall 272, 0x20000 while 1"]  # unshare(CLONE_NEWNS)
    with cluster.start(0, NAMED, **PIPES) as target, cluster.start(1, pollers(target.stdout.readline(), 1), **PIPES) as sender:
        with subprocess.Popen(mounts) as mounter:
            try:
                seen = cluster.run(0, [BIN.parent / "tests/clients/onlooker-static", "stare", sender.stdout.readline().strip(), 1000])
            finally:
                mounter.kill()
    assert set(seen.stdout.split()) == {"perl"}


@every_onlooker
@pytest.mark.parametrize("home", [0, 1], ids=["same-node", "other-node"])
def test_open_entries_follow_their_process_to_its_end(cluster, onlooker, home):
    with cluster.start(home, NAMED, **PIPES) as watched:
        with cluster.start(0, [onlooker, "hold", watched.stdout.readline().strip()], **PIPES) as holder:
            assert ask(holder).split() == ["perl"] * 3
            ask(watched, "renamed")
            assert ask(holder).split() == ["renamed"] * 3
            watched.communicate()
            assert ask(holder).split() == ["ESRCH"] * 3


@every_onlooker
def test_open_entries_do_not_pass_to_the_pids_next_owner(cluster, onlooker):
    with cluster.start(1, NAMED, **PIPES) as first:
        pid = int(first.stdout.readline())
        with cluster.start(0, [onlooker, "hold", pid], **PIPES) as holder:
            assert ask(holder).split() == ["perl"] * 3
            first.communicate()
            # clone3, with set_tid.
            script = f"""$| = 1; $tid = pack 'i', {pid}; $arguments = pack 'Q8 P Q', 0, 0, 0, 0, 17, 0, 0, 0, $tid, 1;
                if (syscall 435, $arguments, 80) {{ wait }} else {{ print syscall(39), "\\n"; <STDIN> }}"""
            with cluster.start(1, ["perl", "-e", script], **PIPES) as second:
                assert int(second.stdout.readline()) == pid
                assert ask(holder).split() == ["ESRCH"] * 3


@pytest.mark.parametrize("entry", ["stat", "status", "comm"])
def test_a_descriptor_that_came_across_an_exec_knows_of_the_end(cluster, entry):
    with cluster.start(1, NAMED, **PIPES) as watched:
        script = f"exec 3</proc/{watched.stdout.readline().strip()}/{entry}; echo open; read line; cat <&3 2>&1"
        with cluster.start(0, ["sh", "-c", script], **PIPES) as shell:
            assert shell.stdout.readline() == "open\n"
            watched.communicate()
            assert "No such process" in ask(shell)


@pytest.mark.parametrize("read", [
    "os.readv(file, [bytearray(9)])",
    "os.preadv(file, [bytearray(9)], 0)",
    "libc.fgetc(ctypes.c_void_p(libc.fdopen(file, b'r')))",
    "os.dup2(file, 0), libc.getchar()",
], ids=["readv", "preadv", "fdopen", "stdin"])
def test_every_way_to_read_a_descriptor_knows_of_the_end(cluster, read):
    with cluster.start(1, NAMED, **PIPES) as watched:
        script = f"""import ctypes, os
libc = ctypes.CDLL(None, use_errno=True)
libc.fdopen.restype = ctypes.c_void_p
file = os.open("/proc/{watched.stdout.readline().strip()}/comm", os.O_RDONLY)
input("open\\n")
try:
    {read}
    print(ctypes.get_errno())
except OSError as error:
    print(error.errno)"""
        with cluster.start(0, ["/usr/bin/python3", "-c", script], **PIPES) as reader:
            assert reader.stdout.readline() == "open\n"
            watched.communicate()
            assert ask(reader) == str(errno.ESRCH)


@pytest.mark.parametrize("home", [0, 1], ids=["same-node", "other-node"])
@pytest.mark.parametrize("move", ["os.sendfile(1, file, None, 9)", "os.splice(file, 1, 9)"], ids=["sendfile", "splice"])
def test_an_entry_cannot_be_spliced(cluster, move, home):
    with cluster.start(home, NAMED, **PIPES) as watched:
        script = f"import os; file = os.open('/proc/{watched.stdout.readline().strip()}/comm', os.O_RDONLY); {move}"
        assert "Invalid argument" in cluster.run(0, ["/usr/bin/python3", "-c", script], check=False).stderr


@pytest.mark.parametrize("home", [0, 1], ids=["same-node", "other-node"])
def test_an_entry_has_no_size_and_no_end_to_seek(cluster, home):
    with cluster.start(home, NAMED, **PIPES) as watched:
        script = f"open F, '/proc/{watched.stdout.readline().strip()}/status'; print 0 + -s F, ' ', sysseek(F, 0, 2) // 0 + $!"
        assert cluster.run(0, ["perl", "-e", script]).stdout == f"0 {errno.EINVAL}"


@pytest.mark.parametrize("home", [0, 1], ids=["same-node", "other-node"])
def test_an_entry_can_be_read_as_wide_characters(cluster, home):
    with cluster.start(home, NAMED, **PIPES) as watched:
        path = f"/proc/{watched.stdout.readline().strip()}/status"
        assert cluster.run(0, [BIN.parent / "tests/clients/wide-reader", path]).stdout == "Name:\tperl\n"


def test_a_listing_has_pid_1(cluster):
    assert "1" in cluster.run(0, ["ls", "/proc"]).stdout.split()


def test_a_programs_file_is_found_through_its_entry(cluster):
    with cluster.start(1, NAMED, **PIPES) as watched:
        script = f"test /proc/{watched.stdout.readline().strip()}/exe -ef $(command -v perl)"
        assert cluster.run(0, ["sh", "-c", script], check=False).returncode == 0


def test_an_entry_can_be_copied(cluster, tmp_path):
    with cluster.start(1, NAMED, **PIPES) as watched:
        cluster.run(0, ["cp", f"/proc/{watched.stdout.readline().strip()}/status", tmp_path])
    assert (tmp_path / "status").read_text().startswith("Name:\tperl\n")


@pytest.mark.parametrize("first", ["read line", "(read line)", "head -n 1 >/dev/null"])
def test_commands_that_share_a_descriptor_share_its_offset(cluster, first):
    with cluster.start(1, NAMED, **PIPES) as watched:
        script = f"{{ {first}; cat; }} </proc/{watched.stdout.readline().strip()}/status"
        assert cluster.run(0, ["sh", "-c", script]).stdout.startswith("Umask:")


@pytest.mark.parametrize("steps", [
    "other = os.dup(file); os.read(file, 5)",
    "os.read(file, 9); other = os.dup(file); os.lseek(file, 0, os.SEEK_SET); os.read(file, 5)",
], ids=["dup", "rewind"])
def test_copies_of_a_descriptor_keep_one_offset(cluster, steps):
    with cluster.start(1, NAMED, **PIPES) as watched:
        script = f"import os; file = os.open('/proc/{watched.stdout.readline().strip()}/status', os.O_RDONLY); {steps}; os.read(file, 5); print(os.lseek(other, 0, os.SEEK_CUR))"
        assert cluster.run(0, ["/usr/bin/python3", "-c", script]).stdout == "10\n"


def test_the_first_read_of_an_inherited_descriptor_is_fresh(cluster):
    with cluster.start(1, NAMED, **PIPES) as watched:
        script = f"exec 3</proc/{watched.stdout.readline().strip()}/comm; echo open; read line; head <&3; true"
        with cluster.start(0, ["sh", "-c", script], **PIPES) as shell:
            shell.stdout.readline()
            ask(watched, "renamed")
            assert ask(shell) == "renamed"


def test_a_reader_of_a_silent_nodes_process_can_be_killed(tmp_path):
    (tmp_path / "patient.toml").write_text("lease_ms = 60000\n")
    with LocalCluster(4, ["--config", tmp_path / "patient.toml"]) as own, own.start(3, NAMED, **PIPES) as watched:
        script = f"$| = 1; open F, '/proc/{watched.stdout.readline().strip()}/comm' or die; print qq(open\\n); <STDIN>; alarm 1; sysread F, $_, 9"
        with own.start(0, ["perl", "-e", script], **PIPES) as reader:
            assert reader.stdout.readline() == "open\n"
            own.drill("pause", 3)
            try:
                reader.communicate("\n", timeout=30)
            finally:
                own.drill("resume", 3)
            assert reader.returncode == -signal.SIGALRM


def test_kill_gives_esrch_when_the_targets_node_loses_its_programs():
    errors = collections.Counter()
    with LocalCluster(nodes=3) as own:
        for _ in range(4):
            eventually(lambda: own.run(2, ["true"], check=False).returncode == 0)
            with own.start(2, NAMED, **PIPES) as target, own.start(1, pollers(target.stdout.readline(), 16), **PIPES) as askers:
                for _ in range(16):
                    askers.stdout.readline()
                status = subprocess.check_output([BIN / "keyspan", "status", "--dir", own.directory, "--node", "2", "--json"])
                os.kill(json.loads(status)["warden_pid"], signal.SIGKILL)
                errors.update(int(askers.stdout.readline()) for _ in range(16))
    assert set(errors) == {errno.ESRCH}


class TestANodeWithNoPidsLeft:
    @pytest.fixture
    def twins(self, cluster):
        """A process of node 1, and one of node 0 that evaluates lines. Its child has the first one's pid, as
        it would get by itself before Linux 6.14, once its node's range was full."""
        with cluster.start(1, NAMED, **PIPES) as bystander:
            pid = int(bystander.stdout.readline())
            script = f"""$| = 1; $tid = pack 'i', {pid}; $arguments = pack 'Q8 P Q', 0, 0, 0, 0, 17, 0, 0, 0, $tid, 1;
                pipe $out, $in;
                unless (syscall 435, $arguments, 80) {{ close $in; <$out>; syscall 60, 0 }}
                print eval, "\\n" while <STDIN>"""
            with cluster.start(0, ["perl", "-e", script], stderr=subprocess.PIPE, **PIPES) as parent:
                assert ask(parent, "1") == "1"
                yield pid, bystander, parent

    def test_a_signal_for_a_shared_pid_is_refused(self, twins):
        pid, bystander, parent = twins
        assert ask(parent, f"kill(9, {pid}) ? 0 : 0 + $!") == str(errno.EPERM)
        assert ask(bystander, "alive") == "ok"
        assert "pids_per_node" in parent.communicate()[1]

    def test_a_signal_reaches_the_only_process_with_the_pid(self, twins):
        pid, bystander, parent = twins
        bystander.communicate()
        assert ask(parent, f"kill(9, {pid}) && wait && $?") == "9"

    @pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: kill-hits-other-node")
    def test_a_third_nodes_signal_for_a_shared_pid_is_refused_at_once(self, cluster, twins):
        assert cluster.run(2, ["sh", "-c", f"kill {twins[0]}"], check=False).returncode != 0

    def test_it_is_refused_once_the_node_has_noticed_and_until_its_process_ends(self, cluster, twins):
        pid, bystander, parent = twins
        # Its first look would have found the kernel's cursor there.
        assert ask(parent, f"open F, '>/proc/sys/kernel/ns_last_pid'; 0 < syswrite F, {pid}") == "1"
        harmless = ["perl", "-e", f"print kill('CONT', {pid}) ? 0 : 0 + $!"]
        eventually(lambda: cluster.run(2, harmless).stdout == str(errno.EPERM))
        assert "pids_per_node" in cluster.run(2, ["sh", "-c", f"kill {pid}"], check=False).stderr
        assert ask(bystander, "alive") == "ok"
        assert ask(parent, "close $in; wait") == str(pid)
        eventually(lambda: cluster.run(2, harmless).stdout == "0")


class TestPrivilegedPrograms:
    USER = ["setpriv", "--reuid=4001", "--regid=4001", "--clear-groups"]

    @pytest.fixture
    def perl(self):
        with tempfile.TemporaryDirectory(prefix="keyspan-") as name:
            if os.statvfs(name).f_flag & os.ST_NOSUID:
                pytest.skip("the temporary folder is mounted nosuid")
            os.chmod(name, 0o755)
            yield Path(shutil.copy(shutil.which("perl"), name))

    @pytest.mark.parametrize("owner, answer", [(4001, 0), (4003, errno.EPERM)])
    def test_a_set_user_id_program_signals_as_its_real_user_too(self, cluster, perl, owner, answer):
        os.chown(perl, 4002, -1)
        perl.chmod(0o4755)
        with cluster.start(1, ["setpriv", f"--reuid={owner}", *NAMED], cwd="/", **PIPES) as target:
            script = f"print kill(15, {int(target.stdout.readline())}) ? 0 : 0 + $!"
            assert cluster.run(0, [*self.USER, perl, "-e", script], cwd="/").stdout == str(answer)

    @pytest.mark.parametrize("capability, answer", [(15, 0), (13, errno.EACCES)], ids=["ipc-owner", "net-raw"])
    def test_file_capabilities_count(self, cluster, perl, key, capability, answer):
        os.setxattr(perl, "security.capability", struct.pack("<5I", 0x02000001, 1 << capability, 0, 0, 0))
        made = cluster.run(1, ["perl", "-e", f"print 0 + semget({key}, 1, 01600), ' ', 0 + shmget({key}, 8, 01600)"])
        semaphore, segment = made.stdout.split()
        script = f"""print semop({semaphore}, pack 's!3', 0, 1, 0) ? 0 : 0 + $!, ' ';
            print syscall(30, {segment}, 0, 0) != -1 ? 0 : 0 + $!"""
        assert cluster.run(0, [*self.USER, perl, "-e", script], cwd="/").stdout == f"{answer} {answer}"
