"""What an operator sees and does: blocked, top, metrics, lost pages and drain."""

import json
import subprocess
import sys

import pytest
from localcluster import BIN, LocalCluster, eventually, run_checked

PERL = ["perl", "-MIPC::SysV=IPC_CREAT,SEM_UNDO", "-e"]
TAKE = "$| = 1; semop(semget(7, 2, 0), pack('s!3', 1, -1, SEM_UNDO)) or die; print qq($$\\n); <STDIN>"
MAKE_SET = "semop(semget(7, 2, IPC_CREAT | 0600), pack('s!3', 1, 1, 0)) or die"
WRITE = "$| = 1; $at = IPC::SysV::shmat(shmget(8, 65536, IPC_CREAT | 0600), undef, 0);"
PIPES = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}


@pytest.fixture
def cluster():
    with LocalCluster(4) as local:
        yield local


def ask(cluster, subcommand):
    return json.loads(cluster.keyspan(subcommand, "--json").stdout)


def test_blocked_names_the_sleeper_and_the_holder(cluster):
    assert cluster.keyspan("blocked").stdout == "No call is blocked.\n"
    cluster.run(0, [*PERL, MAKE_SET])
    holder = int(cluster.start(1, [*PERL, TAKE], **PIPES).stdout.readline())
    cluster.start(2, [*PERL, TAKE], **PIPES)
    eventually(lambda: ask(cluster, "blocked"))
    (sleeper,) = ask(cluster, "blocked")
    assert (sleeper["node"], sleeper["key"], sleeper["awaits"], sleeper["which"]) == ("node2", 7, "increase", 1)
    assert sleeper["holders"] == [{"pid": holder, "node": "node1"}]
    assert f"semaphore 1 to rise  {holder} on node1" in cluster.keyspan("blocked").stdout


def test_top_and_metrics_count_calls(cluster):
    cluster.run(0, [*PERL, MAKE_SET])
    loop = "$| = 1; $id = semget(7, 2, 0); print qq(\\n); semop($id, pack('s!3', 0, 0, 0)) while 1"
    cluster.start(3, [*PERL, loop], **PIPES).stdout.readline()
    top = ask(cluster, "top")
    assert top["nodes_answering"] == 4
    assert top["calls"]["semop"]["per_second"] > 0 == top["calls"]["msgsnd"]["per_second"]
    assert top["calls"]["semop"]["p99_us"] >= top["calls"]["semop"]["p50_us"] > 0
    assert [row["key"] for row in top["hot_objects"]] == [7]
    assert top["busiest_nodes"][0]["name"] == "node3"
    assert "0x00000007" in cluster.keyspan("top").stdout
    assert "0x00000007" in cluster.keyspan("top", "--space", top["hot_objects"][0]["space"]).stdout
    assert "0x00000007" not in cluster.keyspan("top", "--space", "another").stdout

    host = cluster.status()["nodes"][0]["address"].partition(":")[0]
    holder = (cluster.directory / "network.pid").read_text().split()[0]
    idle = f"import socket; idle = socket.create_connection(('{host}', 7461))"  # must not hold the scrape up
    fetch = f"{idle}; import http.client as h; c = h.HTTPConnection('{host}', 7461, timeout=25); c.request('GET', '/metrics'); print(c.getresponse().read().decode())"
    metrics = run_checked(["nsenter", f"--net=/proc/{holder}/ns/net", sys.executable, "-c", fetch]).stdout
    assert 'keyspan_call_seconds_count{call="semop"} 1\n' in metrics
    assert "keyspan_fault_seconds_count " in metrics
    assert "keyspan_nodes 4\n" in metrics


def test_drain_waits_for_programs_and_loses_nothing_in_a_rolling_restart(cluster):
    cluster.run(0, [*PERL, MAKE_SET])
    for node in range(4):
        script = WRITE + f"print qq(\\n); <STDIN>; IPC::SysV::memwrite($at, 'n{node}', {node * 4096}, 2) or die"
        writer = cluster.start(node, [*PERL, script], **PIPES)
        writer.stdout.readline()
        cluster.keyspan("drain", "--node", node, "--no-wait")
        eventually(lambda: "draining" in cluster.run(node, ["true"], check=False).stderr)
        eventually(lambda: cluster.status()["nodes"][node]["copies"] == 0)
        assert writer.poll() is None
        writer.communicate("\n", timeout=60)
        assert writer.returncode == 0
        eventually(lambda: cluster.status()["local"][node]["agent_pid"] is None)
        cluster.drill("restart", node)
        eventually(lambda: cluster.run(node, ["true"], check=False).returncode == 0)

    assert "node1 has drained" in cluster.keyspan("drain", "--node", 1).stdout
    assert "node2 has drained" in cluster.keyspan("drain", "--node", 0, "node2").stdout
    assert "add a node first" in cluster.keyspan("drain", "node3", check=False).stderr
    read = "for (0..3) { shmread(shmget(8, 0, 0), $text, $_ * 4096, 2) or die; print $text }"
    assert cluster.run(3, [*PERL, read]).stdout == "n0n1n2n3"
    assert cluster.run(3, [*PERL, TAKE], input="\n").returncode == 0


def test_a_drain_names_the_programs_that_it_waits_for(cluster):
    program = cluster.start(3, [*PERL, MAKE_SET + "; $| = 1; print qq($$\\n); <STDIN>"], **PIPES)
    pid = int(program.stdout.readline())
    with subprocess.Popen([BIN / "keyspan", "drain", "--dir", cluster.directory, "node3"], stderr=subprocess.PIPE, text=True) as drain:
        said = next(line for line in drain.stderr if "programs" in line)
        program.communicate("\n", timeout=60)
        assert drain.wait(120) == 0
    assert f"{pid} perl" in said


def test_status_names_a_lost_page(cluster):
    script = WRITE + "IPC::SysV::memwrite($at, 'x', 20480, 1); print qq(\\n); IPC::SysV::memwrite($at, $i++, 20480, 8) while 1"
    cluster.start(3, [*PERL, script], **PIPES).stdout.readline()
    cluster.drill("crash", 3)
    eventually(lambda: (cluster.status()["pages"] or {}).get("lost"))
    lost = cluster.status()["pages"]["lost"]
    assert any(each["first_page"] <= 5 < each["first_page"] + each["pages"] for each in lost)
    assert {(each["key"], each["writer"]) for each in lost} == {(8, "node3")}
    assert "Lost pages" in cluster.keyspan("status").stdout


def test_status_says_when_its_list_of_pages_is_partial(cluster):
    eventually(lambda: "did not" not in cluster.keyspan("status").stdout)
    for node in range(1, cluster.nodes):
        cluster.drill("pause", node)
    assert "page shards did not answer in time" in cluster.keyspan("status", "--node", 0).stdout


def test_bad_requests_are_refused_by_name(cluster):
    assert 'no node is called "nowhere"' in cluster.keyspan("drain", "nowhere", check=False).stderr
    assert "use `keyspan drain`" in cluster.keyspan("recover", "forget", "node1", check=False).stderr
