"""Where workers go, why some stay, and what `keyspan ps` shows."""

import collections
import contextlib
import ctypes
import json
import os
import shutil
import subprocess
from pathlib import Path

import pytest
from jobs import SpreadCluster, agree, master, places
from localcluster import BIN, eventually, run_checked

AS_USER = ["setpriv", "--reuid=4321", "--regid=4321", "--clear-groups"]

NEVER_RAN = "keyspan: --spread names {}, but the job started no such program that could be spread"

OBSTACLES = {
    "is a socket": "import socket; os.dup2(socket.socketpair()[0].detach(), 9)",
    "only this machine has": "os.dup2(os.eventfd(0), 9)",
    "`ulimit -f`": "import resource; resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 20, -1))",
    "both reading and writing": "os.dup2(os.open('data', os.O_RDWR), 9)",
    "a named pipe": "os.mkfifo('orders'); os.dup2(os.open('orders', os.O_NONBLOCK), 0); os.set_blocking(0, True)",
    "a locked file": "os.dup2(os.open('data', os.O_RDWR), 9); libc.flock(9, 2)",
    "has no name": "os.dup2(os.memfd_create('x'), 9)",
    "the open file": "os.dup2(os.open('/dev/shm/file', os.O_RDWR | os.O_CREAT), 9)",
    "the folder": "os.system('ln -sf /usr/bin/python3 /dev/shm/worker'); os.chdir('/dev/shm')",
    "cannot find the program": "os.system('ln -sf /usr/bin/python3 /dev/shm/worker'); os.execv('/dev/shm/worker', words('os._exit(7)'))",
    "a timer": "alarm(1000)",
    "CPU time": "import resource; resource.setrlimit(resource.RLIMIT_CPU, (99, 99))",
    "children": "os.fork() or os._exit(0)",
    "SEM_UNDO": "semop(libc.semget(0, 1, 0o600), 1, 0x1000)",
    # Each of these would have more rights on another node.
    "no privileges": "libc.prctl(38, 1, 0, 0, 0)",
    "gains privileges": "os.setresgid(1, 2, 2)",
    "capabilities": "libc.prctl(28, 1, 0, 0, 0)",
    "a mount of its own": "libc.unshare(0x20000); libc.mount(b'none', b'/mnt', b'tmpfs', 0, None)",
    "/proc/meminfo": "libc.unshare(0x20000); libc.mount(b'/dev/null', b'/proc/meminfo', None, 0x1000, None)",
    "lacks the machine's mount": "libc.unshare(0x20000); assert libc.umount2(b'/dev/pts', 2) == 0",
}


@pytest.mark.parametrize("reason", OBSTACLES)
def test_what_cannot_be_carried_runs_at_home_and_says_why(cluster, folder, reason):
    done = cluster.job(master(f"""
        os.open("data", os.O_CREAT)
        def prepare(): {OBSTACLES[reason]}
        say(wait(start("os._exit(8 if sigpending() else 7)", prepare)) >> 8)
    """))
    message, *at_the_end = done.stderr.splitlines()
    assert "runs on the node that started it" in message and reason in message
    assert at_the_end == ([NEVER_RAN.format('"worker"')] if reason == "gains privileges" else [])  # it had no stand-in
    assert (done.stdout, places(folder)) == ("7\n", ["home"])


def test_the_mounts_of_a_container_are_not_read(cluster, folder):
    """Anyone can make that table so long that reading it would stall the agent."""
    done = cluster.job(master("""
        def prepare(): assert libc.unshare(0x10020000) == 0 and libc.mount(b"none", b"/mnt", b"tmpfs", 0, None) == 0
        wait(start("pass", prepare))
    """))
    assert "runs on the node that started it" in done.stderr and "mount" not in done.stderr


CROWD = """
    pids = [start_ready("say(node()); ready(); pause()") for _ in range({})]
    for pid in pids: os.kill(pid, SIGTERM); wait(pid)
"""


def shares(done):
    return sorted(collections.Counter(done.stdout.split()).values())


def test_workers_beyond_the_limit_stay_with_one_message(cluster, folder):
    done = cluster.job(master(CROWD.format(7)), "--per-node", 2, nodes="node1,node3")
    assert (shares(done), places(folder)) == ([2, 2, 3], ["away"] * 4 + ["home"] * 3)
    assert len(done.stderr.splitlines()) == 1 and "--per-node 2" in done.stderr


