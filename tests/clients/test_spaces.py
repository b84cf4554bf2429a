"""Key spaces on a running cluster."""

import contextlib
import json
import os
import shutil
import socket
import subprocess

import pytest
from localcluster import BIN, LocalCluster, eventually, run_checked
from support import PIPES, read_line

CLIENTS = BIN.parent / "tests/clients"
ADA, BOB, TEAM = 61001, 61002, 61100
KEY = 0x5EED
MAKE = f"print msgget({KEY}, 03666) // die $!"  # exclusively
FIND = f"print msgget({KEY}, 0) // $!"
ABSENT = "No such file or directory"


class Site:
    """A cluster, and the commands as the package installs them: any user can run them."""

    def __init__(self, cluster, folder):
        self.cluster = cluster
        self.keyspan = folder / "keyspan"
        for name in ("keyspan", "keyspan-enter"):
            shutil.copy(BIN / name, folder)
            (folder / name).chmod(0o4755 if name == "keyspan-enter" else 0o755)

    def words(self, command, node, *rest, user=0, groups=()):
        joined = f"--groups={','.join(map(str, groups))}" if groups else "--clear-groups"
        run_dir = self.cluster.directory / f"node{node}/run"
        words = ["setpriv", f"--reuid={user}", f"--regid={user}", joined, self.keyspan, command, "--run-dir", run_dir, *rest]
        return [str(word) for word in words]

    def command(self, space, node, program, **who):
        return self.words("run", node, *([] if space is None else ["--space", space]), "--", *program, **who)

    def run(self, space, node, program, check=True, env=None, **who):
        return run_checked(self.command(space, node, program, **who), check=check, env=env, cwd="/")

    @contextlib.contextmanager
    def start(self, space, node, program):
        with subprocess.Popen(self.command(space, node, program), text=True, **PIPES) as runner:
            try:
                yield runner
            finally:
                runner.kill()

    def perl(self, space, node, script, **options):
        return self.run(space, node, ["perl", "-e", script], **options).stdout

    def space(self, *arguments, node=2, check=True, **who):
        return run_checked(self.words("space", node, *arguments, **who), check=check)

    def listed(self, **who):
        return {space["name"]: space for space in json.loads(self.space("list", "--json", **who).stdout)}

    def objects(self, name):
        return [each for each in self.cluster.ask_agent(2, "objects")["objects"] if each["space"] == name]


def open_site(nodes, *options):
    with LocalCluster(nodes, options) as cluster:
        folder = cluster.directory.with_name("bin")
        folder.mkdir()
        folder.chmod(0o755)
        yield Site(cluster, folder)


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    settings = tmp_path_factory.mktemp("spaces") / "keyspan.toml"
    settings.write_text("[limits]\nsemmni = 5\n")
    yield from open_site(3, "--config", settings)


@pytest.fixture
def fragile_site():
    yield from open_site(5)


@pytest.fixture
def name(key):
    return f"job-{key}"


def test_two_jobs_with_one_key_and_a_clean_up_between_them(site, name):
    spaces = [name, f"{name}b", None]
    ids = [site.perl(space, 0, MAKE) for space in spaces]
    assert len(set(ids)) == 3 and [site.perl(space, 1, FIND) for space in spaces] == ids
    for space, own in zip(spaces, ids):
        assert [line.split()[1] for line in site.run(space, 2, ["ipcs"]).stdout.splitlines() if line.startswith("0x")] == [own]
        assert "allocated queues = 1\n" in site.run(space, 2, ["ipcs", "-qu"]).stdout
    assert "invalid id" in site.run(name, 2, ["ipcrm", "-q", ids[1]], check=False).stderr

    site.run(None, 2, ["ipcrm", "--all"])
    site.run(name, 2, ["ipcrm", "--all"])
    assert [site.perl(space, 1, FIND) for space in spaces] == [ABSENT, ids[1], ABSENT]


def test_limits_are_each_spaces_own(site, name):
    fill = "$n++ while defined semget(0, 1, 0600); print qq($n $!)"
    assert [site.perl(space, 1, fill) for space in (name, f"{name}b")] == ["5 No space left on device"] * 2


def test_the_variable_chooses_and_the_option_overrides(site, name):
    made = site.perl(name, 0, MAKE)
    chosen = os.environ | {"KEYSPAN_SPACE": name}
    assert [site.perl(space, 1, FIND, env=chosen) for space in (None, "default", f"{name}b")] == [made, ABSENT, ABSENT]
    assert site.run(name, 1, ["printenv", "KEYSPAN_SPACE"]).stdout == f"{name}\n"


