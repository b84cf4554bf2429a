"""`keyspan run` must be as good as starting the program directly."""

import os
import pty
import resource
import select
import shutil
import signal
import subprocess
import tempfile
import time

import pytest
from support import *

NOBODY = dict(user=65534, group=65534, extra_groups=[100], cwd="/")


@pytest.mark.parametrize("status", [0, 1, 77, 255])
def test_exit_status(node, status):
    assert node.run(0, ["sh", "-c", f"exit {status}"], check=False).returncode == status


@pytest.mark.parametrize("fatal", [signal.SIGKILL, signal.SIGTERM, signal.SIGSEGV, signal.SIGPIPE, signal.SIGRTMIN])
def test_death_by_signal(node, fatal):
    done = node.run(0, ["sh", "-c", f"kill -{int(fatal)} $$"], check=False)
    assert (done.returncode, done.stderr) == (-fatal, "")


def test_a_program_that_cannot_start(node):
    missing, unusable = (node.run(0, [name], check=False) for name in ["no-such-program", "/etc/passwd"])
    assert (missing.returncode, unusable.returncode) == (127, 126)
    assert "no-such-program" in missing.stderr


def test_arguments_arrive_untouched(node):
    words = ["", "--", "--help", "--dir", "[a,b]", "a b", "status", "'\"\\", "é"]
    assert node.run(0, ["printf", "%s\n", *words]).stdout.splitlines() == words


def test_environment_directory_and_umask(node, folder):
    variables = {"PATH": os.environ["PATH"], "_": "x", "EMPTY": "", "LINES": "a\nb=c"}
    seen = node.run(0, ["env", "-0"], env=variables).stdout.split("\0")[:-1]
    assert seen == [f"{name}={value}" for name, value in variables.items()] + ["LD_PRELOAD=/run/keyspan/libkeyspan.so"]
    assert node.run(0, ["sh", "-c", "pwd -P; umask"], cwd=folder, umask=0o71).stdout == f"{folder}\n0071\n"


def test_the_program_gets_the_callers_descriptors_and_no_others(node):
    with open("/etc/passwd") as extra:
        options = dict(pass_fds=[extra.fileno()])
        listing = ["ls", "/proc/self/fd"]
        assert node.run(0, listing, **options).stdout == run_checked(listing, **options).stdout
    assert node.run(0, ["cat"], input="through").stdout == "through"


def test_a_low_limit_on_descriptors(node):
    lower = lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (15, 15))
    assert node.run(0, ["sh", "-c", "ulimit -n"], preexec_fn=lower).stdout == "15\n"


def test_blocked_and_ignored_signals_are_inherited(node):
    def arrange():
        signal.signal(signal.SIGCHLD, signal.SIG_IGN)
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR2])

    show = ["grep", "-E", "^Sig(Blk|Ign)", "/proc/self/status"]
    assert node.run(0, show, preexec_fn=arrange).stdout == run_checked(show, preexec_fn=arrange).stdout


@pytest.mark.parametrize("name", ["HUP", "INT", "TERM", "USR1", "ALRM", "WINCH"])
def test_signals_are_passed_on(node, name):
    script = f"trap 'exit 42' {name}; echo ready; while :; do sleep 0.02; done"
    number = signal.Signals["SIG" + name]
    runner = node.start(0, ["sh", "-c", script], preexec_fn=lambda: signal.signal(number, signal.SIG_DFL), **PIPES)
    assert read_line(runner.stdout) == "ready"
    runner.send_signal(number)
    assert runner.wait(PATIENCE) == 42


def test_killing_the_runner_kills_the_program(node, folder):
    spinner = Spinner(node, 0, folder)
    spinner.runner.kill()
    eventually(lambda: is_dead(spinner.pid))


def test_killing_the_runner_kills_a_program_that_has_changed_its_user(node):
    with subprocess.Popen(node.command(0, ["setpriv", "--reuid=65534", "sh", "-c", "echo; exec sleep 600"]), **PIPES) as runner:
        runner.stdout.readline()
        pid = program_of(runner)
        runner.kill()
        eventually(lambda: is_dead(pid), patience=PATIENCE)


