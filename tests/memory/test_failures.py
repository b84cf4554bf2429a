"""What a program sees of a segment when a machine or an agent fails."""

import errno
import os
import signal

from localcluster import eventually
from puppet import Puppet

BUS = -signal.SIGBUS


def reader_of_a_churning_page(cluster):
    writer, reader = Puppet(cluster, 4), Puppet(cluster, 0)
    assert reader.ask("store", 2000, 5) == 5
    assert reader.ask("load", 1) == 0
    assert writer.ask("churn", 1, 42) == 42
    return reader


def test_a_lost_page_gives_sigbus_and_says_why(waiting):
    reader = reader_of_a_churning_page(waiting)
    waiting.drill("crash", 4)
    assert reader.ask("load", 1) == BUS
    assert reader.ask("store", 1, 3) == BUS
    assert reader.ask("load-in-child", 1) == BUS
    assert reader.ask("send", 1) == -errno.EFAULT
    assert reader.ask("load", 2000) == 5
    why = f"page 1 of shared memory segment {reader.id} was lost"
    eventually(lambda: why in reader.errors())
    assert why in (waiting.directory / "node0" / "log").read_text()

    assert Puppet(waiting, 1).ask("remove", 1) == 0
    eventually(lambda: reader.ask("load", 1) != BUS)
    assert reader.ask("load", 1) == 0


def test_a_page_that_is_handed_back_can_be_read_again(waiting):
    reader = reader_of_a_churning_page(waiting)
    waiting.drill("cut", 4)
    assert reader.ask("load", 1) == BUS
    waiting.drill("heal")
    eventually(lambda: reader.ask("load", 1) != BUS)
    assert reader.ask("load", 1) == 42
    assert reader.ask("store", 1, 43) == 43
    assert Puppet(waiting, 1).ask("load", 1) == 43


def test_a_program_reads_no_zeros_once_its_agent_is_dead(cluster):
    writer = Puppet(cluster, 0)
    assert writer.ask("store", 3000, 9) == 9
    readers = [Puppet(cluster, 4), Puppet(cluster, 4)]
    agent = cluster.status()["local"][4]["agent_pid"]
    os.kill(agent, signal.SIGSTOP)
    readers[0].tell("load", 3000)
    readers[1].tell("load-in-child", 3000)
    os.kill(agent, signal.SIGKILL)
    assert [reader.answer() for reader in readers] == [None, None]
