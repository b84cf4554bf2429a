"""The Debian package on a machine that runs systemd, sshd, Slurm and Open MPI."""

import json
import re

import pytest
from guest import Guest, make_package
from localcluster import BIN, ROOT, eventually, run_checked
from old_program import make_container
from support import PIPES, read_line

SSH = "-o BatchMode=yes -o StrictHostKeyChecking=no -o LogLevel=ERROR"
PERL = "perl -MIPC::SysV=IPC_CREAT,shmat,memwrite -e"
ELSEWHERE = "keyspan run --run-dir /run/peer2 --"


@pytest.fixture(scope="module")
def guest(tmp_path_factory):
    package = make_package("DEB", tmp_path_factory.mktemp("deb"))
    with Guest() as machine:
        machine.write("/srv/keyspan.deb", package.read_bytes())
        machine.sh("dpkg --install /srv/keyspan.deb")
        machine.unconfigured = machine.sh("systemctl start keyspan", check=False), unit(machine, "ExecMainStatus"), unit(machine, "ActiveState")
        machine.start_cluster()
        machine.sh(f"{ELSEWHERE} {PERL} 'msgget(0xc1c1, IPC_CREAT | 0666) // die'; {PERL} 'msgget(0xb0b0, IPC_CREAT | 0666) // die'")
        yield machine


@pytest.fixture(autouse=True)
def agent_runs(guest):
    guest.sh("systemctl start keyspan")
    guest.await_rest()


def unit(guest, name):
    return guest.sh(f"systemctl show --value -p {name} keyspan").stdout.strip()


def sees(listing):
    """Whose queue an `ipcs` shows."""
    return {owner for owner, key in [("cluster", "0x0000c1c1"), ("host", "0x0000b0b0")] if key in listing}


def test_the_imaging_job(guest):
    guest.check_imaging("/usr")


def test_it_needs_no_more_of_the_system_than_el9_has(guest):
    """If this fails, add the function to src/host/os/backports.cpp, or the library to the package's bundle."""
    headers = guest.sh("objdump -p /usr/lib/keyspan/*/*").stdout
    needed = set(re.findall(r"NEEDED +(\S+)", headers)) - set(guest.sh("ls /usr/lib/keyspan/bundled").stdout.split())
    assert needed == {
        "ld-linux-x86-64.so.2", "libc.so.6", "libm.so.6", "libgcc_s.so.1", "libstdc++.so.6", "libcrypto.so.3", "libssl.so.3",
        "libdw.so.1", "libelf.so.1", "libpng16.so.16", "libsystemd.so.0", "libz.so.1",
    }
    newest = {"GLIBC": [2, 34], "GLIBCXX": [3, 4, 29], "CXXABI": [1, 3, 13], "GCC": [7, 0, 0], "OPENSSL": [3, 0, 0]}
    symbols = guest.sh("nm --dynamic --undefined-only /usr/lib/keyspan/*/*").stdout
    used = re.findall(rf"(\S+)@({'|'.join(newest)})_([\d.]+)", symbols)
    assert {family for _, family, _ in used} == newest.keys()
    assert [name for name, family, version in used if list(map(int, version.split("."))) > newest[family]] == []


def test_a_user_gains_nothing(guest):
    show = "sh -c 'grep -E \"^(Uid|Gid|Groups|Cap...|NoNewPrivs):\" /proc/self/status; cat /proc/self/limits'"
    script = "ulimit -n 300 -u 500; ulimit -Ss $(ulimit -Hs); {} " + show
    assert guest.sh(script.format("keyspan run --"), user=True).stdout == guest.sh(script.format(""), user=True).stdout
    assert guest.sh("find /usr/lib/keyspan -type f -perm /6022").stdout == "/usr/lib/keyspan/bin/keyspan-enter\n"
    assert "only root" in guest.sh("keyspan drain", user=True, check=False).stderr


