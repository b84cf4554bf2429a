"""The machines that `council` lists are tried alone, replaced and stopped."""

import re
import signal

import pytest
from localcluster import ask_agent, stop
from support import *
from test_doctor import doctor, settings
from test_leaving import agent_pid, with_hosts


class Agents:
    """Agents that are started by hand, each known by the last byte of its address."""

    def __init__(self, network, folder):
        self.network, self._folder, self.running = network, folder, {}

    def start(self, byte, council, boot=(), first_start=True):
        home = self._folder / str(byte)
        options = ["--council", council, "--listen", f"127.1.0.{byte}", "--name", f"host{byte}", "--key", self.network.directory / "cluster.key"]
        options += ["--data", home / "data", "--run-dir", home / "run", *["--first-start"] * first_start]
        self.running[byte] = subprocess.Popen([*in_network(self.network), *boot, BIN / "keyspand", *options])

    def keyspan(self, byte, command, *arguments, **options):
        return keyspan(command, "--run-dir", self._folder / f"{byte}/run", *arguments, **options)

    def status(self, byte):
        """As the agent gives it, or empty until it answers."""
        with contextlib.suppress(OSError):
            return ask_agent(self._folder / f"{byte}/run", "status")
        return {}

    def await_service(self, *last_bytes):
        eventually(lambda: all(self.status(byte).get("serving") for byte in last_bytes))


@pytest.fixture
def agents(folder):
    with LocalCluster(1) as network:
        started = Agents(network, folder)
        yield started
        for agent in started.running.values():
            agent.kill()
            agent.wait()


def test_a_new_cluster_says_that_it_waits_for_init_and_needs_it_only_once(agents, folder, capfd):
    listed, everyone = ["127.1.0.150", "127.1.0.151", "127.1.0.152"], range(150, 154)

    def start_all():
        for byte in everyone:
            agents.start(byte, ",".join(listed), first_start=False)

    start_all()
    eventually(lambda: all(agents.status(byte).get("awaits_founding") for byte in everyone))
    for byte in (150, 153):
        config = settings(agents.network, folder, council=listed, listen=f"127.1.0.{byte}", run_dir=str(folder / f"{byte}/run"))
        assert re.match("problem: .*`keyspan init`", doctor(agents.network, config)["agent"])
        assert re.search("not serving: .*`keyspan init`", agents.keyspan(byte, "status").stdout)
    assert capfd.readouterr().err.count("`keyspan init`") == len(everyone)
    agents.keyspan(153, "init")
    agents.await_service(*everyone)
    queue = agents.keyspan(150, "run", "--", "ipcmk", "-Q").stdout.split()[-1]
    assert "exists already" in agents.keyspan(150, "init").stdout
    agents.keyspan(153, "run", "--", "ipcrm", "-q", queue)

    agents.keyspan(150, "shutdown")
    assert [agent.wait(PATIENCE) for agent in agents.running.values()] == [0] * len(everyone)
    start_all()
    agents.await_service(*everyone)


def test_a_shutdown_on_a_node_that_has_not_joined_says_that_it_told_no_other(agents):
    agents.start(150, "127.1.0.150,127.1.0.151,127.1.0.152")
    eventually(lambda: agents.status(150))
    done = agents.keyspan(150, "shutdown", check=False)
    assert done.returncode == 1 and "told no other" in done.stderr
    assert agents.running[150].wait(PATIENCE) == 0


def with_settings(folder, settings):
    (folder / "other.toml").write_text(settings)
    return ["sh", "-c", f'exec "$@" --config {folder}/other.toml', "sh"]


def test_agents_that_never_joined_stop_at_once_and_a_member_says_why_one_cannot_take_over(agents, folder, capfd):
    council = "127.1.0.150,127.1.0.151,127.1.0.152"
    for byte in (150, 151, 152):
        agents.start(byte, council)
    agents.await_service(150, 151, 152)
    for byte in (153, 154):
        agents.start(byte, council, boot=with_settings(folder, "lease_ms = 4000"))
        eventually(lambda: "settings differ" in agents.status(byte).get("waiting_for", ""))
    agents.start(155, "127.1.0.160,127.1.0.161,127.1.0.162")
    eventually(lambda: agents.status(155))
    for byte in (154, 155):
        agents.running[byte].terminate()
        assert agents.running[byte].wait(10) == 0  # a hand-over is tried for 30 s
    for byte in (150, 151, 152):
        agents.running[byte].terminate()
    eventually(lambda: re.search("127.1.0.153.* cannot take over .*settings differ", capfd.readouterr().err))


def test_a_trial_on_one_machine_needs_no_init(agents):
    agents.start(150, "127.1.0.150", first_start=False)
    agents.await_service(150)


def test_two_trials_in_one_council_say_what_they_wait_for(agents, folder):
    for byte in (150, 151):
        agents.start(byte, f"127.1.0.{byte}")
        agents.await_service(byte)
        eventually((folder / f"{byte}/data/council.log").exists)
        stop(agents.running[byte])
    for byte in (150, 151, 152):
        agents.start(byte, "127.1.0.150,127.1.0.151,127.1.0.152")
    eventually(lambda: "different clusters" in agents.status(150).get("waiting_for", ""))
    eventually(lambda: agents.keyspan(150, "recover", "force-council", check=False).returncode == 0)
    agents.await_service(150, 151, 152)


