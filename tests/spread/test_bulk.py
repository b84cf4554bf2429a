"""Large transfers on forwarded files, and mappings of them."""

import pytest
from jobs import agree


@pytest.mark.parametrize("take", ["os.read(0, 1 << 20)", "scatter(1, 1 << 20)", "scatter(1024, 1 << 10)"])
def test_large_reads_at_a_shared_offset_stay_whole(cluster, folder, take):
    agree(cluster, folder, f"""
        with open("data", "wb") as file: file.writelines([bytes([each]) * (1 << 20) for each in range(60)] + [b"." * 600000])
        gate = libc.semget(0, 1, 0o600); semop(gate, 2)
        say(wait(start(f'''
        def scatter(count, size):
            got = os.readv(0, parts := [bytearray(size) for _ in range(count)]); return b"".join(parts)[:got]
        child = os.fork(); semop({{gate}}, -1); semop({{gate}}, 0)
        with open("seen", "a") as file:
            while record := {take}: print(record[0], len(record), record.count(record[:1]), file=file)
        child and os.wait()
        ''', lambda: os.dup2(os.open("data", 0), 0)))); os.system("sort -n seen; rm seen")
    """)


def test_many_threads_read_at_once(cluster, folder):
    agree(cluster, folder, """
        os.system("seq 3000000 >data")
        say(wait(start('''
        import concurrent.futures, threading, zlib
        line, again = threading.Barrier(48), os.open("/dev/stdin", 0)
        def read(at): line.wait(); return zlib.crc32(os.pread(again, 4 << 20, at << 18))
        say(*concurrent.futures.ThreadPoolExecutor(48).map(read, range(48)))
        ''', lambda: os.dup2(os.open("data", 0), 0))))
    """)


def test_many_pipes_are_filled_at_once(cluster, folder):
    agree(cluster, folder, """
        import concurrent.futures
        outs, intos = zip(*(pipe() for _ in range(48)))
        pid = start(f'''
        import threading
        line = threading.Barrier(48)
        def fill(into): line.wait(); [os.write(into, bytes(1 << 20)) for _ in range(3)]
        for into in {intos}: threading.Thread(target=fill, args=[into]).start()
        ''', lambda: list(map(os.close, outs)))
        list(map(os.close, intos))
        say(*map(len, concurrent.futures.ThreadPoolExecutor(48).map(read_all, outs)), wait(pid))
    """)


def test_a_mapping_of_a_file_that_is_opened_again_undoes_no_write(cluster, folder):
    agree(cluster, folder, """
        log = os.open("log", os.O_WRONLY | os.O_CREAT | os.O_TRUNC); os.write(log, b"....")
        pid = start_ready('''
        import mmap
        pages = mmap.mmap(os.open("/dev/stderr", os.O_RDWR), 0); pages[:1] = b"w"
        ready(); sigwait([SIGRTMIN]); pages.flush()
        ''', lambda: os.dup2(log, 2))
        os.pwrite(log, b"m", 3); os.kill(pid, SIGRTMIN); say(wait(pid), open("log").read())
    """)


@pytest.mark.parametrize("sharing", ["MAP_SHARED", "MAP_PRIVATE"])
def test_a_new_mapping_has_all_of_a_file_that_has_grown(cluster, folder, sharing):
    agree(cluster, folder, f"""
        data = os.open("data", os.O_WRONLY | os.O_CREAT | os.O_TRUNC); os.write(data, b"a" * 100)
        pid = start_ready('''
        import mmap
        ready(); sigwait([SIGRTMIN]); libc.mmap.restype = ctypes.c_void_p
        pages = libc.mmap(None, 1 << 20, mmap.PROT_READ, mmap.{sharing}, 0, 0)
        say(ctypes.string_at(pages, 20100).count(b"b")); say("past the end:", ctypes.string_at(pages + 20480, 1))
        ''', lambda: os.dup2(os.open("data", 0), 0))
        os.write(data, b"b" * 20000); os.kill(pid, SIGRTMIN); say(wait(pid))
    """)


def test_a_large_read_takes_only_what_fits_its_memory(cluster, folder):
    agree(cluster, folder, """
        os.system("seq 2000000 >data")
        say(wait(start('''
        libc.mmap.restype = ctypes.c_void_p; pages = libc.mmap(None, 4 << 20, 3, 0x22, -1, 0)
        libc.mprotect(ctypes.c_void_p(pages + (1 << 20)), 3 << 20, 0)
        for count in 4 << 20, -1: say(libc.read(0, ctypes.c_void_p(pages), ctypes.c_long(count)), os.lseek(0, 0, 1))
        ''', lambda: os.dup2(os.open("data", 0), 0))))
    """)


@pytest.mark.parametrize("append", ["os.write(appending, b'b')", "os.pwritev(writing, [b'b'], -1, os.RWF_APPEND)"])
def test_an_append_after_a_mapping_stays_within_its_limit(cluster, folder, append):
    agree(cluster, folder, f"""
        log = os.open("log", os.O_WRONLY | os.O_CREAT | os.O_TRUNC | os.O_APPEND)
        wait(start('''
        import resource
        resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 20, 1 << 20))
        reading, writing, appending = (os.open("/dev/stderr", mode) for mode in (0, os.O_WRONLY, os.O_WRONLY | os.O_APPEND))
        for _ in range(3):
            os.write(2, b"a"); libc.mmap(None, 1, 1, 2, reading, 0)
            say({append}, os.lseek(appending, 0, os.SEEK_CUR), os.lseek(writing, 0, os.SEEK_CUR))
        ''', lambda: os.dup2(log, 2)))
        say(open("log").read())
    """)
