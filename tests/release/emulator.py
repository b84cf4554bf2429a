"""Boots one of Debian's packaged kernels under QEMU's software emulation, with no network."""

import lzma
import re
import shutil
from pathlib import Path

from localcluster import BIN, ROOT, run_checked

MODULES = ["virtio_pci", "9pnet_virtio", "9p", "fuse", "crc32c_generic", "nf_tables", "nft_reject_ipv4", "unix_diag"]
END = "the script ended with status"


class Kernel:
    def __init__(self, metapackage, folder, modules=()):
        package = re.search(r"Depends: (linux-image-\S+)", run_checked(["apt-cache", "depends", metapackage]).stdout)[1]
        self.release = package.removeprefix("linux-image-")
        self._folder = folder
        self._modules = [*MODULES, *modules]
        run_checked(["apt-get", "download", package], cwd=folder, timeout=600)
        run_checked(["dpkg-deb", "--extract", *folder.glob("*.deb"), folder / "files"], timeout=600)
        self._make_start_files()

    def _make_start_files(self):
        files, start = self._folder / "files", self._folder / "start"
        (start / "modules").mkdir(parents=True)
        shutil.copy("/bin/busybox", start)
        shutil.copy(Path(__file__).with_name("init"), start)
        (modules,) = files.glob(f"**/lib/modules/{self.release}")
        run_checked(["depmod", "--basedir", modules.parents[2], self.release], timeout=600)
        plan = run_checked(["modprobe", "--dirname", modules.parents[2], "--set-version", self.release, "--show-depends", "--all", *self._modules])
        for order, path in enumerate(dict.fromkeys(re.findall(r"insmod (\S+)", plan.stdout))):
            with (lzma.open if path.endswith(".xz") else open)(path, "rb") as module:
                (start / f"modules/{order:02}.ko").write_bytes(module.read())

    def run(self, script, timeout):
        """Runs a Bash script in the checkout, which the guest can only read. Returns its status and the console's text."""
        start, console = self._folder / "start", self._folder / "console"
        shared = ["/usr", "/etc", ROOT, BIN.parent]
        (start / "shared").write_text("".join(f"share{i} {path}\n" for i, path in enumerate(shared)))
        (start / "script").write_text(f"cd '{ROOT}'; export KEYSPAN_BUILD='{BIN.parent}' PATH='{BIN}':$PATH\n{script}")
        run_checked(["sh", "-c", "find . | busybox cpio -o -H newc >../initrd"], cwd=start)
        machine = "-accel tcg -cpu max -smp 3 -m 4G -nic none -display none -no-reboot".split()
        for i, path in enumerate(shared):
            machine += ["-virtfs", f"local,path={path},mount_tag=share{i},security_model=none,readonly=on,multidevs=remap"]
        boot = ["-kernel", self._folder / f"files/boot/vmlinuz-{self.release}", "-initrd", self._folder / "initrd"]
        boot += ["-append", "console=ttyS0 loglevel=5 panic=-1 mitigations=off", "-serial", f"file:{console}"]
        try:
            run_checked(["qemu-system-x86_64", *machine, *boot], timeout=timeout)
        finally:
            print(text := console.read_text(errors="replace"))  # shown on a failure
        ended = re.search(f"the script starts\n(.*){END} (\\d+)", text, re.DOTALL)
        assert ended, "the guest stopped before its script ended"
        return int(ended[2]), ended[1]
