"""What a user can still do to others. Each test states the guard that is missing, and is expected to fail."""

import select

import pytest


def known(name):
    return pytest.mark.xfail(raises=AssertionError, reason=f"known issue: {name}")


@known("user-gets-userfaultfd")
def test_a_user_cannot_make_a_privileged_userfaultfd(site):
    assert site.rogue("error_of(lambda: Pager().new_userfault())") is not None


@known("user-keeps-a-page")
def test_a_user_cannot_keep_a_page_from_other_nodes(site):
    segment = site.rogue("c('shmget', 0, PAGE, 0o666)")
    address = site.rogue(f"c('shmat', {segment}, 0, 0)")
    site.rogue(f"store({address}, 1)")
    site.rogue(f"os.splice(descriptor_of({segment}, 0), os.pipe()[1], PAGE, 0)")
    other = site.user(61005, 1)
    other.begin(f"store(c('shmat', {segment}, 0, 0), 2)")
    assert select.select([other.process.stdout], [], [], 8)[0]
