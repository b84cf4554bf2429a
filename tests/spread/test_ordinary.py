"""Job scripts and compiled workers, as people write them, spread with no option. The kernel is the judge."""

import resource
import subprocess
import textwrap

import pytest
from conda_forge import Glibc
from jobs import SpreadCluster, agree, build, master, places
from localcluster import BIN, BareKernel, run_checked

LINKS = {"dynamic": "", "static": "-static", "static_pie": "-static-pie"}


def script_agrees(cluster, folder, script, stays=False):
    """It runs ./worker, with its standard input from a file that the job shares."""
    (folder / "shots").write_text("".join(f"{each}\n" for each in range(1, 2000)))
    program = ["bash", "-c", textwrap.dedent(script)]
    with BareKernel() as kernel, open(folder / "shots") as shots:
        expected = kernel.run(0, program, stdin=shots)
    with open(folder / "shots") as shots:
        done = cluster.job(program, stdin=shots)
    assert expected.stdout and done.stdout == expected.stdout
    assert "runs on the node that started it" in done.stderr if stays else not done.stderr, done.stderr


def test_a_shell_worker_has_the_usual_tools(cluster, folder):
    (folder / "worker").unlink()
    (folder / "worker").symlink_to("/bin/bash")
    script_agrees(cluster, folder, r"""
        rm -f log; ./worker -c 'read a; echo $a; head -n 2; sed 1q; dd bs=2 skip=1 count=1 status=none'; read b; echo $b
        ./worker -c 'tail -n 2; [ -f /dev/stdin ] && [ -p /dev/stdout ] && echo kinds'
        seq 50000 | ./worker -c 'sort -r | tee /dev/stderr | wc; [ -p /dev/stdin ] && echo pipe' 2>log; cksum log
        for each in 1 2 3; do ./worker -c 'echo $0 >>/dev/stdout; cat shots; cp shots /dev/null' $each; done >>log; cksum log
        ./worker -c 'cat; wc -c </dev/stdin' <shots >log; cksum log
        ./worker -c 'diff $0 $1; . $2' <(seq 3) <(seq 4) <(echo echo sourced)
        ./worker -c 'gzip | gzip -d | cksum; awk "END {print NR}" /dev/fd/3; tar -cf - shots | tar -tf -' <shots 3<shots
        ./worker -c 'cksum' <<<$(seq 50000)
        while read shot; do ./worker -c 'echo $0' $shot; done < <(seq 3)
        ./worker -c yes | head -n 1; echo ${PIPESTATUS[0]}
    """)


@pytest.mark.parametrize("shell", ["sh", "bash"])
def test_a_shell_worker_that_reads_a_pipe_redirects_a_commands_input(cluster, folder, shell):
    """The shell keeps a copy of the pipe meanwhile, which the command's exec closes."""
    (folder / "worker").unlink()
    (folder / "worker").symlink_to(f"/bin/{shell}")
    script_agrees(cluster, folder, "echo piped | ./worker -c '{ head -n 1; } <shots; cat'")


STDIO = r"""
    #include <aio.h>
    #include <errno.h>
    #include <fcntl.h>
    #include <stdio.h>
    #include <sys/ioctl.h>
    #include <sys/stat.h>
    #include <unistd.h>
    #include <wchar.h>
    int main(int count, char** words) {
      char text[9] = "";
      int unread = 0;
      struct stat file;
      if (count > 1) return printf("%s", fgets(text, sizeof text, stdin)) < 0;  // exit gives the rest back
      FILE *log = fdopen(8, "w"), *tail = fdopen(9, "a"), *wide = fdopen(7, "r");
      fprintf(log, "....body\n"), rewind(log), fprintf(log, "HEAD"), fseek(log, -2, SEEK_END), fprintf(log, "Y");
      printf("%ld\n", ftell(log)), fclose(log), fprintf(tail, "tail\n"), fclose(tail);
      fseek(stdin, 100, SEEK_CUR), printf("%s", fgets(text, sizeof text, stdin)), printf("%ld\n", ftell(stdin));
      fgetwc(wide), fseek(wide, 20, SEEK_SET), printf("%d\n", fgetwc(wide));
      printf("%ld %.4s\n", pread(0, text, 4, 30), text);
      struct aiocb request = {.aio_fildes = 0, .aio_buf = text, .aio_nbytes = 4, .aio_offset = 60};
      aio_read(&request), aio_suspend(&(const struct aiocb*){&request}, 1, 0), printf("%.4s\n", text);
      ioctl(7, FIONREAD, &unread), fstat(1, &file);
      printf("%d %d %ld %d\n", unread, S_ISFIFO(file.st_mode), lseek(1, 0, SEEK_CUR), fcntl(1, F_GETPIPE_SZ));
    }
"""
SEEKS = "./worker line; ./worker line; ./worker 7<shots 8>log 9>>log; cat log; head -n 1"


