"""Nobody can see a thread end, stop or run a handler until its call is settled."""

import contextlib
import os
import select
import signal
import time
from pathlib import Path

import pytest
from localcluster import BIN, BareKernel, LocalCluster, eventually, run_checked
from support import PairedCluster, program_of, state
from test_ends import OBSERVER, VICTIM, Puppet, World, machines, needs_a_brief_cut, taking, world  # noqa: F401 (fixtures)

HELD = BIN.parent / "tests/clients/held"
every_case = pytest.mark.parametrize("case", ["jump", "nested", "fork", "context", "pending", "group", "jail", "place", "socket"])
on_a_cluster = pytest.mark.parametrize("machines", ["long lease"], indirect=True)


@every_case
def test_linux_passes_each_case(case):
    with BareKernel() as kernel:
        assert kernel.run(0, [HELD, case]).stdout == ""


@every_case
@pytest.mark.parametrize("linking", ["", "-static"])
def test_a_call_is_one_step(cluster, case, linking):
    done = cluster.run(0, [f"{HELD}{linking}", case], check=False, timeout=100)
    assert (done.returncode, done.stdout, done.stderr) == (0, "", "")


@pytest.mark.parametrize("linking", ["", "-static"])
def test_a_cancelled_call_has_had_no_effect(cluster, linking):
    """POSIX asks for this. Before 2.41, glibc on Linux sometimes fails it."""
    done = cluster.run(0, [f"{HELD}{linking}", "cancel"], check=False, timeout=100)
    assert (done.returncode, done.stdout, done.stderr) == (0, "", "")


@pytest.fixture(scope="module")
def roomy(tmp_path_factory):
    config = tmp_path_factory.mktemp("roomy") / "config.toml"
    config.write_text("[limits]\nmsgmax = 65536\nmsgmnb = 65536\n")
    with LocalCluster(2, ["--config", config]) as made:
        yield made


@pytest.mark.parametrize("case", ["large", "shared"])
@pytest.mark.parametrize("linking", ["", "-static"])
def test_a_handler_that_jumps_finds_all_of_a_large_output(roomy, case, linking):
    done = roomy.run(0, [f"{HELD}{linking}", case], check=False, timeout=100)
    assert (done.returncode, done.stdout, done.stderr) == (0, "", "")


@pytest.mark.parametrize("linking", ["", "-static"])
def test_a_large_output_in_secret_memory_is_refused(roomy, linking):
    done = roomy.run(0, [f"{HELD}{linking}", "secret"], check=False, timeout=100)
    if done.returncode == 3:
        pytest.skip("memfd_secret gives no memory")
    assert (done.returncode, done.stdout) == (0, "")
    assert "stays in its queue" in done.stderr


@pytest.mark.parametrize("linking", ["", "-static"])
def test_a_large_message_makes_its_mapping_grow(roomy, linking):
    done = roomy.run(0, [f"{HELD}{linking}", "ungrown"], check=False, timeout=100)
    assert (done.returncode, done.stdout) == (0, "")


def await_hold(puppet):
    """Until its thread has been woken, and the kernel keeps it all the same."""
    eventually(lambda: state(puppet.host_pid) == "D", patience=5, pause=0.001, what="the hold")


def cut_off_in(world, call):
    world.machines.drill("cut", VICTIM)
    world.victim.begin(call)
    world.victim.await_call()
    world.machines.ask_agent(VICTIM, "activity")  # by then it has read the call


@on_a_cluster
@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP, signal.SIGALRM], ids=lambda number: number.name)
@pytest.mark.parametrize("operation", ["(0, 1, 0)", "(0, -1, 0)", "(0, -1, UNDO)"])
def test_no_call_takes_effect_after_its_thread_is_seen_to_leave_it(world, number, operation):
    id, victim = world.set(0), world.victim
    victim(f"libc.signal({int(signal.SIGALRM)}, libc.pause)")
    try:
        cut_off_in(world, f"semop({id}, {operation})")
        victim.signal(number)
        await_hold(victim)
        assert world.observer(f"semop({id}, (0, 1, 0))") == 0
        assert state(victim.host_pid) == "D" and not select.select([victim.link], [], [], 0)[0]
    finally:
        world.machines.drill("heal")
    if number == signal.SIGSTOP:
        victim.await_stop()
    elif number == signal.SIGALRM:
        eventually(lambda: Path(f"/proc/{victim.host_pid}/syscall").read_text().startswith("34 "))  # pause
    else:
        assert victim.result() == "ended"
    assert world.observer(f"semctl({id}, GETNCNT), semctl({id}, SETVAL, 0, 5)") == (0, 0)
    assert world.spawn(VICTIM)(f"semctl({id}, GETVAL)") == 5


