// Functions that Debian 12's libraries have and EL9's (glibc 2.34, GCC 11) lack. The linker finds these
// first, so one build runs on both. They are weak, to yield to a static library's or a sanitizer's.

#include <sys/epoll.h>
#include <sys/mount.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <condition_variable>
#include <csignal>

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the headers use reserved names

[[gnu::weak]] int epoll_pwait2(int epoll, epoll_event* events, int room, const timespec* timeout,
                               const sigset_t* mask) {
  return syscall(SYS_epoll_pwait2, epoll, events, room, timeout, mask, NSIG / 8);
}

[[gnu::weak]] int fsopen(const char* type, unsigned flags) noexcept {
  return syscall(SYS_fsopen, type, flags);
}

[[gnu::weak]] int fsconfig(int context, unsigned command, const char* key, const void* value,
                           int number) noexcept {
  return syscall(SYS_fsconfig, context, command, key, value, number);
}

[[gnu::weak]] int fsmount(int context, unsigned flags, unsigned attributes) noexcept {
  return syscall(SYS_fsmount, context, flags, attributes);
}

[[gnu::weak]] int open_tree(int folder, const char* path, unsigned flags) noexcept {
  return syscall(SYS_open_tree, folder, path, flags);
}

[[gnu::weak]] int move_mount(int from_folder, const char* from, int to_folder, const char* to,
                             unsigned flags) noexcept {
  return syscall(SYS_move_mount, from_folder, from, to_folder, to, flags);
}

[[gnu::weak]] int mount_setattr(int folder, const char* path, unsigned flags, mount_attr* change,
                                size_t size) noexcept {
  return syscall(SYS_mount_setattr, folder, path, flags, change, size);
}

// GCC 12 gave this a new symbol version.
[[gnu::weak]] void std::condition_variable::wait(std::unique_lock<std::mutex>& lock) {
  pthread_cond_wait(native_handle(), lock.mutex()->native_handle());
}

// NOLINTEND(readability-inconsistent-declaration-parameter-name)