def test_the_manual_and_completion_cover_every_command_and_key(guest):
    commands = re.findall(r"^  ([a-z]+) ", guest.sh("keyspan --help").stdout, re.MULTILINE)
    keys = re.findall(r'^      \{"([a-z_.]+)", ', (ROOT / "src/host/agent/config.cpp").read_text(), re.MULTILINE)
    assert len(commands) > 10 and len(keys) > 20
    for page, names in [("keyspan", commands), ("keyspan.toml", keys), ("keyspand", ["75"])]:
        shown = guest.sh(f"MANWIDTH=200 man --warnings {page}")
        assert shown.stderr == ""
        assert [name for name in names if name not in shown.stdout] == []

    def complete(*words):
        script = f"""set +e; . /usr/share/bash-completion/completions/{words[0]}
            COMP_WORDS=({" ".join(words)}); COMP_CWORD={len(words) - 1}
            _keyspan {words[0]} {words[-1]} {words[-2]}; echo "${{COMPREPLY[@]}}" """
        return guest.sh(script).stdout.split()

    assert complete("keyspan", "dr") == ["drain", "drill"]
    assert complete("keyspan", "profile", "--se") == ["--seconds"]
    assert complete("keyspan", "doctor", "--j") == ["--json"]
    assert complete("keyspan", "drill", "--dir", "d", "restart", "--w") == ["--wipe"]
    assert complete("keyspand", "--cou") == ["--council"]


def test_a_user_can_watch_their_jobs(guest):
    assert json.loads(guest.sh("keyspan profile --seconds 0.1 --json", user=True).stdout)["silent_nodes"] == []
    assert json.loads(guest.sh("keyspan top --json", user=True).stdout)["nodes_answering"] > 0


def test_an_old_program_in_a_container_and_a_dump_of_its_segment(guest):
    guest.sh("mkdir /srv/old")
    make_container(guest.path("/srv/old"))
    add = "/srv/old/apptainer/bin/apptainer --silent exec --bind /run/keyspan /srv/old/image /program 77 50"
    assert guest.sh(f"keyspan run -- {add}; keyspan run -- {add}", user=True).stdout == "50 2.17\n100 2.17\n"
    shmid = guest.sh(f"{ELSEWHERE} {PERL} 'print 0 + shmget(77, 0, 0)'", user=True).stdout
    assert guest.sh(f"keyspan dump --run-dir /run/peer2 {shmid} - | od -An -td8", user=True).stdout.split() == ["100"]


def test_doctor_finds_a_healthy_node(guest):
    checks = {each["check"]: each["result"] for each in json.loads(guest.sh("keyspan doctor --json").stdout)["checks"]}
    assert {checks[name] for name in ["setuid", "settings", "agent", "members", "peer 127.0.0.4:7460"]} == {"ok"}


class TestUnit:
    def test_it_is_valid_and_does_not_loop_on_bad_settings(self, guest):
        assert "keyspan" not in guest.sh("systemd-analyze verify /usr/lib/systemd/system/keyspan.service").stderr
        start, status, state = guest.unconfigured
        assert (start.returncode, status, state) == (1, "78", "failed")

    def test_a_workers_death_for_memory_does_not_stop_it(self, guest):
        assert unit(guest, "OOMPolicy") == "continue"

    def test_a_stop_moves_the_shards_and_saves_the_pages(self, guest):
        write = "$at = shmat(shmget(5, 4096, IPC_CREAT | 0666), undef, 0); $| = 1; memwrite($at, kept, 0, 4); print qq(\\n); memwrite($at, $i++, 8, 8) while 1"
        with guest.start(f"exec keyspan run -- {PERL} '{write}'", user=True, **PIPES) as writer:
            read_line(writer.stdout)
            guest.sh("systemctl stop keyspan")
            assert "agent was stopped" in writer.communicate(timeout=60)[1]
        assert unit(guest, "Result") == "success"
        eventually(lambda: "guest holds no shard" in guest.sh("journalctl -u keyspan").stdout)
        assert guest.sh(f"{ELSEWHERE} {PERL} 'shmread(shmget(5, 0, 0), $text, 0, 4) or die; print $text'").stdout == "kept"

    def test_it_stays_down_after_a_drain(self, guest):
        guest.sh("keyspan drain")
        eventually(lambda: unit(guest, "ActiveState") == "inactive")
        assert (unit(guest, "SubState"), unit(guest, "Result")) == ("dead", "success")

    def test_it_starts_again_when_turned_out_or_killed(self, guest):
        first = unit(guest, "MainPID")
        guest.sh(f"kill -STOP {first}")
        eventually(lambda: guest.status()["nodes"][0]["state"] == "expelled")
        guest.sh("keyspan recover --run-dir /run/peer2 forget guest")
        guest.await_rest(3)
        guest.sh(f"kill -CONT {first}")
        guest.await_rest()
        assert "status=75" in guest.sh("journalctl -u keyspan").stdout
        second = unit(guest, "MainPID")
        guest.sh(f"kill -KILL {second}")
        eventually(lambda: unit(guest, "MainPID") not in [first, second, "0"] and unit(guest, "ActiveState") == "active")
        assert sees(guest.sh("keyspan run -- ipcs").stdout) == {"cluster"}


