"""A batch task has the LD_PRELOAD of the program that submitted it, and no `keyspan run`."""

from localcluster import run_checked

EARLY_CALLER = """
#include <stdio.h>
#include <sys/sem.h>
__attribute__((constructor)) void join(void) { dprintf(1, "%d\\n", semget(KEY, 0, 0)); }
"""


def run_as_task(cluster, *command):
    """As on node 0's machine."""
    preload = cluster.run(0, ["printenv", "LD_PRELOAD"]).stdout.strip()
    script = 'mount --bind "$0" /run/keyspan && exec "$@"'
    machine = ["unshare", "--mount", "--ipc", "sh", "-c", script, cluster.directory / "node0/run"]
    return run_checked([*machine, "env", f"LD_PRELOAD={preload}", *command]).stdout


def test_its_libraries_start_once_and_inside(cluster, key, tmp_path):
    library, task = tmp_path / "libearly.so", tmp_path / "task"
    run_checked(["cc", "-shared", "-fPIC", f"-DKEY={key}", "-o", library, "-xc", "-"], input=EARLY_CALLER)
    run_checked(["cc", "-o", task, "-Wl,--no-as-needed", library, "-xc", "-"], input="int main(void) { return 0; }")
    made = cluster.run(1, ["perl", "-le", f"print 0 + semget({key}, 1, 01600)"]).stdout
    assert run_as_task(cluster, task) == made


def test_a_loader_keeps_its_arguments(cluster):
    loader = ["/lib64/ld-linux-x86-64.so.2", "--argv0", "named"]
    assert run_as_task(cluster, *loader, "/bin/sh", "-c", 'echo "$0"') == "named\n"
    assert run_as_task(cluster, *loader, "/usr/bin/printf", "[%s]", "", "a b", "") == "[][a b][]"
