"""Slurm's epilog and prolog, with stand-ins for squeue and keyspan. tests/install runs it under the real ones, on one node."""

import pytest
from localcluster import ROOT
from support import *

STAND_INS = {
    "squeue": 'case "$*" in *RestartCnt*) echo "7   $(cat "$HOME/restarts")  " ;; *) cat "$HOME/queue"; echo >>"$HOME/questions" ;; esac',
    "keyspan": 'test ! -e "$HOME/down" && echo "$@" >>"$HOME/removals"',
    "logger": 'cat >>"$HOME/log"',
}
REMOVAL = "space remove slurm:7 --if-exists\n"


@pytest.fixture
def slurm(folder):
    class Slurm:
        def shows(self, rows, restarts=0):
            (folder / "restarts").write_text(str(restarts))
            (folder / "next").write_text(rows + "\n")
            (folder / "next").rename(folder / "queue")

        def run_epilog(self, node):
            script = 'mount --bind "$HOME/bin" /usr/local/bin; exec "$0"'
            variables = {"HOME": str(folder), "PATH": os.environ["PATH"], "SLURM_JOB_ID": "7", "SLURMD_NODENAME": node}
            run_checked(["unshare", "--mount", "sh", "-ec", script, ROOT / "packaging/slurm/epilog"], env=variables)

        def read(self, name):
            return (folder / name).read_text()

    (folder / "bin").mkdir()
    for name, text in STAND_INS.items():
        (folder / "bin" / name).write_text(f"#!/bin/sh\n{text}\n")
        (folder / "bin" / name).chmod(0o755)
    for name in ["questions", "removals", "log"]:
        (folder / name).touch()
    return Slurm()


@pytest.mark.parametrize("rows, removals", [("7 COMPLETING n1", REMOVAL), ("7 CANCELLED n[1-2]", REMOVAL), ("8 RUNNING n2\n7 COMPLETING n1", REMOVAL), ("7 RUNNING n2", "")])
def test_the_last_node_removes_the_space_at_once(slurm, rows, removals):
    slurm.shows(rows)
    slurm.run_epilog("n1")
    assert (slurm.read("removals"), slurm.read("log")) == (removals, "")


def test_the_space_stays_while_tasks_end_elsewhere_and_goes_though_no_epilog_was_the_last(slurm):
    slurm.shows("7 COMPLETING n[1-2]")
    for node in ["n1", "n2"]:
        slurm.run_epilog(node)
    assert slurm.read("removals") == ""
    eventually(lambda: len(slurm.read("questions")) >= 4)
    assert slurm.read("removals") == ""
    slurm.shows("7 CANCELLED n[1-2]")
    eventually(lambda: slurm.read("removals") == 2 * REMOVAL)


def test_the_space_goes_when_a_drained_nodes_agent_is_back_but_not_that_of_the_next_run(slurm, folder):
    (folder / "down").touch()
    slurm.shows("7 PENDING ", restarts=2)
    slurm.run_epilog("n1")
    eventually(lambda: len(slurm.read("questions")) >= 2)
    (folder / "down").unlink()
    eventually(lambda: slurm.read("removals") == REMOVAL + "space remove slurm:7.1 --if-exists\n")


@pytest.mark.parametrize("error, tries", [("this node is not serving", 2), ("the agent did not answer", 2), ("no agent is running", 1)])
def test_the_prolog_waits_for_a_node_that_is_joining_but_not_for_one_with_no_agent(slurm, folder, error, tries):
    slurm.shows("7 RUNNING n1")
    (folder / "bin/keyspan").write_text(f'#!/bin/sh\necho "$@" >>"$HOME/tries"; [ $(wc -l <"$HOME/tries") = 2 ] || {{ echo {error} >&2; exit 1; }}\n')
    script = 'mount -t tmpfs none /run; mount --bind "$HOME/bin" /usr/local/bin; exec "$0"'
    variables = {"HOME": str(folder), "PATH": os.environ["PATH"], "SLURM_JOB_ID": "7", "SLURM_JOB_UID": "5"}
    run_checked(["unshare", "--mount", "sh", "-ec", script, ROOT / "packaging/slurm/prolog"], env=variables)
    assert slurm.read("tries") == tries * "space create slurm:7 --owner 5\n"
    assert slurm.read("log") == ("" if tries == 2 else error + "\n")
