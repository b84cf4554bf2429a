"""A process that has made a get with a key lists its key space's processes on all nodes."""

import subprocess

import pytest
from localcluster import BIN, LocalCluster

DYNAMIC, STATIC = (BIN.parent / "tests/clients" / name for name in ["lister", "lister-static"])
PIPES = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE)
both_ways = pytest.mark.parametrize("program", [DYNAMIC, STATIC], ids=["dynamic", "static"])


def start_cat(cluster, node):
    """Returns its pid once it runs. It makes no System V call."""
    process = cluster.start(node, ["sh", "-c", "echo $$; exec cat"], **PIPES)
    pid = process.stdout.readline().strip()
    print(file=process.stdin, flush=True)
    process.stdout.readline()
    return pid


@pytest.fixture(scope="module")
def cats(cluster):
    """One on each node, and one in another key space."""
    return [*(start_cat(cluster, node) for node in range(3)), start_cat(cluster.with_run_options("--space", "other"), 1)]


def cats_in(text):
    return sorted(line.split()[0] for line in text.splitlines() if line.endswith(" cat"))


@both_ways
@pytest.mark.parametrize("way", ["readdir", "rewind", "fdopendir", "scandir", "glob"])
def test_it_lists_each_process_of_its_key_space_once(cluster, cats, key, program, way):
    done = cluster.run(0, [program, way, key])
    assert (cats_in(done.stdout), done.stderr) == (sorted(cats[:3]), "")


@both_ways
def test_without_such_a_get_the_listing_is_the_nodes_own(cluster, cats, program):
    assert cats_in(cluster.run(0, [program, "readdir", 0]).stdout) == cats[:1]  # IPC_PRIVATE


def test_another_key_space_has_its_own(cluster, cats, key):
    done = cluster.with_run_options("--space", "other").run(0, [DYNAMIC, "readdir", key])
    assert cats_in(done.stdout) == sorted([cats[0], cats[3]])


def test_a_program_that_it_starts_lists_only_its_node(cluster, cats, key):
    listed = cluster.run(0, ["perl", "-e", f"msgget({key}, 01600); exec 'ls', '/proc'"]).stdout.split()
    assert cats[0] in listed and cats[1] not in listed


def test_threads_may_list_at_once(cluster, cats, key):
    script = f"""import concurrent.futures, ctypes, os
ctypes.CDLL(None).msgget({key}, 0o1600)
with concurrent.futures.ThreadPoolExecutor(4) as pool:
    print({{listing.count("{cats[1]}") for listing in pool.map(os.listdir, ["/proc"] * 100)}})"""
    assert cluster.run(0, ["/usr/bin/python3", "-"], input=script).stdout == "{1}\n"


def test_a_crashed_nodes_process_is_missing_only_once_its_undo_is_done(key):
    with LocalCluster(nodes=4) as cluster:
        take = f"$| = 1; semop(semget({key}, 1, 01600), pack 's!3', 0, 1, 0x1000); print qq($$\\n); <STDIN>"  # SEM_UNDO
        pid = cluster.start(3, ["perl", "-e", take], **PIPES).stdout.readline().strip()
        watch = f"""$| = 1; $set = semget({key}, 0, 0); chomp($pid = <STDIN>);
            sub is_listed {{ opendir my $proc, '/proc'; scalar grep $_ eq $pid, readdir $proc }}
            print is_listed, "\\n"; <STDIN>; print is_listed, ' ', kill(0, $pid), ' ', 0 + semctl($set, 0, 12, 0)"""
        watcher = cluster.start(0, ["perl", "-e", watch], **PIPES)
        print(pid, file=watcher.stdin, flush=True)
        assert watcher.stdout.readline() == "1\n"
        cluster.drill("crash", 3)
        assert watcher.communicate("\n", timeout=60)[0] == "0 0 0"
