"""A read-only attachment is a private mapping, in which a driver's long pin leaves copies that go stale."""

import contextlib
import os
import select
import subprocess
import sys
import time
from pathlib import Path

import pytest
from localcluster import BIN, LocalCluster, eventually, run_checked
from puppet import Puppet, host_pid

SHM_RDONLY = 0o10000
AS_NOBODY = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]


def make_a_copy(puppet, page):
    """No driver is at hand, and a forced store leaves the same copy."""
    assert puppet.ask("raw-make-writable", page) == 0
    puppet.ask("store", page, 0)
    assert puppet.ask("make-read-only", page) == 0


@pytest.mark.parametrize("node", [0, 1], ids=["same node", "other node"])
def test_a_process_is_killed_when_its_private_copy_goes_stale(cluster, node):
    writer = Puppet(cluster, node)
    copier, bystander = (Puppet(cluster, 0, SHM_RDONLY) for _ in range(2))
    assert copier.ask("load", 700) == bystander.ask("load", 700) == 0
    make_a_copy(copier, 700)
    writer.ask("store", 700, 7)
    assert writer.ask("release", 0) == 0
    with contextlib.suppress(BrokenPipeError):
        assert copier.ask("load", 700) is None
    eventually(lambda: "going stale" in copier.errors())
    assert bystander.ask("load", 700) == 7
    assert bystander.errors() == ""


def test_a_private_copy_of_a_page_that_stays_does_no_harm(cluster):
    writer, copier = Puppet(cluster, 0), Puppet(cluster, 0, SHM_RDONLY)
    assert copier.ask("load", 700) == 0
    make_a_copy(copier, 700)
    writer.ask("store", 720, 7)
    assert writer.ask("release", 0) == 0
    assert copier.ask("load", 720) == 7


def test_a_private_copy_hides_no_unsaved_write(cluster):
    writer, copier = Puppet(cluster, 0), Puppet(cluster, 0, SHM_RDONLY)
    copier.ask("load", 700)
    make_a_copy(copier, 700)
    writer.ask("store", 700, 7)
    with contextlib.suppress(BrokenPipeError):
        assert copier.ask("load", 700) in (7, None)


def test_a_private_copy_hides_no_write_of_a_run_that_crosses_extents(cluster):
    writer = Puppet(cluster, 0)
    for edge in range(256, 4096, 512):
        for _ in range(2):
            writer.ask("fill", edge - 20, 40)
            writer.ask("store", edge + 5, 0)
            assert writer.ask("release", 0) == 0
        copier = Puppet(cluster, 0, SHM_RDONLY)
        copier.ask("load", edge + 5)
        if copier.ask("raw-make-copy", edge + 5) != 0:  # a sweep of the pages just written has found it already
            eventually(lambda: "going stale" in copier.errors())
        writer.ask("fill", edge - 20, 40)
        with contextlib.suppress(BrokenPipeError):
            assert copier.ask("load", edge + 5) != 0


def test_a_process_is_killed_for_a_copy_of_a_page_that_never_goes_quiet(cluster):
    writer, copier = Puppet(cluster, 0), Puppet(cluster, 0, SHM_RDONLY)
    assert writer.ask("churn", 700, 7) == 7
    assert copier.ask("load", 700) == 7
    time.sleep(0.3)
    with contextlib.suppress(BrokenPipeError):
        copier.ask("raw-make-copy", 700)
    eventually(lambda: "going stale" in copier.errors())


def test_a_copy_of_a_page_that_is_being_written_hides_no_write(cluster):
    writer = Puppet(cluster, 0)
    for value in range(1, 21):  # a sweep may come between the copy and the load
        copier = Puppet(cluster, 0, SHM_RDONLY)
        writer.ask("store", 700, 0)
        copier.ask("load", 700)
        with contextlib.suppress(BrokenPipeError):
            copier.ask("raw-make-copy", 700)
            writer.ask("store", 700, value)
            assert copier.ask("load", 700) in (value, None)


@pytest.mark.parametrize("node", [0, 1], ids=["same node", "other node"])
def test_a_reader_that_cannot_be_looked_at_misses_no_write(folder, cluster, node):
    writer, copier = Puppet(cluster, node), Puppet(cluster, 0, SHM_RDONLY, file=folder / "file")
    copier.ask("load", 700)
    make_a_copy(copier, 700)
    gate = folder.with_suffix(".gate")
    gate.touch()
    try:
        assert copier.ask("read-file-under-lock", 0) == 0
        eventually(folder.with_suffix(".waiting").exists)
        copier.tell("load-in-child", 700)
        threads = Path(f"/proc/{host_pid(copier.process, BIN / 'memory_puppet')}/task")
        eventually(lambda: any("copy_process" in stack.read_text() for stack in threads.glob("*/stack")))
        writer.tell("store", 700, 7)
        has_stored = select.select([writer.process.stdout], [], [], 0.5)[0]
    finally:
        gate.unlink()
    assert copier.answer() != 0 or not has_stored
    assert writer.answer() == 7
    eventually(lambda: "going stale" in copier.errors())


