"""Programs that load libraries later than usual."""

import errno
import subprocess

import pytest
from localcluster import BIN, run_checked

FOLDER = BIN.parent / "tests/clients"
AUDITED = ["env", "LD_AUDIT=/usr/lib/x86_64-linux-gnu/audit/sotruss-lib.so", "SOTRUSS_FROMLIST=none"]


@pytest.mark.parametrize("prefix", [AUDITED, ["valgrind", "-q"]], ids=["audited", "valgrind"])
def test_the_program_makes_an_object_of_the_cluster(cluster, prefix):
    made = cluster.run(0, [*prefix, "ipcmk", "--semaphore", 7])
    assert made.returncode == 0, made.stderr
    assert prefix != AUDITED or made.stderr == ""
    assert "nsems = 7" in cluster.run(1, ["ipcs", "--semaphores", "--id", made.stdout.split()[-1]]).stdout


@pytest.mark.parametrize("library, told", [(FOLDER / "libplugin.so", True), ("libresolv.so.2", False)])
def test_a_static_program_is_told_that_a_plugin_makes_local_keys(cluster, library, told):
    done = cluster.run(0, [FOLDER / "plugin-host", library])
    assert done.returncode == 0 and ("may differ between nodes" in done.stderr) == told


def test_a_program_with_a_thread_sanitizer_of_its_own(cluster, tmp_path):
    source = "#include <sys/sem.h>\nint main(void) { return semctl(semget(IPC_PRIVATE, 1, 0600), 0, IPC_RMID); }"
    run_checked(["gcc", "-fsanitize=thread", "-static-libtsan", "-x", "c", "-", "-o", tmp_path / "sanitized"], input=source)
    assert cluster.run(0, ["setarch", "-R", tmp_path / "sanitized"]).stderr == ""


@pytest.mark.parametrize("library", [
    "int signal, sigset, dup, remove, unlink, splice; int use(void) { return signal = sigset = dup = remove = unlink = splice = 0; }",
    "int __sigaction(int, void*, void*); int sigaction(int s, void* a, void* o) { return __sigaction(s, a, o); } int use(void) { return sigaction(1, 0, 0); }",
], ids=["variables", "wrapper"])
def test_a_library_may_define_names_that_the_shim_has(cluster, tmp_path, library):
    run_checked(["gcc", "-w", "-shared", "-fPIC", "-x", "c", "-", "-o", tmp_path / "library.so"], input=library)
    run_checked(["gcc", "-x", "c", "-", "-x", "none", tmp_path / "library.so", "-o", tmp_path / "user"], input="int use(void); int main(void) { return use(); }")
    cluster.run(0, [tmp_path / "user"])


@pytest.mark.parametrize("names", [
    "wait send kill access flock system clone",
    "read write open stat mmap",
], ids=["versioned", "plain"])
@pytest.mark.parametrize("definition, use", [("int NAME = 7;", "NAME"), ("int NAME(void) { return 7; }", "NAME()")], ids=["variable", "function"])
def test_a_library_keeps_what_it_calls_by_a_common_word(cluster, tmp_path, names, definition, use):
    library = "".join(definition.replace("NAME", name) for name in names.split())
    library += "int use(void) { return %s ? 7 : 1; }" % " && ".join(f"{use.replace('NAME', name)} == 7" for name in names.split())
    run_checked(["gcc", "-fno-builtin", "-shared", "-fPIC", "-x", "c", "-", "-o", tmp_path / "library.so"], input=library)
    run_checked(["gcc", "-x", "c", "-", "-x", "none", tmp_path / "library.so", "-o", tmp_path / "user"], input="int use(void); int main(void) { return use(); }")
    assert cluster.run(0, [tmp_path / "user"], check=False, stdin=subprocess.DEVNULL).returncode == 7


@pytest.mark.parametrize("linking", ["-pie", "-no-pie -fno-pic", "-Wl,-z,now"])
def test_a_program_reaches_its_librarys_names_too(cluster, tmp_path, linking):
    """Keyspan's own wrappers, such as that of open64, must not call them."""
    library = "int stat[3] = {1, 2, 3}; int* last = stat + 2; double open(double x) { return 2 * x + *last; }"
    program = "extern int stat[3]; double open(double); int open64(char*, int); int main(void) { return stat[1] + open(1) + (open64(\"/\", 0) > 2); }"
    run_checked(["gcc", "-fno-builtin", "-shared", "-fPIC", "-x", "c", "-", "-o", tmp_path / "library.so"], input=library)
    run_checked(["gcc", *linking.split(), "-x", "c", "-", "-x", "none", tmp_path / "library.so", "-o", tmp_path / "user"], input=program)
    assert cluster.run(0, [tmp_path / "user"], check=False).returncode == run_checked([tmp_path / "user"], check=False).returncode == 8


