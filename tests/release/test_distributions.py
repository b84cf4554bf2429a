"""The packages on the libraries of other distributions."""

import shutil

import pytest
from imaging_job import SUMMARY
from localcluster import BIN, run_checked
from roots import debian_13, like_el9

CLUSTER = "trap 'keyspan down --dir /srv/cluster' EXIT; keyspan up --nodes 3 --dir /srv/cluster"
NODE = "keyspan run --dir /srv/cluster --node"
USER = "/usr/bin/setpriv --reuid=65534 --regid=65534 --clear-groups"


def check_imaging(root):
    """As an ordinary user across two nodes, and then on the bare kernel. The package's other programs run too."""
    imaging, sizes = "/usr/lib/keyspan/bin/imaging", "--model-mb=16 --shots=24 --receivers=4"
    done = root.sh(f"""{CLUSTER}; cd /tmp
        job() {{
          {USER} $1 {imaging} worker {sizes} --fork=3 &
          {USER} $2 {imaging} master {sizes} --workers=3 --raw=$3 --png=$3.png
          wait $!
        }}
        {imaging} model {sizes}
        job '{NODE} 1 --' '{NODE} 2 --' cluster.raw
        job '' '' kernel.raw
        cmp cluster.raw kernel.raw
        keyspan doctor --dir /srv/cluster >&2
        keyspan profile --dir /srv/cluster --seconds 0.1
        LD_BIND_NOW=1 LD_WARN=1 LD_TRACE_LOADED_OBJECTS=1 /usr/lib/keyspan/bin/keyspan-spread 2>&1""")
    assert len(SUMMARY.findall(done.stdout)) == 2
    assert "not found" not in done.stdout and "undefined symbol" not in done.stdout


@pytest.fixture
def el9(tmp_path):
    root = like_el9(tmp_path)
    assert "version 2.34" in root.sh("/lib64/libc.so.6").stdout
    return root


def install_rpm(root, packages):
    run_checked(["rpm", "--root", root.folder, "--install", "--nodeps", packages["RPM"]])  # No package owns its libraries.


def test_the_rpm_on_el9(el9, packages):
    install_rpm(el9, packages)
    check_imaging(el9)


def test_the_rpm_requires_only_libraries_that_el9_has(el9, packages):
    needs = [need.split("(")[:2] for need in run_checked(["rpm", "-qp", "--requires", packages["RPM"]]).stdout.split() if ".so" in need]
    assert ["libc.so.6", "GLIBC_2.34)"] in needs
    for library, version in needs:
        assert version.rstrip(")").encode() + b"\0" in (el9.folder / "usr/lib64" / library).read_bytes()
    assert ".so" not in run_checked(["rpm", "-qp", "--provides", packages["RPM"]]).stdout


def test_the_tarball_on_el9(el9, packages):
    shutil.copy(packages["TGZ"], el9.folder / "srv/keyspan.tgz")
    el9.sh("cd /srv; tar -xzf keyspan.tgz; keyspan-*/install; rm -r keyspan*")
    check_imaging(el9)


def test_conformance_on_el9(el9, packages):
    install_rpm(el9, packages)
    for program in [*BIN.glob("conformance*"), *BIN.glob("bystander-*")]:
        shutil.copy(program, el9.folder / "srv")
    el9.sh(f"{CLUSTER}; /srv/conformance --launcher '{NODE} $NODE --' >&2")


def test_the_deb_on_a_newer_system(tmp_path, packages):
    root = debian_13(tmp_path / "root")
    shutil.copy(packages["DEB"], root.folder / "srv/keyspan.deb")
    run_checked(["chroot", root.folder, "apt-get", "install", "--yes", "/srv/keyspan.deb"], umask=0o022, timeout=600)
    check_imaging(root)
