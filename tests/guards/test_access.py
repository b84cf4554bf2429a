"""An ordinary user who bypasses the shim gets no more than the modes allow."""

import errno
import select

import pytest
from localcluster import eventually


def segment_with_a_word(site, mode, node=0):
    owner = site.user(61004, node)
    segment = owner(f"c('shmget', 0, 4 * PAGE, {mode})")
    address = owner(f"c('shmat', {segment}, 0, 0)")
    owner(f"store({address}, 5)")
    return owner, segment, address


def test_the_pager_follows_the_mode(site):
    closed, readable = (segment_with_a_word(site, mode)[1] for mode in (0o600, 0o644))
    assert site.rogue(f"descriptor_of({closed}, 0)") == -errno.EACCES
    assert site.rogue(f"descriptor_of({closed}, SHM_RDONLY)") == -errno.EACCES
    assert site.rogue(f"descriptor_of({readable}, 0)") == -errno.EACCES
    assert site.rogue(f"descriptor_of({readable}, SHM_RDONLY)") >= 0


def test_a_read_only_descriptor_cannot_be_turned_to_writing(site):
    owner, segment, address = segment_with_a_word(site, 0o644)
    file = site.rogue(f"descriptor_of({segment}, SHM_RDONLY)")
    site.rogue("c('prctl', 4, 1)")  # dumpable, so that /proc/self/fd is the user's own
    for attempt in (
        f"os.write({file}, b'x')",
        f"os.open('/proc/self/fd/{file}', os.O_RDWR)",
        f"os.fchmod({file}, 0o666)",
        f"os.ftruncate({file}, 0)",
        f"mmap.mmap({file}, PAGE)",
        f"mmap.mmap({file}, PAGE, prot=mmap.PROT_READ).madvise(mmap.MADV_REMOVE)",
        f"fcntl.fcntl({file}, fcntl.F_SETLEASE, fcntl.F_RDLCK)",
    ):
        assert site.rogue(f"error_of(lambda: {attempt})") is not None, attempt
    shared = site.rogue(f"kernel('mmap', 0, PAGE, mmap.PROT_READ, mmap.MAP_SHARED, {file}, 0)")
    assert site.rogue(f"kernel('mprotect', {shared}, PAGE, READ_WRITE)") == -errno.EACCES
    assert owner(f"load({address})") == 5


@pytest.mark.parametrize("writer_node", [0, 1])
def test_a_reader_who_lies_about_a_mapping_spoils_no_page(site, writer_node):
    owner, segment, address = segment_with_a_word(site, 0o644, writer_node)
    assert site.rogue(f"attach_a_decoy({segment})") == -errno.EFAULT
    assert site.bystander(f"load(c('shmat', {segment}, 0, SHM_RDONLY))") == 5
    assert owner(f"load({address})") == 5


def test_a_user_namespace_gives_no_rights(site):
    segment = segment_with_a_word(site, 0o600)[1]
    if site.rogue("kernel('unshare', 0x10000000)") != 0:
        pytest.skip("ordinary users cannot make user namespaces here")
    assert site.rogue(f"descriptor_of({segment}, 0)") == -errno.EACCES
    assert site.rogue(f"c('shmctl', {segment}, IPC_RMID, 0)") == -errno.EPERM


def test_a_slot_for_another_users_thread_is_refused(site):
    assert site.rogue(f"hello({site.bystander('os.getpid()')})") == errno.EPERM
    site.assert_unharmed()


def test_a_forged_thread_id_gets_no_other_users_thread_stopped(site):
    victim = site.bystander("wait_in_a_fault()")
    segment = site.rogue("c('shmget', 0, PAGE, 0o600)")
    for node in (1, 2):  # so that the page is pinned, and faults on it stop their thread
        site.user(61002, node).begin(f"hammer(c('shmat', {segment}, 0, 0), 600)")
    site.bystander("kernel('prctl', 4, 1)")  # PR_SET_DUMPABLE, so that it may read its own /proc files
    eventually(lambda: site.bystander(f"open('/proc/{victim}/syscall').read()").startswith("-1 "))
    before = site.bystander(f"switches({victim})")
    status = site.rogue(f"hammer_as({victim}, c('shmat', {segment}, 0, 0), 4)")
    if status == 77:
        pytest.skip("ordinary users cannot make user namespaces here")
    assert site.bystander(f"switches({victim})") == before
    assert status == 0
    site.assert_unharmed()


def test_a_user_cannot_put_another_users_pid_in_shm_lpid(site):
    victim = site.bystander("os.getpid()")
    segment = site.rogue("c('shmget', 0, PAGE, 0o600)")
    watcher, named = site.user(61002), set()
    site.rogue.begin(f"detach_as({victim}, c('shmat', {segment}, 0, 0))")
    while not select.select([site.rogue.process.stdout], [], [], 0.05)[0]:
        named.add(watcher(f"last_pid({segment})"))
    if site.rogue.process.stdout.readline() == "77\n":
        pytest.skip("ordinary users cannot make user namespaces here")
    assert victim not in named


def test_what_is_roots_stays_closed(site):
    for attempt in (
        "connect('admin.sock', socket.SOCK_STREAM)",
        "connect('entry.sock')",
        "os.unlink('/run/keyspan/programs.sock')",
        "os.open('/run/keyspan/libkeyspan.so', os.O_WRONLY)",
        "os.listdir('/proc/1/fd')",  # the node's init shares the agent's descriptors
        "os.kill(1, 0)",
        f"open('{site.directory}/cluster.key')",
    ):
        assert site.rogue(f"error_of(lambda: {attempt})") in ("EACCES", "EPERM", "EROFS"), attempt
