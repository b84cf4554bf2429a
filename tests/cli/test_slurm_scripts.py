"""Slurm's three scripts on a real cluster, with the variables that Slurm 22.05 gives them and no squeue. tests/install runs them under Slurm itself."""

import itertools
import json

import pytest
from localcluster import ROOT
from support import *

JOBS = itertools.count(10, 10)


@pytest.fixture(scope="module")
def cluster():
    with LocalCluster(4) as local:
        yield local


@pytest.fixture
def job():
    return next(JOBS)


@pytest.fixture
def slurm(cluster, folder):
    def run(script, node, job, keyspan=None, **variables):
        """Returns what the script printed and logged."""
        home = folder / str(node)
        (home / "run").mkdir(parents=True, exist_ok=True)
        for name, text in {"keyspan": keyspan or f'exec {BIN}/keyspan "$@" --dir {cluster.directory} --node {node}', "logger": "cat"}.items():
            if not (home / name).exists():
                (home / name).write_text(f"#!/bin/sh\n{text}\n")
                (home / name).chmod(0o755)
        own = {"PATH": os.environ["PATH"], "SLURM_JOB_ID": job, "SLURM_JOB_UID": 0, "SLURMD_NODENAME": f"n{node}"}
        own |= {f"SLURM_{name.upper()}": value for name, value in variables.items()}
        mounts = f'mount --bind {home}/run /run; mount --bind {home} /usr/local/bin; exec "$0"'
        command = ["unshare", "--mount", "sh", "-ec", mounts, ROOT / "packaging/slurm" / script]
        return run_checked(command, env={name: str(value) for name, value in own.items()}).stdout

    return run


def exists(cluster, name):
    return name in [space["name"] for space in json.loads(cluster.keyspan("space", "list", "--json", "--node", 0).stdout)]


def start_user(cluster, node, space, first=""):
    """A program that answers each line with whether its set still works."""
    script = first + '$| = 1; $set = semget 77, 1, 01600; print semop($set, pack "s3", 0, 1, 0) ? "works\\n" : "$!\\n" while <STDIN>'
    user = cluster.start(node, ["perl", "-e", script], env=os.environ | {"KEYSPAN_SPACE": space}, **PIPES)
    assert ask(user) == "works"
    return user


def ask(user):
    os.write(user.stdin.fileno(), b"\n")
    return read_line(user.stdout)


def restart(cluster, node):
    cluster.drill("restart", node)
    eventually(lambda: cluster.run(node, ["true"], check=False).returncode == 0)


@pytest.mark.parametrize("first", ["", "fork and exit;"], ids=["task", "daemon"])
def test_a_space_outlasts_every_epilog_until_its_last_program_ends(cluster, slurm, job, first):
    slurm("prolog", 0, job)
    users = [start_user(cluster, node, f"slurm:{job}", first) for node in (1, 2, 2)]
    assert slurm("epilog", 0, job) == ""
    for user in users:
        assert exists(cluster, f"slurm:{job}") and ask(user) == "works"
        user.communicate(timeout=PATIENCE)
    eventually(lambda: not exists(cluster, f"slurm:{job}"))


@pytest.mark.parametrize("node, part", [(1, 0), (1, 1), (0, 1)], ids=["two-nodes", "two-parts", "two-parts-on-a-node"])
def test_a_space_without_programs_stays_until_the_last_epilog(cluster, slurm, job, node, part):
    shape = {"het_job_id": job} if part else {}
    slurm("prolog", 0, job, **shape)
    slurm("prolog", node, job + part, **shape)
    for _ in range(2):
        assert slurm("epilog", 0, job, **shape) == ""
    assert exists(cluster, f"slurm:{job}")
    slurm("epilog", node, job + part, **shape)
    assert not exists(cluster, f"slurm:{job}")


