"""Open bugs of spread workers. Each test states what should hold, and is expected to fail."""

import ctypes

import pytest
from jobs import agree
from test_known_issues import known


@known("spread-record-locks-differ")
def test_a_record_lock_on_a_forwarded_file_names_its_holder(cluster, folder):
    agree(cluster, folder, """
        import fcntl, struct
        log = os.open("log", os.O_RDWR | os.O_CREAT)
        pid = start_ready("libc.lockf(2, 1, 0); ready(); pause()", lambda: os.dup2(log, 2))
        say(struct.unpack("hhqqi", fcntl.fcntl(log, fcntl.F_GETLK, struct.pack("hhqqi", 1, 0, 0, 0, 0)))[4] == pid)
        os.kill(pid, SIGKILL); wait(pid)
    """)


@known("spread-uses-own-files")
def test_a_master_finds_the_local_file_that_its_worker_made(cluster, folder):
    agree(cluster, folder, """
        import uuid
        path = f"/dev/shm/{uuid.uuid4()}"
        wait(start(f"open('{path}', 'w')"))
        say(libc.unlink(path.encode()))
    """)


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


@known("spread-old-group-kills")
def test_a_worker_with_only_fast_pipes_leaves_its_group(cluster, folder):
    agree(cluster, folder, """
        if not (leader := os.fork()): pause()
        os.setpgid(leader, 0)
        pid = start_ready("os.setsid(); ready(); sigwait([SIGRTMIN])", lambda: os.setpgid(0, leader))
        os.killpg(leader, SIGKILL); wait(leader); libc.kill(pid, SIGRTMIN); say(wait(pid))
    """, "--fast-pipes")


@known("spread-file-lacks-calls")
def test_a_read_of_a_terminal_times_out(cluster, folder):
    agree(cluster, folder, """
        keys, terminal = os.openpty(); os.dup2(terminal, 0); os.system("stty -icanon min 0 time 0")
        wait(start("alarm(2); say(os.read(0, 1))"))
    """)