@pytest.mark.parametrize("link", LINKS.values(), ids=LINKS)
def test_libc_seeks_by_itself(cluster, folder, link):
    build(STDIO, link)
    script_agrees(cluster, folder, SEEKS)


@pytest.mark.parametrize("version", ["2.17", "2.28"])
def test_so_does_an_old_libc(cluster, folder, version):
    (folder / "worker").unlink()
    (folder / "worker.c").write_text(STDIO)
    glibc = Glibc(version)
    glibc.build(folder / "worker", folder / "worker.c", "-Wl,--no-as-needed", "-lrt", "-lpthread", f"-Wl,--dynamic-linker={glibc.loader},-rpath,{glibc.libraries}")
    script_agrees(cluster, folder, SEEKS)


def test_a_musl_worker_gives_back_what_it_has_read_ahead(cluster, folder):
    (folder / "worker").unlink()
    source = '#include <stdio.h>\nint main(void) { char text[9]; fputs(fgets(text, 9, stdin), stdout); }'
    run_checked("musl-gcc -x c - -o worker".split(), input=source)
    script_agrees(cluster, folder, "./worker; ./worker; head -n 1")


def test_a_fortran_worker_shares_units_with_its_master(cluster, folder):
    build("""
        read (*, *) shot
        open (10, file="/dev/fd/3", access="direct", recl=4)
        write (10, rec=nint(shot)) shot * 2
        read (10, rec=1) first
        print *, shot, first
        end
    """, "-ffree-form", language="f95")
    script_agrees(cluster, folder, ": >unit; exec 3<>unit 4<>scratch; rm scratch; for shot in 1 2 3; do ./worker <<<$shot; done >log; cat log; od unit")


@pytest.mark.parametrize("use, stays", [("pwrite(3, \"w\", 1, 1)", False), ("flock(3, 2)", False), ("lockf(3, 1, 0)", True),
                                        ("*(char*)mmap(0, 1, 3, 1, 3, 0) = 'w'", True)], ids=["write", "flock", "lockf", "mmap"])
def test_a_worker_stays_if_it_may_map_or_lock_a_file_for_reading_and_writing(cluster, folder, use, stays):
    build(f"#include <sys/mman.h>\n#include <unistd.h>\nint main(void) {{ {use}; }}")
    script_agrees(cluster, folder, "echo master >data; exec 3<>data; ./worker; cat data", stays)


def test_a_worker_inherits_the_pipes_of_hundreds_of_siblings(cluster, folder):
    agree(cluster, folder, """
        import resource
        resource.setrlimit(resource.RLIMIT_NOFILE, (2000, 2000))
        outs, intos = zip(*(pipe() for _ in range(900)))
        pids = [start(f"os.write({intos[-each]}, os.read({outs[each]}, 9))") for each in (1, 2)]
        for each in 1, 2: os.write(intos[each], b"%d" % each); say(os.read(outs[-each], 9))
        list(map(os.close, intos)); say([wait(pid) for pid in pids], set(map(read_all, outs)))
    """)


def test_a_worker_goes_to_a_machine_whose_memory_gives_it_lower_limits(folder):
    """An agent that has CAP_SYS_RESOURCE raises them."""
    kinds = [resource.RLIMIT_NPROC, resource.RLIMIT_SIGPENDING]
    own = [resource.getrlimit(kind) for kind in kinds]
    lower = [(soft - 1,) * 2 if soft != resource.RLIM_INFINITY else (1 << 20,) * 2 for soft, _ in own]
    with SpreadCluster(nodes=2) as small:
        for kind, limits in zip(kinds, lower):
            resource.prlimit(small.status()["local"][1]["agent_pid"], kind, limits)
        done = small.job(master(f"wait(start('import resource; say(list(map(resource.getrlimit, {kinds})))'))"), nodes="node1")
    assert (done.stderr, places(folder)) == ("", ["away"]) and done.stdout in (f"{lower}\n", f"{own}\n")


def test_a_worker_with_a_handler_is_not_traced_and_its_own_files_need_no_tracer(cluster, folder):
    agree(cluster, folder, """
        wait(start('''
        def status(name): return next(int(line.split()[1]) for line in open("/proc/self/status") if line.startswith(name))
        signal(SIGALRM, lambda *_: 0); setitimer(ITIMER_REAL, .01, .01); libc.read(0, bytes(1), 1); setitimer(ITIMER_REAL, 0)
        own, before = os.memfd_create("own"), status("voluntary")
        for _ in range(1000): os.write(own, b"."); os.pread(own, 1, 0); os.lseek(own, 0, 0); os.read(own, 1)
        say(status("TracerPid"), status("voluntary") - before < 100)
        ''', lambda: (os.dup2(pipe()[0], 0), os.dup2(os.open("log", os.O_WRONLY | os.O_CREAT), 9))))
    """)


