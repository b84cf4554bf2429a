"""The files of /proc/sysvipc, and the statistics in them."""

import os
import re
import signal
import subprocess
from pathlib import Path

import pytest
from localcluster import BIN, LocalCluster, eventually, run_checked
from support import program_of, state

MAKE = "msgsnd msgget($_, 01640), pack('q a3', 1), 0 and defined semget $_, 3, 01600 and defined shmget $_, 5000, 01604 or die for @ARGV"
STATIC_CAT = """#include <fcntl.h>
#include <unistd.h>
int main(int count, char** words) {
  char letters[7];
  for (int file = open(words[1], O_RDONLY); (count = read(file, letters, 7)) > 0;) write(1, letters, count);
  return count;
}"""


@pytest.fixture
def run(cluster, key):
    """In a key space of the test's own."""
    return lambda node, *command: cluster.run(node, command, env=os.environ | {"KEYSPAN_SPACE": f"s{key}"}).stdout


def keys_in(listing):
    return sorted(int(line.split()[0]) for line in listing.splitlines()[1:])


def test_a_listing_of_thousands_has_each_object_once(run):
    run(0, "perl", "-e", "defined semget $_, 1, 01600 or die for 1..1500; semctl semget($_, 1, 0), 0, 0, 0 for 1..300")
    assert keys_in(run(1, "cat", "/proc/sysvipc/sem")) == list(range(301, 1501))


def test_hundreds_of_open_listings_are_all_whole(run):
    script = """defined semget $_, 1, 01600 or die for 1..1500;
        for (1..600) { open $files[$_], '/proc/sysvipc/sem' or die; sysread $files[$_], $byte, 1 or die }
        print 0 + (() = readline $files[1])"""
    assert run(0, "perl", "-e", script) == "1501"


def test_every_kind_of_reader_gets_its_key_spaces_objects(cluster, run, key, tmp_path):
    run_checked(["gcc", "-static", "-x", "c", "-", "-o", tmp_path / "cat"], input=STATIC_CAT)
    cluster.run(0, ["perl", "-e", MAKE, key])
    run(0, "perl", "-e", MAKE, *range(1, 61))
    readers = [
        "cat $1", "awk 1 $1", "grep . $1", "tail -n 99 $1", f"{tmp_path}/cat $1",
        "tac $1 | tac", "tail -c 99999 $1", "head -c $(wc -c < $1) $1",
        'while IFS= read -r line; do echo "$line"; done < $1',
        f"cp -f $1 {tmp_path}/copy; cat {tmp_path}/copy",
        "setpriv --reuid 1234 --regid 1234 --clear-groups cat $1",
        "/usr/bin/python3 -c 'import sys; sys.stdout.write(open(sys.argv[1]).read())' $1",
    ]
    files = run(1, "sh", "-c", "echo /proc/sysvipc/*").split()
    assert files == [f"/proc/sysvipc/{name}" for name in ("msg", "sem", "shm")]
    for file in files:
        texts = run(1, "sh", "-ec", "; echo; ".join(readers) + "; echo", "sh", file).split("\n\n")[:-1]
        assert texts == texts[:1] * len(readers) and keys_in(texts[0]) == list(range(1, 61))


def test_the_columns_are_linuxs(run):
    def without_ids_and_pids(text):
        lines = text.splitlines()
        for row, columns in [(1, (1, 5)), (3, (1,)), (5, (1, 4))]:
            cells = re.findall(r" *\S+", re.sub(r"\d{10}", "T" * 10, lines[row]))
            lines[row] = [cell for column, cell in enumerate(cells) if column not in columns]
        return lines

    script = ["sh", "-ec", 'perl -e "$1" 7; cat /proc/sysvipc/*', "sh", MAKE]
    assert without_ids_and_pids(run(0, *script)) == without_ids_and_pids(run_checked(["unshare", "--ipc", *script]).stdout)


def test_a_copy_that_tries_sendfile_first_is_whole(run, tmp_path):
    run(0, "/usr/bin/python3", "-c", f"import shutil; shutil.copyfile('/proc/sysvipc/sem', '{tmp_path}/copy')")
    assert "semid" in (tmp_path / "copy").read_text()


def test_sizes_seeks_and_splices_are_linuxs(run):
    script = """import os
file, pipe = os.open('/proc/sysvipc/sem', os.O_RDONLY), os.pipe()[1]
for call in 2 * ['os.sendfile(pipe, file, 0, 99)', 'os.fstat(file).st_size', 'os.splice(file, pipe, 99)', 'os.read(file, 9)',
                 'os.lseek(file, 0, os.SEEK_END)', 'os.stat("/proc/sysvipc/sem").st_size']:
    try: print(eval(call))
    except OSError as error: print(error)"""
    assert run(0, "/usr/bin/python3", "-c", script) == run_checked(["/usr/bin/python3", "-c", script]).stdout


def test_a_rewound_file_is_listed_afresh(run):
    script = f"open F, '/proc/sysvipc/sem'; for $key (1, 2) {{ @ARGV = $key; {MAKE}; seek F, 0, 0; print 0 + (() = <F>) }}"
    assert run(0, "perl", "-e", script) == "23"


