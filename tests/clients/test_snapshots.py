"""Saving key spaces, and bringing them back."""

import contextlib
import ctypes
import re
import signal
import socket
import struct
import subprocess
import sys
import time
from pathlib import Path

import pytest
from localcluster import BareKernel, eventually
from support import read_line
from test_spaces import ADA, BOB, FIND, MAKE, open_site

MAIN = "keyspan-snapshot"
xxhash = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
xxhash.restype, xxhash.argtypes = ctypes.c_uint64, [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64]


@pytest.fixture(scope="module")
def site():
    yield from open_site(3)


@pytest.fixture
def name(key):
    return f"job-{key}"


@pytest.fixture
def folder(site, name):
    """Where any user can make a snapshot."""
    parent = site.cluster.directory.with_name(name)
    parent.mkdir()
    parent.chmod(0o777)
    return parent / "saved"


def survey(*words):
    return ["env", "KEYSPAN_LOCKS=cluster", sys.executable, "-c", Path(__file__).with_name("survey.py").read_text(), "/etc/passwd", *words]


def refusal(site, *words, **who):
    outcome = site.space(*words, check=False, **who)
    assert outcome.returncode == 1
    return outcome.stderr


def restore_once_free(site, *words, **who):
    """An ended program leaves its space, and a failed restore is undone, a moment after the command returns."""

    def attempt():
        outcome = site.space("restore", *words, check=False, **who)
        return not re.search("is in use|is being restored", outcome.stderr) and outcome.stdout + outcome.stderr

    return eventually(attempt)


@contextlib.contextmanager
def stopped_at(command, folder, text):
    """Runs the command in short spells, and keeps it stopped once its main file has the text."""
    while True:
        command.send_signal(signal.SIGSTOP)
        if any(text in draft.read_bytes() for draft in folder.glob(f"{MAIN}.new-*")):
            break
        assert command.poll() is None
        command.send_signal(signal.SIGCONT)
        time.sleep(0.001)
    try:
        yield
    finally:
        command.send_signal(signal.SIGCONT)


def records_of(file):
    whole, place = file.read_bytes(), 20
    while place < len(whole):
        (size,) = struct.unpack_from("<I", whole, place)
        yield bytearray(whole[place + 12 : place + 12 + size])
        place += 12 + size


def forge(file, change):
    """Rewrites the main file's records with good checksums, from docs/snapshot-format.md alone."""
    new, checksum = file.read_bytes()[:20], 0
    for body in map(change, records_of(file)):
        checksum = xxhash(bytes(body), len(body), checksum)
        new += struct.pack("<IQ", len(body), checksum) + body
    file.write_bytes(new)


def with_field(kind, offset, value):
    def change(body):
        if body[0] == kind:
            struct.pack_into("<I", body, offset, value)
        return body

    return change


def test_a_job_goes_on_in_a_smaller_cluster_after_a_shutdown(tmp_path):
    with BareKernel() as kernel:
        own_shm = 'mount -t tmpfs shm /dev/shm && "$@" load 40 && "$@" work'
        image = kernel.run(0, ["unshare", "--mount", "sh", "-c", own_shm, "sh", *survey()]).stdout
    for old in open_site(5):
        old.space("create", "survey", "--owner", ADA, "--limit", "msgmnb=1M")
        old.space("allow", "survey", "--users", BOB)
        old.space("create", "empty", "--memory", "1M")
        old.space("cap", "--user", BOB, "--memory", "5M")
        old.run("survey", 4, survey("load", 40), user=ADA)
        queue = old.perl(None, 3, MAKE)
        seen = old.run("survey", 1, survey("show")).stdout
        spaces = [{**space, "memory_bytes": 0} for space in old.listed().values()]
        assert "5 nodes have shut down" in old.cluster.keyspan("shutdown", "--save", tmp_path / "all").stdout
    parts = list((tmp_path / "all").glob("keyspan-pages-*"))
    assert len(parts) > 1 and sum(part.stat().st_size for part in parts) < 41 << 20

    for new in open_site(3):
        new.perl("early", 0, "msgget(0, 0600) for 1 .. 10")
        new.space("restore", tmp_path / "all")
        new.space("remove", "early")
        assert [{**space, "memory_bytes": 0} for space in new.listed().values()] == spaces
        assert f"memory={5 << 20}" in new.space("cap").stdout
        assert new.perl(None, 0, FIND) == queue
        assert new.run("survey", 2, survey("show")).stdout == seen
        assert new.run("survey", 0, survey("work"), user=ADA).stdout == image


