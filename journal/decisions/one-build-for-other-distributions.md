# One build for other distributions

Sites run EL9 and Ubuntu. The package of 0.5.0 depended on Debian 12's versions of spdlog, Abseil and other C++ libraries, and its programs needed glibc 2.36.
EL9 has glibc 2.34 and the libstdc++ of GCC 11, which are the oldest that we aim at.

## What stood in the way

`objdump -T` over the programs and all their libraries showed less than we had feared.

| Who | Needs | Since |
|---|---|---|
| our programs | `epoll_pwait2`, and six wrappers of the new mount calls | glibc 2.35 and 2.36 |
| our programs, and Debian's libspdlog | `std::condition_variable::wait`, in its new symbol version | GCC 12 |
| Debian's libstdc++ | `arc4random` | glibc 2.36 |
| Debian's libgcc_s | `_dl_find_object` | glibc 2.35 |

## Options

| Option | Verdict |
|---|---|
| Build on each distribution | Not tried. EL9's fmt is too old, several libraries are probably missing, and the tests would run on other binaries than those shipped. |
| Bundle every library, with conda-forge's libstdc++ | A trial RPM was 14 MB and passed the conformance cases. But `make deb` would need conda, and we would owe security updates for OpenSSL. |
| Link statically | Debian has no archives of fmt, spdlog, Zydis, toml++ or prometheus-cpp. |
| spdlog's header-only mode | Not tried, since 35 files would each compile all of it. |
| **Use the system's runtime and OpenSSL, and bundle the libraries that differ** | 10.8 MB, and packing needs nothing outside Debian. |

The eight functions are defined in `src/host/os/backports.cpp`. Our archives come before the system's libraries on the linker's command line, so no caller changed, and no compiler flag.
They are weak, because a static test program also gets libstdc++'s definition, and TSan has its own `epoll_pwait2`. One file compiles spdlog from Debian's headers.
The packages thus hold the very programs that the other tests run.

The programs have one fixed `DT_RPATH`, because the loader ignores `$ORIGIN` in the setuid `keyspan-enter`. So the tarball installs under /usr, like the packages.
We avoided CMake's `INSTALL_RPATH`, which pads the built programs' path with empty entries, and those mean the current folder.
The tarball has an installer, since unpacking it over / would replace the site's settings and upgrade under a running agent. All three formats share four scripts.

## Tests

`install.package` fails if any file needs a library or symbol version that EL9 lacks. That takes under a second. `make release-check` runs the rest:

| Package | Where | What |
|---|---|---|
| RPM, tarball | a root with EL9's glibc and GCC 11.4's runtime, both from conda-forge | the imaging job as an ordinary user; with the RPM, all 255 conformance cases |
| RPM, tarball | Debian 12 under systemd | installing, the imaging job, a refused upgrade, an upgrade and removal |
| .deb | Debian 13, through `apt-get` | the imaging job |

Debian 13 stands in for Ubuntu 24.04: it has the same `t64` package names, and lacks Debian 12's C++ libraries.

In the EL9 root, four conformance cases failed at first. It lacked `ipcs`, and BusyBox's shell prefers its own `setpriv` to the one in the PATH. It now has dash.

**Not tried,** for want of their archives: a real EL or Ubuntu system, `dnf`, SELinux, FIPS mode, and EL9's own builds of OpenSSL, elfutils, libpng, libsystemd and zlib.
SELinux is the likeliest to matter, since a change of domain can make the loader ignore the `LD_PRELOAD` by which ssh sessions enter Keyspan.

## Other kernels

The release checks also boot Debian's 6.1 and 6.12 under QEMU's emulation. The guest reads the host's /usr and the checkout through 9p, so there is no image to build, and any test can run there.
On 6.12, `doctor`, the demo and 30 cases of held calls and exits take about five minutes on three busy cores. All 94 cases did not end in 20 minutes, so only one of each kind is kept.

We ran the longer sets once. All 35 cases of held exits gave the same results as on 7.3. One case of held calls failed: a sleeper lost its place after its node's freeze.

Our first guess was that the home still suspected the node, which would have been the test's fault. The logs showed otherwise. The case failed in 7 of 8 runs, and those were exactly the runs in which the agent had not logged the freeze.
The freeze had begun and ended between two of its looks. Once the warden counted thaws, 8 of 8 passed. The kernel was not the cause, and without emulation the case had passed 8 of 8. So the emulator is also a cheap way to show a race that needs a slow host.