@pytest.mark.parametrize("trial", [[153], [153, 154, 155]])
def test_the_logs_of_a_trial_on_other_machines_found_no_cluster(agents, folder, trial):
    for byte in trial:
        agents.start(byte, ",".join(f"127.1.0.{each}" for each in trial))
    agents.await_service(*trial)
    agents.keyspan(trial[0], "shutdown")
    for byte in trial:
        agents.running[byte].wait(PATIENCE)
        assert (folder / f"{byte}/data/council.log").exists()
    everyone = [150, 151, 152, *trial]
    for byte in everyone:
        agents.start(byte, "127.1.0.150,127.1.0.151,127.1.0.152", first_start=False)
    assert not comes_true(lambda: any(agents.status(byte).get("serving") for byte in everyone), 8)
    eventually(lambda: all(agents.status(byte).get("awaits_founding") for byte in everyone))
    agents.keyspan(150, "init")
    agents.await_service(*everyone)


def test_doctor_names_the_agents_that_have_another_address_for_a_listed_name(agents, folder):
    boot = with_hosts(folder, "127.1.0.150 first\n127.1.0.151 second\n127.1.0.152 third\n")
    config = settings(agents.network, folder, council=["first", "second", "third"], listen="127.1.0.151", run_dir=str(folder / "151/run"))

    def finding():
        return doctor(agents.network, config, *boot).get("council addresses", "")

    for byte in (150, 151, 152):
        agents.start(byte, "first,second,third", boot)
    agents.await_service(150, 151, 152)
    assert finding() == "ok: "
    (folder / "hosts").write_text("127.1.0.151 second\n127.1.0.152 third\n")
    assert finding() == "ok: ", "a name without an address has no new one"
    moved = "127.1.0.160 first\n127.1.0.151 second\n127.1.0.152 third\n"
    (folder / "doctor").mkdir()
    boot = with_hosts(folder / "doctor", moved)
    eventually(lambda: re.match("problem: .*127.1.0.160.* the agents of host150, host151, host152 use other", finding()))
    (folder / "hosts").write_text(moved)
    eventually(lambda: finding() == "ok: ")


def test_listed_names_that_have_new_addresses_keep_the_council_going(agents, folder):
    boot = with_hosts(folder, "127.1.0.150 first\n127.1.0.151 second\n127.1.0.152 third\n")
    for byte in range(150, 155):
        agents.start(byte, "first,second,third", boot)
    agents.await_service(*range(150, 155))
    for byte in (150, 151):
        agents.keyspan(byte, "drain", timeout=2 * PATIENCE)

    def nodes():
        return {each["name"]: each for each in agents.status(153)["nodes"]}

    eventually(lambda: all(each["voter"] for each in nodes().values()))
    (folder / "hosts").write_text("127.1.0.160 first\n127.1.0.161 second\n127.1.0.152 third\n")
    for byte in (160, 161):
        agents.start(byte, "first,second,third", boot)
    agents.await_service(160, 161)
    eventually(lambda: {name for name, each in nodes().items() if each["voter"]} == {"host152", "host160", "host161"})
    agents.running[152].kill()
    eventually(lambda: nodes()["host152"]["state"] == "expelled")


def test_two_listed_machines_return_after_the_third_was_forgotten():
    with LocalCluster(6) as cluster:

        def status():
            return cluster.ask_agent(1, "status")

        cluster.drill("crash", 0)
        eventually(lambda: status()["nodes"][0]["state"] == "expelled")
        cluster.keyspan("recover", "--node", 1, "forget", "node0")
        eventually(lambda: len(status()["nodes"]) == 5)
        for node in (1, 2):
            agent = agent_pid(cluster, node)
            cluster.keyspan("drain", "--node", node, "--no-wait")
            eventually(lambda: not any(each["copies"] for each in cluster.ask_agent(5, "status")["nodes"] if each["name"] == f"node{node}"))
            with contextlib.suppress(ProcessLookupError):
                os.kill(agent, signal.SIGTERM)
            eventually(lambda: is_dead(agent))
        for node in (1, 2):
            cluster.drill("restart", node)
        eventually(lambda: status()["serving"])


def test_substitutes_that_were_the_whole_council_stay_up_when_the_listed_machines_return(agents):
    listed, substitutes = (150, 151, 152), (153, 154)
    council = ",".join(f"127.1.0.{byte}" for byte in listed)
    for byte in listed + substitutes:
        agents.start(byte, council)
    agents.await_service(*listed, *substitutes)
    for byte in listed:
        agents.running[byte].terminate()
        agents.running[byte].wait(3 * PATIENCE)
    agents.keyspan(153, "shutdown")
    for byte in substitutes:
        agents.running[byte].wait(3 * PATIENCE)
    for byte in listed:
        agents.start(byte, council, first_start=False)
    eventually(lambda: all(agents.status(byte).get("waiting_for") for byte in listed))
    for byte in substitutes:
        agents.start(byte, council, first_start=False)
    eventually(lambda: all(agent.poll() or agents.status(byte).get("serving") for byte, agent in agents.running.items()))
    assert not any(agent.poll() for agent in agents.running.values())
