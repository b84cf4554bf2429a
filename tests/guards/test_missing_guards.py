"""What a user can still do to others. Each test states the guard that is missing, and is expected to fail."""

import select
import subprocess

import pytest


def known(name):
    return pytest.mark.xfail(raises=AssertionError, reason=f"known issue: {name}")


@known("user-gets-userfaultfd")
def test_a_user_cannot_make_a_privileged_userfaultfd(site):
    assert site.rogue("error_of(lambda: Pager().new_userfault())") is not None


@pytest.mark.parametrize("home", [0, pytest.param(1, marks=pytest.mark.xfail(raises=AssertionError, reason="known issue: user-sees-past-hidepid"))], ids=["same-node", "other-node"])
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
