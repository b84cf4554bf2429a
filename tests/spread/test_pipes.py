"""Each call on a forwarded pipe or terminal is made on the real one, and gives its result. The kernel is the judge."""

import pytest
from jobs import agree


@pytest.mark.parametrize("keeps_it", [False, True], ids=["own", "shared"])
def test_a_read_gets_whole_records(cluster, folder, keeps_it):
    agree(cluster, folder, f"""
        out, into = os.pipe()
        os.write(into, bytes(30000))
        pid = start("say(len(os.read(0, 30000)), {{len(each) for each in iter(lambda: os.read(0, 333), b'')}})", lambda: os.dup2(out, 0))
        {keeps_it} or os.close(out)
        for _ in range(500): os.write(into, bytes(333))
        os.close(into); say(wait(pid))
    """)


def test_a_worker_sees_its_pipes_as_they_are_now(cluster, folder):
    agree(cluster, folder, """
        (out, into), (results, report) = os.pipe(), os.pipe(); gate = libc.semget(0, 1, 0o600)
        pid = start_ready(f'''
        import select
        each, many, count = select.poll(), select.epoll(), ctypes.c_int()
        for way in (each, many): way.register(0, 1); way.register(9, 4)
        for step in range(18):
            ready(); semop({gate}, -1)
            say([lambda: each.poll(0), lambda: sorted(many.poll(0)), lambda: select.select([0], [9], [], 0)][step % 3]())
            say(libc.ioctl(0, 0x541b, ctypes.byref(count)), count.value)
        say(libc.write(9, b"x", 1), ctypes.get_errno()); ready()''', lambda: (os.dup2(out, 0), os.dup2(report, 9)))
        steps = [lambda: os.write(into, b"abc"), lambda: os.write(report, bytes(65536)), lambda: os.read(out, 9), lambda: os.read(results, 65536)]
        for step in steps * 4 + [lambda: os.close(into), lambda: os.close(results)]:
            step(); semop(gate, 1); sigwait([SIGRTMIN])
        say(wait(pid))
    """)


def test_a_worker_enlarges_the_real_pipe(cluster, folder):
    agree(cluster, folder, """
        out, into = os.pipe()
        pid = start("say(libc.fcntl(9, 1031, 1 << 19), os.write(9, bytes(400000)))", lambda: os.dup2(into, 9))
        os.close(into); say(len(read_all(out)), wait(pid), libc.fcntl(out, 1032))
    """)


def test_what_fits_in_a_pipe_needs_no_reader(cluster, folder):
    agree(cluster, folder, """
        out, into = os.pipe(); os.set_blocking(into, False)
        pid = start_ready("say([libc.write(9, bytes(4500), 4500) for _ in range(20)]); ready()", lambda: os.dup2(into, 9))
        os.close(into); say(len(read_all(out)), wait(pid))
    """)


def test_a_long_write_says_how_far_it_came(cluster, folder):
    agree(cluster, folder, """
        import select
        for handling, end in (("lambda *_: 0", lambda: os.kill(pid, SIGPIPE)), ("SIG_IGN", lambda: os.close(out)), ("SIG_DFL", lambda: os.close(out))):
            out, into = os.pipe()
            pid = start(f"signal(SIGPIPE, {handling}); say(libc.write(9, bytes(900000), 900000))", lambda: os.dup2(into, 9))
            while select.select([], [into], [], 0)[1]: time.sleep(.001)
            end(); say(wait(pid))
    """)


def test_an_interrupted_read_takes_nothing_and_a_restarted_one_goes_on(cluster, folder):
    agree(cluster, folder, """
        out, into = os.pipe(); gate = libc.semget(0, 1, 0o600)
        pid = start_ready(f'''
        signal(SIGALRM, lambda *_: 0); setitimer(ITIMER_REAL, .01, .01); text = ctypes.create_string_buffer(9)
        say(libc.read(0, text, 9), ctypes.get_errno()); siginterrupt(SIGALRM, False); ready()
        while libc.semop({gate}, (ctypes.c_short * 3)(0, -1, 0), 1): pass
        say(libc.read(0, text, 9), text.value); setitimer(ITIMER_REAL, 0)''', lambda: os.dup2(out, 0))
        os.write(into, b"ours"); say(os.read(out, 9)); semop(gate, 1)
        time.sleep(.1); os.write(into, b"theirs"); say(wait(pid))
    """)


