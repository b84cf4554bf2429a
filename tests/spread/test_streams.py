"""What a worker has written is there, and whole, when it says so. The kernel is the judge."""

import pytest
from jobs import agree


@pytest.mark.parametrize("tell, hear", [
    pytest.param("semop({full}, 1)", "semop(full, -1)", id="semop"),
    pytest.param("libc.msgsnd({queue}, bytes([1] * 8), 0, 0)", "libc.msgrcv(queue, (ctypes.c_long * 1)(), 0, 0, 0)", id="msgsnd"),
    pytest.param("ready()", "sigwait([SIGRTMIN])", id="kill"),
    pytest.param("os.mkdir('done')", "while libc.rmdir(b'done'): pass", id="file"),
])
def test_output_is_there_when_it_is_announced(cluster, folder, tell, hear):
    agree(cluster, folder, f"""
        full, empty, queue = libc.semget(0, 1, 0o600), libc.semget(0, 1, 0o600), libc.msgget(0, 0o600)
        out, into = pipe(); os.set_blocking(out, False); os.set_inheritable(out, False)
        log = os.open("log", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
        pid = start_ready(f"ready()\\nfor _ in range(100): os.write(1, bytes(65536)); os.write({{into}}, bytes(20000)); {tell}; semop({{empty}}, -1)",
                          lambda: os.dup2(log, 1))
        for _ in range(100):
            {hear}
            say(libc.read(out, ctypes.create_string_buffer(65536), 65536), os.fstat(log).st_size); semop(empty, 1)
        os.close(out); say(wait(pid))
    """)


def test_a_killed_group_leaves_the_output_that_it_has_announced(cluster, folder):
    agree(cluster, folder, """
        gate = libc.semget(0, 1, 0o600)
        log = os.open("log", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
        for _ in range(8):
            pid = start(f"os.fork() and pause(); os.write(1, bytes(300000)); semop({gate}, 1); pause()", lambda: (os.setpgrp(), os.dup2(log, 1)))
            semop(gate, -1); os.killpg(pid, SIGKILL)
            say(wait(pid), os.fstat(log).st_size)
    """)


def test_a_call_does_not_wait_for_a_full_pipe(cluster, folder):
    agree(cluster, folder, """
        gate = libc.semget(0, 1, 0o600)
        out, into = pipe()
        pid = start(f"os.fork() or os._exit(not os.write({into}, bytes(1 << 20)))\\nfor _ in range(300): semop({gate}, 1)\\nos.wait()")
        os.close(into); semop(gate, -300)
        say(len(read_all(out)), wait(pid))
    """)


def test_a_worker_that_waits_for_its_output_can_be_stopped_and_killed(cluster, folder):
    agree(cluster, folder, """
        gate = libc.semget(0, 1, 0o600)
        log = os.open("log", os.O_WRONLY | os.O_CREAT)
        for sign in (1, -1) * 2:
            pid = start_ready(f"ready()\\nwhile True: say(); libc.semctl({gate}, 0, 16, 1)", lambda: (os.setpgrp(), os.dup2(log, 1)))
            for _ in range(5):
                os.kill(sign * pid, SIGCONT); semop(gate, -1); semop(gate, -1)
                os.kill(sign * pid, SIGSTOP); say(wait(pid, os.WUNTRACED))
            os.kill(sign * pid, SIGKILL); say(wait(pid))
    """)


@pytest.mark.parametrize("size", [6240, 8192, 200000, 2000000])
def test_records_in_one_file_stay_whole(cluster, folder, size):
    agree(cluster, folder, f"""
        gate = libc.semget(0, 1, 0o600)
        log = os.open("log", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
        pids = [start_ready(f"ready(); semop({{gate}}, -1)\\nfor _ in range({4000000 // size}): os.write(1, b'{{digit}}' * {size})",
                            lambda: os.dup2(log, 1)) for digit in range(3)]
        semop(gate, 3); say([wait(pid) for pid in pids], os.fstat(log).st_size)
        with open("log", "rb") as file: say(sum(bool(each.strip(each[:1])) for each in iter(lambda: file.read({size}), b"")))
    """)


