"""Keyspan does not see a library's inline wait4 or execve. Their news must still not overtake their effects.
An inline call that the tracer carries out must give way to a handler, as libc's does."""

import errno
import signal

import pytest
from localcluster import BIN, eventually
from test_ends import HOLD, machines, world  # noqa: F401 (fixtures)

LIBRARY = f"ctypes.CDLL('{BIN.parent}/tests/clients/libinline_lives.so')"


def test_an_inline_wait_is_followed_by_the_undo(world):
    id = world.set(1)
    reader, writer = world.victim("os.pipe()")
    child = world.victim(f"os.fork() or (semop({id}, {HOLD}), os.read({reader}, 1), os._exit(0))")
    eventually(lambda: world.observer(f"semctl({id}, GETVAL)") == 0)
    with world.slow():
        assert world.victim(f"os.write({writer}, b'.') and {LIBRARY}.wait_for({child})") == child
        assert world.observer(f"semctl({id}, GETVAL)") == 1


def test_an_inline_exec_is_followed_by_the_detach(world):
    id = world.segment()
    assert world.victim(f"shmat({id})") == 0
    with world.slow():
        assert world.victim(f"{LIBRARY}.become_sleeper()") == "ended"
        assert world.observer(f"nattch({id})") == 0


@pytest.mark.parametrize("handler_returns", [False, True])
def test_a_signalled_inline_sleeper_takes_what_comes_later_only_if_its_handler_returns(world, handler_returns):
    id = world.set(0)
    alarm = int(signal.SIGALRM)
    world.victim(f"libc.signal({alarm}, libc.getpid)" if handler_returns else f"leave_on({alarm})")
    library = f"ctypes.CDLL('{BIN.parent}/tests/clients/libinline_calls.so')"
    world.victim.begin(f"{library}.inline_call(65, {id}, struct.pack('Hhh', 0, -1, 0), 1)")  # semop
    eventually(lambda: world.observer(f"semctl({id}, GETNCNT)") == 1)
    with world.slow(seconds=0.2):
        world.victim.signal(alarm)
        eventually(lambda: not world.victim.is_about_to_handle(alarm), pause=0.001)
        assert world.observer(f"semop({id}, (0, 1, 0))") == 0
    outcome = world.victim.result(), world.observer(f"semctl({id}, GETVAL)")
    assert outcome in ([(0, 0), (-errno.EINTR, 1)] if handler_returns else [("ended", 1)])
