"""Code that a shard must not run for a thread, or not with values that were read early."""

import os
import subprocess

import pytest
from localcluster import run_checked

VISITOR = r"""#define _GNU_SOURCE
#include <linux/membarrier.h>
#include <pthread.h>
#include <sched.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/rseq.h>
#include <sys/shm.h>
#include <sys/syscall.h>
#include <unistd.h>
volatile long *page, outside, seen_outside, seen_inside, lap;
pthread_barrier_t step;
sigjmp_buf refused;
void on_fault(int signal) { siglongjmp(refused, 1); }
int try_to_add(void) {
  __asm__ goto(".pushsection .data; .balign 32; 3: .long 0, 0; .quad 1f, 2f - 1f, 4f; .popsection\n"
               "lea 3b(%%rip), %%rax; mov %%rax, 8(%0); 1: mov (%1), %%rax; inc %%rax; mov %%rax, (%1)\n"
               "2: jmp 5f; .long %c2; 4: jmp %l[restart]; 5:"
               : : "r"(__builtin_thread_pointer() + __rseq_offset), "r"(page), "i"(RSEQ_SIG) : "rax", "memory", "cc" : restart);
  return 1;
restart:
  return 0;
}
__attribute__((noinline)) long store_and_load(volatile long* p, long n) { return p[0] = n, n = outside, n + p[1]; }
void* side(void* is_light) {
  for (;; pthread_barrier_wait(&step)) {
    pthread_barrier_wait(&step);
    if (is_light) seen_outside = store_and_load(page, lap);
    else usleep(rand() % 200), outside = lap, syscall(SYS_membarrier, MEMBARRIER_CMD_PRIVATE_EXPEDITED, 0, 0), seen_inside = *page;
  }
}
int id;
long* volatile lock;
void* spin(void* unused) {
  for (;; pthread_barrier_wait(&step)) {
    pthread_barrier_wait(&step);
    if (!sigsetjmp(refused, 1)) __asm__ volatile("1: mov $1, %%eax; xchg %%rax, (%0); test %%rax, %%rax; jnz 1b" : : "r"(lock) : "rax", "memory", "cc");
  }
}
void* forbid_and_unlock(void* unmaps) {
  for (; lap < 60; ++lap, usleep(20000)) {
    lock = shmat(id, 0, 0), *page = 1;
    pthread_barrier_wait(&step), usleep(3000);
    if (unmaps) mmap(lock, 4096, PROT_NONE, MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    else mprotect(lock, 4096, PROT_READ);
    *page = 0;
    pthread_barrier_wait(&step);
    if (*page) exit(1);
  }
  exit(0);
}
int main(int argc, char** argv) {
  page = shmat(id = shmget(atoi(argv[1]), 4096, IPC_CREAT | 0600), 0, 0);
  const char mode = *argv[2];
  if (mode == 'p' || mode == 'u') {
    signal(SIGSEGV, on_fault), pthread_barrier_init(&step, 0, 2);
    pthread_create(&(pthread_t){0}, 0, spin, 0);
    pthread_create(&(pthread_t){0}, 0, forbid_and_unlock, (void*)(long)(mode == 'u'));
    pause();
  }
  if (mode == 'h') while (!page[101]) ++page[100], usleep(4000);
  if (mode == 'w') while (!page[101]) usleep(400);
  if (mode == 'e') page[101] = 1, printf("%ld", *page);
  for (int i = 0; mode == 'a' && i < 1600; ++i, usleep(300)) while (*page >= 0 && i % 16 == 0 && !try_to_add()) continue;
  if (mode == 'k') {
    const int key = pkey_alloc(0, 0);
    if (key < 0 || pkey_mprotect((void*)page, 4096, PROT_READ | PROT_WRITE, key)) return 77;
    signal(SIGSEGV, on_fault);
    for (; lap < 1000; ++lap, usleep(1000)) if (!sigsetjmp(refused, 1)) pkey_set(key, PKEY_DISABLE_WRITE), ++*page;
  }
  if (mode != 'b') return 0;
  syscall(SYS_membarrier, MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED, 0, 0);
  pthread_barrier_init(&step, 0, 3);
  for (long i = 0; i < 2; ++i) pthread_create(&(pthread_t){0}, 0, side, (void*)i);
  while (usleep(3000), ++lap < 800) {
    pthread_barrier_wait(&step), pthread_barrier_wait(&step);
    if (seen_outside < lap && seen_inside < lap) return 1;
  }
}"""


def visit(cluster, folder, key, commands):
    """Runs the commands on one node while others keep the page hot. Returns their statuses, and the page's first word."""
    program = folder / "visitor"
    run_checked(["gcc", "-O2", "-x", "c", "-", "-o", program], input=VISITOR)
    others = [cluster.start(node, [program, key, role]) for node, role in [(0, "heat"), (1, "heat"), (1, "watch")]]
    visitors = [cluster.start(2, [*before, program, key, mode], stdout=subprocess.DEVNULL) for *before, mode in commands]
    statuses = {visitor.wait(timeout=120) for visitor in visitors}
    word = int(cluster.run(0, [program, key, "end"]).stdout)
    assert not any(other.wait(timeout=60) for other in others)
    return statuses, word


def test_a_restartable_sequence_loses_no_addition(cluster, tmp_path):
    assert visit(cluster, tmp_path, 1, [["taskset", "-c", min(os.sched_getaffinity(0)), "add"]] * 4) == ({0}, 400)


def test_no_load_passes_a_siblings_membarrier(cluster, tmp_path):
    assert visit(cluster, tmp_path, 2, [["barrier"]])[0] == {0}


@pytest.mark.parametrize(("key", "way"), [(4, "protect"), (5, "unmap")])
def test_no_store_lands_after_a_sibling_has_forbidden_it(cluster, tmp_path, key, way):
    assert visit(cluster, tmp_path, key, [[way]]) == ({0}, 0)


def test_a_protection_key_forbids_a_store(cluster, tmp_path):
    statuses, word = visit(cluster, tmp_path, 3, [["key"]])
    if statuses == {77}:
        pytest.skip("this processor has no protection keys")
    assert (statuses, word) == ({0}, 0)
