# What `doctor` passed, and paths that drop large packets

## Problem
`doctor` greeted each peer over TCP with a few hundred bytes, and sent no datagram. So it passed a 1,500-byte port among
9,000-byte hosts, which got a node expelled, and a path that drops large UDP. It read none of the kernel's settings either.

## Testing a path
| Option | Verdict |
|---|---|
| ICMP echoes of full size | Filters treat ICMP apart from the two protocols that matter. |
| Ask the agent to test its links | `doctor` is most useful before the agent starts. |
| **The peer's transport echoes padding** | Chosen: 128 KB on the connection, then an empty datagram and one as large as the largest parcel. |

An echo tests both directions, and the small exchange before it tells a narrow path from a closed one. Echoes are sealed, so a stranger
gets none. The agent does not remember their sender: each has a new port, and a regular health check would grow its table for ever.
A recorded echo can therefore be replayed, but it goes only to its first sender and is no larger.

## Calls on such a path
A stream that stood still for 2 s used its connection for a minute, and then tried datagrams again with a real call. Now all of
the peer's lanes stay on connections until a parcel of padding, sent once a minute, is acknowledged. It is a parcel and not a ping, so that it has the
same socket, key and size as a call. A padded ping would pass wherever parcels are lost for another reason, and bring the stall back.

| Three nodes, UDP over 1,280 bytes dropped, 1,200-byte messages for 140 s; one run each | Stalls over 0.5 s |
|---|---|
| 0.3.0 | 4.1 s at the start, 4.0 s at 61 s, 4.1 s at 122 s |
| with padding | 4.1 s at the start |

The first stall remains, once for each sender and receiver. Padding every introduction would remove it, at the price of a round trip before
each first parcel on every healthy network.

## Huge pages
The first guess was that one call would make the agent immune to `shmem_enabled=always`. On a tmpfs with `huge=always`, a write of 4 KB
took 2 MB as it was, 2 MB after `PR_SET_THP_DISABLE`, and 2 MB with the file mapped `MADV_NOHUGEPAGE`. Both act on faults, and the agent fills
pages by writing. A private tmpfs would escape the setting, but its files cannot be sealed. So `doctor` reports it, and the settings for each size too.

## The neighbour table
It is held against the members that the agent knows, plus 64 for other hosts. Before the agent has started, only the council is known.

## Keys
RFC 8446 allows 2^24.5 full records under one AES-GCM key, which is about 390 GB. The datagram cipher had no limit either, and the same
volume is 2^28 parcels: 45 minutes at 100,000 a second. Keys now change after 2^14 records and 2^16 datagrams. A limit near the real one would
leave a path that no test reaches and every long job does. A datagram's key follows from its counter, so loss and reordering need no handshake.

## The oldest kernel
Every system call, flag, BPF helper and kernel field in `src/host` was held against the version that brought it, by reading. The newest is
`STATX_MNT_ID_UNIQUE`, of 6.8. The agent asks for a short time slice, which kernels before 6.12 ignore, so calls may wait longer there on a busy machine.
Debian 12's archive has only 6.1 and 6.12, so nothing between them was booted.

Debian's 6.12.124 ran three nodes under QEMU's emulation, with a 30 s lease, on a busy host. `doctor` found no problem. Of the 254 conformance
cases, 50 finished and passed before the run was stopped. Two of them had first run out of 60 s, and took 45 s and 122 s when given 200 s.
