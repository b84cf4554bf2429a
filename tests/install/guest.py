"""A machine of the test's own: systemd as pid 1 on an overlay of this one's root, where the checkout is hidden."""

import json
import os
import signal
import subprocess
import tempfile
from pathlib import Path

from imaging_job import SUMMARY
from localcluster import BIN, ROOT, eventually, run_checked
from support import cgroup_of

USER = ["setpriv", "--reuid=geo", "--regid=geo", "--init-groups", "env", "-C", "/home/geo", "HOME=/home/geo", "USER=geo"]
COUNCIL = 'council = ["127.0.0.1", "127.0.0.2", "127.0.0.3"]'
PEERS = [2, 3, 4]


def make_package(kind, folder):
    """Packs the build as DEB, RPM or TGZ, and returns the file."""
    run_checked(["cpack", "-G", kind, "-B", folder], cwd=BIN.parent, umask=0o022, timeout=600)
    (package,) = folder.glob("keyspan*")
    return package


class Guest:
    def __enter__(self):
        os.umask(0o022)  # The guest inherits it, for the files of a whole system.
        self._folder = tempfile.mkdtemp(prefix="keyspan-guest-")
        self._cgroup = cgroup_of(os.getpid()) / Path(self._folder).name
        self._cgroup.mkdir()
        namespaces = ["--pid", "--mount", "--ipc", "--uts", "--cgroup", "--fork", "--kill-child", "--mount-proc"]
        self._boot = subprocess.Popen(
            ["setpriv", "--pdeathsig=KILL", "unshare", *namespaces, Path(__file__).with_name("boot"), self._folder, ROOT],
            preexec_fn=lambda: (self._cgroup / "cgroup.procs").write_text("0"),
            stdin=subprocess.DEVNULL,
        )
        self._init = None
        try:
            self._init = int(eventually(Path(f"/proc/{self._boot.pid}/task/{self._boot.pid}/children").read_text))
            eventually(lambda: self._boot.poll() is not None or self.path("/proc/1/comm").exists() and self._has_booted(), 900)
            assert self._boot.poll() is None, "the guest did not boot"
            self.sh("umount --lazy /proc/sys; useradd --create-home --shell /bin/bash --groups users --password '*' geo")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *exception):
        if self._init and self._boot.poll() is None:
            os.kill(self._init, signal.SIGKILL)
        self._boot.wait()
        eventually(lambda: "populated 0" in (self._cgroup / "cgroup.events").read_text())
        for cgroup, _, _ in os.walk(self._cgroup, topdown=False):
            os.rmdir(cgroup)
        os.rmdir(self._folder)

    def _has_booted(self):
        is_systemd = Path(f"/proc/{self._init}/comm").read_text() == "systemd\n"
        return is_systemd and self.sh("systemctl is-active systemd-journald", check=False).returncode == 0

    def path(self, path):
        return Path(f"/proc/{self._init}/root{path}")

    def _join(self):
        (self._cgroup / "session").mkdir(exist_ok=True)
        (self._cgroup / "session/cgroup.procs").write_text("0")

    def _command(self, script, user):
        enter = ["nsenter", f"--target={self._init}", "--all", "--root", "--wd", "env", "-i", "HOME=/root", "LANG=C.UTF-8"]
        path = "PATH=/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"
        return [*enter, path, *(USER if user else []), "bash", "-ec", script]

    def sh(self, script, user=False, **options):
        """Runs a script as root, or as the ordinary user `geo`."""
        options.setdefault("input", "")
        return run_checked(self._command(script, user), preexec_fn=self._join, **options)

    def start(self, script, user=False, **options):
        return subprocess.Popen(self._command(script, user), preexec_fn=self._join, text=True, **options)

    def write(self, path, contents):
        self.path(path).write_bytes(contents if isinstance(contents, bytes) else contents.encode())

    def status(self):
        return json.loads(self.sh("keyspan status --json --run-dir /run/peer2").stdout)

    def await_rest(self, nodes=1 + len(PEERS)):
        def at_rest():
            status = self.status()
            holders = [node["state"] == "up" and node["copies"] > 0 for node in status["nodes"]]
            return holders == [True] * nodes and status["shards"]["repairing"] == status["shards"]["waiting"] == 0

        eventually(at_rest)

    def start_cluster(self):
        """As docs/install.md has it. The unit is one node, and three more agents stand for other machines."""
        self.sh(f"""
            keyspan keygen /etc/keyspan/cluster.key
            sed -i 's/^#council = .*/{COUNCIL}/' /etc/keyspan/keyspan.toml
            keyspan doctor >&2
            systemctl enable --now keyspan""")
        self.start_peers(*PEERS)
        self.sh("keyspan init")
        self.await_rest()

    def start_peers(self, *numbers):
        for i in numbers:
            self.sh(f"""systemd-run --unit peer{i} --service-type notify -p KillMode=process keyspand --config /etc/keyspan/keyspan.toml \\
                --name peer{i} --listen 127.0.0.{i} --run-dir /run/peer{i} --data /var/lib/peer{i}""")

    def check_imaging(self, prefix, start_workers=None):
        """Runs the job as the user, with the master on another node than the workers, and then on the bare kernel."""
        program = f"{prefix}/lib/keyspan/bin/imaging"
        sizes = "--model-mb=16 --shots=24 --receivers=4"
        images = []
        for run, workers in [("keyspan run --run-dir /run/peer2 --", start_workers or "keyspan run --"), ("", "")]:
            done = self.sh(f"""
                {program} model {sizes}
                {workers} {program} worker {sizes} --fork=3 &
                {run} {program} master {sizes} --workers=3 --raw=image.raw
                wait $!
                sha256sum image.raw; rm image.raw""", user=True, timeout=600)
            assert SUMMARY.search(done.stdout)
            images.append(done.stdout.splitlines()[-1])
        assert images[0] == images[1]