def test_a_wait_for_input_outlasts_a_stop(cluster, folder):
    agree(cluster, folder, """
        for before in ("pass", "import select; each = select.poll(); each.register(0, 1); say(each.poll(20000))"):
            out, into = os.pipe()
            pid = start_ready(f"ready(); {before}; say(os.read(0, 9))", lambda: os.dup2(out, 0))
            time.sleep(.1); os.kill(pid, SIGSTOP); say(wait(pid, os.WUNTRACED)); os.kill(pid, SIGCONT)
            time.sleep(.3); os.write(into, b"go"); say(wait(pid))
    """)


def test_waiting_threads_hold_up_nothing(cluster, folder):
    agree(cluster, folder, """
        out, into = pipe()
        say(wait(start(f'''
        import threading
        got = []; threads = [threading.Thread(target=lambda: got.append(os.read({out}, 4))) for _ in range(60)]
        for each in threads: each.start()
        for each in range(60): os.write({into}, b"%4d" % each)
        for each in threads: each.join()
        say(sorted(got))''')))
    """)


def test_a_workers_worker_takes_only_what_it_reads(cluster, folder):
    agree(cluster, folder, """
        out, into = os.pipe(); os.dup2(out, 0); os.write(into, b"abcdefgh"); os.close(into)
        results, report = pipe()
        wait(start(f"start('os.write({report}, os.read(0, 3))', lambda: time.sleep(.2))"))
        os.close(report); say(read_all(results), read_all(0))
    """)


def test_a_terminal_stops_a_reader_in_the_background_and_ends_one_read_at_a_time(cluster, folder):
    agree(cluster, folder, """
        if os.fork(): os._exit(os.wait()[1])
        os.setsid(); keys, terminal = os.openpty(); libc.ioctl(terminal, 0x540e, 0); os.write(keys, b"one\\n\\x04two\\n")
        pid = start("say([os.read(0, 99) for _ in range(3)])", lambda: (os.setpgrp(), os.dup2(terminal, 0), signal(SIGTTIN, SIG_DFL)))
        say(status := wait(pid, os.WUNTRACED))
        if os.WIFSTOPPED(status): os.tcsetpgrp(terminal, pid); os.killpg(pid, SIGCONT); say(wait(pid))
        signal(SIGHUP, SIG_IGN)
    """)


def test_a_pipe_that_was_opened_by_its_path_holds_up_no_signal(cluster, folder):
    """Such a file lacks RWF_NOWAIT."""
    agree(cluster, folder, """
        out, into = os.pipe()
        pid = start("os.write(9, bytes(900000))", lambda: os.dup2(os.open(f"/dev/fd/{into}", os.O_WRONLY), 9))
        say(sum(len(os.read(out, 1024)) for _ in range(200))); os.kill(pid, SIGALRM); say(wait(pid))
    """)


def test_a_splice_waits_for_both_ends_and_loses_nothing(cluster, folder):
    agree(cluster, folder, """
        import shlex
        os.system("seq 300000 >data; " + shlex.join(words('''
        import subprocess
        signal(SIGALRM, lambda *_: 0); setitimer(ITIMER_REAL, .003, .003)
        numbers, data = subprocess.Popen("sleep .1; seq 300000", shell=True, stdout=-1), os.open("data", 0)
        while os.splice(numbers.stdout.fileno(), 1, 1 << 20): pass
        while os.sendfile(1, data, None, 1 << 20): pass
        setitimer(ITIMER_REAL, 0)''')) + " | (sleep .3; cksum)")
    """)


@pytest.mark.parametrize("limit", [5000, -1], ids=["limit", "disk"])
def test_a_splice_leaves_what_it_cannot_write(cluster, folder, small_disk, limit):
    agree(cluster, folder, f"""
        wait(start('''
        import resource
        out, into = os.pipe(); os.write(into, bytes(30000)); os.close(into)
        resource.setrlimit(resource.RLIMIT_FSIZE, ({limit}, -1))
        while libc.splice(out, None, 9, None, 20000, 0) > 0: pass
        say(ctypes.get_errno(), os.fstat(9).st_size, len(read_all(out)))
        ''', lambda: os.dup2(os.open("small/log", os.O_WRONLY | os.O_CREAT), 9)))
        os.remove("small/log")
    """)


