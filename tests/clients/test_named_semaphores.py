"""sem_open across nodes, and locks in /dev/shm, which each node has for itself."""

import os
import select
import shutil
import subprocess
import time
from pathlib import Path

import pytest
from localcluster import BIN, LocalCluster, eventually, run_checked
from weather import Weather

HERE = Path(__file__).parent
USER = BIN.parent / "tests/clients/posix-user"
STATIC = USER.with_name("posix-user-static")
PER_MACHINE = USER.with_name("posix-user-per-machine")  # has mmap, and no shmat
NO_MEMORY = USER.with_name("posix-user-no-memory")  # has neither
PIPES = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
REFUSAL = "refused: this program has a segment from another node"


@pytest.fixture
def name(key):
    yield f"/test-{key}"
    Path(f"/dev/shm/sem.test-{key}").unlink(missing_ok=True)  # from a run on the bare kernel


def answers(cluster, node, *actions, program=USER):
    done = cluster.run(node, [program, *actions])
    assert done.stderr == ""
    return done.stdout.split()


def paused(cluster, node, before, after, program=USER):
    """Starts a program, and returns once it has done the actions `before`."""
    process = cluster.start(node, [program, *before, "pause", *after], **PIPES)
    assert [process.stdout.readline() for _ in before] == ["0\n"] * len(before)
    return process


def resume(*processes):
    for process in processes:
        process.stdin.write("\n")
        process.stdin.flush()
    results = [process.communicate(timeout=120) for process in processes]
    assert [(process.returncode, errors) for process, (_, errors) in zip(processes, results)] == [(0, "")] * len(results)
    return [output.split()[1:] for output, _ in results]


def segments(cluster):
    """Asks the agent, since ipcs leaves named semaphores out."""
    return {each["id"] for each in cluster.ask_agent(0, "objects")["objects"] if each["kind"] == "segment"}


def test_each_node_has_its_own_dev_shm():
    with LocalCluster(nodes=2) as cluster:
        cluster.run(0, ["setpriv", "--reuid=1234", "touch", "/dev/shm/mine"])
        assert [cluster.run(node, ["ls", "/dev/shm"]).stdout for node in range(2)] == ["mine\n", ""]
        assert not Path("/dev/shm/mine").exists()
    assert str(cluster.directory) not in Path("/proc/self/mountinfo").read_text()


def test_a_counter_in_a_segment_is_exact(cluster, key, name):
    before = [f"open:{name}:c:0600:1", f"attach:{key}"]
    resume(*[paused(cluster, node, before, ["fork", "count:1000"]) for node in (0, 1, 2, 0)])
    assert answers(cluster, 1, f"attach:{key}", "total") == ["0", "8000"]


def test_one_of_racing_creators_wins_and_its_value_stands(cluster, name):
    racers = [paused(cluster, i % 3, ["umask:0"], [f"open:{name}:cx:0600:{i}", f"open:{name}:-", "value"]) for i in range(9)]
    results = resume(*racers)
    assert sorted(result[0] for result in results) == ["0"] + ["EEXIST"] * 8
    winner = [result[0] for result in results].index("0")
    assert {tuple(result[1:]) for result in results} == {("0", str(winner))}


def test_a_post_wakes_another_node_after_the_name_is_gone(cluster, name):
    before = segments(cluster)
    waiter = paused(cluster, 0, [f"open:{name}:cx:0600:0"], ["wait", "value"], NO_MEMORY)
    poster = paused(cluster, 1, [f"open:{name}:-"], ["post"], NO_MEMORY)
    assert len(segments(cluster) - before) == 1
    again = [f"unlink:{name}", f"open:{name}:-", f"open:{name}:cx:0600:7", "value", f"unlink:{name}"]
    assert answers(cluster, 2, *again) == ["0", "ENOENT", "0", "7", "0"]
    assert resume(waiter, poster) == [["0", "0"], ["0"]]
    eventually(lambda: segments(cluster) <= before, what="the semaphores' segments to go")


CASES = {
    "flags": [["open:@:-", "unlink:@", "open:@:x:0:0", "open:@:c:0600:2"], ["open:@:cx:0600:0", "open:@:c:0600:9", "value"]],
    "addresses": [["open:@:c:0600:1", "same:@", "close", "try", "try", "close", "close"], ["open:@:-", "value"]],
    "large values": [
        ["open:@:c:0600:2147483648", "open:@:c:0600:2147483647", "post"],
        ["open:@:c:0600:2147483648", "value", "open:@:cx:0600:2147483648"],
    ],
    "names": [["open:/:c:0600:0", "open:/a/b:c:0600:0", f"open:/{'n' * 300}:c:0600:0", "open:/@:c:0600:3"], ["open:@:-", "value"]],
    "umask": [["umask:022", "open:@:c:0666:0"], ["user:1234", "open:@:-", "open:@:c:0666:0", "open:@:cx:0666:0", "unlink:@"]],
    "others": [["umask:0", "open:@:c:0666:1"], ["user:1234", "open:@:-", "try", "unlink:@"]],
    "no rights": [["user:1234", "open:@:c:0:1", "try"], ["user:1234", "open:@:-", "unlink:@"]],
}


@pytest.mark.parametrize("case", CASES)
def test_the_answers_are_those_of_one_machine(cluster, name, case):
    for node, actions in enumerate(CASES[case]):
        actions = [action.replace("@", name) for action in actions]
        assert answers(cluster, node, *actions) == run_checked([USER, *actions]).stdout.split()


def test_another_segment_with_the_same_key_is_left_alone(cluster, name):
    key = answers(cluster, 0, f"open:{name}:c:0600:0", "key", f"unlink:{name}")[1]
    answers(cluster, 0, f"attach:{key}")
    done = cluster.run(1, [USER, f"open:{name}:-", f"open:{name}:c:0600:1", f"unlink:{name}", f"attach:{key}", "total"])
    assert done.stdout.split() == ["ENOENT", "ENOSPC", "ENOENT", "0", "0"] and "another segment" in done.stderr


