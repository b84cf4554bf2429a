"""Keys from files, on nodes that each have mounts of their own, as separate machines do."""

import os
import shlex
import subprocess
from pathlib import Path

import pytest
from localcluster import BIN, LocalCluster, eventually, run_checked

DYNAMIC, STATIC = (BIN.parent / "tests/clients" / name for name in ["own_key", "own_key-static"])
SERVER = Path(__file__).resolve().with_name("shared_file.py")
both_ways = pytest.mark.parametrize("program", [DYNAMIC, STATIC], ids=["dynamic", "static"])


class Machines(LocalCluster):
    """Nodes 3 and 4 each have their own /mnt and /var/lib, and so other device numbers."""

    def _up(self):
        super()._up()
        self.holders = {}
        for node in (3, 4):
            script = "mount -t tmpfs none /mnt; mount -t tmpfs none /var/lib; echo ready; exec cat"
            self.holders[node] = self.hold(["unshare", "--mount", "sh", "-ec", script])
            self.outside(node, f"{BIN}/keyspan drill --dir {self.directory} restart {node}")
            eventually(lambda: self.run(node, ["true"], check=False).returncode == 0)

    def hold(self, command):
        holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self._cleanup.enter_context(holder)
        self._cleanup.callback(holder.kill)
        assert holder.stdout.readline()
        return holder

    def enter(self, node):
        return ["nsenter", f"--mount=/proc/{self.holders[node].pid}/ns/mnt"] if node in self.holders else []

    def command(self, node, program):
        return self.enter(node) + super().command(node, program)

    def outside(self, node, script):
        return run_checked([*self.enter(node), "sh", "-ec", script]).stdout

    def mount_shared(self, node, folder, source, changed=1):
        if not os.path.exists("/dev/fuse"):
            pytest.skip("this machine has no FUSE")
        self.outside(node, f"mkdir -p {folder}")
        self.hold([*self.enter(node), "/usr/bin/python3", SERVER, folder, source, str(changed)])

    def mount_local(self, node, folder, *files):
        self.outside(node, f"mkdir -p {folder}; mount -t tmpfs none {folder}; cd {folder}; touch {shlex.join(files)}")

    def look(self, node, program, path):
        """The one device number that every function gives, and ftok's key, which is libc's formula."""
        numbers, keys = (line.split() for line in self.run(node, [program, "ways", path]).stdout.splitlines())
        assert len(set(numbers)) == 1 and int(numbers[0]) > 0 and keys[0] == keys[1], (numbers, keys)
        return numbers[0], keys[0]

    def get(self, node, program, path, how):
        done = self.run(node, [program, "get", path, how])
        assert int(done.stdout) >= 0
        return int(done.stdout), done.stderr


@pytest.fixture
def machines():
    with Machines(nodes=5) as made:
        yield made


@both_ways
def test_one_shared_file_has_one_device_number(machines, program):
    views = [
        (("/mnt/a", "test"), ("/mnt/a", "test")),
        (("/mnt/b", "head:/home"), ("/mnt/c", "head:/home")),
        (("/mnt/d", "store:/data/"), ("/mnt/d", "store-ib:/data")),
    ]
    seen = set()
    for here, there in views:
        machines.mount_shared(3, *here)
        machines.mount_shared(4, *there)
        first, second = f"{here[0]}/key", f"{there[0]}/key"
        assert machines.outside(3, f"stat -c %d {first}") != machines.outside(4, f"stat -c %d {second}")
        assert machines.look(3, DYNAMIC, first) == machines.look(4, program, second)
        made = machines.get(3, DYNAMIC, first, "scrambled")
        assert machines.get(4, program, second, "scrambled") == made and made[1] == ""
        seen.add(machines.look(3, program, first)[1])
    assert len(seen) == len(views)


@both_ways
def test_each_machines_own_mount_at_one_path_is_one_file_system(machines, program):
    for node in (3, 4):
        machines.mount_local(node, "/mnt/a", "key")
        machines.mount_local(node, "/mnt/b", "key")
    first = [machines.look(3, DYNAMIC, f"/mnt/{name}/key") for name in "ab"]
    assert first == [machines.look(4, program, f"/mnt/{name}/key") for name in "ba"][::-1]
    assert first[0][0] != first[1][0] and first[0][1] != first[1][1]
    assert machines.get(3, DYNAMIC, "/mnt/a/key", "plain") == machines.get(4, program, "/mnt/a/key", "plain")


def own_files(cluster, key, *names):
    """A folder in each node's own /dev/shm with these files, whose inode numbers differ between any two nodes."""
    folder, inodes = f"/dev/shm/{key}", set()
    for node in range(3):
        script = f"rm -rf {folder}; mkdir {folder}; cd {folder}; touch {shlex.join(names)}; stat -c %i ."
        while (inode := cluster.run(node, ["sh", "-ec", script]).stdout) in inodes:
            pass
        inodes.add(inode)
    return folder


