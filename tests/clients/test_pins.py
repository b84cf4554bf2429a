"""Pages that the kernel has pinned for I/O. It writes them whatever the page tables say."""

import re
import select
import subprocess
from pathlib import Path

import pytest
from localcluster import LocalCluster, eventually, stop
from test_escapes import DYNAMIC, PIPES, with_fuse

PINNER = DYNAMIC.with_name("pinner")
UNSUPPORTED = 77
both_programs = pytest.mark.parametrize("program", [PINNER, PINNER.with_name("pinner-static")], ids=["dynamic", "static"])


@pytest.fixture
def start(cluster, key, tmp_path):
    """Starts the pinner. With a route, its file is on a slow FUSE server."""
    started = []

    def start_one(node, action, route=None, program=PINNER):
        command = [program, action, key]
        if route:
            # Otherwise a release would first wait for the file's server, and never come to the pin.
            command = with_fuse("fuse", program, f"KEYSPAN_FILES=cached {program} {action} {key} {route} fuse/file")
        started.append(cluster.start(node, command, cwd=tmp_path, stderr=subprocess.PIPE, **PIPES))
        return started[-1]

    yield start_one
    (tmp_path / "fuse.gate").unlink(missing_ok=True)
    for process in started:
        process.stdin.close()
        stop(process)


@pytest.fixture
def hold(start, tmp_path):
    """Starts a transfer that stays open until the gate is removed."""

    def hold_one(action, route, program=PINNER):
        gate = tmp_path / "fuse.gate"
        gate.touch()
        holder = start(0, action, route, program)
        eventually(lambda: (tmp_path / "fuse.waiting").exists() or holder.poll() is not None)
        assert holder.poll() is None, holder.stderr.readline()
        return holder, gate

    return hold_one


@pytest.fixture
def thief(cluster, key):
    process = cluster.start(1, [DYNAMIC, "steal", key])
    yield
    stop(process)


def pages_saved(cluster):
    return cluster.ask_agent(0, "activity")["counters"]["pages_saved"]


def line_of(stream):
    assert select.select([stream], [], [], 60)[0], "no answer"
    return stream.readline()


@pytest.mark.usefixtures("thief")
@pytest.mark.parametrize("action", ["contend", "forking"])
@pytest.mark.parametrize("route", ["openat2", "passed", "aio"])
def test_direct_reads_from_a_disk_lose_nothing(cluster, key, action, route):
    done = cluster.run(0, [PINNER, action, key, route, PINNER], check=False)
    if done.returncode == UNSUPPORTED:
        pytest.skip("the build's file system has no direct I/O")
    assert done.stdout == "0\n", done.stderr


def shared_memory_has_huge_pages():
    settings = Path("/sys/kernel/mm/transparent_hugepage").glob("**/shmem_enabled")
    return any(f"[{mode}]" in each.read_text() for each in settings for mode in ("always", "force"))


@pytest.mark.skipif(not shared_memory_has_huge_pages(), reason="shared memory has no huge pages here, and the setting is the whole machine's")
@pytest.mark.usefixtures("thief")
def test_reads_into_a_huge_page_lose_nothing_beside_forks(start):
    assert line_of(start(0, "forking", "read").stdout) == "0\n"


def test_three_nodes_read_into_the_same_pages_at_once(cluster, key):
    readers = [cluster.start(node, [PINNER, f"scatter{node}", key, "openat2", PINNER], **PIPES) for node in range(3)]
    answers = [reader.communicate(timeout=120)[0] for reader in readers]
    if readers[0].returncode == UNSUPPORTED:
        pytest.skip("the build's file system has no direct I/O")
    assert answers == ["0\n"] * 3


@pytest.mark.usefixtures("thief")
@pytest.mark.parametrize("action", ["contend", "forking"])
@pytest.mark.parametrize("route", ["read", "aio", "process_vm_writev", "child"])
def test_slow_transfers_lose_nothing(start, action, route):
    assert line_of(start(0, action, route).stdout) == "0\n"


@pytest.mark.parametrize("route", ["read", "aio", "process_vm_writev"])
def test_another_node_waits_for_the_data_and_the_holder_is_told(start, hold, route):
    holder, gate = hold("once", route)
    taker = start(1, "take")
    assert line_of(taker.stdout) == "attached\n"
    assert "is pinned" in line_of(holder.stderr)
    assert taker.poll() is None
    gate.unlink()
    assert line_of(holder.stdout) == "right\n"
    assert line_of(taker.stdout) == "ELF\n"


def test_so_does_a_reader_of_its_own_node_whose_mapping_is_private(cluster, key, hold):
    """A driver could copy the page from that mapping before the data had come."""
    holder, gate = hold("once", "aio")
    script = f"memread(shmat(shmget({key}, 0, 0), undef, 010000), $text, 1, 3); print $text"
    reader = cluster.start(0, ["perl", "-MIPC::SysV=shmat,memread", "-e", script], stdout=subprocess.PIPE)
    eventually(lambda: reader.poll() is not None or select.select([holder.stderr], [], [], 0)[0])
    gate.unlink()
    assert reader.communicate(timeout=60)[0] == "ELF"
    assert "is pinned" in line_of(holder.stderr)


