// What the conformance suite uses and an old glibc lacks.
#pragma once

#define SYS_pidfd_open 434
#define MADV_COLD 20
#define MADV_PAGEOUT 21
#define MADV_POPULATE_READ 22
#define MADV_POPULATE_WRITE 23
#define MLOCK_ONFAULT 1
#define MREMAP_DONTUNMAP 4
#define MSG_COPY 040000
#define MSG_STAT_ANY 13
#define SEM_STAT_ANY 20
#define SHM_STAT_ANY 15
#define O_TMPFILE 020200000
#define MADV_HUGEPAGE 14
#define PR_SET_CHILD_SUBREAPER 36

#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#if !__GLIBC_PREREQ(2, 34)
#define _Fork fork
#define close_range(first, last, flags) syscall(436, first, last, flags)
#define gettid() syscall(SYS_gettid)
#define memfd_create(name, flags) syscall(319, name, flags)
#define mlock2(start, length, flags) syscall(325, start, length, flags)
#define sigabbrev_np strsignal
#define strerrorname_np strerror
#define tgkill(process, thread, signal) syscall(SYS_tgkill, process, thread, signal)
#endif
