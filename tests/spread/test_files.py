"""A worker's files and folder are the very ones that it inherited."""

import contextlib
import subprocess
import sys
from pathlib import Path

import pytest
from jobs import SpreadCluster, agree, master, places
from localcluster import BIN, eventually, run_checked


@contextlib.contextmanager
def mounted(place, store, source, *prefix):
    """Gives the pid of a file_client.py."""
    for each in (place, store):
        each.mkdir(exist_ok=True)
    command = [*prefix, sys.executable, Path(__file__).with_name("file_client.py"), place, store, source]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as client:
        try:
            assert client.stdout and client.stdout.readline()
            yield client.pid
        finally:
            subprocess.run(["nsenter", "--mount", f"--target={client.pid}", "umount", "--lazy", place])
            client.kill()


@pytest.mark.parametrize("mode, options", [("O_WRONLY", []), ("O_RDWR", ["--loose-files"])])
def test_a_holder_that_cannot_be_seen_shares_the_offset(cluster, folder, mode, options):
    """The other copy is on its way through a socket."""
    agree(cluster, folder, f"""
        import socket
        ours, theirs = socket.socketpair()
        for number, mode, code in ((1, os.O_WRONLY | os.O_CREAT, "say('result')"), (9, os.{mode}, "os.write(9, b'RE')"), (0, 0, "say(os.read(0, 4))")):
            def prepare():
                file = os.open("log", mode); socket.send_fds(ours, [b"."], [file]); os.dup2(file, number)
            wait(start(code, prepare))
            say(os.lseek(socket.recv_fds(theirs, 1, 1)[1][0], 0, 1)); os.closerange(theirs.fileno() + 1, 99)
    """, *options)


def test_a_workers_own_file_takes_the_usual_calls(cluster, folder):
    agree(cluster, folder, """
        with open("data", "wb") as file: file.write(bytes(range(250)) * 40)
        wait(start('''
        import mmap
        say(os.read(9, 3), [mmap.mmap(9, 0, way, mmap.PROT_READ)[5000:5003] for way in (mmap.MAP_SHARED, mmap.MAP_PRIVATE)], os.read(9, 3))
        say(libc.fallocate(8, 0, 0, 20000), os.fchmod(9, 0o604), os.utime(9, ns=(5, 7)))
        ''', lambda: (os.dup2(os.open("data", os.O_RDONLY), 9), os.dup2(os.open("data", os.O_WRONLY), 8))))
        file = os.stat("data"); say(file.st_size, file.st_mode, file.st_mtime_ns); os.remove("data")
    """)


@pytest.mark.parametrize("nests, write", [(False, "os.pwritev(plain, [b'worker'], 0, os.RWF_APPEND)"), (True, "os.write(appending, b'worker')")])
def test_an_append_to_a_log_that_is_opened_again_overwrites_nothing(cluster, folder, nests, write):
    agree(cluster, folder, f"""
        log = os.open("log", os.O_WRONLY | os.O_CREAT | os.O_TRUNC | os.O_APPEND)
        opened, written = libc.semget(0, 1, 0o600), libc.semget(0, 1, 0o600)
        code = f'''
        plain, appending = (os.open("/dev/stderr", os.O_WRONLY | flag) for flag in (0, os.O_APPEND))
        semop({{opened}}, 1); take({{written}}); {write}
        '''
        pid = start(f"wait(start({{code!r}}))" if {nests} else code, lambda: os.dup2(log, 2))
        take(opened); os.write(log, b"master"); semop(written, 1); say(wait(pid), open("log").read())
    """)


def test_many_threads_write_at_once(cluster, folder):
    agree(cluster, folder, """
        log = os.open("log", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
        say(wait(start('''
        import threading
        line = threading.Barrier(40)
        for each in range(40):
            threading.Thread(target=lambda at, text: (line.wait(), os.pwrite(2, text, at * 600000)), args=(each, bytes([each]) * 600000)).start()
        ''', lambda: os.dup2(log, 2)))); os.system("cksum log")
    """)


def test_large_writes_to_a_log_that_is_opened_again_stay_whole(cluster, folder):
    agree(cluster, folder, """
        gate = libc.semget(0, 1, 0o600)
        log = os.open("log", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
        pids = [start_ready(f"file = os.open('/dev/stderr', os.O_WRONLY | os.O_APPEND); ready(); semop({gate}, -1); "
                            f"say([os.write(file, b'{digit}' * 1500000) for _ in range(4)])", lambda: os.dup2(log, 2)) for digit in range(3)]
        semop(gate, 3); say([wait(pid) for pid in pids], os.fstat(log).st_size)
        with open("log", "rb") as file: say(sum(bool(each.strip(each[:1])) for each in iter(lambda: file.read(1500000), b"")))
    """)


