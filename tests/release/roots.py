"""Other distributions' libraries, each in a root of its own that has neither the checkout nor a network."""

import re
import shutil
from pathlib import Path

from conda_forge import Glibc, installed
from localcluster import run_checked

DEBIANS = Path("/usr/lib/x86_64-linux-gnu")


class Root:
    def __init__(self, folder):
        self.folder = folder

    def sh(self, script, **options):
        namespaces = ["--pid", "--mount", "--ipc", "--net", "--fork", "--kill-child"]
        command = ["unshare", *namespaces, Path(__file__).with_name("enter"), self.folder, script]
        return run_checked(command, input="", umask=0o022, timeout=900, **options)


def debian_13(folder):
    """It has Ubuntu 24.04's package names, a glibc as new, and none of Debian 12's C++ libraries."""
    run_checked(["debootstrap", "--variant=minbase", "trixie", folder], umask=0o022, timeout=1200)
    return Root(folder)


def like_el9(folder):
    """EL9's own glibc and the runtime of its compiler, GCC 11. Debian's builds stand in for its other libraries."""
    libraries = folder / "usr/lib64"
    for name in ["etc", "root", "run", "srv", "tmp", "var/tmp", "usr/bin", "usr/sbin", "usr/lib", "usr/share"]:
        (folder / name).mkdir(parents=True)
    folder.chmod(0o755)
    (folder / "tmp").chmod(0o1777)
    for name in ["bin", "sbin", "lib", "lib64"]:
        (folder / name).symlink_to(f"usr/{name}")
    (folder / "etc/passwd").write_text("root:x:0:0::/root:/bin/sh\nnobody:x:65534:65534::/:/sbin/nologin\n")
    (folder / "etc/group").write_text("root:x:0:\nnobody:x:65534:\n")

    shutil.copytree(Glibc("2.34").libraries, libraries)
    for name in ["libstdc++.so.6", "libgcc_s.so.1"]:
        shutil.copy(installed("libstdcxx-ng=11", "libgcc-ng=11") / "lib" / name, libraries)
    tools = [f"/usr/bin/{name}" for name in ["install", "ipcmk", "ipcrm", "ipcs", "setpriv", "sh", "unshare"]]
    stand_ins = [DEBIANS / name for name in ["libdw.so.1", "libpng16.so.16", "libssl.so.3", "libsystemd.so.0"]]
    for library in [*stand_ins, *map(Path, re.findall(r"=> (\S+)", run_checked(["ldd", *stand_ins, *tools]).stdout))]:
        if not (libraries / library.name).exists():
            shutil.copy(library, libraries)
    for tool in [*tools, "/bin/busybox"]:
        shutil.copy(tool, folder / "usr/bin")
    run_checked(["chroot", folder, "/usr/bin/busybox", "--install", "-s", "/usr/bin"])
    return Root(folder)
