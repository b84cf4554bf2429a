"""Children that are forked without an exec move exactly, or stay untouched. The kernel is the judge."""

import collections
import shutil

import pytest
from forks import forking, move
from jobs import build
from localcluster import BIN, BareKernel

AS_NOBODY = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]
STAYS = 'keyspan: a child of "python3" runs on the node that started it: '


def installed(folder, name):
    """Where an ordinary user can run it."""
    return shutil.copy(BIN.parent / "tests/spread" / name, folder)


def on_kernel(program):
    with BareKernel() as kernel:
        return kernel.run(0, program).stdout


def agree(cluster, code):
    """Each child of start() has moved, and the job prints what it does on the bare kernel."""
    done = move(cluster, forking(code, must_move=True))
    assert (done.stdout, done.stderr) == (on_kernel(forking(code)), "") and done.stdout


@pytest.mark.parametrize("user", [[], AS_NOBODY], ids=["root", "nobody"])
def test_the_image_is_the_kernels(cluster, folder, user):
    program = [*user, installed(folder, "migrate"), 8, 100, "fork"]
    done = move(cluster, program, "--per-node", 2, name="migrate", nodes=None)
    *workers, last = done.stdout.splitlines()
    assert (last, done.stderr) == (on_kernel(program).splitlines()[-1], "")
    assert list(collections.Counter(line.split()[-1] for line in workers).values()) == [2] * 4


@pytest.mark.parametrize(
    ("how", "before"),
    [("call", []), ("call", AS_NOBODY), ("compute", AS_NOBODY), ("thread", []), ("call", ["prlimit", "--stack=unlimited"]),
     ("call", ["setarch", "--addr-no-randomize"]), ("call", ["prlimit", "--as=1000000000", "--nofile=64"]),
     ("call", ["setpriv", "--bounding-set=-sys_admin,-checkpoint_restore"])],
    ids=["root", "nobody", "compute", "thread", "deep-stack", "fixed-addresses", "limits", "fewer-capabilities"])
def test_a_child_keeps_its_state(cluster, folder, how, before):
    program = [*before, installed(folder, "forker"), how, 4]
    done = move(cluster, program, name="forker")
    assert done.stderr == ""
    assert sorted(done.stdout.splitlines()) == sorted(on_kernel(program).replace("0 away", "4 away").splitlines())


def test_a_fortran_master_with_buffered_units(cluster, folder):
    build("""
        program master
          use iso_c_binding
          interface
            integer(c_int) function fork() bind(c)
              import
            end function
            integer(c_int) function await(status) bind(c, name="wait")
              import; integer(c_int) :: status
            end function
            integer(c_int) function semget(key, count, flags) bind(c)
              import; integer(c_int), value :: key, count, flags
            end function
          end interface
          integer(8) :: spare(100000000)
          common /large/ spare
          integer(8), allocatable :: table(:)
          integer(c_int) :: status
          integer :: before(13), after(13)
          table = [(mod(i * 7919_8, 1000003_8), i = 1, 500000)]
          open (10, file="results", status="replace")
          write (10, *) "each child flushes this again"
          do k = 1, 3
            table(k * 1000) = k; spare(k * 1000000) = k
            if (fork() == 0) then
              call stat("/proc/self/ns/pid", before)
              status = semget(77, 0, 0)
              call stat("/proc/self/ns/pid", after)
              write (10, *) k, sum(table), sum(spare(1000000:9000000:1000000))
              print *, before(2) /= after(2)
              call exit(k)
            end if
            if (await(status) > 0) write (0, *) status
          end do
          close (10)
        end program
    """, "-ffree-form", "master", "f95")
    with BareKernel() as kernel:
        expected = kernel.run(0, ["sh", "-c", "./master; cat results"])
    done = move(cluster, ["sh", "-c", "./master; cat results"], name="master")
    assert (done.stdout, done.stderr) == (expected.stdout.replace("F", "T"), expected.stderr)