@pytest.mark.parametrize("file", ["2", "os.open('/dev/stderr', os.O_WRONLY)"])
def test_a_large_write_counts_only_what_was_written(cluster, folder, file):
    agree(cluster, folder, f"""
        log = os.open("log", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
        say(wait(start('''
        import resource
        resource.setrlimit(resource.RLIMIT_FSIZE, (700000,) * 2); say(os.write(file := {file}, bytes(3000000)), os.lseek(file, 0, 1))
        ''', lambda: os.dup2(log, 2))))
    """)


@pytest.mark.parametrize("parts", [1, 3])
def test_a_large_write_needs_no_more_memory_than_its_worker_may_have(cluster, folder, parts):
    agree(cluster, folder, f"""
        import resource
        log = os.memfd_create("log"); os.write(log, b"head")
        def prepare(): os.dup2(log, 2); resource.setrlimit(resource.RLIMIT_AS, (100 << 20,) * 2)
        say(wait(start("say(os.pwritev(2, [bytes(range(251)) * 160000] * {parts}, 2))", prepare)))
        os.system(f"cksum </proc/{{os.getpid()}}/fd/{{log}}")
    """)


def test_a_worker_that_shares_an_open_folder_stays(cluster, folder):
    done = cluster.job(master("""
        os.dup2(os.open(".", 0), 9)
        wait(start("libc.flock(9, 2)")); say(libc.flock(os.open(".", 0), 2 | 4))
    """), "--loose-files")
    assert done.stdout == "-1\n" and "a folder that it shares" in done.stderr


def test_a_close_gives_the_servers_error(cluster, folder):
    with mounted(folder / "share", folder / "store", "server:/store"):
        agree(cluster, folder, """
            log = os.open("share/full", os.O_WRONLY | os.O_CREAT)
            wait(start("say(libc.close(os.dup(2)), os.write(2, b'x'), libc.close(2), ctypes.get_errno())", lambda: os.dup2(log, 2)))
        """)


def test_a_servers_file_can_be_mapped_but_is_no_shared_memory(cluster, folder):
    with mounted(folder / "share", folder / "store", "server:/store"):
        (folder / "store/data").write_text("text")
        done = cluster.job(master("""
            os.dup2(os.open("share/data", os.O_RDONLY), 8); os.dup2(os.open("share/data", os.O_RDWR), 9)
            wait(start("import mmap; say(mmap.mmap(8, 0, prot=1)[:], mmap.mmap(9, 0, mmap.MAP_PRIVATE)[:], libc.mmap(None, 4, 3, 1, 9, 0))"))
        """), "--loose-files")
    assert (done.stdout, places(folder)) == ("b'text' b'text' -1\n", ["away"]) and "cannot map" in done.stderr


def test_a_worker_that_cannot_start_elsewhere_comes_home_with_its_log(cluster, folder):
    done = cluster.job(master("""
        os.mkdir("other"); os.system("ln -sf /bin/sh /dev/shm/sh; printf '#!/dev/shm/sh\\necho ran' >other/worker; chmod +x other/worker")
        os.system("for _ in $(seq 30); do other/worker; done >log")
    """), timeout=60)
    assert "cannot run the program" in done.stderr and (folder / "log").read_text() == "ran\n" * 30


@pytest.mark.parametrize("sources, other_store, place", [
    (["server:/store"] * 2, "store", "away"),
    (["one:/scratch", "two:/scratch"], "other", "home"),
    (["scratch"] * 2, "other", "home"),
], ids=["one_server", "two_servers", "no_server"])
def test_two_nodes_have_their_own_mounts(folder, sources, other_store, place):
    share = folder / "share"
    with (mounted(share, folder / other_store, sources[1], "unshare", "--mount") as other,
          mounted(share, folder / "store", sources[0]), SpreadCluster(nodes=3) as cluster):
        run_checked(["nsenter", "--mount", f"--target={other}", BIN / "keyspan", "drill", "restart", 1, "--dir", cluster.directory])
        eventually(lambda: cluster.job(master("wait(start(''))"), nodes="node1", check=False).returncode == 0 and places(folder) == ["away"])
        job = """
            def run(code, mode):
                def prepare(): os.chdir("share"); os.dup2(os.open("log", mode), 9); os.execv("../worker", words(code))
                wait(start("", prepare))
            log = os.open("share/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
            for mode in (os.O_WRONLY | os.O_APPEND, os.O_RDWR | os.O_APPEND, os.O_RDWR)[:{}]:
                run("os.lseek(9, 0, 2); os.write(9, b'worker ')", mode); os.write(log, b"master ")
        """
        cluster.job(master(job.format(1)), nodes="node1")
        cluster.job(master(job.format(3)), "--loose-files", nodes="node1")
    assert ((folder / "store/log").read_text(), places(folder)) == ("worker master " * 4, [place] * 4)


