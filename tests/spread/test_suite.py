"""A suite for one machine gives the kernel's image across four nodes, through faults."""

import collections
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest
from jobs import SpreadCluster, build, master, places
from localcluster import BIN, BareKernel, eventually, run_checked

WORKERS = 8


def suite(folder, name="migrate"):
    """Its command, and the kernel's image."""
    program = [BIN.parent / "tests/spread" / name, WORKERS, 100]
    (folder / "worker").unlink()
    (folder / "worker").symlink_to(program[0])
    with BareKernel() as kernel:
        return program, kernel.run(0, program).stdout.splitlines()[-1]


def held_job(cluster, folder):
    """Returns once every worker is in the middle of a shot."""
    program, image = suite(folder)
    (folder / "hold").touch()
    job = cluster.start_job(program, "--per-node", 2)
    assert [job.stdout.readline() for _ in range(2 * WORKERS)].count("holding\n") == WORKERS
    return job, image


def state_of(cluster, name, asked=0):
    return next(node for node in cluster.ask_agent(asked, "status")["nodes"] if node["name"] == name)


def living_in(folder):
    """The processes of this machine that have it as their current one."""
    found = []
    for process in Path("/proc").glob("[0-9]*"):
        try:
            if (process / "cwd").readlink() == folder and int(process.name) != os.getpid():
                found.append(int(process.name))
        except OSError:
            pass
    return found


@pytest.mark.parametrize("name", ["migrate", "migrate-static"])
def test_the_image_is_the_kernels(cluster, folder, name):
    program, image = suite(folder, name)
    done = cluster.job(program, "--per-node", 2, nodes=None)
    *workers, last = done.stdout.splitlines()
    assert (last, done.stderr) == (image, "")
    assert list(collections.Counter(line.split()[-1] for line in workers).values()) == [2] * 4


@pytest.mark.parametrize("fault", ["crash", "cut"])
def test_a_lost_nodes_workers_look_killed_once_it_is_expelled(folder, fault):
    with SpreadCluster(nodes=4) as cluster:
        job, image = held_job(cluster, folder)
        before = state_of(cluster, "node3")["incarnation"]
        cluster.drill(fault, 3)
        assert job.stdout.readline() == "died 9\n"
        assert state_of(cluster, "node3")["incarnation"] != before
        (folder / "hold").unlink()
        assert job.stdout.read().splitlines() == ["died 9", image]
        assert job.wait(120) == 0


def test_a_worker_that_is_killed_behind_a_cut_is_reaped_only_at_the_expulsion(folder):
    with SpreadCluster(nodes=4) as cluster:
        job = cluster.start_job(master("""
            pid = start_ready("ready(); pause()"); say("up")
            while not os.path.exists("go"): time.sleep(.01)
            if not os.fork(): os._exit(os.kill(pid, SIGKILL) or 0)
            say(wait(pid))
        """), "--nodes", "node3")
        assert job.stdout.readline() == "up\n"
        before = state_of(cluster, "node3")["incarnation"]
        cluster.drill("cut", 3)
        (folder / "go").touch()
        assert job.stdout.readline() == "9\n"
        assert state_of(cluster, "node3")["incarnation"] != before


def test_a_drain_waits_for_its_workers_and_takes_no_more(folder):
    with SpreadCluster(nodes=4) as cluster:
        job = cluster.start_job(master("""
            pid = start_ready("ready()\\nwhile not os.path.exists('go'): time.sleep(.01)"); say("up")
            say(wait(pid)); wait(start(""))
        """), "--nodes", "node3")
        assert job.stdout.readline() == "up\n"
        cluster.keyspan("drain", "--node", 3, "--no-wait")
        eventually(lambda: state_of(cluster, "node3")["state"] == "draining")
        (folder / "go").touch()
        status, message = job.stdout.read().splitlines()
        assert status == "0" and "takes workers" in message and places(folder) == ["away", "home"]


FAMILIES = master("""
    for _ in range(3): start_ready("os.fork() and ready() or signal(SIGTERM, SIG_IGN); os.setsid(); pause()")
    say("up"); pause()
""")


def test_no_worker_outlives_the_node_that_started_it(folder):
    with SpreadCluster(nodes=4) as cluster:
        others = living_in(folder)
        assert cluster.start_job(FAMILIES, "--nodes", "node[1-3]").stdout.readline() == "up\n"
        cluster.drill("crash", 0)
        eventually(lambda: set(living_in(folder)) <= set(others))


