"""A node leaves only when nothing on it is the last copy, and a drain tells the truth about the node it names."""

import contextlib
import re
import shlex
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from localcluster import ROOT, await_rest, stop
from support import *

COUNCIL = ["127.1.0.100", "127.1.0.101", "127.1.0.102"]
ALONE = ["unshare", "--net", "sh", "-c", 'ip link set lo up; exec "$@"', "sh"]


def members(cluster):
    return cluster.ask_agent(0, "status")["nodes"]


def member(cluster, ip):
    return next((each for each in members(cluster) if each["address"].startswith(f"{ip}:")), {})


def agent_pid(cluster, node):
    return Pid(cluster.ask_agent(node, "status")["agent_pid"])


def has_begun_to_drain(cluster, node):
    """The status says so only for a moment if the node has no programs."""
    return "draining: this agent ends" in log(cluster, node)


def start_drain(cluster, *arguments):
    words = [BIN / "keyspan", "drain", "--dir", cluster.directory, *arguments]
    return subprocess.Popen([str(word) for word in words], text=True, **PIPES)


def attach(pages):
    return f"$| = 1; $at = shmat(shmget(1, {pages} * 4096, IPC_CREAT | 0600), undef, 0);"


def rewrite(pages):
    """Never lets a page go quiet."""
    sweep = f"memwrite($at, pack('l', $_ + 1) . pack('l', ++$i) x 1023, $_ * 4096, 4096) for 0..{pages - 1}"
    return [*PERL, f"{attach(pages)} {sweep}; print qq(written\\n); while (1) {{ {sweep} }}"]


def verify(pages):
    return [*PERL, f"{attach(pages)} memread($at, $got, $_ * 4096, 4) && unpack('l', $got) == $_ + 1 or die for 0..{pages - 1}"]


def throttle(cluster, rates):
    """Limits what each node sends by TCP, in kbit/s. Leases go by UDP."""
    lines = ["qdisc add dev lo root handle 1: htb"]
    for node, rate in rates.items():
        lines.append(f"class add dev lo parent 1: classid 1:{node} htb rate {rate}kbit quantum 65536")
        lines.append(f"filter add dev lo protocol ip u32 match ip src 127.1.0.{100 + node} match ip protocol 6 0xff flowid 1:{node}")
    run_checked([*in_network(cluster), "tc", "-batch", "-"], input="\n".join(lines))


def large_queue_on_nodes_3_and_4(cluster, megabytes):
    await_rest(cluster, 5)
    cluster.run(0, [*PERL, "msgget($_, IPC_CREAT | 0600) for 1..300"])
    queue = next(each["id"] for each in cluster.ask_agent(0, "objects")["objects"] if set(each["chain"]) == {"node3", "node4"})
    cluster.run(3, [*PERL, f"msgsnd({queue}, pack('l!', 1) . 'x' x 1e6, 0) or die for 1..{megabytes}"])
    return queue


@contextlib.contextmanager
def two_large_queues(folder):
    """Four nodes, none of which has room for both."""
    with configured(folder, 4, "memory_mb = 256\nlimits.msgmax = 1048576\nlimits.msgmnb = 100000000", kind=PairedCluster) as cluster:
        await_rest(cluster, 4)
        cluster.run(0, [*PERL, "msgget($_, IPC_CREAT | 0600) for 1..300"])
        for holders in ({"node0", "node1"}, {"node2", "node3"}):
            queue = next(each["id"] for each in cluster.ask_agent(0, "objects")["objects"] if set(each["chain"]) == holders)
            cluster.run(int(min(holders)[-1]), [*PERL, f"msgsnd({queue}, pack('l!', 1) . 'x' x 1e6, 0) or die for 1..76"])
        yield cluster


def strand_pages_on_node_3(cluster):
    """Leaves it with no shard and no program, but with unsaved pages for the shards of two dead machines."""
    agents = [agent_pid(cluster, node) for node in (2, 4)]
    sweep = "memwrite($at, pack('l', ++$i), $_ << 20, 4) for 0..127"
    writer = cluster.start(3, [*PERL, f"{attach(128 * 256)} print qq(\\n); <STDIN>; {sweep}; print qq(\\n); while (1) {{ {sweep} }}"], **PIPES)
    read_line(writer.stdout)
    cluster.keyspan("drain", "--node", 3, "--shards-only")
    os.write(writer.stdin.fileno(), b"\n")
    read_line(writer.stdout)
    for agent in agents:
        os.kill(agent, signal.SIGKILL)
    writer.kill()