def test_a_forwarded_file_has_the_real_ones_identity(cluster, folder):
    """By that, `cat * >all` refuses to copy its own output."""
    agree(cluster, folder, """
        wait(start('''
        say([os.path.samestat(os.stat(each), os.stat("all")) for each in (9, "/dev/fd/9", os.open("/dev/fd/9", 0))])
        os.system("stat -Lc %d,%i all /dev/fd/9 | uniq | wc -l")
        ''', lambda: os.dup2(os.open("all", os.O_WRONLY | os.O_CREAT), 9)))
    """)


def test_a_worker_stops_appending(cluster, folder):
    """As xz does, to leave holes."""
    agree(cluster, folder, """
        import fcntl
        os.dup2(os.open("log", os.O_WRONLY | os.O_CREAT | os.O_TRUNC | os.O_APPEND), 9)
        wait(start('''
        import fcntl
        for file in (9, os.open("/dev/fd/9", os.O_WRONLY | os.O_APPEND)):
            os.write(file, b"a"); fcntl.fcntl(file, fcntl.F_SETFL, 0); os.lseek(file, 3, 2); os.write(file, b"b")
        '''))
        say(open("log", "rb").read(), fcntl.fcntl(9, fcntl.F_GETFL) & os.O_APPEND)
    """)


def test_a_worker_counts_its_unread_input(cluster, folder):
    agree(cluster, folder, """
        with open("data", "w") as file: file.write("0123456789")
        wait(start('''
        left = ctypes.c_int()
        for _ in range(3): os.lseek(0, 4, 1); say(libc.ioctl(0, 0x541B, ctypes.byref(left)), left.value)
        ''', lambda: os.dup2(os.open("data", 0), 0)))
    """)


def test_a_worker_changes_its_limit_on_file_sizes(cluster, folder):
    agree(cluster, folder, """
        wait(start('''
        import resource
        for limit in (3, 8, -1):
            resource.setrlimit(resource.RLIMIT_FSIZE, (limit, -1))
            results = os.write(9, bytes(10)), libc.ftruncate(9, 99)
            resource.setrlimit(resource.RLIMIT_FSIZE, (-1, -1)); say(*results)
        ''', lambda: os.dup2(os.open("log", os.O_WRONLY | os.O_CREAT | os.O_TRUNC), 9)))
    """)


def test_a_worker_raises_its_limit_on_open_files(cluster, folder):
    agree(cluster, folder, """
        import resource
        wait(start('''
        import resource
        resource.setrlimit(resource.RLIMIT_NOFILE, (99, 99)); say(min(libc.open(b"/dev/fd/9", 1) for _ in range(50)) > 0)
        ''', lambda: (os.dup2(os.open("log", os.O_WRONLY | os.O_CREAT), 9), resource.setrlimit(resource.RLIMIT_NOFILE, (40, 99)))))
    """)


def test_a_loose_file_is_read_and_written_at_one_offset(cluster, folder):
    agree(cluster, folder, """
        with open("data", "w") as file: file.write("0123456789")
        def prepare():
            os.dup2(os.open("data", os.O_RDWR), 20); os.dup2(20, 21); os.lseek(20, 4, 0)
        os.dup2(os.open("data", os.O_WRONLY | os.O_APPEND), 22)
        wait(start("say(os.read(20, 2), os.read(21, 1)); os.write(20, b'x'); os.write(22, b'end')", prepare))
        os.write(22, b"!")
        say(open("data").read())
    """, "--loose-files")


def test_a_workers_buffers_may_be_untouched_mappings_of_its_input(cluster, folder):
    agree(cluster, folder, """
        os.system("seq 200000 >data; : >log"); out, into = pipe(); os.write(into, b"ab")
        say(wait(start(f'''
        import mmap
        def fresh(size): return mmap.mmap(0, size, mmap.MAP_PRIVATE)
        say(os.write(1, fresh(20)), os.write(9, fresh(0)))
        say(os.readv({out}, [pages := fresh(9)]), pages[:], os.preadv(0, [pages := fresh(9)], 99999), pages[:])
        ''', lambda: (os.dup2(os.open("data", 0), 0), os.dup2(os.open("log", os.O_WRONLY), 9)))))
        os.system("cksum log")
    """)


