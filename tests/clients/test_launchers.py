"""What passes between a program and the process that started its `keyspan run`."""

import errno
import os
import signal
import subprocess
from pathlib import Path

import pytest
from localcluster import BIN, eventually
from support import child_named, program_of, state

DEPENDANT = BIN.parent / "tests/clients/dependant"
PIPES = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)


def first_and_last_words_of_orphan(command):
    with subprocess.Popen(["sh", "-c", '"$@"; true', "sh", *command], **PIPES) as launcher:
        first = launcher.stdout.readline()
        parent = first.split()[0]
        assert int(parent) in range(1 << 22, 1 << 23)
        launcher.kill()
        launcher.wait()
        launcher.stdin.close()
        return first.replace(parent, "PARENT"), launcher.stdout.read()


@pytest.mark.parametrize("linking", ["", "-static"])
def test_a_program_sees_that_its_launcher_has_ended(cluster, linking):
    seen = first_and_last_words_of_orphan(cluster.command(0, [f"{DEPENDANT}{linking}"]))
    assert seen == ("PARENT 0\n", f"1 {errno.ESRCH}\n")


def parent_of(cluster, node, variables="", script=False, options=()):
    """What getppid gives under a launcher of its own, which sets `variables`, and perhaps under a script as well."""
    launcher = ["sh", "-c", f'shift {len(options)}; {variables} "$@"; true', "sh", *options]
    between = ["sh", "-c", '"$@"; true', "sh"] if script else []
    return subprocess.check_output([*launcher, *between, *cluster.command(node, [DEPENDANT])], input=b"").split()[0]


def test_programs_have_one_parent_only_if_one_process_started_them(cluster):
    siblings = {cluster.run(node, [f"{DEPENDANT}{linking}"], input="").stdout.split()[0].encode() for node in (0, 1) for linking in ("", "-static")}
    assert len(siblings) == 1
    assert len(siblings | {parent_of(cluster, 0), parent_of(cluster, 0)}) == 3


def test_the_daemons_of_an_unknown_launcher_are_two_parents(cluster):
    assert parent_of(cluster, 0, "OWN_RANK=0") != parent_of(cluster, 1, "OWN_RANK=1")


@pytest.mark.parametrize("start", ["SLURM_JOB_ID=5 SLURM_STEP_ID={}", "SLURM_JOB_ID={} SLURM_STEP_ID=0", "PMIX_NAMESPACE=prterun@{}"])
def test_the_daemons_of_one_parallel_start_are_one_parent(cluster, start):
    first, second = ({parent_of(cluster, rank, f"PMI_RANK={rank} {start.format(number)}") for rank in (0, 1)} for number in (1, 2))
    assert len(first) == len(second) == 1 and first != second
    assert len({parent_of(cluster, rank, start.format(1), script=True) for rank in (0, 1)}) == 2


def test_so_are_those_of_a_launcher_that_names_only_ranks(cluster):
    assert parent_of(cluster, 0, "PMI_RANK=0") == parent_of(cluster, 1, "PMI_RANK=1")


def test_the_daemons_of_each_mpiexec_are_one_parent(cluster):
    first, second = ({parent_of(cluster, rank, f"PMI_RANK={rank}", options=["--control-port", f"login:{port}", "--proxy-id", str(rank)])
                      for rank in (0, 1)} for port in (41205, 40985))
    assert len(first) == len(second) == 1 and first != second


@pytest.mark.parametrize("rank, start", [("PMI_RANK", "I_MPI_HYDRA_UUID"), ("OMPI_COMM_WORLD_RANK", "OMPI_MCA_ess_base_jobid"), ("PALS_RANKID", "PALS_APID"),
                                         ("FLUX_TASK_RANK", "FLUX_JOB_ID"), ("PBS_TASKNUM", "PBS_JOBID"), ("LSF_PM_TASKID", "LSB_JOBID")])
def test_two_starts_of_other_launchers_are_two_parents(cluster, rank, start):
    first, second = ({parent_of(cluster, node, f"{rank}={node} {start}={number}") for node in (0, 1)} for number in (1, 2))
    assert len(first) == len(second) == 1 and first != second


def test_a_batch_systems_job_does_not_part_the_ranks_that_lack_its_variables(cluster):
    assert parent_of(cluster, 0, "PMI_RANK=0 PBS_TASKNUM=1 PBS_JOBID=9") == parent_of(cluster, 1, "PMI_RANK=1")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: own-death-signal-never-comes")
def test_a_program_gets_the_signal_that_it_asked_for_at_its_launchers_end(cluster):
    assert first_and_last_words_of_orphan(cluster.command(0, [DEPENDANT, "asks"])) == ("PARENT 0\n", "")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: own-death-signal-never-comes")