def test_a_user_appends_to_a_log_that_root_has_opened(cluster, folder):
    agree(cluster, folder, """
        log = os.open("log", os.O_WRONLY | os.O_CREAT | os.O_TRUNC | os.O_APPEND, 0o600)
        say(wait(start("say('mine')", lambda: (os.dup2(log, 1), os.setuid(4321)))), open("log").read())
    """)


def test_a_log_takes_writes_by_other_ways_and_from_a_workers_workers(cluster, folder):
    agree(cluster, folder, """
        log = os.memfd_create("log"); libc.fcntl(log, 4, os.O_APPEND)
        wait(start('''
        again = os.open("/dev/stdout", os.O_WRONLY | os.O_APPEND)
        for size in range(0, 70000, 512): os.write(again, b"a" * 10); os.write(1, b"b" * size)
        wait(start("say('c' * 9000)"))''', lambda: os.dup2(log, 1)))
        os.dup2(log, 0); os.lseek(0, 0, 0); os.system("cksum")
    """)


@pytest.mark.parametrize("file", ["0", "os.dup(0)", "os.dup2(0, 400)", "os.open('/dev/stdin', os.O_NONBLOCK)"])
def test_a_worker_that_polls_takes_only_what_it_reads(cluster, folder, file):
    agree(cluster, folder, f"""
        out, into = os.pipe(); os.dup2(out, 0)
        os.write(into, b"abcdef"); os.close(into)
        wait(start("import select; file = {file}; select.select([file], [], []); say(os.read(file, 2))"))
        say(read_all(0))
    """)


def test_a_worker_seeks_in_the_output_that_it_shares(cluster, folder):
    agree(cluster, folder, """
        log = os.open("log", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
        wait(start("say('???? body'); libc.lseek(1, 0, 0); os.write(1, b'head')", lambda: os.dup2(log, 1)))
        say(open("log").read())
    """)


def test_a_shared_output_is_the_same_file_by_every_way(cluster, folder):
    agree(cluster, folder, """
        log = os.open("log", os.O_RDWR | os.O_CREAT | os.O_TRUNC, 0o640); os.dup2(log, 30)
        gate = libc.semget(0, 1, 0o600)
        pid = start_ready(f'''
        copy = os.dup(30); os.write(copy, b"one "); ready(); semop({gate}, -1)
        say(os.lseek(2, 0, 1), os.fstat(copy).st_mode, os.fstat(copy).st_size, libc.lseek(30, ctypes.c_long(-99), 1), ctypes.get_errno())
        say(os.lseek(30, -3, 2), os.read(copy, 99), os.read(2, 1))
        say(os.writev(copy, [b"%d" % each for each in range(1000)]), os.fsync(copy), os.ftruncate(copy, 1500), os.fstat(2).st_size)
        again = os.open("/dev/stderr", os.O_RDWR); os.pwrite(again, b"N", 1); os.dup2(again, 2)
        say(os.lseek(2, 0, 1), os.read(2, 5), os.lseek(2, 0, 2), os.lseek(30, 0, 1))
        libc.fcntl(copy, 4, os.O_APPEND); os.system("cat /etc/passwd >>/dev/stderr")
        libc.shmat.restype = ctypes.c_void_p; pages = libc.shmat(libc.shmget(0, 1 << 21, 0o600), None, 0)
        ctypes.memset(pages, 7, 5000); say(libc.write(copy, ctypes.c_void_p(pages), 1 << 21))''', lambda: os.dup2(log, 2))
        os.write(log, b"two"); semop(gate, 1)
        say(wait(pid), os.lseek(log, 0, 1)); os.system("cksum log")
    """)


def test_a_failed_write_fails_in_the_worker(cluster, folder):
    agree(cluster, folder, """
        for handling in ("SIG_IGN", "SIG_DFL"):
            log = os.open("log", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
            say(wait(start(f"import resource; resource.setrlimit(resource.RLIMIT_FSIZE, (1000, 1000)); signal(SIGXFSZ, {handling});"
                           "say([libc.write(2, bytes(700), 700) for _ in range(3)], ctypes.get_errno())", lambda: os.dup2(log, 2))) & 127)
    """)