class TestSsh:
    @pytest.fixture(scope="class", autouse=True)
    def sshd(self, guest):
        keys = "rm -rf ~/.ssh; ssh-keygen -q -t ed25519 -N '' -f ~/.ssh/id_ed25519; cp ~/.ssh/id_ed25519.pub ~/.ssh/authorized_keys"
        guest.sh(keys, user=True)
        guest.sh(f"""{keys}; ssh-keygen -A
            ln -s /usr/share/keyspan/sshd.conf /etc/ssh/sshd_config.d/keyspan.conf
            systemctl start ssh""")

    @staticmethod
    def check_copies(guest):
        done = guest.sh(f"""
            head -c 1M /dev/urandom >file; rm -f copy?
            scp {SSH} file localhost:copy1; scp {SSH} -O file localhost:copy2
            echo put file copy3 | sftp {SSH} -b - localhost
            rsync -e "ssh {SSH}" file localhost:copy4
            for copy in copy{{1,2,3,4}}; do cmp file $copy; done""", user=True)
        assert done.stderr == ""

    def test_commands_and_logins_land_in_keyspan(self, guest):
        done = guest.sh(f"ssh {SSH} localhost 'ipcs; exit 7'", user=True, check=False)
        assert (sees(done.stdout), done.returncode, done.stderr) == ({"cluster"}, 7, "")
        login = guest.sh(f"ssh {SSH} -tt localhost", user=True, input="ipcs; shopt login_shell; set -o | grep monitor; exit\n").stdout
        assert sees(login) == {"cluster"} and re.search(r"login_shell\s+on", login) and re.search(r"monitor\s+on", login)
        self.check_copies(guest)

    def test_the_imaging_job_with_workers_started_by_ssh(self, guest):
        guest.check_imaging("/usr", f"ssh {SSH} -n localhost")

    def test_keyspan_run_works_inside_a_session(self, guest):
        done = guest.sh(f"ssh {SSH} localhost keyspan run -- ipcs", user=True)
        assert (sees(done.stdout), done.stderr) == ({"cluster"}, "")

    def test_workers_started_by_ssh_or_mpirun_join_the_space(self, guest):
        show = "ipcs -q | grep ^0x | cut -c-10"
        done = guest.sh(f"""
            {ELSEWHERE.removesuffix("--")} --space run1 -- {PERL} 'msgget(0x5ace, IPC_CREAT | 0600) // die'
            keyspan run --space run1 -- ssh {SSH} localhost '{show}'
            KEYSPAN_SPACE=run1 ssh {SSH} localhost 'keyspan run -- {show}'
            keyspan run --space run1 -- mpirun --mca plm_rsh_args '{SSH}' --host 127.0.0.9 sh -c 'test "$SSH_CONNECTION" && {show}'
            """, user=True)
        assert done.stdout == "0x00005ace\n" * 3
        guest.sh("keyspan space create roots")
        done = guest.sh(f"KEYSPAN_SPACE=roots ssh {SSH} localhost 'ipcs; ipcmk -Q'", user=True, check=False)
        assert "another user's" in done.stderr and sees(done.stdout) == set() and done.returncode == 1

    def test_start_up_files_are_inside_too(self, guest):
        script = f"mv .bashrc saved; echo ipcs >.bashrc; ssh {SSH} localhost true; mv saved .bashrc"
        assert sees(guest.sh(script, user=True).stdout) == {"cluster"}

    def test_a_key_for_one_command_stays_so(self, guest):
        done = guest.sh(f"""
            ssh-keygen -q -t ed25519 -N '' -f narrow
            echo 'command="echo only this"' "$(cat narrow.pub)" >>.ssh/authorized_keys
            ssh {SSH} -o IdentitiesOnly=yes -i narrow localhost echo anything""", user=True)
        assert done.stdout == "only this\n"

    @pytest.fixture(scope="class")
    def rescue(self, guest):
        """An account with a static shell."""
        # A dynamic program would enter by itself, so this one is static too.
        guest.write("/usr/local/bin/inliner", (BIN.parent / "tests/clients/inliner-static").read_bytes())
        guest.sh("""chmod 755 /usr/local/bin/inliner; ln -s /bin/busybox /usr/local/bin/ash
            useradd --create-home --shell /usr/local/bin/ash --password '*' rescue
            install -D --owner rescue --mode 600 ~/.ssh/authorized_keys ~rescue/.ssh/authorized_keys""")

    def test_a_static_shell_under_another_sshd_is_told(self, guest, rescue):
        guest.sh("/usr/sbin/sshd -p 2222 -o UsePAM=no -o PidFile=/run/other-sshd.pid")
        eventually(lambda: guest.sh(f"ssh {SSH} -p 2222 root@localhost true", check=False).returncode == 0)

        def warnings(port, account="rescue"):
            done = guest.sh(f"ssh {SSH} -p {port} {account}@localhost 'echo in $KEYSPAN_SSHD; exit 7'", check=False, user=account == "geo")
            assert (done.stdout, done.returncode) == ("in\n", 7)
            return ["this session is outside Keyspan" in line for line in done.stderr.splitlines()]

        assert [warnings(2222), warnings(22), warnings(2222, "geo"), warnings(2222, "root")] == [[True], [], [], []]
        guest.sh(f"""
            scp {SSH} -P 2222 /bin/busybox rescue@localhost:copy1; scp {SSH} -P 2222 -O /bin/busybox rescue@localhost:copy2
            for copy in ~rescue/copy{{1,2}}; do cmp /bin/busybox $copy; done""")
        guest.sh("echo 'echo >ran' >~rescue/.ssh/rc")
        assert [warnings(2222), warnings(22)] == [[True], []]
        guest.sh("rm ~rescue/ran ~rescue/.ssh/rc; kill $(cat /run/other-sshd.pid)")

    def test_x11_forwarding_gets_its_cookie(self, guest):
        script = f"""export DISPLAY=:9; xauth -q add :9 . {"ab" * 16} 2>/dev/null
            ssh {SSH} -Y localhost 'xauth list $DISPLAY'"""
        assert re.search(r"/unix:10 +MIT-MAGIC-COOKIE-1 +[0-9a-f]{32}", guest.sh(script, user=True).stdout)

    def test_a_static_shell_lands_in_keyspan(self, guest, rescue):
        make_set = f"ssh {SSH} rescue@localhost 'echo value | /usr/local/bin/inliner {0x5151}; exit 7'"
        done = guest.sh(make_set, check=False)
        assert (done.stdout, done.returncode, done.stderr) == ("0\n", 7, "")
        assert "0x00005151" in guest.sh(f"{ELSEWHERE} ipcs").stdout
        assert "-ash" in guest.sh(f"ssh {SSH} -tt rescue@localhost", input="echo $0; exit\n").stdout
        checks = json.loads(guest.sh("keyspan doctor --json").stdout)["checks"]
        assert [each["result"] for each in checks if each["check"] == "login shells"] == ["ok"]

        guest.sh("systemctl stop keyspan")
        done = guest.sh(make_set, check=False)
        assert (done.stdout, done.returncode) == ("-1\n", 7) and "System V IPC will fail" in done.stderr
        assert "0x00005151" not in guest.sh("ipcs").stdout

        done = guest.sh(f"""cd /usr/lib/keyspan/bin; mv keyspan hidden; trap 'mv hidden keyspan' EXIT
            ssh {SSH} rescue@localhost echo in""")
        assert done.stdout == "in\n" and "this session is outside Keyspan" in done.stderr

    def test_with_the_agent_down_all_get_in_but_no_user_gets_the_hosts_objects(self, guest):
        guest.sh("systemctl stop keyspan")
        done = guest.sh(f"ssh {SSH} localhost 'echo in; ipcs; ipcmk -Q || ipcmk -S 1 || ipcmk -M 4096'", user=True, check=False)
        assert done.stdout.startswith("in\n") and sees(done.stdout) == set() and done.returncode == 1
        assert "System V IPC will fail in this session: no agent is running" in done.stderr
        self.check_copies(guest)
        assert sees(guest.sh(f"ssh {SSH} root@localhost ipcs").stdout) == {"host"}


