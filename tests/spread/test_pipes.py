"""Each call on a forwarded pipe or terminal is made on the real one, and gives its result. The kernel is the judge."""

import errno

import pytest
from jobs import agree, build_32_bit, master, places
from localcluster import BIN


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


@pytest.mark.parametrize("options", [[], ["--fast-pipes"]], ids=["exact", "fast"])
def test_a_worker_enlarges_the_real_pipe(cluster, folder, options):
    agree(cluster, folder, """
        out, into = os.pipe()
        pid = start("say(libc.fcntl(9, 1031, 1 << 19), os.write(9, bytes(400000)))", lambda: os.dup2(into, 9))
        os.close(into); say(len(read_all(out)), wait(pid), libc.fcntl(out, 1032))
    """, *options)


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


SINKS = {
    "own_pipe": ("back, sink = os.pipe()", "say(os.read(back, 99))"),
    "own_file": ("sink = os.open('copy', os.O_WRONLY | os.O_CREAT | os.O_TRUNC)", "say(open('copy').read())"),
    "forwarded_pipe": ("sink = 1", "say()"),
    "forwarded_file": ("sink = 9", "say(open('log').read())"),
}


@pytest.mark.parametrize("make, show", SINKS.values(), ids=SINKS)
def test_a_worker_splices_its_input(cluster, folder, make, show):
    agree(cluster, folder, f"""
        out, into = os.pipe(); os.write(into, b"abcdefgh")
        with open("data", "w") as file: file.write("0123456789")
        wait(start('''
        {make}; at = ctypes.c_long(6); results = []
        for call in (lambda: libc.splice(0, None, sink, None, 3, 0), lambda: libc.tee(0, sink, 2, 0), lambda: libc.sendfile(sink, 0, None, 1),
                     lambda: libc.sendfile(sink, 8, None, 2), lambda: libc.sendfile(sink, 8, ctypes.byref(at), 99),
                     lambda: libc.splice(8, None, sink, None, 3, 0), lambda: libc.splice(0, None, 77, None, 1, 0)):
            results.append(result if (result := call()) >= 0 else -ctypes.get_errno())
        {show}; say(results, at.value, os.lseek(8, 0, 1))''',
        lambda: (os.dup2(out, 0), os.dup2(os.open("log", os.O_WRONLY | os.O_CREAT | os.O_TRUNC), 9), os.dup2(os.open("data", 0), 8))))
        say(os.read(out, 99))
    """)


def test_a_splice_waits_for_both_ends_and_loses_nothing(cluster, folder):
    agree(cluster, folder, """
        import shlex
        os.system("seq 300000 >data; seq 300000 | " + shlex.join(words('''
        import subprocess
        signal(SIGALRM, lambda *_: 0); setitimer(ITIMER_REAL, .003, .003)
        total = subprocess.Popen("sleep .1; cksum", shell=True, stdin=-1); sink = total.stdin.fileno()
        while os.splice(0, sink, 1 << 20): pass
        while os.sendfile(sink, 8, None, 1 << 20): pass
        total.communicate(); setitimer(ITIMER_REAL, 0); say(os.sendfile(os.open("/dev/null", os.O_WRONLY), 8, 5, 1 << 30))''')) + " 8<data")
    """)


@pytest.mark.parametrize("sink", ["9", "os.open('small/own', os.O_WRONLY | os.O_CREAT)"], ids=["forwarded", "own"])
@pytest.mark.parametrize("limit", [5000, -1], ids=["limit", "disk"])
def test_a_splice_leaves_what_it_cannot_write(cluster, folder, small_disk, sink, limit):
    agree(cluster, folder, f"""
        out, into = os.pipe(); os.write(into, bytes(30000)); os.close(into)
        wait(start('''
        import resource
        resource.setrlimit(resource.RLIMIT_FSIZE, ({limit}, -1)); sink = {sink}
        while libc.splice(0, None, sink, None, 20000, 0) > 0: pass
        say(ctypes.get_errno(), os.fstat(sink).st_size)
        say(libc.splice(0, None, os.open("/dev/full", os.O_WRONLY), None, 9, 0), ctypes.get_errno())
        ''', lambda: (os.dup2(out, 0), os.dup2(os.open("small/log", os.O_WRONLY | os.O_CREAT), 9))))
        say(len(read_all(out))); os.system("truncate -s 0 small/*")
    """)


@pytest.mark.parametrize("rest", ["say(read_all(0))", pytest.param("pass", marks=pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="known issue: spread-failed-splice-takes"))], ids=["worker", "master"])
def test_the_bytes_of_a_splice_that_fails_unforeseen_can_be_read(cluster, folder, rest):
    agree(cluster, folder, f"""
        out, into = os.pipe(); os.write(into, b"abcdef"); os.close(into)
        wait(start('''
        sealed = os.memfd_create("", os.MFD_ALLOW_SEALING); libc.fcntl(sealed, 1033, 8)
        say(libc.splice(0, None, sealed, None, 4, 0), ctypes.get_errno()); {rest}''', lambda: os.dup2(out, 0)))
        say(read_all(out))
    """)


def test_a_splice_that_fails_between_forwarded_files_takes_nothing(cluster, folder):
    agree(cluster, folder, """
        out, into = os.pipe(); os.write(into, b"abcdef"); os.close(into)
        sealed = os.memfd_create("", os.MFD_ALLOW_SEALING | os.MFD_CLOEXEC); libc.fcntl(sealed, 1033, 8)
        wait(start("say(libc.splice(0, None, 2, None, 4, 0), ctypes.get_errno())", lambda: (os.dup2(out, 0), os.dup2(sealed, 2))))
        say(read_all(out))
    """)