@pytest.mark.parametrize("bad", ["", "a b", "../a", "\x1b[2J", "x" * 65, "x" * 5000])
def test_a_bad_name_is_refused(site, bad):
    attempts = [site.run(bad, 0, ["echo", "ran"], check=False), site.space("create", bad, check=False)]
    if bad:
        attempts.append(site.run(None, 0, ["echo", "ran"], check=False, env=os.environ | {"KEYSPAN_SPACE": bad}))
    for done in attempts:
        assert done.returncode != 0 and done.stdout == "" and "is no name for a space" in done.stderr and "\x1b" not in done.stderr


def test_descendants_stay_whatever_they_do(site, name):
    made = site.perl(name, 0, MAKE)
    site.perl(f"{name}b", 0, MAKE)
    again = site.command(None, 1, [])
    for route in (["env", "-i"], ["env", f"KEYSPAN_SPACE={name}b"], ["setsid", "--fork", "--wait"], ["unshare", "--user", "--mount", "--uts"],
                  ["env", "-u", "KEYSPAN_SPACE", *again], again):  # fmt: skip
        assert site.run(name, 1, [*route, "perl", "-e", FIND]).stdout == made, route
    assert site.run(None, 1, site.command(name, 1, ["perl", "-e", FIND])).stdout == made

    for other in (f"{name}b", "default"):
        done = site.run(name, 1, site.command(other, 1, ["echo", "ran"]), check=False)
        assert (done.returncode, done.stdout) == (125, "") and "cannot leave its space" in done.stderr
    done = site.run(name, 1, ["unshare", "--time", "--fork", "perl", "-e", FIND], check=False)
    assert (done.returncode, done.stdout) == (125, "") and "no key space's" in done.stderr


def test_a_daemon_keeps_its_space(site, name):
    made = site.perl(name, 0, MAKE)
    with site.start(name, 1, ["perl", "-e", f"exit if fork; <STDIN>; exec qw(perl -e), q({FIND})"]) as runner:
        assert runner.wait(60) == 0
        site.run(f"{name}b", 1, ["true"])
        assert runner.communicate("\n", timeout=60) == (made, "")


@pytest.mark.parametrize("program", ["posix-user", "posix-user-static"])
def test_segments_and_named_semaphores_follow(site, name, program):
    user = CLIENTS / "posix-user"
    for space, rounds in ((name, 3), (f"{name}b", 5)):
        assert site.run(space, 0, [user, "open:/lock:cx:0600:1", f"attach:{KEY}", f"count:{rounds}"]).stdout.split() == ["0"] * 3
    totals = [site.run(space, 1, [CLIENTS / program, f"attach:{KEY}", "total"]).stdout.split()[-1] for space in (name, f"{name}b")]
    assert totals == ["3", "5"]
    assert site.run(name, 1, [user, "unlink:/lock"]).stdout == "0\n"
    opened = [site.run(space, 2, [user, "open:/lock:-:0:0"]).stdout == "0\n" for space in (name, f"{name}b", None)]
    assert opened == [False, True, False]


def test_another_user_enters_only_if_allowed(site, name):
    def bob_enters(**who):
        done = site.run(name, 1, ["perl", "-e", FIND], check=False, user=BOB, **who)
        assert (done.returncode, done.stdout) == (0, made) or (done.returncode == 125 and "another user's" in done.stderr)
        assert (name in site.listed(user=BOB, **who)) == (done.returncode == 0)
        return done.returncode == 0

    made = site.perl(name, 0, MAKE, user=ADA)
    assert not bob_enters()
    site.space("allow", name, "--users", BOB, user=ADA)
    assert bob_enters()
    for attempt in (["remove", name], ["allow", name, "--nobody"], ["create", name], ["create", "gift", "--owner", ADA], ["create", "job:1"]):
        assert site.space(*attempt, user=BOB, check=False).returncode == 1
    site.space("allow", name, "--groups", TEAM, user=ADA)
    assert not bob_enters() and bob_enters(groups=[TEAM])
    site.space("allow", name, "--nobody", user=ADA)
    assert not bob_enters(groups=[TEAM])
    assert site.perl(name, 1, FIND) == made
    site.space("remove", name, user=ADA)


