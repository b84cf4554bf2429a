"""A node whose threads only sleep on a page has no right to write it, however often their waits restart."""

import ctypes
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from conda_forge import Glibc
from localcluster import BIN, LocalCluster, eventually, run_checked
from support import cgroup_of, program_of
from test_escapes import DYNAMIC

IDLER = DYNAMIC.with_name("idler")
KINDS, UNTIMED = 7, 5
DATA = ["7"] * KINDS
LIMITED = ["prlimit", f"--as={1 << 30}"]
NO_VIEW = "has no read-only view"


class Idler:
    """Has a thread asleep in each kind of wait."""

    def __init__(self, cluster, node, program, *jail, tool=IDLER, under=(), make="make", **options):
        self.cluster, self.tool = cluster, tool
        self.segment = cluster.run(0, [tool, make]).stdout.strip()
        self.runner = cluster.start(node, [*under, program, "wait", self.segment, *jail], stdout=subprocess.PIPE, **options)
        self.pid = program_of(self.runner)
        eventually(lambda: len(self.sleeps()) == KINDS)

    def sleeps(self):
        """How often each thread that is asleep in a futex has gone to sleep."""
        threads = sorted(Path(f"/proc/{self.pid}/task").iterdir())
        counts = {int(thread.name): (thread / "schedstat").read_text().split()[2] for thread in threads}
        return {int(thread.name): counts[int(thread.name)] for thread in threads if "futex" in (thread / "wchan").read_text()}

    def restart(self, disturb, threads=KINDS):
        before = self.sleeps()
        disturb()
        eventually(lambda: len(now := self.sleeps()) == KINDS and len(now.items() - before.items()) >= threads)

    def restart_in_every_way(self):
        self.restart(lambda: [ctypes.CDLL(None).tgkill(self.pid, thread, signal.SIGUSR1) for thread in self.sleeps()], UNTIMED)
        self.restart(self.stop_and_continue)

    def stop_and_continue(self):
        os.kill(self.pid, signal.SIGSTOP)
        eventually(lambda: not self.sleeps())
        os.kill(self.pid, signal.SIGCONT)

    def ask(self, action):
        return self.cluster.run(0, [self.tool, action, self.segment]).stdout.split()


def disturb_idle_waits(cluster, program, *jail, **options):
    """Returns how many pages their node has saved meanwhile, and their standard error."""
    idler = Idler(cluster, 2, program, *jail, stderr=subprocess.PIPE, **options)

    def pages_saved():
        assert idler.ask("read") == DATA
        return cluster.ask_agent(2, "activity")["counters"]["pages_saved"]

    before = pages_saved()
    idler.restart_in_every_way()
    after = pages_saved()
    assert idler.ask("free") == DATA
    output, errors = idler.runner.communicate()
    assert output == f"{KINDS}\n"
    return after - before, errors


def check_idle_waits(cluster, program, *jail, **options):
    saved, errors = disturb_idle_waits(cluster, program, *jail, **options)
    assert saved == 0 and NO_VIEW not in errors


@pytest.mark.parametrize("jail", ["none", "chroot", "filter"])
@pytest.mark.parametrize("linking", ["", "-static"])
def test_a_restarted_wait_puts_no_page_at_risk(cluster, tmp_path, linking, jail):
    check_idle_waits(cluster, f"{IDLER}{linking}", jail, cwd=tmp_path)


def test_nor_does_one_that_libc_would_begin_again(cluster):
    check_idle_waits(cluster, IDLER, "interrupt")


def test_a_static_libc_that_begins_again_saves_only_the_pages_that_it_stores_to(cluster):
    saved, errors = disturb_idle_waits(cluster, f"{IDLER}-static", "interrupt")
    assert saved > 0 and NO_VIEW not in errors


def test_nor_does_one_in_a_libc_that_is_far_from_the_shim(cluster, tmp_path):
    run_checked(["gcc", "-shared", "-mcmodel=large", "-x", "c", "-", "-o", tmp_path / "large.so"], input="char table[3L << 30];")
    run_checked(["gcc", Path(__file__).with_name("idler.c"), "-Wl,--no-as-needed", tmp_path / "large.so", "-o", tmp_path / "idler"])
    check_idle_waits(cluster, tmp_path / "idler")


