"""Whatever dies during its move, a forked child runs once or looks killed, and nothing is left."""

import os
import signal
import subprocess
import textwrap
from pathlib import Path

import pytest
from forks import forking, start_moving
from jobs import SpreadCluster
from localcluster import BIN, BareKernel, eventually
from test_suite import living_in, state_of

# A child that gets past a step before it can be held there runs, and another is tried.
STEPS = """
ballast = b"x" * (64 << 20); id, _ = attach(); lock = libc.semget(0, 1, 0o600)
def work():
    semop(lock, 1, 0x1000)
    with open(f"ran{os.getpid()}", "a") as log: log.write(f"{'home' if node() == HOME else 'away'} {status(id).count > 1} ")
def read(pid, name):
    try: return open(f"/proc/{pid}/{name}").read()
    except OSError: return ""
def state(pid): return read(pid, "stat").rpartition(") ")[2][:1]
def until(condition):
    while not (found := condition()): time.sleep(.001)
    return found
def stop(pid):
    libc.kill(pid, SIGSTOP); until(lambda: state(pid) in "TZ")
def hold(step):
    "Returns the child, and what has been stopped to keep it at that step."
    while True:
        pid = fork(work)
        mover = until(lambda: mover_of(pid) or state(pid) == "Z" and -1)
        if mover > 0 and step == "copying":
            until(lambda: int((read(mover, "io") + " 0 99999999").split()[1]) > 16 << 20); stop(mover)
            if state(mover) == "T" and int(read(mover, "io").split()[1]) < 48 << 20: return pid, mover
            libc.kill(mover, SIGCONT)
        if mover > 0 and step != "copying":
            stop(pid)
            if "python" in read(pid, "maps") and not os.path.exists(f"ran{pid}"):
                until(lambda: state(mover) in "Z"); return pid, pid
            os.kill(pid, SIGCONT)
        wait(pid)
def hold_all(*steps):
    held = [hold(step) for step in steps]
    say(*[pid for pid, _ in held], status(id).count); until(lambda: os.path.exists("go"))
    return held
def finish(held):
    for _, stopped in held: libc.kill(stopped, SIGCONT)
    for pid, _ in held: say(wait(pid), open(f"ran{pid}").read() if os.path.exists(f"ran{pid}") else "never")
    say(status(id).count, libc.semctl(lock, 0, 12))
"""


def start_held(cluster, code):
    job = start_moving(cluster, forking(STEPS + code), nodes="node3")
    *pids, count = map(int, job.stdout.readline().split())
    assert count == len(pids) + 1
    return job, pids


def go_on(job, folder):
    (folder / "go").touch()
    out, errors = job.communicate(timeout=60)
    return [line.strip() for line in out.splitlines()], errors.splitlines()


def read_proc(name):
    """Empty if the process or thread has gone since it was listed."""
    try:
        return Path("/proc", name).read_text()
    except (FileNotFoundError, ProcessLookupError):
        return ""


def helpers_of(cluster, node=3):
    """Its templates."""
    tasks = f"{cluster.status()['local'][node]['agent_pid']}/task"
    found = [int(pid) for each in os.listdir(f"/proc/{tasks}") for pid in read_proc(f"{tasks}/{each}/children").split()]
    return [pid for pid in found if read_proc(f"{pid}/comm") == "keyspan-spread\n"]


def copy_of(pid, folder):
    """As this machine numbers it. Only the copy is traced, by its runner."""
    statuses = {each: read_proc(f"{each}/status") for each in living_in(folder)}
    [found] = [each for each, text in statuses.items() if f"\t{pid}\nNSpgid" in text and "TracerPid:\t0" not in text]
    return found, int(statuses[found].split("PPid:")[1].split()[0])


def leaves_nothing(cluster, folder):
    eventually(lambda: not living_in(folder) and not helpers_of(cluster))


def test_a_child_that_is_held_up_moves_all_the_same(cluster, folder):
    job, _ = start_held(cluster, "finish(hold_all('built', 'copying'))")
    assert go_on(job, folder) == (["0 away True", "0 away True", "1 0"], [])
    leaves_nothing(cluster, folder)


@pytest.mark.parametrize("step", ["copying", "built"])
def test_a_child_that_is_killed_as_it_moves_never_runs(cluster, folder, step):
    job, _ = start_held(cluster, f"held = hold_all('{step}'); os.kill(held[0][0], SIGKILL); finish(held)")
    assert go_on(job, folder) == (["9 never", "1 0"], [])
    leaves_nothing(cluster, folder)


