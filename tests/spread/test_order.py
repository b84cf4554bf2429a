"""Signals, data, calls and ends keep one order between a worker and its origin, on a network with delay."""

import pytest
from jobs import agree

JOBS = {
    "signals_come_before_the_end_of_input": """
        pthread_sigmask(SIG_BLOCK, [SIGRTMIN + 1, SIGRTMIN + 2])
        out, into = os.pipe()
        pid = start_ready("ready(); read_all(0); say(len(sigpending() - {SIGRTMIN}))", lambda: os.dup2(out, 0))
        handle = os.pidfd_open(pid)  # its signals go straight to the kernel, as an outsider's do
        for number in [SIGRTMIN + 1] * 20 + [SIGRTMIN + 2]: pidfd_send_signal(handle, number)
        os.close(into); wait(pid)
    """,
    "a_worker_starts_with_the_signals_that_it_was_sent": """
        wait(start(""))
        os.makedirs("other", exist_ok=True); os.system("ln -sf /bin/grep other/worker")
        def prepare():
            pthread_sigmask(SIG_BLOCK, range(SIGRTMIN, SIGRTMAX))
            for number in range(SIGRTMIN, SIGRTMAX): os.kill(os.getpid(), number)
            os.execv("other/worker", ["grep", "ShdPnd", "/proc/self/status"])
        wait(start("", prepare))
    """,
    "a_worker_with_a_log_is_stopped_as_it_starts": """
        wait(start(""))
        os.makedirs("other", exist_ok=True); os.system("ln -sf /bin/sleep other/worker")
        os.dup2(os.open("log", os.O_WRONLY | os.O_CREAT), 9)
        for step in range(20):
            pid = os.posix_spawn("other/worker", ["sleep", "600"], os.environ)
            time.sleep(step / 500)
            os.kill(pid, SIGSTOP); say(wait(pid, os.WUNTRACED)); os.kill(pid, SIGKILL); say(wait(pid))
    """,
    "a_signal_is_there_when_sigqueue_returns": """
        pthread_sigmask(SIG_BLOCK, [SIGRTMIN + 1, SIGRTMIN + 2])
        pid = start_ready("ready()\\nwhile not os.path.exists('go'): pass\\nsay(SIGRTMIN + 2 in sigpending())")
        for number in [SIGRTMIN + 1] * 20 + [SIGRTMIN + 2]: libc.sigqueue(pid, number, 0)
        os.mkdir("go"); wait(pid); os.rmdir("go")
    """,
    "a_signal_by_name_spares_the_children": """
        name = f"named {time.time()}"
        pthread_sigmask(SIG_BLOCK, [SIGUSR1, SIGUSR2])
        pid = start_ready(f'''# {name}
        if not (child := os.fork()): sigwait([SIGUSR2]); say(SIGUSR1 in sigpending()); os._exit(0)
        ready(); sigwait([SIGUSR2]); os.kill(child, SIGUSR2); wait(child)''')
        for each in sorted(map(int, filter(str.isdigit, os.listdir("/proc"))), reverse=True):
            try: is_helper = "witness" in open(f"/proc/{each}/comm").read() and name in open(f"/proc/{each}/cmdline").read()
            except OSError: continue
            if is_helper or each == pid: os.kill(each, SIGUSR1)
        os.kill(pid, SIGUSR2); wait(pid)
    """,
    "a_signal_for_a_workers_group_reaches_every_member": """
        for is_member in (True, False) * 3:
            leader = start_ready("ready(); pause()", os.setpgrp)
            def join(): os.setpgid(0, leader)
            others = [start_ready("ready(); pause()", join) for _ in range(2 * is_member + 1)]
            say(wait(start(f"os.killpg({leader}, SIGTERM)", join if is_member else os.setpgrp)), wait(leader))
            for pid in others: os.kill(pid, SIGRTMAX); say(wait(pid))
    """,
    "a_groups_signal_meets_the_workers_end": """
        pthread_sigmask(SIG_BLOCK, [SIGUSR1, SIGUSR2])
        for step in range(40):
            out, into = pipe()
            pid = start_ready(f'''
        if os.fork(): ready(); pause()
        sigwait([SIGUSR2]); os.write({into}, b"%d" % (SIGUSR1 in sigpending()))''', os.setpgrp)
            os.close(into); os.kill(pid, SIGTERM); time.sleep(step / 20000)
            os.killpg(pid, SIGUSR1); wait(pid); os.killpg(pid, SIGUSR2)
            say(read_all(out)); os.close(out)
    """,
    "a_group_outlasts_the_worker_that_made_it": """
        out, into = pipe()
        wait(pid := start("os.setpgrp(); os.fork() or time.sleep(20)"))
        os.close(into)
        say(libc.killpg(pid, SIGKILL), read_all(out))
    """,
    "what_a_worker_leaves_behind_stops_with_its_group": """
        wait(pid := start('''
        if os.fork(): os._exit(0)
        alarm(100)
        while not os.path.exists("go"): time.sleep(.001)
        os.rmdir("go")''', os.setpgrp))
        os.killpg(pid, SIGSTOP); os.mkdir("go"); time.sleep(.2)
        say(libc.rmdir(b"go"), libc.killpg(pid, SIGKILL))
    """,
    "what_a_worker_leaves_behind_signals_its_group": """
        os.setpgrp(); pthread_sigmask(SIG_BLOCK, [SIGUSR1])
        gate = libc.semget(0, 1, 0o600); out, into = pipe()
        wait(start(f"if not os.fork(): semop({gate}, -1); os.kill(0, SIGUSR1); say(SIGUSR1 in sigpending())"))
        os.close(into); semop(gate, 1); read_all(out)
        say(SIGUSR1 in sigpending(), libc.semctl(gate, 0, 0))
    """,
    "a_worker_asks_for_a_signal_at_its_parents_death": """
        out, into = pipe()
        if not os.fork():
            pthread_sigmask(SIG_BLOCK, [SIGUSR1, SIGUSR2])
            start_ready('''
        number = ctypes.c_int()
        say(libc.prctl(2, ctypes.byref(number)), number.value, libc.prctl(1, 99), libc.prctl(1, SIGUSR2))
        ready(); say(sigwait([SIGUSR1, SIGUSR2]))''', lambda: libc.prctl(1, SIGUSR1))
            os._exit(0)
        os.close(into); read_all(out)
    """,
    "a_fatal_death_signal_ends_a_stopped_worker_too_and_spares_its_child": """
        os.setsid() if not os.fork() else os._exit(os.wait()[1])
        for stops in (False, True):
            out, into = pipe()
            if not os.fork():
                pid = start_ready('''
        out, into = pipe()
        if not os.fork(): os.close(into); os.read(out, 1); time.sleep(.2); os._exit(say("the child lives") or 0)
        ready(); pause()''', lambda: libc.prctl(1, SIGKILL))
                stops and (os.kill(pid, SIGSTOP), wait(pid, os.WUNTRACED)); os._exit(0)
            os.close(into); read_all(out)
    """,
    "a_change_of_user_clears_only_an_earlier_death_signal": """
        for steps in ("os.setuid(1); ask(); libc.kill(os.getppid(), 0)", "ask(); os.setuid(1)", "ask(); os.seteuid(1); os.seteuid(0)", "ask(); os.setuid(0)"):
            (out, into), (news, report) = pipe(), pipe()
            if not (parent := os.fork()):
                pthread_sigmask(SIG_BLOCK, [SIGUSR1])
                start(f'''
        def ask(): libc.prctl(1, SIGUSR1)
        {steps}; os.close({into}); os.write({report}, b"."); read_all({out})
        say(sigpending(), libc.prctl(2, ctypes.byref(number := ctypes.c_int())), number)''')
                os.read(news, 1); os._exit(0)
            os.close(report); wait(parent); os.close(into); read_all(news)
    """,
    "a_worker_that_leaves_its_group_gets_only_the_new_ones_signals": """
        for leave in ("setsid", "setpgrp"):
            if not (leader := os.fork()): pause()
            os.setpgid(leader, 0)
            pid = start_ready(f'''
        os.{leave}(); pthread_sigmask(SIG_BLOCK, [SIGUSR1, SIGUSR2])
        if child := os.fork(): os.kill(0, SIGUSR2); ready()
        say(sigwait([SIGUSR1]), sigwait([SIGUSR2])); child and os.wait()''', lambda: os.setpgid(0, leader))
            say(os.getpgid(pid) == leader); os.killpg(leader, SIGKILL); wait(leader)
            libc.killpg(pid, SIGUSR1); say(wait(pid))
    """,
    "a_worker_that_leaves_its_session_still_reads_its_terminal": """
        os.setsid() if not os.fork() else os._exit(os.wait()[1])
        signal(SIGHUP, SIG_IGN); keys, terminal = os.openpty(); libc.ioctl(terminal, 0x540e, 0)
        if not (leader := os.fork()): pause()
        os.setpgid(leader, 0)
        pid = start_ready("os.setsid(); ready(); say(os.read(0, 99))",
                          lambda: (os.setpgid(0, leader), os.dup2(terminal, 0), signal(SIGTTIN, SIG_DFL)))
        os.killpg(leader, SIGKILL); wait(leader); os.write(keys, b"typed\\n"); say(wait(pid, os.WUNTRACED))
    """,
    "a_master_signals_the_group_that_getpgid_gives_for_its_worker": """
        os.setpgrp(); pthread_sigmask(SIG_BLOCK, [SIGUSR1, SIGUSR2])
        pid = start_ready('''
        os.setpgrp()
        if child := os.fork(): ready()
        sigwait([SIGUSR2]); say(SIGUSR1 in sigpending()); child and os.wait()''')
        os.killpg(os.getpgid(pid), SIGUSR1); os.killpg(pid, SIGUSR2); say(wait(pid), SIGUSR1 in sigpending())
    """,
    "a_stopped_worker_in_its_own_session_outlasts_its_parent": """
        out, into = pipe()
        if not (parent := os.fork()):
            pid = start_ready("os.setsid(); ready(); say(sigwait([SIGRTMIN]))", lambda: signal(SIGHUP, SIG_DFL))
            os.kill(pid, SIGSTOP); wait(pid, os.WUNTRACED); os.write(into, b"%d" % pid); os._exit(0)
        wait(parent); os.close(into); pid = int(os.read(out, 99))
        libc.kill(pid, SIGCONT); libc.kill(pid, SIGRTMIN); read_all(out)
    """,
    "a_worker_leaves_its_child_in_the_old_group": """
        if not (leader := os.fork()): pause()
        os.setpgid(leader, 0)
        pid = start_ready("os.fork() or pause(); os.setpgrp(); ready(); say(os.wait()[1])", lambda: os.setpgid(0, leader))
        os.killpg(leader, SIGKILL); wait(leader); say(wait(pid))
    """,
    "the_old_group_still_signals_and_stops_only_the_child_that_is_left_in_it": """
        pthread_sigmask(SIG_BLOCK, [SIGUSR1, SIGUSR2, SIGTERM])
        if not (leader := os.fork()): say(sigwait([SIGUSR2])); os._exit(0)
        os.setpgid(leader, 0)
        pid = start_ready('''
        if not (child := os.fork()): sigwait([SIGUSR1]); os.kill(0, SIGUSR2); sigwait([SIGUSR2]); sigwait([SIGTERM]); os._exit(3)
        os.setpgrp(); ready(); status = os.waitpid(child, os.WUNTRACED)[1]; ready()
        say(status, os.wait()[1], sigpending())''', lambda: os.setpgid(0, leader))
        os.killpg(leader, SIGUSR1); wait(leader); os.killpg(leader, SIGSTOP); sigwait([SIGRTMIN])
        os.killpg(leader, SIGTERM); os.killpg(leader, SIGCONT); say(wait(pid))
    """,
    "a_worker_joins_its_childs_group": """
        if not (leader := os.fork()): pause()
        os.setpgid(leader, 0)
        pid = start_ready('''
        pthread_sigmask(SIG_BLOCK, [SIGUSR1])
        if not (child := os.fork()): os._exit(sigwait([SIGUSR1]))
        os.setpgid(child, 0); os.setpgid(0, child); ready(); say(sigwait([SIGUSR1]), os.wait()[1])''', lambda: os.setpgid(0, leader))
        os.killpg(leader, SIGKILL); wait(leader); os.killpg(os.getpgid(pid), SIGUSR1); say(wait(pid))
    """,
    "an_orphaned_group_gets_no_sigcont": """
        os.setsid() if not os.fork() else os._exit(os.wait()[1])
        pthread_sigmask(SIG_BLOCK, [SIGCONT])
        wait(start("raise_signal(SIGTSTP); say(SIGCONT in sigpending())", lambda: signal(SIGTSTP, SIG_DFL)))
    """,
    "a_workers_new_group_signals_only_itself_and_names_the_sender": """
        out, into = pipe()
        say(wait(start('''
        os.setsid(); pthread_sigmask(SIG_BLOCK, [SIGUSR1]); os.kill(0, SIGUSR1); say(sigwaitinfo([SIGUSR1]).si_pid == os.getpid())
        out, into = pipe()
        if not os.fork(): os.setsid(); os.kill(os.getppid(), SIGUSR1); os.close(into); os.read(out, 1); time.sleep(.2); os.mkdir("saved"); os._exit(0)
        sigwait([SIGUSR1]); os.kill(0, SIGKILL)''')))
        os.close(into); read_all(out); say(libc.rmdir(b"saved"))
    """,
    "an_orphaned_group_is_not_left_stopped": """
        os.setsid() if not os.fork() else os._exit(os.wait()[1])
        pid = start_ready("ready(); sigwait([SIGRTMIN])", lambda: signal(SIGTSTP, SIG_DFL))
        time.sleep(.1); os.kill(pid, SIGTSTP); time.sleep(.1); os.kill(pid, SIGRTMIN)
        signal(SIGALRM, lambda *_: os.kill(pid, SIGKILL)); alarm(20); say(wait(pid))
    """,
}


