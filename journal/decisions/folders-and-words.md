# Folders and words

## Problem
A model's review of 0.5.0 found four flat folders of 56 to 100 files, includes that ran both ways between the shim, the tracer and the warden, and many words of our own for things that the field has named.
`SpaceId` meant a key space in one folder and an address space in another. Both were `uint64_t`, and they met in one function.

## What we chose

| Question | Options | Choice |
|---|---|---|
| How to divide `core/sysv`, `core/council`, `core/pages`, `host/shim` and `host/pager` | a library for each part; subfolders of one library | Subfolders. The parts of a shard share one protocol and one table, so libraries would have had to depend on each other. |
| Where `ftok`'s records go | `core/files`, as the review proposed; `core/sysv/files` | The second, for the same reason: they are commands of the object shards. |
| What the shim may include | anything; only `host/abi` and leaf headers | `host/abi`. The tracer still includes the shim's headers, since it must classify a call exactly as the shim does. |
| The namespace of `host/abi` | one `abi`; that of each protocol's server | The server's. Names such as `Request` and `Token` say nothing without it, and `abi` is taken by the C++ runtime. |
| Distinct ids | make both strong types; only one | `AddressSpaceId` is an `enum class`, which is enough for the compiler to refuse a mix-up either way. `KeySpaceId` stays a number, because ranges of them are closed together. It found no existing mix-up. |
| A word for *parcel* | datagram, segment, data packet | Data packet. Votes and pings are datagrams too, and a segment is shared memory. |

Summonses, inquiries and truces keep their names, because holding callers in the kernel is meant to end them. Names that users see, such as `parcels_aggregated` in `status --json`, are unchanged.

## What it cost
One script made the moves and rewrote the includes and links. Only the strong id needed edits by hand, in about a dozen places.
