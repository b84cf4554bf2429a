"""MPI libraries' hooks hear when memory goes away, or they would send a freed buffer's old pages."""

import pytest
from localcluster import BIN, run_checked

PATCHER = BIN.parent / "tests/clients/patcher"
WATCHER = """#include <dlfcn.h>
#include <stdlib.h>
#include <sys/mman.h>
char* volatile watched;
void hear(char* start, size_t size) { if ((size_t)(watched - start) < size) watched = 0; }
void hear_ucx(int event, struct { char* start; size_t size; }* range) { hear(range->start, range->size); }
int main(int count, char** arguments) {
  SET_UP;
  char* volatile block = malloc(64 << 20);
  watched = block;
  free(block);
  if (watched) return 3;
  munmap(watched = mmap(0, 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 4096);
  return watched ? 4 : 0;
}"""
CALL = '((int (*)())dlsym(RTLD_DEFAULT, "%s"))'
OPEN_MPI = (
    'dlopen("libmpi.so", RTLD_NOW | RTLD_GLOBAL);' + CALL % "opal_init_util" + "(&count, &arguments);"
    + CALL % "opal_mem_hooks_init" + "();"
    + CALL % "mca_base_framework_open" + '(dlsym(RTLD_DEFAULT, "opal_memory_base_framework"), 0);'
    + CALL % "opal_mem_hooks_register_release" + "(hear, 0)"
)
UCX = 'dlopen("libucs.so.0", RTLD_NOW | RTLD_GLOBAL);' + CALL % "ucm_set_event_handler" + "(1 << 17, 0, hear_ucx, 0)"  # UCM_EVENT_VM_UNMAPPED


@pytest.mark.parametrize("scope", ["program", "libc"])
def test_a_patch_hears_the_program_and_libc(cluster, scope):
    assert cluster.run(0, [PATCHER, scope]).stdout == run_checked([PATCHER, scope]).stdout == ""


def test_so_does_one_that_a_library_aims_at_the_next_function(cluster):
    assert cluster.run(0, [PATCHER.with_name("patcher-in-library"), "next"]).stdout == ""


@pytest.mark.parametrize("set_up, linked", [(OPEN_MPI, []), (UCX, []), (UCX, ["-l:libucp.so.0"])], ids=["open-mpi", "ucx", "ucx-linked"])
def test_a_real_library_hears_free_and_munmap(cluster, tmp_path, set_up, linked):
    """A library that is linked patches in its constructor, before the shim's has run."""
    build = ["gcc", "-w", "-D_GNU_SOURCE", "-x", "c", "-", "-x", "none", "-o", tmp_path / "user", "-Wl,--no-as-needed", *linked]
    run_checked(build, input=WATCHER.replace("SET_UP", set_up))
    run_checked([tmp_path / "user"])
    cluster.run(0, [tmp_path / "user"])


def test_a_thread_that_is_in_munmap_survives_the_patching(cluster, tmp_path):
    source = """#include <dlfcn.h>
#include <pthread.h>
#include <stdlib.h>
volatile int rounds;
void* churn(void* unused) {
  for (;; ++rounds) {
    char* volatile block = malloc(64 << 20);
    for (int at = 0; at < 1 << 20; at += 4096) block[at] = 1;
    free(block);
  }
}
int main(void) {
  pthread_t thread;
  for (int i = 0; i < 3; ++i) pthread_create(&thread, 0, churn, 0);
  while (rounds < 3) {}
  if (!dlopen("libucs.so.0", RTLD_NOW)) return 2;
  for (const int patched = rounds; rounds < patched + 10;) {}
  _Exit(0);
}"""
    run_checked(["gcc", "-x", "c", "-", "-o", tmp_path / "user"], input=source)
    cluster.run(0, ["sh", "-c", 'for i in $(seq 20); do "$0" || exit; done', tmp_path / "user"])


def test_a_librarys_own_mmap_and_munmap_run_both_or_neither(cluster, tmp_path):
    library = "int balance; long mmap(void) { return ++balance; } int munmap(void) { return --balance; } int count(void) { return balance; }"
    run_checked(["gcc", "-shared", "-fPIC", "-x", "c", "-", "-o", tmp_path / "library.so"], input=library)
    program = "#include <sys/mman.h>\nint count(void); int main(void) { munmap(mmap(0, 1, 0, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 1); return count(); }"
    run_checked(["gcc", "-x", "c", "-", "-x", "none", tmp_path / "library.so", "-o", tmp_path / "user"], input=program)
    cluster.run(0, [tmp_path / "user"])
