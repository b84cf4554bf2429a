"""An agent that is short of descriptors or tasks refuses or waits. It kills nobody, and does not end."""

import contextlib
import errno
import os
import resource
import signal
from pathlib import Path

import pytest
from localcluster import eventually


@contextlib.contextmanager
def descriptors(agents, most):
    limit = resource.prlimit(agents[0], resource.RLIMIT_NOFILE)
    resource.prlimit(agents[0], resource.RLIMIT_NOFILE, (most, limit[1]))
    yield
    resource.prlimit(agents[0], resource.RLIMIT_NOFILE, limit)


@contextlib.contextmanager
def no_new_tasks(agents):
    root = Path("/sys/fs/cgroup/pids" if os.path.exists("/sys/fs/cgroup/pids") else "/sys/fs/cgroup")
    group = root / f"keyspan-test-{os.getpid()}"
    group.mkdir()
    try:
        if not (group / "pids.max").exists():
            pytest.skip("the pids controller is off")
        (group / "pids.max").write_text("0")
        for agent in agents:
            (group / "cgroup.procs").write_text(str(agent))
        yield
    finally:
        for member in (group / "cgroup.procs").read_text().split():
            (root / "cgroup.procs").write_text(member)
        group.rmdir()


def agents_of(site):
    return [site.pid(f"node{node}/agent.pid") for node in range(site.nodes)]


def test_attachments_leave_descriptors_for_programs(site):
    segment = site.bystander("c('shmget', 0, PAGE, 0o600)")
    assert site.bystander(f"c('shmat', {segment}, 0, 0)") > 0
    with descriptors(agents_of(site), 512):
        results = site.rogue("[c('shmat', c('shmget', 0, PAGE, 0o600), 0, 0) for _ in range(512)]")
        assert results[0] > 0 and results[-1] == -errno.ENOMEM
        assert site.bystander(f"c('shmat', {segment}, 0, 0)") > 0
        assert site.user(61001)(f"store(c('shmat', {segment}, 0, 0), 7)") == 7


def test_a_users_attachments_leave_room_for_another_users(site):
    with descriptors(agents_of(site), 512):
        site.rogue("[c('shmat', c('shmget', 0, PAGE, 0o600), 0, 0) for _ in range(512)]")
        assert site.bystander("c('shmat', c('shmget', 0, PAGE, 0o600), 0, 0)") > 0


@pytest.mark.parametrize("taking", ["[call_in_a_child() for _ in range(300)]", "hold_connections('programs.sock', 600)"], ids=["processes", "connections"])
def test_a_users_programs_leave_room_for_another_users(site, taking):
    with descriptors(agents_of(site), 512):
        site.rogue(taking)
        site.assert_unharmed()


def test_a_refusal_that_crosses_the_request_ends_no_program(site):
    with descriptors(agents_of(site), 512):
        site.rogue("[call_in_a_child() for _ in range(150)]")
        with descriptors(agents_of(site), 448):
            # The agent may find room meanwhile, and then the key's absence is the answer.
            calls = "os.close(2) or os._exit(next((error for _ in range(30000) if (error := -c('semget', 1, 1, 0)) != errno.ENOMEM), 0))"
            assert site.rogue(f"os.waitstatus_to_exitcode(os.waitpid(os.fork() or {calls}, 0)[1])") in (0, errno.ENOENT)


def test_programs_past_the_last_descriptors_get_enomem(site):
    with descriptors(agents_of(site), 256):
        assert set(site.rogue("[call_in_a_child() for _ in range(200)]")) == {0, errno.ENOMEM}
        for _ in range(8):
            result = site.bystander("c('shmat', c('shmget', 0, PAGE, 0o600), 0, 0)")
            assert result > 0 or result == -errno.ENOMEM
    site.assert_unharmed()


@pytest.mark.parametrize("shortage", [no_new_tasks, lambda agents: descriptors(agents, 24)], ids=["tasks", "descriptors"])
def test_an_agent_that_cannot_start_its_warden_tries_again(site, shortage):
    agents = agents_of(site)
    with shortage(agents):
        os.kill(site.pid("node0/run/warden.pid"), signal.SIGKILL)
        eventually(lambda: "cannot serve programs yet" in site.log(), 30)
    eventually(lambda: site.run(0, ["ipcmk", "--queue"], check=False).returncode == 0)
    assert site.user(61003)("work()")
    assert agents_of(site) == agents and all(os.readlink(f"/proc/{agent}/exe") for agent in agents)
