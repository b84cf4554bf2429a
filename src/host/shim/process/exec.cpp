// Every way to start a program. The new one gets the shim whatever its environment, and the agent hears of
// an exec beforehand. libc's functions call each other directly, so each needs its own wrapper.

#include <alloca.h>
#include <fcntl.h>
#include <gnu/libc-version.h>
#include <spawn.h>
#include <unistd.h>

#include <algorithm>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string_view>

#include "abi/entry_protocol.h"
#include "shim/files/forwarded.h"
#include "shim/process/forks.h"
#include "shim/process/process.h"
#include "shim/runtime/bad_pointers.h"
#include "shim/runtime/descriptors.h"
#include "shim/runtime/kernel.h"
#include "shim/runtime/next.h"
#include "shim/runtime/visit.h"

namespace keyspan::shim {
namespace {

using Words = char* const*;
using Spawn = int(pid_t*, const char*, const posix_spawn_file_actions_t*, const posix_spawnattr_t*, Words,
                  Words);

KS_NEXT(execvpe, int(const char*, Words, Words))
KS_NEXT(posix_spawn, Spawn)
KS_NEXT(posix_spawnp, Spawn)
KS_NEXT(system, int(const char*))
KS_NEXT(popen, FILE*(const char*, const char*))

constexpr char kPreload[] = "LD_PRELOAD=";
constexpr size_t kPreloadSize = sizeof(kPreload) - 1;

// These two do without strncmp and strstr, which the resident shim lacks.
bool sets_preloads(const char* variable) { return std::string_view(variable).starts_with(kPreload); }

bool has_shim(const char* preloads) {
  return preloads != nullptr &&
         !std::ranges::search(std::string_view(preloads), std::string_view(warden::kShimPath)).empty();
}

// Calls `use` with an environment that preloads the shim. On the stack, because this may follow vfork.
template <class Use>
auto with_shim(Words environment, Use use) {
  if (is_bad_list(environment)) return use(environment);
  size_t count = 0;
  const char* others = nullptr;  // the loader heeds the last
  for (; environment != nullptr && environment[count] != nullptr; ++count) {
    if (sets_preloads(environment[count])) others = environment[count] + kPreloadSize;
  }
  if (has_shim(others)) return use(environment);

  const size_t others_size = others == nullptr ? 0 : std::strlen(others);
  char* preload = static_cast<char*>(alloca(sizeof(kPreload) + others_size + sizeof(warden::kShimPath)));
  char* end = stpcpy(preload, kPreload);
  if (others_size != 0) end = stpcpy(stpcpy(end, others), ":");
  stpcpy(end, warden::kShimPath);

  char** copy = static_cast<char**>(alloca((count + 2) * sizeof(char*)));
  char** next = copy;
  for (size_t i = 0; i < count; ++i) {
    if (!sets_preloads(environment[i])) *next++ = environment[i];
  }
  *next++ = preload;
  *next = nullptr;
  return use(copy);
}

// Calls `use` with a command line whose programs get the shim. libc gives the shell `environ` as it is.
template <class Use>
auto with_shim_exported(const char* command, Use use) {
  if (has_shim(getenv("LD_PRELOAD")) || is_bad_string(command)) return use(command);
  constexpr char kExport[] = "export LD_PRELOAD=\"${LD_PRELOAD:+$LD_PRELOAD:}\"";
  char* line =
      static_cast<char*>(alloca(sizeof(kExport) + sizeof(warden::kShimPath) + std::strlen(command) + 1));
  stpcpy(stpcpy(stpcpy(stpcpy(line, kExport), warden::kShimPath), "; "), command);
  return use(line);
}

// Runs `exec`, which returns only if it fails.
template <class Exec>
long announced(Words environment, Exec exec) {
  judge_standard_error();
  announce_exec(true);
  const long error = with_shim(environment, exec);
  announce_exec(false);
  return error;
}

int execute_path(const char* path, Words arguments, Words environment) {
  return to_libc(execute(AT_FDCWD, path, arguments, environment, 0));
}

int search_and_execute(const char* file, Words arguments, Words environment) {
  return announced(environment, [&](Words full) { return next_execvpe.get()(file, arguments, full); });
}

// Code that was linked before glibc 2.15 has a version that gives a script without "#!" to the shell.
template <class... Arguments>
int spawn(Spawn* next, const char* name, const void* caller, Words environment, Arguments... arguments) {
  judge_standard_error();
  prepare_for_child();
  return with_shim(environment, [&](Words full) {
    const int error = next(arguments..., full);
    if (error != ENOEXEC || !LoadedObject::around(caller).imports_at(name, "GLIBC_2.2.5")) return error;
    auto* older =
        reinterpret_cast<Spawn*>(LoadedObject::around(&gnu_get_libc_version).older_version_of(name));
    return older != nullptr ? older(arguments..., full) : error;
  });
}

// For execl and its kin. With `has_environment`, one follows the null that ends the arguments.
int execute_list(int (*exec)(const char*, Words, Words), const char* path, const char* first, va_list rest,
                 bool has_environment) {
  va_list counting;
  va_copy(counting, rest);
  size_t count = 0;
  for (const char* word = first; word != nullptr; word = va_arg(counting, const char*)) ++count;
  va_end(counting);
  char** arguments = static_cast<char**>(alloca((count + 1) * sizeof(char*)));
  arguments[0] = const_cast<char*>(first);
  for (size_t i = 1; i <= count; ++i) arguments[i] = va_arg(rest, char*);
  return exec(path, arguments, has_environment ? va_arg(rest, Words) : environ);
}

}  // namespace

long execute(int folder, const char* path, Words arguments, Words environment, int flags) {
  return announced(environment, [&](Words full) {
    if (folder == AT_FDCWD && flags == 0) return raw(SYS_execve, path, arguments, full);
    return raw(SYS_execveat, folder, path, arguments, full, flags);
  });
}

// Only a process that has given up its owner's rights, and is not root, passes the shim on. The copy stays on
// the visit's stack, so it must fit there.
void leave_with_shim(const Visit& visit) {
  constexpr size_t kRoom = 32 << 10;
  const auto environment =
      reinterpret_cast<Words>(visit.call.arguments[visit.call.number == SYS_execve ? 2 : 3]);
  const long user = raw(SYS_geteuid);
  if (user == 0 || user != raw(SYS_getuid) || raw(SYS_getegid) != raw(SYS_getgid) || is_bad_list(environment))
    return;
  size_t size = 0;
  for (Words word = environment; word != nullptr && *word != nullptr; ++word)
    size += sizeof(*word) + (sets_preloads(*word) ? std::strlen(*word) : 0);
  if (size <= kRoom) with_shim(environment, [&](Words full) { leave(std::nullopt, full); });
}

KS_EXPORT int execve(const char* path, Words arguments, Words environment) noexcept {
  return execute_path(path, arguments, environment);
}

KS_EXPORT int execv(const char* path, Words arguments) noexcept {
  return execute_path(path, arguments, environ);
}

KS_EXPORT int execveat(int folder, const char* path, Words arguments, Words environment, int flags) noexcept {
  return to_libc(execute(folder, path, arguments, environment, flags));
}

KS_EXPORT int fexecve(int file, Words arguments, Words environment) noexcept {
  return to_libc(file < 0 ? -EINVAL : execute(file, "", arguments, environment, AT_EMPTY_PATH));
}

KS_EXPORT int execvpe(const char* file, Words arguments, Words environment) noexcept {
  return search_and_execute(file, arguments, environment);
}

KS_EXPORT int execvp(const char* file, Words arguments) noexcept {
  return search_and_execute(file, arguments, environ);
}

#define KS_EXEC_LIST(name, exec, has_environment)                              \
  KS_EXPORT int name(const char* path, const char* first, ...) noexcept {      \
    va_list rest;                                                              \
    va_start(rest, first);                                                     \
    const int result = execute_list(exec, path, first, rest, has_environment); \
    va_end(rest);                                                              \
    return result;                                                             \
  }

KS_EXEC_LIST(execl, execute_path, false)
KS_EXEC_LIST(execle, execute_path, true)
KS_EXEC_LIST(execlp, search_and_execute, false)

KS_REPLACE_FOR_LIBC(int, system, "2.2.5", const char* command) {
  judge_standard_error();
  prepare_for_child();
  const int status = with_shim_exported(command, next_system.get());
  await_closes();
  return status;
}

KS_EXPORT FILE* popen(const char* command, const char* mode) {
  judge_standard_error();
  prepare_for_child();
  return with_shim_exported(command, [&](const char* line) { return next_popen.get()(line, mode); });
}

#define KS_SPAWN(name)                                                                                   \
  KS_EXPORT int name(pid_t* pid, const char* path, const posix_spawn_file_actions_t* actions,            \
                     const posix_spawnattr_t* attributes, Words arguments, Words environment) {          \
    return spawn(next_##name.get(), #name, __builtin_return_address(0), environment, pid, path, actions, \
                 attributes, arguments);                                                                 \
  }

KS_SPAWN(posix_spawn)
KS_SPAWN(posix_spawnp)

}  // namespace keyspan::shim
