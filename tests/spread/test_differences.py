"""Open bugs of spread workers. Each test states what should hold, and is expected to fail."""

import ctypes

import pytest
from jobs import agree, build_32_bit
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


@known("spread-append-tells-wrong-offset")
def test_an_append_to_a_log_that_is_opened_again_ends_at_its_end(cluster, folder):
    agree(cluster, folder, """
        log = os.open("log", os.O_WRONLY | os.O_CREAT | os.O_TRUNC | os.O_APPEND)
        pid = start_ready('''
        again = os.open("/dev/stderr", os.O_WRONLY | os.O_APPEND); ready(); sigwait([SIGRTMIN])
        say(os.write(again, b"worker"), os.lseek(again, 0, os.SEEK_CUR))
        ''', lambda: os.dup2(log, 2))
        os.write(log, b"master"); os.kill(pid, SIGRTMIN); wait(pid)
    """)


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="known issue: spread-closed-input-takes-write")
def test_a_closed_input_takes_no_write_once_a_file_says_so(cluster, folder):
    agree(cluster, folder, """
        for _ in range(10):
            out, into = os.pipe()
            pid = start("os.close(0); os.mkdir('closed'); pause()", lambda: os.dup2(out, 0)); os.close(out)
            while libc.rmdir(b"closed"): pass
            say(libc.write(into, b"task", 4)); os.kill(pid, SIGKILL); wait(pid)
    """)


@known("spread-pidfd-kill-takes-children")
def test_a_kill_through_a_pidfd_spares_a_workers_children(cluster, folder):
    agree(cluster, folder, """
        (orders, give), (results, deliver) = os.pipe(), os.pipe()
        pid = start_ready("os.fork() and (ready(), pause()); say(os.read(0, 1))", lambda: (os.dup2(orders, 0), os.dup2(deliver, 1)))
        os.close(deliver); pidfd_send_signal(os.pidfd_open(pid), SIGKILL); wait(pid)
        os.write(give, b"x"); say(read_all(results))
    """)


@known("spread-output-cannot-be-read")
def test_an_output_pipe_that_is_opened_for_reading_gives_bytes(cluster, folder):
    agree(cluster, folder, """
        out, into = os.pipe(); os.write(into, b"token")
        wait(start("say(libc.read(os.open('/dev/stdin', os.O_NONBLOCK), ctypes.create_string_buffer(9), 9))", lambda: os.dup2(into, 0)))
    """)


@known("spread-file-lacks-calls")
def test_an_input_pipe_that_is_opened_for_writing_takes_bytes(cluster, folder):
    agree(cluster, folder, """
        out, into = os.pipe()
        wait(start("libc.write(os.open('/dev/stdin', os.O_WRONLY), b'token', 5)", lambda: os.dup2(out, 0)))
        os.close(into); say(read_all(out))
    """)


@known("spread-subreaper-gets-false-status")
def test_a_subreaper_gets_the_status_of_a_workers_orphan(cluster, folder):
    agree(cluster, folder, """
        libc.prctl(36, 1, 0, 0, 0); gate = libc.semget(0, 1, 0o600)
        wait(start(f"os.fork() or (take({gate}), os._exit(7))")); semop(gate, 1); say(os.wait()[1])
    """)


@known("spread-narrow-program-differs")
def test_a_32_bit_program_can_make_its_log_append(cluster, folder):
    build_32_bit('enum { kFcntl = 221, kSetFlags = 4 }; call(kFcntl, 2, kSetFlags, 02000, 0, 0); call(kWrite, 2, (long)"b", 1, 0, 0)')
    agree(cluster, folder, """
        os.system("printf a >log")
        wait(start("os.execv('narrow', ['narrow'])", lambda: os.dup2(os.open("log", os.O_WRONLY), 2))); say(open("log").read())
    """)


@known("spread-edge-trigger-hangs")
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


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="known issue: spread-mapping-breaks-append")
def test_an_append_during_a_mapping_stays_within_its_limit(cluster, folder):
    agree(cluster, folder, """
        log = os.open("log", os.O_WRONLY | os.O_CREAT | os.O_TRUNC | os.O_APPEND)
        wait(start('''
        import resource
        resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 20, 1 << 20))
        reading, appending = os.open("/dev/stderr", 0), os.open("/dev/stderr", os.O_WRONLY | os.O_APPEND)
        if not (child := os.fork()):
            for _ in range(300): os.write(2, b"a"); libc.mmap(None, 1, 1, 2, reading, 0)
            os._exit(0)
        say({libc.write(appending, b"b", 1) for _ in range(300)}, wait(child))
        ''', lambda: os.dup2(log, 2)))
    """)
