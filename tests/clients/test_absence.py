"""A program that asks its own kernel about a live process of another node gets the right answer, or is told."""

import errno
import os
import subprocess

import pytest
from localcluster import BIN, LocalCluster, run_checked

DYNAMIC, STATIC = (BIN.parent / "tests/clients" / name for name in ["seeker", "seeker-static"])
STATS = ["stat", "lstat", "fstatat", "statx", "syscall"]
OPENS = ["open", "open64", "openat", "__open_2", "__openat_2", "fopen", "opendir"]
LINKS = ["readlink", "readlinkat", "__readlink_chk", "__readlinkat_chk"]
PATHS = STATS + OPENS + LINKS + ["access", "eaccess", "faccessat", "syscall-access"]
SCHEDULER = ["getpriority", "sched_getscheduler", "sched_getparam", "sched_getaffinity", "prlimit"]
WAYS = [(program, way) for program in [DYNAMIC, STATIC] for way in PATHS]
NOBODY = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]
every_way = pytest.mark.parametrize("program, way", WAYS, ids=[f"{p.name}-{way}" for p, way in WAYS])


@pytest.fixture(scope="module")
def holder(cluster):
    """The pid of a process that lives on node 1."""
    command = cluster.command(1, ["sh", "-c", "echo $$; exec cat"])
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        pid = process.stdout.readline().strip()
        print("has it become cat?", file=process.stdin, flush=True)
        process.stdout.readline()
        yield pid


@pytest.fixture(scope="module")
def dead(cluster):
    return cluster.run(1, ["sh", "-c", "echo $$"]).stdout.strip()


def assert_told(done, pid):
    (line,) = done.stderr.splitlines()
    assert "another node" in line and "kill(pid, 0)" in line and line.endswith(f" {pid}")


@every_way
def test_a_path_finds_the_living_and_not_the_dead(cluster, holder, dead, program, way):
    for node in [0, 1]:
        for pid, error in [(holder, 0), (dead, errno.ENOENT)]:
            done = cluster.run(node, [program, way, pid])
            assert (done.stdout, done.stderr) == (f"{error}\n" * 2, "")


@pytest.mark.parametrize("options", ["-Wl,-z,lazy", "-Wl,-z,now,-z,relro", "-fno-plt", "-DTABLE"])
@pytest.mark.parametrize("opened", [False, True], ids=["linked", "opened"])
def test_a_library_that_was_linked_without_libc_finds_the_living(cluster, holder, dead, tmp_path, options, opened):
    """Its references name no version."""
    library, user = tmp_path / "library.so", tmp_path / "user"
    source = """int access(const char*, int);
#ifdef TABLE
int (*pointer)(const char*, int) = access;
#define access pointer
#endif
int look(char* path) { return access(path, 0); }"""
    run_checked(["gcc", "-shared", "-fPIC", "-nostdlib", options, "-x", "c", "-", "-o", library], input=source)
    look = f'((int (*)(char*))dlsym(dlopen("{library}", RTLD_LAZY), "look"))' if opened else "look"
    source = f"#include <dlfcn.h>\nint look(char*); int main(int count, char** words) {{ return -{look}(words[1]); }}"
    run_checked(["gcc", "-x", "c", "-", "-o", user, *([] if opened else ["-x", "none", library])], input=source)
    assert [cluster.run(0, [user, f"/proc/{pid}"], check=False).returncode for pid in (holder, dead)] == [0, 1]


def test_a_preloaded_wrapper_that_passes_a_call_on_finds_the_living(cluster, holder, tmp_path):
    wrapper = '#include <dlfcn.h>\nint access(const char* path, int mode) { return ((int (*)(const char*, int))dlsym(RTLD_NEXT, "access"))(path, mode); }'
    run_checked(["gcc", "-D_GNU_SOURCE", "-shared", "-fPIC", "-x", "c", "-", "-o", tmp_path / "wrapper.so"], input=wrapper)
    assert cluster.run(0, ["env", f"LD_PRELOAD={tmp_path}/wrapper.so", DYNAMIC, "access", holder]).stdout == "0\n" * 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: early-wrapper-passes-shim")
def test_so_does_one_that_a_librarys_constructor_calls_first(cluster, holder, tmp_path):
    def build(name, source, *more):
        run_checked(["gcc", "-w", "-D_GNU_SOURCE", "-fPIC", "-x", "c", "-", "-x", "none", "-o", tmp_path / name, *more], input=source)
        return tmp_path / name

    wrapper = build("wrapper.so", """#include <dlfcn.h>
static int (*next)(const char*, int);
int access(const char* path, int mode) { return (next = next ?: dlsym(RTLD_NEXT, "access"))(path, mode); }""", "-shared")
    early = build("early.so", '__attribute__((constructor)) void look(void) { access("/", 0); }', "-shared")
    user = build("user", "int main(int count, char** words) { return access(words[1], 0) != 0; }", "-Wl,--no-as-needed", early)
    assert cluster.run(0, ["env", f"LD_PRELOAD={wrapper}", user, f"/proc/{holder}"], check=False).returncode == 0