def test_a_worker_that_waits_for_its_output_dies_with_its_origin(folder):
    with SpreadCluster(nodes=4) as cluster:
        others = living_in(folder)
        job = master("""
            start_ready("gate = libc.semget(0, 1, 0o600); ready()\\nwhile True: say(); semop(gate, 0)",
                        lambda log=os.open("log", os.O_WRONLY | os.O_CREAT): os.dup2(log, 1))
            say("up"); pause()
        """)
        assert cluster.start_job(job, "--nodes", "node3").stdout.readline() == "up\n"
        cluster.drill("crash", 0)
        eventually(lambda: set(living_in(folder)) <= set(others))


def test_no_worker_outlives_its_job(cluster, folder):
    """As a scheduler ends one: it kills what it has on its own machine."""
    assert cluster.start_job(FAMILIES, "--nodes", "node[1-3]").stdout.readline() == "up\n"
    assert len([each for each in cluster.processes() if each["node"] != "node0"]) == 6
    home = cluster.run(0, ["readlink", "/proc/self/ns/pid"]).stdout.strip()
    for pid in [pid for pid in living_in(folder) if os.readlink(f"/proc/{pid}/ns/pid") == home]:
        try:
            os.kill(pid, signal.SIGKILL)
        except ProcessLookupError:
            pass
    eventually(lambda: cluster.processes() == [])


def test_a_freeze_only_delays_workers_that_wait_for_their_files(folder):
    with SpreadCluster(nodes=3) as cluster:
        job = cluster.start_job(master("""
            out, into = os.pipe()
            count = "ready(); n = 0\\nwhile not os.path.exists('go'): libc.write(1, b'%9d' % n, 9); n += 1"
            pids = [start_ready(count, lambda: os.dup2(file, 1)) for file in (into, os.open("log", os.O_WRONLY | os.O_CREAT))]
            os.close(into); say("up")
            piped = read_all(out); say([wait(pid) for pid in pids])
            say([all(int(word) == n for n, word in enumerate(text.split())) for text in (piped, open("log").read())])
        """), "--nodes", "node2")
        assert job.stdout.readline() == "up\n"
        cluster.drill("blackout")
        eventually(lambda: cluster.ask_agent(2, "status")["frozen"])
        cluster.drill("heal")
        (folder / "go").touch()
        assert job.stdout.read() == "[0, 0]\n[True, True]\n"


def test_a_crashed_nodes_worker_is_gone_only_after_its_undo(folder):
    """Its runner is stopped for a while, so that the worker outlives the expulsion. No other pid waits for that."""
    with SpreadCluster(nodes=4) as cluster:
        job = cluster.start_job(master("""
            say(start_ready("semop(libc.semget(5, 1, 0o1600), 1, 0x1000); ready(); pause()"), os.getpid()); pause()
        """), "--nodes", "node3")
        pid, unspread = map(int, job.stdout.readline().split())
        watcher = cluster.start(1, master(f"""
            os.kill({pid}, 0); say("alive")
            while libc.kill({pid}, 0) == 0: time.sleep(.01)
            say(libc.semctl(libc.semget(5, 1, 0), 0, 12))
        """), stdout=subprocess.PIPE)
        assert watcher.stdout.readline() == "alive\n"
        [runner] = [int(Path(f"/proc/{each}/stat").read_text().split()[3]) for each in living_in(folder)
                    if Path(f"/proc/{each}/comm").read_text() == "worker\n" and "python" in os.readlink(f"/proc/{each}/exe")]
        os.kill(runner, signal.SIGSTOP)
        try:
            cluster.drill("crash", 0)
            eventually(lambda: not state_of(cluster, "node0", 1)["incarnation"])
            assert cluster.run(1, master(f"say(libc.kill({unspread}, 0))"), timeout=30).stdout == "-1\n"
            time.sleep(1)
        finally:
            os.kill(runner, signal.SIGCONT)
        assert watcher.stdout.read() == "0\n"


def test_a_worker_that_is_signalling_its_crashed_master_ends(folder):
    with SpreadCluster(nodes=4) as cluster:
        job = cluster.start_job(master("""
            say(start_ready("semop(libc.semget(5, 1, 0o1600), 1, 0x1000); [(ready(), time.sleep(.1)) for _ in range(999)]")); pause()
        """), "--nodes", "node3")
        int(job.stdout.readline())
        cluster.drill("crash", 0)
        cluster.run(1, master("semop(libc.semget(5, 1, 0), 0)"), timeout=30)