def test_ftok_gives_a_forwarded_file_its_real_key(cluster, folder):
    agree(cluster, folder, """
        open("data", "w").close()
        wait(start(f"say(libc.ftok(b'/dev/stdin', 200) == {libc.ftok(b'data', 200)})", lambda: os.dup2(os.open("data", 0), 0)))
    """)


def test_a_loose_file_takes_the_usual_calls(cluster, folder):
    agree(cluster, folder, """
        with open("data", "wb") as file: file.write(bytes(range(250)) * 40)
        wait(start('''
        import mmap
        say(os.read(9, 3), mmap.mmap(9, 0, mmap.MAP_PRIVATE)[5000:5003], os.read(9, 3))
        say(libc.fallocate(9, 0, 0, 20000), os.fchmod(9, 0o604), os.utime(9, ns=(5, 7)))
        ''', lambda: os.dup2(os.open("data", os.O_RDWR), 9)))
        file = os.stat("data"); say(file.st_size, file.st_mode, file.st_mtime_ns); os.remove("data")
    """, "--loose-files")


def test_a_loose_file_is_shared_memory_within_one_machine(cluster, folder):
    agree(cluster, folder, """
        import mmap
        os.dup2(os.open("data", os.O_RDWR | os.O_CREAT), 9); os.write(9, b"0123"); pages = mmap.mmap(9, 0); alarm(30); libc.lockf(9, 1, 1)
        pid = start_ready('''
        import mmap
        libc.lockf(os.open("data", os.O_RDWR), 1, 1); pages = mmap.mmap(9, 0); pages[:1] = b"w"; ready()
        sigwait([SIGRTMIN]); os.pwrite(9, b"p", 2); say(pages[:], os.pread(9, 9, 0))''')
        say(pages[:], libc.lockf(9, 2, -4)); pages[1:2] = b"m"; os.kill(pid, SIGRTMIN); say(wait(pid))
    """, "--loose-files")


def test_a_lock_on_a_shared_file_outlasts_the_worker_that_took_it(cluster, folder):
    agree(cluster, folder, """
        os.dup2(os.open("lock", os.O_WRONLY | os.O_CREAT), 9)
        say(wait(start("say(libc.flock(9, 2))")), libc.flock(os.open("lock", 0), 2 | 4))
    """)


def test_a_workers_worker_knows_its_log(cluster, folder):
    agree(cluster, folder, """
        log = os.open("log", os.O_WRONLY | os.O_CREAT)
        wait(start('''wait(start("say(os.path.samestat(os.fstat(2), os.stat('log')))"))''', lambda: os.dup2(log, 2)))
    """)


@pytest.mark.parametrize("write", ["os.pwritev(2, [text], 0, os.RWF_DSYNC)", "os.pwritev(2, [text], -1, os.RWF_SYNC)",
                                   "os.pwritev(again, [text], 0, os.RWF_DSYNC)", "os.pwritev(again, [text * 99], 0, os.RWF_DSYNC)",
                                   "os.write(2, text); libc.syncfs(2)", "os.write(2, text); libc.syncfs(again)"])
def test_a_write_that_is_synced_leaves_no_dirty_page(cluster, folder, write):
    agree(cluster, folder, f"""
        log = os.open("log", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
        pid = start_ready("text, again = bytes(9000), os.open('/dev/stderr', os.O_WRONLY); {write}; ready(); pause()", lambda: os.dup2(log, 2))
        cachestat, counts = 451, (ctypes.c_long * 5)()
        say(libc.syscall(cachestat, log, (ctypes.c_long * 2)(), counts, 0), counts[1]); os.kill(pid, SIGKILL); wait(pid)
    """)


def test_an_append_to_a_log_that_is_opened_again_ends_at_its_end(cluster, folder):
    agree(cluster, folder, """
        log = os.open("log", os.O_WRONLY | os.O_CREAT | os.O_TRUNC | os.O_APPEND)
        pid = start_ready('''
        again = os.open("/dev/stderr", os.O_WRONLY | os.O_APPEND); ready(); sigwait([SIGRTMIN])
        say(os.write(again, b"worker"), os.lseek(again, 0, os.SEEK_CUR))
        ''', lambda: os.dup2(log, 2))
        os.write(log, b"master"); os.kill(pid, SIGRTMIN); wait(pid)
    """)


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