@pytest.mark.parametrize("sink", ["9", pytest.param("os.pipe()[1]", marks=pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="known issue: spread-splice-comes-short"))], ids=["forwarded", "own"])
def test_a_splice_fills_a_pipe_that_is_not_empty(cluster, folder, sink):
    agree(cluster, folder, f"""
        (out, into), (_, sink) = os.pipe(), os.pipe(); os.write(into, bytes(20000))
        wait(start("os.write(sink := {sink}, b'.'); say(os.splice(0, sink, 30000))", lambda: (os.dup2(out, 0), os.dup2(sink, 9))))
    """)


def test_a_splice_that_waits_takes_nothing_for_a_reader_that_has_gone(cluster, folder):
    agree(cluster, folder, """
        out, into = os.pipe()
        pid = start_ready('''
        import threading
        back, sink = os.pipe(); threading.Timer(.1, lambda: (os.close(back), ready())).start()
        say(libc.splice(0, None, sink, None, 4, 0), ctypes.get_errno())''', lambda: os.dup2(out, 0))
        os.write(into, b"abcdef"); say(wait(pid), os.read(out, 9))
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


def test_a_32_bit_programs_output_is_there_when_a_file_announces_it(cluster, folder):
    agree(cluster, folder, f"""
        out, into = os.pipe(); os.set_blocking(out, False)
        pid = start("os.execv('{BIN.parent}/tests/spread/writer32', ['writer'])", lambda: os.dup2(into, 1))
        for _ in range(60):
            while not os.path.exists("done"): pass
            say(libc.read(out, text := ctypes.create_string_buffer(9), 9), text.raw); os.rmdir("done")
        say(wait(pid))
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
    "time_out": "import socket; ends = socket.socketpair(); ends[0].setsockopt(1, socket.SO_RCVTIMEO, bytes((ctypes.c_long * 2)(0, 50000)));"
                "result = libc.splice(ends[0].fileno(), None, 9, None, 9, 0), ctypes.get_errno()",
    "no_peer": "import socket; end = socket.socket(); result = libc.splice(end.fileno(), None, 9, None, 9, 0), ctypes.get_errno()",
    "end_at_the_limit": "import resource; resource.setrlimit(resource.RLIMIT_FSIZE, (2, -1)); out, into = os.pipe(); os.write(into, b'ab'); os.close(into);"
                        "result = [libc.splice(out, None, 8, None, 9, 0) for _ in range(2)]",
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


def test_output_that_fits_a_pipe_fits_a_fast_one(cluster, folder):
    agree(cluster, folder, """
        import select
        out, into = os.pipe()
        pid = start_ready("[(os.write(1, bytes(5000)), time.sleep(.02)) for _ in range(10)]; ready(); os._exit(0)", lambda: os.dup2(into, 1))
        say(len(select.select([os.pidfd_open(pid)], [], [], 30)[0])); os.close(into); read_all(out); wait(pid)
    """, "--fast-pipes")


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


def test_a_closed_pipe_stays_readable_until_it_is_empty(cluster, folder):
    build_32_bit("""enum { kRead = 3, kPoll = 168 }; static short entry[4] = {0, 0, 1}; char byte;
        while (call(kPoll, (long)entry, 1, -1, 0, 0) && entry[3] & 1) call(kWrite, 1, (long)&byte, call(kRead, 0, (long)&byte, 1, 0, 0), 0, 0)""")
    agree(cluster, folder, """
        out, into = os.pipe(); os.write(into, b"0123456789"); os.close(into)
        say(wait(start("os.execv('narrow', ['narrow'])", lambda: os.dup2(out, 0))))
    """)


@pytest.mark.parametrize("options", [[], ["--fast-pipes"]], ids=["exact", "fast"])
@pytest.mark.parametrize("waiting", [b"", b"task"], ids=["empty", "readable"])
def test_a_write_to_the_other_end_of_an_input_is_refused(cluster, folder, waiting, options):
    """Linux would take these bytes, but the stand-in has no such end."""
    done = cluster.job(master(f"""
        out, into = os.pipe(); os.write(into, {waiting})
        wait(start('''
        def error(result): return result < 0 and ctypes.get_errno()
        own, filled = os.pipe(); os.write(filled, b"kept")
        part = (ctypes.c_size_t * 2)(ctypes.addressof(text := ctypes.create_string_buffer(5)), 5)
        for mode in os.O_WRONLY, os.O_RDWR:
            end = os.open("/dev/stdin", mode | os.O_NONBLOCK)
            say(error(libc.write(end, text, 5)), error(libc.writev(end, part, 1)), error(libc.vmsplice(end, part, 1, 2)),
                error(libc.splice(own, None, end, None, 4, 2)), error(libc.sendfile(end, os.open("worker", 0), None, 4)))
        say(error(libc.write(0, text, 5)), os.read(own, 9))
        ''', lambda: os.dup2(out, 0)))
        os.close(into); say(read_all(out))
    """), *options)
    assert places(folder) == ["away"]
    refusals = " ".join([str(errno.EOPNOTSUPP)] * 5)
    assert done.stdout.splitlines() == [refusals, refusals, f"{errno.EBADF} b'kept'", str(waiting)]