@contextlib.contextmanager
def machine(cluster, home, name, ip, *options, boot=()):
    """One more agent, which has joined. `boot` is a command to start it by."""
    home.mkdir(exist_ok=True)
    settings = f'council = {COUNCIL}\nkey_file = "{cluster.directory}/cluster.key"\ndata_dir = "{home}/data"\nname = "{name}"\nlisten = "{ip}"\n'
    (home / "keyspan.toml").write_text(settings + f'run_dir = "{home}/run"\n')
    with open(home / "log", "w") as errors:
        agent = subprocess.Popen([*in_network(cluster), *boot, BIN / "keyspand", *(options or ["--config", home / "keyspan.toml"])], stderr=errors)
    try:
        eventually(lambda: member(cluster, ip).get("copies"))
        yield agent
    finally:
        stop(agent)


@pytest.mark.parametrize("way", ["drain", "stop after the return", "stop before the return"])
def test_an_expelled_node_hands_its_pages_back_before_it_leaves(folder, way):
    pages = 4096
    with configured(folder, 4, "lease_ms = 2000") as cluster:
        agent = agent_pid(cluster, 3)
        writer = cluster.start(3, rewrite(pages), **PIPES)
        assert read_line(writer.stdout) == "written"
        if way == "drain":
            drain = start_drain(cluster, "--node", 0, "node3")
            eventually(lambda: members(cluster)[3]["copies"] == 0)
        cluster.drill("cut", 3)
        eventually(lambda: members(cluster)[3]["state"] == "expelled")
        throttle(cluster, {3: 100_000})
        if way == "stop before the return":
            os.kill(agent, signal.SIGTERM)
        cluster.drill("heal")
        if way == "stop after the return":
            eventually(lambda: log(cluster, 3).count("admitted, with") == 2)
            os.kill(agent, signal.SIGTERM)
        if way == "drain":
            assert drain.communicate(timeout=PATIENCE)[0] == "node3 has drained\n"
        eventually(lambda: is_dead(agent))
        assert cluster.status()["pages"]["lost_pages"] == 0
        cluster.run(0, verify(pages))


@pytest.mark.parametrize("spoilt", ["limits/sem", "cgroups/stray"], ids=["as it serves again", "as it tidies up"])
def test_an_expelled_node_whose_run_dir_fails_hands_its_pages_back(folder, spoilt):
    with configured(folder, 4, "lease_ms = 2000") as cluster:
        agent = agent_pid(cluster, 3)
        assert read_line(cluster.start(3, rewrite(256), **PIPES).stdout) == "written"
        obstacle = cluster.directory / "node3/run" / spoilt
        obstacle.unlink(missing_ok=True)
        obstacle.mkdir()
        cluster.drill("cut", 3)
        eventually(lambda: members(cluster)[3]["state"] == "expelled")
        cluster.drill("heal")
        eventually(lambda: spoilt in log(cluster, 3))
        cluster.run(0, verify(256), timeout=PATIENCE)
        obstacle.rmdir()
        eventually(lambda: cluster.run(3, verify(256), check=False).returncode == 0)
        assert agent_pid(cluster, 3) == agent