def test_undo_is_applied_and_a_held_lock_can_be_waited_for(site, name, folder):
    holder = """$| = 1; $set = semget(5, 1, 01600); semctl($set, 0, 16, 1); semop($set, pack('s*', 0, -1, 010000));
        use IPC::SysV 'shmat'; $gone = shmget(6, 1, 01600); shmat($gone, undef, 0); shmctl($gone, 0, 0); print "$$\\n"; <STDIN>"""
    with site.start(name, 0, ["perl", "-e", holder]) as program:
        pid = read_line(program.stdout).strip()
        assert f"process {pid} held one" in refusal(site, "snapshot", name, folder, "--unlocked", "--wait", 3)
        site.space("snapshot", name, folder)
        assert "is in use" in refusal(site, "restore", folder)
        program.communicate()
    assert "is in use" in refusal(site, "restore", folder)
    site.run(name, 1, ["ipcrm", "--all"])
    assert restore_once_free(site, folder).startswith("restored")
    assert site.perl(name, 1, "print semctl(semget(5, 0, 0), 0, $_, 0), ' ' for 12, 11") == f"1 {pid} "
    assert site.listed()[name]["segments"] == 0


def test_an_unlocked_instant_comes_among_nested_locks_that_are_never_idle(site, name, folder):
    job = """@sets = map semget($_, 1, 01600), 1, 2; semctl($_, 0, 16, 1) for @sets; $| = 1; print "\n"; fork; fork;
        while (1) { semop($sets[$$_[0]], pack('s*', 0, $$_[1], 010000)) or exit for [0, -1], [1, -1], [1, 1], [0, 1] }"""
    with site.start(name, 0, ["perl", "-e", job]) as program:
        read_line(program.stdout)
        for _ in range(3):
            site.space("snapshot", name, folder, "--unlocked")
        assert program.poll() is None
        site.space("remove", name)


def test_a_snapshot_has_the_segments_that_are_made_as_it_begins(site, name, folder):
    job = """$| = 1; $made = semget(1, 1, 01600); print "\n"; for ($n = 1; ; $n = $n % 30000 + 1) {
        shmwrite(shmget($n, 8, 01600), $n, 0, 8) && semctl($made, 0, 16, $n) or exit; shmctl($last, 0, 0) if $last; $last = shmget($n, 0, 0) }"""
    check = "$n = semctl(semget(1, 0, 0), 0, 12, 0); $n == 0 or shmread(shmget($n, 0, 0), $got, 0, 8); print $got - $n"
    with site.start(name, 0, ["perl", "-e", job]) as program:
        read_line(program.stdout)
        for turn in range(3):
            site.space("snapshot", name, folder)
            site.space("restore", folder, "--as", f"{name}-{turn}", "--renumber")
            assert site.perl(f"{name}-{turn}", 1, check) == "0"
        assert program.poll() is None


def test_a_copy_beside_the_original_needs_new_ids(site, name, folder):
    site.space("create", name, "--limit", "msgmni=2")
    queue = site.perl(name, 0, f"{MAKE}; msgsnd(msgget(0x5EED, 0), pack('qa*', 1, 'text'), 0)")
    site.space("snapshot", name, folder)
    assert "--renumber" in refusal(site, "restore", folder, "--as", "twin")
    assert "new ids: 1" in restore_once_free(site, folder, "--as", "twin", "--renumber")
    assert site.perl("twin", 1, FIND) != queue
    script = "msgrcv(msgget(0x5EED, 0), $got, 9, 0, 0); $n++ while defined msgget(0, 0600); print substr($got, 8), $n"
    assert [site.perl(space, 1, script) for space in ("twin", name)] == ["text1"] * 2


@pytest.mark.parametrize("space", ["default", "damaged"])
def test_a_damaged_snapshot_leaves_nothing(site, folder, space):
    def used():
        return sum(node["used_bytes"] for node in site.cluster.status()["memory"].values())

    before = used()
    site.run(space, 0, survey("load", 3))
    site.space("snapshot", space, folder)
    image = site.run(space, 1, survey("work")).stdout
    site.run(space, 1, ["ipcrm", "--all"])
    (part,) = folder.glob("keyspan-pages-*")
    for file in (part, folder / MAIN):
        whole = file.read_bytes()
        for damaged, complaint in [
            (whole[:-16], "is cut short"),
            (whole[:-30] + bytes([whole[-30] ^ 1]) + whole[-29:], "is damaged"),
            (whole + b"x", "goes on after its end"),
            (whole[:16] + b"\2" + whole[17:], "has format 2"),
        ]:
            file.write_bytes(damaged)
            assert complaint in restore_once_free(site, folder)
            eventually(lambda: not site.objects(space) and used() <= before)
        file.write_bytes(whole)
    assert restore_once_free(site, folder).startswith("restored")
    assert site.run(space, 2, survey("work")).stdout == image