@pytest.mark.parametrize("program", [DYNAMIC, STATIC], ids=lambda path: path.name)
@pytest.mark.parametrize("way", SCHEDULER)
def test_the_scheduler_finds_the_living_and_not_the_dead(cluster, holder, dead, program, way):
    for node in [0, 1]:
        for pid, error in [(holder, 0), (dead, errno.ESRCH)]:
            done = cluster.run(node, [program, way, pid])
            assert (done.stdout, done.stderr) == (f"{error}\n" * 2, "")


def test_the_scheduler_gives_another_nodes_values(cluster):
    command = cluster.command(1, ["nice", "-n", "7", "chrt", "--batch", "0", "sh", "-c", "echo $$; read line"])
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        pid = int(process.stdout.readline())
        ask = f"import os; print(os.getpriority(0, {pid}), os.sched_getscheduler({pid}), *os.sched_getparam({pid}))"
        answers = {cluster.run(node, ["python3", "-c", ask]).stdout for node in [0, 1]}
    assert answers == {f"{min(os.nice(0) + 7, 19)} {os.SCHED_BATCH} 0\n"}


@pytest.mark.parametrize("program", [DYNAMIC, STATIC], ids=lambda path: path.name)
@pytest.mark.parametrize("door", ["", "syscall-"])
@pytest.mark.parametrize("way, elsewhere", [("tgkill", 0), ("pidfd_open", errno.ENOSYS)])
def test_a_call_that_needs_the_targets_kernel_says_dead_only_of_the_dead(cluster, holder, dead, program, door, way, elsewhere):
    for node, pid, error in [(0, holder, elsewhere), (1, holder, 0), (0, dead, errno.ESRCH), (1, dead, errno.ESRCH)]:
        done = cluster.run(node, [program, door + way, pid])
        assert (done.stdout, done.stderr) == (f"{error}\n" * 2, "")


def test_a_signal_for_a_thread_of_another_node_is_refused(cluster, holder):
    done = cluster.run(0, [DYNAMIC, "signal-thread", holder])
    assert done.stdout == f"{errno.EPERM}\n" * 2
    assert_told(done, holder)
    assert cluster.run(1, [DYNAMIC, "signal-thread", holder]).stdout == "0\n" * 2


@pytest.mark.parametrize("program", [DYNAMIC, STATIC], ids=lambda path: path.name)
@pytest.mark.parametrize("rest", ["", "/status", "/stat*"])
def test_glob_finds_the_living_and_not_the_dead(cluster, holder, dead, program, rest):
    for pid, error in [(holder, 0), (dead, errno.ENOENT)]:
        done = cluster.run(0, [program, "glob", pid + rest])
        assert (done.stdout, done.stderr) == (f"{error}\n" * 2, "")


@pytest.mark.parametrize("name", ["0{}", "{}x", "{}00000000000000", "-{}", "self/{}", "../dev/{}"])
def test_a_name_that_linux_lacks_too(cluster, holder, name):
    done = cluster.run(0, [DYNAMIC, "stat", name.format(holder)])
    assert (done.stdout, done.stderr) == (f"{errno.ENOENT}\n" * 2, "")


@pytest.mark.parametrize("program", [DYNAMIC, STATIC], ids=lambda path: path.name)
def test_an_entry_that_is_not_copied_is_refused(cluster, holder, program):
    done = cluster.run(0, [program, "open", f"{holder}/maps"])
    assert done.stdout == f"{errno.EACCES}\n" * 2
    assert_told(done, holder)


@pytest.mark.parametrize("script", [
    "[ -d /proc/{0} ] && [ -f /proc//{0}/./status ] && cd /proc && [ -d {0} ] && [ -d ../proc/{0}/ ]",
    "cat /proc/{0}/comm /proc/{0}/cmdline; readlink /proc/{0}/exe /proc/{0}/cwd; cut -d' ' -f1,2,22 /proc/{0}/stat",
    "ps -o pid,user,comm,args -p {0}",
    "ps -p {0},{0} | wc -l; ps --pid={0} -o pid=; ps -p{0} -o pid=; ps -q {0} -o pid=; ps -f {0} | wc -l",
])
@pytest.mark.parametrize("user", [[], NOBODY], ids=["root", "nobody"])
def test_scripts_see_what_the_home_node_does(cluster, holder, dead, script, user):
    for pid in [holder, dead]:
        there, home = (cluster.run(node, [*user, "sh", "-c", script.format(pid)], check=False, cwd="/") for node in [0, 1])
        assert (there.returncode, there.stdout, there.stderr) == (home.returncode, home.stdout, home.stderr)
        assert pid == dead or home.returncode == 0


