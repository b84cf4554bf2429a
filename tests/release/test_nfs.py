"""Files on the kernel's own NFS follow the System V calls, under emulation."""

from emulator import Kernel


def test_workers_on_two_clients_lose_no_addition(tmp_path):
    kernel = Kernel("linux-image-6.12-amd64", tmp_path, modules=["nfsd", "nfsv4", "veth"])
    status, output = kernel.run("PYTHONPATH=tools python3 -B tests/release/nfs_guest.py", timeout=1800)
    assert status == 0 and "kept 20 of 20" in output