@pytest.mark.parametrize("target", ["into", "os.open('log', os.O_WRONLY | os.O_CREAT | os.O_TRUNC)"], ids=["pipe", "file"])
def test_writers_keep_the_order_of_a_lock_through_a_storm_of_signals(cluster, folder, target):
    agree(cluster, folder, f"""
        out, into = os.pipe(); target = {target}; open("log", "w")
        pids = [start(f'''
        signal(SIGALRM, lambda *_: 0); setitimer(ITIMER_REAL, .002, .002)
        for turn in range({{each}}, 150, 3):
            while libc.rmdir(b"%d" % turn): time.sleep(.0002)
            libc.write(1, b"%4d" % turn, 4); os.mkdir(str(turn + 1))
        setitimer(ITIMER_REAL, 0)''', lambda: os.dup2(target, 1)) for each in range(3)]
        os.close(into); os.mkdir("0")
        say([wait(pid) for pid in pids], read_all(out), open("log").read(), os.rmdir("150"))
    """)


def test_an_alarm_ends_a_wait_for_a_pipe(cluster, folder):
    agree(cluster, folder, """
        (empty, kept), (unread, full) = os.pipe(), os.pipe()
        pid = start_ready('''
        signal(SIGALRM, lambda *_: 0); setitimer(ITIMER_REAL, .05, .05)
        say(libc.read(0, ctypes.create_string_buffer(1), 1), ctypes.get_errno())
        while libc.write(9, bytes(4096), 4096) > 0: pass
        say(ctypes.get_errno()); setitimer(ITIMER_REAL, 0); ready()''', lambda: (os.dup2(empty, 0), os.dup2(full, 9)))
        os.close(unread); say(wait(pid))
    """)


def test_workers_that_poll_one_pipe_get_each_record_once(cluster, folder):
    agree(cluster, folder, """
        (out, into), (results, report) = os.pipe(), os.pipe(); os.dup2(out, 0)
        os.write(into, b"".join(b"%4d" % each for each in range(60)))
        wait(start("import select; select.select([0], [], [])"))
        pids = [start("import select\\nfor _ in range(15): select.select([0], [], []); os.write(1, os.read(0, 4))",
                      lambda: os.dup2(report, 1)) for _ in range(3)]
        os.close(report); say([wait(pid) for pid in pids], sorted(map(int, read_all(results).split())))
        wait(start("os.set_blocking(0, False); say(os.read(0, 4)); os.set_blocking(0, True)"))
        wait(start("import select; select.select([0], [], []); say(os.read(os.dup(0), 4))"))
        os.close(into); say(read_all(0))
    """)


def test_a_stop_reaches_every_thread_of_a_worker_that_is_writing(cluster, folder):
    agree(cluster, folder, """
        log = os.open("log", os.O_WRONLY | os.O_CREAT)
        pid = start_ready('''
        import _thread
        def tick(file):
            while True: os.write(file, b"."); time.sleep(.001)
        _thread.start_new_thread(tick, (os.open("ticks", os.O_WRONLY | os.O_CREAT | os.O_TRUNC),)); ready()
        while True: say()''', lambda: os.dup2(log, 1))
        for _ in range(3):
            os.kill(pid, SIGCONT); time.sleep(.02); os.kill(pid, SIGSTOP); say(wait(pid, os.WUNTRACED))
            while os.stat("ticks").st_size != (time.sleep(.1) or os.stat("ticks").st_size): pass
        os.kill(pid, SIGKILL); say(wait(pid))
    """)


@pytest.mark.parametrize("write", [
    "os.write(os.dup2(9, 400), bytes(20000))",
    "os.writev(os.open('/dev/fd/9', os.O_WRONLY), [bytes(10000)] * 2)",
    "os.sendfile(9, os.open('worker', 0), 0, 4000)",
    "own = os.pipe(); os.write(own[1], bytes(9000)); os.splice(own[0], 9, 20000)",
    "libc.vmsplice(9, (ctypes.c_char_p * 2)(bytes(9000), 9000), 1, 0)",
], ids=["dup2", "open", "sendfile", "splice", "vmsplice"])
def test_output_by_another_way_is_there_when_a_file_announces_it(cluster, folder, write):
    agree(cluster, folder, f"""
        out, into = os.pipe(); os.set_blocking(out, False)
        gate = libc.semget(0, 1, 0o600)
        pid = start(f"for _ in range(50): {write}; os.mkdir('done'); semop({{gate}}, -1)", lambda: os.dup2(into, 9))
        for _ in range(50):
            while libc.rmdir(b"done"): pass
            say(libc.read(out, ctypes.create_string_buffer(65536), 65536)); semop(gate, 1)
        os.close(out); say(wait(pid))
    """)