@pytest.mark.parametrize("method", ["fork", "spawn", "forkserver"])
def test_python_multiprocessing(cluster, method):
    before = segments(cluster)
    done = cluster.run(0, ["/usr/bin/python3", HERE / "pool.py", method])
    assert (done.stdout, done.stderr) == ("600 5050\n", "")
    eventually(lambda: segments(cluster) <= before, what="the semaphores' segments to go")


def test_a_python_lock_guards_a_segment_across_nodes(cluster, key, name):
    answers(cluster, 0, f"attach:{key}")
    adders = [cluster.start(node, ["/usr/bin/python3", HERE / "pool.py", "share", name, key]) for node in range(3)]
    assert [adder.wait(120) for adder in adders] == [0, 0, 0]
    assert answers(cluster, 1, f"attach:{key}", "total") == ["0", "600"]


def test_a_program_with_only_posix_memory_has_a_semaphore_on_each_node(cluster, name):
    actions = [f"open:{name}:cx:0600:1", f"memory:{name}", "mutex", "try"]
    assert [answers(cluster, node, *actions, program=PER_MACHINE) for node in range(2)] == [["0"] * 4] * 2
    assert answers(cluster, 0, f"open:{name}:c:0600:5", "post", "value") == ["0", "0", "1"]
    assert answers(cluster, 0, f"open:{name}:-", "value", program=STATIC) == ["0", "1"]
    assert answers(cluster, 1, f"open:{name}:-", "value", f"unlink:{name}", f"open:{name}:-") == ["0", "0", "0", "ENOENT"]


@pytest.mark.parametrize("program, scope, second", [(USER, "local", "0"), (PER_MACHINE, "cluster", "EEXIST")])
def test_the_scope_can_be_declared(cluster, name, program, scope, second):
    command = [f"KEYSPAN_LOCKS={scope}", program, f"open:{name}:cx:0600:1"]
    assert [answers(cluster, node, *command, program="env") for node in range(2)] == [["0"], [second]]


# Each rank appends through the shared file pointer, which Open MPI guards with sem_open.
MPI_LOG = """
#include <mpi.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_File file;
  MPI_File_open(MPI_COMM_WORLD, argv[1], MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
  for (int i = 0; i < 100; ++i) MPI_File_write_shared(file, "x", 1, MPI_CHAR, MPI_STATUS_IGNORE);
  MPI_File_close(&file);
  return MPI_Finalize();
}
"""


def test_open_mpi_keeps_to_each_node(cluster, tmp_path):
    run_checked(["mpicc", "-x", "c", "-", "-o", tmp_path / "mpi-log"], input=MPI_LOG)
    options = ["--allow-run-as-root", "--oversubscribe", "-n", 2, "--mca", "btl", "self,vader", "--mca", "sharedfp", "sm"]
    jobs = []
    for node in range(2):
        folder = tmp_path / str(node)
        folder.mkdir()
        command = ["env", f"TMPDIR={folder}", "mpirun", *options, tmp_path / "mpi-log", folder / "log"]
        jobs.append(cluster.start(node, command, **PIPES))
    for node, job in enumerate(jobs):
        errors = job.communicate(timeout=120)[1]
        assert job.returncode == 0 and "keyspan:" not in errors, errors
        assert (tmp_path / str(node) / "log").read_text() == "x" * 200


def test_open_mpis_names_are_each_nodes_even_beside_a_segment(cluster, key):
    actions = [f"attach:{key}", f"open:OMPIO_{key}:cx:0644:1"]
    assert [answers(cluster, node, *actions) for node in range(2)] == [["0", "0"]] * 2


def test_a_static_program_cannot_make_a_second_semaphore(cluster, name):
    answers(cluster, 0, f"open:{name}:c:0600:1")
    assert answers(cluster, 0, f"open:{name}:c:0600:1", program=STATIC) == ["ELOOP"]
    answers(cluster, 0, f"unlink:{name}")
    assert answers(cluster, 0, f"open:{name}:c:0600:1", program=STATIC) == ["0"]


LOCAL_LOCKS = {
    "static semaphore": (STATIC, ["open:@:c:0600:1"]),
    "static mutex": (STATIC, ["memory:@", "mutex"]),
    "mutex": (USER, ["memory:@", "mutex"]),
}


@pytest.mark.parametrize("segment_first", [False, True])
@pytest.mark.parametrize("case", LOCAL_LOCKS)
def test_a_local_lock_is_refused_with_a_segment_of_another_node(cluster, key, name, case, segment_first):
    program, actions = LOCAL_LOCKS[case]
    actions = [action.replace("@", name) for action in actions]
    actions.insert(0 if segment_first else len(actions), f"attach:{key}")
    at_home = cluster.run(0, [program, *actions])
    assert at_home.stdout.split() == ["0"] * len(actions)
    assert ("cannot keep other nodes out" in at_home.stderr) == (case == "static semaphore")
    done = cluster.run(1, [program, *actions], check=False)
    assert done.returncode == 125 and REFUSAL in done.stderr
    assert answers(cluster, 1, "KEYSPAN_LOCKS=local", program, *actions, program="env") == ["0"] * len(actions)


def test_a_machines_own_semaphore_is_refused_too(cluster, key, name):
    answers(cluster, 0, f"attach:{key}")
    answers(cluster, 1, f"open:{name}:c:0600:1", program=STATIC)
    done = cluster.run(1, [USER, f"open:{name}:-", f"attach:{key}"], check=False)
    assert done.returncode == 125 and REFUSAL in done.stderr


def test_posix_memory_that_may_hold_a_lock_earns_a_message(cluster, key, name):
    answers(cluster, 0, f"attach:{key}")
    done = cluster.run(1, [USER, f"memory:{name}", f"attach:{key}", f"attach:{key}"])
    assert done.stderr.count("A lock in that memory cannot guard the segment") == 1