@on_a_cluster
@pytest.mark.parametrize("kind", ["message", "value"])
@needs_a_brief_cut
def test_a_sleeper_that_is_killed_from_outside_keeps_what_it_was_served(world, kind):
    take, give, left = taking(world, kind)
    world.victim.begin(take)
    world.settle(world.victim)
    with world.slow(seconds=0.03):
        assert world.observer(give) == 0
        world.victim.signal(signal.SIGKILL)
    assert world.victim.result() in ("ended", 0, 4)
    assert world.observer(left) in ("EAGAIN", True)


@on_a_cluster
@pytest.mark.parametrize("kind", ["message", "value"])
@pytest.mark.parametrize("asleep", [True, False], ids=["asleep", "on its way"])
@pytest.mark.parametrize("has_handler", [True, False], ids=["handled", "fatal"])
def test_an_alarmed_call_leaves_what_is_posted_later_in_a_cut(world, kind, asleep, has_handler):
    take, give, left = taking(world, kind)
    if has_handler:
        world.victim(f"leave_on({int(signal.SIGALRM)})")
    try:
        if asleep:
            world.victim.begin(take)
            world.settle(world.victim)
            world.machines.drill("cut", VICTIM)
        else:
            cut_off_in(world, take)
        world.victim.signal(signal.SIGALRM)
        await_hold(world.victim)
        assert world.observer(give) == 0
    finally:
        world.machines.drill("heal")
    assert world.victim.result() == "ended"
    assert world.observer(left) == 0


@on_a_cluster
@pytest.mark.parametrize("kind", ["message", "value"])
def test_an_alarmed_call_leaves_what_is_posted_later_while_its_agent_is_stalled(world, kind):
    take, give, left = taking(world, kind)
    world.victim(f"leave_on({int(signal.SIGALRM)})")
    world.machines.drill("pause", VICTIM)
    try:
        world.victim.begin(take)
        world.victim.await_call()
        world.victim.signal(signal.SIGALRM)
        await_hold(world.victim)
        assert world.observer(give) == 0
    finally:
        world.machines.drill("resume", VICTIM)
    assert world.victim.result() == "ended"
    assert world.observer(left) == 0


@on_a_cluster
@pytest.mark.parametrize("kind", ["message", "value"])
@pytest.mark.parametrize("how, fault", [("exit", "cut"), ("exec", "cut"), ("kill", "cut"), ("kill", "pause")])
def test_a_sleeper_that_died_in_a_fault_leaves_what_is_posted_later(world, kind, how, fault):
    take, give, left = taking(world, kind)
    world.victim(f"in_thread(lambda: {take})")
    world.settle(world.victim)
    world.machines.drill(fault, VICTIM)
    try:
        if how == "kill":
            world.victim.signal(signal.SIGKILL)
        else:
            world.victim.begin("libc.exit(0)" if how == "exit" else "os.execv('/bin/true', ['true'])")
        time.sleep(0.5)
        assert world.observer(give) == 0
    finally:
        world.machines.drill(*(["heal"] if fault == "cut" else ["resume", VICTIM]))
    assert world.victim.result() == "ended"
    assert world.observer(left) == 0


@on_a_cluster
@pytest.mark.parametrize("past", ["passed over", "signalled"])
def test_nor_does_an_earlier_turn_or_signal_let_a_dead_sleeper_take_more(world, past):
    take, give, left = taking(world, "message")
    world.victim(f"libc.signal({int(signal.SIGUSR1)}, libc.getpid)")
    world.victim.begin(take)
    world.settle(world.victim)

    def is_suspected():
        return any(each["state"] == "suspected" for each in world.machines.ask_agent(OBSERVER, "status")["nodes"])

    try:
        world.machines.drill("cut", VICTIM)
        if past == "signalled":
            world.victim.signal(signal.SIGUSR1)
            await_hold(world.victim)
        else:
            assert world.observer(give) == world.observer(left) == 0
            world.machines.drill("heal")
            eventually(lambda: not is_suspected())
            assert world.observer(left) != 0  # the home has heard of the return too
            world.machines.drill("cut", VICTIM)
        world.machines.ask_agent(VICTIM, "activity")
        world.victim.signal(signal.SIGKILL)
        time.sleep(0.5)
        assert world.observer(give) == 0
    finally:
        world.machines.drill("heal")
    assert world.victim.result() == "ended"
    assert world.observer(left) == 0


@on_a_cluster
def test_a_signal_ends_a_sleep_though_a_sibling_runs_its_handler(world):
    take, _, _ = taking(world, "value")
    world.victim(f"libc.signal({int(signal.SIGALRM)}, libc.getpid)")
    masks = "[libc.pthread_sigmask(2, bytes([bits]) * 128, None) for bits in (255, 0)]"  # the second takes what is pending
    world.victim(f"in_thread(lambda: [({masks}, time.sleep(0.001)) for _ in range(60000)])")
    world.victim.begin(take)
    world.settle(world.victim)
    with world.slow():
        world.victim.signal(signal.SIGALRM)
    assert world.victim.result() == "EINTR"


