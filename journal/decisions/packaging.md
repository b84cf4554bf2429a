# Packaging and stopping

## Layout

The programs find the shim and each other from `/proc/self/exe`. Installing the build folder's `bin/` and `lib/` as they
are under `/usr/lib/keyspan`, with two links in the PATH, keeps one rule for both, and keeps the setuid program
out of the PATH. CPack makes the package from the same rules as `make install`; a `debian/` folder would have been a
second list of files. lintian still objects that it has no Debian changelog, copyright file or real maintainer.

## What `systemctl stop` does

SIGTERM now drains too, and a stop keeps a last copy: see [stops-and-shutdown.md](stops-and-shutdown.md).

SIGTERM alone saved the node's pages but dropped its shard copies, so stopping two machines at once would lose whatever
only they held. A full drain waits for programs, which may run for days, and a shutdown cannot. So the unit waits only
for the shards to move (`drain --shards-only`), and then sends SIGTERM.

When every node stops at once the shards have nowhere to go. The wait therefore ends after 30 s with no progress, and
not after a fixed time, which would be too short for a node with much data or too long for a power-down. A test stops 4
of 7 nodes at once, all three voters among them, and loses nothing; then all 7, and starts them again.

An upgrade under a running agent would give new programs a shim that the agent refuses. Debian's habit is to restart the
service, which here kills jobs. The package refuses instead, and names `keyspan drain`.

## Testing it

`systemd-analyze verify` cannot show that a drained node stays down or that an expelled one returns. The tests boot the real
systemd as pid 1 in new namespaces, on an overlay of the machine's root with loopback only. sshd, Slurm and Open MPI are
installed in the overlay, so the machine gets no new daemon.

- `/proc/sys` is read-only while systemd boots, since it sets global sysctls. It is writable afterwards, since the agent seals
  its IPC namespaces through it.
- Slurm 22.05's cgroup v2 plugin refuses a host that also has v1 controllers, as the test machine does. So `srun` is tested with
  `proctrack/linuxproc`, and staying inside a job's cgroup is tested apart, on a plain cgroup.
- Open MPI found no network once loopback had a second address.

## Settings

25 mechanical variants of a settings file (line ends, byte order mark, quoted numbers and the like) gave 19 identical
readings, 6 refusals that name the line or the missing keys, and no misreading. Review found what they could not: a name
has no bound of its own though it travels to the council and into other nodes' logs, and a council of two was accepted.
Both are now refused.
