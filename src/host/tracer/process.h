#pragma once

// What the tracer finds out about a process, and how it reaches its memory. Ids are the tracer's own.

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "os/fd.h"

namespace keyspan::tracer {

// A line of /proc/THREAD/maps.
struct Mapping {
  using File = std::pair<uint64_t, uint64_t>;  // device and inode

  bool is_anonymous() const { return file.second == 0; }
  bool is_segment() const;
  bool holds(uint64_t address) const { return address >= start && address < end; }

  uint64_t start = 0;
  uint64_t end = 0;
  bool readable = false;
  bool writable = false;
  bool executable = false;
  bool shared = false;
  uint64_t offset = 0;
  File file;
  std::string name;
};

std::vector<Mapping> mappings_of(pid_t thread);

// Where the preloaded shim is in a process.
struct LoadedShim {
  uint64_t code_start = 0;
  uint64_t code_end = 0;
  uint64_t entry = 0;
};

std::optional<LoadedShim> find_shim(pid_t thread);

bool has_loader(pid_t thread);

// In the environment that the program started with.
std::string variable_of(pid_t thread, const std::string& name);

// With LD_AUDIT, the loader sets the thread pointer before it maps what is preloaded.
bool loads_shim_late(pid_t thread);

bool has_segment(pid_t thread, uint64_t start = 0, uint64_t length = UINT64_MAX);
bool has_tracer(pid_t thread);
bool has_asynchronous_handler(pid_t thread);

// In the kernel's form.
uint64_t handled_signals(pid_t thread);          // for any signal but those of faults, and libc's own
bool is_on_node_of(pid_t thread, pid_t target);  // which is as the thread gives it to kill
pid_t first_thread(pid_t thread);                // of its process; 0 if it is gone
pid_t parent_of(pid_t thread);

bool share_memory(pid_t one, pid_t other);
// Whether the file is a stat or status in /proc, or is mirrored: a part of a copy of another node's
// /proc/PID.
bool is_state_file(pid_t thread, int descriptor);
bool is_mirrored_file(pid_t thread, int descriptor);

// A pidfd names a process's first thread, which may have ended or have other files. Then this is empty.
os::Fd copy_descriptor(pid_t thread, int descriptor);

Mapping::File identity_of(pid_t thread, int descriptor);
bool is_pipe(pid_t thread, int descriptor);

// In a wait for POLLIN or POLLOUT that a signal can interrupt.
bool may_block(pid_t thread, int descriptor, short event);

// An executable mapping of a file.
struct Code {
  uint64_t start = 0;
  std::string bytes;
};

std::vector<Code> code_of(pid_t thread);

// Neither waits for a segment's page: they fail.
bool peek(pid_t thread, uint64_t address, void* to, size_t size);
bool poke(pid_t thread, uint64_t address, const void* from, size_t size);

// Call before a program is started, as shim::judge_standard_error is.
void judge_standard_error(pid_t thread);

// For a program that is starting. A file at descriptor 2 that nobody has judged comes from a file action of
// posix_spawn, so it is standard error, unless the parent has it too.
void note_standard_error(pid_t thread);

// Writes one line to the process's standard error, unless that is full.
void tell(pid_t thread, std::string_view text);

}  // namespace keyspan::tracer
