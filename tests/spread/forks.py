"""Runs jobs whose master is a piece of Python, and only forks its workers."""

import subprocess
import textwrap

from jobs import master

PRELUDE = """
import collections
libc.syscall(14, SIG_BLOCK, (ctypes.c_long * 1)(1 << 32), None, 8)  # the timer's signal, so only a call moves a child
libc.shmat.restype = ctypes.c_long
Status = collections.namedtuple("Status", "count last_pid attached detached")
def attach(): return (id := libc.shmget(0, 8192, 0o600)), ctypes.c_void_p(libc.shmat(id, None, 0))
def status(id):
    if libc.shmctl(id, 2, state := (ctypes.c_long * 14)()) == 0: return Status(state[11], state[10] >> 32, state[7], state[8])
def arrive():
    libc.semget(77, 0, 0)
    assert node() != HOME or not MUST_MOVE
def fork(work):
    global HOME
    HOME = node()
    if pid := os.fork(): return pid
    try: work()
    except BaseException as error: say(repr(error))
    os._exit(0)
def start(work): return fork(lambda: (arrive(), work()))
def mover_of(pid):
    "It has the child's memory open."
    for each in range(pid + 1, int(open("/proc/sys/kernel/ns_last_pid").read()) + 1):
        try:
            if open(f"/proc/{each}/comm").read() == "keyspan-mover\\n" and \\
               f"/proc/{pid}/mem" in [os.readlink(file) for file in os.scandir(f"/proc/{each}/fd")]: return each
        except OSError: pass
"""


def forking(code, must_move=False):
    return master(f"MUST_MOVE = {must_move}" + PRELUDE + textwrap.dedent(code))


def options_for(name, nodes, more):
    return [0, "--spread-forks", name, *(["--nodes", nodes] if nodes else []), *more]


def move(cluster, program, *options, name="python3", nodes="node[1-3]"):
    return cluster.run(options_for(name, nodes, options), program, stdin=subprocess.DEVNULL)


def start_moving(cluster, program, *options, name="python3", nodes="node[1-3]"):
    return cluster.start(options_for(name, nodes, options), program, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                         stderr=subprocess.PIPE)
