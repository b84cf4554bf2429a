"""Programs that bring their own glibc."""

import re
from pathlib import Path

import pytest
from conda_forge import Glibc, installed
from localcluster import BIN, ROOT, run_checked
from old_program import SOURCE, check_sum

SHIM = BIN.parent / "lib/libkeyspan.so"
each_glibc = pytest.mark.parametrize("version", ["2.12", "2.17", "2.28", "2.34"])


def symbols(library, which):
    listing = run_checked(["nm", "--dynamic", "--just-symbols", which, library]).stdout
    return {symbol.replace("@@", "@") for symbol in listing.split() if "@" in symbol}


def test_the_shim_needs_only_an_old_libc():
    """If this fails, see src/host/shim/preloaded/libc.cpp."""
    needed = re.findall(r"NEEDED +(\S+)", run_checked(["objdump", "--private-headers", SHIM]).stdout)
    assert set(needed) <= {"libc.so.6", "ld-linux-x86-64.so.2"}
    versions = {symbol: tuple(map(int, re.findall(r"\d+", symbol.split("@")[1]))) for symbol in symbols(SHIM, "--undefined-only")}
    assert versions and [symbol for symbol, version in versions.items() if not (2,) < version <= (2, 12)] == []


@each_glibc
def test_a_program_with_no_library_but_libc(cluster, key, tmp_path, version):
    glibc = Glibc(version)
    program = glibc.build(tmp_path / "program", SOURCE, f"-Wl,--dynamic-linker={glibc.loader},-rpath,{glibc.libraries}")
    check_sum(cluster, key, [program], version)


@each_glibc
def test_a_threaded_program_that_a_script_starts_through_its_loader(cluster, key, tmp_path, version):
    glibc = Glibc(version)
    program = glibc.build(tmp_path / "program", SOURCE, "-no-pie", "-Wl,--no-as-needed", "-lpthread", "-lrt", "-ldl", "-lm")
    check_sum(cluster, key, [glibc.loader, "--library-path", glibc.libraries, program], version)


@each_glibc
def test_named_semaphores(cluster, key, tmp_path, version):
    program = build_with_recent_names(version, tmp_path / "program", Path(__file__).with_name("posix_user.c"))
    adders = [cluster.start(node, [program, f"open:/{key}:c:0600:1", f"attach:{key}", "count:200"]) for node in range(3)]
    assert [adder.wait(120) for adder in adders] == [0, 0, 0]
    assert cluster.run(0, [program, f"attach:{key}", "total"]).stdout.split() == ["0", "600"]


def test_a_program_without_threads_finds_no_timed_locks(cluster, tmp_path):
    names = ["sem_timedwait", "pthread_mutex_timedlock", "pthread_rwlock_timedrdlock", "pthread_rwlock_timedwrlock"]
    source = tmp_path / "weak.c"
    source.write_text("".join(f"int {name}(void) __attribute__((weak));" for name in names) + "int main(void) { return %s; }" % " || ".join(names))
    glibc = Glibc("2.17")
    cluster.run(0, [glibc.build(tmp_path / "weak", source, "-fPIC", "-pie", f"-Wl,--dynamic-linker={glibc.loader},-rpath,{glibc.libraries}")])


def build_with_recent_names(version, program, *arguments):
    glibc = Glibc(version)
    headers = ["-idirafter", Path(__file__).with_name("old_headers"), "-include", "recent.h"]
    unwinder = installed("libgcc") / "lib"  # Debian's needs a recent glibc
    linking = f"-Wl,--dynamic-linker={glibc.loader},--disable-new-dtags,-rpath,{glibc.libraries}:{unwinder}"
    return glibc.build(program, *headers, *arguments, "-pthread", "-ldl", "-lrt", linking)


def test_the_conformance_suite(tmp_path):
    suite = ROOT / "tests/conformance"
    sources = [*suite.glob("harness/*.c"), *suite.glob("cases/*.c")]
    program = build_with_recent_names("2.17", tmp_path / "conformance", f"-I{suite}", *sources)
    for name in "keyspan", "conformance-static", "bystander-static", "bystander-static-pie":
        (tmp_path / name).symlink_to(BIN / name)
    # With this glibc, these fail on the bare kernel too.
    left_out = ["from_libc.dlopen_expands_the_callers_origin", "works_or_refused.a_thread_is_born_with_its_own_undo_list"]
    done = run_checked([suite / "on_cluster.sh", program, *(f"--except={case}" for case in left_out)], check=False, timeout=1700)
    assert done.returncode == 0, "\n".join([*re.findall("FAIL.*", done.stdout), done.stderr])


def test_a_timed_wait_on_a_condition_of_an_older_glibc_takes_a_late_signal(cluster, tmp_path):
    program = build_with_recent_names("2.28", tmp_path / "program", Path(__file__).with_name("late_waker.c"))
    assert [cluster.run(0, [program, how, 1]).stdout.split() for how in ("silent", "late-signal")] == [["0"] * 3, ["1"] * 3]