def test_a_copy_in_a_pid_namespace_of_its_own_hides_no_write(cluster):
    writer, copier = Puppet(cluster, 1), Puppet(cluster, 0, SHM_RDONLY)
    copier.ask("go-on-in-namespace", 0)
    copier.ask("raw-make-copy", 700)
    writer.ask("store", 700, 7)
    with contextlib.suppress(BrokenPipeError):
        assert copier.ask("load", 700) in (7, None)
    eventually(lambda: "going stale" in copier.errors())


def test_a_copy_of_a_process_whose_first_thread_has_ended_hides_no_write(cluster):
    writer, copier = Puppet(cluster, 1), Puppet(cluster, 0, SHM_RDONLY)
    status = Path(f"/proc/{host_pid(copier.process, BIN / 'memory_puppet')}/status")
    copier.tell("end-first-thread", 0)
    eventually(lambda: "zombie" in status.read_text())
    assert copier.ask("raw-make-copy", 700) == 0
    writer.ask("store", 700, 7)
    with contextlib.suppress(BrokenPipeError):
        assert copier.ask("load", 700) is None


def entry_of(puppet, address):
    with open(f"/proc/{host_pid(puppet.process, BIN / 'memory_puppet')}/pagemap", "rb", buffering=0) as pagemap:
        return int.from_bytes(os.pread(pagemap.fileno(), 8, address // 4096 * 8), "little")


def can_be_copied(puppet, address):
    """A driver's pin copies a page that is mapped, with no fault. A forced store always faults, so it cannot show this."""
    return entry_of(puppet, address) >> 63 == 1


def can_be_changed(puppet, page):
    return entry_of(puppet, puppet.ask("address", page)) & (1 << 63 | 1 << 57) == 1 << 63  # mapped, and not protected


@pytest.mark.parametrize("own", [False, pytest.param(True, marks=pytest.mark.xfail(raises=AssertionError, reason="known issue: pinned-read-only-stale"))])
def test_no_copy_can_be_made_of_a_page_that_a_writer_with_both_attachments_can_change(cluster, own):
    writer, other = Puppet(cluster, 0), Puppet(cluster, 0, SHM_RDONLY)
    view = writer.ask("attach-read-only", 700, writer.id)
    reader, address = (writer, view) if own else (other, other.ask("address", 700))
    for puppet, *step in (writer, "store", 700, 1), (other, "load", 700), (writer, "store", 700, 1), (writer, "load-at", 0, view):
        assert puppet.ask(*step) == 1
        assert not (can_be_copied(reader, address) and can_be_changed(writer, 700))


BOTH = r"""#define _GNU_SOURCE
#include <fcntl.h>
#include <sys/shm.h>
#include <unistd.h>
int main(int count, char** words) {
  const int id = shmget(0, 1, 0600), other = shmget(0, 1, 0600);
  void* last = 0;
  for (char* step = words[1]; *step; write(1, step++, 1)) {
    if (*step == 'w' || *step == 'r' || *step == 'o') last = shmat(*step == 'o' ? other : id, 0, *step == 'r' ? SHM_RDONLY : 0);
    if (*step == '-') shmdt(last);
    if (*step == 'd' && open(words[2], O_PATH) < 0) return 1;
    if (*step == 'n' && open("/dev/userfaultfd", O_RDWR) < 0) return 1;
    if (*step == 'n' && (open("/dev/null", O_RDWR) < 0 || open("/dev/ptmx", O_RDWR) < 0)) return 1;
  }
}"""


@pytest.mark.parametrize("linking", ["-pie", "-static"])
def test_a_process_with_both_attachments_and_a_device_is_refused_before_it_can_pin(cluster, tmp_path, linking):
    """Each letter is a step: a writable attachment, a read-only one, one of another segment, a detach, a device, and harmless ones."""
    run_checked(["gcc", "-w", linking, "-x", "c", "-", "-o", tmp_path / "both"], input=BOTH)
    run_checked(["mknod", tmp_path / "gpu", "c", 195, 0])  # O_PATH needs no driver
    for steps in "wrd", "drw", "wdr":
        done = cluster.run(0, [tmp_path / "both", steps, tmp_path / "gpu"], check=False)
        assert (done.returncode, done.stdout) == (125, steps[:-1]) and "cannot have a device open" in done.stderr
    for steps in "nwrn", "dro", "wr-d", "dww":
        assert cluster.run(0, [tmp_path / "both", steps, tmp_path / "gpu"]).stdout == steps


def test_spinning_readers_and_writers_take_turns(cluster):
    """Each side writes one segment and reads the other."""
    script = """@ids = map shmget(0, 4096, 0600), 0, 1; $side = fork ? 0 : 1; alarm 60;
        ($out, $in) = (shmat($ids[$side], undef, 0), shmat($ids[1 - $side], undef, 010000));
        for (grep $_ % 2 == $side, 0..199) { memread($in, $seen, 0, 1) until $seen eq chr; memwrite($out, chr $_ + 1, 0, 1) } wait"""
    cluster.run(0, ["perl", "-MIPC::SysV=shmat,memread,memwrite", "-e", script])


@pytest.mark.parametrize("size", [512, 1024, 3000])
def test_one_instruction_copies_from_a_read_only_attachment_to_a_writable_one(cluster, size):
    script = f'''
import ctypes, mmap
libc, word = ctypes.CDLL(None), ctypes.c_long
libc.shmat.restype = word
id = libc.shmget(0, 4096, 0o600)
writable, read_only = libc.shmat(id, None, 0), libc.shmat(id, None, {SHM_RDONLY})
code = mmap.mmap(-1, 4096, prot=7, flags=mmap.MAP_PRIVATE)
code.write(bytes.fromhex("4889d1 f3a4 c3"))  # mov rcx, rdx; rep movsb; ret
copy = ctypes.CFUNCTYPE(None, word, word, word)(ctypes.addressof(ctypes.c_char.from_buffer(code)))
ctypes.memset(writable + 1024, 7, {size})
copy(writable, read_only + 1024, {size})
assert ctypes.string_at(read_only, {size}) == bytes([7]) * {size}
'''
    cluster.run(0, [sys.executable, "-c", script], timeout=60)


def test_such_an_instruction_ends_beside_a_reader_that_spins_on_its_page(cluster):
    script = f'''
import ctypes, mmap, os
libc, word = ctypes.CDLL(None), ctypes.c_long
libc.shmat.restype = word
id = libc.shmget(0, 4096, 0o600)
read_only = libc.shmat(id, None, {SHM_RDONLY})
if os.fork() == 0:
    while ctypes.string_at(read_only, 1) != bytes([100]): pass
    os._exit(0)
writable = libc.shmat(id, None, 0)
code = mmap.mmap(-1, 4096, prot=7, flags=mmap.MAP_PRIVATE)
code.write(bytes.fromhex("a4 c3"))  # movsb; ret
copy = ctypes.CFUNCTYPE(None, word, word)(ctypes.addressof(ctypes.c_char.from_buffer(code)))
for value in range(101):
    ctypes.memset(writable + 1024, value, 1)
    copy(writable, read_only + 1024)
os.wait()
'''
    cluster.run(0, [sys.executable, "-c", script], timeout=60)


def test_an_ordinary_user_who_may_write_the_segment_gets_no_private_copy(cluster):
    writers = [Puppet(cluster, node) for node in (0, 1)]
    assert writers[0].ask("churn", 700, 0) == 0
    reader = Puppet(cluster, 0, SHM_RDONLY, launcher=AS_NOBODY)
    for value in range(1, 21):
        assert reader.ask("raw-make-copy", 700) == 0
        writers[value // 2 % 2].ask("store", 700, value)
        assert reader.ask("load", 700) == value
    assert reader.errors() == ""


def test_a_reader_who_could_drop_its_rights_can_never_write(cluster):
    writer = Puppet(cluster, 0)
    reader = Puppet(cluster, 0, SHM_RDONLY, launcher=[*AS_NOBODY, "--inh-caps=+setuid", "--ambient-caps=+setuid"])
    assert reader.ask("raw-make-writable", 700) == 0
    reader.ask("store", 700, 6)
    assert writer.ask("load", 700) == 0


def test_looking_at_many_readers_does_not_stall_the_agent():
    with LocalCluster(3) as cluster:
        cluster.run(0, [BIN / "memory_audience", 600, 300])


def test_recalls_of_its_neighbours_do_not_starve_the_save_of_a_page_with_many_readers(tmp_path):
    def perl(flags, script):
        attach = f"$| = 1; $at = shmat(shmget(1, 1 << 20, 01600), undef, {flags});"
        return ["perl", "-MIPC::SysV=shmat,memwrite", "-e", attach + script]

    def store(page):
        return f"memwrite($at, pack('l', ++$i), {page} * 4096, 4)"

    readers = perl(SHM_RDONLY, "fork or last for 1..600; print qq(\\n); sleep")
    rivals = perl(0, f"for $page (map 4 + 3 * $_, 1..40) {{ next if fork; {store('$page')}; print qq(\\n); while (1) {{ {store('$page')}; select $_, $_, $_, rand 0.1 }} }} sleep")
    (tmp_path / "config.toml").write_text("pages.pin = false\n")
    with LocalCluster(3, ["--config", tmp_path / "config.toml"]) as cluster:
        for node, program, count in (0, readers, 601), (0, rivals, 40), (1, rivals, 40):
            assert cluster.start(node, program, stdout=subprocess.PIPE).stdout.read(count) == "\n" * count
        cluster.run(0, perl(0, f"$set = semget(0, 1, 0600); for (1..3) {{ {store(1)}; semop($set, pack 's3', 0, 1, 0) or die }}"))
