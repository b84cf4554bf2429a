"""Code in which the tracer cannot find what it looks for."""

import pytest
from localcluster import eventually
from test_inline import FOLDER, Inliner

everywhere = pytest.mark.parametrize("where", ["operand", "stack", "mem"])


def hider(cluster, key, where):
    commands = [f"load {FOLDER / 'libhider.so'}", "attach"]
    return Inliner(cluster, 0, key, "inliner-whole", commands, under=["env", f"HIDE_IN={where}"])


@everywhere
@pytest.mark.parametrize("call", ["mprotect", "mlock", "madvise"])
@pytest.mark.parametrize("node", [0, 1])
def test_a_hidden_split_is_counted(cluster, key, where, call, node):
    caller, observer = hider(cluster, key, where), Inliner(cluster, node, key)
    assert [observer.ask("attachments"), caller.ask(call), observer.ask("attachments")] == [1, 0, 3]
    assert not caller.is_traced()
    assert caller.end() == observer.end() == (0, "")


def test_a_hidden_wake_reaches_another_node_if_its_word_has_changed(cluster, key):
    caller, sleeper = hider(cluster, key, "operand"), Inliner(cluster, 1, key, commands=["attach"])
    sleeper.send("sleep")
    eventually(lambda: "futex" in sleeper.proc("wchan"))
    assert caller.ask("change") == 1
    assert caller.ask("wake") in (0, 1)
    assert sleeper.answer() == 0


def warnings(cluster, program, actions):
    done = cluster.run(0, [FOLDER / program, *actions.split()])
    assert done.returncode == 0
    return ["robust mutex" in line for line in done.stderr.splitlines()]


@pytest.mark.parametrize("level", ["O0", "O2", "Os"])
def test_another_build_of_glibc_is_warned_of_robust_mutexes_once(cluster, level):
    assert warnings(cluster, f"other-libc-{level}", "attach thread attach") == [True]
    assert warnings(cluster, f"other-libc-{level}", "thread") == []


@pytest.mark.parametrize("actions", ["list attach attach", "attach list list"])
def test_a_robust_list_of_another_kind_is_refused_beside_a_segment(cluster, actions):
    done = cluster.run(0, [FOLDER / "other-libc", *actions.split()], check=False)
    assert done.returncode == 1 and done.stderr.count("cannot have both robust mutexes and shared memory") == 1
    assert warnings(cluster, "other-libc", actions.split()[0]) == []


def test_a_program_that_cannot_make_a_robust_mutex_is_not_warned(cluster):
    assert warnings(cluster, "other-libc", "thread attach thread") == []