def test_slurms_allocation_is_the_default_list(cluster, folder):
    done = cluster.job(master(CROWD.format(2)), nodes=None, env=os.environ | {"SLURM_JOB_NODELIST": "gpu[1-2],node[2]"})
    assert done.stdout == cluster.run(2, ["readlink", "/proc/self/ns/pid"]).stdout * 2


@pytest.mark.parametrize("options, message", [
    (["--spread", "worker", "--nodes", "node[1-9]"], 'no node "node4"'),
    (["--spread", "worker", "--nodes", "node[1"], "not a list of nodes"),
    (["--spread", "worker", "--per-node", "0"], "--per-node"),
    (["--spread", "bin/"], "name a program"),
    (["--spread", "migrate stack"], "separate names with commas"),
    (["--spread", "migrate\nstack"], "separate names with commas"),
    (["--spread", "sta*"], "no pattern"),
    (["--nodes", "node1"], "--spread"),
])
def test_bad_options_are_refused(cluster, options, message):
    done = cluster.run([0, *options], ["echo", "ran"], check=False)
    assert done.returncode != 0 and not done.stdout and message in done.stderr


@pytest.mark.parametrize("names", ["other, worker", "other,worker\r", " other , bin/worker\n"])
def test_names_are_trimmed(cluster, folder, names):
    (folder / "other").symlink_to("/bin/true")
    done = cluster.run([0, "--spread", names, "--nodes", "node1"], master("os.system('./other'); wait(start('pass'))"))
    assert (done.stderr, places(folder)) == ("", ["away"])


def test_a_path_may_have_a_blank(cluster, folder):
    (folder / "my worker").symlink_to("/usr/bin/python3")
    done = cluster.run([0, "--spread", "./my worker", "--nodes", "node1"],
                       master("os.spawnv(os.P_WAIT, './my worker', words('pass'))"))
    assert (done.stderr, places(folder)) == ("", ["away"])


def test_a_job_hears_at_its_end_which_names_never_ran(cluster, folder):
    """Only a worker on another node starts `inner`."""
    (folder / "inner").symlink_to("/bin/true")
    code = """wait(start("os.system('./inner')")); say("KEYSPAN_OWN_PLAN" in os.environ)"""
    done = cluster.run([0, "--spread", "worker,stak,inner,migrat", "--nodes", "node1"], master(code))
    assert done.stderr == NEVER_RAN.format('"stak", "migrat"') + "\n"
    assert (done.stdout, places(folder)) == ("False\n", ["away"])


