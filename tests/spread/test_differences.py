"""Where spread workers differ from one machine, or might. A test of an open bug states what should hold, and is expected to fail."""

import ctypes
import uuid

import pytest
from jobs import agree, build, master, places
from test_known_issues import known


def test_a_workers_local_file_is_on_its_own_machine_only(cluster, folder):
    name = f"/dev/shm/{uuid.uuid4()}"
    done = cluster.job(master(f"""say(wait(start("open('{name}', 'w')")))"""), nodes="node2")
    assert (done.stdout, places(folder)) == ("0\n", ["away"]) and f'writes "{name}", which only its own machine has' in done.stderr
    look = ["/usr/bin/python3", "-ISc", f"import os; print(os.path.exists('{name}'))"]
    assert [cluster.run(node, look).stdout.strip() for node in range(3)] == ["False", "False", "True"]


@pytest.mark.parametrize("link", ["-pie", "-static"])
def test_a_job_hears_once_that_its_workers_write_local_files(cluster, folder, link):
    build("""
        #include <stdio.h>
        int main(int count, char** words) { return !fopen("shared", "w") || !fopen("/dev/stdout", "a") || !fopen(words[1], words[2]); }
    """, link)
    name = f"/dev/shm/{uuid.uuid4()}"
    lines = cluster.job(["bash", "-ec", f"for each in 1 2 3 4; do ./worker {name}$each w; done 2>&1 | cat"]).stdout.splitlines()
    assert len(lines) == 1 and f'"./worker" is spread, and writes "{name}1"' in lines[0]
    assert cluster.job(["bash", "-ec", "./worker /etc/passwd r; :"]).stderr == ""


@known("spread-sheds-confinement")
@pytest.mark.skipif(ctypes.CDLL(None).syscall(444, None, 0, 1) < 1, reason="the kernel has no Landlock")
def test_roots_worker_keeps_its_landlock_rules(cluster, folder):
    agree(cluster, folder, """
        def forbid_folders(): assert libc.syscall(446, libc.syscall(444, (1 << 7).to_bytes(8, "little"), 8, 0), 0) == 0
        wait(start("say(libc.mkdir(b'made', 0))", forbid_folders))
    """)


@known("spread-stand-in-shows")
def test_a_workers_new_session_is_seen(cluster, folder):
    agree(cluster, folder, """
        pid = start_ready("os.setsid(); ready(); pause()")
        say(os.getpgid(pid) == pid, os.getsid(pid) == pid); os.kill(pid, SIGKILL); wait(pid)
    """)


def test_a_kill_through_a_pidfd_spares_a_workers_children(cluster, folder):
    agree(cluster, folder, """
        (orders, give), (results, deliver) = os.pipe(), os.pipe()
        pid = start_ready("os.fork() and (ready(), pause()); say(os.read(0, 1))", lambda: (os.dup2(orders, 0), os.dup2(deliver, 1)))
        os.close(deliver); pidfd_send_signal(os.pidfd_open(pid), SIGKILL); wait(pid)
        os.write(give, b"x"); say(read_all(results))
    """)


@known("spread-reopened-writers-take-turns")
def test_a_writer_that_waits_behind_another_can_be_killed(cluster, folder):
    agree(cluster, folder, """
        out, into = os.pipe(); os.write(into, bytes(65536))
        pid = start_ready('''
        import select
        again, writers = os.open("/dev/fd/9", os.O_WRONLY | os.O_APPEND), []
        for _ in range(2):
            writers.append(os.fork() or (os.write(again, b"."), os._exit(0)))
            while not open(f"/proc/{writers[-1]}/syscall").read().startswith("1 "): time.sleep(.01)
        os.kill(writers[1], SIGKILL); say(len(select.select([os.pidfd_open(writers[1])], [], [], 2)[0])); ready()
        ''', lambda: os.dup2(into, 9))
        os.close(into); read_all(out); wait(pid)
    """)


@pytest.mark.parametrize("limit", [512, 1 << 20])
def test_a_worker_with_a_limit_on_file_sizes_opens_its_log_again(cluster, folder, limit):
    agree(cluster, folder, f"""
        wait(start('''
        import resource
        resource.setrlimit(resource.RLIMIT_FSIZE, ({limit}, -1)); log = libc.open(b"/dev/fd/9", os.O_WRONLY | os.O_APPEND)
        results = [libc.write(log, bytes(200), 200) for _ in range(4)]
        resource.setrlimit(resource.RLIMIT_FSIZE, (-1, -1)); say(*results)
        ''', lambda: os.dup2(os.open("log", os.O_WRONLY | os.O_CREAT | os.O_TRUNC), 9)))
    """)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: spread-size-limit-comes-early")
@pytest.mark.parametrize("limit, file, before", [
    (0, "os.pipe()[1]", "log = 9"),
    (1000, "os.open('log', os.O_RDONLY | os.O_CREAT)", "log = os.open('/dev/fd/9', os.O_WRONLY | os.O_APPEND)"),
], ids=["pipe", "append"])
def test_a_workers_limit_on_file_sizes_spares_a_write_that_is_within_it(cluster, folder, limit, file, before):
    agree(cluster, folder, f"""
        file = {file}
        wait(start('''
        import resource
        {before}
        resource.setrlimit(resource.RLIMIT_FSIZE, ({limit}, -1)); written = libc.write(log, b"x", 1)
        resource.setrlimit(resource.RLIMIT_FSIZE, (-1, -1)); say(written)
        ''', lambda: os.dup2(file, 9)))
    """)


@pytest.mark.parametrize("depth", [2, 3])
@pytest.mark.parametrize("number", ["SIGRTMAX", "SIGKILL"])
def test_a_nested_workers_signal_for_its_group_reaches_every_member_once(cluster, folder, depth, number):
    """Each level starts the next, and then counts its signals."""
    agree(cluster, folder, f"""
        os.environ["LEVEL"] = '''
        left = int(os.environ["LEFT"]); os.environ["LEFT"] = str(left - 1)
        wait(start(os.environ["LEVEL"])) if left else os.kill(0, {number})
        say(left, [sigtimedwait([SIGRTMAX], 0) is not None for _ in range(2)])
        '''
        os.environ["LEFT"] = "{depth}"; out, into = pipe()
        if not (pid := os.fork()):
            os.setpgrp(); pthread_sigmask(SIG_BLOCK, [SIGRTMAX]); exec(os.environ["LEVEL"]); os._exit(0)
        os.close(into); say(wait(pid), read_all(out))
    """)