@pytest.mark.parametrize("entry", ["cmdline", "comm", "stat", "statm", "status", ""])
def test_a_seek_from_the_end_is_as_on_the_home_node(cluster, holder, entry):
    script = f"open F, '/proc/{holder}/{entry}' or die; print sysseek(F, $_, 2) // $!, ' ' for -1, 0, 2"
    assert cluster.run(0, ["perl", "-e", script]).stdout == cluster.run(1, ["perl", "-e", script]).stdout


def test_a_watchdog_sees_its_process_end(cluster):
    command = cluster.command(1, [*NOBODY, "sh", "-c", "echo $$; read line"])
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, cwd="/") as process:
        pid = process.stdout.readline().strip()
        look = [*NOBODY, "sh", "-c", f"ps -o user= -p {pid}; [ -e /proc/{pid}/exe ]; echo $?"]
        assert cluster.run(0, look, cwd="/").stdout == "nobody\n0\n"
        assert cluster.run(0, ["cut", "-d ", "-f28,48", f"/proc/{pid}/stat"]).stdout == "0 0\n", "addresses are private"
        change = cluster.run(0, [*NOBODY, "chmod", "700", f"/run/keyspan/copies/{pid}"], check=False, cwd="/")
        assert "Read-only" in change.stderr
    assert cluster.run(0, look, cwd="/").stdout == "1\n"


def test_a_signal_still_ends_a_static_programs_open_of_a_fifo(cluster, tmp_path):
    os.mkfifo(tmp_path / "fifo")
    assert cluster.run(0, [STATIC, "alarm", tmp_path / "fifo"], check=False).returncode == errno.EINTR


def test_open_is_still_a_cancellation_point(cluster):
    assert cluster.run(0, [DYNAMIC, "cancel", "/dev/null"], check=False).returncode == 0


def test_open_keeps_its_mode(cluster, tmp_path):
    script = f"import os; os.umask(0); os.open('{tmp_path}/made', os.O_CREAT, 0o641)"
    cluster.run(0, ["python3", "-c", script])
    assert (tmp_path / "made").stat().st_mode & 0o7777 == 0o641