def test_a_forged_snapshot_gives_a_user_nothing(site, name, folder):
    site.space("cap", "--user", ADA, "--limit", "msgmnb=16384")
    site.perl(name, 0, f"{MAKE}; shmwrite(shmget(1, 8192, 01600), 'x', 5000, 1)", user=ADA)
    assert "another user's" in refusal(site, "snapshot", name, folder.with_name("bobs"), user=BOB)
    assert "only root" in refusal(site, "snapshot", "default", folder, user=ADA)
    assert "Permission denied" in refusal(site, "snapshot", name, site.cluster.directory / "saved", user=ADA)
    site.space("snapshot", name, folder, user=ADA)
    site.perl(name, 0, "msgget(0, 0600)")
    assert "may not read" in refusal(site, "snapshot", name, folder, user=ADA)
    site.space("remove", name)

    genuine = (folder / MAIN).read_bytes()
    space, queue, segment = 1, 3, 5
    for change, complaint in [
        (with_field(space, 9 + len(name), BOB), "only root may make a space for another user"),
        (with_field(queue, 20, 0), "another user or group created"),
        (with_field(queue, 24, 0), "another user or group created"),
        (with_field(queue, 4, 99), "does not go with its key"),
        (with_field(queue, 28, 0o1600), "impossible mode"),
        (with_field(queue, 40, 1 << 30), "larger than msgmnb"),
        (with_field(segment, 48, 4096), "beyond their segment"),
    ]:
        forge(folder / MAIN, change)
        assert complaint in restore_once_free(site, folder, user=ADA)
        assert name not in site.listed()
        (folder / MAIN).write_bytes(genuine)
    assert "--trust" in refusal(site, "restore", folder)
    assert "default space" in refusal(site, "restore", folder, "--as", "default", user=ADA)
    assert restore_once_free(site, folder, user=ADA).startswith("restored")
    assert site.perl(name, 1, "shmread(shmget(1, 0, 0), $got, 5000, 1); print $got", user=ADA) == "x"


def test_a_full_disk_spares_the_earlier_snapshot_and_the_cluster(site, name, folder):
    folder.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m", "small", folder], check=True)
    try:
        site.perl(name, 0, "shmwrite(shmget(1, 30 << 20, 01600), 'x', 0, 1)")
        site.space("snapshot", name, folder)
        earlier = {file: file.read_bytes() for file in folder.iterdir()}
        site.perl(name, 0, "shmwrite(shmget(1, 0, 0), 'y' x (30 << 20), 0, 30 << 20)")
        assert "No space left on device" in refusal(site, "snapshot", name, folder)
        assert "No space left on device" in site.cluster.keyspan("shutdown", "--save", folder, check=False).stderr
        assert {file: file.read_bytes() for file in folder.iterdir()} == earlier
        site.perl(name, 1, "shmwrite(shmget(1, 0, 0), 'z', 0, 1) or die; shmctl(shmget(1, 0, 0), 0, 0)")
        site.space("snapshot", name, folder)
        assert not list(folder.glob("keyspan-pages-*"))
    finally:
        subprocess.run(["umount", "--lazy", folder], check=True)


def test_the_files_of_a_killed_command_do_not_keep_the_disk_full(site, name, folder):
    folder.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=3m", "small", folder], check=True)
    try:
        site.perl(name, 0, "shmwrite(shmget(1, 1 << 20, 01600), 'y' x (1 << 20), 0, 1 << 20)")
        site.space("snapshot", name, folder)
        earlier = set(folder.iterdir())

        def leave_files():
            (folder / f"{MAIN}.new").touch()
            (folder / "keyspan-pages-0123456789abcdef").write_bytes(bytes(3 << 19))

        leave_files()
        assert "there is no space" in refusal(site, "snapshot", "misspelt", folder)
        assert set(folder.iterdir()) >= earlier
        leave_files()
        site.space("snapshot", name, folder)
    finally:
        subprocess.run(["umount", "--lazy", folder], check=True)