def test_a_child_that_is_killed_as_it_moves_takes_no_other_along(cluster, folder):
    """One has moved to that node before, and the other belongs to another job there."""
    stranger = cluster.start(3, ["sh", "-c", "echo; read line"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    stranger.stdout.readline()
    job = start_moving(cluster, forking(STEPS + textwrap.dedent("""
        gate = libc.semget(0, 1, 0o600); sibling = start(lambda: semop(gate, -1))
        until(lambda: libc.semctl(gate, 0, 14) == 1)
        pid, _ = hold("built"); os.kill(pid, SIGKILL); say(wait(pid))
        semop(gate, 1); say(wait(sibling))
    """), must_move=True), nodes="node3")
    out = job.communicate(timeout=60)[0]
    stranger.communicate("\n", timeout=60)
    assert (out, stranger.returncode) == ("9\n0\n", 0)
    leaves_nothing(cluster, folder)


def test_a_child_whose_mover_is_killed_stays(cluster, folder):
    job, _ = start_held(cluster, "held = hold_all('copying'); os.kill(held[0][1], SIGKILL); finish(held)")
    out, [line] = go_on(job, folder)
    assert out == ["0 home True", "1 0"] and line.endswith("its mover has failed")
    leaves_nothing(cluster, folder)


def test_a_child_whose_template_is_killed_as_it_copies_stays(cluster, folder):
    job, _ = start_held(cluster, "finish(hold_all('copying'))")
    for each in helpers_of(cluster):
        os.kill(each, signal.SIGKILL)
    out, [line] = go_on(job, folder)
    assert out == ["0 home True", "1 0"] and line.endswith("was killed")
    leaves_nothing(cluster, folder)


def test_children_outlive_their_template_and_the_next_gets_another(cluster, folder):
    job, _ = start_held(cluster, "held = hold_all('built', 'copying'); say(wait(fork(work))); finish(held)")
    [template] = helpers_of(cluster)
    assert Path(f"/proc/{template}/mem").stat().st_uid == 0
    os.kill(template, signal.SIGKILL)
    eventually(lambda: not helpers_of(cluster))
    assert go_on(job, folder) == (["0", "0 away True", "0 away True", "1 0"], [])
    leaves_nothing(cluster, folder)


@pytest.mark.parametrize("victim", [0, 1], ids=["copy", "runner"])
def test_a_child_whose_whole_copy_is_killed_stays_or_looks_killed(cluster, folder, victim):
    job, [pid] = start_held(cluster, "finish(hold_all('built'))")
    os.kill(copy_of(pid, folder)[victim], signal.SIGKILL)
    assert go_on(job, folder)[0] in (["0 home True", "1 0"], ["9 never", "1 0"])
    leaves_nothing(cluster, folder)


def test_a_signal_from_the_copys_node_reaches_a_child_that_then_stays(cluster, folder):
    job, [pid] = start_held(cluster, "held = hold_all('built'); os.setpgid(held[0][0], 0); finish(held)")
    cluster.run(3, ["sh", "-c", f"kill -USR1 {pid}"])
    out, [line] = go_on(job, folder)
    assert out == ["10 never", "1 0"] and line.endswith("its process group has changed as it moved")
    leaves_nothing(cluster, folder)


def test_children_outlive_the_node_that_they_were_moving_to(folder):
    with SpreadCluster(nodes=4) as cluster:
        job, _ = start_held(cluster, "finish(hold_all('built', 'copying'))")
        before = state_of(cluster, "node3")["incarnation"]
        cluster.drill("crash", 3)
        eventually(lambda: state_of(cluster, "node3")["incarnation"] != before)
        out, lines = go_on(job, folder)
        assert out == ["0 home True", "0 home True", "1 0"] and len(lines) == 2


def test_no_copy_outlives_its_childs_node(folder):
    with SpreadCluster(nodes=4) as cluster:
        job, pids = start_held(cluster, "libc.shmctl(id, 0, None); finish(hold_all('built', 'copying'))")
        cluster.drill("crash", 0)
        leaves_nothing(cluster, folder)
        assert not [pid for pid in pids if (folder / f"ran{pid}").exists()]
        eventually(lambda: "0x" not in cluster.run(1, ["ipcs", "-m"]).stdout)


def test_a_forked_suite_gives_the_kernels_image_through_a_crash(folder):
    program = [BIN.parent / "tests/spread/migrate", 8, 100, "fork"]
    with BareKernel() as kernel:
        image = kernel.run(0, program).stdout.splitlines()[-1]
    (folder / "hold").touch()
    with SpreadCluster(nodes=4) as cluster:
        job = start_moving(cluster, program, "--per-node", 2, name="migrate", nodes=None)
        assert [job.stdout.readline() for _ in range(16)].count("holding\n") == 8
        cluster.drill("crash", 3)
        assert job.stdout.readline() == "died 9\n"
        (folder / "hold").unlink()
        assert job.stdout.read().splitlines() == ["died 9", image]
        assert (job.wait(120), job.stderr.read()) == (0, "")
