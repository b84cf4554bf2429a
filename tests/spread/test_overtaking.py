"""A close, a kill or a signal comes while a call on a forwarded file is under way."""

import os
from signal import SIGKILL

import pytest
from jobs import SpreadCluster, agree, build, free_runners, master
from localcluster import run_checked
from weather import Weather


@pytest.fixture(scope="module")
def cluster():
    with SpreadCluster(nodes=4) as made, Weather(made, "--delay-ms=1"):
        yield made


def test_a_file_is_closed_only_when_its_splice_ends(cluster, folder):
    """The lseek is served after the splice has begun. The lock shows the close."""
    agree(cluster, folder, """
        import fcntl
        pid = start_ready('''
        import fcntl, threading
        out, into = os.pipe(); fcntl.flock(9, fcntl.LOCK_EX)
        thread = threading.Thread(target=lambda: say(libc.splice(out, None, 9, None, 4, 0))); thread.start()
        while not open(f"/proc/self/task/{thread.native_id}/syscall").read().startswith("275 "): time.sleep(.001)
        os.lseek(9, 0, os.SEEK_CUR); os.close(9); say("closed"); os.write(into, b"line"); thread.join()
        ready(); pause()
        ''', lambda: os.dup2(os.open("log", os.O_WRONLY | os.O_CREAT | os.O_TRUNC), 9))
        with open("log") as log: fcntl.flock(log, fcntl.LOCK_EX); say(log.read())
        os.kill(pid, SIGKILL); wait(pid)
    """)


def test_a_read_into_bad_memory_moves_the_offset_only_forwards(cluster, folder):
    agree(cluster, folder, """
        with open("data", "wb") as file: file.truncate(64 << 20)
        wait(start('''
        libc.mmap.restype = ctypes.c_void_p; pages = libc.mmap(None, 32 << 20, 3, 0x22, -1, 0)
        libc.mprotect(ctypes.c_void_p(pages + (16 << 20)), 16 << 20, 0)
        if (reader := os.fork()) == 0: libc.read(0, ctypes.c_void_p(pages), 32 << 20); os._exit(0)
        while (offset := os.lseek(0, 0, os.SEEK_CUR)) == 0: time.sleep(.001)
        wait(reader); say(offset, os.lseek(0, 0, os.SEEK_CUR))
        ''', lambda: os.dup2(os.open("data", os.O_RDONLY), 0)))
    """)


def test_a_short_read_that_cannot_have_its_page_never_moves_the_offset(cluster, folder):
    agree(cluster, folder, """
        os.system("seq 20000 >data")
        wait(start('''
        libc.mmap.restype = ctypes.c_void_p; page, offsets = ctypes.c_void_p(libc.mmap(None, 4096, 0, 0x22, -1, 0)), {0}
        reader = os.fork() or ([libc.read(0, page, 8) for _ in range(50)], os._exit(0))
        while os.waitpid(reader, os.WNOHANG)[0] == 0: offsets.add(os.lseek(0, 0, os.SEEK_CUR))
        say(offsets)
        ''', lambda: os.dup2(os.open("data", os.O_RDONLY), 0)))
    """)


@pytest.mark.parametrize("signal", ["SIGCONT", "SIGWINCH"])
def test_a_repeated_signal_starves_no_write(cluster, folder, signal):
    """The signals come faster than they can be delivered."""
    agree(cluster, folder, f"""
        log = os.open("log", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
        pid = start_ready("pthread_sigmask(SIG_BLOCK, [{signal}]); ready(); sigwait([{signal}]); [os.write(2, b'.') for _ in range(20)]; pause()",
                          lambda: os.dup2(log, 2))
        handle, end = os.pidfd_open(pid), time.monotonic() + 20
        while os.fstat(log).st_size < 20 and time.monotonic() < end: pidfd_send_signal(handle, {signal}); time.sleep(.0005)
        say(os.fstat(log).st_size); pidfd_send_signal(handle, SIGKILL); wait(pid)
    """)


@pytest.mark.parametrize("file", ["0", "os.open('/dev/stdin', 0)"], ids=["inherited", "again"])
def test_a_stopped_reader_holds_no_page_of_its_segment(cluster, folder, file):
    agree(cluster, folder, f"""
        import select
        with open("data", "wb") as data: data.truncate(1 << 40)
        libc.shmat.restype = ctypes.c_void_p; segment = libc.shmget(0, 4096, 0o600); page = libc.shmat(segment, None, 0)
        pid = start_ready(f'''
        libc.shmat.restype = ctypes.c_void_p; page, file = ctypes.c_void_p(libc.shmat({{segment}}, None, 0)), {file}
        libc.read(file, page, 8); ready()
        while True: libc.read(file, page, 8)
        ''', lambda: os.dup2(os.open("data", os.O_RDONLY), 0))
        libc.shmctl(segment, 0, None)
        for _ in range(10):
            time.sleep(.02); os.kill(pid, SIGSTOP); wait(pid, os.WUNTRACED)
            copier = os.fork() or (ctypes.memset(page, 1, 1), os._exit(0))
            has_copied = bool(select.select([os.pidfd_open(copier)], [], [], 10)[0])
            os.kill(pid, SIGCONT); say(has_copied, wait(copier))
            if not has_copied: break
        os.kill(pid, SIGKILL); wait(pid); os.remove("data")
    """)


@pytest.mark.parametrize("read", ["libc.read(0, ctypes.c_void_p(at), 8192)", "libc.readv(0, (ctypes.c_long * 2)(at, 8192), 1)"],
                         ids=["read", "readv"])
