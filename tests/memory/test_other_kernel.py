"""Agents on a kernel that has hardware errors and lacks newer calls, as other_kernel.c pretends."""

import signal
import subprocess
import time

import pytest
from localcluster import BIN, LocalCluster, eventually, stop
from puppet import Puppet


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    monkeypatch.setenv("LD_PRELOAD", str(BIN.parent / "lib" / "libmemory_other_kernel.so"))
    monkeypatch.setenv("POISONED", str(tmp_path))
    with LocalCluster(nodes=3) as made:
        monkeypatch.delenv("LD_PRELOAD")
        yield made


@pytest.fixture
def poison(cluster, tmp_path):
    """Destroys node 0's copy of a page. The file that it returns goes when the agent has discarded the page."""

    def destroy(puppet, page):
        record = tmp_path / (cluster.directory / "node0" / "agent.pid").read_text().split()[0]
        record.write_text(f"{page} {puppet.ask('address', page)}")
        return record

    return destroy


@pytest.mark.parametrize("access", ["load", "store"])
def test_a_clean_page_is_fetched_again(cluster, poison, access):
    first, second, remote = Puppet(cluster, 0), Puppet(cluster, 0), Puppet(cluster, 1)
    remote.ask("store", 5, 55)
    assert first.ask("load", 5) == 55
    record = poison(second, 5)
    assert second.ask(access, 5, 55) == 55
    assert not record.exists()
    assert [puppet.ask("load", 5) for puppet in (first, second, remote)] == [55] * 3


@pytest.mark.parametrize("recalled", [True, False])
def test_a_written_page_is_lost_alone(cluster, poison, recalled):
    churner, writer, remote = Puppet(cluster, 0), Puppet(cluster, 0), Puppet(cluster, 1)
    remote.ask("store", 5, 1)
    churner.ask("churn", 5, 55)
    writer.ask("store", 6, 66)
    record = poison(writer, 5)
    stop(churner.process)
    if not recalled:
        eventually(lambda: not record.exists())
    assert remote.ask("load", 5) == -signal.SIGBUS
    assert remote.ask("load", 6) == 66
    eventually(lambda: not record.exists())
    assert writer.ask("load", 5) == -signal.SIGBUS
    assert writer.ask("store", 6, 67) == 67
    assert remote.ask("load", 6) == 67


def test_threads_execute_remotely(cluster):
    """That takes questions about their mappings."""
    cluster.run(0, [BIN / "memory_remote_exec", "set-up"])
    program = [BIN / "memory_remote_exec", "steady"]
    adders = [cluster.start(node, program, stdin=subprocess.PIPE, stdout=subprocess.PIPE) for node in range(3)]
    eventually(lambda: cluster.ask_agent(0, "activity")["counters"]["page_visits"] > 200)
    for adder in adders:
        adder.communicate(timeout=60)
        assert adder.returncode == 0


def test_a_sleeper_that_a_search_has_missed_is_woken(cluster, tmp_path):
    sleeper, waker = Puppet(cluster, 0), Puppet(cluster, 1)
    (tmp_path / "hidden").touch()
    sleeper.leave_a_thread_asleep()
    assert waker.ask("store", 0, 1) == 1
    time.sleep(0.5)  # for the search that the store sets off
    (tmp_path / "hidden").unlink()
    assert sleeper.answer() == 0


def test_a_child_waits_until_there_is_memory_to_watch_it(cluster, tmp_path):
    parent = Puppet(cluster, 0)
    assert Puppet(cluster, 1).ask("store", 9, 3) == 3
    (tmp_path / "short").touch()
    parent.tell("load-in-child", 9)
    eventually(lambda: "Cannot allocate memory" in (cluster.directory / "node0" / "log").read_text())
    (tmp_path / "short").unlink()
    assert parent.answer() == 3


def test_mappings_are_counted_though_every_survey_is_late(cluster, tmp_path):
    # With so many mappings, the agent leaves the survey to another thread. The mprotect makes three pieces.
    script = """syscall 9, 0, 4096, $_ % 2, 0x22, -1, 0 for 1 .. 14000;
        $segment = shmget(0, 3 * 4096, 0600);
        sub count { shmctl($segment, 2, $status) or die; print unpack("x88 Q", $status), " " }
        $address = syscall 30, 0 + $segment, 0, 0;
        syscall 10, $address + 4096, 4096, 1;
        count;
        if (!fork) { print unpack("C", unpack "P1", pack "Q", $address), " "; count; exit }
        wait;
        count;"""
    (tmp_path / "slow").touch()
    assert cluster.run(0, ["perl", "-e", script]).stdout.split() == ["3", "0", "6", "3"]