@pytest.mark.parametrize("linking", ["-pie", "-static"])
def test_nor_does_one_in_musl(cluster, tmp_path, linking):
    kernels_headers = ["-idirafter", "/usr/include", "-idirafter", "/usr/include/x86_64-linux-gnu"]
    run_checked(["musl-gcc", linking, *kernels_headers, Path(__file__).with_name("idler.c"), "-o", tmp_path / "idler"])
    check_idle_waits(cluster, tmp_path / "idler", tool=tmp_path / "idler")


@pytest.fixture(scope="module")
def new_glibc():
    """The option that makes a program use Debian 13's glibc, 2.41."""
    if shutil.which("debootstrap") is None:
        pytest.skip("needs debootstrap")
    root = BIN.parent / "trixie"
    if not (root / "complete").exists():
        shutil.rmtree(root, ignore_errors=True)
        run_checked(["debootstrap", "--foreign", "--variant=minbase", "trixie", root], umask=0o022, timeout=600)
        (root / "complete").touch()
    libraries = root / "usr/lib/x86_64-linux-gnu"
    return f"-Wl,--dynamic-linker={libraries}/ld-linux-x86-64.so.2,--disable-new-dtags,-rpath,{libraries}"


@pytest.mark.parametrize("jail", ["none", "filter", "interrupt"])
def test_nor_does_one_in_a_newer_glibc(cluster, tmp_path, new_glibc, jail):
    run_checked(["gcc", new_glibc, Path(__file__).with_name("idler.c"), "-o", tmp_path / "idler"])
    check_idle_waits(cluster, tmp_path / "idler", jail, tool=tmp_path / "idler")


@pytest.mark.parametrize("version", ["2.17", "2.28", "2.34"])
def test_nor_does_one_in_an_older_glibc(cluster, tmp_path, version):
    glibc = Glibc(version)
    loader = f"-Wl,--dynamic-linker={glibc.loader},-rpath,{glibc.libraries}"
    program = glibc.build(tmp_path / "idler", Path(__file__).with_name("idler.c"), loader, "-lpthread")
    check_idle_waits(cluster, program, tool=program)


