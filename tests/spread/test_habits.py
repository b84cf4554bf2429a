"""A master cannot tell that its workers are on other nodes. The kernel is the judge."""

import os
import subprocess

import pytest
from jobs import master, places
from localcluster import BareKernel

HABITS = {
    "ids": """
        for prepare in (lambda: None, os.setpgrp, os.setsid):
            out, into = pipe()
            pid = start(f"os.write({into}, repr((os.getpid(), os.getppid(), os.getpgrp(), os.getsid(0))).encode()); pause()", prepare)
            assert eval(os.read(out, 99)) == (pid, os.getpid(), os.getpgid(pid), os.getsid(pid))
            os.kill(pid, SIGKILL)
            say(wait(pid))
    """,
    "statuses": """
        import resource
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        pthread_sigmask(SIG_BLOCK, [SIGCHLD])
        for code in ("pass", "os._exit(255)", "os.kill(os.getpid(), SIGFPE)", "ctypes.string_at(0)"):
            pid = start(code)
            news = sigwaitinfo([SIGCHLD])
            say(news.si_pid == pid, news.si_status, wait(pid) & ~0x80)
    """,
    "surroundings": """
        import resource
        def prepare():
            os.mkdir("a b"); os.chdir("a b"); os.symlink("../worker", "worker")
            os.umask(0o027); os.nice(3)
            resource.setrlimit(resource.RLIMIT_NOFILE, (100, 200))
            resource.setrlimit(resource.RLIMIT_STACK, (64 << 20, 128 << 20))
            os.environ["ODD"] = "a\\n=b"
            signal(SIGHUP, SIG_IGN)
            pthread_sigmask(SIG_BLOCK, [SIGUSR2])
            os.setgroups([7, 8]); os.setgid(1234); os.setuid(4321)
            os.close(0)
        say(wait(start('''
        wanted = ("Name", "Umask", "Uid", "Gid", "Groups", "SigBlk", "SigIgn", "Cap", "NoNewPrivs")
        say([line for line in open("/proc/self/status") if line.startswith(wanted)], os.getcwd(), os.nice(0))
        say(open("/proc/self/limits").read(), open("/proc/self/oom_score_adj").read(), os.environ["ODD"])
        say([number for number in range(20) if os.path.exists(f"/proc/self/fd/{number}")])
        ''', prepare)))
        os.remove("a b/worker"); os.rmdir("a b")
    """,
    "system_popen_and_background": """
        import shlex
        line = shlex.join(words("say('hello'); os._exit(3)"))
        say(os.system(line), os.system(line + " & wait $!"))
        libc.popen.restype = ctypes.c_void_p
        stream, text = ctypes.c_void_p(libc.popen(line.encode(), b"r")), ctypes.create_string_buffer(99)
        libc.fgets(text, 99, stream)
        say(text.value, libc.pclose(stream))
    """,
    "script": """
        os.makedirs("bin", exist_ok=True)
        with open("bin/worker", "w") as file: file.write("#!/usr/bin/python3 -IS\\n" + words("say(sys.argv)")[2])
        os.chmod("bin/worker", 0o755)
        say(os.system("PATH=bin:$PATH; worker '' bin/worker 'a b'"))
    """,
    "undo_comes_before_the_status": """
        lock = libc.semget(0, 1, 0o600)
        for number in (SIGKILL, SIGTERM) * 3:
            pid = start_ready(f"semop({lock}, 5, 0x1000); ready(); pause()")
            os.kill(pid, number)
            say(wait(pid), libc.semctl(lock, 0, 12))
        libc.semctl(lock, 0, 0)
    """,
    "a_signal_is_there_when_kill_returns": """
        gate = libc.semget(0, 1, 0o600)
        pthread_sigmask(SIG_BLOCK, [SIGUSR1])
        os.setpgrp()
        pid = start_ready(f'''
        for _ in range(60):
            ready(); semop({gate}, -1)
            assert sigtimedwait([SIGUSR1], 0)
        ready()''')
        pthread_sigmask(SIG_BLOCK, [SIGCHLD])
        for target in (pid, 0, -os.getpid()) * 20:
            os.kill(target, SIGUSR1); semop(gate, 1)
            if sigwait([SIGRTMIN, SIGCHLD]) == SIGCHLD: break
        say(wait(pid), libc.semctl(gate, 0, 0))
    """,
    "senders_and_queued_signals": """
        pthread_sigmask(SIG_BLOCK, [SIGRTMIN + 1])
        pid = start_ready('''
        ready()
        for _ in range(7):
            got = sigwaitinfo([SIGRTMIN + 1])
            say(got.si_code, got.si_status, got.si_pid == os.getppid(), got.si_pid > 0)''')
        os.kill(pid, SIGRTMIN + 1)
        for value in (5, 6, 7): libc.sigqueue(pid, SIGRTMIN + 1, value)
        pthread_sigmask(SIG_BLOCK, [SIGUSR1])
        siblings = [start_ready(f"ready(); sigwait([SIGUSR1]); os.kill({pid}, SIGRTMIN + 1)") for _ in range(3)]
        for sibling in siblings: os.kill(sibling, SIGUSR1)
        say([wait(each) for each in [pid, *siblings]])
    """,
    "stops": """
        count = libc.semget(0, 1, 0o600)
        pid = start_ready(f"ready()\\nwhile True: libc.semop({count}, (ctypes.c_short * 3)(0, 1, 0), 1); time.sleep(.01)", os.setpgrp)
        for target, number in ((pid, SIGSTOP), (-pid, SIGSTOP), (pid, SIGTSTP), (-pid, SIGTSTP)):
            os.kill(target, number)
            say(wait(pid, os.WUNTRACED))
            before = libc.semctl(count, 0, 12)
            time.sleep(.1)
            say(libc.semctl(count, 0, 12) - before)
            os.kill(target, SIGCONT)
            say(wait(pid, os.WCONTINUED))
            semop(count, -before - 1)
        os.kill(pid, SIGSTOP); os.kill(pid, SIGKILL)
        say(wait(pid), libc.semctl(count, 0, 0))
        pid = start("raise_signal(SIGSTOP); say('on')")
        say(wait(pid, os.WUNTRACED))
        os.kill(pid, SIGCONT)
        say(wait(pid))
    """,
    "a_groups_signal_reaches_a_workers_children": """
        for number in (SIGTERM, SIGKILL):
            out, into = pipe()
            pid = start_ready("os.fork() and ready(); pause()", os.setpgrp)
            os.close(into)
            os.killpg(pid, number)
            say(wait(pid), read_all(out)); os.close(out)
    """,
    "a_worker_makes_its_own_group": """
        for code, number in (("os.setsid()", SIGTERM), ("os.setpgrp()", SIGKILL)):
            out, into = pipe()
            pid = start_ready(code + "; os.fork() and ready(); pause()")
            os.close(into)
            say(libc.killpg(pid, 0), libc.killpg(pid, number), wait(pid), read_all(out)); os.close(out)
        pid = start_ready("ready(); pause()")
        say(libc.killpg(pid, SIGKILL), ctypes.get_errno(), libc.kill(pid, SIGTERM), wait(pid))
    """,
    "a_worker_signals_its_group": """
        for code in ("os.kill(0, SIGTERM)", "os.killpg(os.getpgrp(), SIGTERM)", "os.kill(0, SIGKILL)", "os.system('kill 0')"):
            out, into = pipe()
            if not (leader := os.fork()):
                os.setpgrp(); start_ready("ready(); pause()"); start(code + "; pause()"); pause()
            os.close(into)
            say(wait(leader), read_all(out)); os.close(out)
    """,
    "a_workers_child_outlives_it": """
        gate = libc.semget(0, 1, 0o600)
        out, into = pipe()
        pid = start(f"if not os.fork(): semop({gate}, -1); os.write({into}, b'late')")
        os.close(into)
        say(wait(pid)); semop(gate, 1)
        say(read_all(out), libc.semctl(gate, 0, 0))
    """,
    "an_orphan_learns_of_it": """
        out, into = pipe()
        if not os.fork():
            start_ready(f"first = os.getppid(); ready()\\nwhile os.getppid() == first: time.sleep(.01)\\nos.write({into}, b'alone')")
            os._exit(0)
        os.close(into)
        say(read_all(out))
    """,
    "writes_to_one_pipe_stay_whole": """
        out, into = pipe()
        pids = [start(f"for i in range(300): os.write({into}, b'{digit}' * (i * 37 % 4096) + bytes([10]))") for digit in range(4)]
        os.close(into)
        lines = read_all(out).splitlines()
        say(len(lines), sum(map(len, lines)), max(len(set(line)) for line in lines), [wait(pid) for pid in pids])
    """,
    "a_pipeline": """
        import shlex
        copy = shlex.join(words("signal(SIGPIPE, SIG_DFL)\\nwhile data := os.read(0, 10000): os.write(1, data)"))
        os.system(f"seq 300000 | {copy} | {copy} | cksum")
        os.system(f"({copy} </dev/zero; echo $? >status) | head -c 1 | wc -c; cat status")
    """,
    "shared_input_is_not_read_ahead": """
        idler = start_ready("ready(); pause()")
        for size in (2, 3): wait(start(f"say(os.read(0, {size}))"))
        say(os.read(0, 2))
        wait(start("say(read_all(0))"))
        os.kill(idler, SIGTERM); wait(idler)
    """,
    "a_worker_that_polls_shared_input_gets_it": """
        out, into = os.pipe()
        for way in ("SelectSelector", "PollSelector", "EpollSelector"):
            pid = start(f"import selectors; each = selectors.{way}(); each.register(0, 1); each.select(); say(os.read(0, 99))",
                        lambda: os.dup2(out, 0))
            os.write(into, way.encode()); wait(pid)
    """,
    "a_user_opens_dev_stdout": """
        os.setuid(4321)
        out, into = os.pipe()
        wait(start("os.system('echo mine >/dev/stdout')", lambda: os.dup2(into, 1))); os.close(into)
        say(read_all(out))
    """,
    "signals_during_the_start": """
        import random
        os.makedirs("other", exist_ok=True); os.system("ln -sf /bin/sleep other/worker")
        wait(start(""))
        for number in (SIGKILL, SIGTERM, SIGSTOP, SIGTSTP) * 5:
            pid = os.posix_spawn("other/worker", ["sleep", "600"], os.environ, setpgroup=0)
            time.sleep(random.random() ** 2 / 20)
            target = random.choice([pid, -pid])
            os.kill(target, number); say(status := wait(pid, os.WUNTRACED))
            if os.WIFSTOPPED(status): os.kill(target, SIGCONT); os.kill(target, SIGTERM); say(wait(pid))
    """,
    "a_killed_worker_leaves_its_output_and_its_child": """
        gate = libc.semget(0, 1, 0o600)
        out, into = pipe()
        pid = start_ready(f'''
        if not os.fork(): semop({gate}, -1); os._exit(os.write({into}, b'child'))
        os.write({into}, bytes(50000)); ready(); pause()''')
        os.close(into); os.kill(pid, SIGKILL)
        say(wait(pid)); semop(gate, 1)
        say(len(read_all(out)), libc.semctl(gate, 0, 0))
    """,
    "a_close_is_seen_before_the_end": """
        out, into = pipe()
        pid = start(f"os.write({into}, b'all'); os.close({into}); pause()")
        os.close(into)
        say(read_all(out)); os.kill(pid, SIGTERM); say(wait(pid))
    """,
    "ps_lists_the_worker_once": """
        wait(start("os.system(f'ps -o pid= -p {os.getpid()} | wc -l')"))
    """,
    "proc_shows_a_workers_parent": """
        wait(start('''
        pid, parent = os.getpid(), str(os.getppid())
        for command in "ps -o ppid= -p %d", "ps -o ppid=,ruser= -p %d", "grep PPid /proc/%d/status", "cat /proc/%d/stat":
            say(os.popen(command % pid).read().split().count(parent))
        say(open("/proc/self/stat").read().split()[3] == parent, [line.split()[0] for line in open("/proc/self/status")])
        # bash seeks back after each line. Later ones move as the state's word or the user's count of signals changes.
        os.system(f"bash -c 'for _ in 1 2 3; do read name _; echo $name; done </proc/{pid}/status'")
        os.spawnlp(os.P_WAIT, "bash", "bash", "-c", f"exec </proc/{pid}/stat; read -d '(' _; read -d ')' name; echo $name")'''))
    """,
    "a_workers_descendants_are_found_by_their_parents": """
        pid = start_ready('''
        if os.fork(): sigwait([SIGRTMIN]); ready(); os._exit(os.wait()[1])
        for _ in range(3): os.fork() or (alarm(100), pause())
        ready(); say([os.wait()[1] for _ in range(3)])''')
        search = f"ps -o comm= --ppid {pid}; pgrep -cP {pid},$(pgrep -P {pid})"
        os.system(search)
        for _ in range(3): wait(start(f"os.system({search!r})"))
        os.system(f"pkill -P $(pgrep -P {pid})"); say(wait(pid))
    """,
    "a_worker_lowers_its_masters_priority": """
        wait(start("os.setpriority(0, os.getppid(), 19)")); say(os.nice(0))
    """,
    "a_daemon_lets_go_of_its_standard_error": """
        (out, into), gate = os.pipe(), libc.semget(0, 1, 0o600)
        wait(start(f"os.fork() or (os.closerange(0, 3), semop({gate}, -1))", lambda: os.dup2(into, 2)))
        os.close(into); say(read_all(out)); semop(gate, 1); semop(gate, 0)
    """,
    "offsets_and_append_mode": """
        with open("data", "w") as file: file.write("0123456789")
        def prepare():
            os.dup2(os.open("data", os.O_RDONLY), 20); os.dup2(20, 21); os.lseek(20, 4, 0)
            os.dup2(os.open("data", os.O_WRONLY), 23); os.lseek(23, 7, 0)
        os.dup2(os.open("data", os.O_WRONLY | os.O_APPEND), 22)
        wait(start("say(os.read(20, 2), os.read(21, 1)); os.write(23, b'x'); os.write(22, b'end')", prepare))
        os.write(22, b"!")
        say(open("data").read())
    """,
    "one_log_for_all": """
        log = os.open("log", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
        os.write(log, b"first\\n")
        pids = [start(f"for i in range(100): say({each}, i)", lambda: os.dup2(log, 1)) for each in range(4)]
        for pid in pids: wait(pid)
        os.write(log, b"last\\n")
        lines = open("log").read().splitlines()
        say(lines[0], sorted(lines), lines[-1])
    """,
}


