"""One user who takes all that they can is refused, and leaves enough for the others."""

import errno
import os
import resource
import struct
import time

import pytest


def cpu_seconds(pid):
    fields = open(f"/proc/{pid}/stat").read().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def test_slots(site):
    second, third = site.user(61002), site.user(61002)
    assert site.rogue("take_slots(4100)") == 4096
    assert second("take_slots(4000)") == 4000
    assert third("take_slots(100)") == 96
    site.assert_unharmed()


def test_silent_connections(site):
    descriptors = resource.prlimit(site.pid("node0/agent.pid"), resource.RLIMIT_NOFILE)[0]
    for name, allowed in (("programs.sock", 2048), ("pager.sock", min(descriptors // 16, 2048))):
        site.rogue(f"hold_connections('{name}', {allowed + 2})")
        assert site.rogue("kept[-1].recv(4)") in (b"", struct.pack("i", errno.ENOMEM))
    site.assert_unharmed()


def test_address_spaces(site):
    count, error = site.rogue("guard_until_refused()")
    assert count > 0 and error == -errno.ENOMEM
    site.assert_unharmed()


def test_refusals_do_not_fill_the_log(site):
    before = site.log().count("\n")
    started = time.monotonic()
    stranger = site.user(61002)
    if stranger("kernel('unshare', 0x30000000)") != 0:  # gives its children a pid namespace of their own
        pytest.skip("ordinary users cannot make user namespaces here")
    refused = "all(hello(int(os.readlink('/proc/self'))) for _ in range(500))"
    assert stranger(f"os.wait()[1] if os.fork() else os._exit(not {refused})") == 0
    assert 1 <= site.log().count("\n") - before <= 5 + time.monotonic() - started


def test_an_agent_with_no_descriptors_left_recovers(site):
    agent = site.pid("node0/agent.pid")
    limit = resource.prlimit(agent, resource.RLIMIT_NOFILE)
    segment = site.bystander("c('shmget', 0, PAGE, 0o600)")
    resource.prlimit(agent, resource.RLIMIT_NOFILE, (3, limit[1]))
    site.rogue("[hold_connections(name, 2) for name in ('programs.sock', 'pager.sock')]")
    site.knock()
    before = cpu_seconds(agent)
    time.sleep(2)
    assert cpu_seconds(agent) - before < 1, "it spins on a connection that it cannot accept"
    assert site.bystander(f"c('shmctl', {segment}, 2, ctypes.create_string_buffer(200))") == 0
    resource.prlimit(agent, resource.RLIMIT_NOFILE, limit)
    site.assert_unharmed()