def test_a_splice_that_fails_unforeseen_takes_nothing(cluster, folder):
    agree(cluster, folder, """
        sealed = os.memfd_create("", os.MFD_ALLOW_SEALING | os.MFD_CLOEXEC); libc.fcntl(sealed, 1033, 8)
        wait(start('''
        out, into = os.pipe(); os.write(into, b"abcdef"); os.close(into)
        say(libc.splice(out, None, 2, None, 4, 0), ctypes.get_errno(), read_all(out))''', lambda: os.dup2(sealed, 2)))
    """)


def test_a_splice_fills_a_pipe_that_is_not_empty(cluster, folder):
    agree(cluster, folder, """
        _, sink = os.pipe()
        wait(start("out, into = os.pipe(); os.write(into, bytes(20000)); os.write(9, b'.'); say(os.splice(out, 9, 30000))", lambda: os.dup2(sink, 9)))
    """)


def test_a_file_fills_a_pipe_and_then_waits_for_room_or_a_signal(cluster, folder):
    agree(cluster, folder, """
        out, into = os.pipe(); os.write(into, bytes(4096))
        pid = start_ready('''
        own = os.open("worker", 0)
        def send(): say(result := libc.sendfile(9, own, None, 1 << 20), result < 0 and ctypes.get_errno(), os.lseek(own, 0, 1))
        send(); os.set_blocking(9, False); send(); os.set_blocking(9, True)
        signal(SIGALRM, lambda *_: 0); setitimer(ITIMER_REAL, .05, .05); send(); setitimer(ITIMER_REAL, 0)
        ready(); send()''', lambda: os.dup2(into, 9))
        os.close(out); say(wait(pid))
    """)


def test_all_who_inherit_a_pipe_share_its_flags(cluster, folder):
    agree(cluster, folder, """
        out, into = os.pipe(); gate = libc.semget(0, 1, 0o600)
        pid = start_ready(f'''
        def turn(): ready(); semop({gate}, -1)
        os.set_blocking(os.open("/dev/stdin", 0), False); turn()
        say(libc.fcntl(0, 3)); os.get_blocking(0) or say(libc.read(0, bytes(9), 1), ctypes.get_errno())
        os.set_blocking(0, True); turn()
        libc.fcntl(0, 4, os.O_NONBLOCK); turn()
        say(libc.read(0, bytes(9), 1))''', lambda: os.dup2(out, 0))
        for blocks in (False, True):
            say(os.get_blocking(out)); os.set_blocking(out, blocks); semop(gate, 1); sigwait([SIGRTMIN])
        say(os.get_blocking(out)); os.set_blocking(out, True); semop(gate, 1)
        time.sleep(.1); os.write(into, b"x"); say(wait(pid))
    """)


def test_a_wait_for_a_pipe_that_was_opened_by_its_path_swallows_no_alarm(cluster, folder):
    """The busy master keeps the stand-in from its processor, so that its own timer's signal stays pending."""
    agree(cluster, folder, """
        os.sched_setaffinity(0, [min(os.sched_getaffinity(0))]); out, into = os.pipe(); missed = 0
        pid = start_ready('''
        signal(SIGALRM, lambda *_: 0); pthread_sigmask(SIG_BLOCK, [SIGALRM])
        if not os.fork():
            while libc.write(9, bytes(900000), 900000) > 0: pass
            os._exit(0)
        while True: ready(); sigwait([SIGALRM])''', lambda: (os.nice(19), os.dup2(os.open(f"/dev/fd/{into}", os.O_WRONLY), 9)))
        for _ in range(10):
            os.read(out, 4096); time.sleep(.003); until = time.time() + .01
            while time.time() < until: pass
            os.kill(pid, SIGALRM)
            if missed := not sigtimedwait([SIGRTMIN], 20): break
        os.kill(pid, SIGTERM); os.close(out); say(missed, wait(pid))
    """)


SHORT_CALLS = {
    "vmsplice": "result = libc.vmsplice(9, (ctypes.c_char_p * 2)(bytes(200000), 200000), 1, 0) > 0",
    "end_at_the_limit": "import resource; resource.setrlimit(resource.RLIMIT_FSIZE, (2, -1)); out, into = os.pipe(); os.write(into, b'ab'); os.close(into);"
                        "result = [libc.splice(out, None, 8, None, 9, 0) for _ in range(2)]; resource.setrlimit(resource.RLIMIT_FSIZE, (-1, -1))",
}


@pytest.mark.parametrize("call", SHORT_CALLS.values(), ids=SHORT_CALLS)
def test_a_splice_ends_as_early_as_the_kernels(cluster, folder, call):
    agree(cluster, folder, f"""
        (out, into), log = os.pipe(), os.open("log", os.O_WRONLY | os.O_CREAT)
        say(wait(start("alarm(20); {call}; say(result)", lambda: (os.dup2(into, 9), os.dup2(log, 8)))))
    """)