@pytest.mark.parametrize("habit", HABITS)
def test_a_habit_works_as_on_one_machine(cluster, folder, habit):
    program = master(HABITS[habit])
    with BareKernel() as kernel:
        expected = kernel.run(0, program, input="abcdefghijkl")
    count = len(places(folder))
    done = cluster.job(program, input="abcdefghijkl")
    assert expected.stdout and (done.stdout, done.stderr) == (expected.stdout, "")
    assert places(folder) == ["away"] * count


def test_a_worker_that_is_killed_as_it_is_diverted_says_nothing(cluster, folder):
    """pidfd_send_signal goes straight to the kernel, so it can fall between two of the tracer's steps."""
    done = cluster.job(master("""
        wait(start(""))  # or else the job would rightly say that none was spread
        os.mkdir("other"); os.symlink("/bin/sleep", "other/worker")
        def look(name):
            with open(f"/proc/{pid}/{name}", "rb", 0) as file: return file.read()
        for pause in range(100):
            pid = os.posix_spawn("other/worker", ["sleep", "600"], os.environ); handle = os.pidfd_open(pid)
            while not look("syscall").startswith(b"158 ") and b"STAND_IN" not in look("environ"): pass
            for _ in range(100 * pause): pass
            pidfd_send_signal(handle, SIGKILL); os.close(handle); say(wait(pid))
    """))
    assert (done.stdout, done.stderr) == ("9\n" * 100, "")


