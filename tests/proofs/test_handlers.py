"""No handler costs a process its proofs, nor starts before the rights that its thread may never use are back."""

import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest
from localcluster import BareKernel, LocalCluster, eventually, run_checked
from support import PIPES, configured
from weather import Weather

PAGES, STEPS = 2048, 4
HANDLED = 42  # ticker.c's status
FOLDER = Path(__file__).parent / "handlers"


@pytest.fixture(scope="module")
def programs(tmp_path_factory):
    """Builds one, unless it has."""
    folder = tmp_path_factory.mktemp("handlers")

    def program(name, options):
        path = folder / (name + "".join(options.split()))
        if not path.exists():
            run_checked(["gfortran" if name.endswith(".f90") else "gcc", "-O2", "-pthread", *options.split(), FOLDER / name, "-o", path])
        return path

    return program


@pytest.fixture(scope="module")
def cluster():
    with LocalCluster(nodes=3) as made:
        yield made


@pytest.fixture(scope="module")
def slow_cluster():
    with LocalCluster(nodes=3) as made, Weather(made, "--delay-ms", 30):
        yield made


def misses_of(cluster, command):
    before = cluster.ask_agent(0, "activity")["counters"]["page_misses"]
    cluster.run(0, command)
    return cluster.ask_agent(0, "activity")["counters"]["page_misses"] - before


@pytest.mark.parametrize("linking", ["-pie", "-static"])
@pytest.mark.parametrize("kind", ["exit", "reap", "jump", "crash", "one-shot", "sandboxed", "raw", "unseen", "many", "fired", "count"])
def test_a_sweep_beside_a_handler_waits_for_few_pages(cluster, programs, kind, linking):
    assert misses_of(cluster, [programs("stepper.c", linking), kind]) < STEPS * PAGES / 8


def test_so_does_one_beside_a_handler_that_an_inline_call_has_set(cluster, programs):
    assert misses_of(cluster, [programs("stepper.c", "-DINLINE"), "raw"]) < STEPS * PAGES / 8


@pytest.mark.parametrize("linking", ["-pie", "-static"])
def test_so_does_one_under_gfortrans_handlers(cluster, programs, linking):
    assert misses_of(cluster, [programs("stepper.f90", linking)]) < STEPS * PAGES / 8


def impatient_cluster(folder, settings=""):
    (folder / "config.toml").write_text(f"[pages]\nlost_wait_ms = 0\n{settings}")
    return LocalCluster(4, ["--config", folder / "config.toml"])


def last_agent(cluster):
    return int((cluster.directory / "node3" / "agent.pid").read_text().split()[0])


def lost_in_a_crash(folder, program, way, settings=""):
    """Kills the sweeper's agent as soon as it has told how far it came. Counts the lost pages beyond that."""
    with impatient_cluster(folder, settings) as cluster:
        cluster.run(0, [program, "fill"])
        agent = last_agent(cluster)
        with Weather(cluster, "--delay-ms", 10):
            sweeper = cluster.start(3, ["prlimit", "--core=0", program, way], stdout=subprocess.PIPE)
            reached = int(sweeper.stdout.readline())
            os.kill(agent, signal.SIGKILL)
        assert reached < PAGES - 1
        return int(cluster.run(1, [program, "check", reached + 1]).stdout)


@pytest.mark.parametrize("way,options", [
    *((way, "-pie") for way in ("jump", "crash", "refault", "overflow", "one-shot", "late", "many", "cancel", "raw", "ssignal")),
    ("raw", "-DINLINE"),
    ("late", "-DOLD_LIBC"),
    pytest.param("unseen", "-pie", marks=pytest.mark.xfail(raises=AssertionError, reason="known issue: unseen-handler-risks-pages")),
    *((way, "-static") for way in ("crash", "one-shot", "late", "many", "replaced")),
])
def test_a_crash_after_a_handler_has_told_loses_no_unwritten_page(programs, tmp_path, way, options):
    assert lost_in_a_crash(tmp_path, programs("sweeper.c", options), way) == 0


def test_nor_does_one_after_another_process_has_ended_a_loop_without_proofs(programs, tmp_path):
    assert lost_in_a_crash(tmp_path, programs("sweeper.c", "-pie"), "steered", "prove = false\n") == 0