@pytest.mark.parametrize("free", [1, 2])
def test_a_shortage_of_descriptors_makes_no_second_semaphore(cluster, name, free):
    answers(cluster, 0, f"open:{name}:c:0600:1", "try")
    for program in (USER, PER_MACHINE):
        actions = [f"free:{free}", f"open:{name}:c:0600:1", f"open:{name}:cx:0600:1", f"open:{name}:-", f"unlink:{name}"]
        done = cluster.run(1, [program, *actions])
        assert done.stdout.split() == ["0"] + ["ENOMEM"] * 4 and "three free descriptors" in done.stderr


def test_one_of_racing_unlinks_succeeds(cluster, name):
    names = [f"{name}-{i}" for i in range(100)]
    opens = [f"open:{each}:c:0600:0" for each in names]
    racers = [paused(cluster, i % 3, opens, [f"unlink:{each}" for each in names]) for i in range(6)]
    assert [sorted(results) for results in zip(*resume(*racers))] == [["0"] + ["ENOENT"] * 5] * len(names)


def test_no_more_unlinks_succeed_than_creations(cluster, name):
    creator = paused(cluster, 0, ["umask:0"], [f"open:{name}:cx:0600:0"] * 40)
    removers = [paused(cluster, node, ["umask:0"], [f"unlink:{name}"] * 1000) for node in (1, 2)]
    created, *removed = (results.count("0") for results in resume(creator, *removers))
    assert sum(removed) + answers(cluster, 1, f"unlink:{name}").count("0") == created


# Until its input ends, it opens, unlinks and closes a semaphore. Prints how many unlinks succeeded.
SPENDER = """#include <poll.h>
#include <semaphore.h>
#include <stdio.h>
#include <sys/shm.h>
int main(int argc, char** argv) {
  int unlinked = 0;
  if (argc > 2) shmat(0, 0, 0);
  dprintf(1, "\\n");
  while (poll(&(struct pollfd){0, POLLIN}, 1, 0) == 0) {
    sem_t* semaphore = sem_open(argv[1], 0);
    if (semaphore != SEM_FAILED) unlinked += sem_unlink(argv[1]) == 0, sem_close(semaphore);
  }
  printf("%d", unlinked);
}"""


def test_a_slow_creator_whose_semaphore_was_spent_does_not_create_it_again(name, tmp_path):
    run_checked(["gcc", "-x", "c", "-", "-o", tmp_path / "spender"], input=SPENDER)
    with LocalCluster(8) as cluster:
        spender = cluster.start(1, [tmp_path / "spender", name], **PIPES)
        spender.stdout.readline()
        slow = paused(cluster, 7, ["umask:0"], [f"open:{name}:cx:0600:1"] * 8)
        with Weather(cluster, "--delay-ms", 50, source=cluster.ask_agent(0, "status")["nodes"][7]["address"].partition(":")[0]):
            results, errors = slow.communicate("\n", timeout=120)
        unlinked = int(spender.communicate(timeout=120)[0]) + answers(cluster, 1, f"unlink:{name}").count("0")
        assert unlinked == results.split()[1:].count("0") + results.count("EIO")
        assert errors.count("its value is lost") == results.count("EIO")


def test_the_winner_of_a_race_to_create_owns_the_semaphore(name):
    """The mode stands for the owner, since both come with the name."""
    with LocalCluster(8) as cluster:
        slow, quick = (paused(cluster, node, ["umask:0"], [f"open:{name}:cx:{mode}:1"]) for node, mode in [(7, "0666"), (1, "0600")])
        with Weather(cluster, "--delay-ms", 100, source=cluster.ask_agent(0, "status")["nodes"][7]["address"].partition(":")[0]):
            print(file=slow.stdin, flush=True)
            (id,) = eventually(lambda: segments(cluster), pause=0)
            results = {"600": resume(quick)[0], "666": slow.communicate(timeout=120)[0].split()[1:]}
        show = f"shmctl({id}, 2, $status) and printf '%o', unpack('x20 S', $status) & 0777"  # IPC_STAT
        assert results.pop(cluster.run(0, ["perl", "-e", show]).stdout) == ["0"]
        assert list(results.values()) == [["EEXIST"]]


def test_a_semaphore_whose_page_a_snapshot_caught_empty_has_its_makers_value(name, tmp_path):
    with LocalCluster(1) as cluster:
        answers(cluster, 0, f"open:{name}:cx:0600:1")
        (id,) = segments(cluster)
        cluster.run(0, ["perl", "-e", f"shmwrite({id}, '', 0, 40) or die"])  # as before its maker filled it
        cluster.keyspan("space", "snapshot", "default", tmp_path)
        cluster.run(0, ["ipcrm", "-m", id])
        cluster.keyspan("space", "restore", tmp_path)
        assert answers(cluster, 0, f"open:{name}:-", "try", "try") == ["0", "0", "EAGAIN"]


def test_removing_all_segments_leaves_a_semaphore_alone(cluster, name):
    answers(cluster, 0, f"open:{name}:c:0600:1", "try")
    cluster.run(2, ["ipcrm", "-a"])
    assert "0x" not in cluster.run(2, ["ipcs", "-m"]).stdout
    assert answers(cluster, 1, f"open:{name}:c:0600:1", "try") == ["0", "EAGAIN"]


@pytest.mark.parametrize("way", ["system", "popen"])
def test_a_command_run_without_an_environment_has_the_clusters_semaphore(cluster, name, way):
    answers(cluster, 0, f"open:{name}:c:0600:1", "try")
    assert answers(cluster, 1, f"{way}:{USER} open:{name}:c:0600:1 try") == ["0", "EAGAIN", "0"]


