"""The process group and the session that `keyspan run` was started in."""

import os
import pty
import re
import select
import shlex

import pytest
from localcluster import BIN, run_checked

DYNAMIC, STATIC = (BIN.parent / "tests/clients" / name for name in ["grouper", "grouper-static"])
both_ways = pytest.mark.parametrize("program", [DYNAMIC, STATIC], ids=["dynamic", "static"])


def on_node(cluster, *command):
    return shlex.join(cluster.command(0, command))


@pytest.fixture
def converse():
    """Types into a shell with job control, outside Keyspan, and waits for a pattern."""
    shell, terminal = pty.fork()
    if shell == 0:
        os.execvp("env", ["env", "PS1=$ ", "HISTFILE=", "TERM=dumb", "bash", "--norc", "-i"])

    def say(keys, pattern):
        os.write(terminal, keys.encode())
        seen = ""
        while not (found := re.search(pattern, seen)):
            assert select.select([terminal], [], [], 60)[0], seen
            seen += os.read(terminal, 4096).decode()
        return found

    yield say
    os.close(terminal)
    os.waitpid(shell, 0)


@both_ways
@pytest.mark.parametrize("action", ["key", "signal", "often", "leader"])
def test_the_group_works_as_on_linux(cluster, program, action):
    run_checked(["unshare", "--ipc", program, action], start_new_session=True)
    done = cluster.run(0, [program, action], start_new_session=True, check=False)
    assert (done.returncode, done.stderr) == (0, ""), done.stdout


@both_ways
def test_a_program_that_was_not_started_as_a_leader_leads_no_group(cluster, program):
    run_checked(["sh", "-c", f"{on_node(cluster, program, 'member')} && true"], start_new_session=True)


def test_each_group_has_one_id_of_its_own(cluster):
    def ids(**options):
        return set(cluster.run(0, ["sh", "-ec", f"{DYNAMIC}; {STATIC}"], **options).stdout.splitlines())

    (first,), (again,), (apart,) = ids(), ids(), ids(process_group=0)
    assert first == again
    assert [one == other for one, other in zip(first.split(), apart.split())] == [False, True]


@both_ways
def test_a_signal_for_another_such_group_is_refused(cluster, program):
    group = cluster.run(0, [program], start_new_session=True).stdout.split()[0]
    done = cluster.run(1, [program, "killpg", group], start_new_session=True, check=False)
    assert "Operation not permitted" in done.stdout and "kill is refused" in done.stderr


@both_ways
def test_the_terminal_names_its_foreground(cluster, converse, program):
    for command, rest in [("foreground", ""), ("background", "& wait $!")]:
        line = f"{on_node(cluster, program, command)} {rest}; echo status $?\n"
        assert converse(line, r"status (\d+)")[1] == "0"


# As it ends, a shell cannot give the terminal back to the outside group. Only dash minds.
@pytest.mark.parametrize("shell, farewell", [("bash --norc", "status 5"), ("dash", "(?s)Cannot set tty.*status 2")])
def test_an_interactive_shell_has_job_control(cluster, converse, shell, farewell):
    converse(on_node(cluster, "env", "PS1=inner> ", *shell.split(), "-i") + "; echo status $?\n", r"\ninner> ")
    converse("sh -c 'echo up $((1 + 1)); exec cat'\n", "up 2")
    converse("\x1a", r"(?s)Stopped.*inner> ")
    converse("fg\n", "exec cat")
    converse("typed\n", r"(?s)typed.*typed")
    converse("\x03", "inner> ")
    converse("echo status $?\n", "status 130")
    converse("exit 5\n", farewell)


ECHOER = "setpgrp; $| = 1; print qq(up ), 1 + 1, qq(\\n); print uc while <STDIN>"


@pytest.mark.parametrize("program", [["perl", "-e", "$SIG{TTIN} = 'IGNORE';" + ECHOER],
                                     ["timeout", "200", "perl", "-e", ECHOER.removeprefix("setpgrp;")]], ids=["itself", "child"])
def test_a_leader_that_calls_setpgid_keeps_its_terminal_and_job_control(cluster, converse, program):
    converse(on_node(cluster, *program) + "\n", "up 2")
    converse("first\n", "FIRST")
    converse("\x1a", r"(?s)Stopped.*\n\$ $")
    converse("fg\n", r"STDIN.*\n")
    converse("second\n", "SECOND")
    converse("\x04", r"\$ $")
    converse("echo status $?\n", "status 0")


def test_such_a_leader_stops_for_input_in_the_background_and_its_shell_knows(cluster, converse):
    converse(on_node(cluster, "perl", "-e", ECHOER) + " & wait $!; echo status $?\n", r"(?s)status 149.*\$ $")
    converse("fg\n", r"STDIN.*\n")
    converse("first\n", "FIRST")
    converse("\x04", r"\$ $")


@pytest.mark.parametrize("script", [
    "pipe(R, W); unless (fork) { close W; <R>; print tcgetpgrp(0) == getpgrp ? 'kept' : 'lost'; exit } setpgrp; close W; wait",
    """pipe(R, W); $SIG{TTOU} = 'IGNORE'; sub child { fork or close(W), <R>, exit } child; setpgrp;
       ($job = fork) or close(W), <R>, exit; setpgrp $job, $job; tcsetpgrp(0, $job); print getpgrp() == $$ && tcsetpgrp(0, $$) ? 'kept' : 'lost'""",
], ids=["the_child", "a_leader_that_lends_it"])
def test_who_keeps_the_terminal_after_a_leader_with_a_child_calls_setpgid(cluster, script):
    job = ["bash", "-mc", '"$@"; true', "bash", *cluster.command(0, ["perl", "-MPOSIX", "-e", script])]
    assert run_checked(["python3", "-c", "import pty, sys; pty.spawn(sys.argv[1:])", *job], input="").stdout == "kept"


@pytest.mark.parametrize("steps", ["setpgrp; fork or setpgrp(0, getppid), exit", pytest.param("fork or exit; setpgrp", marks=pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="known issue: early-child-loses-terminal"))], ids=["later_child", "earlier_child"])
def test_a_leader_that_calls_setpgid_waits_for_its_group(cluster, steps):
    job = ["bash", "-mc", '"$@"; true', "bash", *cluster.command(0, ["perl", "-e", steps + "; print waitpid(-$$, 0) > 0 ? 'found' : $!"])]
    assert run_checked(["python3", "-c", "import pty, sys; pty.spawn(sys.argv[1:])", *job], input="").stdout == "found"
