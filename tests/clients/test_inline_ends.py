"""Keyspan does not see a library's inline wait4 or execve. Their news must still not overtake their effects."""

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