def test_children_share_their_masters_pages_on_a_node(cluster, folder):
    """The master changes, discards and adds pages between forks. Eight copies would take 256 MB."""
    done = move(cluster, [*AS_NOBODY, *forking("""
        import mmap, random, zlib
        size = 32 << 20; memory = mmap.mmap(-1, size, mmap.MAP_PRIVATE); memory.write(random.randbytes(1 << 20) * 31)
        go, end, news = pipe(), pipe(), pipe(); heap = []
        def total(): return zlib.crc32(b"".join(heap), zlib.crc32(memory))
        def child():
            os.write(news[1], b"+" if total() == wanted else b"-"); os.read(go[0], 1)
            say(*[line.split()[1] for line in open("/proc/self/smaps_rollup") if line.startswith("Pss_Anon")])
            os.write(news[1], b"."); os.read(end[0], 1)
        pids = []
        for _ in range(8):
            for _ in range(20): memory[random.randrange(size)] ^= 1
            for pages in 1, 40: memory.madvise(mmap.MADV_DONTNEED, random.randrange(0, size // 2, 4096), pages * 4096)
            heap += [random.randbytes(50000), random.randbytes(150000)]
            wanted = total(); pids.append(start(child)); assert os.read(news[0], 1) == b"+"
        os.write(go[1], b"x" * 8)
        for _ in pids: os.read(news[0], 1)
        os.write(end[1], b"x" * 8); assert [wait(pid) for pid in pids] == [0] * 8
    """)], nodes="node1")
    shares = list(map(int, done.stdout.split()))
    assert done.stderr == "" and len(shares) == 8 and sum(shares) < 4 * 32 << 10


def test_no_move_shows_in_a_segments_status(cluster, folder):
    """The last 20 segments are enough for the agent to sum their counts."""
    agree(cluster, """
        segments = [attach() for _ in range(21)]; go, arrived = pipe(), pipe()
        def child(): os.read(go[0], 1); arrive(); os.write(arrived[1], b"x"); pause()
        pids = [fork(child) for _ in range(12)]
        os.set_blocking(arrived[0], False); left = len(pids)
        watched = [segments[0][0], segments[-1][0]]; before = [status(each) for each in watched]
        time.sleep(1); os.write(go[1], b"x" * left)
        while left:
            assert [status(each) for each in watched] == before
            try: left -= len(os.read(arrived[0], 99))
            except BlockingIOError: pass
        say([status(each) for each in watched] == before, {status(each).count for each, _ in segments})
        for pid in pids: os.kill(pid, SIGKILL); wait(pid)
        say({status(each)[:2] == (1, pids[-1]) for each, _ in segments})
    """)


def test_a_deep_stack_has_room_below_later_mappings(cluster, folder):
    done = move(cluster, ["prlimit", "--stack=unlimited", *forking("""
        libc.mmap.restype = ctypes.c_long
        wait(start(lambda: say(node() != HOME, libc.mmap(0, 1 << 30, 0, 0x22, -1, 0) < 1 << 46)))
    """)])
    assert done.stdout == "True True\n"


def test_a_child_keeps_its_key_space(cluster, folder):
    done = move(cluster, forking("""
        set = libc.semget(77, 1, 0o1600)
        pids = [start(lambda: (say(libc.semget(77, 1, 0) == set), semop(set, 1), pause())) for _ in range(2)]
        semop(set, -2)
        for pid in pids: os.kill(pid, SIGKILL); wait(pid)
    """, must_move=True), "--space", "survey", nodes="node1")
    assert (done.stdout, done.stderr) == ("True\nTrue\n", "")


def test_a_removed_segment_lives_in_its_last_child(cluster, folder):
    agree(cluster, """
        id, address = attach(); ctypes.memset(address, 65, 1); libc.shmctl(id, 0, None); go = pipe()
        pid = fork(lambda: (os.read(go[0], 1), arrive(), say(ctypes.string_at(address), status(id).count)))
        libc.shmdt(address); os.write(go[1], b"x")
        say(wait(pid), status(id))
    """)