@pytest.fixture
def unloaded(cluster):
    """A program for which the loader drops LD_PRELOAD."""
    copy = shutil.copy(USER, cluster.directory.parent / "set-group-id")
    os.chown(copy, -1, 1234)
    os.chmod(copy, 0o2755)
    return copy


@pytest.fixture(scope="module")
def musl(tmp_path_factory):
    program = tmp_path_factory.mktemp("musl") / "posix-user"
    names = "".join(f'e == {error} ? "{error}" : ' for error in ["ENOENT", "EAGAIN", "ELOOP", "EIO"]) + "strerror(e)"
    run_checked(["musl-gcc", "-D_GNU_SOURCE", f"-Dstrerrorname_np(e)={names}", HERE / "posix_user.c", "-o", program])
    return program


def test_a_program_without_the_shim_makes_no_second_semaphore(cluster, name, unloaded):
    def is_refused(node, program, action=f"open:{name}:c:0600:1"):
        done = cluster.run(node, [program, action])
        return done.stdout == "ELOOP\n" and "in use on another node" in done.stderr

    assert answers(cluster, 0, f"open:{name}:c:0600:1", "try", program=unloaded) == ["0", "0"]
    for program in (unloaded, USER):
        assert answers(cluster, 0, f"open:{name}:c:0600:1", "try", program=program) == ["0", "EAGAIN"]
        assert is_refused(1, program) and is_refused(1, program, f"unlink:{name}")
    assert answers(cluster, 2, "KEYSPAN_LOCKS=local", unloaded, f"open:{name}:cx:0600:1", program="env") == ["0"]
    assert answers(cluster, 0, f"unlink:{name}", program=unloaded) == ["0"]
    assert answers(cluster, 1, f"open:{name}:cx:0600:1") == ["0"]
    assert is_refused(0, unloaded)


def test_a_musl_program_makes_no_second_semaphore(cluster, name, musl):
    take = [f"open:{name}:c:0600:1", "try"]
    assert [answers(cluster, 0, *take, program=musl) for _ in range(2)] == [["0", "0"], ["0", "EAGAIN"]]
    done = cluster.run(1, [musl, take[0], f"unlink:{name}"])
    assert done.stdout.split() == ["ELOOP"] * 2 and "in use on another node" in done.stderr
    assert answers(cluster, 2, *take) == ["0", "0"]  # as on Linux, glibc's of that name is another
    assert answers(cluster, 0, f"unlink:{name}", f"unlink:{name}", program=musl) == ["0", "ENOENT"]
    assert answers(cluster, 1, *take, program=musl) == ["0", "0"]
    assert answers(cluster, 2, *take) == ["0", "EAGAIN"]


@pytest.mark.parametrize("maker, opener", [("musl", "musl"), ("unloaded", "unloaded"), ("preloaded", "unloaded")])
def test_nor_is_it_told_that_another_nodes_semaphore_is_missing(cluster, name, musl, unloaded, maker, opener):
    programs = {"unloaded": unloaded, "preloaded": USER, "musl": musl}
    assert answers(cluster, 1, f"open:{name}:-", program=programs[opener]) == ["ENOENT"]
    assert answers(cluster, 0, f"open:{name}:c:0600:1", program=programs[maker]) == ["0"]
    done = cluster.run(1, [programs[opener], f"open:{name}:-"])
    assert done.stdout.split() == ["ELOOP"] and "in use on another node" in done.stderr


@pytest.mark.parametrize("maker, opener", [("musl", "musl"), ("unloaded", "unloaded"), ("unloaded", "preloaded")])
def test_two_key_spaces_on_one_node_do_not_share_a_semaphores_file(cluster, key, name, musl, unloaded, maker, opener):
    programs = {"unloaded": unloaded, "preloaded": USER, "musl": musl}
    first, second = (os.environ | {"KEYSPAN_SPACE": f"{space}-{key}"} for space in ("first", "second"))
    create = f"open:{name}:c:0600:3"
    holder = cluster.start(0, [programs[maker], create, "pause"], env=first, **PIPES)
    assert holder.stdout.readline() == "0\n"
    done = cluster.run(0, [programs[opener], create, f"unlink:{name}"], env=second)
    assert done.stdout.split() == ["ELOOP"] * 2 and "in another key space" in done.stderr
    assert cluster.run(0, [programs[opener], create], env=first).stdout == "0\n"
    resume(holder)
    assert cluster.run(0, [programs[opener], create, f"unlink:{name}"], env=second).stdout.split() == ["0", "0"]


@pytest.mark.parametrize("program", [USER, PER_MACHINE], ids=["plain", "per-machine"])
def test_a_removal_from_outside_earns_the_next_opener_a_message(cluster, name, program):
    create = f"open:{name}:c:0600:1"
    answers(cluster, 0, create)
    user = paused(cluster, 1, [create], [])
    for pid in Path(f"/proc/{user.pid}/task/{user.pid}/children").read_text().split():
        Path(f"/proc/{pid}/root/dev/shm/sem.{name[1:]}").unlink(missing_ok=True)
    resume(user)
    messages = "".join(cluster.run(node, [program, create]).stderr for node in (0, 1, 2, 0, 1))
    assert messages.count("has kept its value") == 1
    assert answers(cluster, 0, f"unlink:{name}", create, f"unlink:{name}", create) == ["0"] * 4


@pytest.mark.parametrize("node", [0, 1])
@pytest.mark.parametrize("removal", ["rm -f /dev/shm/{}", "cd /dev/shm; unlink {}"], ids=["rm", "unlink"])
def test_removing_a_semaphores_file_unlinks_it(cluster, name, node, removal):
    assert answers(cluster, 0, f"open:{name}:c:0600:0") == ["0"]
    cluster.run(node, ["sh", "-c", removal.format(f"sem.{name[1:]}")])
    assert answers(cluster, 0, f"open:{name}:c:0600:1", "value") == ["0", "1"]


