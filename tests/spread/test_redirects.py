"""One thread's dup2 changes a descriptor while other threads make calls on it."""

import pytest
from jobs import agree, build, free_runners, master, places
from localcluster import run_checked

THREADS = """
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/sendfile.h>
#include <unistd.h>
static _Atomic int calls, is_done, zeros;
static void* read_records(void*) {
  for (int i = 0; i < 12; ++i, ++calls) { char record[16]; zeros += read(0, record, 16) == 16 && record[0] == 0; }
  return 0;
}
static void* send_file(void*) {
  for (int source = open("threads.so", O_RDONLY); !is_done; ++calls) sendfile(8, source, &(off_t){0}, 16);
  return 0;
}
static void* read_at_offset(void*) {
  for (; !is_done; ++calls) zeros += pread(7, (char[16]){0}, 16, 0) < 0;
  return 0;
}
static void* copy_and_exit(void*) {
  usleep(100000);
  _exit(sendfile(9, open("threads.so", O_RDONLY), 0, 16) != 16);
}
void copy_after_first_thread(void) {
  pthread_create(&(pthread_t){0}, 0, copy_and_exit, 0);
  pthread_exit(0);
}
// The descriptor goes to the other file and back so many times, and then stays with the other.
int redirect(int descriptor, int other, int returns) {
  pthread_t threads[8];
  calls = is_done = zeros = 0;
  for (int i = 0; i < 8; ++i) pthread_create(threads + i, 0, descriptor == 0 ? read_records : descriptor == 7 ? read_at_offset : send_file, 0);
  for (int enough = 8 + rand() % 30; calls < enough;) usleep(50);
  int first = dup(descriptor);
  for (int i = 0; i < returns; ++i) dup2(other, descriptor), dup2(first, descriptor), usleep(10);
  close(first), dup2(other, descriptor), is_done = 1;
  for (int i = 0; i < 8; ++i) pthread_join(threads[i], 0);
  return zeros;
}
"""


@pytest.fixture(autouse=True)
def threads(folder):
    run_checked("gcc -std=gnu2x -shared -fPIC -pthread -x c - -o threads.so".split(), input=THREADS)


@pytest.mark.parametrize("first", ["os.dup(9)", "os.open('data', 0)"], ids=["forwarded", "own"])
def test_input_that_moves_from_a_file_to_a_pipe_gives_no_zeros(cluster, folder, first):
    agree(cluster, folder, f"""
        with open("data", "wb") as data: data.write(b"f" * 65536)
        out, into = pipe(); os.write(into, b"p" * 49152); os.close(into)
        wait(start('''
        zeros = 0
        for _ in range(30): os.dup2({first}, 0); zeros += ctypes.CDLL("./threads.so").redirect(0, 8, 0)
        say(zeros)
        ''', lambda: (os.dup2(out, 8), os.dup2(os.open("data", os.O_RDONLY), 9))))
    """)


def test_a_dup2_beside_sendfile_does_not_hang_the_runner(cluster, folder):
    job = cluster.start_job(master("""
        out, into = pipe()
        pid = start('''
        first, end = os.dup(8), time.monotonic() + 10
        while time.monotonic() < end: os.dup2(first, 8); ctypes.CDLL("./threads.so").redirect(8, 9, 200)
        ''', lambda: (os.dup2(into, 8), os.dup2(os.open("log", os.O_WRONLY | os.O_CREAT), 9)))
        os.close(into); read_all(out); say(wait(pid))
    """), "--nodes", "node[1-3]")
    try:
        output = job.communicate(timeout=90)[0]
    except BaseException:
        free_runners(cluster, folder)
        raise
    assert output.split() == ["0"] and places(folder) == ["away"]


def test_a_dup2_of_a_forwarded_file_fails_no_pread(cluster, folder):
    agree(cluster, folder, """
        with open("data", "wb") as data: data.write(b"f" * 16)
        wait(start('''
        failures = 0
        for _ in range(30): os.dup2(os.open("data", 0), 7); failures += ctypes.CDLL("./threads.so").redirect(7, 9, 0)
        say(failures)
        ''', lambda: os.dup2(os.open("data", os.O_RDONLY), 9)))
    """)


def test_nor_does_it_in_a_static_program(cluster, folder):
    build(THREADS + 'int main(void) { for (int i = 0; i < 100; ++i) if (dup2(open("data", 0), 7), redirect(7, 9, 0)) return 1; }', "-std=gnu2x -static")
    assert cluster.job(["bash", "-c", "seq 99 >data; ./worker 9<data; echo $?"]).stdout == "0\n"


def test_sendfile_works_after_the_first_thread_has_ended(cluster, folder):
    agree(cluster, folder, """
        say(wait(start('ctypes.CDLL("./threads.so").copy_after_first_thread()', lambda: os.dup2(os.open("log", os.O_WRONLY | os.O_CREAT), 9))))
    """)


def test_an_exec_ends_threads_that_are_closing_a_pipe(cluster, folder):
    build("""
        #include <pthread.h>
        #include <stdio.h>
        #include <stdlib.h>
        #include <unistd.h>
        static void* copy(void*) { for (;;) close(dup(0)); }
        int main(int, char** words) {
          char left[9];
          if (sprintf(left, "%d", atoi(words[1]) - 1), left[0] == '0') return puts("done") < 0;
          for (int i = 0; i < 4; ++i) pthread_create(&(pthread_t){0}, 0, copy, 0);
          usleep(2000), execl("./again", "again", left, NULL);
        }
    """, "-std=gnu2x")
    assert cluster.job(["bash", "-c", "cp worker again; : | ./worker 150"]).stdout == "done\n"
