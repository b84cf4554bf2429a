"""What a worker has written is there, and whole, when it says so. The kernel is the judge."""

import pytest
from jobs import master, places
from localcluster import BareKernel


def agree(cluster, folder, code):
    with BareKernel() as kernel:
        expected = kernel.run(0, master(code)).stdout
    count = len(places(folder))
    done = cluster.job(master(code))
    if not expected or done.stderr or places(folder) != ["away"] * count:
        pytest.fail(f"the job was not spread: {done.stderr}")
    assert done.stdout == expected


@pytest.mark.parametrize("tell, hear", [
    pytest.param("semop({full}, 1)", "semop(full, -1)", id="semop"),
    pytest.param("libc.msgsnd({queue}, bytes([1] * 8), 0, 0)", "libc.msgrcv(queue, (ctypes.c_long * 1)(), 0, 0, 0)", id="msgsnd"),
    pytest.param("ready()", "sigwait([SIGRTMIN])", id="kill"),
    pytest.param("os.mkdir('done')", "while libc.rmdir(b'done'): pass", id="file", marks=pytest.mark.xfail(raises=AssertionError, reason="known issue: spread-output-comes-late")),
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


@pytest.mark.parametrize("size", [6240, 8192, 200000, pytest.param(2000000, marks=pytest.mark.xfail(raises=AssertionError, reason="known issue: spread-write-is-split"))])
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: spread-poll-takes-input")
def test_a_worker_that_polls_takes_only_what_it_reads(cluster, folder):
    agree(cluster, folder, """
        out, into = os.pipe(); os.dup2(out, 0)
        os.write(into, b"abcdef"); os.close(into)
        wait(start("import select; select.select([0], [], []); say(os.read(0, 2))"))
        say(read_all(0))
    """)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: spread-file-is-a-pipe")
def test_a_worker_seeks_in_the_output_that_it_shares(cluster, folder):
    agree(cluster, folder, """
        log = os.open("log", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
        wait(start("say('???? body'); libc.lseek(1, 0, 0); os.write(1, b'head')", lambda: os.dup2(log, 1)))
        say(open("log").read())
    """)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: spread-signal-has-no-sender")
def test_a_groups_signal_names_its_sender(cluster, folder):
    agree(cluster, folder, """
        pid = start_ready("ready(); say(sigwaitinfo([SIGRTMIN]).si_pid == os.getppid())", os.setpgrp)
        os.killpg(pid, SIGRTMIN); wait(pid)
    """)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: spread-stand-in-shows")
def test_a_workers_new_group_is_seen(cluster, folder):
    agree(cluster, folder, """
        pid = start_ready("os.setpgrp(); ready(); pause()")
        say(os.getpgid(pid) == pid); os.kill(pid, SIGKILL); wait(pid)
    """)