def test_every_part_of_a_rerun_has_a_new_space_and_the_old_one_stays_for_its_stragglers(cluster, slurm, job):
    slurm("prolog", 0, job, het_job_id=job)
    straggler = start_user(cluster, 2, f"slurm:{job}")
    for part in (0, 1):
        assert slurm("prolog", part, job + part, het_job_id=job, job_restart_count=1) == ""
    for node, own in [(0, job), (1, job), (1, job + 1)]:
        assert f"KEYSPAN_SPACE=slurm:{job}.1\n" in slurm("task-prolog", node, own)
    assert ask(straggler) == "works"
    straggler.stdin.close()
    eventually(lambda: not exists(cluster, f"slurm:{job}"))
    assert exists(cluster, f"slurm:{job}.1")


def test_a_dead_node_keeps_no_space_and_its_late_epilog_takes_only_its_own_run(cluster, slurm, job):
    requeued = job + 1
    for node, each in [(0, job), (3, job), (3, requeued)]:
        slurm("prolog", node, each)
    start_user(cluster, 3, f"slurm:{job}")
    slurm("epilog", 0, job)
    cluster.drill("crash", 3)
    eventually(lambda: not exists(cluster, f"slurm:{job}"))
    assert "no agent" in slurm("epilog", 3, requeued, job_restart_count=1)
    cluster.keyspan("space", "create", f"slurm:{requeued}.1", "--node", 0)
    assert exists(cluster, f"slurm:{requeued}")
    restart(cluster, 3)
    eventually(lambda: not exists(cluster, f"slurm:{requeued}"))
    assert exists(cluster, f"slurm:{requeued}.1")


def test_a_rerun_gets_the_memory_that_its_dead_run_had_of_the_cap(cluster, slurm, job):
    cluster.keyspan("space", "cap", "--user", 1234, "--memory", "1M", "--node", 0)
    for run in range(3):
        assert slurm("prolog", 0, job, job_uid=1234, job_restart_count=run) == ""
    assert exists(cluster, f"slurm:{job}.2")


def test_the_next_epilog_makes_up_for_one_whose_retries_were_killed(cluster, slurm, job, folder):
    slurm("prolog", 0, job)
    (folder / "0/setsid").symlink_to("/bin/true")
    (folder / "0/keyspan").rename(folder / "working")
    slurm("epilog", 0, job, keyspan="exit 1")
    (folder / "working").rename(folder / "0/keyspan")
    assert exists(cluster, f"slurm:{job}")
    slurm("epilog", 0, job + 1)
    assert not exists(cluster, f"slurm:{job}")


@pytest.mark.parametrize("error, tries", [("this node is not serving", 2), ("the agent did not answer", 2), ("no agent is running", 1)])
def test_the_prolog_waits_for_a_node_that_is_joining_but_not_for_one_with_no_agent(slurm, folder, error, tries):
    stand_in = f'echo "$@" >>{folder}/tries; [ $(wc -l <{folder}/tries) = 2 ] || {{ echo {error} >&2; exit 1; }}'
    assert slurm("prolog", 0, 7, keyspan=stand_in, job_uid=5) == ("" if tries == 2 else error + "\n")
    assert (folder / "tries").read_text() == tries * "space create slurm:7 --owner 5 --holder 7@n0\n"


def test_another_jobs_space_is_refused_only_if_an_salloc_inherited_it(cluster, slurm, job):
    def task_of(job):
        slurm("prolog", 0, job)
        exports = dict(line.split()[1].split("=") for line in slurm("task-prolog", 0, job).splitlines())
        return os.environ | exports | {"SLURM_JOB_ID": str(job), "SLURM_TASK_PID": "1"}

    def space(variables, *options):
        again = cluster.command(0, ["printenv", "KEYSPAN_SPACE"])
        done = cluster.keyspan("run", "--node", 0, *options, "--", *again, env=variables, check=False)
        return (done.stdout + done.stderr).strip()

    outer, inner = task_of(job), task_of(job + 1)
    salloc = outer | {"SLURM_JOB_ID": str(job + 1)}
    assert "export KEYSPAN_SPACE" in space(salloc)
    assert space(salloc | {"KEYSPAN_SPACE": f"slurm:{job + 1}"}) == f"slurm:{job + 1}"
    assert space(salloc, "--space", f"slurm:{job}") == f"slurm:{job}"
    assert space(inner | {"KEYSPAN_SPACE": f"slurm:{job}"}) == f"slurm:{job}"