def test_a_worker_that_polls_a_terminal_takes_nothing(cluster, folder):
    agree(cluster, folder, """
        keys, terminal = os.openpty(); os.dup2(terminal, 0); os.write(keys, b"one\\ntwo\\n")
        say(wait(start("import select; select.select([0], [], [])")) >> 8, os.read(0, 3))
    """)


def test_a_worker_reads_and_sets_its_terminals_modes(cluster, folder):
    agree(cluster, folder, """
        import termios
        keys, terminal = os.openpty(); termios.tcsetwinsize(keys, (7, 99))
        wait(start('''
        import termios, tty
        say([os.isatty(each) for each in (0, 1, os.dup(0))], os.get_terminal_size(0), termios.tcgetattr(0))
        termios.tcdrain(0); termios.tcflush(0, termios.TCIFLUSH); tty.setraw(0); say(libc.ioctl(0, termios.TCGETS, 8), ctypes.get_errno())
        ''', lambda: (os.dup2(terminal, 0), os.dup2(terminal, 2))))
        say(termios.tcgetattr(terminal))
    """)


@pytest.mark.parametrize("size", [150, pytest.param(30000, marks=pytest.mark.xfail(
    raises=AssertionError, reason="known issue: spread-terminal-tears-lines"))])
def test_workers_lines_stay_whole_on_a_slow_terminal(cluster, folder, size):
    agree(cluster, folder, f"""
        keys, terminal = os.openpty(); gate = libc.semget(0, 1, 0o600); count = 60000 // {size}; text = b""
        pids = [start_ready(f"ready(); semop({{gate}}, -1); [os.write(2, b'{{digit}}' * {size} + bytes([10])) for _ in range({{count}})]",
                            lambda: os.dup2(terminal, 2)) for digit in range(3)]
        semop(gate, 3)
        while text.count(10) < 3 * count: text += os.read(keys, 4096); time.sleep(.008)
        say([wait(pid) for pid in pids], len(set(text.split())))
    """)


def test_an_output_that_counts_as_a_terminal_gives_a_pager_its_keys(cluster, folder):
    agree(cluster, folder, """
        keys, terminal = os.openpty(); os.write(keys, b"q\\n")
        wait(start("say(not os.isatty(2) or libc.read(2, bytes(9), 1) == 1)", lambda: os.dup2(terminal, 2)))
    """)


def test_libc_writes_each_line_to_a_terminal_at_once(cluster, folder):
    agree(cluster, folder, """
        keys, terminal = os.openpty()
        wait(start("libc.puts(b'line'); os._exit(0)", lambda: os.dup2(terminal, 1)))
        os.write(terminal, b"end\\n"); say(open(keys, "rb").readline())
    """)


def test_a_worker_in_the_background_stops_before_it_sets_its_terminals_modes(cluster, folder):
    agree(cluster, folder, """
        import termios
        os.setsid() if not os.fork() else os._exit(os.wait()[1])
        keys, terminal = os.openpty(); libc.ioctl(terminal, termios.TIOCSCTTY, 0); signal(SIGHUP, SIG_IGN)
        pid = start("import tty; os.isatty(0) and tty.setraw(0)", lambda: (os.setpgrp(), signal(SIGTTOU, SIG_DFL), os.dup2(terminal, 0)))
        say(status := wait(pid, os.WUNTRACED), termios.tcgetattr(terminal))
        if status: os.tcsetpgrp(terminal, pid); os.kill(pid, SIGCONT); say(wait(pid), termios.tcgetattr(terminal))
    """)