def test_a_signal_for_the_group_reaches_a_program_that_is_just_starting(node):
    for pause in range(100):
        with subprocess.Popen(node.command(0, ["sleep", PATIENCE]), start_new_session=True) as runner:
            eventually(Path(f"/proc/{runner.pid}/task/{runner.pid}/children").read_text, pause=0)  # a helper, or the program
            time.sleep(pause * 2e-5)
            os.killpg(runner.pid, signal.SIGTERM)
        assert runner.returncode == -signal.SIGTERM


def test_it_holds_its_pipes_until_the_end_is_committed(node):
    node.tell("hold-settling")
    runner = node.start(0, ["true"], **PIPES)
    node.expect("settling")
    assert not select.select([runner.stdout], [], [], 0.3)[0]
    node.tell("settle")
    assert runner.wait(PATIENCE) == 0


def test_an_end_that_cannot_be_committed_is_not_a_success(node):
    node.tell("hold-settling")
    runner = node.start(0, ["true"], **PIPES)
    node.expect("settling")
    node.tell("expel")
    assert "expelled" in runner.communicate(timeout=PATIENCE)[1]
    assert runner.returncode == 125


def test_ctrl_z_fg_and_ctrl_c_in_a_shell(node):
    shell, terminal = pty.fork()
    if shell == 0:
        signal.signal(signal.SIGINT, signal.SIG_DFL)
        os.execve("/bin/bash", ["bash", "--norc", "-i"], {"PS1": "prompt> ", "PATH": os.environ["PATH"], "HISTFILE": ""})

    def converse(keys, answer):
        os.write(terminal, keys.encode())
        screen = ""
        while answer not in screen:
            assert select.select([terminal], [], [], PATIENCE)[0], screen
            screen += os.read(terminal, 4096).decode()

    try:
        converse("", "prompt> ")
        converse(" ".join(node.command(0, ["sh", "-c", "'echo $((6 * 7))!; exec tr a-z A-Z'"])) + "\n", "42!")
        converse("first\n", "FIRST")
        converse("\x1a", "Stopped")
        converse("fg\n", "A-Z")
        converse("second\n", "SECOND")
        converse("\x03", "prompt> ")
        converse("echo status $?\n", "status 130")
    finally:
        os.kill(shell, signal.SIGKILL)
        os.waitpid(shell, 0)
        os.close(terminal)


def test_the_program_sees_its_node(node):
    pid, name = node.run(0, ["sh", "-c", "echo $$; cat /proc/$$/comm"]).stdout.split()
    assert int(pid) in node.PIDS and name == "sh"
    assert node.run(0, ["cat", "/proc/sys/kernel/msgmax"]).stdout == "8192\n"
    assert "libkeyspan.so" in node.run(0, ["cat", "/proc/self/maps"]).stdout


def test_mounts_do_not_leak_where_they_are_shared(node):
    # The new namespace starts with copies of other tests' mounts, which vanish when their folders are removed.
    script = """
        findmnt --list --noheadings --output TARGET | while read -r target; do
          case $target in "$OWN"/*) ;; "$TEMP"/* | */keyspan-shm) case $BIN in "$target"/*) ;; *) umount --lazy --no-mtab "$target" ;; esac ;; esac
        done
        mount --make-rshared / && cat /proc/self/mountinfo && "$@" && echo && cat /proc/self/mountinfo"""
    places = {"OWN": str(node.run_dir), "TEMP": tempfile.gettempdir(), "BIN": str(BIN)}
    done = run_checked(["unshare", "--mount", "sh", "-c", script, "sh", *node.command(0, ["true"])], env=os.environ | places)
    before, after = done.stdout.split("\n\n")
    assert after.splitlines() == before.splitlines()


def test_a_call_that_escapes_the_shim_makes_no_private_object(node):
    escaped = node.run(0, [SUBJECT, "raw-semget"], check=False)  # goes to an agent, and this node has none
    assert escaped.returncode == 125 and "no agent" in escaped.stderr
    past_the_filter = ["nsenter", f"--ipc=/proc/{node.init_pid}/ns/ipc", "ipcmk"]
    for kind in [["-Q"], ["-S", "1"], ["-M", "4096"]]:
        assert "failed" in run_checked([*past_the_filter, *kind], check=False).stderr


def test_the_program_stays_inside_its_jobs_cgroup_and_leaves_it_removable(node):
    job = cgroup_of(os.getpid()) / f"job-{os.getpid()}"
    job.mkdir()
    try:
        join = lambda: (job / "cgroup.procs").write_text("0")
        runner = node.start(0, ["cat"], preexec_fn=join, **PIPES)
        assert cgroup_of(program_of(runner)).parent == job
        runner.communicate(timeout=PATIENCE)
    finally:
        job.rmdir()