OPEN = {"an_orphaned_group_gets_no_sigcont":
        pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: spread-tstp-stops-orphan")}


@pytest.mark.parametrize("job", [pytest.param(job, marks=OPEN.get(job, ())) for job in JOBS])
def test_the_order_is_the_kernels(delayed, folder, job):
    agree(delayed, folder, JOBS[job])


def test_a_workers_worker_signals_it_between_writes(delayed, folder):
    """The inner stand-in must send each signal, while its own polls wait for the outer one."""
    agree(delayed, folder, """
        out, into = pipe()
        inner = f'''
        import _thread
        def write():
            while True: os.write({into}, b".")
        _thread.start_new_thread(write, ())
        for _ in range(50): ready()
        os._exit(0)'''
        pid = start(f"say(wait(start_ready({inner!r})))")
        os.close(into); read_all(out); wait(pid)
    """, "--per-node", 1)


def test_no_input_passes_a_signal_behind_those_of_a_workers_worker(delayed, folder):
    agree(delayed, folder, """
        (out, into), (results, report) = pipe(), pipe(); numbers = range(40, 50); pthread_sigmask(SIG_BLOCK, [SIGUSR2, *numbers])
        inner = "ready()\\nwhile True: os.kill(os.getppid(), SIGUSR2)"
        pid = start_ready(f'''
        child = start_ready({inner!r}); ready()
        for _ in range(20): os.read({out}, 1); had_it = 49 in sigpending(); [sigwait([each]) for each in {numbers}]; os.write({report}, b"%d" % had_it)
        os.kill(child, SIGKILL); wait(child)''')
        handle = os.pidfd_open(pid)
        say({[pidfd_send_signal(handle, each) for each in numbers] and os.write(into, b".") and os.read(results, 1) for _ in range(20)}, wait(pid))
    """, "--per-node", 1)


STALL = """
        def stall(pid, go):
            "Holds the stand-in for a while. A tracer's stop is not passed on."
            out, into = os.pipe()
            while libc.semctl(go, 0, 14) == 0: time.sleep(.001)
            if not (tracer := os.fork()):
                assert libc.ptrace(0x4206, pid, 0, 0) == libc.ptrace(0x4207, pid, 0, 0) == 0
                wait(pid); os.write(into, b"."); time.sleep(.6); os._exit(0)
            os.read(out, 1); semop(go, 1); return tracer"""


@pytest.mark.parametrize("code", [
    "libc.semop({gate}, (ctypes.c_short * 6)(0, 1, 0, 0, -1, 0x1000), 2); write()",
    "wait(os.fork() or write()); semop({gate}, 1)",
], ids=["undo", "parents_post"])
def test_a_dead_writers_last_write_comes_before_its_lock_is_free(delayed, folder, code):
    agree(delayed, folder, STALL + """
        gate, go = (libc.semget(0, 1, 0o600) for _ in range(2)); os.dup2(os.open("log", os.O_WRONLY | os.O_CREAT | os.O_TRUNC), 9)
        pid = start_ready(f'''
        def write(): die_soon(); os.pwrite(9, b"old", 0); pause()
        ready(); take({go}); """ + code + """''')
        tracer = stall(pid, go); semop(gate, -1); os.pwrite(9, b"new", 0)
        say(wait(tracer), wait(pid), open("log").read())
    """)


def test_so_it_does_before_a_file_announces_the_end_of_one_that_has_made_no_call(delayed, folder):
    agree(delayed, folder, STALL + """
        go = libc.semget(0, 1, 0o600); os.dup2(os.open("log", os.O_WRONLY | os.O_CREAT | os.O_TRUNC), 9)
        pid = start_ready(f"ready(); take({go}); wait(os.fork() or (die_soon(), os.pwrite(9, b'old', 0), pause())); os.mkdir('reaped')")
        tracer = stall(pid, go)
        while libc.rmdir(b"reaped"): time.sleep(.001)
        os.pwrite(9, b"new", 0); say(wait(tracer), wait(pid), open("log").read(3))
    """)


def test_a_dead_reader_takes_no_later_input(delayed, folder):
    agree(delayed, folder, STALL + """
        go = libc.semget(0, 1, 0o600); out, into = os.pipe()
        pid = start_ready(f'''
        ready(); take({go}); wait(os.fork() or (die_soon(), os.read(0, 9)))
        os.mkdir("reaped"); say(read_all(0))''', lambda: os.dup2(out, 0))
        tracer = stall(pid, go)
        while libc.rmdir(b"reaped"): time.sleep(.001)
        os.write(into, b"task"); os.close(into); say(wait(tracer), wait(pid))
    """)


@pytest.mark.parametrize("signals", ["[SIGKILL]", "[SIGTERM, SIGCONT]", "[SIGUSR1, SIGCONT]"])
@pytest.mark.parametrize("call", ["os.read(0, 9)", "os.write(2, b'late')"])
def test_a_worker_that_is_stopped_and_then_ended_moves_no_more_bytes(cluster, folder, call, signals):
    agree(cluster, folder, f"""
        for _ in range(5):
            log, (out, into) = os.open("log", os.O_WRONLY | os.O_CREAT | os.O_TRUNC), os.pipe()
            pid = start_ready("libc.signal(SIGUSR1, libc._exit); ready(); all(iter(lambda: libc.access(b'go', 0), 0)); {call}",
                              lambda: (os.dup2(out, 0), os.dup2(log, 2)))
            pidfd_send_signal(os.pidfd_open(pid), SIGSTOP); wait(pid, os.WUNTRACED)
            os.write(into, b"task"); os.close(into); os.mkdir("go"); time.sleep(0.2)
            for each in {signals}: os.kill(pid, each)
            say(wait(pid), read_all(out), open("log").read()); os.rmdir("go")
    """)


@pytest.mark.parametrize("other", ["os.open('second', os.O_WRONLY | os.O_APPEND)", "0"], ids=["own", "forwarded"])
def test_writes_outlast_a_dup2_that_closes_their_file(delayed, folder, other):
    agree(delayed, folder, f"""
        for _ in range(4):
            logs = [os.open(name, os.O_WRONLY | os.O_CREAT | os.O_TRUNC | os.O_APPEND) for name in ("first", "second")]
            wait(start('''
        from threading import Thread
        results, other = [], {other}
        threads = [Thread(target=lambda: [results.append(libc.write(2, b".", 1)) for _ in range(10)]) for _ in range(8)]
        for thread in threads: thread.start()
        while len(results) < 10: time.sleep(.001)
        os.dup2(other, 2)
        for thread in threads: thread.join()
        say(set(results))
        ''', lambda: (os.dup2(logs[0], 2), os.dup2(logs[1], 0))))
            say(os.path.getsize("first") + os.path.getsize("second"))
    """)


def test_a_killed_readers_large_read_is_not_taken_back(delayed, folder):
    agree(delayed, folder, """
        with open("data", "wb") as file: file.truncate(64 << 20)
        wait(start('''
        child = os.fork() or (os.read(0, 32 << 20), pause())
        while os.lseek(0, 0, os.SEEK_CUR) == 0: time.sleep(.001)
        os.kill(child, SIGKILL); say(wait(child), os.pread(0, 1, 0), os.lseek(0, 0, os.SEEK_CUR))
        ''', lambda: os.dup2(os.open("data", os.O_RDONLY), 0)))
    """)


def test_repeated_sigconts_starve_no_write(delayed, folder):
    """Each is sent as soon as the last has arrived, so the writes get their turns however slow the machine is."""
    agree(delayed, folder, """
        log, taken = (os.open(name, os.O_WRONLY | os.O_CREAT | os.O_TRUNC) for name in ("log", "taken"))
        pid = start_ready('''
        from threading import Event, Thread
        def count(taken):
            while True: sigwait([SIGCONT]); os.write(taken, b"."); begun.set()
        begun = Event(); pthread_sigmask(SIG_BLOCK, [SIGCONT])
        Thread(target=count, args=[os.open("taken", os.O_WRONLY)]).start(); ready(); begun.wait()
        for _ in range(20): os.write(2, b".")
        pause()
        ''', lambda: os.dup2(log, 2))
        handle, sent = os.pidfd_open(pid), 0
        while os.path.getsize("log") < 20 and sent < 1000:
            if os.path.getsize("taken") < sent: time.sleep(.0001)
            else: pidfd_send_signal(handle, SIGCONT); sent += 1
        say(os.path.getsize("log")); os.kill(pid, SIGKILL); wait(pid)
    """)


@pytest.mark.parametrize("close", ["os.close(0)", "os.fork() or (os.read(0, 1), os._exit(0)); os.close(0); os.write(2, b'.'); os.wait()"], ids=["close", "exit"])
def test_a_semop_follows_the_closes_before_it(delayed, folder, close):
    agree(delayed, folder, f"""
        gate = libc.semget(0, 1, 0o600)
        for _ in range(5):
            (out, into), (results, report) = os.pipe(), os.pipe(); os.set_blocking(results, False)
            pid = start(f"{close}; os.close(1); semop({{gate}}, 1); pause()", lambda: (os.dup2(out, 0), os.dup2(report, 1), os.dup2(into, 2)))
            os.close(out); os.close(report); take(gate)
            say(libc.write(into, b"task", 4), libc.read(results, bytes(1), 1)); os.kill(pid, SIGKILL); wait(pid)
    """)