@pytest.mark.parametrize("program", ["remover", "remover-static"])
@pytest.mark.parametrize("call, folder, prefix", [("unlink", "/", "/dev/shm/"), ("unlinkat", "/dev/shm", "")])
def test_so_does_a_removal_that_passes_no_wrapper(cluster, name, program, call, folder, prefix):
    for node in (0, 1):
        assert answers(cluster, 0, f"open:{name}:cx:0600:0") == ["0"]
        cluster.run(node, [USER.with_name(program), call, folder, f"{prefix}sem.{name[1:]}"])
        assert answers(cluster, 2, f"open:{name}:-") == ["ENOENT"]


def test_musl_processes_of_one_node_may_race_for_a_name(cluster, name, musl):
    assert set(answers(cluster, 0, "fork", *[f"open:{name}:c:0600:1", f"unlink:{name}"] * 200, program=musl)) <= {"0", "ENOENT"}


def test_a_static_removal_frees_a_musl_semaphores_name(cluster, name, musl):
    assert answers(cluster, 0, f"open:{name}:c:0600:1", program=musl) == ["0"]
    cluster.run(0, [USER.with_name("remover-static"), "unlinkat", "/", f"/dev/shm{name}"])
    assert answers(cluster, 1, f"open:{name}:c:0600:1", program=musl) == ["0"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: semaphore-file-is-dangling")
def test_chmod_of_a_semaphores_file_lets_others_open_it(cluster, name):
    answers(cluster, 0, f"open:{name}:c:0600:0")
    cluster.run(0, ["chmod", "666", f"/dev/shm/sem.{name[1:]}"], check=False)
    assert answers(cluster, 0, "user:1234", f"open:{name}:-") == ["0", "0"]


def test_removing_a_machines_own_file_frees_only_that(cluster, name, musl):
    assert answers(cluster, 0, f"open:{name}:c:0600:3") == ["0"]
    assert answers(cluster, 1, "KEYSPAN_LOCKS=local", USER, f"open:{name}:c:0600:1", program="env") == ["0"]
    assert answers(cluster, 1, f"open:{name}:c:0600:1", program=musl) == ["0"]
    cluster.run(1, ["rm", f"/dev/shm/sem.{name[1:]}", f"/dev/shm{name}"])
    assert answers(cluster, 0, f"open:{name}:-", "value") == ["0", "3"]
    assert answers(cluster, 0, f"open:{name}:c:0600:1", program=musl) == ["0"]


def test_another_files_removal_makes_no_other_call(cluster, tmp_path):
    (tmp_path / "file").touch()
    rules = "0x20, 0, 0, 0, 0x15, 1, 0, 262, 0x15, 0, 1, 14, 6, 0, 0, 0x80000000, 6, 0, 0, 0x7fff0000"  # no newfstatat or sigprocmask
    script = f"""import ctypes, struct
libc, rules = ctypes.CDLL(None), ctypes.create_string_buffer(struct.pack("HBBI" * 5, {rules}))
unlink, leave, filter = libc.unlink, libc._exit, struct.pack("HP", 5, ctypes.addressof(rules))
leave(libc.prctl(22, 2, filter, 0, 0) or unlink(b"file"))"""
    cluster.run(0, ["/usr/bin/python3", "-c", script], cwd=tmp_path)
    assert not (tmp_path / "file").exists()


def test_a_musl_programs_posix_memory_is_each_nodes(cluster, name, musl):
    assert [answers(cluster, node, f"memory:{name}", program=musl) for node in range(2)] == [["0"]] * 2
    assert [answers(cluster, node, f"unlink:{name}", program=musl) for node in range(3)] == [["0"], ["0"], ["ENOENT"]]


@pytest.mark.parametrize("maker, opener", [("unloaded", "unloaded"), ("unloaded", "preloaded"), ("musl", "musl")])
def test_a_file_that_outlives_its_claim_makes_no_second_semaphore(cluster, key, name, unloaded, musl, maker, opener):
    def create(space, node, kind):
        program = {"unloaded": unloaded, "preloaded": USER, "musl": musl}[kind]
        return cluster.keyspan("run", "--node", node, "--space", f"{space}-{key}", "--", program, f"open:{name}:c:0600:1").stdout.strip()

    assert create("first", 0, maker) == "0"
    assert [create("second", 0, opener), create("second", 1, opener)] == ["0", "ELOOP"]
    assert [create("third", 2, opener), create("third", 0, opener)] == ["0", "ELOOP"]


def test_a_machine_that_still_has_the_file_takes_a_dead_nodes_name_back(name, unloaded, tmp_path):
    create, file = f"open:{name}:c:0600:1", f"/dev/shm/sem.{name[1:]}"
    with LocalCluster(nodes=3) as cluster:
        assert answers(cluster, 2, create, "try", program=unloaded) == ["0", "0"]
        cluster.run(2, ["cp", "-p", file, tmp_path / "kept"])
        cluster.drill("crash", 2)
        cluster.run(1, ["cp", "-p", tmp_path / "kept", file])  # as if this were that machine, with a new agent
        assert answers(cluster, 1, create, "try", program=unloaded) == ["0", "EAGAIN"]
        assert cluster.run(0, [unloaded, create, f"unlink:{name}"]).stdout.split() == ["ELOOP"] * 2


def test_a_name_that_was_a_dead_nodes_can_be_freed_anywhere(name, unloaded, musl):
    create = f"open:{name}:c:0600:1"
    with LocalCluster(nodes=3) as cluster:
        for program in (unloaded, musl):
            assert answers(cluster, 2, create, program=program) == ["0"]
        cluster.drill("crash", 2)
        for program in (unloaded, musl):
            done = cluster.run(0, [program, create, f"unlink:{name}", create])
            assert done.stdout.split() == ["EIO", "0", "0"] and "sem_unlink frees its name" in done.stderr


def test_a_lock_in_a_mapped_file_is_refused_with_a_segment_of_another_node(cluster, key, tmp_path):
    (tmp_path / "file").write_bytes(bytes(4096))
    lock, attach = [f"file:{tmp_path}/file", "mutex"], f"attach:{key}"
    assert answers(cluster, 0, attach, *lock) == ["0"] * 3
    done = cluster.run(1, [USER, attach, *lock])
    assert done.stdout.split() == ["0", "0", "EOPNOTSUPP"]
    assert "a lock in a mapped file is refused" in done.stderr
    done = cluster.run(1, [USER, *lock, attach], check=False)
    assert done.returncode == 125 and REFUSAL in done.stderr
    assert answers(cluster, 1, "KEYSPAN_LOCKS=local", USER, attach, *lock, program="env") == ["0"] * 3


@pytest.mark.parametrize("program", [USER, STATIC], ids=["dynamic", "static"])
@pytest.mark.parametrize("lock", ["flock", "lockf", "fcntl"])
@pytest.mark.parametrize("contents", ["", "data"])
def test_a_local_files_lock_is_never_silent_beside_such_a_segment(cluster, key, tmp_path, program, lock, contents):
    (tmp_path / "file").write_text(contents)
    actions = [f"file:{tmp_path}/file", lock, f"attach:{key}", lock]
    assert answers(cluster, 0, *actions, program=program) == ["0"] * 4
    done = cluster.run(1, [program, *actions])
    assert done.stdout.split() == ["0"] * 4 and "That lock cannot guard the segment" in done.stderr
    assert answers(cluster, 1, "KEYSPAN_LOCKS=local", program, *actions, program="env") == ["0"] * 4


@pytest.mark.parametrize("program", [USER, STATIC], ids=["dynamic", "static"])
def test_a_lock_on_bytes_that_are_yet_to_be_written_is_granted(cluster, key, tmp_path, program):
    answers(cluster, 0, f"attach:{key}")
    assert cluster.run(1, [program, f"attach:{key}", f"file:{tmp_path}/file", *["range"] * 3]).stdout.split() == ["0"] * 5


@pytest.mark.parametrize("program", [USER, STATIC], ids=["dynamic", "static"])
@pytest.mark.parametrize("lock", ["try-flock", "try-lockf", "try-fcntl"])
def test_a_lock_that_is_only_tried_is_granted_with_a_message(cluster, key, tmp_path, program, lock):
    actions = [f"file:{tmp_path}/file", lock, lock, f"attach:{key}"]
    assert answers(cluster, 0, *actions, program=program) == ["0"] * 4
    done = cluster.run(1, [program, *actions])
    assert done.stdout.split() == ["0"] * 4 and done.stderr.count("That lock cannot guard the segment") == 1


@pytest.mark.parametrize("files", [2, 300])
def test_locks_that_are_tried_in_turn_earn_it_too(cluster, key, tmp_path, files):
    answers(cluster, 0, f"attach:{key}")
    turn = [action for file in range(files) for action in (f"file:{tmp_path}/{file}", "try-lockf")]
    assert "That lock cannot guard the segment" in cluster.run(1, [USER, f"attach:{key}", *turn, *turn]).stderr


def test_empty_files_that_are_locked_in_turn_are_refused_if_they_are_split(cluster, key):
    turn = [f"file:/dev/shm/{key}a", "flock", f"file:/dev/shm/{key}b", "flock"]
    runs = [cluster.run(node, [USER, f"attach:{key}", "detach", *turn, *turn], check=False) for node in (0, 1, 0)]
    assert [(run.returncode, len(run.stdout.split())) for run in runs] == [(0, 10), (0, 10), (125, 7)]


def test_a_lock_that_is_tried_once_earns_none(cluster, key, tmp_path):
    answers(cluster, 0, f"attach:{key}")
    assert answers(cluster, 1, f"attach:{key}", f"file:{tmp_path}/file", "try-flock") == ["0"] * 3


def test_a_static_programs_lock_in_a_mapped_file_is_not_silent(cluster, key, tmp_path):
    (tmp_path / "file").write_bytes(bytes(4096))
    answers(cluster, 0, f"attach:{key}")
    assert "cannot guard the segment" in cluster.run(1, [STATIC, f"attach:{key}", f"file:{tmp_path}/file", "mutex"]).stderr


@pytest.mark.parametrize("order", [1, -1], ids=["segment first", "file first"])
@pytest.mark.parametrize("size, status, words", [(4096, 125, "refused: this program shares"), (8192, 0, "cannot guard the segment")])
def test_two_machines_that_map_one_path_beside_one_segment_are_told(cluster, key, tmp_path, order, size, status, words):
    """A large file may be a cache, so it is not refused."""

    def outcome(node, path, *variables):
        cluster.run(node, ["truncate", f"--size={size}", path])
        done = cluster.run(node, ["env", *variables, USER, *[f"attach:{key}", f"file:{path}"][::order], "spin"], check=False)
        return done.returncode, done.stderr

    for node in (0, 1):
        assert outcome(node, f"/dev/shm/own-{key}-{node}") == outcome(node, tmp_path / "common") == (0, "")
    assert outcome(1, f"/dev/shm/{key}") == outcome(1, f"/dev/shm/{key}") == (0, "")
    assert "cannot guard the segment" in outcome(0, f"/dev/shm/{key}")[1]
    ended, errors = outcome(1, f"/dev/shm/{key}")
    assert (ended, errors.count(words)) == (status, 1)
    assert outcome(0, f"/dev/shm/{key}", "KEYSPAN_LOCKS=local") == (0, "")


def test_a_library_may_map_one_path_on_every_machine(cluster, key):
    script = f"""import ctypes, os
libc, library = ctypes.CDLL(None), ctypes.CDLL("{cluster.directory.parent}/mapper.so")
libc.shmat(libc.shmget({key}, 1, 0o1600), None, 0)
assert library.map(os.open("/dev/shm/{key}", os.O_RDWR | os.O_CREAT))"""
    source = "#include <sys/mman.h>\nint map(int file) { return mmap(0, 1, PROT_WRITE, MAP_SHARED, file, 0) != MAP_FAILED; }"
    run_checked(["gcc", "-shared", "-fPIC", "-x", "c", "-", "-o", cluster.directory.parent / "mapper.so"], input=source)
    assert [cluster.run(node, ["/usr/bin/python3", "-c", script]).stderr for node in (0, 1)] == ["", ""]


def test_a_semaphore_outlives_the_node_that_made_it(name):
    with LocalCluster(nodes=3) as cluster:
        maker = paused(cluster, 0, [f"open:{name}:cx:0600:4", "wait"], [])
        assert answers(cluster, 1, f"open:{name}:-", "value") == ["0", "3"]
        cluster.drill("crash", 0)
        assert maker.wait(60) != 0
        assert answers(cluster, 2, f"open:{name}:-", "post", "value") == ["0", "0", "4"]


def test_a_static_programs_shm_unlink_of_an_absent_name_asks_no_agent(name, tmp_path):
    source = """#include <errno.h>
#include <sys/mman.h>
#include <unistd.h>
int main(int count, char** words) {
  if (write(1, "ready\\n", 6) != 6 || read(0, &count, 1) != 1) return 2;
  return shm_unlink(words[1]) == 0 || errno != ENOENT || write(1, "absent\\n", 7) != 7;
}"""
    run_checked(["gcc", "-static", "-x", "c", "-", "-o", tmp_path / "user"], input=source)
    (tmp_path / "settings.toml").write_text("lease_ms = 60000\n")
    with LocalCluster(nodes=1, up_options=["--config", tmp_path / "settings.toml"]) as alone:
        user = alone.start(0, [tmp_path / "user", name], **PIPES)
        user.stdout.readline()
        alone.drill("pause", 0)
        try:
            print(file=user.stdin, flush=True)
            assert select.select([user.stdout], [], [], 30)[0] and user.stdout.readline() == "absent\n"
        finally:
            alone.drill("resume", 0)


def test_a_segment_is_its_nodes_own_after_a_restart(key, name):
    actions = [f"attach:{key}", f"memory:{name}", "mutex"]
    with LocalCluster(nodes=3) as cluster:
        assert answers(cluster, 2, *actions) == ["0"] * 3
        cluster.drill("restart", 2)
        eventually(lambda: cluster.run(2, ["true"], check=False).returncode == 0)
        assert answers(cluster, 2, *actions) == ["0"] * 3
        assert REFUSAL in cluster.run(1, [USER, *actions], check=False).stderr


def test_a_spread_workers_segment_is_that_of_the_node_where_it_runs(cluster, key, name):
    actions = [f"attach:{key}", f"memory:{name}", "mutex"]
    spread = ["--node", 0, "--spread", USER.name, "--nodes", "node2", "--", "sh", "-c", '"$@"; exit $?', "sh"]
    done = cluster.keyspan("run", *spread, USER, *actions, stdin=subprocess.DEVNULL)
    assert done.stdout.split() == answers(cluster, 2, *actions) == ["0"] * 3
    assert REFUSAL in cluster.run(0, [USER, *actions], check=False).stderr


@pytest.fixture(scope="module")
def left_held():
    """A cluster in which a machine that has gone held the semaphores /a, /b and /c."""
    with LocalCluster(nodes=3) as cluster:
        answers(cluster, 2, "open:/a:c:0600:1", "try", "open:/b:c:0600:1", "try", "open:/c:c:0600:1", "try")
        cluster.drill("crash", 2)
        yield cluster


def test_a_semaphore_that_a_dead_machine_left_held_earns_a_message(left_held):
    assert "remove this file under `keyspan run`: /dev/shm/sem.a" in left_held.run(0, [USER, "open:/a:-"]).stderr


def test_a_listing_does_not_hide_that_message(left_held):
    left_held.run(1, ["find", "/dev/shm", "-type", "f", "-delete"])
    assert "remove this file under `keyspan run`: /dev/shm/sem.c" in left_held.run(1, [USER, "open:/c:-"]).stderr


def test_a_clean_up_by_pattern_frees_a_semaphore_that_a_dead_machine_left_held(left_held):
    left_held.run(1, ["sh", "-c", "rm /dev/shm/sem.b*"])
    assert answers(left_held, 0, "open:/b:cx:0600:1", "try") == ["0", "0"]


@pytest.mark.parametrize("lister", ["ls /dev/shm", "cd /dev/shm; echo *", "find /dev/shm -printf '%f '"])
def test_a_listing_has_the_names_of_other_machines(cluster, name, lister):
    names = [f"{name}-{number}" for number in range(260 if "ls" in lister else 2)] + [name.ljust(252, "x")]
    answers(cluster, 0, *(f"open:{each}:cx:0600:1" for each in names), f"unlink:{names[0]}")
    listed = {f"/{word[4:]}" for word in cluster.run(1, ["sh", "-c", lister]).stdout.split()}
    answers(cluster, 1, *(f"unlink:{each}" for each in names))
    assert listed & set(names) == set(names[1:])


def test_a_restored_name_is_listed_only_for_its_owner_and_root(tmp_path):
    as_user = lambda user: ["setpriv", f"--reuid={user}", f"--regid={user}", "--clear-groups"]
    make = "import ctypes; ctypes.CDLL(None).sem_open(b'/a', 0o100, 0o666, 1)"
    show = ["find", "/dev/shm", "-type", "l", "-printf", "%f %U"]
    with LocalCluster(3) as cluster:
        cluster.run(0, [*as_user(61001), "env", "KEYSPAN_LOCKS=cluster", "/usr/bin/python3", "-c", make], cwd="/")
        cluster.keyspan("space", "snapshot", "default", tmp_path)
        cluster.run(0, ["rm", "/dev/shm/sem.a"])
        cluster.keyspan("space", "restore", tmp_path)
        listed = [cluster.run(node, [*as_user(user), *show], cwd="/").stdout for node, user in [(1, 61002), (1, 0), (2, 61001)]]
    assert listed == ["", "sem.a 61001", "sem.a 61001"]


@pytest.mark.parametrize("linking", ["-pie", pytest.param("-static", marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: cleanup-misses-named-lock"))])
def test_glob_finds_the_name_of_another_machine(cluster, name, tmp_path, linking):
    source = "#include <glob.h>\nint main(int argc, char** argv) { glob_t found; return glob(argv[1], 0, 0, &found); }"
    run_checked(["gcc", linking, "-x", "c", "-", "-o", tmp_path / "glob"], input=source)
    answers(cluster, 0, f"open:{name}:cx:0600:1")
    assert cluster.run(1, [tmp_path / "glob", f"/dev/shm/sem.{name[1:]}*"], check=False).returncode == 0


def has_link(cluster, node, name):
    return cluster.run(node, ["test", "-L", f"/dev/shm/sem.{name[1:]}"], check=False).returncode == 0


def test_a_listing_leaves_no_link_behind_once_the_name_is_unlinked(cluster, name):
    answers(cluster, 0, f"open:{name}:cx:0600:1")
    cluster.run(1, ["ls", "/dev/shm"])
    cluster.run(0, ["rm", f"/dev/shm/sem.{name[1:]}"])
    assert not has_link(cluster, 1, name)
    assert answers(cluster, 1, f"open:{name}:cx:0600:1", program=STATIC) == ["0"]


def test_an_unlink_spares_a_file_that_has_replaced_a_listings_link(cluster, name):
    answers(cluster, 0, f"open:{name}:cx:0600:1")
    for node in (1, 2):
        cluster.run(node, ["ls", "/dev/shm"])
    assert answers(cluster, 1, "KEYSPAN_LOCKS=local", USER, f"open:{name}:cx:0600:7", program="env") == ["0"]
    assert answers(cluster, 0, f"unlink:{name}") == ["0"]
    assert not has_link(cluster, 2, name)
    assert answers(cluster, 1, f"open:{name}:-", "value", program=STATIC) == ["0", "7"]


def test_a_slow_unlink_leaves_the_link_of_its_names_next_semaphore():
    prelude = """import ctypes, os, time
libc, names = ctypes.CDLL(None), [b"/again%d" % each for each in range(20)]
libc.sem_open.restype = ctypes.c_void_p
"""
    remake = """for name in names:
    if not os.fork(): os._exit(libc.sem_unlink(name))
    if not os.fork():
        while not libc.sem_open(name, os.O_CREAT | os.O_EXCL, 0o600, 1): time.sleep(0.02)
        os._exit(0)
print(sum(os.wait()[1] != 0 for _ in names * 2), sum(os.path.lexists(b"/dev/shm/sem." + name[1:]) for name in names))"""
    python = ["env", "KEYSPAN_LOCKS=cluster", "/usr/bin/python3", "-c"]
    with LocalCluster(nodes=4) as cluster:
        cluster.run(0, [*python, prelude + "for name in names: libc.sem_open(name, os.O_CREAT, 0o600, 1)"])
        cluster.run(1, ["ls", "/dev/shm"])
        cluster.drill("pause", 3)  # the unlink of a listed name waits for every node
        job = cluster.start(0, [*python, prelude + remake], stdout=subprocess.PIPE)
        time.sleep(2)
        cluster.drill("resume", 3)
        assert job.communicate(timeout=60)[0] == "0 20\n"


def test_a_listing_that_races_with_unlinks_leaves_no_link(cluster, name, tmp_path):
    script = f"echo; until [ -e {tmp_path}/over ]; do : /dev/shm/*; done"
    lister = cluster.start(1, ["sh", "-c", script], stdout=subprocess.PIPE)
    lister.stdout.readline()
    try:
        answers(cluster, 0, *(step for n in range(300) for step in (f"open:{name}-{n}:cx:0600:1", f"unlink:{name}-{n}")))
    finally:
        (tmp_path / "over").touch()
        lister.communicate(timeout=60)
    assert f"sem.{name[1:]}-" not in cluster.run(1, ["ls", "/dev/shm"]).stdout


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: listing-blocks-semaphore-name")
def test_a_listing_leaves_no_link_behind_once_the_key_space_is_removed(cluster, key, name):
    for node, command in enumerate([[USER, f"open:{name}:cx:0600:1"], ["ls", "/dev/shm"]]):
        cluster.keyspan("run", "--node", node, "--space", f"listed-{key}", "--", *command)
    cluster.keyspan("space", "remove", f"listed-{key}")
    assert not has_link(cluster, 1, name)


def test_a_restored_segment_is_its_makers_unless_that_machine_is_gone(key, name, tmp_path):
    actions = [f"attach:{key}", f"memory:{name}", "mutex"]
    with LocalCluster(nodes=3) as cluster:
        assert answers(cluster, 2, *actions) == ["0"] * 3
        cluster.keyspan("space", "snapshot", "default", tmp_path)
        cluster.run(0, ["ipcrm", "--all"])
        cluster.keyspan("space", "restore", tmp_path)
        assert REFUSAL in cluster.run(1, [USER, f"attach:{key}", f"memory:{name}1", "mutex"], check=False).stderr
        assert answers(cluster, 2, *actions) == ["0"] * 3
    with LocalCluster(nodes=1) as cluster:
        cluster.keyspan("space", "restore", tmp_path)
        assert answers(cluster, 0, f"attach:{key}", f"memory:{name}2", "mutex") == ["0"] * 3