def test_listing_and_removing(site, name):
    fill = f"shmwrite(shmget({KEY}, 64 << 20, 01600), 'x' x (8 << 20), 0, 8 << 20) or die; {MAKE}"
    site.perl(name, 0, fill)
    kept = site.perl(f"{name}b", 0, MAKE)
    wait = f"msgrcv(msgget({KEY}, 0), $m, 9, 0, 0); print qq($!\\n); print msgget({KEY}, 01600) // $!"
    with site.start(name, 1, ["perl", "-e", wait]) as sleeper:
        eventually(lambda: site.listed()[name]["sleepers"] == 1)
        row = site.listed()[name]
        assert (row["owner"], row["sets"], row["queues"], row["segments"]) == (0, 0, 1, 1)
        assert 8 << 20 <= row["memory_bytes"] < 16 << 20 and site.listed()[f"{name}b"]["memory_bytes"] < 1 << 20
        assert [name, "root", "0", "1", "1", "1"] in [line.split()[:6] for line in site.space("list").stdout.splitlines()]
        assert f"0x00005eed in {name}" in site.cluster.keyspan("blocked").stdout
        (segment,) = [each["id"] for each in site.objects(name) if each["kind"] == "segment"]
        assert run_checked(site.words("dump", 2, "--space", name, segment, "-")).stdout.count("x") == 8 << 20
        saved = site.cluster.ask_agent(2, "pages")["saved_pages"]

        site.space("remove", name)
        assert sleeper.communicate(timeout=60) == ("Identifier removed\nIdentifier removed", "")
    assert name not in site.listed() and site.objects(None) == []
    eventually(lambda: site.cluster.ask_agent(2, "pages")["saved_pages"] <= saved - 2048)
    assert "there is no space" in site.space("remove", name, check=False).stderr
    site.space("remove", name, "--if-exists")
    assert [site.perl(space, 1, FIND) for space in (name, f"{name}b")] == [ABSENT, kept]
    assert "cannot be made, shared or removed" in site.space("remove", "default", check=False).stderr


def test_racing_entrants_get_one_space(site, name):
    with contextlib.ExitStack() as stack:
        racers = [stack.enter_context(site.start(name, node % 3, ["perl", "-e", MAKE])) for node in range(12)]
        results = [racer.communicate(timeout=120) for racer in racers]
    assert sorted(errors.startswith("File exists") for _, errors in results) == [False] + [True] * 11


@pytest.mark.parametrize("line", [b"", b"[]", b"[" * 4000, b'{"command": "drain"}', b'{"command": "allow-space", "name": "a", "users": 5}'])
def test_the_users_socket_refuses_nonsense(site, line):
    with socket.socket(socket.AF_UNIX) as asker:
        asker.settimeout(60)
        asker.connect(str(site.cluster.directory / "node2/run/users.sock"))
        asker.sendall(line + b"\n")
        assert "error" in json.loads(asker.makefile().readline())


def test_spaces_and_a_removal_survive_a_crash(fragile_site):
    site = fragile_site
    kept = site.perl("kept", 0, MAKE, user=ADA)
    creator = "$| = 1; for (1..2000) { msgget(0, 0600) } print qq(full\\n); 1 while defined msgget(1 + $n++ % 500, 01600); print $!"
    # The victim heads shard 0, which knows the spaces.
    (first,) = [each for each in map(int, site.perl(None, 0, "print join ' ', map { msgget(0, 0600) } 1..1024").split()) if each % 1024 == 0]
    (chain,) = [each["chain"] for each in site.objects("default") if each["id"] == first]
    victim = int(chain[0].removeprefix("node"))
    one, other, *_ = [node for node in range(5) if node != victim]
    with site.start("doomed", one, ["perl", "-e", creator]) as straggler:
        assert read_line(straggler.stdout) == "full"
        site.cluster.drill("pause", victim)
        with subprocess.Popen(site.words("space", other, "remove", "doomed")) as remover:
            site.cluster.drill("crash", victim)
            assert remover.wait(60) == 0
        assert straggler.communicate(timeout=60) == ("Identifier removed", "")
    assert {each["space"] for each in site.cluster.ask_agent(one, "objects")["objects"]} == {"default", "kept"}
    assert site.perl("kept", other, FIND, user=ADA) == kept
    assert "another user's" in site.run("kept", other, ["true"], user=BOB, check=False).stderr
