"""An operator can see what to remove when a repair fits nowhere."""

from support import *
from test_leaving import attach, await_rest


def test_spaces_are_listed_while_a_repair_finds_no_room(folder):
    pages = 170 * 256
    with configured(folder, 4, "memory_mb = 256") as cluster:

        def space(*arguments):
            return cluster.keyspan("space", "--node", 0, *arguments, timeout=PATIENCE).stdout

        def is_stuck():
            return "Copying has stopped" in cluster.keyspan("status", check=False).stdout

        await_rest(cluster, 4)
        fill = f"{attach(pages)} memwrite($at, pack('l', $_ + 1) x 1024, $_ * 4096, 4096) for 0..{pages - 1}; IPC::SysV::shmdt($at)"
        cluster.keyspan("run", "--node", 0, "--space", "big", "--", *PERL, fill, timeout=2 * PATIENCE)
        eventually(lambda: "+" not in space("list"))
        cluster.drill("crash", 3)
        await_rest(cluster, 3)
        cluster.drill("crash", 2)
        eventually(is_stuck)
        *table, note = space("list").splitlines()
        name, _, _, _, segments, _, megabytes = table[2].split()
        assert (name, segments) == ("big", "1") and megabytes.endswith("+") and 0 < float(megabytes[:-1]) < 170
        assert "did not answer" in note
        space("remove", "big")
        await_rest(cluster, 2)
