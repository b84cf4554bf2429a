# Thread ids without the pid-namespace ioctl

## Problem
A Hello and a page fault name a thread as the node's pid namespace does. `NS_GET_PID_FROM_PIDNS` translated that, and
needs Linux 6.11. With it made to fail (`tests/clients/old_kernel.c`), 0.3.0 refused every program.

## Options
Only the last was built. `SCM_CREDENTIALS` translates any id, but the sender must be inside the namespace and have
`CAP_SYS_ADMIN`, so a thread cannot send its own.

| Way | Verdict |
|---|---|
| search `/proc` for the `NSpid` | a fault does not say which process to search |
| ask the namespace's init | no process to make, but each tracer would need a trusted path to it |
| a short-lived process in the namespace, and a cache | chosen: it needs only the namespace's descriptor |

The process shares the caller's memory, and takes a pid below 300, so it uses none of the node's. The cache is checked
against the inode number of `/proc/TID`, which changes when an id is used again, and so holds no descriptors. A
process's first thread needs no translation, for its Hello or its faults, since `SO_PEERCRED` names it. An entry that was
checked within 10 ms needs only a `tkill`: the machine's ids cannot come round so soon.

`PIDFD_THREAD` served only to copy a descriptor. The tracer now copies the first thread's, and checks with `kcmp` that it
is the same file.
