"""`keyspan doctor`, inside a local cluster's private network."""

import hmac
import json
import struct
import tempfile
from contextlib import contextmanager

import pytest
from localcluster import LocalCluster, stop
from support import *


@pytest.fixture(scope="module")
def cluster():
    with LocalCluster(3) as local:
        yield local


def settings(cluster, folder, **changes):
    values = dict(
        council=["127.1.0.100", "127.1.0.101", "127.1.0.102"],
        listen="127.2.0.1",
        key_file=str(cluster.directory / "cluster.key"),
        data_dir=str(folder / "data"),
        run_dir=str(folder / "run"),
    )
    (folder / "keyspan.toml").write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in (values | changes).items()))
    return folder / "keyspan.toml"


def doctor(cluster, config, *wrapper):
    return findings(run_checked([*in_network(cluster), *wrapper, BIN / "keyspan", "doctor", "--json", "--config", config], check=False))


def findings(done):
    """As {check: "result: message"}."""
    report = json.loads(done.stdout)
    found = {each["check"]: f"{each['result']}: {each['message']}" for each in report["checks"]}
    assert done.returncode == (not report["healthy"]) == any(text.startswith("problem") for text in found.values())
    return found


def test_a_run_dir_that_the_agent_refuses(cluster, folder):
    config = settings(cluster, folder)
    (folder / "run").mkdir()
    for owner, mode in ((65534, 0o755), (0, 0o775)):
        os.chown(folder / "run", owner, 0)
        (folder / "run").chmod(mode)
        assert "only root can write" in doctor(cluster, config)["run_dir"]
        assert run_checked([*in_network(cluster), BIN / "keyspand", "--config", config], check=False, timeout=PATIENCE).returncode == 78


def test_a_data_dir_that_the_agent_refuses(cluster, folder):
    (folder / "zeroed").mkdir()
    (folder / "zeroed/council.log").write_bytes(bytes(4096))
    for place, remedy in (("zeroed", "or remove the file"), ("zeroed/council.log/below", "change `data_dir`")):
        config = settings(cluster, folder, data_dir=str(folder / place))
        found = doctor(cluster, config)["data_dir"]
        assert found.startswith("problem") and remedy in found
        assert run_checked([*in_network(cluster), BIN / "keyspand", "--config", config], check=False, timeout=PATIENCE).returncode == 1


def test_a_data_dir_that_is_missing_or_whose_log_is_torn_will_do(cluster, folder):
    config = settings(cluster, folder)
    assert doctor(cluster, config)["data_dir"] == "ok: " and not (folder / "data").exists()
    (folder / "data").mkdir()
    (folder / "data/council.log").write_text("keyspan council log, format 1\ntorn")
    assert doctor(cluster, config)["data_dir"] == "ok: "


def test_a_running_node_and_one_that_is_ready_to_start(cluster, folder):
    running = doctor(cluster, settings(cluster, folder, listen="127.1.0.100", run_dir=str(cluster.directory / "node0/run")))
    assert {running[check] for check in ["kernel", "key", "agent", "members", "peer 127.1.0.102:7460"]} == {"ok: "}
    ready = doctor(cluster, settings(cluster, folder))
    assert ready["ports"] == ready["peer 127.1.0.100:7460"] == "ok: " and "systemctl start" in ready["agent"]


def test_a_local_cluster_is_named_by_its_folder(cluster, folder):
    found = findings(cluster.keyspan("doctor", "--json", "--node", 1, check=False))
    assert {found[check] for check in ["settings", "key", "agent", "members", "peer 127.1.0.100:7460", "peer 127.1.0.102:7460"]} == {"ok: "}
    assert "peer 127.1.0.101:7460" not in found
    assert "no node 3" in findings(cluster.keyspan("doctor", "--json", "--node", 3, check=False))["settings"]
    assert "no cluster in" in findings(keyspan("doctor", "--json", "--dir", folder, check=False))["settings"]


def test_mistakes_in_the_settings(cluster, folder):
    assert 'unknown key "leese_ms"' in doctor(cluster, settings(cluster, folder, leese_ms=1))["settings"]
    assert "free that port" in doctor(cluster, settings(cluster, folder, listen="127.1.0.101"))["ports"]
    assert "keyspan keygen" in doctor(cluster, settings(cluster, folder, key_file=str(folder / "key")))["key"]
    keyspan("keygen", folder / "key")
    assert "copy one key file" in doctor(cluster, settings(cluster, folder, key_file=str(folder / "key")))["peer 127.1.0.100:7460"]


def test_peers_that_are_down_or_behind_a_firewall(cluster, folder):
    rules = "add table ip wall; add chain ip wall in { type filter hook input priority 0; }; add rule ip wall in ip daddr 127.3.0.2 drop"
    run_checked([*in_network(cluster), "nft", rules])
    found = doctor(cluster, settings(cluster, folder, council=["127.1.0.100", "127.3.0.1", "127.3.0.2"]))
    assert "no agent listens there" in found["peer 127.3.0.1:7460"]
    assert "open TCP and UDP port 7460" in found["peer 127.3.0.2:7460"]