def test_a_writer_waits_for_a_transfer_out_of_a_read_copy(start, hold):
    holder, gate = hold("once", "write")
    taker = start(1, "take")
    assert "is pinned" in line_of(holder.stderr)
    assert taker.poll() is None
    gate.unlink()
    assert taker.wait(60) == 0


@pytest.mark.parametrize("wanted", [False, True])
def test_the_holder_can_store_meanwhile_and_its_release_waits_for_the_read(cluster, start, hold, wanted):
    holder, gate = hold("beside", "aio")
    taker = start(1, "take") if wanted else None
    if taker:
        assert "another machine waits" in line_of(holder.stderr)
    print(file=holder.stdin, flush=True)
    assert line_of(holder.stdout) == "stored\n"
    if not taker:
        assert "releases wait for page 0" in line_of(holder.stderr)
    assert not select.select([holder.stdout], [], [], 0)[0]
    before = pages_saved(cluster)
    gate.unlink()
    assert {holder.stdout.readline(), holder.stdout.readline()} == {"right\n", "0\n"}
    assert pages_saved(cluster) > before
    assert (taker or start(1, "take")).stdout.read() == "attached\nELF\n"


def test_a_pin_holds_up_only_its_own_key_space_and_its_process_is_named(cluster, key, hold):
    holder, _ = hold("sending", "aio")
    print(file=holder.stdin, flush=True)
    assert re.search(r'releases wait for page 0.* for process \d+ "pinner"', line_of(holder.stderr))
    other_job = cluster.keyspan("run", "--node", 0, "--space", f"beside{key}", "--", PINNER, "release", key)
    assert other_job.stdout == "0 0\n"
    assert not select.select([holder.stdout], [], [], 0)[0]


@both_programs
def test_a_page_that_was_given_to_a_pipe_is_saved_at_a_release(cluster, key, start, program):
    before = pages_saved(cluster)
    holder = cluster.start(0, [program, "pipe", key], **PIPES)
    assert line_of(holder.stdout) == "0\n"
    assert pages_saved(cluster) > before
    assert start(1, "take").stdout.read() == "attached\nELF\n"
    assert holder.communicate("\n", timeout=60)[0] == "ELF\n"


@both_programs
def test_a_write_to_a_full_pipe_holds_up_no_release(cluster, key, program):
    assert cluster.run(0, [program, "piping", key]).stdout == "0\n" * 5


@pytest.mark.parametrize("route", ["write", "aio_write"])
def test_a_release_waits_for_a_transfer_out_of_a_written_page(cluster, hold, route):
    holder, gate = hold("sending", route)
    print(file=holder.stdin, flush=True)
    assert "releases wait for page 0" in line_of(holder.stderr)
    assert not select.select([holder.stdout], [], [], 0)[0]
    before = pages_saved(cluster)
    gate.unlink()
    assert {holder.stdout.readline(), holder.stdout.readline()} == {"right\n", "0\n"}
    assert pages_saved(cluster) > before


@pytest.mark.parametrize("route", ["libc_write", "aio"])
@both_programs
def test_transfers_that_always_overlap_hold_up_no_release(hold, route, program):
    holder, gate = hold("streaming", route, program)
    gate.unlink()
    for _ in range(5):
        print(file=holder.stdin, flush=True)
        assert line_of(holder.stdout) == "0\n"


@pytest.mark.parametrize("program, route", [
    (PINNER, "libaio_write"),
    (PINNER.with_name("pinner-static"), "libaio_write"),
    (PINNER.with_name("pinner-static"), "aio_write"),
], ids=["dynamic", "static", "static-inline"])
def test_a_page_is_saved_before_an_asynchronous_write_takes_it(cluster, hold, program, route):
    before = pages_saved(cluster)
    hold("dirty", route, program)
    assert pages_saved(cluster) > before


def test_pins_that_always_overlap_do_not_starve_another_node(start, hold):
    holder, gate = hold("overlap", "read")
    gate.unlink()
    for _ in range(5):
        assert start(1, "take").wait(60) == 0
    assert holder.poll() is None


def test_a_job_ends_together_with_the_file_server_that_its_transfers_need(tmp_path):
    with LocalCluster(3) as cluster:
        for key in range(1, 41):
            folder = tmp_path / str(key)
            folder.mkdir()
            (folder / "fuse.gate").touch()
            command = with_fuse("fuse", PINNER, f"{PINNER} streaming {key} aio fuse/file")
            job = cluster.start(0, command, cwd=folder, **PIPES)
            eventually((folder / "fuse.waiting").exists)
            (folder / "fuse.gate").unlink()
            print(file=job.stdin, flush=True)
            assert line_of(job.stdout) == "0\n"
            job.stdin.close()
            job.terminate()
            job.wait(60)
            assert cluster.start(0, ["true"]).wait(60) == 0