def test_a_stop_waits_while_bytes_move_and_fails_when_none_do(folder):
    """Each part takes longer than the 30 s of patience, so they run side by side."""

    def slow_shard():
        with configured(folder / "shard", 5, "limits.msgmax = 1048576\nlimits.msgmnb = 100000000", kind=PairedCluster) as cluster:
            queue = large_queue_on_nodes_3_and_4(cluster, 20)
            agents = [agent_pid(cluster, node) for node in (3, 4)]
            throttle(cluster, {3: 8000, 4: 8000})
            for drain in [start_drain(cluster, "--node", node, "--shards-only") for node in (3, 4)]:
                output, errors = drain.communicate(timeout=5 * PATIENCE)
                assert "holds no shard" in output, errors
            for agent in agents:
                eventually(lambda: is_dead(agent))
            cluster.run(0, [*PERL, f"msgrcv({queue}, $text, 1e6, 0, 04000) or die for 1..20"])

    def slow_save():
        with LocalCluster(4) as cluster:
            agent = agent_pid(cluster, 3)
            writer = cluster.start(3, [*PERL, "$| = 1; print qq(\\n); <STDIN>;" + rewrite(4096)[-1]], **PIPES)
            read_line(writer.stdout)
            cluster.keyspan("drain", "--node", 3, "--shards-only")
            throttle(cluster, {3: 4000})
            os.write(writer.stdin.fileno(), b"\n")
            assert read_line(writer.stdout) == "written"
            os.kill(agent, signal.SIGTERM)
            eventually(lambda: is_dead(agent), 5 * PATIENCE)
            assert cluster.status()["pages"]["lost_pages"] == 0
            cluster.run(0, verify(4096))

    def no_save():
        with LocalCluster(3) as cluster, machine(cluster, folder / "home", "last", "127.1.0.150") as agent:
            # A strict segment's pages would be saved whenever the writer lost its core.
            with subprocess.Popen([BIN / "keyspan", "run", "--run-dir", folder / "home/run", "--saves", "lazy", "--", *rewrite(16)], **PIPES) as writer:
                assert read_line(writer.stdout) == "written"
                cluster.drill("blackout")  # so that no repair runs between the crashes
                for node in range(3):
                    cluster.drill("crash", node)
                agent.terminate()
                assert agent.wait(2 * PATIENCE) == 1
            assert "unsaved pages, which are lost (16 of them written)" in (folder / "home/log").read_text()

    def behind_a_stuck_drain():
        with two_large_queues(folder / "queue") as cluster:
            stuck = start_drain(cluster, "--node", 3, "--shards-only")
            eventually(lambda: has_begun_to_drain(cluster, 3))
            stops = [start_drain(cluster, "--node", node, "--shards-only") for node in (0, 1)]
            assert "shards are not moving" in stuck.communicate(timeout=2 * PATIENCE)[1]
            assert not comes_true(lambda: all(each.poll() is not None for each in stops), 8), "both holders of a queue go"

    def behind_a_council_that_waits():
        with LocalCluster(9) as cluster:
            agents = [agent_pid(cluster, node) for node in range(8)]
            read_line(cluster.start(7, ["sh", "-c", "echo; exec cat"], **PIPES).stdout)
            cluster.keyspan("drain", "--node", 8, "node7", "--no-wait")
            for agent in agents:
                os.kill(agent, signal.SIGKILL)
            for node in range(3):
                cluster.drill("restart", node)
            assert cluster.keyspan("drain", "--node", 8, "--shards-only", check=False, timeout=2 * PATIENCE).returncode == 1

    def with_pages_for_dead_machines():
        with LocalCluster(5) as cluster:
            strand_pages_on_node_3(cluster)
            drain = cluster.keyspan("drain", "--node", 3, check=False, timeout=2 * PATIENCE)
            assert drain.returncode == 0 or "pages are not being saved" in drain.stderr  # a stalled writer leaves none

    def on_a_hung_disk():
        with LocalCluster(3) as cluster:
            cluster.drill("crash", 2)
            os.mkfifo(cluster.directory / "node2/data/council.log.new")  # opening it never ends
            cluster.drill("restart", 2)
            agent = agent_pid(cluster, 2)
            eventually(lambda: "disk does not answer" in log(cluster, 2))
            os.kill(agent, signal.SIGTERM)
            eventually(lambda: is_dead(agent), 2 * PATIENCE)
            assert "last write is given up" in log(cluster, 2) and "has hung" not in log(cluster, 2)

    for name in ("shard", "queue"):
        (folder / name).mkdir()
    with ThreadPoolExecutor() as pool:
        for part in [pool.submit(each) for each in (slow_shard, slow_save, no_save, behind_a_stuck_drain, behind_a_council_that_waits, with_pages_for_dead_machines, on_a_hung_disk)]:
            part.result()


@pytest.mark.parametrize("pages", [1, 190 * 256], ids=["nearly empty", "more than two nodes hold"])
def test_a_restart_of_every_node_at_once_loses_nothing(folder, pages):
    with configured(folder, 6, "memory_mb = 256") as cluster:
        await_rest(cluster, 6)
        cluster.run(0, [*PERL, "msgsnd(msgget($_, IPC_CREAT | 0600), pack('l!', 1), 0) or die for 1..200"])
        cluster.run(0, [*PERL, f"{attach(pages)} memwrite($at, pack('l', $_ + 1) x 1024, $_ * 4096, 4096) for 0..{pages - 1}"], timeout=PATIENCE)
        agents = [agent_pid(cluster, node) for node in range(6)]

        def restart(node):
            cluster.keyspan("drain", "--node", node, "--shards-only", timeout=3 * PATIENCE)
            with contextlib.suppress(ProcessLookupError):
                os.kill(agents[node], signal.SIGTERM)
            eventually(lambda: is_dead(agents[node]))
            cluster.drill("restart", node)

        with ThreadPoolExecutor(6) as pool:
            list(pool.map(restart, range(6)))
        cluster.run(0, [*PERL, "msgrcv(msgget($_, 0), $text, 0, 0, 04000) or die for 1..200"])
        cluster.run(0, verify(pages), timeout=PATIENCE)