@pytest.mark.parametrize("end", ["saddr", "daddr"])
@pytest.mark.parametrize(
    "dropped, cause",
    [
        ("ip protocol tcp meta length > 1500", "drops large TCP packets"),
        ("ip protocol udp meta length > 1452", "drops large UDP packets"),
        ("ip protocol udp", "open UDP port 7460"),
    ],
)
def test_a_path_that_drops_some_packets_in_one_direction(cluster, folder, end, dropped, cause):
    other_end = "daddr" if end == "saddr" else "saddr"
    chain = "add table ip narrow; add chain ip narrow in { type filter hook input priority 0; }; flush chain ip narrow in"
    run_checked([*in_network(cluster), "nft", f"{chain}; add rule ip narrow in ip {end} 127.2.0.9 ip {other_end} 127.1.0.101 {dropped} drop"])
    found = doctor(cluster, settings(cluster, folder, listen="127.2.0.9"))
    assert found["peer 127.1.0.101:7460"].startswith("problem") and cause in found["peer 127.1.0.101:7460"]
    assert found["peer 127.1.0.100:7460"] == "ok: "


def imitating(folder, real, files):
    """A wrapper under which the folder `real` seems to hold just these files."""
    fake = Path(tempfile.mkdtemp(dir=folder))
    for name, text in files.items():
        (fake / name).parent.mkdir(parents=True, exist_ok=True)
        (fake / name).write_text(f"{text}\n")
    return ["unshare", "--mount", "sh", "-c", f'mount --bind "$0" {real} && exec "$@"', fake]


def test_a_neighbour_table_is_held_against_the_running_cluster(folder):
    with LocalCluster(4) as cluster:  # one more than its council

        def table(soft, hard):
            limits = imitating(folder, "/proc/sys/net/ipv4/neigh", {"default/gc_thresh2": soft, "default/gc_thresh3": hard})
            return doctor(cluster, settings(cluster, folder, listen="127.1.0.100", run_dir=str(cluster.directory / "node0/run")), *limits)["neighbour table"]

        assert table(67, 67).startswith("problem: it is too small for 4 nodes")
        assert table(67, 68).startswith("warning")
        assert table(68, 68) == "ok: "


@pytest.mark.parametrize(
    "general, for_64k, culprit",
    [
        ("[always] never", "[never]", "hugepage/shmem_enabled"),
        ("always [within_size] never", "[never]", "hugepage/shmem_enabled"),
        ("always [never]", "[always] never", "64kB/shmem_enabled"),
        ("always [advise] never", "always [inherit]", None),
        ("always [deny]", "[always] never", None),
    ],
)
def test_huge_pages_for_all_shared_memory(cluster, folder, general, for_64k, culprit):
    files = {"shmem_enabled": general, "hugepages-64kB/shmem_enabled": for_64k}
    found = doctor(cluster, settings(cluster, folder), *imitating(folder, "/sys/kernel/mm", {f"transparent_hugepage/{name}": text for name, text in files.items()}))["huge pages"]
    assert (found.startswith("problem") and found.endswith(culprit)) if culprit else found == "ok: "


def test_a_ban_on_ptrace(cluster, folder):
    def with_scope(scope):
        return doctor(cluster, settings(cluster, folder), *imitating(folder, "/proc/sys/kernel", {"yama/ptrace_scope": scope}))["ptrace"]

    assert with_scope(3).startswith("problem") and with_scope(2) == "ok: "


def test_several_faults_of_the_machine_are_all_named(cluster, folder):
    hide = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs none /sys/fs/cgroup && mount -t tmpfs none /dev && exec "$@"', "-"]
    limit = ["prlimit", "--rtprio=0", "setpriv", "--bounding-set", "-sys_nice"]
    found = doctor(cluster, settings(cluster, folder), *hide, *limit)
    for check, remedy in dict(privileges="CAP_SYS_NICE", timers="real-time", cgroups="boot with", userfaultfd="CONFIG_").items():
        assert found[check].startswith("problem") and remedy in found[check]


def test_a_static_login_shell_is_named(cluster, folder):
    (folder / "shells").write_text("/bin/sh\n/sbin/ldconfig\n")  # the second is static wherever glibc is
    listed = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/shells && exec "$@"', folder / "shells"]
    found = doctor(cluster, settings(cluster, folder), *listed)["login shells"]
    assert found.startswith("warning") and "/sbin/ldconfig" in found and "/bin/sh" not in found


@contextmanager
def other_release(cluster, *role):
    """OpenSSL's test tool stands in for its agent: it holds the key, and greets with version 99."""
    secret = hmac.digest(bytes.fromhex((cluster.directory / "cluster.key").read_text()), b"tls", "sha256")
    hello = struct.pack("<IIHB", 99, 0x7F040001, 7460, 0)
    peer = subprocess.Popen([*in_network(cluster), "openssl", *role, "-psk", secret.hex(), "-psk_identity", "keyspan"], **PIPES)
    try:
        os.write(peer.stdin.fileno(), struct.pack("<I", len(hello)) + hello)
        yield peer
    finally:
        stop(peer)


def test_doctor_names_a_peer_of_another_release(cluster, folder):
    with other_release(cluster, "s_server", "-nocert", "-accept", "127.4.0.1:7460") as peer:
        while read_line(peer.stdout) != "ACCEPT":
            pass
        found = doctor(cluster, settings(cluster, folder, council=["127.4.0.1"], copies=2))
    assert "protocol version 99" in found["peer 127.4.0.1:7460"]


def test_an_agent_refuses_a_peer_of_another_release():
    with LocalCluster(1) as cluster, other_release(cluster, "s_client", "-connect", "127.1.0.100:7460") as peer:
        peer.wait(PATIENCE)
        log = (cluster.directory / "node0/log").read_text()
        assert "refused 127.4.0.1:7460: it speaks protocol version 99" in log and "install the same release" in log


def test_a_user_other_than_root_gets_no_remedies():
    """A user may not read the key or make a namespace, and was told to mend the machine."""
    done = run_checked(["unshare", "--map-user=1234", BIN / "keyspan", "doctor"], check=False)
    assert (done.returncode, done.stdout) == (2, "") and "only root" in done.stderr
