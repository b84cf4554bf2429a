"""Machines that have been up for different times."""

import subprocess
import time
import uuid
from pathlib import Path

import pytest
from forks import forking
from jobs import build, master, places
from localcluster import BIN, LocalCluster, eventually, run_checked
from support import in_network
from test_listed_machines import Agents

USUAL, OLD, THIRD, NEW = range(150, 154)
COUNCIL = "127.1.0.150,127.1.0.151,127.1.0.152"


class Site(Agents):
    def command(self, machine, options, program):
        enter = ["nsenter", "--time", "--target", self.running[machine].pid]
        return [*map(str, [*enter, BIN / "keyspan", "run", "--run-dir", self._folder / f"{machine}/run", *options, "--", *program])]

    def age(self, machine, pid):
        return int(run_checked(self.command(machine, [], ["ps", "-o", "etimes=", "-p", pid])).stdout)

    def start_sleeper(self, machine):
        return subprocess.Popen(self.command(machine, [], ["sh", "-c", "echo $$; read end"]), stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    def boot(self, machine, *offsets):
        add_config = ["sh", "-c", f'exec "$@" --config {self._folder}/config.toml', "sh"]
        self.start(machine, COUNCIL, boot=["unshare", "--time", *offsets, *add_config], first_start=machine != NEW)


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    home = tmp_path_factory.mktemp("site")
    (home / "config.toml").write_text('spread = "on"\n')
    with LocalCluster(1) as network:
        made = Site(network, home)
        try:
            made.boot(USUAL)
            made.boot(OLD, "--monotonic=400000", "--boottime=800000")
            made.boot(THIRD)
            made.await_service(USUAL, OLD)
            yield made
        finally:
            for agent in made.running.values():
                agent.kill()
                agent.wait()


@pytest.mark.parametrize("options", [[], ["--space", "clocks"]], ids=["default", "named"])
@pytest.mark.parametrize("origin, host", [(USUAL, OLD), (OLD, USUAL)], ids=["older", "younger"])
def test_a_worker_keeps_its_clocks_and_its_key_space(site, folder, origin, host, options):
    job = site.command(origin, ["--spread", "worker", "--nodes", f"host{host}", *options], master("""
        gate = libc.semget(0, 1, 0o600); clocks = [time.CLOCK_MONOTONIC, time.CLOCK_BOOTTIME]
        before = [time.clock_gettime(each) for each in clocks]; out, into = pipe()
        wait(start(f"semop({gate}, 1); os.write({into}, b'%a' % [time.clock_gettime(each) for each in {clocks}])"))
        semop(gate, -1, 0o4000)
        say([first < its < time.clock_gettime(each) for first, its, each in zip(before, eval(os.read(out, 99)), clocks)])
    """))
    done = run_checked([*in_network(site.network), *job], input="")
    assert (done.stdout, done.stderr, places(folder)) == ("[True, True]\n", "", ["away"])


@pytest.mark.parametrize("origin, host", [(USUAL, OLD), (OLD, USUAL)], ids=["older", "younger"])
def test_a_child_that_moves_as_it_reads_its_clock_keeps_it(site, folder, origin, host):
    """The timer's signal mostly finds it in the vDSO."""
    build("""
        #include <stdio.h>
        #include <sys/stat.h>
        #include <time.h>
        long now(void) { struct timespec time; clock_gettime(CLOCK_MONOTONIC, &time); return time.tv_sec * 1000000000 + time.tv_nsec; }
        long node(void) { struct stat space; stat("/proc/self/ns/pid", &space); return space.st_ino; }
        int main(void) {
          long home = node(), last = now(), next;
          if (fork()) return wait(0) < 0;
          for (int i = 1; i % 100000 || node() == home; ++i, last = next)
            if ((next = now()) < last || next > last + 600000000000) return puts("it jumps");
          puts("steady");
        }
    """, name="master")
    job = site.command(origin, ["--spread-forks", "master", "--nodes", f"host{host}"], ["./master"])
    done = run_checked([*in_network(site.network), *job], input="")
    assert (done.stdout, done.stderr) == ("steady\n", "")


def test_a_new_process_looks_new_from_both_machines(site):
    for home, other in (USUAL, OLD), (OLD, USUAL):
        with site.start_sleeper(home) as process:
            pid = int(process.stdout.readline())
            eventually(lambda: 0 < site.age(other, pid) < 600)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: remote-start-time")
def test_a_process_can_be_older_than_the_machine_that_looks_at_it(site):
    with site.start_sleeper(USUAL) as process:
        pid = int(process.stdout.readline())
        eventually(lambda: site.age(USUAL, pid) >= 3)
        site.boot(NEW, f"--boottime=-{int(time.clock_gettime(time.CLOCK_BOOTTIME))}")
        site.await_service(NEW)
        assert site.age(NEW, pid) > float(run_checked(site.command(NEW, [], ["cat", "/proc/uptime"])).stdout.split()[0])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: spread-refuses-musl-semaphore")
@pytest.mark.parametrize("maker", ["the_node", "a_worker"])
def test_two_musl_workers_on_one_node_share_a_named_semaphore(site, folder, maker):
    (folder / "worker").unlink()
    run_checked(["musl-gcc", "-x", "c", "-", "-o", "worker"], input="""#include <fcntl.h>
        #include <semaphore.h>
        #include <stdio.h>
        int main(int count, char** words) { puts(sem_open(words[1], O_CREAT, 0600, 1) ? "open" : "refused"); fflush(0); getchar(); }""")
    name = str(uuid.uuid4())
    job = [*in_network(site.network), *site.command(USUAL, ["--spread", "worker", "--nodes", f"host{OLD}"], ["./worker", name])]
    try:
        if maker == "the_node":
            run_checked(site.command(OLD, [], ["./worker", name]), input="")
        with subprocess.Popen(job, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as first:
            assert first.stdout.readline() + run_checked(job, input="").stdout == "open\n" * 2
    finally:
        Path("/dev/shm", name).unlink(missing_ok=True)


@pytest.mark.parametrize("options", [[], ["--space", "clocks"]], ids=["default", "named"])
def test_a_forked_child_keeps_its_clocks(site, folder, options):
    job = site.command(OLD, ["--spread-forks", "python3", "--nodes", f"host{USUAL}", *options], forking("""
        before = time.monotonic()
        wait(start(lambda: say(before < time.monotonic() < before + 9999)))
    """, must_move=True))
    assert run_checked([*in_network(site.network), *job], input="").stdout == "True\n"