def test_a_short_read_takes_only_what_fits_its_memory(cluster, folder, read):
    agree(cluster, folder, f"""
        os.system("seq 20000 >data")
        wait(start('''
        libc.mmap.restype = ctypes.c_void_p; pages = libc.mmap(None, 12288, 3, 0x22, -1, 0)
        libc.mprotect(ctypes.c_void_p(pages + 4096), 8192, 0)
        for at in pages, pages + 4096: say({read}, os.lseek(0, 0, os.SEEK_CUR))
        ''', lambda: os.dup2(os.open("data", os.O_RDONLY), 0)))
    """)


def test_a_stopped_reader_changes_its_segment_no_more(cluster, folder):
    agree(cluster, folder, """
        size = 256 << 10
        with open("data", "wb") as data: data.write(b"x" * size)
        libc.shmat.restype = ctypes.c_void_p; segment = libc.shmget(0, size, 0o600); pages = libc.shmat(segment, None, 0)
        libc.shmctl(segment, 0, None); changes = 0
        for _ in range(5):
            ctypes.memset(pages, 0, size)
            pid = start_ready(f'''
        libc.shmat.restype = ctypes.c_void_p; pages = ctypes.c_void_p(libc.shmat({segment}, None, 0))
        ready(); libc.readv(0, (ctypes.c_long * 2)(pages.value, {size}), 1); pause()
        ''', lambda: os.dup2(os.open("data", os.O_RDONLY), 0))
            time.sleep(.01); os.kill(pid, SIGSTOP); wait(pid, os.WUNTRACED)
            last = ctypes.string_at(pages + size - 1, 1); time.sleep(.5)
            changes += last != ctypes.string_at(pages + size - 1, 1)
            os.kill(pid, SIGKILL); wait(pid)
        say(changes)
    """)


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="known issue: spread-two-signals-starve-writes")
def test_two_signals_in_turn_starve_no_write(cluster, folder):
    agree(cluster, folder, """
        log = os.open("log", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
        pid = start_ready("pthread_sigmask(SIG_BLOCK, [SIGURG]); ready(); sigwait([SIGURG]); [os.write(2, b'.') for _ in range(50)]; pause()",
                          lambda: os.dup2(log, 2))
        handle = os.pidfd_open(pid)
        for number in [SIGURG, SIGWINCH] * 500: pidfd_send_signal(handle, number); time.sleep(.001)
        say(os.fstat(log).st_size); pidfd_send_signal(handle, SIGKILL); wait(pid)
    """)


@pytest.mark.parametrize("attempt", range(3))
def test_a_runner_can_be_killed_while_its_worker_writes_from_a_mapped_input(cluster, folder, attempt):
    job = cluster.start_job(master("""
        with open("data", "wb") as data: data.truncate(1 << 40)
        log = os.open("log", os.O_WRONLY | os.O_CREAT)
        pid = start('''
        libc.mmap.restype = ctypes.c_void_p
        for at in range(0, 1 << 40, 1 << 19):
            pages = ctypes.c_void_p(libc.mmap(None, 1 << 19, 1, 2, 0, ctypes.c_long(at)))
            libc.madvise(pages, 1 << 19, 1); libc.pwrite(9, pages, 1 << 19, 0); libc.munmap(pages, 1 << 19)
        ''', lambda: (os.dup2(os.open("data", os.O_RDONLY), 0), os.dup2(log, 9)))
        while os.fstat(log).st_size == 0: time.sleep(.01)
        say("ready"); say(wait(pid)); os.remove("data")
    """), "--nodes", "node1")
    try:
        assert job.stdout.readline() == "ready\n"
        agent = cluster.status()["local"][1]["agent_pid"]
        runner = run_checked(["pgrep", "--parent", agent, "--newest", "--full", "keyspan-spread"]).stdout
        os.kill(int(runner), SIGKILL)
        assert job.communicate(timeout=60)[0] == "9\n"
    except BaseException:
        free_runners(cluster, folder)
        raise


FILTER = r"""
    #include <errno.h>
    #include <pthread.h>
    #include <signal.h>
    #include <stdlib.h>
    #include <unistd.h>
    static char text[2500000];
    static void ignore(int) {}
    static void* disturb(void*) {
      for (char byte;; usleep(3000)) if (close(dup(0)), pread(8, &byte, 1, 3) != 1 || byte != '\n') abort();
    }
    int main(int restarts, char**) {
      sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore, .sa_flags = --restarts ? SA_RESTART : 0}, 0), ualarm(7000, 7000);
      pthread_create(&(pthread_t){0}, 0, disturb, 0);
      for (long size; (size = read(0, text, 1 + rand() % (rand() % 9 ? 70000 : sizeof text))) != 0;) {
        if (size < 0 ? errno != EINTR || restarts : write(9, text, size) != size) return 1;
        for (long done = 0, more; done < size; done += more < 0 ? 0 : more)
          if ((more = write(1, text + done, size - done)) < 0 && (errno != EINTR || restarts)) return 2;
      }
    }
"""


@pytest.mark.parametrize("link, job", [("", "cat data | ./worker"), ("", "<data ./worker restarts"), ("-static", "cat data | ./worker restarts"),
                                       ("-static", "<data ./worker")])
def test_a_filter_loses_and_repeats_nothing_through_signals_and_stops(cluster, folder, link, job):
    build(FILTER, link + " -std=gnu2x")
    done = cluster.job(["bash", "-c", f"""
        seq 600000 >data; exec 5> >(cat >copy); copier=$!
        {job} 8<data 9>log >&5 & exec 5>&-
        while kill -STOP $! 2>/dev/null; do sleep .02; kill -CONT $! 2>/dev/null; sleep .05; done
        wait $! && wait $copier && cmp data log && cmp data copy && echo same"""], check=False)
    assert (done.stdout, done.stderr) == ("same\n", "")
