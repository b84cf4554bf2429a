"""Packages that Debian lacks, and programs that are built against an old glibc."""

import fcntl
import shutil

import pytest
from localcluster import BIN, run_checked


def installed(*packages):
    """The folder in which these are, from the first use on."""
    prefix = BIN.parent / "conda" / "+".join(packages)
    prefix.parent.mkdir(exist_ok=True)
    with open(prefix.parent / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (prefix / "complete").exists():
            if shutil.which("micromamba") is None:
                pytest.skip("needs micromamba, for conda-forge's " + packages[0])
            shutil.rmtree(prefix, ignore_errors=True)
            run_checked(["micromamba", "create", "--yes", "--prefix", prefix, "--channel", "conda-forge", *packages], timeout=600)
            (prefix / "complete").touch()
    return prefix


class Glibc:
    VERSIONS = ["2.12", "2.17", "2.28", "2.34"]

    def __init__(self, version):
        self.root = installed(f"sysroot_linux-64={version}") / "x86_64-conda-linux-gnu/sysroot"
        self.libraries = self.root / "lib64"
        self.loader = self.libraries / "ld-linux-x86-64.so.2"

    def build(self, program, *arguments):
        """The program finds this glibc only if `arguments` or its container say how."""
        search = [f"--sysroot={self.root}", f"-B{self.root}/usr/lib64", f"-L{self.libraries}", f"-L{self.root}/usr/lib64"]
        run_checked(["gcc", "-O1", "-w", "-D_GNU_SOURCE", *search, *arguments, "-o", program], timeout=300)
        return program