def test_workers_share_an_inputs_offset(cluster, folder):
    (folder / "data").write_text("0123456789")
    done = cluster.job(master("""
        os.dup2(os.open("data", os.O_RDONLY), 9); os.read(9, 3)
        for _ in range(2): wait(start("say(os.read(9, 2))"))
    """))
    assert (done.stdout, places(folder)) == ("b'34'\nb'56'\n", ["away"] * 2)


def test_a_terminal_is_forwarded_both_ways(cluster, folder):
    ours, theirs = os.openpty()
    job = cluster.start([0, "--spread", "worker", "--nodes", "node1"], master("wait(start('say(input().upper())')); say(input() * 2)"),
                        stdin=theirs, stdout=theirs, stderr=subprocess.STDOUT)
    os.close(theirs)
    with open(ours, "r+b", buffering=0) as terminal:
        terminal.write(b"one\ntwo\n")
        assert [terminal.readline().strip() for _ in range(4)] == [b"one", b"two", b"ONE", b"twotwo"]
        assert job.wait(120) == 0
    assert places(folder) == ["away"]


def test_a_worker_has_its_jobs_key_space_and_environment(cluster, folder):
    done = cluster.job(master("""
        show = "say(libc.semget(77, 1, 0), sorted(os.environ.items()))"
        assert libc.semget(77, 1, 0o3600) >= 0
        exec(show); wait(start(show))
    """), "--space", "survey")
    at_home, away = done.stdout.splitlines()
    assert at_home == away and places(folder) == ["away"]


def test_a_workers_workers_are_spread_too(cluster, folder):
    done = cluster.job(master("wait(start('''say(node()); say(wait(start_ready('say(node()); ready(); os._exit(1)')))'''))"),
                       "--per-node", 1, nodes="node[1-2]")
    first, second, status = done.stdout.split()
    assert (first != second, status, done.stderr, places(folder)) == (True, "256", "", ["away", "away"])