def test_a_restore_can_replace_settings_that_no_longer_fit(site, name, folder, tmp_path):
    site.space("create", name, "--memory", "300M", "--limit", "msgmnb=1M", user=BOB)
    queue = site.perl(name, 0, MAKE, user=BOB)
    site.space("set", name, "--limit", "msgmnb=1K", "--limit", "semmni=7", user=BOB)
    site.space("snapshot", name, folder, user=BOB)
    site.space("remove", name)
    (tmp_path / "small.toml").write_text("memory_mb = 300\n")
    for small in open_site(3, "--config", tmp_path / "small.toml"):
        small.space("cap", "--limit", "msgmnb=1M")
        for options, outcome in [
            ([], "another quota with --memory"),
            (["--memory", "none"], "larger than msgmnb"),
            (["--memory", "1M", "--limit", "msgmnb=2M"], "the owner's cap"),
            (["--memory", "1M", "--limit", "msgmnb=1M"], f"restored {name}"),
        ]:
            assert outcome in restore_once_free(small, folder, *options, user=BOB)
        space = small.listed()[name]
        assert (space["quota_bytes"], space["limits"]) == (1 << 20, {"msgmnb": 1 << 20, "semmni": 7})
        assert small.perl(name, 1, FIND) == queue


@pytest.mark.parametrize("fill", ["shmget(1, 16 << 10, 01600)", "msgsnd(msgget(1, 01600), pack('qa8000', 1, ''), 0) for 1, 2"])
def test_not_even_root_restores_a_space_into_a_quota_that_is_too_small(site, name, folder, fill):
    site.perl(name, 0, fill)
    site.space("snapshot", name, folder)
    site.space("remove", name)
    assert "over the space's quota" in refusal(site, "restore", folder, "--memory", "15K")
    restore_once_free(site, folder, "--memory", "17K")


def test_a_new_cluster_keeps_the_saved_keys_and_avoids_the_old_pids_and_ids(tmp_path):
    def key(site, others):
        """The two nodes' files have other inode numbers in each cluster."""
        script = f"use IPC::SysV 'ftok'; open F, '>', qq(/dev/shm/$_) for reverse 0 .. {others}; print ftok('/dev/shm/0', 1)"
        (only,) = {site.perl(None, node, script) for node in (0, 1)}
        return only

    ask = "$queue = msgget(1, 01600); print msgrcv($queue, $got, 0, $$, 04000) ? 'taken' : ''; msgsnd($queue, pack('q', $$ + $_), 0) for 0 .. 20"
    brief = "print $id = msgget(2, 01600); msgctl($id, 0, 0)"
    for old in open_site(3):
        old_key, old_id = key(old, 1), old.perl(None, 0, brief)
        assert not any(old.perl(None, node, ask) for node in range(3))
        old.cluster.keyspan("shutdown", "--save", tmp_path / "all")
    for new in open_site(3):
        assert key(new, 5) != old_key
        new.space("restore", tmp_path / "all")
        taken = [new.perl(None, node, ask) for node in range(3)]
        assert (taken, key(new, 5), new.perl(None, 0, brief) == old_id) == ([""] * 3, old_key, False)


@pytest.mark.parametrize("forks, is_used", [(0, True), (25_000, False)])
def test_pids_that_only_a_segment_names_do_not_come_back_even_on_a_node_that_joins_later(tmp_path, forks, is_used):
    for old in open_site(4):
        old.perl(None, 0, "shmget(1, 32, 01600)")
        owners = [int(old.perl(None, node, f"shmwrite(shmget(1, 0, 0), $$, 8 * {node}, 8); print $$")) for node in (3, 2, 1, 0)]
        for node in range(4):
            old.run(None, node, ["sh", "-c", f"echo $(($$ + {forks})) >/proc/sys/kernel/ns_last_pid"])
        old.space("snapshot", "default", tmp_path / "saved")
    for new in open_site(3):
        for node in range(3 * is_used):
            new.run(None, node, ["true"])
        new.space("restore", tmp_path / "saved")
        new.cluster.keyspan("grow")
        pids = [int(new.perl(None, node, "print $$")) for node in range(4)]
        assert all(abs(pid - owner) > 100 for pid in pids for owner in owners)