@pytest.mark.parametrize("way", ["call", "mapping", "peek"])
def test_a_crash_after_a_writer_has_told_leaves_nothing_stale_and_spares_other_pages(programs, tmp_path, way):
    teller, flag = programs("teller.c", "-pie"), tmp_path / "flag"
    flag.write_bytes(b"\0")
    with impatient_cluster(tmp_path) as cluster:
        cluster.run(0, [teller, 1, "fill"])
        agent = last_agent(cluster)
        with Weather(cluster, "--delay-ms", 10):
            writer = cluster.start(3, [teller, 1, way, flag], stdout=subprocess.PIPE)
            assert eventually(lambda: flag.read_bytes() != b"\0") if way == "mapping" else writer.stdout.readline()
            os.kill(agent, signal.SIGKILL)
        assert cluster.run(1, [teller, 1, "check"]).stdout == "0 0\n"


@pytest.mark.parametrize("linking", ["-pie", "-static"])
@pytest.mark.parametrize("threads", [1, 4])
@pytest.mark.parametrize("way", ["exit", "writing", "again", "blocking", "lasting", "sandboxed", "sent", "nesting"])
def test_repeats_of_a_signal_merge_while_its_handler_waits(slow_cluster, programs, way, threads, linking):
    assert slow_cluster.run(0, [programs("ticker.c", f"{linking} -Wl,-z,now"), way, threads], check=False).returncode == HANDLED


def process_of(program):
    for folder in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if (folder / "exe").samefile(program):
                return folder


def test_so_do_ticks_that_several_threads_take_while_their_tracer_is_late(slow_cluster, programs):
    program = programs("ticker.c", "-static")
    ticker = slow_cluster.start(0, [program, "cued", 4], **PIPES)
    ticker.stdout.readline()
    process = process_of(program)
    tracer = int((process / "status").read_text().split("TracerPid:")[1].split()[0])
    assert tracer != 0
    eventually(lambda: all(") S " in each.read_text() for each in process.glob("task/*/stat")))
    os.kill(tracer, signal.SIGSTOP)
    try:
        print(file=ticker.stdin, flush=True)
        eventually(lambda: all(") t " in each.read_text() for each in process.glob("task/*/stat")))
    finally:
        os.kill(tracer, signal.SIGCONT)
    assert ticker.wait(60) == HANDLED


@pytest.mark.parametrize("way,options", [
    *((way, linking) for way in ("alarm", "one-shot", "sent") for linking in ("-pie", "-static")),
    ("raw", "-DINLINE"),
    pytest.param("timer", "-pie", marks=pytest.mark.xfail(strict=False, raises=AssertionError, reason="known issue: held-handler-sends-ticks-elsewhere")),
])
def test_repeats_stay_with_the_first_thread_while_its_handler_waits(slow_cluster, programs, way, options):
    assert slow_cluster.run(0, [programs("first_thread.c", options), way]).stdout == "0\n"


def test_so_does_a_near_tick_that_a_one_shot_guard_waits_for(cluster, programs, tmp_path):
    cluster.run(0, [programs("second_tick.c", "-pie"), 45, tmp_path / "ready"], input="\n")


def test_so_does_a_tick_while_a_one_shot_guard_waits_for_its_agent(programs, tmp_path):
    with configured(tmp_path, 3, "lease_ms = 60000\n") as cluster:
        job = cluster.start(0, [programs("second_tick.c", "-pie"), 300, tmp_path / "ready"], **PIPES)
        eventually((tmp_path / "ready").exists)
        cluster.drill("pause", 0)
        print(file=job.stdin, flush=True)
        time.sleep(0.6)
        cluster.drill("resume", 0)
        assert job.wait(60) == 0


@pytest.mark.parametrize("linking", ["-pie", "-static"])
@pytest.mark.parametrize("way", ["plain", "sandboxed", "many"])
def test_a_one_shot_handler_is_reset_as_on_linux(cluster, programs, way, linking):
    command = [programs("one_shot.c", linking), way]
    with BareKernel() as bare:
        wanted = bare.run(0, command).stdout
    assert wanted.endswith(f"killed by {signal.SIGUSR1:d}\n")
    assert cluster.run(0, command).stdout == wanted


def test_sigvec_does_what_libcs_does(cluster, programs):
    command = [programs("vector.c", "-pie")]
    assert cluster.run(0, command).stdout == run_checked(command).stdout