def test_a_child_is_stopped_signalled_and_undone_as_usual(cluster, folder):
    agree(cluster, """
        lock = libc.semget(0, 1, 0o600); news = pipe()
        def child():
            signal(SIGUSR1, lambda *_: os.write(news[1], b"u")); semop(lock, 1, 0x1000); os.write(news[1], b"r")
            while True: time.sleep(.01)
        pid = start(child); os.read(news[0], 1)
        say(open(f"/proc/{pid}/comm").read(), open(f"/proc/{pid}/cmdline").read(21))
        os.kill(pid, SIGSTOP); say(wait(pid, os.WUNTRACED)); os.kill(pid, SIGCONT); say(wait(pid, os.WCONTINUED))
        os.kill(pid, SIGUSR1); say(os.read(news[0], 1), libc.semctl(lock, 0, 12))
        os.kill(pid, SIGTERM); say(wait(pid), libc.semctl(lock, 0, 12))
    """)


def test_a_signal_during_the_move_interrupts_the_first_call(cluster, folder):
    agree(cluster, """
        lock = libc.semget(0, 1, 0o600); signal(SIGUSR1, lambda *_: None); ballast = b"x" * (32 << 20)
        pid = fork(lambda: say(libc.semop(lock, (ctypes.c_short * 3)(0, -1, 0), 1), ctypes.get_errno()))
        while not mover_of(pid) and libc.semctl(lock, 0, 14) == 0: time.sleep(.001)
        os.kill(pid, SIGUSR1); say(wait(pid))
    """)


def test_a_moved_child_forks_and_executes(cluster, folder):
    agree(cluster, """
        out, into = os.pipe(); id, address = attach()
        def child():
            os.setsid()
            say(wait(start(lambda: say(status(id).count, os.getppid() == pid))) if (pid := os.getpid()) else 0)
            os.execv("/bin/sh", ["sh", "-c", f"echo >&{into} || exit 7"])
        os.dup2(os.open("/dev/null", os.O_WRONLY), 2); say(wait(start(child)), status(id).count)
    """)


def test_a_moved_childs_own_child_stays_in_reach_of_the_masters_group(cluster, folder):
    done = move(cluster, forking("""
        os.setpgrp(); pthread_sigmask(SIG_BLOCK, [SIGUSR1])
        wait(start(lambda: wait(start(lambda: (os.kill(0, SIGUSR1), say(node() == HOME))))))
        say(SIGUSR1 in sigpending())
    """))
    assert done.stdout == "True\nTrue\n"
    assert done.stderr == STAYS + "it is in the process group of a worker that has been spread itself\n"


def test_a_child_gains_no_capability(cluster, folder):
    agree(cluster, """
        def rights(): return [line for line in open("/proc/self/status") if line.startswith("Cap")]
        libc.capget(thread := (ctypes.c_int * 2)(0x20080522), held := (ctypes.c_uint * 6)())
        held[0] = held[3] = 0; assert libc.capset(thread, held) == 0; before = rights()
        wait(start(lambda: say(rights() == before)))
    """)


def test_a_worker_of_a_threaded_master_moves(cluster, folder):
    agree(cluster, """
        import threading, warnings
        warnings.simplefilter("ignore"); threading.Thread(target=time.sleep, args=[99], daemon=True).start()
        def child():
            thread = threading.Thread(target=time.sleep, args=[99], daemon=True); thread.start()
            os.setgid(os.getgid()); say("done")  # which signals the other thread
        say(wait(start(child)))
    """)


def test_system_and_a_prompt_exec_never_move(cluster, folder):
    build("""
        #include <stdio.h>
        int main(void) {
          char* words[] = {"readlink", "/proc/self/ns/pid", 0};
          if (!fork()) execvp(words[0], words);
          wait(0);
          if (!vfork()) execvp(words[0], words);
          wait(0);
          system("readlink /proc/self/ns/pid");
          pclose(popen("readlink /proc/self/ns/pid", "w"));
          execvp(words[0], words);
        }
    """, name="master")
    done = move(cluster, ["./master"], name="master")
    assert list(collections.Counter(done.stdout.split()).values()) == [5]
    assert done.stderr == ('keyspan: --spread-forks names "master", but the job forked no child of such a program that '
                           "could be spread\n")


def test_another_programs_children_stay(cluster, folder):
    code = "wait(start(lambda: say(node() == HOME, open('/proc/self/timers').read() == '')))"
    assert move(cluster, forking(code), name="other").stdout == "True True\n"