def test_a_worker_maps_a_forwarded_file(cluster, folder):
    agree(cluster, folder, """
        log = os.open("log", os.O_RDWR | os.O_CREAT)
        wait(start("say(libc.mmap(None, 4096, 3, 1, 2, 0) == -1)", lambda: os.dup2(log, 2)))
    """)


def test_a_worker_seeks_through_a_copied_descriptor(cluster, folder):
    agree(cluster, folder, """
        log = os.open("log", os.O_WRONLY | os.O_CREAT)
        wait(start("say(libc.lseek(os.dup(2), 5, 0))", lambda: os.dup2(log, 2)))
    """)


def test_a_worker_reads_and_writes_its_shared_output_at_offsets(cluster, folder):
    agree(cluster, folder, """
        log = os.open("log", os.O_RDWR | os.O_CREAT | os.O_TRUNC); os.write(log, b"0123456789")
        libc.shmat.restype = ctypes.c_void_p; segment = libc.shmget(0, 3 << 20, 0o600); pages = libc.shmat(segment, None, 0)
        ctypes.memmove(pages, bytes(range(251)) * 5000, 251 * 5000)
        say(wait(start(f'''
        say(os.pwrite(2, b"ab", 3), os.pread(2, 99, 1), os.pread(2, 1, 99), os.pwrite(2, b"", 500), os.fstat(2).st_size)
        parts = [bytearray(2), bytearray(), bytearray(30)]
        say(os.pwritev(2, [b"x", b"", b"yz"], 12), os.pwritev(2, [b"!"], 0, os.RWF_APPEND), os.preadv(2, parts, 2), parts)
        for call in (libc.pread, libc.pwrite):
            say(call(2, 8, 1, 0), ctypes.get_errno(), call(2, b"?", 1, ctypes.c_long(-1)), ctypes.get_errno())
        say(libc.pwrite(1, b"?", 1, 0), ctypes.get_errno())
        libc.shmat.restype = ctypes.c_void_p; pages = libc.shmat({segment}, None, 0)
        say(libc.pwrite(2, ctypes.c_void_p(pages), 1200000, 20), libc.pread(2, ctypes.c_void_p(pages + 1500000), 1500000, 7))
        ''', lambda: os.dup2(log, 2))), os.lseek(log, 0, 1))
        say(ctypes.string_at(pages + 1500000, 1200013) == os.pread(log, 1500000, 7), libc.shmctl(segment, 0, None)); os.system("cksum log")
    """)


def test_a_handler_interrupts_no_call_at_an_offset(cluster, folder):
    """The worker has no pipe. Its standard output is its own file, and its standard error is forwarded."""
    agree(cluster, folder, """
        log = os.open("log", os.O_RDWR | os.O_CREAT | os.O_TRUNC)
        say(wait(start('''
        signal(SIGALRM, lambda *_: 0); setitimer(ITIMER_REAL, .002, .002); byte = ctypes.create_string_buffer(1)
        results = {(libc.pwrite(file, byte, 1, 0), libc.pread(file, byte, 1, 0), libc.lseek(file, 0, 0)) for file in [1] * 3000 + [2] * 100}
        setitimer(ITIMER_REAL, 0); say(results)
        ''', lambda: (os.dup2(log, 2), os.dup2(os.open("own", os.O_RDWR | os.O_CREAT | os.O_TRUNC), 1)))), open("own").read())
    """)


LOCKS = {
    "flock": ("libc.flock({}, 2)", "libc.flock({}, 2 | 4)", "libc.flock({}, 8)"),
    "open_file": tuple(f"libc.fcntl({{}}, {command}, bytes([{kind}] + [0] * 31))" for command, kind in ((38, 1), (37, 1), (37, 2))),
}


