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