def test_a_runtime_that_unblocks_its_pipes_leaves_the_terminal_alone(cluster, folder):
    agree(cluster, folder, """
        keys, terminal = os.openpty()
        say(wait(start("os.isatty(1) or os.set_blocking(1, False)", lambda: os.dup2(terminal, 1))), os.get_blocking(terminal))
    """)


def test_each_request_that_fills_an_emptied_pipe_is_an_edge(cluster, folder):
    agree(cluster, folder, """
        (orders, give), (results, deliver) = os.pipe(), os.pipe()
        pid = start('''
        import select
        events = select.epoll(); events.register(0, select.EPOLLIN | select.EPOLLET)
        for turn in range(60):
            if not events.poll(20): break
            os.write(1, os.read(0, 8)); time.sleep(turn % 2 / 100)
        ''', lambda: (os.dup2(orders, 0), os.dup2(deliver, 1))); os.close(deliver)
        for _ in range(60): os.write(give, b"12345678"); say(os.read(results, 99))
        say(wait(pid))
    """)


@pytest.mark.parametrize("close", ["os.close(0)", "os.dup2(1, 0)", "libc.close_range(0, 0, 0)"])
def test_a_closed_input_takes_no_write_once_a_file_says_so(delayed, folder, close):
    agree(delayed, folder, f"""
        for _ in range(10):
            out, into = os.pipe()
            pid = start("{close}; os.mkdir('closed'); pause()", lambda: os.dup2(out, 0)); os.close(out)
            while libc.rmdir(b"closed"): pass
            say(libc.write(into, b"task", 4)); os.kill(pid, SIGKILL); wait(pid)
    """)


def test_an_output_pipe_that_is_opened_for_reading_gives_bytes(cluster, folder):
    agree(cluster, folder, """
        out, into = os.pipe(); os.write(into, b"token")
        wait(start("say(libc.read(os.open('/dev/stdin', os.O_NONBLOCK), ctypes.create_string_buffer(9), 9))", lambda: os.dup2(into, 0)))
    """)


def test_an_input_pipe_that_is_opened_for_writing_takes_bytes(cluster, folder):
    agree(cluster, folder, """
        out, into = os.pipe()
        wait(start("libc.write(os.open('/dev/stdin', os.O_WRONLY), b'token', 5)", lambda: os.dup2(out, 0)))
        os.close(into); say(read_all(out))
    """)


def test_a_write_to_a_pipe_that_is_not_empty_is_an_edge(cluster, folder):
    agree(cluster, folder, """
        out, into = os.pipe(); os.write(into, b"a")
        pid = start_ready('''
        import select
        events = select.epoll(); events.register(0, select.EPOLLIN | select.EPOLLET); events.poll(); events.poll(0)
        ready(); sigwait([SIGRTMIN]); say(events.poll(0))
        ''', lambda: os.dup2(out, 0))
        os.write(into, b"b"); os.kill(pid, SIGRTMIN); wait(pid)
    """)


def test_a_read_of_a_terminal_times_out(cluster, folder):
    agree(cluster, folder, """
        keys, terminal = os.openpty(); os.dup2(terminal, 0); os.system("stty -icanon min 0 time 0")
        wait(start("alarm(2); say(os.read(0, 1))"))
    """)


def test_a_read_is_restarted_in_a_child_that_has_moved_to_another_cgroup(cluster, folder):
    agree(cluster, folder, """
        out, into = os.pipe()
        pid = start_ready('''
        own = os.popen("findmnt -nt cgroup2 -o target").readline().strip() + open("/proc/self/cgroup").read().split("0::")[1].strip()
        def join(cgroup):
            with open(cgroup + "/cgroup.procs", "w") as members: members.write("0")
        os.mkdir(inner := f"{own}/test{os.getpid()}"); join(inner)
        signal(SIGALRM, lambda *_: 0); siginterrupt(SIGALRM, False); setitimer(ITIMER_REAL, .01, .01); ready()
        say(libc.read(0, ctypes.create_string_buffer(9), 9)); setitimer(ITIMER_REAL, 0); join(own); os.rmdir(inner)
        ''', lambda: os.dup2(out, 0))
        time.sleep(.2); os.write(into, b"task"); say(wait(pid))
    """)