@on_a_cluster
def test_a_kill_returns_only_once_its_targets_call_is_settled(world):
    id, killer = world.set(0), world.spawn(VICTIM)
    try:
        cut_off_in(world, f"semop({id}, (0, 1, 0))")
        killer.begin(f"os.kill({world.victim.pid}, 9)")
        await_hold(world.victim)
        assert not select.select([killer.link], [], [], 0.1)[0]
    finally:
        world.machines.drill("heal")
    assert killer.result() is None
    assert world.observer(f"semctl({id}, GETVAL)") == 1


@on_a_cluster
def test_a_call_that_only_reads_does_not_put_off_a_death(world):
    try:
        cut_off_in(world, f"semctl({world.set(0)}, GETVAL)")
        world.victim.signal(signal.SIGKILL)
        assert select.select([world.victim.pidfd], [], [], 8)[0]  # within the lease
    finally:
        world.machines.drill("heal")


@on_a_cluster
def test_sleepers_keep_their_places_and_hear_signals_after_their_nodes_freeze(world):
    id, signalled, later = world.set(0), world.spawn(VICTIM), world.spawn(1)
    signalled(f"libc.signal({int(signal.SIGALRM)}, libc.getpid)")
    for sleeper in world.victim, signalled, later:
        sleeper.begin(f"semop({id}, (0, -1, 0))")
        world.settle(sleeper)
    world.machines.drill("pause", VICTIM)
    eventually(lambda: state(world.victim.host_pid) == "D", pause=0.003, what="the freeze")
    world.machines.drill("resume", VICTIM)
    eventually(lambda: state(world.victim.host_pid) == state(signalled.host_pid) == "S")
    signalled.signal(signal.SIGALRM)
    assert signalled.result() == "EINTR"
    assert world.observer(f"semop({id}, (0, 1, 0))") == 0
    assert world.victim.result() == 0
    assert world.observer(f"semctl({id}, GETNCNT)") == 1


def test_a_caller_ends_without_an_answer_when_its_agent_is_lost(tmp_path):
    with LocalCluster(1) as alone:
        caller = Puppet(alone, 0, tmp_path)
        caller.begin("semop(libc.semget(0, 1, 0o600), (0, -1, 0))")
        eventually(lambda: any(found.get("sleepers") for found in alone.ask_agent(0, "objects")["objects"]))
        os.kill(int((alone.directory / "node0/agent.pid").read_text().split()[0]), signal.SIGKILL)
        assert caller.result() == "ended"
        assert select.select([caller.pidfd], [], [], 60)[0]


def test_no_write_of_a_message_outlasts_its_nodes_expulsion(tmp_path):
    with PairedCluster(4) as cluster:
        world = World(cluster, tmp_path)
        queue, attach = world.make("libc.msgget({key}, 0o1600)", apart=(2, VICTIM)), f"libc.shmat({world.segment()}, None, 0)"
        world.spawn(2)(f"ctypes.memset({attach}, 1, 1), msgsnd({queue})")
        agent = int((cluster.directory / f"node{VICTIM}/agent.pid").read_text().split()[0])

        def is_writing():
            while True:  # ps can take much of the paused node's lease
                with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # a thread has ended
                    return any("userfault" in place.read_text() for place in Path(f"/proc/{agent}/task").glob("*/wchan"))

        buffer = world.victim(attach)
        cluster.drill("pause", 2)
        try:
            world.victim.begin(f"libc.msgrcv({queue}, ctypes.c_long({buffer}), 4, None, 0)")
            eventually(is_writing, pause=0)
            cluster.drill("cut", VICTIM)
        finally:
            cluster.drill("resume", 2)
        eventually(lambda: cluster.ask_agent(OBSERVER, "status")["nodes"][VICTIM]["state"] not in ("up", "suspected"))
        cluster.drill("heal")
        assert world.victim.result() == "ended"
        eventually(lambda: not is_writing(), patience=30)


def test_a_killed_caller_of_a_stopped_agent_is_let_go(tmp_path):
    (tmp_path / "config.toml").write_text("lease_ms = 2000\n")
    with LocalCluster(1, ["--config", tmp_path / "config.toml"]) as alone:
        caller = Puppet(alone, 0, tmp_path)
        caller.begin("semop(libc.semget(0, 1, 0o600), (0, -1, 0))")
        eventually(lambda: any(found.get("sleepers") for found in alone.ask_agent(0, "objects")["objects"]))
        agent = os.pidfd_open(int((alone.directory / "node0/agent.pid").read_text().split()[0]))
        signal.pidfd_send_signal(agent, signal.SIGSTOP)
        try:
            caller.signal(signal.SIGKILL)
            await_hold(caller)
            assert select.select([caller.pidfd], [], [], 100)[0]
        finally:
            with contextlib.suppress(ProcessLookupError):
                signal.pidfd_send_signal(agent, signal.SIGCONT)
            os.close(agent)