def test_a_node_that_is_far_into_its_pids_still_skips_the_saved_ones(tmp_path):
    def pid_after(site, forks):
        site.run(None, 0, ["sh", "-c", f"echo $(($$ + {forks})) >/proc/sys/kernel/ns_last_pid"])
        pid = int(site.perl(None, 0, "print $$"))
        eventually(lambda: site.space("snapshot", "default", tmp_path / str(forks), node=0) and last_pids(tmp_path / str(forks))[0] >= pid)
        return pid

    for old in open_site(1):
        dead = pid_after(old, 25_000)
    for new in open_site(1):
        assert pid_after(new, 24_000) < dead
        new.space("restore", tmp_path / "25000", node=0)
        eventually(lambda: int(new.perl(None, 0, "print $$")) > dead, patience=20, pause=0.5)


def last_pids(folder):
    (body,) = (body for body in records_of(folder / MAIN) if body[0] == 13)
    return [pid for (pid,) in struct.iter_unpack("<I", body[8:])]


def test_a_snapshot_has_the_last_pid_of_a_node_that_was_silent(tmp_path):
    (tmp_path / "patient.toml").write_text("lease_ms = 60000\n")
    for site in open_site(4, "--config", tmp_path / "patient.toml"):
        site.cluster.drill("pause", 3)
        eventually(lambda: site.cluster.ask_agent(0, "status")["nodes"][3]["state"] == "suspected")
        with subprocess.Popen(site.words("space", 0, "snapshot", "default", tmp_path / "saved")) as command:
            with contextlib.suppress(subprocess.TimeoutExpired):
                command.wait(1.5)
            site.cluster.drill("resume", 3)
        assert (command.returncode, len(last_pids(tmp_path / "saved"))) == (0, 4)


def test_a_snapshot_and_a_restore_give_up_on_a_node_that_is_cut_off(tmp_path):
    for site in open_site(4):
        site.space("snapshot", "default", tmp_path)
        site.cluster.drill("cut", 3)
        for words in (["snapshot", "default", tmp_path], ["restore", tmp_path]):
            eventually(lambda: site.cluster.ask_agent(3, "status")["frozen"])
            assert "see `keyspan status`" in refusal(site, *words, "--wait", 1, node=3)
        site.cluster.drill("heal")