SLURM = """
ClusterName=test
SlurmctldHost=guest(127.0.0.1)
SlurmUser=root
StateSaveLocation=/var/lib/slurm/slurmctld
SlurmdSpoolDir=/var/lib/slurm/slurmd
ProctrackType=proctrack/linuxproc
SelectType=select/cons_tres
SlurmdParameters=config_overrides
CommunicationParameters=NoCtldInAddrAny,NoInAddrAny
NodeName=guest NodeAddr=127.0.0.1 CPUs=4
PartitionName=all Nodes=guest Default=YES
"""
OWN_SPACES = """
SelectTypeParameters=CR_CPU
PrologFlags=Alloc
Prolog=/usr/share/keyspan/slurm/prolog
TaskProlog=/usr/share/keyspan/slurm/task-prolog
Epilog=/usr/share/keyspan/slurm/epilog
"""


def received(guest, count):
    take = f"for (1..{count}) {{ msgrcv(msgget(0xc1c1, 0), $text, 99, 0, 04000) or die; print substr($text, 8), qq(\\n) }}"
    return sorted(guest.sh(f"{ELSEWHERE} {PERL} '{take}'").stdout.splitlines())


@pytest.fixture
def slurm(guest, request):
    guest.write("/etc/slurm/slurm.conf", SLURM + getattr(request, "param", ""))
    guest.write("/etc/slurm/cgroup.conf", "CgroupPlugin=cgroup/v1\n")  # Unused, but v2's refuses a host with both.
    # Slurm resolves no name on a machine whose only address is 127.0.0.1.
    guest.sh("ip address add 127.0.1.1/8 dev lo; systemctl start munge slurmctld slurmd")
    eventually(lambda: guest.sh("sinfo -h -o %t", check=False).stdout == "idle\n")
    yield
    print(guest.sh("squeue; tail /home/geo/slurm-*.out; journalctl -n 40", check=False).stdout)  # shown on a failure
    guest.sh("systemctl stop slurmd slurmctld; ip address delete 127.0.1.1/8 dev lo")