def test_a_stop_of_every_machine_is_a_reboot_though_one_could_not_drain(folder):
    def lost():
        return cluster.ask_agent(0, "status")["shards"]["lost"]

    with configured(folder, 5, "limits.msgmax = 1048576\nlimits.msgmnb = 100000000", kind=PairedCluster) as cluster:
        await_rest(cluster, 5)
        large_queue_on_nodes_3_and_4(cluster, 20)
        last, others = agent_pid(cluster, 3), (0, 1, 2, 4)
        throttle(cluster, {3: 4000, 4: 4000})
        cluster.keyspan("drain", "--node", 3, "--no-wait")
        os.kill(last, signal.SIGTERM)
        cluster.drill("blackout")
        for node in others:
            cluster.drill("restart", node)
        cluster.drill("heal")
        eventually(lambda: is_dead(last) or lost())
        cluster.drill("restart", 3)
        eventually(lambda: [each["state"] for each in members(cluster)] == ["up"] * 5)
        assert lost() == 0


def fill_what_one_rack_holds(cluster):
    pages = 140 * 256
    return cluster.start(0, [*PERL, f"{attach(pages)} memwrite($at, 'x' x 4096, $_ * 4096, 4096) for 0..{pages - 1}"])


def test_a_job_that_fills_the_last_machine_of_a_rack_waits_for_another(folder):
    with configured(folder, 8, "memory_mb = 256\npages.lost_wait_ms = 300000", "--domains", 2) as cluster:
        await_rest(cluster, 8)
        for node in (3, 5, 7):
            cluster.drill("crash", node)
        await_rest(cluster, 5)
        job = fill_what_one_rack_holds(cluster)
        eventually(lambda: job.poll() is not None or cluster.ask_agent(1, "activity")["gauges"]["memory_rationing"], 2 * PATIENCE)
        comes_true(job.poll, 1)
        cluster.drill("restart", 3)
        assert job.wait(2 * PATIENCE) == 0


def test_what_fits_without_a_rack_fits_when_one_of_its_machines_is_back(folder):
    with configured(folder, 8, "memory_mb = 256\npages.lost_wait_ms = 1000", "--domains", 2) as cluster:
        await_rest(cluster, 8)
        for node in (3, 5, 7, 1):
            cluster.drill("crash", node)
        await_rest(cluster, 4)
        cluster.drill("restart", 1)
        await_rest(cluster, 5)
        assert fill_what_one_rack_holds(cluster).wait(PATIENCE) == 0
        assert "all their copies in one domain" in cluster.keyspan("status").stdout
        for node in (3, 5, 7):
            cluster.drill("restart", node)
        eventually(lambda: cluster.ask_agent(0, "status")["shards_in_one_domain"] == 0, 2 * PATIENCE)


def test_an_agent_that_is_signalled_first_finishes_copying_what_only_it_has(folder):
    with configured(folder, 5, "limits.msgmax = 1048576\nlimits.msgmnb = 100000000", kind=PairedCluster) as cluster:
        queue = large_queue_on_nodes_3_and_4(cluster, 4)
        agent = agent_pid(cluster, 3)
        throttle(cluster, {3: 8000})
        cluster.drill("crash", 4)
        eventually(lambda: cluster.ask_agent(3, "status")["shards"]["repairing"])
        os.kill(agent, signal.SIGTERM)
        eventually(lambda: is_dead(agent))
        cluster.run(0, [*PERL, f"msgrcv({queue}, $text, 1e6, 0, 04000) or die for 1..4"], timeout=PATIENCE)


