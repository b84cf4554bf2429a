"""A static worker's calls on forwarded files, with buffers in a segment. They go through a copy, by way of the tracer."""

import pytest
from jobs import build, master
from localcluster import BareKernel

HEADERS = """
    #include <errno.h>
    #include <signal.h>
    #include <stdio.h>
    #include <stdlib.h>
    #include <string.h>
    #include <sys/shm.h>
    #include <sys/uio.h>
    #include <unistd.h>
"""

PRELUDE = """
        import fcntl, select, termios
        libc.shmat.restype = ctypes.c_void_p; segment = libc.shmget(0, 1 << 20, 0o600); page = libc.shmat(segment, None, 0)
        libc.shmctl(segment, 0, None)
        def start_on(file): return os.fork() or (os.dup2(file, 0), os.execl("./worker", "worker", str(segment)))
        def unread(pipe): return int.from_bytes(fcntl.ioctl(pipe, termios.FIONREAD, bytes(4)), "little")
        def until(condition):
            while not condition(): time.sleep(.005)
        def can_store():
            storer = os.fork() or (ctypes.memset(page, 1, 1), os._exit(0))
            return select.select([os.pidfd_open(storer)], [], [], 20)[0] != []
"""

CALLS = {"read": "read(0, page, 8)", "readv": "readv(0, &(struct iovec){page, 8}, 1)",
         "write": "write(0, page, 8)", "writev": "writev(0, &(struct iovec){page, 8}, 1)"}


def build_worker(body):
    build(HEADERS + f"void ignore() {{}} int main(int count, char** words) {{ char* page = shmat(atoi(words[1]), 0, 0); {body}; }}", "-static")


def assert_agrees(cluster, code):
    with BareKernel() as kernel:
        expected = kernel.run(0, master(PRELUDE + code)).stdout
    done = cluster.job(master(PRELUDE + code))
    assert expected and (done.stdout, done.stderr) == (expected, "")


@pytest.mark.parametrize("call", CALLS)
def test_a_stopped_worker_holds_no_page_for_a_file(delayed, folder, call):
    build_worker(f"for (;;) {CALLS[call]}")
    assert_agrees(delayed, f"""
        with open("data", "wb") as data: data.truncate(1 << 40)
        pid = start_on(file := os.open("data", {int(call.startswith("write"))})); os.remove("data")
        until(lambda: os.lseek(file, 0, os.SEEK_CUR))
        os.kill(pid, SIGSTOP); wait(pid, os.WUNTRACED); say(can_store()); os.kill(pid, SIGKILL); wait(pid)
    """)


@pytest.mark.parametrize("call", ["read", "readv"])
def test_a_stopped_reader_of_a_pipe_neither_holds_its_page_nor_changes_it(delayed, folder, call):
    build_worker(f"for (;;) {CALLS[call]}")
    assert_agrees(delayed, """
        out, into = os.pipe(); os.write(into, os.urandom(65536)); pid = start_on(out)
        for _ in range(5):
            left = unread(out); until(lambda: unread(out) != left or not left)
            os.kill(pid, SIGSTOP); wait(pid, os.WUNTRACED); before = ctypes.string_at(page + 1, 7)
            say(can_store(), ctypes.string_at(page + 1, 7) == before); os.kill(pid, SIGCONT)
        os.kill(pid, SIGKILL); wait(pid)
    """)


def test_a_long_write_that_waits_for_room_holds_no_page(cluster, folder):
    build_worker('memset(page, 7, 1 << 20), dprintf(1, "%ld\\n", write(0, page, 1 << 20))')
    assert_agrees(cluster, """
        out, into = os.pipe(); pid = start_on(into); os.close(into)
        until(lambda: unread(out) == 65536); has_stored = can_store(); data = read_all(out)
        say(wait(pid), has_stored, data == bytes([7]) * (1 << 20))
    """)


@pytest.mark.parametrize("flags", ["0", "SA_RESTART"])
@pytest.mark.parametrize("call", CALLS)
def test_a_handler_ends_a_wait_unless_it_asks_for_a_restart(cluster, folder, call, flags):
    """A tick that comes before the call is followed by another."""
    build_worker(f"""
        static char* ticks; ticks = page + 4096; void tick() {{ ++*ticks; }}
        sigaction(SIGALRM, &(struct sigaction){{.sa_handler = tick, .sa_flags = {flags}}}, 0), ualarm(20000, 20000);
        long result = {CALLS[call]}; dprintf(1, "%ld %d\\n", result, result < 0 ? errno : 0)
    """)
    assert_agrees(cluster, f"""
        out, into = os.pipe(); writes = {call.startswith("write")}
        if writes: os.write(into, bytes(65536))
        pid = start_on(into if writes else out)
        if {flags != "0"}:
            until(lambda: ctypes.string_at(page + 4096, 1)[0] >= 3); os.read(out, 65536) if writes else os.write(into, bytes(8))
        say(wait(pid))
    """)


def test_a_write_to_a_closed_pipe_raises_sigpipe(cluster, folder):
    build_worker('signal(SIGPIPE, ignore); long result = write(0, page, 8); dprintf(1, "%ld %d\\n", result, errno); signal(SIGPIPE, SIG_DFL), write(0, page, 8)')
    assert_agrees(cluster, """
        out, into = os.pipe(); os.close(out); say(wait(start_on(into)))
    """)


@pytest.mark.parametrize("source", ["exec <data; mv data kept; ./worker", "mv data kept; cat kept | ./worker"], ids=["file", "pipe"])
def test_each_byte_comes_through_the_copy(cluster, folder, source):
    build(HEADERS + """
        int main(void) {
          const int segment = shmget(0, 8 << 20, 0600);
          char* const start = shmat(segment, 0, 0), *at = start, own[3];
          shmctl(segment, IPC_RMID, 0);
          at += read(0, at, 5), at += readv(0, (struct iovec[]){{at, 700000}, {at + 700000, 9}}, 2);
          at += snprintf(at, 4, "%.*s", (int)readv(0, &(struct iovec){own, 3}, 1), own);
          for (long size; (size = read(0, at, 4 << 20)) > 0;) at += size;
          return writev(1, (struct iovec[]){{start, 7}, {start + 7, 9}}, 2) != 16 || fwrite(start + 16, at - start - 16, 1, stdout) != 1;
        }
    """, "-static")
    done = cluster.job(["bash", "-c", f"seq 400000 >data; {source} >copy; cmp copy kept; echo $?"])
    assert (done.stdout, done.stderr) == ("0\n", "")
