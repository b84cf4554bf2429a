"""Nobody sees a process end until its pages are saved, and its undo and detaches are committed."""

import ctypes
import fcntl
import mmap
import os
import select
import signal
import struct
import subprocess
from pathlib import Path

import pytest
from localcluster import BIN, LocalCluster, eventually, run_checked
from support import PIPES, PairedCluster, comes_true, program_of, read_line
from test_ends import HOLD, NO_RELIEF, VICTIM, WHY_IT_WAITS, Puppet, World, world  # noqa: F401 (a fixture)

CLIENTS = BIN.parent / "tests/clients"
SET = "libc.semget({key}, 1, 0o1600)"
PAGES = 200
CLONE_VM, CLONE_NEWPID = 0x100, 0x20000000
SYS_MLOCKALL, SYS_SET_ROBUST_LIST = 151, 273
HABITS = {
    "closes descriptors": "os.closerange(link.fileno() + 2, 1 << 20)",
    "has threads": "[in_thread(lambda: (semctl(0, GETVAL), time.sleep(600))) for _ in range(4)]",
    "locks its memory": "libc.mlockall(1)",
}


@pytest.fixture(scope="module")
def machines(tmp_path_factory):
    config = tmp_path_factory.mktemp("machines") / "config.toml"
    config.write_text(NO_RELIEF + "lease_ms = 60000\n")
    with LocalCluster(4, ["--config", config]) as made:
        yield made


@pytest.fixture(autouse=True)
def healed(machines):
    yield
    machines.drill("heal")


