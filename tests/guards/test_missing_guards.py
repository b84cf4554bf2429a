"""What a user can still do to others. Each test states the guard that is missing, and is expected to fail."""

import select
import subprocess
import time
from pathlib import Path

import pytest
from conftest import User
from localcluster import eventually
from support import configured, program_of


def known(name, is_race=False):
    return pytest.mark.xfail(strict=not is_race, raises=AssertionError, reason=f"known issue: {name}")


@known("user-gets-userfaultfd")
def test_a_user_cannot_make_a_privileged_userfaultfd(site):
    assert site.rogue("error_of(lambda: Pager().new_userfault())") is not None


@pytest.mark.parametrize("home", [0, pytest.param(1, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: user-sees-past-hidepid"))], ids=["same-node", "other-node"])
def test_hidepid_hides_other_users_programs(site, home):
    others = site.user(61005, home)("os.getpid()")
    look = f"test -e /proc/$$/cmdline && ipcmk --shmem 1 >/dev/null && ls /proc/{others}/cmdline 2>&1 | grep -c 'No such'"
    run = site.command(0, ["setpriv", "--reuid=61006", "--regid=61006", "--clear-groups", "sh", "-c", look])
    hidden = ["unshare", "--mount", "sh", "-c", 'mount -t proc -o hidepid=invisible proc /proc && exec "$@"', "sh", *run]
    assert subprocess.run(hidden, cwd="/", capture_output=True, text=True).stdout == "1\n"


@known("user-keeps-a-page")
def test_a_user_cannot_keep_a_page_from_other_nodes(site):
    segment = site.rogue("c('shmget', 0, PAGE, 0o666)")
    address = site.rogue(f"c('shmat', {segment}, 0, 0)")
    site.rogue(f"store({address}, 1)")
    site.rogue(f"os.splice(descriptor_of({segment}, 0), os.pipe()[1], PAGE, 0)")
    other = site.user(61005, 1)
    other.begin(f"store(c('shmat', {segment}, 0, 0), 2)")
    assert select.select([other.process.stdout], [], [], 8)[0]


@known("user-stalls-agent", is_race=True)
def test_one_stalled_write_after_another_stalls_nobody_else(site):
    """A user with subordinate ids gets patience for each. The bystander must be served while the holder lives."""
    served_in_time = []
    for uid in range(61010, 61013):
        rogue, reader = site.user(uid), site.user(uid)
        segment = rogue("c('shmget', 0, 16 * PAGE, 0o600)")
        address = reader(f"c('shmat', {segment}, 0, 0)")
        rogue(f"stall_in_a_child(descriptor_of({segment}, 0))")
        where = Path(f"/proc/{program_of(reader.process)}/wchan")

        def is_killed():
            return f"of user {uid}" in site.log()

        reader.begin(f"store({address} + 9 * PAGE, 5)")
        eventually(lambda: "userfault" in where.read_text() or is_killed())
        time.sleep(0.05)
        site.bystander("work()")
        served_in_time.append(not is_killed())
        reader.process.stdout.readline()
    assert all(served_in_time)


@known("user-takes-all")
def test_a_users_threads_leave_pids_for_another_user(tmp_path):
    with configured(tmp_path, 1, "pids_per_node = 1000") as cluster:
        rogue, other = User(cluster, 61002), User(cluster, 61001)
        rogue("start_threads(1000)")
        assert other("os.waitpid(child, 0)[0] if (child := kernel('fork') or os._exit(0)) > 0 else 0") // 1000 == other("os.getpid()") // 1000


def test_a_node_has_no_real_set_through_which_a_user_could_mislead_its_agent(site):
    """The call goes straight to the kernel, as the shim's own do."""
    user = ["setpriv", "--reuid=61002", "--regid=61002", "--clear-groups"]
    mute = ["perl", "-MIPC::SysV=SETVAL", "-e", "print semctl(0, 0, SETVAL, 0) ? 'muted' : 'refused'"]
    namespace = f"--ipc=/proc/{program_of(site.rogue.process)}/ns/ipc"
    assert subprocess.check_output(["nsenter", namespace, *user, *mute], text=True) == "refused"