def test_as_the_task_of_srun(guest, slurm):
    send = "msgsnd(msgget(0xc1c1, 0), pack(q(l! a*), 1, getpwuid($>) . $ENV{SLURM_PROCID}), 0) or die"
    guest.sh(f"srun -n 3 keyspan run -- {PERL} '{send}'", user=True)
    assert received(guest, 3) == ["geo0", "geo1", "geo2"]
    assert guest.sh("srun keyspan run -- sh -c 'exit 9'", user=True, check=False).returncode == 9

    for task in ["keyspan run -- ipcs", "ipcs"]:
        submitted_inside = guest.sh(f"keyspan run -- srun {task}", user=True)
        assert (sees(submitted_inside.stdout), submitted_inside.stderr) == ({"cluster"}, "")
    preload = guest.sh("LD_PRELOAD=libm.so.6 keyspan run -- srun printenv LD_PRELOAD", user=True).stdout
    assert preload == "libm.so.6:/run/keyspan/libkeyspan.so\n"

    with guest.start("exec srun -n 2 keyspan run -- sh -c 'echo ready; exec sleep 777'", user=True, **PIPES) as job:
        assert [read_line(job.stdout) for _ in range(2)] == ["ready"] * 2
        guest.sh("scancel --me", user=True)
        assert job.wait(120) != 0
    eventually(lambda: "sleep\x00777" not in guest.sh("cat /proc/[0-9]*/cmdline", check=False).stdout)


def spaces(guest):
    return {space["name"]: space for space in json.loads(guest.sh("keyspan space list --json").stdout)}