@pytest.mark.parametrize("owes", ["an undo", "a detach"])
@pytest.mark.parametrize("habit", HABITS.values(), ids=HABITS)
def test_no_route_shows_an_end_during_a_cut(world, owes, habit, tmp_path):
    victim, neighbour = world.victim, world.spawn(VICTIM)
    if owes == "an undo":
        id = world.set(1)
        use, look, after = f"semop({id}, {HOLD})", f"semctl({id}, GETVAL)", 1
    else:
        id = world.segment()
        use, look, after = f"shmat({id})", f"nattch({id})", 0
    lock = (tmp_path / "lock").open("w")
    victim(f"__import__('fcntl').lockf(os.open({lock.name!r}, os.O_RDONLY), {fcntl.LOCK_SH})")
    assert victim(use) == 0
    victim(habit)
    world.machines.drill("cut", VICTIM)
    victim.kill_unseen()
    assert not victim.is_seen_to_end(0.2)
    assert neighbour(f"libc.kill({victim.pid}, 0)") == 0
    with pytest.raises(BlockingIOError):
        fcntl.lockf(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
    world.machines.drill("heal")
    assert (victim.result(), world.observer(look)) == ("ended", after)


@pytest.mark.parametrize("habit", ["0", HABITS["has threads"]], ids=["alone", "has threads"])
def test_a_process_that_is_killed_while_it_dumps_core_is_not_seen_to_end_before_its_undo(world, habit, tmp_path):
    """Linux 6.12 leaves that SIGKILL pending through the exit. tests/release runs this there."""
    if Path("/proc/sys/kernel/core_pattern").read_text()[0] in "|/@":
        pytest.skip("this machine keeps cores in a place of its own")
    id, victims = world.set(3), [world.spawn(VICTIM) for _ in range(3)]
    for victim in victims:
        (tmp_path / str(victim.pid)).mkdir()
        victim(f"os.chdir('{tmp_path}/{victim.pid}'), prepare_core(128), semop({id}, {HOLD}), {habit}")
    world.machines.drill("cut", VICTIM)
    for victim in victims:
        victim.signal(signal.SIGABRT)
        eventually(lambda victim=victim: list(tmp_path.glob(f"{victim.pid}/core*")), pause=0.001)
        victim.signal(signal.SIGKILL)
    assert not any(victim.is_seen_to_end(0.7) for victim in victims)
    world.machines.drill("heal")
    assert [victim.result() for victim in victims] == ["ended"] * 3
    assert world.observer(f"semctl({id}, GETVAL)") == 3


def test_the_page_that_holds_exits_keeps_nobody_else_waiting(world):
    """A compaction of the machine's memory waits for it as this reader does."""
    descriptors = Path(f"/proc/{world.machines.status()['local'][VICTIM]['agent_pid']}/fd")
    (gate,) = run_checked(["find", descriptors, "-ignore_readdir_race", "-lname", "/exits"], check=False).stdout.split()
    last_byte = f"skip={os.stat(gate).st_size - 1}"
    assert "error reading" in run_checked(["dd", f"if={gate}", "bs=1", last_byte], check=False, timeout=20).stderr


def test_an_exit_that_others_wait_behind_outranks_every_ordinary_program(world):
    """Else its turn at the gate would last until a busy core had time for it."""
    first, second = world.victim, world.spawn(VICTIM)
    assert first(f"semop({world.set(1)}, {HOLD}), libc.syscall({SYS_SET_ROBUST_LIST}, None, 24)") == (0, 0)
    world.machines.drill("cut", VICTIM)
    for leaver in first, second:
        os.sched_setscheduler(leaver.host_pid, os.SCHED_IDLE, os.sched_param(0))
        leaver.kill_unseen()
        eventually(lambda: WHY_IT_WAITS in first.errors.read_text())
    eventually(lambda: {os.sched_getscheduler(leaver.host_pid) for leaver in (first, second)} == {os.SCHED_RR})
    world.machines.drill("heal")
    assert (first.result(), second.result()) == ("ended", "ended")


def test_held_exits_hold_no_other_and_say_why(world):
    id, holders = world.set(0), [world.spawn(VICTIM) for _ in range(5)]
    assert [holder(f"semop({id}, (0, 1, UNDO))") for holder in holders] == [0] * 5
    world.machines.drill("cut", VICTIM)
    world.victim.begin("os.system('for i in $(seq 100); do /bin/true & done; wait; unshare --pid --fork true')")
    for holder in holders:
        holder.kill_unseen()
    assert world.victim.result() == 0
    eventually(lambda: all(WHY_IT_WAITS in holder.errors.read_text() for holder in holders))
    assert world.victim("os.system('true')") == 0
    assert not any(holder.is_seen_to_end() for holder in holders)
    world.machines.drill("heal")
    assert [holder.result() for holder in holders] == ["ended"] * 5
    assert world.observer(f"semctl({id}, GETVAL)") == 0


def test_a_threaded_exit_holds_no_other_whichever_thread_is_last(world):
    id, count = world.set(0), 40
    parent = world.machines.start(VICTIM, [CLIENTS / "quitter", id, count], stdin=subprocess.PIPE)
    eventually(lambda: world.observer(f"semctl({id}, GETVAL)") == count)
    children = Path("/proc/{0}/task/{0}/children".format(program_of(parent))).read_text().split()
    with_one_thread = lambda: sum(os.listdir(f"/proc/{child}/task") == [child] for child in children)  # noqa: E731
    world.machines.drill("cut", VICTIM)
    with parent.stdin:
        for ended in range(1, count + 1):
            print(file=parent.stdin, flush=True)
            eventually(lambda ended=ended: with_one_thread() == ended)
    assert world.victim("os.system('true')") == 0
    assert not any(") Z " in Path(f"/proc/{child}/stat").read_text() for child in children)
    world.machines.drill("heal")
    assert (parent.wait(60), world.observer(f"semctl({id}, GETVAL)")) == (0, 0)


@pytest.mark.parametrize("callers", [1, 2, 3])
@pytest.mark.parametrize("compiler", ["", "gcc -static", "musl-gcc", "musl-gcc -static"])
def test_no_thread_shows_its_processs_end_during_a_cut(world, compiler, callers, tmp_path):
    id, program = world.set(0, 0), (tmp_path if compiler else CLIENTS) / "delegator"
    if compiler:
        subprocess.run([*compiler.split(), Path(__file__).with_name("delegator.c"), "-o", program], check=True)
    runner = world.machines.start(VICTIM, [program, id, callers], stdout=subprocess.PIPE)
    eventually(lambda: world.observer(f"semctl({id}, GETVAL), semctl({id}, GETVAL, 1)") == (1, callers == 3))
    pid = program_of(runner)
    world.machines.drill("cut", VICTIM)
    os.kill(pid, signal.SIGKILL)
    assert not select.select([runner.stdout], [], [], 0.3)[0]
    assert ") Z " not in Path(f"/proc/{pid}/stat").read_text()
    assert world.victim("os.system('true')") == 0
    world.machines.drill("heal")
    assert (runner.wait(60), world.observer(f"semctl({id}, GETVAL)")) == (-signal.SIGKILL, 0)


def has_unread_word(pid):
    return Path(f"/proc/{pid}/smaps").read_text().split("keyspan-exit")[1].split("Rss:")[1].split()[0] == "0"


@pytest.mark.parametrize("when", ["before its first call", "later"])
def test_a_held_exit_holds_no_other_after_mlockall(world, when):
    id, victim = world.set(1), world.victim
    if when == "later":
        assert victim(f"semop({id}, {HOLD}), libc.mlockall(3)") == (0, 0)
    else:
        script = f"syswrite STDOUT, (syscall({SYS_MLOCKALL}, 3) || !semop({id}, pack 's3', 0, -1, 0x1000) + 0) . chr 10; sleep"
        assert victim(f"os.dup2(link.fileno(), 1), os.execvp('perl', ['perl', '-e', {script!r}])") == 0
    eventually(lambda: has_unread_word(victim.host_pid))
    assert_holds_no_other(world, 10)


@pytest.mark.xfail(raises=AssertionError, reason="known issue: bare-exit-holds-others")
def test_a_held_exit_holds_no_other_just_after_mlockall(world):
    assert world.victim(f"semop({world.set(1)}, {HOLD})") == 0
    assert_holds_no_other(world, 1, f"libc.mlockall(3), {ENDS['kill']}")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: bare-exit-holds-others")
def test_a_held_exit_holds_no_other_after_its_robust_list_is_dropped(world):
    assert world.victim(f"semop({world.set(1)}, {HOLD}), libc.syscall({SYS_SET_ROBUST_LIST}, None, 24)") == (0, 0)
    assert_holds_no_other(world, 1)


def assert_holds_no_other(world, patience, last_line=None):
    neighbour = world.spawn(VICTIM)
    world.machines.drill("cut", VICTIM)
    world.victim.begin(last_line) if last_line else world.victim.kill_unseen()
    eventually(lambda: WHY_IT_WAITS in world.victim.errors.read_text())
    neighbour.signal(signal.SIGKILL)
    assert neighbour.is_seen_to_end(patience)


def test_an_end_awaits_its_undo_though_a_robust_mutex_has_shown_it(world, tmp_path):
    file, victim, owner_died = tmp_path / "mutex", world.victim, 1 << 30
    id = world.set(1)
    file.write_bytes(bytes(4096))
    assert victim(f"semop({id}, {HOLD})") == 0
    victim(f"ballast.append(__import__('mmap').mmap(os.open('{file}', os.O_RDWR), 0))")
    mutex, kind = (f"ctypes.byref(ctypes.c_char.from_buffer(ballast[0], {at}))" for at in (0, 64))
    for call in [f"attr_setpshared({kind}, 1)", f"attr_setrobust({kind}, 1)", f"_init({mutex}, {kind})", f"_lock({mutex})"]:
        assert victim(f"libc.pthread_mutex{call}") == 0
    world.machines.drill("cut", VICTIM)
    victim.kill_unseen()
    eventually(lambda: struct.unpack_from("I", file.read_bytes())[0] & owner_died)
    assert_end_awaits_its_undo(world, id)


def assert_end_awaits_its_undo(world, id):
    """As on Linux, an earlier sign of the end may come before the undo."""
    assert not world.victim.is_seen_to_end(0.5)
    world.machines.drill("heal")
    assert (world.victim.result(), world.observer(f"semctl({id}, GETVAL)")) == ("ended", 1)


def test_a_static_child_that_has_made_no_call_holds_no_other_exit(world, tmp_path):
    id, life = world.segment(), tmp_path / "life"
    os.mkfifo(life)
    parent = world.machines.start(VICTIM, [CLIENTS / "heir-static", str(id), life])
    with life.open("wb", buffering=0) as pipe:
        world.machines.drill("cut", VICTIM)
        pipe.write(b"x")
        closing = select.poll()
        closing.register(pipe, 0)
        assert not closing.poll(500)
        world.victim.signal(signal.SIGKILL)
        assert world.victim.is_seen_to_end(20)
    world.machines.drill("heal")
    assert (parent.wait(60), world.observer(f"nattch({id})")) == (0, 0)


def test_a_lock_that_was_kept_through_exec_holds_no_other_exit(world):
    id, victim, neighbour = world.set(1), world.victim, world.spawn(VICTIM)
    assert victim(f"semop({id}, {HOLD}), os.dup2(link.fileno(), 1)") == (0, 1)
    assert victim("""os.execv('/bin/sh', ['sh', '-c', 'exec perl -e "syswrite STDOUT, qq(7).chr 10; sleep"'])""") == 7
    world.machines.drill("cut", VICTIM)
    victim.kill_unseen()
    eventually(lambda: WHY_IT_WAITS in victim.errors.read_text())
    assert neighbour("os.system('true')") == 0
    assert not victim.is_seen_to_end()
    world.machines.drill("heal")
    assert (victim.result(), world.observer(f"semctl({id}, GETVAL)")) == ("ended", 1)


def test_an_exec_is_not_seen_before_its_detach(world):
    id, neighbour = world.segment(), world.spawn(VICTIM)
    assert world.victim(f"shmat({id})") == 0
    world.machines.drill("cut", VICTIM)
    world.victim.begin("os.execv('/bin/sleep', ['sleep', '600'])")
    assert not world.victim.is_seen_to_end(0.5)
    assert neighbour("os.system('true')") == 0
    world.machines.drill("heal")
    assert (world.victim.result(), world.observer(f"nattch({id})")) == ("ended", 0)


def test_two_ends_on_two_nodes_keep_their_order(world):
    """If the giver's undo came first it would be clamped, and the value would end at 1."""
    id, giver = world.set(0), world.spawn(1)
    assert giver(f"semop({id}, (0, 1, UNDO))") == 0
    assert world.victim(f"semop({id}, {HOLD})") == 0
    with world.slow(seconds=1):
        world.victim.kill()
        giver.kill()
    assert world.observer(f"semctl({id}, GETVAL)") == 0


def test_an_undo_at_a_silent_home_holds_up_no_other_set(tmp_path):
    (tmp_path / "config.toml").write_text("lease_ms = 60000\n")
    with PairedCluster(4, ["--config", tmp_path / "config.toml"]) as cluster:
        world = World(cluster, tmp_path)
        lock, far = (world.make(SET, apart) for apart in [(2, 3), (0, 1)])
        holder, neighbour = world.spawn(1), world.spawn(1)
        holder(f"semop({lock}, (0, 1, UNDO))")
        holder(f"semop({far}, (0, 1, UNDO))")
        cluster.drill("cut", "2,3")
        holder.kill_unseen()
        assert neighbour(f"semop({lock}, (0, 0, 0)), os.system('true')") == (0, 0)
        assert not holder.is_seen_to_end()
        cluster.drill("heal")
        assert (holder.result(), neighbour(f"semctl({far}, GETVAL)")) == ("ended", 0)


@pytest.mark.parametrize("news", ["undo", "detach", "end"])
def test_an_exit_announces_no_unsaved_page(world, news):
    """Pages that keep changing are saved only by a release. The return of `keyspan run` is one, so it is stopped."""
    saved = lambda: world.machines.ask_agent(VICTIM, "activity")["counters"]["pages_saved"]  # noqa: E731
    lock, segment = world.set(1), world.make(f"libc.shmget({{key}}, {PAGES * 4096}, 0o1600)")
    victim, writer = world.victim, world.spawn(VICTIM)
    assert victim(f"semop({lock}, {HOLD})" if news == "undo" else f"shmat({segment})") == 0
    fill = f"ctypes.memset({writer(f'libc.shmat({segment}, None, 0)')}, os.urandom(1)[0], {PAGES * 4096})"
    writer(f"{fill}, in_thread(lambda: all({fill} for _ in iter(lambda: time.sleep(0.001), 0)))")

    def dirty_all():
        """Returns the count of saves, if it stayed the same meanwhile. A slow writer's pages can be saved for being quiet."""
        count = saved()
        writer(fill)
        return [count] if saved() == count else []

    [before] = eventually(dirty_all)
    victim.runner.send_signal(signal.SIGSTOP)
    victim.signal(signal.SIGKILL)
    if news == "undo":
        assert world.observer(f"semop({lock}, (0, -1, 0))") == 0
    elif news == "detach":
        eventually(lambda: world.observer(f"nattch({segment})") == 1)
    else:
        assert victim.result() == "ended"
    after = saved()
    victim.runner.send_signal(signal.SIGCONT)
    assert after >= before + PAGES


ENDS = {"exit": "os._exit(0)", "kill": "os.kill(os.getpid(), 9)", "exec": "os.execv('/bin/sleep', ['sleep', '600'])"}


class Pinner:
    """The victim holds a lock, and has written a page that its pipe keeps pinned."""

    def __init__(self, world, habit="0"):
        self.world, self.lock, self.segment, self.pipe = world, world.set(1), world.segment(), world.folder / "pipe"
        os.mkfifo(self.pipe)
        assert world.victim(f"semop({self.lock}, {HOLD})") == 0
        self.page = page = world.victim(f"libc.shmat({self.segment}, None, 0)")
        assert world.victim(habit) == 0
        world.victim("os.dup2(os.open('/dev/null', os.O_WRONLY), 2)")  # the agent tells it of the pin
        world.victim(f"ctypes.memset({page}, 1, 1), os.open('{self.pipe}', os.O_RDWR)")
        # From outside, since a program's own vmsplice gets a copy.
        mapped = Path(f"/proc/{world.victim.host_pid}/map_files/{page:x}-{page + 4096:x}")
        with mapped.open("r+b") as file, mmap.mmap(file.fileno(), 4096) as view, self.pipe.open("w") as pipe:
            part = struct.pack("PN", ctypes.addressof(ctypes.c_char.from_buffer(view)), 1)
            assert ctypes.CDLL(None).vmsplice(pipe.fileno(), part, 1, 0) == 1
        world.victim(f"ctypes.memset({page}, 2, 1)")
        self.saved_before = self.saved()

    def saved(self):
        return self.world.machines.ask_agent(VICTIM, "activity")["counters"]["pages_saved"]

    def let_go(self, pid=None):
        """Whether the agent takes root's word that the process may end before the page is saved."""
        command = ["recover", "let-go", "--node", VICTIM, pid or self.world.victim.pid]
        return self.world.machines.keyspan(*command, check=False).returncode == 0

    def end(self, line):
        self.world.victim.begin(line)
        eventually(self.let_go)
        assert self.world.victim.result() == "ended"

    def value_and_nattch(self, observer):
        return observer(f"semctl({self.lock}, GETVAL), nattch({self.segment})")


@pytest.mark.parametrize("end, node, habit", [("exit", 0, "0"), ("kill", VICTIM, "libc.mlockall(1)"), ("exec", 0, "0")])
def test_an_end_that_is_let_go_frees_its_own_pin_and_is_settled_for_whoever_saw_it(world, end, node, habit):
    observer, pinner = world.spawn(node), Pinner(world, habit)
    pinner.end(ENDS[end])
    assert pinner.value_and_nattch(observer) == (end != "exec", 0)
    assert pinner.saved() > pinner.saved_before


@pytest.mark.parametrize("end", ["exit", "exec"])
def test_an_undo_a_detach_and_the_runner_outwait_a_pin_that_outlasts_the_process(world, end):
    pinner, counter = Pinner(world), world.spawn(1)
    with pinner.pipe.open():
        pinner.end(ENDS[end])
        world.observer.begin(f"semctl({pinner.lock}, GETVAL)")
        counter.begin(f"nattch({pinner.segment})")
        waiting = [counter.link] if end == "exec" else [counter.link, world.observer.link]
        assert not select.select(waiting, [], [], 3.5)[0]
        assert world.victim.runner.poll() is None
    assert (world.observer.result(), counter.result()) == (end != "exec", 0)
    assert pinner.saved() > pinner.saved_before
    assert end == "exec" or world.victim.runner.wait(60) == 0


def test_a_process_that_keeps_its_pin_and_a_lock_through_exec_can_end(world):
    pinner = Pinner(world)
    world.victim(f"os.set_inheritable(os.open('{pinner.pipe}', os.O_RDWR), True)")
    pinner.end("os.execv('/bin/true', ['true'])")
    eventually(pinner.let_go)
    assert world.victim.runner.wait(60) == 0
    assert pinner.value_and_nattch(world.observer) == (1, 0)


def test_a_process_that_was_killed_in_a_release_is_let_go_and_its_call_is_not_made(world):
    id, pinner = world.set(0), Pinner(world)
    world.victim.begin(f"semop({id}, (0, 1, 0))")
    world.victim.await_call()
    assert not pinner.let_go()
    world.victim.kill_unseen()
    eventually(pinner.let_go)
    assert world.victim.runner.wait(60) == -signal.SIGKILL
    assert world.spawn(VICTIM)(f"semctl({id}, GETVAL)") == 0
    assert pinner.value_and_nattch(world.observer) == (1, 0)


def test_an_end_beside_a_lasting_pin_is_not_seen_before_its_save(world):
    pinner, neighbour = Pinner(world), world.spawn(VICTIM)
    assert not pinner.let_go()
    with pinner.pipe.open("rb", buffering=0) as pipe:
        world.victim.kill_unseen()
        assert not world.victim.is_seen_to_end(4)
        assert not pinner.let_go(neighbour.pid)
        neighbour.kill()
        assert pipe.read(1) == b"\2"
    assert world.victim.result() == "ended"
    assert pinner.saved() > pinner.saved_before
    assert pinner.value_and_nattch(world.observer) == (1, 0)


@pytest.mark.parametrize("saves", ["strict", "lazy"])
def test_a_child_that_shares_its_parents_memory_is_not_reaped_before_a_save(world, saves):
    world.observer(f"os.putenv('KEYSPAN_SAVES', '{saves}')")
    pinner = Pinner(world)
    stack = "ctypes.c_long(ctypes.addressof(ballast[0]) + 65536)"
    world.victim("ballast.append(ctypes.create_string_buffer(65536))")
    with pinner.pipe.open("rb", buffering=0) as pipe:
        world.victim.begin(f"os.waitpid(libc.clone(libc.abs, {stack}, {CLONE_VM | signal.SIGCHLD}, None), 0)[1]")
        is_early = world.victim.is_seen_to_end(0.5)
        pipe.read(1)
    assert (world.victim.result(), is_early) == (0, False)


def test_a_child_from_before_an_attach_does_not_wait_for_its_parents_save(world):
    child = world.victim("os.fork() or os._exit(libc.pause())")
    pinner = Pinner(world)
    with pinner.pipe.open("rb", buffering=0) as pipe:
        world.victim.begin(f"libc.kill({child}, 9) or os.waitpid({child}, 0)[1]")
        has_ended = world.victim.is_seen_to_end(30)
        pipe.read(1)
    assert (world.victim.result(), has_ended) == (signal.SIGKILL, True)


@pytest.mark.parametrize("how", ["vfork", "clone", "sibling", "settid", "elder"])
@pytest.mark.parametrize("program", ["lodger", "lodger-static"])
def test_no_route_shows_a_sharers_end_before_a_save(world, program, how):
    pinner = Pinner(world)
    with world.machines.start(VICTIM, [CLIENTS / program, pinner.segment, how], **PIPES) as runner:
        with pinner.pipe.open("rb", buffering=0) as pipe:
            has_attached = read_line(runner.stdout) == "attached"
            os.write(runner.stdin.fileno(), b"x")
            is_early = bool(select.select([runner.stdout], [], [], 0.4)[0])
            pipe.read(1)
        assert (has_attached, read_line(runner.stdout), is_early) == (True, "ended", False)


@pytest.mark.parametrize("flags, first", [("CLONE_CHILD_SETTID", "0"), ("0", "shmat(shmget(0, 1, 0600), 0, 0)")], ids=["early", "attached"])
def test_a_sharer_gets_its_exit_word_though_its_stack_is_small(cluster, tmp_path, flags, first):
    source = """#define _GNU_SOURCE
#include <sched.h>
#include <sys/mman.h>
#include <sys/shm.h>
#include <sys/wait.h>
int body(void* unused) { return 7; }
int main(void) {
  int tid, status;
  char* guard = mmap(0, 8192, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  mprotect(guard + 4096, 4096, PROT_READ | PROT_WRITE);
  FIRST;
  waitpid(clone(body, guard + 4096 + 512, CLONE_VM | FLAGS, 0, 0, 0, &tid), &status, __WALL);
  return status != 7 << 8;
}"""
    run_checked(["gcc", "-x", "c", "-", f"-DFLAGS={flags}", f"-DFIRST={first}", "-o", tmp_path / "user"], input=source)
    cluster.run(0, [tmp_path / "user"])


def test_an_end_awaits_its_undo_though_its_first_thread_has_no_robust_list(world):
    id, victim = world.set(1), world.victim
    victim(f"in_thread(lambda: (semop({id}, {HOLD}), time.sleep(600)))")
    eventually(lambda: world.observer(f"semctl({id}, GETVAL)") == 0)
    assert victim(f"libc.syscall({SYS_SET_ROBUST_LIST}, None, 24)") == 0
    world.machines.drill("cut", VICTIM)
    victim.kill_unseen()
    assert_end_awaits_its_undo(world, id)


@pytest.mark.parametrize("saves", ["strict", "lazy"])
@pytest.mark.parametrize("leaver", ["shmdt", "nested child"])
def test_a_detach_is_not_counted_before_its_save(world, saves, leaver):
    world.observer(f"os.putenv('KEYSPAN_SAVES', '{saves}')")
    pinner, victim = Pinner(world), world.victim
    before = 1 if leaver == "shmdt" else 2
    with pinner.pipe.open("rb", buffering=0) as pipe:
        if leaver == "shmdt":
            victim.begin(f"libc.shmdt(ctypes.c_long({pinner.page}))")
        else:
            assert victim(f"libc.unshare({CLONE_NEWPID}) or os.fork() or os._exit(0)") > 0
        world.observer.begin(f"min(watch(lambda: nattch({pinner.segment}), 0.5))")
        is_early = select.select([world.observer.link], [], [], 1)[0] and world.observer.result() < before
        pipe.read(1)
    assert not is_early
    counter = world.spawn(1)
    eventually(lambda: counter(f"nattch({pinner.segment})") == before - 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: own-pin-holds-exit")
def test_an_end_frees_its_own_pin(world):
    pinner = Pinner(world)
    world.victim.kill_unseen()
    has_ended = world.victim.is_seen_to_end(1)
    eventually(lambda: has_ended or pinner.let_go())
    assert (world.victim.runner.wait(60), has_ended) == (-signal.SIGKILL, True)


@pytest.mark.parametrize("change", ["shmdt", "fork"])
def test_an_end_after_a_change_on_a_slow_node_sets_the_last_pid(world, change):
    id, leaver = world.segment(), world.spawn(1)
    assert leaver(f"shmat({id})") == 0
    page = world.victim(f"libc.shmat({id}, None, 0)")
    with world.slow(seconds=1):
        # After a fork, whichever of the two returns first answers.
        assert world.victim(f"libc.shmdt(ctypes.c_long({page}))" if change == "shmdt" else "os.fork()") >= 0
        leaver.kill()
    assert world.observer(f"last_pid({id})") == leaver.pid


LATE_PID = pytest.mark.xfail(raises=AssertionError, reason="known issue: late-detach-sets-last-pid")


@pytest.mark.parametrize("field", ["nattch", pytest.param("last_pid", marks=LATE_PID)])
def test_an_exec_that_is_not_held_goes_before_a_later_attach(world, field):
    id = world.segment()
    assert world.victim(f"shmat({id}), libc.mlockall(1)") == (0, 0)
    with world.slow(seconds=0.5):
        assert world.victim(ENDS["exec"]) == "ended"
        seen = world.observer(f"shmat({id}), {field}({id})")
    assert seen == (0, 1 if field == "nattch" else world.observer.pid)


@pytest.mark.parametrize("call", ["shmdt", "munmap"])
@pytest.mark.parametrize("is_held", [True, pytest.param(False, marks=LATE_PID)], ids=["held", "at once"])
def test_an_unmapping_is_counted_before_its_thread_is_seen_to_stop(world, call, is_held):
    """A stop can come between the kernel's munmap and the call that holds the thread."""
    id = world.segment()
    page = world.victim(f"libc.shmat({id}, None, 0)")
    maps, sleep, place = (Path(f"/proc/{world.victim.host_pid}/{name}") for name in ("maps", "syscall", "wchan"))

    def waits():
        """In the ioctl that holds it, or at its bell if there was none."""
        return sleep.read_text().startswith("16 ") or place.read_text() == "handle_userfault"

    with world.slow(seconds=0.5):
        world.victim.begin(f"libc.{call}(ctypes.c_long({page}), 4096)")
        eventually(lambda: f"{page:x}-" not in maps.read_text(), pause=0)
        eventually(lambda: not is_held or waits() or select.select([world.victim.link], [], [], 0)[0])
        world.victim.stop()
        assert world.observer(f"shmat({id})") == 0
    assert world.observer(f"last_pid({id})") == world.observer.pid


def test_a_program_cannot_turn_off_the_accounting_that_holds_exits(world):
    assert world.victim("outcome(libc.acct(None))") == "EPERM"


def test_a_dead_agents_programs_end_with_their_undo_and_none_is_stuck(tmp_path):
    with LocalCluster(4) as cluster:
        world = World(cluster, tmp_path)
        id = world.set(1)
        assert world.victim(f"semop({id}, {HOLD})") == 0
        world.spawn(1).begin(f"any(libc.kill({world.victim.pid}, {int(signal.SIGWINCH)}) for _ in iter(int, 1))")
        agent = cluster.status()["local"][VICTIM]["agent_pid"]
        os.kill(agent, signal.SIGKILL)
        assert world.victim.result() == "ended"
        assert world.observer(f"semop({id}, (0, -1, NOWAIT))") == 0
        assert world.victim.runner.wait(60) == -signal.SIGKILL


def test_a_stopped_agent_does_not_keep_a_killed_program_for_good(tmp_path):
    (tmp_path / "config.toml").write_text("lease_ms = 2000\n")
    with LocalCluster(1, ["--config", tmp_path / "config.toml"]) as cluster:
        victim, other = (Puppet(cluster, 0, tmp_path) for _ in range(2))
        cluster.drill("pause", 0)
        victim.kill()
        assert other("1") == 1


@pytest.mark.parametrize("guard", ["warden", "init"])
def test_a_runner_reports_the_loss_of_a_guard_only_after_the_undo_of_a_child(tmp_path, guard):
    with LocalCluster(4) as cluster:
        world = World(cluster, tmp_path)
        id = world.set(1)
        assert world.victim("os.fork() and time.sleep(600)") == 0
        assert world.victim(f"semop({id}, {HOLD})") == 0
        pid = cluster.status()["local"][VICTIM][f"{guard}_pid"]
        with world.slow(seconds=0.1):
            os.kill(pid, signal.SIGKILL)
            assert world.victim.runner.wait(60) == -signal.SIGKILL
            assert world.observer(f"semctl({id}, GETVAL)") == 1
        assert "warden or init process died" in world.victim.errors.read_text()