def test_no_agent(folder):
    for place in [folder, folder / "missing"]:
        done = keyspan("run", "--run-dir", place, "--", "touch", folder / "ran", check=False)
        assert done.returncode == 125 and done.stderr.count("\n") == 1 and "start keyspand" in done.stderr
    assert not (folder / "ran").exists()


class TestOrdinaryUsers:
    @pytest.fixture
    def installed(self, folder):
        if os.statvfs(folder).f_flag & os.ST_NOSUID:
            pytest.skip("the temporary folder is mounted nosuid")
        for name in ["keyspan", "keyspan-enter"]:
            shutil.copy(BIN / name, folder)
        self.make_setuid(folder / "keyspan-enter")
        return folder

    @staticmethod
    def make_setuid(program):
        os.chown(program, 0, NOBODY["group"])
        program.chmod(0o4750)

    @staticmethod
    def run(installed, run_dir, program, **options):
        return run_checked([installed / "keyspan", "run", "--run-dir", run_dir, "--", *program], **NOBODY, **options)

    def test_they_keep_their_identity_and_gain_nothing(self, node, installed):
        show = ["grep", "-E", "^(Uid|Gid|Groups|Cap...|NoNewPrivs):", "/proc/self/status"]
        assert self.run(installed, node.run_dir, show).stdout == run_checked(show, **NOBODY).stdout

    @pytest.mark.parametrize("ids", [["--euid=65534", "--egid=65534"], ["--reuid=65534", "--rgid=65534", "--egid=77"]])
    def test_effective_ids_are_kept(self, node, installed, ids):
        caller = ["setpriv", *ids, f"--groups={NOBODY['group']}"]
        show = ["grep", "-E", "^(Uid|Gid|Groups|Cap...):", "/proc/self/status"]
        inside = run_checked([*caller, installed / "keyspan", "run", "--run-dir", node.run_dir, "--", *show])
        assert inside.stdout == run_checked([*caller, *show]).stdout

    @pytest.mark.parametrize("user", ["--reuid=65534", "--euid=65534"])
    def test_ambient_capabilities_are_kept(self, node, installed, user):
        caller = ["setpriv", user, f"--groups={NOBODY['group']}", "--inh-caps=+ipc_lock,+kill,+wake_alarm", "--ambient-caps=+ipc_lock,+wake_alarm"]
        show = ["grep", "^Cap", "/proc/self/status"]
        inside = run_checked([*caller, installed / "keyspan", "run", "--run-dir", node.run_dir, "--", *show])
        assert (inside.stdout, inside.stderr) == (run_checked([*caller, *show]).stdout, "")

    @pytest.mark.parametrize("voucher", ["1", "traced", "traced in a user namespace"])
    def test_ambient_capabilities_that_are_only_claimed_are_not_given(self, node, installed, voucher):
        script = f"""$voucher = 1;
            if ("{voucher}" ne "1") {{
                unless ($voucher = fork) {{ syscall 101, 0, 0, 0, 0; syscall 272, 0x10000000 if "{voucher}" =~ /user/; kill STOP, $$; exit }}
                waitpid $voucher, 0 }}
            exec "{installed}/keyspan-enter", "on-node", "{node.run_dir}", 1 << 23, 65534, 0, 1 << 14, $voucher, 0, 0,
                "/bin/grep", "grep", "^Cap[PEA]", "/proc/self/status";"""
        done = run_checked(["setpriv", "--reuid=65534", f"--groups={NOBODY['group']}", "--inh-caps=+ipc_lock", "perl", "-e", script])
        assert done.stdout.split()[1::2] == ["0" * 16] * 3 and "loses its ambient" in done.stderr

    def test_ambient_capabilities_that_cannot_be_kept_do_not_stop_the_run(self, node, installed):
        caller = ["setpriv", "--reuid=65534", f"--groups={NOBODY['group']}", "--inh-caps=+ipc_lock", "--ambient-caps=+ipc_lock", "--securebits=+keep_caps_locked"]
        done = run_checked([*caller, installed / "keyspan", "run", "--run-dir", node.run_dir, "--", "grep", "^Cap[PEA]", "/proc/self/status"])
        assert done.stdout.split()[1::2] == ["0" * 16] * 3 and "keep_caps_locked" in done.stderr

    @pytest.mark.parametrize("death_signal", ["KILL", "TERM"])
    def test_the_signal_for_a_launchers_death_is_kept(self, node, installed, death_signal):
        run = ["setpriv", f"--pdeathsig={death_signal}", installed / "keyspan", "run", "--run-dir", node.run_dir, "--", "sh", "-c", "echo ready; exec sleep 600"]
        with subprocess.Popen(["sh", "-c", '"$@" & wait', "sh", *run], **NOBODY, **PIPES) as launcher:
            assert read_line(launcher.stdout) == "ready"
            launcher.kill()
            assert select.select([launcher.stdout], [], [], PATIENCE)[0] and not launcher.stdout.read()

    def test_an_effective_user_that_cannot_be_proved_is_refused(self, node, installed):
        caller = ["setpriv", "--ruid=65534", "--euid=77", f"--groups={NOBODY['group']}"]
        done = run_checked([*caller, installed / "keyspan", "run", "--run-dir", node.run_dir, "--", "true"], check=False)
        assert done.returncode == 125 and "real and effective users differ" in done.stderr

    def test_the_waiting_runner_is_theirs_too(self, node, installed):
        command = [installed / "keyspan", "run", "--run-dir", node.run_dir, "--", "cat"]
        with subprocess.Popen(command, **NOBODY, **PIPES) as runner:
            program_of(runner)
            eventually(lambda: "Uid:" + "\t65534" * 4 in Path(f"/proc/{runner.pid}/status").read_text())

    def test_they_keep_what_a_setuid_program_would_lose(self, node, installed):
        hard = resource.getrlimit(resource.RLIMIT_STACK)[1]
        options = dict(
            env={"PATH": os.environ["PATH"], "LD_LIBRARY_PATH": "/opt/suite/lib", "TMPDIR": "/scratch"},
            preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_STACK, (hard, hard)),
        )
        show = ["sh", "-c", "echo $LD_LIBRARY_PATH $TMPDIR; cat /proc/self/limits"]
        assert self.run(installed, node.run_dir, show, **options).stdout == run_checked(show, **NOBODY, **options).stdout

    def test_they_keep_their_personality(self, node, installed):
        caller, show = ["setarch", "-R"], ["cat", "/proc/self/personality"]
        inside = run_checked([*caller, installed / "keyspan", "run", "--run-dir", node.run_dir, "--", *show], **NOBODY)
        assert inside.stdout == run_checked([*caller, *show]).stdout

    def test_setuid_programs_work(self, node, installed):
        self.make_setuid(Path(shutil.copy(shutil.which("id"), installed)))
        assert self.run(installed, node.run_dir, [installed / "id", "-u"]).stdout == "0\n"

    def test_a_folder_of_their_own_is_not_taken_for_a_node(self, installed):
        (installed / "mine").mkdir()
        os.chown(installed / "mine", NOBODY["user"], NOBODY["group"])
        assert "not an agent's" in self.run(installed, installed / "mine", ["true"], check=False).stderr

    def test_a_node_that_they_cannot_reach_is_refused(self, node, installed):
        (installed / "private").mkdir(0o700)
        (installed / "private/run").symlink_to(node.run_dir)
        assert "Permission denied" in self.run(installed, installed / "private/run", ["true"], check=False).stderr

    def test_without_setuid_the_remedy_is_given(self, node, installed):
        (installed / "keyspan-enter").chmod(0o755)
        done = self.run(installed, node.run_dir, ["true"], check=False)
        assert done.returncode == 125 and "setuid" in done.stderr


def test_a_nested_run_that_ends_before_it_has_a_tracer_spares_earlier_runs_programs(node):
    """The knock stands for a run that is killed just after it was let in."""
    script = """
import socket, subprocess, sys
nested = sys.argv[1:]
server = subprocess.Popen([*nested, "sh", "-c", "exec 3<&0; cat <&3 &"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
server.wait()
with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as door:
    door.connect("/run/keyspan/entry.sock")
    door.send(b"K")
    assert door.recv(5000).startswith(b"W")
subprocess.run([*nested, "true"], check=True)
print(server.communicate(b"alive")[0].decode())
"""
    assert node.run(0, ["python3", "-c", script, *node.command(0, [])]).stdout == "alive\n"