OBSTACLES = {
    "threads": "libc.timer_create(1, (ctypes.c_int * 16)(0, 0, 0, 2), ctypes.byref(ctypes.c_long()))",
    "timer running": "alarm(99)",
    "POSIX timer": "libc.syscall(222, 1, None, ctypes.byref(ctypes.c_int()))",
    "children": "os.waitid(os.P_PID, os.posix_spawn('/bin/true', ['true'], {}), os.WEXITED | os.WNOWAIT)",
    "shared memory": "libc.mmap(0, 4096, 3, 0x21, -1, 0)",
    "no file at that path": "libc.mmap(0, 4096, 1, 2, file := os.open('gone', os.O_CREAT), 0); os.close(file); os.unlink('gone')",
    "only this machine has": "os.eventfd(0)",
    "a socket": "libc.socket(1, 1, 0)",
    "a locked file": "libc.lockf(os.open('lock', os.O_CREAT | os.O_WRONLY), 1, 0)",
    "--loose-files": "os.open('unit', os.O_CREAT | os.O_RDWR)",
    "robust mutex": "libc.pthread_mutex_init(mutex, (ctypes.c_int * 1)(1 << 30)); libc.pthread_mutex_lock(mutex)",
    "special memory": "libc.mlock(mutex, 1)",
    "addresses that a move needs": "libc.mmap(ctypes.c_void_p(1 << 46), 4096, 0, 0x32, -1, 0)",
    "split or trimmed": "libc.mprotect(address, 4096, 1)",
    "changed since shmat": "libc.mprotect(address, 8192, 1)",
    "pending for its thread": "pthread_sigmask(SIG_BLOCK, [SIGUSR1]); raise_signal(SIGUSR1)",
    "secure bits": "libc.prctl(8, 1)",
    "hidden its memory": "libc.prctl(4, 0)",
    "sandbox": "libc.prctl(38, 1, 0, 0, 0)",
    "is not the same": "libc.mmap(0, 4096, 1, 2, file := os.open('/dev/shm/own', os.O_CREAT), 0); os.close(file)",
}


@pytest.mark.parametrize("reason", OBSTACLES)
def test_a_child_that_cannot_move_stays_untouched(cluster, folder, reason):
    """The other node's /dev/shm has another file of that name."""
    cluster.run(1, ["sh", "-c", "echo other >/dev/shm/own"])
    done = move(cluster, forking(f"""
        id, address = attach(); mutex = (ctypes.c_long * 5)(); pthread_sigmask(SIG_BLOCK, [SIGCHLD])
        def look(): return sigpending(), pthread_sigmask(SIG_BLOCK, []), [libc.fcntl(each, 1) for each in range(99)], node()
        def child():
            {OBSTACLES[reason]}
            before = look(); arrive()
            say(look() == before, status(id).count > 1, libc.shmdt(address), status(id).count)
        say(wait(fork(child)))
    """), nodes="node1")
    assert done.stdout == "True True 0 1\n0\n"
    [line] = [each for each in done.stderr.splitlines() if "--spread-forks names" not in each]
    assert line.startswith(STAYS) and reason in line


def test_a_late_refusal_leaves_the_count_right(cluster, folder):
    """The copy attaches the first segment, and may not attach the second."""
    done = move(cluster, [*AS_NOBODY, *forking("""
        (first, low), (second, high) = sorted([attach(), attach()], key=lambda each: each[1].value)
        libc.shmctl(second, 2, state := (ctypes.c_int * 28)()); state[5] = 0o400; libc.shmctl(second, 1, state)
        go = pipe()
        def child():
            os.read(go[0], 1); before = status(first); arrive()
            say(node() == HOME, status(first) == before, before.count, libc.shmdt(low), status(first).count)
        for _ in range(2): pid = fork(child); os.write(go[1], b"x"); wait(pid)
    """)], nodes="node1")
    assert done.stdout == "True True 2 0 1\n" * 2
    assert done.stderr == STAYS + "on node1, it may no longer attach one of its segments\n"


def test_the_options_need_a_name(cluster, folder):
    for option in (["--nodes", "node1"], ["--per-node", 2], ["--loose-files"]):
        done = cluster.run([0, *option], ["true"], check=False)
        assert done.returncode != 0 and "requires --spread or --spread-forks" in done.stderr