@pytest.mark.skipif(not Path("/dev/fuse").exists(), reason="it needs FUSE")
@pytest.mark.parametrize("end", [signal.SIGTERM, signal.SIGKILL])
def test_a_killed_command_holds_nothing_while_its_disk_keeps_it_from_ending(tmp_path, end):
    freeze_and_write = """import socket, struct, sys
link = socket.socket(socket.AF_UNIX); link.connect(sys.argv[1]); link.send(struct.pack('<II', 4, 6)); assert link.recv(4096)
open(sys.argv[2], 'wb', 0).write(b'x')"""
    (tmp_path / "disk").mkdir()
    (tmp_path / "disk.gate").touch()
    mount = ["unshare", "--mount", sys.executable, Path(__file__).with_name("fuse_file.py"), tmp_path / "disk", __file__]
    for site in open_site(1):
        with subprocess.Popen(mount, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as disk:
            try:
                eventually(lambda: f"{tmp_path}/disk fuse " in Path(f"/proc/{disk.pid}/mounts").read_text())
                paths = [site.cluster.directory / "node0/run/snapshots.sock", f"/proc/{disk.pid}/root{tmp_path}/disk/log"]
                command = subprocess.Popen([sys.executable, "-c", freeze_and_write, *paths])
                eventually((tmp_path / "disk.waiting").exists)
                command.send_signal(end)
                subprocess.run(site.words("space", 0, "create", "late"), check=True, timeout=20)
                assert command.poll() is None
            finally:
                disk.kill()
        assert command.wait(60) == -end


def test_removed_ids_do_not_come_back_after_many_creations_or_a_second_restore(tmp_path):
    churn = "for (1 .. 16000) { print $id = msgget(2, 01600) + 0, ' '; msgctl($id, 0, 0) or die }"
    ids = []
    for life in range(3):
        for site in open_site(3):
            if life > 0:
                site.space("restore", tmp_path)
            ids += site.perl(None, 0, churn).split()
            site.space("snapshot", "default", tmp_path)
    assert len(set(ids)) == 48_000


def test_a_failed_restore_leaves_an_empty_space_as_it_was(site, name, folder):
    site.perl(name, 0, MAKE)
    site.space("snapshot", name, folder)
    site.space("create", f"{name}b", "--memory", "1M", "--limit", "msgmni=1", "--owner", BOB)
    site.space("allow", f"{name}b", "--users", ADA)
    before = site.listed()[f"{name}b"]
    for options, complaint in [([], "--renumber"), (["--memory", "900T"], "another quota")]:
        assert complaint in restore_once_free(site, folder, "--as", f"{name}b", *options)
        eventually(lambda: site.listed().get(f"{name}b") == before)
    assert site.perl(f"{name}b", 1, "print map { defined $_ ? 'made ' : $! + 0 } msgget(0, 0600), shmget(0, 2 << 20, 0600)", user=ADA) == "made 12"


def test_a_restore_needs_no_room_for_the_quota_that_it_replaces(site, name, folder):
    room = re.search(r"keep only ([\d.]+) (.)B", refusal(site, "create", name, "--memory", "900T"))
    most = f"{int(float(room[1]) * 0.7 * 1024 ** 'MGT'.index(room[2]))}M"
    site.space("create", name, "--memory", most)
    site.space("snapshot", name, folder)
    site.space("restore", folder)
    assert "keep only" in refusal(site, "create", f"{name}b", "--memory", most)
    site.space("remove", name)
    site.space("create", name, "--memory", most)
    site.space("remove", name)


def test_a_shutdown_saves_each_files_key_once_for_all_spaces(tmp_path):
    files = [tmp_path / f"key{number}" for number in range(20)]
    for file in files:
        file.touch()
    find = f"use IPC::SysV 'ftok'; print semget(ftok(\"{tmp_path}/key$_\", 1), 1, %s), ' ' for 0 .. 19"
    for old in open_site(3):
        ids = {name: old.perl(name, 0, find % "01600") for name in "abc"}
        old.cluster.keyspan("shutdown", "--save", tmp_path / "all")
    assert sum(record[0] == 9 for record in records_of(tmp_path / "all" / MAIN)) == len(files)
    for new in open_site(3):
        new.space("restore", tmp_path / "all", "--only", "b")
        new.space("snapshot", "b", tmp_path / "again")
        assert sum(record[0] == 9 for record in records_of(tmp_path / "again" / MAIN)) == len(files)
        assert new.perl("b", 1, find % 0) == ids["b"]


def test_a_shutdown_saves_all_that_was_confirmed_while_jobs_begin_and_end(tmp_path):
    names = [f"job{number}" for number in range(10, 40)]
    folder = tmp_path / "all"
    for old in open_site(3):
        queue = old.perl(None, 0, MAKE)
        for name in names:
            old.space("create", name)
        with subprocess.Popen(old.words("shutdown", 0, "--save", folder)) as shutdown:
            with stopped_at(shutdown, folder, names[1].encode()):  # it has saved the first
                ends = {name: subprocess.Popen(old.words("space", 2, "release", name)) for name in names}
                late = subprocess.Popen(old.words("space", 1, "create", "late"))
                with contextlib.suppress(subprocess.TimeoutExpired):
                    ends[names[0]].wait(1)
            assert shutdown.wait(120) == 0
        left = {name for name, end in ends.items() if end.wait(60) != 0} | ({"late"} if late.wait(60) == 0 else set())
    for new in open_site(3):
        new.space("restore", folder)
        assert new.perl(None, 0, FIND) == queue
        assert set(new.listed()) == left | {"default"}


def test_a_crash_in_a_restore_leaves_nothing(tmp_path):
    folder = tmp_path / "saved"
    for site in open_site(5):
        site.run(None, 0, survey("load", 3))
        site.space("snapshot", "default", folder)
        image = site.run(None, 1, survey("work")).stdout
        site.run(None, 1, ["ipcrm", "--all"])
        with socket.socket(socket.AF_UNIX) as agent:
            agent.connect(str(site.cluster.directory / "node4/run/snapshots.sock"))
            for record in records_of(folder / MAIN):
                if record[0] in range(1, 6):  # the space and its objects, each in an admin::Restore
                    agent.sendall(struct.pack("<II", len(record) + 6, 3) + record + b"\0\0")
                    agent.recv(4096)
            assert len(site.objects("default")) == 5
            site.cluster.drill("crash", 4)
        assert site.perl(None, 0, "msgget(0, 0600) // die; print 'made'") == "made"
        eventually(lambda: len(site.objects("default")) == 1)
        site.run(None, 1, ["ipcrm", "--all"])
        site.space("restore", folder)
        assert site.run(None, 2, survey("work")).stdout == image