WAITER = r"""
    #include <errno.h>
    #include <signal.h>
    #include <stdio.h>
    #include <stdlib.h>
    #include <sys/shm.h>
    #include <sys/time.h>
    #include <unistd.h>
    static void ignore(int) {}
    int main(int, char** words) {
      char* page = shmat(atoi(words[1]), 0, 0);
      sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore}, 0), ualarm(20000, 20000);
      long result = read(0, page, 4);
      sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore, .sa_flags = SA_RESTART}, 0);
      dprintf(1, "%ld %d\n", result, errno), result = read(0, page, 4), ualarm(0, 0);
      dprintf(1, "%ld\n", result), dprintf(1, "%ld %.4s\n", fread(page, 1, 8192, stdin), page);
    }
"""


@pytest.mark.parametrize("link", LINKS.values(), ids=LINKS)
def test_a_worker_that_waits_for_input_keeps_nobody_from_its_buffers_segment(cluster, folder, link):
    build(WAITER, link + " -std=gnu2x")
    program = master("""
        libc.shmat.restype = ctypes.c_void_p; segment = libc.shmget(0, 12288, 0o600); page = libc.shmat(segment, None, 0)
        job = __import__("subprocess").Popen(["./worker", str(segment)], stdin=-1, stdout=-1, bufsize=0)
        for text in b"task", bytes(range(65, 97)) * 256:
            say(job.stdout.readline()); time.sleep(.1); ctypes.memset(page + 100, 1, 1); job.stdin.write(text)
        say(job.communicate()[0], libc.shmctl(segment, 0, None))
    """)
    with BareKernel() as kernel:
        expected = kernel.run(0, program).stdout
    done = cluster.job(program)
    assert (done.stdout, done.stderr) == (expected, "")


def test_a_terminal_is_one_in_both_directions(cluster, folder):
    agree(cluster, folder, """
        keys, terminal = os.openpty(); os.write(keys, b"q\\n")
        wait(start("say(os.isatty(2), os.read(2, 9), os.fstat(2).st_rdev >> 8, os.system('[ -t 2 ] && [ -c /dev/stderr ]'))", lambda: os.dup2(terminal, 2)))
    """)


def test_a_script_for_an_earlier_release_may_ask_for_fast_pipes(cluster, folder):
    assert cluster.job(master("wait(start('say(7)'))"), "--fast-pipes", stdin=subprocess.DEVNULL).stdout == "7\n"
    assert places(folder) == ["away"]


def test_a_worker_may_itself_call_keyspan_run(cluster, folder):
    assert cluster.job(master(f"wait(start(\"os.system('{BIN}/keyspan run -- cat')\"))"), input="text").stdout == "text"
    assert places(folder) == ["away"]


@pytest.mark.parametrize("capacity", [64 << 10, 256 << 10])
def test_a_long_read_into_a_segment_takes_all_of_a_pipe_and_no_far_page(cluster, folder, capacity):
    build("""
        #include <fcntl.h>
        #include <stdio.h>
        #include <sys/shm.h>
        #include <unistd.h>
        int main(void) {
          const int segment = shmget(0, 1 << 20, 0600);
          char* pages = shmat(segment, 0, 0);
          unsigned long last = 0;
          shmctl(segment, IPC_RMID, 0), printf("%ld ", read(0, pages, 1 << 20));
          printf("%ld ", pread(open("/proc/self/pagemap", O_RDONLY), &last, 8, ((long)pages / 4096 + 255) * 8));
          printf("%lu\\n", last >> 63);  // whether it is present
        }
    """)
    fill = f"import os, fcntl; out, into = os.pipe(); fcntl.fcntl(into, fcntl.F_SETPIPE_SZ, {capacity}); os.write(into, bytes({capacity}))"
    script_agrees(cluster, folder, f"/usr/bin/python3 -c '{fill}; os.dup2(out, 0); os.execl(\"./worker\", \"worker\")'")


def test_a_long_read_of_a_file_does_not_wait_twice_for_each_page_of_a_segment(delayed, folder):
    build("""
        #include <stdio.h>
        #include <sys/resource.h>
        #include <sys/shm.h>
        #include <unistd.h>
        int main(void) {
          const int segment = shmget(0, 4 << 20, 0600);
          char* pages = shmat(segment, 0, 0);
          struct rusage before, after;
          shmctl(segment, IPC_RMID, 0), getrusage(RUSAGE_SELF, &before);
          printf("%ld ", read(0, pages, 4 << 20)), getrusage(RUSAGE_SELF, &after);
          printf("%c %ld", pages[(4 << 20) - 1], after.ru_nvcsw - before.ru_nvcsw);
        }
    """)
    (folder / "traces").write_bytes(b"t" * (4 << 20))
    done = delayed.job(["sh", "-c", "./worker <traces"])
    size, last, waits = done.stdout.split()
    assert (int(size), last, done.stderr) == (4 << 20, "t", "") and int(waits) < 1024 * 3 // 2