@pytest.mark.parametrize("slurm", [OWN_SPACES], indirect=True, ids=["prolog"])
def test_each_slurm_job_has_a_space_until_it_ends(guest, slurm):
    def has_job(number):
        return spaces(guest).get(f"slurm:{number}", {}).get("queues") == 1

    guest.write("/home/geo/job.sh", f"""#!/bin/sh -e
        srun keyspan run -- {PERL} 'msgget(0xc1c1, 03666) // die'
        until [ -e end-$SLURM_JOB_ID ]; do sleep 0.1; done
        {ELSEWHERE} {PERL} 'msgget(0xc1c1, 0) // die'
        touch done-$SLURM_JOB_ID""")
    submit = "sbatch --parsable job.sh"
    first, second, third = guest.sh(f"{submit}; KEYSPAN_SPACE=slurm:0 {submit}; {submit}", user=True).stdout.split()
    eventually(lambda: all(map(has_job, [first, second, third])))
    stranger = guest.sh(f"setpriv --reuid=nobody keyspan run --space slurm:{first} -- true", check=False)
    assert "another user's" in stranger.stderr

    guest.sh(f"touch end-{first}; scancel {third}", user=True)
    eventually(lambda: not {f"slurm:{first}", f"slurm:{third}"} & spaces(guest).keys())
    guest.sh(f"SLURM_JOB_ID={second} /usr/share/keyspan/slurm/epilog")  # as on a node that the job gives back
    assert has_job(second)
    guest.sh(f"touch end-{second}", user=True)
    eventually(lambda: f"slurm:{second}" not in spaces(guest))
    assert guest.sh("ls done-*", user=True).stdout.split() == sorted(f"done-{each}" for each in [first, second])
    assert "there is no space" in guest.sh(f"keyspan run --space slurm:{first} -- true", user=True, check=False).stderr
    assert sees(guest.sh("keyspan run -- ipcs").stdout) == {"cluster"}

    assert guest.sh("keyspan run --space mine -- srun printenv KEYSPAN_SPACE", user=True).stdout == "mine\n"
    eventually(lambda: guest.sh("sinfo -h -o %t").stdout == "idle\n")
    guest.sh("keyspan space remove mine", user=True)
    assert guest.sh("journalctl -q -t keyspan-prolog -t keyspan-epilog").stdout == ""

    guest.sh("systemctl stop keyspan")
    assert guest.sh("srun echo ran", user=True).stdout == "ran\n"
    eventually(lambda: guest.sh("sinfo -h -o %t").stdout == "idle\n")
    assert "no agent is running" in guest.sh("journalctl -t keyspan-prolog").stdout


@pytest.mark.parametrize("slurm", [OWN_SPACES], indirect=True, ids=["prolog"])
def test_a_requeued_job_never_finds_its_last_runs_objects(guest, slurm):
    guest.write("/home/geo/again.sh", f"""#!/bin/sh -e
        srun keyspan run -- {PERL} 'msgget(0xc1c1, 03666) // die; print qq($ENV{{KEYSPAN_SPACE}}\\n)' >>runs
        [ "$SLURM_RESTART_COUNT" ] || exec sleep 777""")
    job = guest.sh("touch runs; sbatch --parsable --requeue again.sh", user=True).stdout.strip()
    eventually(lambda: guest.sh("cat runs", user=True).stdout)
    guest.sh(f"scontrol requeue {job}")
    eventually(lambda: guest.sh(f"squeue -h -j {job} -o %T").stdout == "PENDING\n")
    guest.sh(f"""keyspan space create slurm:{job} --owner geo  # as if no epilog had run
        keyspan run --space slurm:{job} -- {PERL} 'msgget(0xc1c1, 01666) // die'
        sleep 2; scontrol update JobId={job} StartTime=now  # Slurm refuses a credential from the second of its revocation""")
    eventually(lambda: guest.sh("cat runs", user=True).stdout.split() == [f"slurm:{job}", f"slurm:{job}.1"], 180, pause=0.2)
    eventually(lambda: not {f"slurm:{job}", f"slurm:{job}.1"} & spaces(guest).keys())


def spaces_in_a_job(guest, submit, first=""):
    """The job's id, and what its own command and one of its tasks print for their spaces."""
    guest.write("/home/geo/both.sh", f"""#!/bin/sh
        exec >seen 2>&1
        echo $SLURM_JOB_ID
        {first}
        keyspan run -- sh -c 'echo "[$KEYSPAN_SPACE]"'
        srun -n 1 keyspan run -- sh -c 'echo "[$KEYSPAN_SPACE]"'""")
    job, *seen = guest.sh(f"install both.sh runnable.sh; {submit} ./runnable.sh; cat seen", user=True).stdout.splitlines()
    eventually(lambda: f"slurm:{job}" not in spaces(guest) and not guest.sh(f"ls /run/keyspan-slurm/{job}@*", check=False).stdout)
    return job, *seen


