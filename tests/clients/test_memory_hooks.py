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


def test_a_librarys_own_munmap_runs(cluster, tmp_path):
    library = "int munmap(void* start, unsigned long size) { return 7; }"
    run_checked(["gcc", "-shared", "-fPIC", "-x", "c", "-", "-o", tmp_path / "library.so"], input=library)
    program = "int munmap(void*, unsigned long); int main(void) { return munmap(0, 0); }"
    run_checked(["gcc", "-x", "c", "-", "-x", "none", tmp_path / "library.so", "-o", tmp_path / "user"], input=program)
    assert cluster.run(0, [tmp_path / "user"], check=False).returncode == 7