def test_a_crashed_machines_process_is_dead_only_with_its_locks_released(key):
    hold = f"$| = 1; $id = semget({key}, 1, 01600); semop($id, pack('s!3', 0, 1, 0x1000)); print qq($$\\n); <STDIN>"
    with LocalCluster(nodes=4) as own:
        with own.start(3, ["perl", "-e", hold], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
            pid = process.stdout.readline().strip()
            value = f"perl -e 'print 0 + semctl(semget({key}, 0, 0), 0, 12, 0)'"
            look = ["sh", "-c", f"ps -o comm= -p {pid}; [ -d /proc/{pid} ]; echo $?; {value}"]
            assert own.run(0, look).stdout == "perl\n0\n1"
            own.drill("crash", 3)
            assert own.run(0, look).stdout == "1\n0"


def test_root_needs_its_capability_to_signal_another_users_process(cluster):
    command = cluster.command(1, [*NOBODY, "sh", "-c", "echo $$; read line"])
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        ask = ["perl", "-e", f"print kill(0, {int(process.stdout.readline())}) ? 0 : $! + 0"]
        for node in [0, 1]:
            assert cluster.run(node, ask).stdout == "0"
            assert cluster.run(node, ["setpriv", "--bounding-set=-kill", "--inh-caps=-kill", *ask]).stdout == str(errno.EPERM)


# asker PID CALL: prints the call's errno.
ASKER = r"""#define _GNU_SOURCE
#include <errno.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(int argc, char** argv) {
  const int pid = atoi(argv[1]), call = atoi(argv[2]);
  long buffer[16] = {48};
  struct sched_param none = {0};
  char path[32];
  sprintf(path, "/proc/%d", pid);
  switch (call) {
    case 0: syscall(SYS_ioprio_get, 1, pid); break;
    case 1: syscall(SYS_ioprio_set, 1, pid, 0); break;
    case 2: syscall(SYS_ioprio_get, 2, pid); break;
    case 3: syscall(SYS_sched_getattr, pid, buffer, 48, 0); break;
    case 4: syscall(SYS_sched_setattr, pid, buffer, 0); break;
    case 5: sched_setscheduler(pid, SCHED_OTHER, &none); break;
    case 6: sched_setparam(pid, &none); break;
    case 7: sched_rr_get_interval(pid, (void*)buffer); break;
    case 8: if (chdir(path) == 0) errno = 0;
  }
  printf("%d", errno);
}"""


@pytest.mark.parametrize("linking", ["-pie", "-static"])
def test_no_call_about_another_nodes_process_takes_it_for_dead(cluster, dead, tmp_path, linking):
    run_checked(["gcc", linking, "-x", "c", "-", "-o", tmp_path / "asker"], input=ASKER)
    with cluster.start(1, ["setsid", "-w", "sh", "-c", "echo $$; read line"], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        pid = int(process.stdout.readline())
        for call, (refusal, absence) in enumerate([(errno.EPERM, errno.ESRCH)] * 8 + [(errno.EACCES, errno.ENOENT)]):
            asked = [cluster.run(node, [tmp_path / "asker", target, call]) for node, target in ((1, pid), (0, pid), (0, dead))]
            assert [(int(done.stdout), "another node" in done.stderr) for done in asked] == [(0, False), (refusal, True), (absence, False)], call


def test_realpath_follows_another_nodes_links_and_refuses_its_folder(cluster, dead):
    with cluster.start(1, ["sh", "-c", "echo $$; read line"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, cwd="/usr") as process:
        pid = int(process.stdout.readline())
        script = "import ctypes, sys; resolve = ctypes.CDLL('libc.so.6', use_errno=True).realpath; resolve.restype = ctypes.c_char_p\n"
        script += "for path in sys.argv[1:]: print(resolve(path.encode(), None) or ctypes.get_errno())"
        done = cluster.run(0, ["/usr/bin/python3", "-c", script, f"/proc/{pid}/cwd", f"/proc/{pid}", f"/proc/{dead}"])
        assert done.stdout.split() == ["b'/usr'", str(errno.EACCES), str(errno.ENOENT)] and "another node" in done.stderr


def test_another_nodes_processors_and_limits_are_read_with_the_callers_rights(cluster):
    bound = ["taskset", "-c", max(os.sched_getaffinity(0)), "prlimit", "--nofile=70:90", "--fsize=12345:unlimited"]
    with cluster.start(1, [*bound, *NOBODY, "sh", "-c", "echo $$; read line"], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        ask = "taskset -p {0}; prlimit -p {0} 2>&1; true".format(int(process.stdout.readline()))
        for caller in [], NOBODY, ["setpriv", "--reuid=7"]:
            there, here = (cluster.run(node, [*caller, "sh", "-c", ask]).stdout for node in (1, 0))
            assert here == there and ("12345" in here or caller != NOBODY)


@pytest.mark.parametrize("call", ["os.sched_setaffinity({}, [0])", "resource.prlimit({}, 4, (0, 0))", "os.getpriority(1, {})"])
def test_what_only_its_own_node_can_do_does_not_call_a_process_dead(cluster, dead, call):
    with cluster.start(1, ["setsid", "-w", "sh", "-c", "echo $$; read line"], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        for pid, error in (int(process.stdout.readline()), "PermissionError"), (dead, "ProcessLookupError"):
            said = cluster.run(0, ["python3", "-c", "import os, resource; " + call.format(pid)], check=False).stderr
            assert error in said and ("another node" in said) == (pid != dead)


def test_another_nodes_priority_is_set_with_the_callers_rights(cluster):
    callers = [([], 12), (NOBODY, 14), (NOBODY, 13), (["setpriv", "--reuid=7"], 19), ([], 13),
               (["setpriv", "--bounding-set=-sys_nice", "--inh-caps=-sys_nice"], 15)]
    with cluster.start(1, [*NOBODY, "sh", "-c", "echo $$; read line"], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        ask = "print setpriority(0, {0}, shift) ? 0 : $! + 0, ' ', getpriority 0, {0}".format(int(process.stdout.readline()))
        for node in 1, 0:
            answers = [cluster.run(node, [*caller, "perl", "-e", ask, nice]).stdout for caller, nice in callers]
            assert answers == ["0 12", "0 14", f"{errno.EACCES} 14", f"{errno.EPERM} 14", "0 13", f"{errno.EPERM} 13"]


def test_the_priority_of_a_process_that_keeps_signalling_is_not_its_relays(cluster):
    ask = """$| = 1; $SIG{USR1} = 'IGNORE'; print "$$\\n"; $pid = <STDIN>;
        print 0 + grep { setpriority(0, $pid, 19); getpriority(0, $pid) != 19 } 1 .. 300"""
    with cluster.start(0, ["perl", "-e", ask], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as asker:
        send = f'$| = 1; print "$$\\n"; 1 while kill USR1, {int(asker.stdout.readline())}'
        with cluster.start(1, ["perl", "-e", send], stdout=subprocess.PIPE) as sender:
            assert asker.communicate(sender.stdout.readline())[0] == "0"