def set_of(cluster, node, program, path, **options):
    done = cluster.run(node, [program, "get", path, "ftok"], **options)
    assert int(done.stdout) >= 0 and done.stderr == ""
    return int(done.stdout)


def test_one_path_of_local_files_gives_one_key(cluster, key):
    folder = own_files(cluster, key, "a", "b")
    racers = [
        (name, cluster.start(node, [program, "get", f"{folder}/{name}", "ftok"], stdout=subprocess.PIPE))
        for name in ("a", "b", ".") for program in (DYNAMIC, STATIC) for node in range(3)
    ]
    answers = {(name, int(racer.communicate()[0])) for name, racer in racers}
    assert len(answers) == len({made for _, made in answers if made >= 0}) == 3


@both_ways
def test_every_name_of_a_local_file_gives_its_paths_key(cluster, key, program):
    folder = own_files(cluster, key, "a")
    made = set_of(cluster, 0, DYNAMIC, f"{folder}/a")
    cluster.run(1, ["sh", "-ec", f"cd {folder}; ln a hard; ln -s a soft"])
    assert {set_of(cluster, 1, program, f"{folder}/{name}") for name in ("soft", "hard", "a")} == {made}
    cluster.run(1, ["mv", f"{folder}/hard", f"{folder}/moved"])
    cluster.run(0, ["sh", "-ec", f"cd {folder}; rm a; touch a"])
    assert set_of(cluster, 1, program, f"{folder}/moved") == set_of(cluster, 0, program, f"{folder}/a") == made


def test_a_path_that_one_machine_uses_has_its_files_key(cluster, key):
    folder = own_files(cluster, key, "a")
    set_of(cluster, 0, DYNAMIC, f"{folder}/a", env=os.environ | {"KEYSPAN_SPACE": f"other-{key}"})
    first = set_of(cluster, 1, DYNAMIC, f"{folder}/a")
    assert int(cluster.run(1, [DYNAMIC, "get", f"{folder}/a", "plain"]).stdout) == first
    cluster.run(1, ["sh", "-ec", f"cd {folder}; mv a old; touch a"])
    assert set_of(cluster, 1, DYNAMIC, f"{folder}/a") != first == set_of(cluster, 1, DYNAMIC, f"{folder}/old")


@pytest.mark.parametrize("first, second", [("a", "old"), ("old", "a")])
def test_a_renamed_file_and_its_successor_earn_a_warning(cluster, key, first, second):
    folder = own_files(cluster, key, "a")
    for node in (0, 1):
        set_of(cluster, node, DYNAMIC, f"{folder}/a")
    cluster.run(1, ["sh", "-ec", f"cd {folder}; mv a old; touch a"])
    set_of(cluster, 1, DYNAMIC, f"{folder}/{first}")
    assert "to another file too" in cluster.run(1, [DYNAMIC, "get", f"{folder}/{second}", "ftok"]).stderr


def test_containers_that_bind_different_folders_at_one_path_stay_apart(cluster, key):
    folder = own_files(cluster, key, "one", "two", "point")

    def through(node, source):
        script = f"mount --bind {folder}/{source} {folder}/point; {DYNAMIC} get {folder}/point ftok"
        return int(cluster.run(node, ["unshare", "--mount", "sh", "-ec", script]).stdout)

    assert through(0, "one") == through(1, "one") != through(2, "two")
    assert through(0, "point") == set_of(cluster, 1, DYNAMIC, f"{folder}/point")


@both_ways
def test_an_own_formula_that_splits_a_path_earns_a_warning(cluster, key, program):
    # An inode number that another node's key file has had would rightly earn the first node a warning too.
    use_inodes = "do { open my $file, '+>', undef or die; $inode = (stat $file)[1] } until $inode > $ARGV[0]; print $inode"
    highest = 0
    for node in (2, 1, 0):
        highest = int(cluster.run(node, ["env", "TMPDIR=/dev/shm", "perl", "-e", use_inodes, highest]).stdout)
    path = own_files(cluster, key, "a") + "/a"
    first, second = (cluster.run(node, [program, "get", path, "plain"]).stderr for node in (0, 1))
    assert first == "" and "made from stat" in second


def test_a_disk_keeps_its_number(machines):
    real = os.stat("/usr").st_dev
    if os.major(real) == 0:
        pytest.skip("/usr is not on a disk")
    assert machines.run(3, ["stat", "-c", "%d", "/usr"]).stdout == f"{real}\n"


@both_ways
def test_two_machines_files_with_one_inode_number(machines, program):
    machines.mount_local(3, "/mnt/a", "mine")
    machines.mount_local(4, "/mnt/a", "yours")
    assert machines.get(3, program, "/mnt/a/mine", "plain")[1] == ""
    assert "made from stat" in machines.get(4, program, "/mnt/a/yours", "plain")[1]
    assert machines.get(4, program, "/mnt/a/yours", "constant")[1] == ""
    first, second = machines.get(3, program, "/mnt/a/mine", "ftok"), machines.get(4, program, "/mnt/a/yours", "ftok")
    assert first[0] != second[0] and first[1] == second[1] == ""