def test_a_librarys_wrapper_of_open_stays_behind_keyspans(cluster, tmp_path):
    library = 'void* dlsym(void*, char*); int open(char* path, int flags) { return ((int (*)())dlsym((void*)-1, "open"))(path, flags); }'
    run_checked(["gcc", "-shared", "-fPIC", "-x", "c", "-", "-o", tmp_path / "library.so"], input=library)
    run_checked(["gcc", "-x", "c", "-", "-x", "none", tmp_path / "library.so", "-o", tmp_path / "user"], input="int open(char*, int); int main(int n, char** words) { return open(words[1], 0) < 0; }")
    with cluster.start(1, ["sh", "-c", "echo $$; read line"], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        cluster.run(0, [tmp_path / "user", f"/proc/{int(process.stdout.readline())}/stat"])


def test_a_deeply_bound_plugin_that_a_constructor_opens_keeps_its_own_send(cluster, tmp_path):
    def build(name, source, *more):
        run_checked(["gcc", "-D_GNU_SOURCE", "-fPIC", "-x", "c", "-", "-x", "none", "-o", tmp_path / name, *more], input=source)
        return tmp_path / name

    own = build("own.so", "int send(void) { return 7; }", "-shared")
    plugin = build("plugin.so", "int send(void); int use(void) { return send(); }", "-shared", own)
    opener = build("opener.so", f"""#include <dlfcn.h>
void* plugin;
__attribute__((constructor)) void load(void) {{ plugin = dlopen("{plugin}", RTLD_LAZY | RTLD_DEEPBIND); }}
int run(void) {{ return ((int (*)(void))dlsym(plugin, "use"))(); }}""", "-shared")
    assert cluster.run(0, [build("user", "int run(void); int main(void) { return run(); }", opener)], check=False).returncode == 7


def test_a_search_for_the_next_stat_reaches_the_shim(cluster, tmp_path):
    """This is why not every wrapper can have libc's version."""
    program = "int main(void) { Dl_info found; return !dladdr(dlsym(RTLD_NEXT, \"stat\"), &found) || puts(found.dli_fname) < 0; }"
    run_checked(["gcc", "-D_GNU_SOURCE", "-include", "dlfcn.h", "-include", "stdio.h", "-x", "c", "-", "-o", tmp_path / "user"], input=program)
    assert "keyspan" in cluster.run(0, [tmp_path / "user"]).stdout


@pytest.mark.parametrize("call", ["posix_spawn", "posix_spawnp"])
@pytest.mark.parametrize("linking", ["-pie", "-no-pie"])
@pytest.mark.parametrize("version, status", [("2.2.5", 3), ("2.15", errno.ENOEXEC)])
def test_only_an_old_programs_spawn_gives_a_plain_script_to_the_shell(cluster, tmp_path, call, linking, version, status):
    source = f"""#include <spawn.h>
#include <sys/wait.h>
__asm__(".symver {call}, {call}@GLIBC_{version}");
int main(int status, char** words) {{
  const int error = {call}(0, words[1], 0, 0, words + 1, 0);
  return error != 0 ? error : wait(&status) < 0 ? 1 : WEXITSTATUS(status);
}}"""
    run_checked(["gcc", linking, "-x", "c", "-", "-o", tmp_path / "user"], input=source)
    (tmp_path / "script").write_text("exit 3")
    (tmp_path / "script").chmod(0o755)
    command = [tmp_path / "user", tmp_path / "script"]
    assert run_checked(command, check=False).returncode == cluster.run(0, command, check=False).returncode == status


def status_of_tracing_after_an_inline_open(cluster, tmp_path, prelude):
    """LeakSanitizer opens files like this, and later must trace the program."""
    source = """#include <signal.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>
int main(void) {
  PRELUDE;
  long result = SYS_open;
  __asm__ volatile("syscall" : "+a"(result) : "D"("/dev/null"), "S"(0L) : "rcx", "r11", "memory");
  if (fork() == 0) return ptrace(PTRACE_SEIZE, getppid(), 0, 0) != 0;
  int status = 0;
  return result < 0 || wait(&status) < 0 || status != 0;
}"""
    run_checked(["gcc", f"-DPRELUDE={prelude}", "-x", "c", "-", "-o", tmp_path / "user"], input=source)
    return cluster.run(0, [tmp_path / "user"], check=False).returncode


def test_an_inline_open_leaves_a_program_without_handlers_untraced(cluster, tmp_path):
    assert status_of_tracing_after_an_inline_open(cluster, tmp_path, "") == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: leak-sanitizer-fails-with-handler")
def test_an_inline_open_leaves_a_program_with_a_handler_untraced(cluster, tmp_path):
    assert status_of_tracing_after_an_inline_open(cluster, tmp_path, "signal(SIGINT, _exit)") == 0


def test_a_thread_sanitizer_runs_no_handler_inside_a_call(cluster, tmp_path):
    source = """#include <signal.h>
#include <sys/sem.h>
#include <sys/time.h>
#include <time.h>
int set; volatile int handled;
void post(int signal) { semop(set, &(struct sembuf){1, 1, 0}, 1); if (++handled == 500) setitimer(ITIMER_REAL, &(struct itimerval){0}, 0); }
int main(void) {
  set = semget(IPC_PRIVATE, 2, 0600);
  signal(SIGALRM, post);
  setitimer(ITIMER_REAL, &(struct itimerval){{0, 2000}, {0, 2000}}, 0);
  while (time(0) > 0 && handled < 500) {  // the sanitizer runs handlers in time()
    for (volatile int spins = 0; spins < 20000; ++spins) {}
    if (semctl(set, 0, GETVAL) != 0) return 1;
  }
}"""
    run_checked(["gcc", "-fsanitize=thread", "-x", "c", "-", "-o", tmp_path / "sanitized"], input=source)
    cluster.run(0, ["env", "TSAN_OPTIONS=report_bugs=0", "setarch", "-R", tmp_path / "sanitized"], timeout=20)


def test_a_sanitizer_does_not_put_off_a_one_shot_handler_that_it_never_sees_on_linux(cluster, tmp_path):
    source = """#define _GNU_SOURCE
#include <signal.h>
#include <unistd.h>
volatile int handled;
void note(int signal) { handled = 1; }
int main(void) {
  sysv_signal(SIGALRM, note), ualarm(10000, 0);
  while (!handled) {}
  return sysv_signal(SIGALRM, SIG_IGN) != SIG_DFL;
}"""
    run_checked(["gcc", "-fsanitize=thread", "-x", "c", "-", "-o", tmp_path / "sanitized"], input=source)
    cluster.run(0, ["env", "TSAN_OPTIONS=report_bugs=0", "setarch", "-R", tmp_path / "sanitized"], timeout=20)


def test_a_call_runs_none_of_the_programs_string_functions(cluster, tmp_path):
    """A sanitizer has such functions, and runs handlers in them."""
    source = """#include <sys/msg.h>
#include <sys/shm.h>
typedef unsigned long size;
int used;
void* memmove(char* to, char* from, size n) { for (used = 1; n--;) to[n] = from[n]; return to; }
void* memset(char* to, int byte, size n) { for (used = 1; n--;) to[n] = byte; return to; }
size strlen(char* text) { used = 1; return *text ? 1 + strlen(text + 1) : 0; }
char* stpcpy(char* to, char* from) { used = 1; return (*to = *from) ? stpcpy(to + 1, from + 1) : to; }
int main(void) {
  static long message[100] = {1};
  used = 0;
  const int queue = msgget(IPC_PRIVATE, 0600);
  if (msgsnd(queue, message, 700, 0) != 0 || msgrcv(queue, message, 700, 0, 0) != 700) return 2;
  return shmdt(shmat(shmget(IPC_PRIVATE, 1, 0600), 0, 0)) != 0 ? 2 : used;
}"""
    run_checked(["gcc", "-w", "-fno-builtin", "-rdynamic", "-x", "c", "-", "-o", tmp_path / "user"], input=source)
    cluster.run(0, [tmp_path / "user"])


@pytest.mark.parametrize("stub, call", [
    ("stat(char* path, void* file) { return __xstat(1, path, file); }", 'stat("/", file) | __xstat(1, "/", file)'),
    ("lstat(char* path, void* file) { return __lxstat64(1, path, file); }", 'lstat("/", file) | lstat64("/", file)'),
    ("fstat(int descriptor, void* file) { return __fxstat(1, descriptor, file); }", "fstat(1, file)"),
    ("fstatat(int folder, char* path, void* file, int flags) { return __fxstatat(1, folder, path, file, flags); }", 'fstatat(0, "/", file, 0)'),
    ('stat(char* path, void* file) { return 0; }', 'stat("/absent", file) | stat64("/", file)'),
], ids=["stat", "lstat", "fstat", "fstatat", "no-stub"])
def test_a_library_may_export_an_old_stub_of_stat(cluster, tmp_path, stub, call):
    library = f"int {stub} int use(void) {{ long file[32]; return {call}; }}"
    run_checked(["gcc", "-w", "-shared", "-fPIC", "-x", "c", "-", "-o", tmp_path / "library.so"], input=library)
    run_checked(["gcc", "-x", "c", "-", "-x", "none", tmp_path / "library.so", "-o", tmp_path / "user"], input="int use(void); int main(void) { return use(); }")
    cluster.run(0, [tmp_path / "user"])
