"""Locks that two machines each have for themselves. Each node has its own /dev/shm, as each machine has its own /tmp."""

import subprocess

import pytest
from localcluster import BIN, LocalCluster, await_rest, run_checked

DYNAMIC, STATIC = (BIN.parent / "tests/clients" / name for name in ["locker", "locker-static"])
REFUSAL = "refused: this program shares System V objects with another machine"
DOUBT = "If that is a lock, it cannot guard"
LOCKS = ["excl", "fopen", "link", "mkdir", "flock", "lockf"]
both_ways = pytest.mark.parametrize("program", [DYNAMIC, STATIC], ids=["dynamic", "static"])


def use(cluster, node, program, way, key, uses=3, path=None, variables=()):
    done = cluster.run(node, ["env", *variables, program, way, path or f"/dev/shm/{key}", key, uses], check=False, input="")
    return done.returncode, done.stderr


def stay(cluster, node, program, way, key, uses=3, path=None):
    """Its process lives on."""
    command = [program, way, path or f"/dev/shm/{key}", key, uses]
    user = cluster.start(node, command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert user.stdout.readline() == "done\n"


def is_refused(outcome):
    return outcome[0] == 125 and REFUSAL in outcome[1]


@both_ways
@pytest.mark.parametrize("way", [*LOCKS, "mq"])
def test_a_split_lock_ends_its_users_on_both_machines(cluster, key, program, way):
    assert use(cluster, 0, program, way, key) == (0, "")
    stay(cluster, 0, program, way, key)
    assert is_refused(use(cluster, 1, program, way, key)) and is_refused(use(cluster, 0, program, way, key))
    # That would fail if the refusal had left the lock behind.
    assert use(cluster, 1, program, way, key, variables=["KEYSPAN_LOCKS=local"]) == (0, "")


def test_so_does_a_fortran_programs(cluster, key, tmp_path):
    source = f"""use iso_c_binding
        interface
          integer(c_int) function shmget(key, bytes, flags) bind(c)
            import
            integer(c_long), value :: key, bytes, flags
          end function
          integer(c_long) function shmat(id, place, flags) bind(c)
            import
            integer(c_long), value :: id, place, flags
          end function
        end interface
        if (shmat(int(shmget({key}_8, 1_8, {0o1600}_8), 8), 0_8, 0_8) == -1) error stop
        do i = 1, 2
          open (10, file='/dev/shm/{key}', status='new')
          close (10, status='delete')
        end do
        print '(a)', 'done'
        flush (6)
        read (*, *, iostat=i)
        end"""
    run_checked(["gfortran", "-ffree-form", "-x", "f95", "-", "-o", tmp_path / "locker"], input=source)
    stay(cluster, 0, tmp_path / "locker", "", key)
    assert is_refused(use(cluster, 1, tmp_path / "locker", "", key))


@both_ways
@pytest.mark.parametrize("way, uses", [("excl", 1), ("mkdir", 1), ("scratch", 3)])
def test_what_may_be_no_lock_gets_only_a_message(cluster, key, program, way, uses):
    stay(cluster, 0, program, way, key, uses)
    status, errors = use(cluster, 1, program, way, key, uses)
    assert status == 0 and errors.count(DOUBT) == 1


@both_ways
@pytest.mark.parametrize("way", ["data", "folder", "log", "truncate"])
def test_a_file_or_folder_with_contents_is_no_lock(cluster, key, program, way):
    for status, errors in [use(cluster, node, program, way, key) for node in (0, 1, 0)]:
        assert status == 0 and DOUBT not in errors


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: file-lock-splits")
def test_a_lock_folder_with_a_file_for_its_holders_pid_is_not_silent(cluster, key):
    """Its calls are those of a scratch folder."""
    stay(cluster, 0, DYNAMIC, "folder", key)
    assert use(cluster, 1, DYNAMIC, "folder", key) != (0, "")


@pytest.mark.parametrize("way", ["excl", "mkdir", "flock"])
def test_nothing_is_refused_without_one_path_two_files_and_one_segment(cluster, key, tmp_path, way):
    for node in (0, 1, 0):
        own_path = use(cluster, node, DYNAMIC, way, key, path=f"/dev/shm/{key}-{node}")
        one_file = use(cluster, node, DYNAMIC, way, key, path=tmp_path / "lock")
        own_segment = use(cluster, node, DYNAMIC, way, key ^ (node + 1), path=f"/dev/shm/{key}")
        assert own_path[0] == one_file[0] == own_segment[0] == 0


def test_a_job_that_may_only_have_moved_is_refused_if_it_comes_back(cluster, key):
    assert use(cluster, 0, DYNAMIC, "excl", key) == (0, "")
    status, errors = use(cluster, 1, DYNAMIC, "excl", key)
    assert status == 0 and DOUBT in errors
    assert is_refused(use(cluster, 0, DYNAMIC, "excl", key))


def test_a_machine_that_has_left_is_no_evidence(key):
    with LocalCluster(nodes=4) as cluster:
        assert use(cluster, 3, DYNAMIC, "excl", key) == (0, "")
        cluster.keyspan("drain", "--node", 3)
        await_rest(cluster, 3)
        assert use(cluster, 1, DYNAMIC, "excl", key) == (0, "")
        stay(cluster, 1, DYNAMIC, "excl", key)
        assert is_refused(use(cluster, 0, DYNAMIC, "excl", key))


def test_a_named_semaphore_beside_a_queue_is_the_clusters(cluster, key, tmp_path):
    source = f"""#include <fcntl.h>
        #include <semaphore.h>
        #include <sys/mman.h>
        #include <sys/msg.h>
        int main() {{ mmap(0, 1, 0, 0, -1, 0); msgget({key}, 01600); return !sem_open("/{key}", O_CREAT | O_EXCL, 0600, 1); }}"""
    run_checked(["gcc", "-x", "c", "-", "-o", tmp_path / "maker"], input=source)
    assert [use(cluster, node, tmp_path / "maker", "", key) for node in (0, 1)] == [(0, ""), (1, "")]


@pytest.mark.parametrize("order", [1, -1], ids=["queue first", "semaphore first"])
def test_one_that_was_taken_for_its_machines_own_is_refused_beside_a_shared_queue(cluster, key, tmp_path, order):
    source = f"""#include <fcntl.h>
        #include <semaphore.h>
        #include <sys/mman.h>
        int make() {{ mmap(0, 1, 0, 0, -1, 0); return !sem_open("/{key}", O_CREAT, 0600, 1); }}"""
    run_checked(["gcc", "-shared", "-fPIC", "-x", "c", "-", "-o", tmp_path / "maker.so"], input=source)

    def run(node, queue):
        steps = [f"ctypes.CDLL(None).msgget({queue}, 0o1600)", f"assert ctypes.CDLL('{tmp_path}/maker.so').make() == 0"]
        done = cluster.run(node, ["/usr/bin/python3", "-c", ";".join(["import ctypes", *steps[::order]])], check=False)
        return done.returncode, done.stderr

    assert run(0, key) == run(1, key ^ 1) == (0, "")
    assert DOUBT in run(1, key)[1] and is_refused(run(0, key))


def test_a_static_programs_semaphore_beside_a_shared_queue_gets_a_message(cluster, key):
    assert use(cluster, 0, STATIC, "sem", key, uses=1) == (0, "")
    assert DOUBT in use(cluster, 1, STATIC, "sem", key, uses=1)[1]