def test_the_units_stop_and_every_command_find_an_agent_that_has_its_own_run_dir(folder):
    unit = (ROOT / "packaging/keyspan.service").read_text().replace("@CMAKE_INSTALL_PREFIX@/bin", str(BIN)).replace("$$", "$")
    stop_line = shlex.split(re.search(r"^ExecStop=(.*)", unit, re.MULTILINE)[1].removeprefix("-"))
    script = 'mount -t tmpfs none /run; mount -t tmpfs none /etc; ln -s "$0" /etc/keyspan; exec "$@"'
    boot = ["unshare", "--mount", "sh", "-ec", script, folder / "home"]
    with LocalCluster(3) as cluster:
        with machine(cluster, folder / "home", "moved", "127.1.0.150", "--config", "/etc/keyspan/keyspan.toml", boot=boot) as agent:
            there = ["nsenter", f"--target={agent.pid}", "--mount"]
            (folder / "home/keyspan.toml").write_text("a mistake, made before a restart")
            run_checked([*there, BIN / "keyspan", "space", "create", "slurm:1"])
            run_checked([*there, BIN / "keyspan", "run", "--", BIN / "keyspan", "run", "--", "true"])
            assert run_checked([*there, *stop_line], env={"MAINPID": str(agent.pid)}).stdout == "moved holds no shard\n"
            assert not member(cluster, "127.1.0.150").get("copies")


def test_a_drain_knows_its_node_from_namesakes_living_and_dead(folder):
    ips = [f"127.1.0.{last}" for last in range(150, 153)]
    with LocalCluster(3) as cluster, contextlib.ExitStack() as stack:
        agents = [stack.enter_context(machine(cluster, folder / ip, "twin", ip)) for ip in ips]
        await_rest(cluster, 6)
        agents[0].kill()
        eventually(lambda: member(cluster, ips[0])["state"] == "expelled")
        assert '2 nodes are called "twin"' in cluster.keyspan("drain", "twin", check=False).stderr
        other, this = sorted(ips[1:], key=lambda ip: member(cluster, ip)["id"])
        assert keyspan("drain", "--run-dir", folder / this / "run").stdout == "twin has drained\n"
        eventually(lambda: not member(cluster, this))
        assert member(cluster, other)["state"] == "up"

        cluster.keyspan("recover", "forget", "twin")
        eventually(lambda: not member(cluster, ips[0]))
        assert member(cluster, other)["state"] == "up"


def test_a_drain_that_cannot_end_fails_with_the_reason():
    with LocalCluster(5) as cluster:
        empty = cluster.keyspan("drain", "--node", 3, "", check=False)
        assert empty.returncode == 2 and "empty" in empty.stderr
        inside = cluster.run(3, [BIN / "keyspan", "drain"], check=False)
        assert inside.returncode == 1 and "this very session" in inside.stderr
        assert {each["state"] for each in members(cluster)} == {"up"}

        read_line(cluster.start(3, ["sh", "-c", "echo; exec cat"], **PIPES).stdout)
        drain = start_drain(cluster, "--node", 0, "node3")
        eventually(lambda: members(cluster)[3]["copies"] == 0)
        cluster.drill("restart", 3)
        output, errors = drain.communicate(timeout=PATIENCE)
        assert (drain.returncode, output) == (1, "") and "was not seen to finish draining" in errors

        await_rest(cluster, 5)
        cluster.drill("crash", 4)
        eventually(lambda: members(cluster)[4]["state"] == "expelled")
        dead = cluster.keyspan("drain", "--node", 0, "node4", check=False, timeout=PATIENCE)
        assert dead.returncode == 1 and "keyspan recover forget node4" in dead.stderr


def test_a_drain_begins_only_if_the_data_fits(folder):
    with two_large_queues(folder) as cluster:
        refused = cluster.keyspan("drain", "--node", 0, "node3", check=False, timeout=2 * PATIENCE)
        assert refused.returncode == 1 and re.search(r"no room for \d\d MB", refused.stderr)
        assert "draining" not in {each["state"] for each in members(cluster)}
        cluster.run(3, ["ipcrm", "--all=msg"])
        assert cluster.keyspan("drain", "--node", 0, "node3", timeout=2 * PATIENCE).stdout == "node3 has drained\n"


def test_a_drain_can_be_called_off_and_begun_again():
    with LocalCluster(4) as cluster:
        job = cluster.start(2, ["sh", "-c", "echo; exec cat"], **PIPES)
        read_line(job.stdout)
        drain = start_drain(cluster, "--node", 1, "node2")
        eventually(lambda: members(cluster)[2]["copies"] == 0)
        assert "draining" in cluster.run(2, ["true"], check=False).stderr
        assert cluster.keyspan("drain", "--node", 3, "--cancel", "node2").stdout == "node2 is not draining\n"
        assert "called off" in drain.communicate(timeout=PATIENCE)[1] and drain.returncode == 1
        await_rest(cluster, 4)
        job.communicate(timeout=PATIENCE)
        assert job.returncode == 0
        cluster.run(2, ["ipcmk", "-Q"])
        assert cluster.keyspan("drain", "--node", 3, "node2", timeout=2 * PATIENCE).stdout == "node2 has drained\n"