def test_a_workers_children_end_with_its_runner(cluster, folder):
    job = cluster.start_job(master("""
        say(wait(start("file = os.open('lock', os.O_CREAT); libc.flock(file, 2); os.fork() or say('ready'); time.sleep(120)")))
    """), "--nodes", "node1")
    assert job.stdout.readline() == "ready\n"
    agent = cluster.status()["local"][1]["agent_pid"]
    runner = run_checked(["pgrep", "--parent", agent, "--newest", "--full", "keyspan-spread"]).stdout
    os.kill(int(runner), signal.SIGKILL)
    assert job.stdout.readline() == "9\n"
    run_checked(["flock", "--timeout", 20, folder / "lock", "true"])


@pytest.mark.parametrize("victim", ["node", "runner", "agent"])
def test_a_crashed_workers_last_write_never_lands_after_its_lock_is_free(folder, victim):
    """A debugger holds the stand-in, with that write in its socket, until the worker's undo."""
    (folder / "config.toml").write_text("lease_ms = 8000" if victim == "agent" else "")  # longer than a stop waits for stuck programs
    with SpreadCluster(4, ["--config", folder / "config.toml"]) as cluster:
        job = cluster.start_job(master("""
            import select
            lock, go = (libc.semget(0, 1, 0o600) for _ in range(2)); os.dup2(os.open("log", os.O_WRONLY | os.O_CREAT), 9)
            pid = start_ready(f"semop({lock}, 1, 0x1000); ready(); take({go}); os.pwrite(9, b'old', 0); pause()")
            [socket] = [int(each) for each in os.listdir(f"/proc/{pid}/fd") if "socket" in os.readlink(f"/proc/{pid}/fd/{each}")][:1]
            while libc.semctl(go, 0, 14) == 0: time.sleep(.001)
            assert libc.ptrace(0x4206, pid, 0, 0) == libc.ptrace(0x4207, pid, 0, 0) == 0; wait(pid); semop(go, 1)
            select.select([copy := libc.syscall(438, os.pidfd_open(pid), socket, 0)], [], []); os.close(copy); say("stalled")
            semop(lock, 0); os.pwrite(9, b"new", 0); libc.ptrace(17, pid, 0, 0); say(wait(pid), open("log").read())
        """), "--nodes", "node3")
        assert job.stdout.readline() == "stalled\n"
        agent = cluster.status()["local"][3]["agent_pid"]
        runner = int(run_checked(["pgrep", "--parent", agent, "--full", "keyspan-spread"]).stdout)
        if victim == "node":
            cluster.drill("crash", 3)
        else:
            os.kill(*((runner, signal.SIGKILL) if victim == "runner" else (agent, signal.SIGTERM)))
        assert job.communicate(timeout=60)[0] == "9 new\n"


@pytest.mark.parametrize("link", ["", "-static"], ids=["dynamic", "static"])
def test_a_freeze_cuts_no_long_write_short_and_ends_no_read(folder, link):
    build("""
        #include <stdio.h>
        #include <unistd.h>
        static char text[3000000];
        int main(void) { fprintf(stderr, "%ld\\n", fork() ? write(1, text, sizeof text) : read(0, text, 9)); wait(0); }
    """, link)
    with SpreadCluster(nodes=3) as cluster:
        job = cluster.start_job(master("""
            import subprocess
            job = subprocess.Popen("./worker", stdin=-1, stdout=-1, bufsize=0)
            for size in 1000, 700000:
                while size > 0: size -= len(job.stdout.read(size))
                say("full")
                while libc.rmdir(b"go"): time.sleep(.01)
            while (size := size + len(job.stdout.read(65536))) < 2299000: pass
            job.communicate(b"task")
        """), "--nodes", "node2")
        for _ in range(2):
            assert job.stdout.readline() == "full\n"
            cluster.drill("blackout")
            eventually(lambda: cluster.ask_agent(2, "status")["frozen"])
            cluster.drill("heal")
            eventually(lambda: not cluster.ask_agent(2, "status")["frozen"])
            (folder / "go").mkdir()
        assert sorted(job.communicate(timeout=60)[0].split()) == ["3000000", "4"]