def test_a_program_sees_that_its_launcher_ended_before_it_started(cluster):
    script = 'exec 3<&0; (read go <&3; exec "$@") &'
    with subprocess.Popen(["sh", "-c", script, "sh", *cluster.command(0, [DEPENDANT])], **PIPES) as launcher:
        launcher.wait()
        launcher.stdin.close()
        assert launcher.stdout.read().split()[0] == "1"


# Prints how many SIGRTMIN came before SIGRTMIN + 1, which is delivered after any that are pending.
COUNTER = """
import signal
both = [signal.SIGRTMIN, signal.SIGRTMIN + 1]
signal.pthread_sigmask(signal.SIG_BLOCK, [*both, signal.SIGHUP])
print(flush=True)
count = 0
while signal.sigwait(both) == both[0]:
    count += 1
print(count, signal.SIGHUP in signal.sigpending())"""


def start_counter(cluster, *wrapper, **options):
    runner = cluster.start(0, [*wrapper, "/usr/bin/python3", "-c", COUNTER], stdout=subprocess.PIPE, **options)
    runner.stdout.readline()
    return runner


def report(runner):
    runner.send_signal(signal.SIGRTMIN + 1)
    return runner.communicate(timeout=600)[0]


def pending(pid):
    return int(Path(f"/proc/{pid}/status").read_text().split("ShdPnd:")[1].split()[0], 16)


def signal_children(runner):
    for child in Path(f"/proc/{runner.pid}/task/{runner.pid}/children").read_text().split():
        os.kill(int(child), signal.SIGRTMIN)


def witness_of(runner):
    return child_named(runner.pid, "keyspan-witness")


def await_drop_of_witness_copy(runner):
    eventually(lambda: pending(witness_of(runner)) == 0)
    runner.send_signal(signal.SIGWINCH)  # which the runner takes only once the drop is complete
    eventually(lambda: pending(runner.pid) == 0)


def test_a_signal_for_each_process_of_a_task_arrives_once(cluster):
    """In Slurm's order."""
    runner = start_counter(cluster)
    runner.send_signal(signal.SIGSTOP)  # so that no delay here can part the copies
    eventually(lambda: state(runner.pid) == "T")
    signal_children(runner)
    for number in (signal.SIGRTMIN, signal.SIGCONT):
        runner.send_signal(number)
    assert report(runner) == "1 False\n"


def test_a_signal_for_the_runners_children_does_not_cancel_a_later_one_for_the_runner(cluster):
    runner = start_counter(cluster)
    signal_children(runner)
    await_drop_of_witness_copy(runner)
    runner.send_signal(signal.SIGRTMIN)
    assert report(runner) == "2 False\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: runner-first-signal-comes-twice")
def test_a_signal_for_each_process_arrives_once_if_the_runner_is_first(cluster):
    """In systemd's order."""
    runner = start_counter(cluster)
    runner.send_signal(signal.SIGRTMIN)
    eventually(lambda: pending(runner.pid) == 0)
    os.kill(program_of(runner), signal.SIGRTMIN)
    assert report(runner) == "1 False\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: runner-first-signal-comes-twice")
def test_a_signal_for_each_process_arrives_once_if_the_program_has_its_own_group(cluster):
    runner = start_counter(cluster, "setsid")
    signal_children(runner)
    runner.send_signal(signal.SIGRTMIN)
    assert report(runner) == "1 False\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: runner-first-signal-comes-twice")
def test_a_signal_for_each_process_arrives_once_if_the_sender_is_slow(cluster):
    runner = start_counter(cluster)
    os.kill(witness_of(runner), signal.SIGRTMIN)
    await_drop_of_witness_copy(runner)
    os.kill(program_of(runner), signal.SIGRTMIN)
    runner.send_signal(signal.SIGRTMIN)
    assert report(runner) == "1 False\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: early-tree-signal-lost")
def test_a_signal_for_the_processes_that_are_older_than_the_program_reaches_it(cluster):
    """As from a sender that listed the task's processes just before the program's birth."""
    runner = start_counter(cluster)
    runner.send_signal(signal.SIGSTOP)  # so that no delay here can part the copies
    eventually(lambda: state(runner.pid) == "T")
    os.kill(witness_of(runner), signal.SIGRTMIN)
    for number in (signal.SIGRTMIN, signal.SIGCONT):
        runner.send_signal(number)
    assert report(runner) == "1 False\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: detached-worker-gets-hangup")
def test_a_program_that_has_left_its_group_gets_none_of_its_signals(cluster):
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE, process_group=0) as leader:
        runner = start_counter(cluster, "setsid", process_group=leader.pid)
        os.killpg(leader.pid, signal.SIGHUP)
        assert report(runner) == "0 False\n"