@pytest.mark.parametrize("slurm", [OWN_SPACES], indirect=True, ids=["prolog"])
def test_a_job_that_a_requeued_one_submits_has_its_space(guest, slurm):
    job, own, tasks = spaces_in_a_job(guest, "SLURM_RESTART_COUNT=2 sbatch -Q --wait")
    assert own == tasks == f"[slurm:{job}]"


@pytest.mark.parametrize("slurm", [OWN_SPACES], indirect=True, ids=["prolog"])
def test_sallocs_command_is_told_how_to_join_its_tasks(guest, slurm):
    _, refusal, _ = spaces_in_a_job(guest, "salloc -Q")
    job, own, tasks = spaces_in_a_job(guest, "salloc -Q", re.search("`(export .*)`", refusal)[1])
    assert own == tasks == f"[slurm:{job}]"


def test_salloc_needs_no_space_where_jobs_get_none(guest, slurm):
    assert spaces_in_a_job(guest, "salloc -Q")[1:] == ("[]", "[]")


@pytest.mark.parametrize("slurm", [OWN_SPACES], indirect=True, ids=["prolog"])
def test_salloc_inside_another_job_does_not_split_in_silence(guest, slurm):
    guest.sh("keyspan space create slurm:0 --owner geo")
    try:
        _, own, tasks = spaces_in_a_job(guest, "KEYSPAN_SPACE=slurm:0 SLURM_TASK_PID=1 salloc -Q")
    finally:
        guest.sh("keyspan space remove slurm:0")
    assert own == tasks or own.startswith("keyspan: ")


def test_as_the_task_of_mpirun(guest):
    guest.write("/home/geo/ranks.py", """
import subprocess
from mpi4py.MPI import COMM_WORLD as world
total = sum(world.allreduce([world.rank] * 100_000))
subprocess.run(["perl", "-e", f"msgsnd(msgget(0xc1c1, 0), pack(q(l! a*), 1, q({world.rank} {total})), 0) or die"], check=True)
""")
    guest.sh("mpirun --oversubscribe -n 3 keyspan run -- python3 ranks.py", user=True)
    assert received(guest, 3) == ["0 300000", "1 300000", "2 300000"]


def test_a_job_goes_on_with_fewer_nodes_after_a_saving_shutdown(guest):
    guest.write("/srv/survey.py", (ROOT / "tests/clients/survey.py").read_bytes())
    survey = "env KEYSPAN_LOCKS=cluster python3 /srv/survey.py /etc/passwd"
    image = guest.sh(f"unshare --ipc sh -ec '{survey} load 24; {survey} work'").stdout
    guest.sh(f"keyspan space create survey --limit msgmnb=1M; keyspan run --space survey -- {survey} load 24", user=True)
    assert "4 nodes have shut down" in guest.sh("keyspan shutdown --save /srv/saved").stdout
    eventually(lambda: set(guest.sh("systemctl is-active keyspan peer{2..4}", check=False).stdout.split()) == {"inactive"})

    guest.sh("systemctl start keyspan")
    guest.start_peers(2, 3)
    eventually(lambda: "may still hold objects (peer4)" in guest.sh("keyspan status", check=False).stdout)
    guest.sh("keyspan recover force-council")
    guest.await_rest(3)
    guest.sh("keyspan space restore /srv/saved")
    assert guest.sh(f"keyspan run --run-dir /run/peer2 --space survey -- {survey} work", user=True).stdout == image
    guest.start_peers(4)


def test_upgrading_and_removing(guest):
    assert "keyspan drain" in guest.sh("dpkg --install /srv/keyspan.deb", check=False).stderr
    guest.sh("keyspan drain")
    eventually(lambda: unit(guest, "ActiveState") == "inactive")
    guest.sh("dpkg --install /srv/keyspan.deb; systemctl start keyspan")
    assert sees(guest.sh("keyspan run -- ipcs").stdout) == {"cluster"}
    guest.sh("systemctl start ssh; dpkg --purge keyspan")
    assert "keyspan" not in guest.sh("cat /proc/$(systemctl show --value -p MainPID ssh)/maps").stdout
    assert guest.sh("find /etc /usr/bin /usr/sbin /usr/lib /usr/share /var/lib -maxdepth 4 -name '*keyspan*' -o -name sshrc").stdout == ""