def test_owners_have_the_ids_of_the_readers_user_namespace(run):
    run(0, "perl", "-e", MAKE, 1)
    assert run(1, "unshare", "--map-user=5", "--map-group=6", "cat", "/proc/sysvipc/sem").split()[-6:-2] == list("5656")


def test_a_waiting_reader_ends_with_its_node():
    with LocalCluster(nodes=3) as cluster:
        loop = "$| = 1; open F, '/proc/sysvipc/sem' or die; print qq(\\n); sysseek F, 0, 0 while sysread F, $_, 99"
        reader = cluster.start(2, ["perl", "-e", loop], stdout=subprocess.PIPE)
        assert reader.stdout.readline()
        cluster.drill("crash", 2)
        assert reader.stdout.read() == "" and reader.wait(600) != 0
        cluster.drill("restart", 2)
        eventually(lambda: cluster.run(2, ["cat", "/proc/sysvipc/sem"], check=False).returncode == 0)


def test_only_a_fatal_signal_ends_a_read_that_waits_for_a_silent_node(tmp_path):
    (tmp_path / "config.toml").write_text("lease_ms = 600000\n")
    script = "$| = 1; $SIG{USR1} = sub {}; open F, '/proc/sysvipc/sem'; print qq(\n); <STDIN>; print sysread F, $_, 9"
    with LocalCluster(3, ["--config", tmp_path / "config.toml"]) as cluster:
        readers = [cluster.start(0, ["perl", "-e", script], stdin=subprocess.PIPE, stdout=subprocess.PIPE) for _ in range(3)]
        assert all(reader.stdout.readline() for reader in readers)
        pids = [program_of(reader) for reader in readers]
        for node in (1, 2):
            cluster.drill("pause", node)
        try:
            for reader, pid in zip(readers, pids):
                print(file=reader.stdin, flush=True)
                eventually(lambda: Path(f"/proc/{pid}/syscall").read_text().split()[3:4] == ["0x9"])  # the read's size
            for pid in pids[1:]:
                os.kill(pid, signal.SIGUSR1)
                eventually(lambda: state(pid) == "D")
            for reader, pid, fatal in zip(readers, pids, (signal.SIGKILL, signal.SIGTERM)):
                os.kill(pid, fatal)
                assert reader.wait(60) == -fatal
        finally:
            for node in (1, 2):
                cluster.drill("resume", node)
        assert readers[2].stdout.read() == "9"


def test_shm_lpid_tells_apart_processes_that_share_their_memory_and_end_together(run):
    assert run(0, "sh", "-ec", "for _ in $(seq 50); do $0 together; done", BIN.parent / "tests/clients/sharer") == "last\n" * 50


def test_shm_lpid_tells_apart_processes_that_share_their_memory(run):
    assert run(0, BIN.parent / "tests/clients/sharer") == "last\n"


@pytest.mark.parametrize("changes", ["0,1,1 0,1,3", "2,1,1 2,1,3 4,2,1 0,6,3", "2,3,1 1,3,3 5,1,1 0,6,3"])
def test_shm_nattch_counts_pieces_whose_protection_was_restored(run, changes):
    """Each change is mprotect's first page, pages and protection. A forked child counts last."""
    script = """$id = shmget(0, 6 << 12, 0600); $start = unpack 'Q', shmat($id, undef, 0); shmctl($id, IPC_RMID, 0); $| = 1;
        sub count { shmctl($id, IPC_STAT, $status) or die; print unpack('x88 Q', $status), ' ' }
        for (@ARGV) { @call = split ','; syscall(10, $start + ($call[0] << 12), $call[1] << 12, $call[2] + 0) and die; count }
        fork ? wait : count"""
    program = ["perl", "-MIPC::SysV=shmat,IPC_STAT,IPC_RMID", "-e", script, *changes.split()]
    assert run(0, *program) == run_checked(program).stdout


def test_shm_nattch_is_no_lower_than_linuxs_after_overlapping_changes_and_ends_at_zero(run):
    script = """$id = shmget(0, 12288, 0600); $start = unpack 'Q', $at = shmat($id, undef, 0);
        sub count { shmctl($id, IPC_STAT, $status) or die; print unpack('x88 Q', $status), ' ' }
        syscall(10, $start, $$_[0], $$_[1]) == 0 or die for [4096, 1], [4096, 3], [8192, 1];  # mprotect
        count; shmdt $at; count; shmctl($id, IPC_RMID, 0)"""
    program = ["perl", "-MIPC::SysV=shmat,shmdt,IPC_STAT,IPC_RMID", "-e", script]
    (pieces, after), (linuxs, _) = (map(int, counts.split()) for counts in (run(0, *program), run_checked(program).stdout))
    assert linuxs <= pieces <= 3 and after == 0


def test_shm_rss_counts_every_touched_page_and_no_more_than_the_segment_has(cluster, key):
    script = """$at = shmat(shmget(0, 1 << 20, 0600), undef, 0); memread($at, $byte, $_ * 4096, 1) for 0..99;
        $usage = "\\0" x 48; shmctl(0, 14, unpack 'Q', pack 'p', $usage) or die; print unpack 'x16 Q', $usage"""  # SHM_INFO
    alone = os.environ | {"KEYSPAN_SPACE": f"rss{key}"}
    assert 100 <= int(cluster.run(0, ["perl", "-MIPC::SysV=shmat,memread", "-e", script], env=alone).stdout) <= 256
