"""A batch task has the LD_PRELOAD of the program that submitted it, and no `keyspan run`."""

import pytest
from localcluster import run_checked

EARLY_CALLER = """
#include <stdio.h>
#include <sys/sem.h>
__attribute__((constructor)) void join(void) { dprintf(1, "%d\\n", semget(KEY, 0, 0)); }
"""


def run_as_task(cluster, *command, launcher=()):
    """As on node 0's machine."""
    preload = cluster.run(0, ["printenv", "LD_PRELOAD"]).stdout.strip()
    script = 'mount --bind "$0" /run/keyspan && exec "$@"'
    machine = ["unshare", "--mount", "--ipc", "sh", "-c", script, cluster.directory / "node0/run"]
    return run_checked([*machine, *launcher, "env", f"LD_PRELOAD={preload}", *command]).stdout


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
    assert run_as_task(cluster, "printf", "%s", *["x" * 100_000] * 3) == "x" * 300_000


@pytest.mark.parametrize("compiler", ["gcc -fsanitize=thread -static-libtsan", "musl-gcc"], ids=["sanitizer", "musl"])
def test_a_task_whose_libc_is_not_plain_glibc(cluster, key, tmp_path, compiler):
    source = f"#include <stdio.h>\n#include <sys/sem.h>\nint main(void) {{ return printf(\"%d\", semget({key}, 1, 01600)) < 0; }}"
    run_checked([*compiler.split(), "-xc", "-", "-o", tmp_path / "task"], input=source)
    made = cluster.run(1, ["perl", "-e", f"print 0 + semget({key}, 1, 01600)"]).stdout
    assert run_as_task(cluster, tmp_path / "task", launcher=["setarch", "-R"]) == made
