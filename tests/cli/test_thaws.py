"""What a freeze leaves behind: threads that could not be stopped in time, and descriptors."""

import os
import socket
import subprocess
from pathlib import Path

import pytest
from support import *

SIZE = 1 << 20


@pytest.mark.parametrize("program", ["late_page", "late_page-static"])
def test_a_call_whose_page_comes_after_the_thaw_cannot_tell_that_it_was_frozen(node, program):
    calls = {}
    for call in ["write", "recv", "epoll"]:
        (data, their_data), (page, their_page) = socket.socketpair(), socket.socketpair()
        data.settimeout(PATIENCE)
        with their_data, their_page:
            runner = node.start(0, [HELPERS / program, call], stdin=their_data, stdout=subprocess.PIPE, stderr=their_page)
        if call == "recv":
            data.sendall(bytes(8192))
        assert read_line(runner.stdout) == "waiting"
        calls[call] = data, page, runner
    for _ in range(2):
        node.tell("withhold-lease")
        node.expect("frozen")
        node.tell("renew-lease")
        node.expect("thawed")

    for _, page, _ in calls.values():
        page.send(b"x")
    assert len(calls["write"][0].makefile("rb").read(SIZE)) == SIZE
    calls["recv"][0].sendall(bytes(SIZE - 8192))
    calls["epoll"][0].send(b"x")
    results = {call: int(read_line(runner.stdout)) for call, (_, _, runner) in calls.items()}
    assert results == {"write": SIZE, "recv": SIZE, "epoll": 1}


def test_a_freeze_puts_no_descriptor_into_the_agents_table(node):
    """An expulsion ends the warden while it is frozen, so nobody would close it."""

    def pidfds():
        return sum("pidfd" in os.path.realpath(link) for link in Path(f"/proc/{node.agent.pid}/fd").iterdir())

    children = Path(f"/proc/{node.warden_pid}/task/{node.warden_pid}/children")
    before, family = pidfds(), children.read_text()
    node.tell("withhold-lease")
    node.expect("frozen")
    eventually(lambda: children.read_text() != family)
    assert pidfds() == before