@pytest.mark.parametrize("jail", ["none", "chroot", pytest.param("filter", marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: futex-wait-loses-page"))])
@pytest.mark.parametrize("linking", ["", "-static"])
def test_nor_does_one_with_no_address_space_to_spare(cluster, tmp_path, linking, jail):
    check_idle_waits(cluster, f"{IDLER}{linking}", jail, under=LIMITED, cwd=tmp_path)


@pytest.mark.parametrize("linking", ["", "-static"])
def test_a_wait_that_can_have_no_view_says_so_once(cluster, tmp_path, linking):
    _, errors = disturb_idle_waits(cluster, f"{IDLER}{linking}", "filter", under=LIMITED, cwd=tmp_path)
    assert errors.count(NO_VIEW) == 1


@pytest.mark.parametrize("linking", ["", "-static"])
def test_nor_does_one_in_a_huge_segment(cluster, linking):
    check_idle_waits(cluster, f"{IDLER}{linking}", make="make-huge")


def test_a_crash_after_a_freeze_loses_no_page_that_was_only_slept_on(tmp_path):
    (tmp_path / "config.toml").write_text("[pages]\nlost_wait_ms = 1000\n")
    with LocalCluster(4, ["--config", tmp_path / "config.toml"]) as cluster:
        idlers = [Idler(cluster, 3, f"{IDLER}{linking}", under=under) for linking in ("", "-static") for under in ((), LIMITED)]

        def freeze_and_thaw():
            (cgroup / "cgroup.freeze").write_text("1")
            eventually(lambda: "frozen 1" in (cgroup / "cgroup.events").read_text())
            (cgroup / "cgroup.freeze").write_text("0")

        assert [idler.ask("read") for idler in idlers] == [DATA] * 4
        for idler in idlers:
            cgroup = cgroup_of(idler.pid)
            idler.restart(freeze_and_thaw)
        cluster.drill("crash", 3)
        assert [idler.ask("read") for idler in idlers] == [DATA] * 4


CANCELLER = """#include <pthread.h>
#include <semaphore.h>
#include <sys/shm.h>
#include <unistd.h>
int unwound;
void note(int* unused) { unwound = 1; }
void* wait_for(void* semaphore) {
  __attribute__((cleanup(note))) int guard;
  return (void*)(long)sem_wait(semaphore);
}
int main(void) {
  sem_t* semaphore = shmat(shmget(IPC_PRIVATE, sizeof(sem_t), 0600), 0, 0);
  sem_init(semaphore, 1, 0);
  pthread_t thread;
  pthread_create(&thread, 0, wait_for, semaphore);
  read(0, &(char){0}, 1);
  pthread_cancel(thread);
  pthread_join(thread, 0);
  return !unwound;
}"""


def test_a_cancelled_wait_unwinds_in_a_newer_glibc(cluster, tmp_path, new_glibc):
    test_a_cancelled_wait_unwinds_its_callers(cluster, tmp_path, new_glibc)


@pytest.mark.parametrize("linking", ["-pie", "-static"])
def test_a_cancelled_wait_unwinds_its_callers(cluster, tmp_path, linking):
    run_checked(["gcc", "-fexceptions", linking, "-x", "c", "-", "-o", tmp_path / "user"], input=CANCELLER)
    with cluster.start(0, [tmp_path / "user"], stdin=subprocess.PIPE) as runner:
        threads = Path(f"/proc/{program_of(runner)}/task")
        eventually(lambda: any("futex" in place.read_text() for place in threads.glob("*/wchan")))
    assert runner.returncode == 0


@pytest.mark.parametrize("removal", ["libc.shmdt(start)", "libc.munmap(start, 8192)", "libc.mmap(start, 8192, 0, 0x32, -1, None)"])
def test_a_view_ends_with_its_attachment(cluster, removal):
    script = f"""import ctypes
libc = ctypes.CDLL(None)
libc.shmat.restype = ctypes.c_size_t
start = ctypes.c_size_t(libc.shmat(libc.shmget(0, 8192, 0o600), None, 0))
print(open("/proc/self/maps").read().count("/SYSV"))
{removal}
print(open("/proc/self/maps").read().count("/SYSV"))"""
    assert cluster.run(0, [sys.executable, "-c", script]).stdout.split() == ["2", "0"]


SWEEPER = """#include <assert.h>
#include <errno.h>
#include <linux/futex.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/shm.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>
int (*pages)[1024];
pthread_barrier_t start;
void on_alarm(int signal) {}
int mappings(void) {
  FILE* maps = fopen("/proc/self/maps", "r");
  int count = 0;
  for (char line[512]; fgets(line, sizeof line, maps);) count += strstr(line, "/SYSV") != 0;
  fclose(maps);
  return count;
}
void* sweep(void* together) {
  if (together) pthread_barrier_wait(&start);
  for (int page = 0; page < 20; ++page) {
    int* word = &pages[page][page];
    assert(syscall(SYS_futex, word + 1, FUTEX_WAIT, 0, 0) == -1 && errno == EAGAIN);  // may wake that word's sleepers
    assert(syscall(SYS_futex, word, FUTEX_WAIT, *word, &(struct timespec){0, 1000}) == -1 && errno == ETIMEDOUT);
  }
  return 0;
}
int main(void) {
  sigaction(SIGALRM, &(struct sigaction){.sa_handler = on_alarm}, 0);
  pthread_barrier_init(&start, 0, 5);
  for (int round = 1; round <= 3; ++round) {
    const int id = shmget(IPC_PRIVATE, 600 << 20, 0600);
    pages = shmat(id, 0, 0);
    shmctl(id, IPC_RMID, 0);
    for (int page = 0; page < 20; ++page) pages[page][page] = pages[page][page + 1] = round * 100 + page;
    pthread_t threads[4];
    for (int i = 0; i < 4; ++i) pthread_create(&threads[i], 0, sweep, &start);
    void* ballast[30] = {0};  // in the first round, the threads find no address space left
    for (int bit = 29; bit >= 12 && round == 1; --bit) ballast[bit] = mmap(0, 1 << bit, 0, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    pthread_barrier_wait(&start);
    for (int i = 0; i < 4; ++i) pthread_join(threads[i], 0);
    for (int bit = 29; bit >= 12 && round == 1; --bit) munmap(ballast[bit], 1 << bit);
    sweep(0);
    if (fork() == 0) _exit(sweep(0) || mappings() != 21 || shmdt(pages) || mappings());
    int status;
    assert(wait(&status) > 0 && status == 0);
    ualarm(50000, 50000);
    assert(syscall(SYS_futex, pages[99], FUTEX_WAIT, 0, 0) == -1 && errno == EINTR);
    ualarm(0, 0);
    syscall(SYS_futex, pages[99], FUTEX_WAIT, 1, 0);  // the signal may have come before the view
    struct shmid_ds state;
    shmctl(id, IPC_STAT, &state);
    printf("%ld %d ", state.shm_nattch, mappings());
    shmdt(pages);
    printf("%d ", mappings());
  }
}"""


@pytest.mark.parametrize("linking", ["-pie", "-static"])
def test_each_awaited_page_has_one_uncounted_view_until_shmdt(cluster, tmp_path, linking):
    run_checked(["gcc", linking, "-x", "c", "-", "-o", tmp_path / "user"], input=SWEEPER)
    assert cluster.run(0, [*LIMITED, tmp_path / "user"]).stdout == "1 22 0 " * 3


LOCKER = """#include <stdio.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/shm.h>
#include <unistd.h>
int main(void) {
  const long limit = 8 << 20;
  long pages;
  if (setrlimit(RLIMIT_MEMLOCK, &(struct rlimit){limit, limit}) || setuid(65534)) return 1;
  shmdt(shmat(shmget(IPC_PRIVATE, 1, 0600), 0, 0));
  if (fscanf(fopen("/proc/self/statm", "r"), "%ld", &pages) != 1) return 1;
  if (shmat(shmget(IPC_PRIVATE, (limit - pages * 4096) * 3 / 4, 0600), 0, 0) == (void*)-1) return 1;
  printf("%d", mlockall(MCL_CURRENT));
}"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: mlockall-counts-views")
def test_mlockall_counts_an_attachment_once(cluster, tmp_path):
    run_checked(["gcc", "-x", "c", "-", "-o", tmp_path / "user"], input=LOCKER)
    assert cluster.run(0, [tmp_path / "user"]).stdout == "0"


STALE_WAITER = """#include <linux/futex.h>
#include <signal.h>
#include <sys/shm.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>
int main(void) {
  int* word = shmat(shmget(IPC_PRIVATE, 1, 0600), 0, 0);
  const pid_t child = fork();
  while (child == 0) syscall(SYS_futex, word, FUTEX_WAIT, 0, NULL);
  usleep(100000);
  kill(child, SIGSTOP);  // as the tracer holds a static program's thread
  waitpid(child, NULL, WUNTRACED);
  *word = 1;
  const long result = syscall(SYS_futex, word, FUTEX_WAIT, 1, &(struct timespec){2});
  kill(child, SIGKILL);
  return result == 0;
}"""


@pytest.mark.xfail(raises=AssertionError, reason="known issue: futex-wakes-unasked")
def test_a_thread_that_is_held_in_a_wait_for_a_stale_value_wakes_no_other(cluster, tmp_path):
    run_checked(["gcc", "-static", "-x", "c", "-", "-o", tmp_path / "user"], input=STALE_WAITER)
    assert cluster.run(0, [tmp_path / "user"], check=False).returncode == 0