def test_of_two_drains_at_once_that_leave_too_few_one_is_refused():
    with LocalCluster(3) as cluster:
        agents = [agent_pid(cluster, node) for node in (1, 2)]
        for agent in agents:  # so that each has its question before either has an answer
            os.kill(agent, signal.SIGSTOP)
        drains = [start_drain(cluster, "--node", node) for node in (1, 2)]
        for drain in drains:
            eventually(lambda: "poll" in Path(f"/proc/{drain.pid}/wchan").read_text())
        for agent in agents:
            os.kill(agent, signal.SIGCONT)
        said = sorted("".join(drain.communicate(timeout=PATIENCE)) for drain in drains)
        assert sorted(drain.returncode for drain in drains) == [0, 1]
        assert sum("add a node first" in each for each in said) == 1
        await_rest(cluster, 2)


def with_hosts(folder, text):
    """A command to start an agent by, so that it knows only the names in the folder's `hosts`."""
    (folder / "hosts").write_text(text)
    (folder / "nsswitch.conf").write_text("hosts: files\n")
    return ["unshare", "--mount", "sh", "-ec", 'for name in hosts nsswitch.conf; do mount --bind "$0/$name" "/etc/$name"; done; exec "$@"', folder]


def test_an_agent_joins_though_a_dead_council_machine_has_lost_its_name(folder):
    boot = with_hosts(folder, "127.1.0.100 first\n127.1.0.101 second\n")
    options = ["--config", folder / "home/keyspan.toml", "--council", "first,second,third"]
    with LocalCluster(3) as cluster:
        cluster.drill("crash", 2)
        with machine(cluster, folder / "home", "late", "127.1.0.150", *options, boot=boot):
            keyspan("run", "--run-dir", folder / "home/run", "--", "ipcmk", "-Q")
            assert 'no IPv4 address for "third"' in (folder / "home/log").read_text()


def test_an_agent_finds_council_machines_whose_names_come_back(folder):
    boot = with_hosts(folder, "127.1.0.102 third\n")
    with LocalCluster(3) as cluster, open(folder / "log", "w") as errors:
        cluster.drill("crash", 2)
        options = ["--council", "first,second,third", "--listen", "127.1.0.150", "--key", cluster.directory / "cluster.key", "--data", folder / "data", "--run-dir", folder / "run"]
        agent = subprocess.Popen([*in_network(cluster), *boot, BIN / "keyspand", *options], stderr=errors)
        try:
            eventually(lambda: "no IPv4 address" in (folder / "log").read_text())
            (folder / "hosts").write_text("127.1.0.100 first\n127.1.0.101 second\n127.1.0.102 third\n")
            assert comes_true(lambda: member(cluster, "127.1.0.150"), 5)
        finally:
            stop(agent)


def test_a_key_that_a_user_owns_is_refused(folder):
    keyspan("keygen", folder / "key")
    os.chown(folder / "key", 65534, 65534)
    options = ["--council", "127.0.0.1", "--key", folder / "key", "--data", folder / "data", "--run-dir", folder / "run"]
    done = run_checked([*ALONE, BIN / "keyspand", *options], check=False, timeout=PATIENCE)
    assert done.returncode == 1 and "another user owns the cluster key" in done.stderr


def test_an_agent_leaves_a_shared_folder_as_it_is(folder):
    keyspan("keygen", folder / "key")
    (folder / "shared").mkdir()
    (folder / "shared").chmod(0o1777)
    options = ["--council", "127.0.0.1", "--key", folder / "key", "--data", folder / "data", "--run-dir", folder / "shared"]
    done = run_checked([*ALONE, BIN / "keyspand", *options], check=False, timeout=PATIENCE)
    assert done.returncode == 78 and "only root can write" in done.stderr
    assert (folder / "shared").stat().st_mode & 0o7777 == 0o1777 and not list((folder / "shared").iterdir())


@pytest.mark.parametrize("command, status", [(["keyspan", "doctor"], 2), (["keyspan", "profile"], 2), (["keyspan", "top"], 2), (["keyspand"], 78)], ids=str)
def test_bad_usage_gives_the_documented_status(command, status):
    done = run_checked([BIN / command[0], *command[1:], "--bogus"], check=False)
    assert (done.returncode, done.stderr.count("\n")) == (status, 1) and "--bogus" in done.stderr
