"""Plain jobs with many processes. The work that they give the agent and the warden must not grow as a product, or
come all in one turn. Where it can, a test counts the agent's reads, so that a small crowd shows what a large one does."""

import re
import subprocess
import time
from pathlib import Path

from localcluster import BIN, eventually

CROWD = BIN.parent / "tests/guards/crowd"


class Crowd:
    def __init__(self, site, kind, count):
        self.runner = site.start(0, [CROWD, kind, count], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert self.runner.stdout.readline() == "ready\n"

    def finish(self):
        self.runner.communicate("\n", timeout=120)
        assert self.runner.returncode == 0


def reads_by(pid):
    return int(re.search(r"syscr: (\d+)", Path(f"/proc/{pid}/task/{pid}/io").read_text())[1])


def family_of(pid):
    children = [int(child) for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split()]
    return children + [relative for child in children for relative in family_of(child)]


def freeze_and_thaw(site):
    site.drill("blackout")
    eventually(lambda: "programs frozen" in site.log())
    site.drill("heal")
    eventually(lambda: "programs thawed" in site.log())


def test_a_column_is_recalled_from_under_many_readers(site):
    readers = Crowd(site, "attached", 1500)
    site.run(1, [CROWD, "column", 16384], timeout=300)
    readers.finish()
    site.assert_unharmed()


def test_a_signal_for_a_group_reads_nothing_of_other_groups(site):
    sleepers, groups = Crowd(site, "calling", 300), Crowd(site, "groups", 100)
    before = reads_by(site.pid("node0/agent.pid"))
    groups.finish()
    assert reads_by(site.pid("node0/agent.pid")) - before < 300 * 100 / 2
    sleepers.finish()


def test_new_processes_are_not_compared_with_every_attached_one(site):
    segment = site.bystander("c('shmget', 0, PAGE, 0o666)")
    users = [(user, user(f"c('shmat', {segment}, 0, 0)")) for user in (site.bystander, site.user(61001, 1))]

    def move_a_page_for_a_while():  # each move starts a search for sleepers, and one a second lists the processes
        for _ in range(25):
            for user, address in users:
                user(f"store({address}, 1)")
            time.sleep(0.1)

    attached = Crowd(site, "attached", 300)
    move_a_page_for_a_while()
    before = reads_by(site.pid("node0/agent.pid"))
    newcomers = Crowd(site, "idle", 300)
    move_a_page_for_a_while()
    assert reads_by(site.pid("node0/agent.pid")) - before < 300 * 300 / 2
    newcomers.finish()
    attached.finish()


def test_a_freeze_reads_nothing_of_each_process_while_the_fence_is_set(site):
    idlers = Crowd(site, "idle", 500)
    before = reads_by(site.pid("node0/run/warden.pid"))
    freeze_and_thaw(site)
    assert reads_by(site.pid("node0/run/warden.pid")) - before < 500
    idlers.finish()


def test_a_freeze_starts_no_process_for_a_sleeping_call(site):
    sleepers = Crowd(site, "calling", 20)
    freeze_and_thaw(site)
    statuses = [Path(f"/proc/{pid}/status").read_text() for pid in family_of(sleepers.runner.pid)]
    assert len(statuses) > 20 and all("TracerPid:\t0\n" in status for status in statuses)
    sleepers.finish()
