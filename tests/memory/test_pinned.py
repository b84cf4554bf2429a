"""Real threads on a pinned page. Each addition to its counter must take effect exactly once."""

import contextlib
import os
import select
import signal
import subprocess
import time
from pathlib import Path

import pytest
from localcluster import BIN, LocalCluster, eventually
from puppet import host_pid
from support import runs_no_further

PROGRAM = BIN / "memory_remote_exec"


def start(cluster, node, mode):
    return cluster.start(node, [PROGRAM, mode], stdin=subprocess.PIPE, stdout=subprocess.PIPE)


def prepare(cluster, node, mode):
    """Attaches now, before any cut. The result runs the mode, and gives its output."""
    program = cluster.start(node, [PROGRAM, mode, "on-cue"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert program.stdout.readline() == "attached\n"

    def run():
        output, _ = program.communicate(timeout=120)
        assert program.returncode == 0
        return output

    return run


def end(programs):
    for program in programs:
        program.stdin.close()
    assert [program.wait(timeout=60) for program in programs] == [0] * len(programs)


def finish(cluster, programs):
    end(programs)
    added = [int(program.stdout.read()) for program in programs]
    assert int(cluster.run(0, [PROGRAM, "total"]).stdout) == sum(added)
    return added


def await_remote_execs(cluster, node, count, unless=lambda: False):
    def counted():
        return cluster.ask_agent(node, "activity")["counters"]["page_visits"]

    goal = counted() + count
    eventually(lambda: counted() >= goal or unless())


@pytest.fixture
def crowd(cluster):
    cluster.run(0, [PROGRAM, "set-up"])
    return [start(cluster, node, "steady") for node in range(3)]


@pytest.mark.parametrize("mode", "signals stops kills debugger awkward read-only vectors".split())
def test_a_remote_exec_is_invisible(cluster, crowd, mode):
    program = start(cluster, 3, mode)
    await_remote_execs(cluster, 3, 1000)
    finish(cluster, [*crowd, program])


@pytest.mark.parametrize("mode", "threads execs threads-that-block threads-and-stops threads-and-kills".split())
def test_worker_threads_run_at_the_page(cluster, crowd, mode):
    program = start(cluster, 3, mode)
    await_remote_execs(cluster, 3, 1000, unless=program.poll)
    finish(cluster, [*crowd, program])


@pytest.mark.parametrize("mode", "changing-data ignored-signals threads-and-signals thread-with-children".split())
def test_a_process_with_threads_is_not_disturbed(cluster, crowd, mode):
    program = start(cluster, 3, mode)
    goal = cluster.ask_agent(3, "activity")["counters"]["page_faults"] + 1000
    eventually(lambda: cluster.ask_agent(3, "activity")["counters"]["page_faults"] >= goal)
    finish(cluster, [*crowd, program])


def is_held(pid):
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return "tracing stop" in Path(f"/proc/{pid}/status").read_text()
    return False


def hold_in_a_remote_exec(cluster, node, pid, *cut):
    """Makes that cut again and again, until it has caught the process in a remote execution."""

    def is_held_through_a_cut():
        cluster.drill(*cut)
        time.sleep(0.1)
        if is_held(pid):
            return True
        cluster.drill("heal")
        await_remote_execs(cluster, node, 200)
        return False

    eventually(is_held_through_a_cut)


@pytest.fixture
def patient(tmp_path):
    """A cluster whose lease is so long that it ends no program, and a crowd on its first three nodes."""
    (tmp_path / "config.toml").write_text("lease_ms = 60000\n")
    with LocalCluster(5, ["--config", tmp_path / "config.toml"]) as cluster:
        cluster.run(0, [PROGRAM, "set-up"])
        yield cluster, [start(cluster, node, "steady") for node in range(3)]


def test_a_remote_exec_sees_what_another_process_wrote_to_its_private_memory(patient):
    cluster, _ = patient
    loader = start(cluster, 4, "outside-data")
    address = int(loader.stdout.readline(), 16)
    await_remote_execs(cluster, 4, 100)
    pid = host_pid(loader, PROGRAM)
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        for value in range(1, 9):  # a cut may hold up only the answer
            announce = prepare(cluster, 0, "announce")
            hold_in_a_remote_exec(cluster, 4, pid, "cut", "4")
            os.pwrite(memory.fileno(), bytes([value]), address)
            announce()
            cluster.drill("heal")
            await_remote_execs(cluster, 4, 100, unless=loader.poll)
            assert loader.poll() is None


def kill_in_a_remote_exec(cluster, node, program, *cut, by=signal.SIGKILL):
    """Returns once the program is in its exit, with the cut still on. The result waits for its end."""
    await_remote_execs(cluster, node, 200)
    victim = host_pid(program, PROGRAM)
    hold_in_a_remote_exec(cluster, node, victim, *cut)
    ended = open(os.pidfd_open(victim))
    os.kill(victim, by)
    eventually(lambda: runs_no_further(victim) and not is_held(victim), patience=20)
    assert not select.select([ended], [], [], 0)[0]
    return lambda: select.select([ended], [], [], 60)[0]


@pytest.mark.parametrize("fatal", [signal.SIGKILL, signal.SIGTERM])
def test_a_kill_needs_no_answer_from_the_shard(patient, fatal):
    cluster, crowd = patient
    ends = kill_in_a_remote_exec(cluster, 0, crowd[0], "blackout", by=fatal)
    cluster.drill("heal")
    assert ends()
    await_remote_execs(cluster, 1, 200)


def test_no_handler_saves_a_process_that_was_given_up_for_dead(patient):
    """It would repeat its addition."""
    cluster, _ = patient
    for _ in range(3):  # it rightly survives if the shard's answer was already on the node
        program = start(cluster, 4, "shutdown")
        await_remote_execs(cluster, 4, 200)
        victim = host_pid(program, PROGRAM)
        hold_in_a_remote_exec(cluster, 4, victim, "blackout")
        for number in signal.SIGUSR1, signal.SIGTERM:
            os.kill(victim, number)
        eventually(lambda: not is_held(victim))
        cluster.drill("heal")
        program.stdin.close()
        if program.wait(timeout=60) != 0:
            break
    assert program.returncode == -signal.SIGTERM


def test_a_process_that_died_during_a_cut_stores_nothing_later(patient):
    cluster, _ = patient
    for _ in range(10):  # the shard declines the store if it still suspects the node
        read_total = prepare(cluster, 0, "doomed-total")
        ends = kill_in_a_remote_exec(cluster, 4, start(cluster, 4, "doomed"), "cut", "4")
        cluster.drill("heal")
        assert ends()
        before = read_total()
        assert cluster.run(4, [PROGRAM, "doomed-total"]).stdout == before


@pytest.mark.parametrize("mode", ["ring", "variable-ring"])
def test_a_critical_section_takes_one_remote_exec(cluster, crowd, mode):
    program = start(cluster, 3, mode)
    await_remote_execs(cluster, 3, 1000)
    rounds = finish(cluster, [*crowd, program])[-1]
    assert cluster.ask_agent(3, "activity")["counters"]["page_visits"] < 1.2 * rounds


def test_a_mutex_in_a_pinned_page_wakes_its_sleepers(cluster, crowd):
    def counted(name):
        return cluster.ask_agent(4, "activity")["counters"][name]

    # On a busy host the lockers queue up, and their sleeps unpin the page. New ones then take their place.
    lockers = []
    for _ in range(100):
        await_remote_execs(cluster, 0, 100)
        time.sleep(1)  # After a shorter pin, the wait for the next one doubles.
        moving = counted("page_misses") + 100
        lockers += [start(cluster, node, "mutex") for node in [2, 3, 3, 4, 4]]
        eventually(lambda: counted("page_visits") >= 500 or counted("page_misses") >= moving)
        end(lockers)
        if counted("page_visits") >= 500:
            break
    assert counted("page_visits") >= 500
    finish(cluster, [*crowd, *lockers])


def test_threads_in_a_burst_take_turns_beside_remote_execs(cluster, crowd):
    racers = [start(cluster, node, "bursts") for node in [2, 3, 3, 4]]
    eventually(lambda: int(cluster.run(0, [PROGRAM, "total"]).stdout) > 1_000_000)
    await_remote_execs(cluster, 0, 200)
    finish(cluster, [*crowd, *racers])


def test_status_marks_a_pinned_page(cluster, crowd):
    eventually(lambda: any(page["pinned"] and len(page["nodes"]) == 3 for page in cluster.status()["pages"]["hot"]))
    eventually(lambda: "pinned" in cluster.keyspan("status").stdout)
    finish(cluster, crowd)


def test_a_short_stall_does_not_send_a_pinned_page_round_its_users(cluster, crowd):
    def fetches():
        return sum(cluster.ask_agent(node, "activity")["counters"]["pages_fetched"] for node in range(3))

    costs = []
    for _ in range(4):
        await_remote_execs(cluster, 0, 500)
        before = fetches()
        cluster.drill("blackout")
        time.sleep(0.6)
        cluster.drill("heal")
        for node in range(3):
            await_remote_execs(cluster, node, 20)
        costs.append(fetches() - before)
    finish(cluster, crowd)
    assert min(costs) == 0, costs


def test_remote_execs_outlast_a_freeze(cluster, crowd):
    await_remote_execs(cluster, 0, 200)
    cluster.drill("blackout")
    eventually(lambda: all(cluster.ask_agent(node, "status")["frozen"] for node in range(3)))
    cluster.drill("heal")
    await_remote_execs(cluster, 0, 200)
    finish(cluster, crowd)


def test_a_node_with_a_remote_exec_in_flight_is_expelled_and_rejoins(cluster, crowd):
    await_remote_execs(cluster, 2, 200)
    before = cluster.ask_agent(2, "activity")["counters"]["page_visits"]
    cluster.drill("cut", "2")
    eventually(lambda: any(node["state"] == "expelled" for node in cluster.status()["nodes"]))
    cluster.drill("heal")
    assert crowd[2].wait(timeout=60) != 0
    eventually(lambda: cluster.run(2, [PROGRAM, "total"], check=False).returncode == 0)
    assert int(cluster.run(2, [PROGRAM, "total"]).stdout) >= before


def test_a_load_that_leads_to_a_store_waits_once(cluster):
    cluster.run(0, [PROGRAM, "updates"])
    assert cluster.ask_agent(0, "activity")["counters"]["page_misses"] < 300


def test_a_loop_over_another_nodes_data_does_not_wait_for_each_page(cluster):
    cluster.run(1, [PROGRAM, "fill"])
    cluster.run(0, [PROGRAM, "fill"])
    assert cluster.ask_agent(0, "activity")["counters"]["page_misses"] < 200
