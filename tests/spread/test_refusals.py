"""What a forwarded file cannot do gives an error and has no effect. Unless programs expect that error, a line says why."""

import errno

import pytest
from jobs import build_32_bit, master, places


def refused(cluster, folder, code, *options):
    """Gives the lines of output, and Keyspan's lines."""
    done = cluster.job(master(code), *options)
    assert set(places(folder)) == {"away"}
    return done.stdout.splitlines(), done.stderr.splitlines()


def test_a_record_lock_is_refused(cluster, folder):
    output, [line] = refused(cluster, folder, """
        os.dup2(os.open("log", os.O_WRONLY | os.O_CREAT), 9)
        pid = start_ready("say([(libc.lockf(9, how, 0), ctypes.get_errno()) for how in (1, 2, 3)], libc.lockf(9, 0, 0)); ready(); pause()")
        say(libc.lockf(9, 2, 0)); os.kill(pid, SIGKILL); wait(pid)
    """)
    assert output == [f"{[(-1, errno.ENOLCK)] * 3} 0", "0"] and "record lock" in line


@pytest.mark.parametrize("sharing", ["MAP_SHARED", "MAP_PRIVATE"])
def test_a_file_that_is_not_at_its_path_cannot_be_mapped(cluster, folder, sharing):
    output, [line] = refused(cluster, folder, f"""
        os.dup2(os.open("data", os.O_RDWR | os.O_CREAT), 9); os.write(9, b"old"); os.remove("data"); os.system("echo new >data")
        wait(start("import mmap; say(libc.mmap(None, 3, 3, mmap.{sharing}, 9, 0), ctypes.get_errno(), os.pread(9, 9, 0))"))
    """, "--loose-files")
    assert output == [f"-1 {errno.ENODEV} b'old'"] and "cannot map" in line


def test_io_submit_is_refused_and_moves_nothing(cluster, folder):
    output, [line] = refused(cluster, folder, """
        out, into = os.pipe(); os.write(into, b"task"); os.close(into)
        os.system("printf 0123456789 >data"); os.dup2(os.open("data", 0), 8); os.dup2(os.open("data", os.O_WRONLY), 9)
        wait(start('''
        import struct
        context, text, event = ctypes.c_long(), ctypes.create_string_buffer(b"abc"), (ctypes.c_long * 4)()
        assert libc.syscall(206, 1, ctypes.byref(context)) == 0
        for writes, file in (0, 0), (1, 1), (0, 8), (1, 9):
            request = ctypes.c_char_p(struct.pack("16xHxxI3Q16x", writes, file, ctypes.addressof(text), 2, 0))
            assert libc.syscall(209, context, 1, ctypes.byref(request)) == libc.syscall(208, context, 1, 1, event, None) == 1
            say(event[2], text.value)''', lambda: os.dup2(out, 0)))
        say(read_all(out), read_all(8))
    """)
    assert output == [f"-{errno.EINVAL} b'abc'"] * 4 + ["b'task' b'0123456789'"] and "io_submit" in line


def test_a_refused_io_submit_does_not_shorten_a_file(cluster, folder):
    """The worker's kernel has cached the size from before the append."""
    output, [line] = refused(cluster, folder, """
        os.dup2(os.open("data", os.O_WRONLY | os.O_CREAT), 9)
        wait(start('''
        import struct
        os.fstat(9); os.system("printf 0123456789 >>data")
        context, text, event = ctypes.c_long(), ctypes.create_string_buffer(b"abc"), (ctypes.c_long * 4)()
        assert libc.syscall(206, 1, ctypes.byref(context)) == 0
        request = ctypes.c_char_p(struct.pack("16xHxxI3Q16x", 1, 9, ctypes.addressof(text), 2, 0))
        assert libc.syscall(209, context, 1, ctypes.byref(request)) == libc.syscall(208, context, 1, 1, event, None) == 1
        say(event[2])'''))
        say(os.path.getsize("data"))
    """)
    assert output == [f"-{errno.EINVAL}", "10"] and "io_submit" in line


def test_a_splice_from_a_forwarded_file_takes_nothing(cluster, folder):
    output, lines = refused(cluster, folder, """
        out, into = os.pipe(); os.write(into, b"task"); os.close(into)
        os.system("printf 0123456789 >data"); os.dup2(os.open("data", 0), 8); os.dup2(os.open("log", os.O_WRONLY | os.O_CREAT), 9)
        wait(start('''
        back, own = os.pipe(); file = os.open("own", os.O_WRONLY | os.O_CREAT)
        for source in 0, 8:
            for sink in own, file, 1, 9:
                for call in (lambda: libc.splice(source, None, sink, None, 3, 0), lambda: libc.sendfile(sink, source, None, 3),
                             lambda: libc.tee(source, sink, 3, 0), lambda: libc.copy_file_range(source, None, sink, None, 3, 0)):
                    say(call(), ctypes.get_errno())''', lambda: os.dup2(out, 0)))
        say(read_all(out), read_all(8), os.path.getsize("log"), os.path.getsize("own"))
    """)
    assert len(output) == 33 and set(output[:-1]) <= {f"-1 {errno.EINVAL}", f"-1 {errno.EXDEV}"}
    assert (output[-1], lines) == ("b'task' b'0123456789' 0 0", [])


@pytest.mark.parametrize("start, status", [("call(243, 0, 0, 0, 0, 0)", 9), ("0", errno.EINVAL << 8)], ids=["with_libc", "without"])
def test_a_32_bit_child_cannot_use_a_forwarded_file(cluster, folder, start, status):
    build_32_bit(f'{start}; call(kExit, -call(kWrite, 1, (long)"text", 4, 0, 0), 0, 0, 0, 0)')
    output, [line] = refused(cluster, folder, """wait(start("say(wait(os.spawnl(os.P_NOWAIT, 'narrow', 'narrow')))"))""")
    assert output == [str(status)] and "32-bit" in line


def test_a_32_bit_child_with_files_of_its_own_runs(cluster, folder):
    build_32_bit('call(243, 0, 0, 0, 0, 0); call(kWrite, 1, (long)"text", 4, 0, 0)')
    assert refused(cluster, folder, """wait(start("os.system('./narrow >own 2>&1; cat own')"))""") == (["text"], [])


def test_a_later_limit_on_file_sizes_that_cuts_a_write_to_a_pipe_is_reported(cluster, folder):
    output, [line] = refused(cluster, folder, """
        out, into = os.pipe()
        wait(start("import resource; resource.setrlimit(resource.RLIMIT_FSIZE, (512, -1)); say(os.write(9, bytes(999)))", lambda: os.dup2(into, 9)))
        os.close(into); say(len(read_all(out)))
    """)
    assert output == ["512", "512"] and "ulimit -f" in line


def test_a_forwarded_pipe_sends_no_signals(cluster, folder):
    output, [line] = refused(cluster, folder, """wait(start("say(libc.fcntl(1, 4, os.O_ASYNC), ctypes.get_errno())"))""")
    assert output == [f"-1 {errno.EINVAL}"] and "O_ASYNC" in line