@on_a_cluster
@pytest.mark.parametrize("earlier", [0, 1])
def test_a_thread_is_not_seen_to_stop_while_its_attach_is_on_its_way(world, earlier):
    assert any(stop_an_attach(world, earlier) for _ in range(50))


def stop_an_attach(world, earlier):
    """Returns whether the stop met the hold. A thread that stops before its attach has left must not be counted."""
    id, victim = world.segment(), world.victim
    victim(f"shmat({id if earlier else world.segment()})")
    try:
        cut_off_in(world, f"shmat({id})")
        victim.signal(signal.SIGSTOP)
        eventually(lambda: state(victim.host_pid) in ("D", "T"), pause=0.001)
        assert world.machines.ask_agent(VICTIM, "activity")
        during_cut = state(victim.host_pid)
    finally:
        world.machines.drill("heal")
    victim.await_stop()
    seen = world.observer(f"nattch({id})")
    assert seen in ([earlier] if during_cut == "T" else [earlier, earlier + 1])
    assert world.spawn(VICTIM)(f"nattch({id})") == seen
    victim.signal(signal.SIGCONT)
    assert (victim.result(), world.observer(f"nattch({id})")) == (0, earlier + 1)
    return during_cut == "D" and seen > earlier


@pytest.mark.parametrize("case", ["close", "first", "fresh", "reopen", "each", "release", "orphan"])
def test_calls_outlast_a_thread_that_keeps_closing_every_descriptor(cluster, case):
    done = cluster.run(0, [HELD.with_name("meddler"), case], check=False)
    assert (done.returncode, done.stderr) == (0, "")


@pytest.mark.parametrize("case", ["close", "first"])
def test_so_do_a_static_programs_if_that_thread_opens_nothing(cluster, case):
    done = cluster.run(0, [HELD.with_name("meddler-static"), case], check=False)
    assert (done.returncode, done.stderr) == (0, "")


def test_mlockall_beside_an_unmapping_prints_nothing(cluster):
    assert cluster.run(0, [HELD.with_name("meddler"), "lock"]).stderr == ""


def test_a_sleeper_that_is_stopped_just_after_an_ignored_signal_is_not_counted(cluster, tmp_path):
    """Such a signal parks a traced thread's call, as a thaw parks any."""
    observer = Puppet(cluster, 0, tmp_path)
    id = observer("libc.semget(0, 1, 0o600)")
    source = f"#include <sys/sem.h>\nint main(void) {{ for (;;) semop({id}, &(struct sembuf){{0, -1, 0}}, 1); }}"
    run_checked(["gcc", "-static", "-x", "c", "-", "-o", tmp_path / "sleeper"], input=source)
    pid = program_of(cluster.start(1, [tmp_path / "sleeper"]))
    try:
        for microseconds in range(0, 2000, 10):
            eventually(lambda: observer(f"semctl({id}, GETNCNT)") == 1, pause=0)
            os.kill(pid, signal.SIGWINCH)
            time.sleep(microseconds / 1e6)
            os.kill(pid, signal.SIGSTOP)
            eventually(lambda: is_stopped_for_good(pid), pause=0)
            assert observer(f"semctl({id}, GETNCNT)") == 0
            os.kill(pid, signal.SIGCONT)
    finally:
        os.kill(pid, signal.SIGKILL)


def is_stopped_for_good(pid):
    """Its tracer also stops it briefly."""
    pending = int(Path(f"/proc/{pid}/status").read_text().split("ShdPnd:")[1].split()[0], 16)
    return not pending >> signal.SIGSTOP - 1 & 1 and state(pid) == "t"


@on_a_cluster
def test_a_close_does_not_wait_for_another_threads_attach(world):
    segment = world.make("libc.shmget({key}, 4096, 0o1600)")
    world.victim(f"nattch({segment})")
    world.machines.drill("cut", VICTIM)
    try:
        world.victim(f"in_thread(lambda: shmat({segment})), time.sleep(0.2)")
        world.victim("in_thread(lambda: (os.close(os.open('/dev/null', 0)), ballast.append('closed')))")
        eventually(lambda: world.victim("'closed' in ballast"))
    finally:
        world.machines.drill("heal")
    eventually(lambda: world.observer(f"nattch({segment})") == 1)
