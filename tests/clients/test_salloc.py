"""A command that salloc starts inside Keyspan is not in the key space of its job's tasks."""

import os

import pytest
from localcluster import run_checked

# user sem|msg|shm KEY STEP...: finds (f), creates (c) or removes (r) the object, and prints whether each step succeeded.
USER = """#include <stdio.h>
#include <stdlib.h>
#include <sys/msg.h>
#include <sys/sem.h>
#include <sys/shm.h>
int main(int argc, char** argv) {
  const char kind = argv[1][1];
  for (int i = 3, key = atoi(argv[2]); i < argc; ++i) {
    const int flags = *argv[i] == 'c' ? IPC_CREAT | 0600 : 0;
    int result = kind == 'e' ? semget(key, 1, flags) : kind == 's' ? msgget(key, flags) : shmget(key, 1, flags);
    if (*argv[i] == 'r')
      result = kind == 'e' ? semctl(result, 0, IPC_RMID) : kind == 's' ? msgctl(result, IPC_RMID, 0) : shmctl(result, IPC_RMID, 0);
    dprintf(1, "%d", result >= 0);
  }
}"""

REFUSED = "refused"


@pytest.fixture(scope="module", params=["-pie", "-static"])
def user(request, tmp_path_factory):
    program = tmp_path_factory.mktemp("user") / "user"
    run_checked(["gcc", request.param, "-x", "c", "-", "-o", program], input=USER)
    return program


class Job:
    def __init__(self, cluster, user, number):
        self.cluster, self.user, self.number, self.kind = cluster, user, number, "sem"
        self.space = {"KEYSPAN_SPACE": f"slurm:{number}"}

    def _run(self, node, steps, key, inner=(), **outer):
        done = self.cluster.run(node, ["env", *inner, self.user, self.kind, key or self.number, *steps], env=os.environ | outer, check=False)
        assert (done.returncode, "export KEYSPAN_SPACE" in done.stderr) in [(0, False), (125, True)], done.stderr
        return REFUSED if done.returncode else done.stdout

    def master(self, steps, *variables, key=None):
        return self._run(0, steps, key, [f"SLURM_JOB_ID={self.number}", *variables])

    def entered_master(self, steps):
        return self._run(0, steps, None, SLURM_JOB_ID=str(self.number), **self.space)

    def task(self, steps, **chosen):
        """Its space does not exist before the first one, as without PrologFlags=Alloc."""
        self.cluster.keyspan("space", "create", self.space["KEYSPAN_SPACE"], "--node", 1, check=False)
        number = str(self.number)
        return self._run(1, steps, None, SLURM_JOB_ID=number, SLURM_TASK_PID="1", KEYSPAN_SLURM_JOB=number, **self.space | chosen)


@pytest.fixture
def job(cluster, user, key):
    return Job(cluster, user, key)


@pytest.mark.parametrize("kind", ["sem", "msg", "shm"])
def test_tasks_are_refused_a_key_until_the_master_has_removed_its_object(job, kind):
    job.kind = kind
    assert job.master("c") == "1"
    assert [job.task("f"), job.task("c"), job.task("c")] == [REFUSED] * 3
    assert job.master("fr") == "11"
    assert job.task("fcf") == "011"


@pytest.mark.parametrize("exported", [False, True])
def test_a_master_is_refused_a_key_until_the_tasks_have_removed_their_object(job, exported):
    variables = [f"KEYSPAN_SPACE=slurm:{job.number}"] * exported
    assert job.task("c") == "1"
    assert [job.master("f", *variables), job.master("c", *variables)] == [REFUSED] * 2
    assert job.task("r") == "1"
    assert job.master("fc", *variables) == "01"


def test_a_master_that_finds_an_older_object_counts_too(cluster, job):
    cluster.run(2, [job.user, "sem", job.number, "c"])
    assert [job.master("f"), job.task("c")] == ["1", REFUSED]


def test_a_master_that_follows_the_advice_meets_the_tasks(job):
    assert [job.task("f"), job.entered_master("c"), job.task("fr"), job.task("c"), job.entered_master("f")] == ["0", "1", "11", "1", "1"]


def test_other_keys_jobs_and_chosen_spaces_are_left_alone(cluster, job):
    assert [job.master("f"), job.task("c"), job.master("c", key=job.number ^ 1)] == ["0", "1", "1"]
    assert Job(cluster, job.user, job.number ^ 1).master("c", key=job.number) == "1"
    assert job.task("c", KEYSPAN_SPACE=f"own-{job.number}") == "1"