def test_a_job_hears_of_a_name_that_never_ran_while_another_job_runs(cluster, folder):
    other = cluster.start(0, ["sh", "-c", "echo; read line"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    other.stdout.readline()
    errors = cluster.job(["true"]).stderr
    other.communicate("\n", timeout=60)
    assert errors == NEVER_RAN.format('"worker"') + "\n"


@pytest.mark.parametrize("adopts", [0, 1])
def test_a_worker_stays_below_a_subreaper_which_gets_its_orphans_status(cluster, folder, adopts):
    done = cluster.job(master(f"""
        libc.prctl(36, 1, 0, 0, 0); libc.prctl(36, {adopts}, 0, 0, 0); gate = libc.semget(0, 1, 0o600)
        wait(os.fork() or os._exit(wait(start(f"os.fork() or (take({{gate}}), os._exit(7))")))); semop(gate, 1)
        if {adopts}: say(os.wait()[1] >> 8)
    """))
    assert ("subreaper" in done.stderr, done.stdout, places(folder)) == ((True, "7\n", ["home"]) if adopts else (False, "", ["away"]))


def test_ps_shows_each_worker_once_where_it_runs_and_a_second_job_avoids_it(folder):
    with SpreadCluster(nodes=3) as cluster:
        job = cluster.start_job(AS_USER + master("say(os.getpid(), *[start_ready('ready(); pause()') for _ in range(3)]); pause()"),
                                "--nodes", "node1")
        parent, *workers = map(int, job.stdout.readline().split())
        cluster.start([2, "--space", "other"], ["sleep", "600"])
        eventually(lambda: [each["command"] for each in cluster.processes("--space", "other")] == ["sleep"])
        shown = cluster.processes("--job", parent)
        assert [(each["pid"], each["node"], each["uid"], each["command"]) for each in shown] == [
            (parent, "node0", 4321, "python3"), *((pid, "node1", 4321, "worker") for pid in workers)]
        assert len(cluster.keyspan("ps").stdout.splitlines()) == 6
        ps = [shutil.copy(BIN / "keyspan", folder), "ps", "--json", "--dir", cluster.directory, "--node", 2]
        assert [each["pid"] for each in json.loads(run_checked(AS_USER + ps).stdout)] == [parent, *workers]

        busy = cluster.run(1, ["readlink", "/proc/self/ns/pid"]).stdout
        second = [2, "--spread", "worker", "--nodes", "node[1-2]"]  # of equals, the starting node comes last
        eventually(lambda: cluster.run(second, master(CROWD.format(1))).stdout != busy)


def cluster_with(folder, setting):
    (folder / "settings").write_text(f'spread = "{setting}"')
    return SpreadCluster(nodes=3, up_options=["--config", folder / "settings"])


def test_a_worker_with_no_environment_keeps_its_jobs_strict_saves(folder):
    (folder / "settings").write_text("pages.strict_saves = false")
    with SpreadCluster(nodes=2, up_options=["--config", folder / "settings"]) as cluster:
        for key, saves in [(1, "strict"), (2, "lazy")]:
            code = f"wait(start('libc.shmget({key}, 1, 0o1600)', lambda: os.unsetenv('KEYSPAN_SAVES')))"
            cluster.job(master(code + f"; assert libc.shmget({key}, 0, 0) >= 0"), "--saves", saves, nodes="node1")
        top = json.loads(cluster.keyspan("top", "--json", "--interval", "0.1").stdout)
    assert places(folder) == ["away"] * 2
    assert [segment["key"] for segment in top["lazy_segments"]] == [2]


def test_root_can_forbid_it(folder):
    with cluster_with(folder, "off") as cluster:
        assert "`spread`" in cluster.job(master("wait(start(''))"), nodes="node1").stderr
    assert places(folder) == ["home"]


def test_root_can_confine_users_to_their_slurm_jobs(folder):
    notes = Path("/run/keyspan-slurm")
    subprocess.run(["mount", "-t", "tmpfs", "none", "/run"], check=True)  # in the tests' own namespace
    try:
        with cluster_with(folder, "slurm") as cluster:
            run_checked([BIN / "keyspan", "space", "create", "--dir", cluster.directory, "slurm:5", "--owner", 4321])
            program = AS_USER + master("wait(start(''))")
            assert "Slurm job" in cluster.job(program, "--space", "slurm:5", nodes="node1").stderr
            notes.mkdir()
            (notes / "5@node1").write_text("slurm:5 5@node1\n")
            assert "Slurm job" in cluster.job(program, nodes="node1").stderr
            assert cluster.job(program, "--space", "slurm:5", nodes="node1").stderr == ""
    finally:
        subprocess.run(["umount", "--lazy", "/run"], check=True)
    assert places(folder) == ["home", "home", "away"]


def test_a_worker_does_not_get_its_agents_keyring(folder):
    syscall, add_key, keyctl = ctypes.CDLL(None).syscall, 248, 250
    if syscall(keyctl, 1, None) < 0:  # joins a new session keyring
        pytest.skip("no keyrings")
    key = syscall(add_key, b"user", b"test", b"text", 4, -3)
    with SpreadCluster(nodes=3) as cluster:
        assert syscall(keyctl, 11, key, None, 0) == 4  # reads its size
        syscall(keyctl, 1, None)
        look = f"say(libc.syscall({keyctl}, 11, {key}, None, 0))"
        done = cluster.job(AS_USER + master(f"{look}; wait(start({look!r}))"), nodes="node1")
    assert (done.stdout, places(folder)) == ("-1\n-1\n", ["away"])


def test_a_worker_keeps_its_processors_and_io_priority(cluster, folder):
    one = min(os.sched_getaffinity(0))
    done = cluster.job(["taskset", "-c", one, "ionice", "-c3", *master("wait(start('say(os.sched_getaffinity(0), libc.syscall(252, 1, 0) >> 13)'))")])
    assert (done.stdout, places(folder)) == (f"{ {one} } 3\n", ["away"])


@contextlib.contextmanager
def memory_cgroups(*leaves):
    """Gives the top of a new tree that has these, and the name of its limit."""
    paths = dict(line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().split())
    is_old = "memory" in paths
    top = (Path("/sys/fs/cgroup/memory" + paths["memory"]) if is_old else Path("/sys/fs/cgroup")) / f"keyspan-test-{os.getpid()}"
    for leaf in leaves:
        (top / leaf).mkdir(parents=True)
    try:
        if not is_old:
            for parent in (top, top / "slurm"):
                (parent / "cgroup.subtree_control").write_text("+memory")
        yield top, "memory.limit_in_bytes" if is_old else "memory.max"
    finally:
        eventually(lambda: subprocess.run(["find", top, "-type", "d", "-delete"], stderr=subprocess.DEVNULL).returncode == 0)


def test_a_worker_stays_under_its_callers_cgroup_limits(cluster, folder):
    with memory_cgroups("plain", "slurm/job_7/step_batch") as (top, limit):

        def job_in(cgroup):
            show = master("wait(start('os.system(\"cat /proc/self/cgroup\")'))")
            return cluster.job(show, preexec_fn=lambda: (top / cgroup / "cgroup.procs").write_text("0"))

        assert job_in("plain").stderr == ""
        for cgroup in ("plain", "slurm/job_7"):
            (top / cgroup / limit).write_text("900M")
        assert f"its cgroup limits it with {limit}" in job_in("plain").stderr
        assert "PrologFlags=Contain" in job_in("slurm/job_7/step_batch").stderr
        (top / "slurm/job_7/step_extern/user/task_special").mkdir(parents=True)
        assert "job_7/step_extern" in job_in("slurm/job_7/step_batch").stdout
    assert places(folder) == ["away", "home", "home", "away"]


@pytest.mark.parametrize("tree", ["slurm/{}_slurmstepd.scope", "slurm/slurm_{}"])
def test_slurms_cgroups_may_have_their_nodes_names(cluster, folder, tree):
    step, extern = tree.format("a") + "/step_batch", tree.format("b") + "/step_extern"
    with memory_cgroups(step, extern + "/user/task_special") as (top, limit):
        (top / tree.format("a") / limit).write_text("900M")
        done = cluster.job(master("""wait(start("os.system('cat /proc/self/cgroup')"))"""),
                           preexec_fn=lambda: (top / step / "cgroup.procs").write_text("0"))
    assert extern in done.stdout and places(folder) == ["away"]


def test_a_worker_is_denied_its_callers_devices(cluster, folder):
    paths = dict(line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().split())
    if "devices" not in paths:
        pytest.skip("no version 1 cgroups for devices")
    job = Path("/sys/fs/cgroup/devices" + paths["devices"]) / f"keyspan-test-{os.getpid()}"
    job.mkdir()
    try:
        (job / "devices.deny").write_text("c 1:7 rwm")
        done = cluster.job(master("""wait(start("say(libc.open(b'/dev/full', 0))"))"""),
                           preexec_fn=lambda: (job / "cgroup.procs").write_text("0"))
    finally:
        eventually(lambda: subprocess.run(["rmdir", job], stderr=subprocess.DEVNULL).returncode == 0)
    assert (done.stdout, places(folder)) == ("-1\n", ["away"])


def test_a_workers_proc_hides_what_its_callers_does(cluster, folder):
    def hide():
        libc = ctypes.CDLL(None)
        assert libc.unshare(0x20000) == libc.mount(b"proc", b"/proc", b"proc", 0, b"hidepid=invisible") == 0

    done = cluster.job(AS_USER + master("""wait(start("say('1' in os.listdir('/proc'))"))"""), preexec_fn=hide)
    assert (done.stdout, places(folder)) == ("False\n", ["away"])


def test_a_job_hears_of_a_name_that_never_ran_while_another_job_runs(cluster, folder):
    other = cluster.start(0, ["sh", "-c", "echo; read line"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    other.stdout.readline()
    errors = cluster.job(["true"]).stderr
    other.communicate("\n", timeout=60)
    assert errors == NEVER_RAN.format('"worker"') + "\n"


def test_a_worker_is_not_bound_to_its_agents_processors(folder):
    every = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(every)[1:] or every)
    try:
        with SpreadCluster(nodes=3) as cluster:
            done = cluster.job(master("wait(start('say(len(os.sched_getaffinity(0)))'))"), nodes="node1",
                               preexec_fn=lambda: os.sched_setaffinity(0, every))
    finally:
        os.sched_setaffinity(0, every)
    assert (int(done.stdout), places(folder)) == (len(every), ["away"])


@pytest.mark.parametrize("is_made_again", [False, True])
def test_a_worker_of_a_removed_space_enters_no_other(cluster, folder, is_made_again):
    name = f"run{is_made_again:d}"
    job = cluster.start_job(master("""
        say("up")
        while not os.path.exists("go"): time.sleep(.01)
        wait(start("say(libc.semget(5, 1, 0o1600))"))
    """), "--space", name, "--nodes", "node1")
    assert job.stdout.readline() == "up\n"
    for verb in ["remove", "create"][:1 + is_made_again]:
        run_checked([BIN / "keyspan", "space", verb, "--dir", cluster.directory, name])
    (folder / "go").touch()
    said = job.stdout.read()
    assert "has been removed" in said and said.endswith("-1\n") and places(folder) == ["home"]


@pytest.mark.parametrize("change", ["os.rename('other/next', 'other/worker')", "os.remove('other/worker')"])
def test_a_worker_is_the_program_that_was_executed(cluster, folder, change):
    """Its node is paused, so the change falls between the stand-in's look at the path and the other node's."""
    (folder / "other").mkdir()
    for name, source in ("worker", "/bin/true"), ("next", "/bin/false"):
        shutil.copy2(source, folder / "other" / name)
    job = cluster.start_job(master(f"""
        say("up")
        while not os.path.exists("go"): time.sleep(.01)
        pid = os.posix_spawn("other/worker", ["worker"], os.environ)
        while os.system(f"grep -qsP '^PPid:.{{pid}}$' /proc/*/status"): pass  # until the stand-in has its witness
        {change}; say("changed"); say(wait(pid))
    """), "--nodes", "node1")
    assert job.stdout.readline() == "up\n"
    cluster.drill("pause", 1)
    (folder / "go").touch()
    assert job.stdout.readline() == "changed\n"
    cluster.drill("resume", 1)
    message, status = job.stdout.read().splitlines()
    assert "runs on the node that started it" in message and status == "0"


def test_only_the_worker_loads_its_preloads(cluster, folder):
    source = '__attribute__((constructor)) void greet() { write(1, "loaded\\n", 7); }'
    run_checked(["cc", "-shared", "-fPIC", "-include", "unistd.h", "-xc", "-", "-o", "greet.so"], input=source)
    agree(cluster, folder, """
        os.environ["LD_PRELOAD"] = "./greet.so"
        wait(start("say(os.environ['LD_PRELOAD'].split(':')[0])"))
    """)


@pytest.mark.parametrize("between, place", [("0", "away"), ("libc.semctl(lock, 0, 16, 1)", "home")], ids=["balanced", "cleared"])
def test_a_worker_that_has_used_undo_stays_only_if_an_adjustment_is_left(cluster, folder, between, place):
    done = cluster.job(master(f"""
        lock = libc.semget(0, 1, 0o600)
        wait(start("", lambda: (semop(lock, 1, 0x1000), {between}, semop(lock, -1, 0x1000))))
    """))
    assert (places(folder), "SEM_UNDO" in done.stderr) == ([place], place == "home")


def test_a_worker_that_stays_runs_its_own_file_while_another_keeps_taking_its_path(cluster, folder):
    done = cluster.job(master("""
        os.system("mkdir bin; cp /bin/true bin/worker; cp /bin/false bin/other"); statuses = set()
        for _ in range(20):
            pid = os.posix_spawn("bin/worker", ["worker"], os.environ)
            while not (end := os.waitpid(pid, os.WNOHANG))[0]:
                for _ in range(20): libc.renameat2(-100, b"bin/worker", -100, b"bin/other", 2)
            statuses.add(end[1])
        say(statuses)
    """), nodes="node0")
    assert done.stdout == "{0}\n"


def test_a_search_for_a_workers_group_says_that_it_misses_some(cluster, folder):
    done = cluster.job(master("""
        pid = start_ready("ready(); pause()", os.setpgrp)
        for leader in (os.getpid(), pid): os.system(f"pgrep -g {leader} 2>&1 | grep -c missed")
        os.kill(pid, SIGKILL); wait(pid)
    """))
    assert done.stdout == "0\n1\n"