@pytest.mark.parametrize("take, attempt, drop", LOCKS.values(), ids=LOCKS)
def test_a_workers_lock_on_its_log_excludes_others(cluster, folder, take, attempt, drop):
    agree(cluster, folder, f"""
        ours = os.memfd_create("log"); os.write(ours, b"text"); os.lseek(ours, 0, 0)
        gate = libc.semget(0, 1, 0o600)
        {take.format("ours")}
        pid = start_ready(f'''
        def turn(): ready(); semop({{gate}}, -1)
        say({attempt.format(9)}, ctypes.get_errno())
        signal(SIGALRM, lambda *_: 0); setitimer(ITIMER_REAL, .02, .02); say({take.format(9)}, ctypes.get_errno())
        siginterrupt(SIGALRM, False); ready(); say({take.format(9)}); setitimer(ITIMER_REAL, 0); turn()
        {drop.format(9)}; turn()
        {take.format(9)}; os.close(9); turn()
        {take.format(8)}; turn()''', lambda: [os.dup2(os.open(f"/dev/fd/{{ours}}", os.O_WRONLY | os.O_APPEND), each) for each in (8, 9)])
        {drop.format("ours")}
        for last in (0, 0, 0, 1):
            sigwait([SIGRTMIN]); say({attempt.format("ours")}); {drop.format("ours")}
            os.kill(pid, SIGKILL) if last else semop(gate, 1)
        say(wait(pid), {attempt.format("ours")})
        pid = start_ready("ready(); {take.format(9)}", lambda: os.dup2(os.open(f"/dev/fd/{{ours}}", os.O_WRONLY | os.O_APPEND), 9))
        os.kill(pid, SIGSTOP); say(wait(pid, os.WUNTRACED)); os.kill(pid, SIGCONT); os.kill(pid, SIGTERM); say(wait(pid))
    """)


@pytest.mark.parametrize("tell, hear", [
    pytest.param("say()", "os.read(out, 1)", id="pipe"),
    pytest.param("os.mkdir('done')", "while libc.rmdir(b'done'): pass", id="file"),
])
def test_a_lock_is_free_when_its_files_close_is_announced(cluster, folder, tell, hear):
    agree(cluster, folder, f"""
        log = os.open("log", os.O_WRONLY | os.O_CREAT)
        out, into = os.pipe(); gate = libc.semget(0, 1, 0o600)
        pid = start(f'''
        for _ in range(200):
            again = os.open("/dev/stderr", os.O_WRONLY); libc.flock(again, 2); os.close(again); {tell}; semop({{gate}}, -1)
        ''', lambda: (os.dup2(log, 2), os.dup2(into, 1)))
        results = set()
        for _ in range(200):
            {hear}
            results.add(libc.flock(log, 2 | 4)); libc.flock(log, 8); semop(gate, 1)
        say(results, wait(pid))
    """)


def test_a_groups_signal_names_its_sender(cluster, folder):
    agree(cluster, folder, """
        os.setpgrp(); pthread_sigmask(SIG_BLOCK, [SIGUSR1, SIGCONT])
        code = f'''
        if child := os.fork(): ready()
        say([sigwaitinfo([each]).si_pid == {os.getpid()} for each in (SIGUSR1, SIGCONT)]); child and os.wait()'''
        pids = [start_ready(code) for _ in range(5)] + [start_ready(code, os.setpgrp)]
        for each in (SIGUSR1, SIGCONT): os.kill(0, each); os.killpg(pids[-1], each)
        say([wait(pid) for pid in pids])
    """)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: spread-signal-has-no-sender")
def test_a_sigcont_from_a_workers_worker_names_it(cluster, folder):
    agree(cluster, folder, """
        inner = "os.kill(os.getppid(), SIGCONT)"
        wait(start(f"pthread_sigmask(SIG_BLOCK, [SIGCONT]); pid = start({inner!r}); say(sigwaitinfo([SIGCONT]).si_pid == pid); wait(pid)"))
    """, "--per-node", 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: spread-signal-has-no-sender")
def test_a_signal_for_its_own_group_names_the_worker(cluster, folder):
    agree(cluster, folder, """
        wait(start_ready("ready(); os.kill(0, SIGRTMIN); say(sigwaitinfo([SIGRTMIN]).si_pid == os.getpid())", os.setpgrp))
    """)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: spread-stand-in-shows")
def test_a_workers_new_group_is_seen(cluster, folder):
    agree(cluster, folder, """
        pid = start_ready("os.setpgrp(); ready(); pause()")
        say(os.getpgid(pid) == pid); os.kill(pid, SIGKILL); wait(pid)
    """)