@both_ways
def test_a_file_system_that_may_be_another_is_named(machines, program):
    machines.mount_shared(3, "/mnt/a", "head:/home")
    machines.mount_shared(4, "/mnt/b", "head-ib:/home")
    first = machines.get(3, program, "/mnt/a/key", "ftok")
    assert machines.get(4, program, "/mnt/b/key", "ftok") == first and first[1] == ""
    assert "made from stat" in machines.get(4, program, "/mnt/b/key", "scrambled")[1]
    by_script = "perl -e 'semget(shift, 1, 01600)' $(( $(stat -c %d /mnt/b/key) + 7 ))"
    assert "made from stat" in machines.run(4, ["sh", "-c", by_script]).stderr


@pytest.mark.parametrize("folder", ["/mnt/home", "/mnt/elsewhere"])
def test_a_server_and_its_client(machines, folder):
    machines.mount_local(3, "/mnt/home", *"abcde", "key")
    machines.outside(3, "mkdir /var/lib/nfs; printf '/mnt/home\\t*(rw)\\n' > /var/lib/nfs/etab")
    machines.mount_shared(4, folder, "head:/mnt/home")
    views = [(3, DYNAMIC, "/mnt/home/key"), (4, DYNAMIC, f"{folder}/key")]
    assert len({machines.get(*view, "ftok") for view in views}) == 1
    server, client = (machines.get(*view, "scrambled") for view in views)
    assert (server[0] == client[0]) == (folder == "/mnt/home") and "made from stat" in server[1]


def test_ftok_needs_no_list_of_exports(machines):
    machines.mount_local(3, "/mnt/home", *"abcde", "key")
    machines.mount_shared(4, "/mnt/a", "head:/mnt/home")
    assert machines.get(3, DYNAMIC, "/mnt/home/key", "ftok") == machines.get(4, DYNAMIC, "/mnt/a/key", "ftok")


def test_a_device_number_that_is_used_again(machines):
    """Within one process, which has seen the earlier file system."""
    machines.outside(3, "mkdir /mnt/a /mnt/b; mount --make-rshared /mnt")
    machines.mount_local(4, "/mnt/b", "key")
    asks = "import os, sys\nfor line in sys.stdin: print(os.stat(line.strip()).st_dev, flush=True)"
    asker = machines.start(3, ["/usr/bin/python3", "-c", asks], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    numbers = []
    for folder in ("/mnt/a", "/mnt/b"):
        machines.outside(3, f"mount -t tmpfs none {folder}")
        print(folder, file=asker.stdin, flush=True)
        numbers.append(asker.stdout.readline())
        machines.outside(3, f"umount {folder}")
    assert numbers[0] != numbers[1] == machines.run(4, ["stat", "-c", "%d", "/mnt/b"]).stdout


def test_tools_see_what_they_see_outside(machines):
    machines.mount_local(3, "/mnt/tree", "file")
    machines.mount_local(3, "/mnt/tree/inner", "file")
    machines.outside(3, "cd /mnt/tree; seq 9999 > file; ln file link; seq 99 > inner/file; mkdir -p a/b/c")
    script = """cd /mnt/tree; find . -xdev | sort; find . -samefile file | sort; du -sx .; du -s .
        df --output=target,fstype inner/file a; stat -c %m a/b inner; mountpoint inner; mountpoint a
        cp file link; cp file inner/copy; cmp file inner/copy; rm inner/copy; test file -ef link; echo $?
        test file -ef inner/file; echo $?; cmp - file < link; cat file >> link; tar cf - --one-file-system . | tar tv | wc
        fakeroot-tcp sh -c 'chown 7 file; stat -c %u link inner/file'
        cd a/b/c; /bin/pwd; /bin/pwd -L; perl -MCwd -e 'print getcwd(), Cwd::fastcwd()'"""
    script = f"exec 2>&1; set +e; {script}"
    assert machines.run(3, ["sh", "-c", script]).stdout == machines.outside(3, script)


def test_a_library_that_makes_stat_by_itself_earns_a_warning(cluster, key):
    def errors(key_text, load):
        get = f"libc.semget({key_text}, 1, 0o600)"
        loads = f"ctypes.CDLL('{DYNAMIC.with_name('libown_key_library.so')}')" if load else ""
        script = f"import ctypes, ssl\nlibc = ctypes.CDLL(None)\n{get}\n{loads}\n{get}\n{get}"
        return cluster.run(0, ["/usr/bin/python3", "-c", script]).stderr

    assert errors(key, True).count("made from stat") == 1
    cluster.run(0, ["perl", "-e", f"semget({key}, 1, 01600)"])
    assert errors(key, True) == ""
    assert errors(key ^ 1, False) == errors(0, True) == errors("libc.ftok(b'/', 1)", True) == ""
