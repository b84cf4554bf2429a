#include "shim/proc/states.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <cstring>
#include <utility>

#include "abi/spread_marks.h"
#include "abi/state_file.h"
#include "shim/ipc/exchange.h"
#include "shim/loader/loaded_object.h"
#include "shim/process/process.h"
#include "shim/runtime/bad_pointers.h"
#include "shim/runtime/numbered_path.h"

namespace keyspan::shim {
namespace {

using programs::ShownAsleep;

constinit std::optional<LoadedObject> executable;

__attribute__((constructor)) void find_executable() { executable = LoadedObject::executable(); }

bool is_in_proc(int descriptor) {
  struct stat file{};
  struct stat proc{};
  return marked(SYS_fstat, descriptor, &file) == 0 && S_ISREG(file.st_mode) && file.st_size == 0 &&
         marked(SYS_stat, "/proc", &proc) == 0 && file.st_dev == proc.st_dev;
}

// An agent that cannot be reached leaves the kernel's word standing.
bool is_running(int32_t tid) { return tell_agent({.op = programs::Op::Asleep, .id = tid}) == -EAGAIN; }

// A shell's `read` takes one byte at a time. If the state has changed since, the thread has run.
[[gnu::noinline]] void review_letter(int descriptor, char& letter) {
  if (!is_in_proc(descriptor)) return;
  const long place = raw(SYS_lseek, descriptor, 0, SEEK_CUR) - 1;
  char head[programs::kStateFileHead];
  const long size = raw(SYS_pread64, descriptor, head, sizeof(head), 0);
  if (place < 0 || place >= size) return;
  const bool changed = std::exchange(head[place], 'S') != 'S';
  const auto shown = ShownAsleep::find(std::span(head, size));
  if (shown && std::cmp_equal(shown->place, place) && (changed || is_running(shown->tid))) letter = 'R';
}

// The last text that was given as longer than the kernel's.
struct alignas(8) Growth {
  int32_t descriptor = -1;
  uint16_t size = 0;  // the kernel's
  uint8_t place = 0;
  uint8_t more = 0;
};
constinit std::atomic<Growth> last_growth{};

// A spread worker's kernel shows 0 as its parent. `status` keeps its length, at the cost of some padding,
// since a shell seeks back from its end. `stat` is one line, and grows. Returns the new count.
[[gnu::noinline]] long show_parent(int descriptor, std::span<char> buffer, long count) {
  const std::string_view text(buffer.data(), count);
  const auto after = [&](std::string_view label) {
    return std::ranges::search(text, label).end() - text.begin();
  };
  const bool is_status = text.starts_with("Name:");
  const long zero = is_status ? after("\nPPid:\t") : static_cast<long>(text.rfind(')') + sizeof(") S"));
  if (zero >= count || text[zero] != '0' || may_have_own_filter()) return count;
  const char* id = text.begin() + (is_status ? after("\nTgid:\t") : 0);
  const pid_t pid = pid_named({id, std::find(id, text.end(), is_status ? '\n' : ' ')});
  struct stat mark{};
  if (marked(SYS_stat, NumberedPath(spread::kGuestMarksPath, pid).text, &mark) != 0 || mark.st_mtime <= 0 ||
      mark.st_mtime >= kFirstOutsideParent || !is_in_proc(descriptor))
    return count;
  const NumberedPath parent("", mark.st_mtime);
  const long more = static_cast<long>(strlen(parent.text)) - 1;
  const long end = is_status ? after("\nVmLck:\t      ") : count + more;
  if (is_status ? end == count : !text.ends_with('\n') || end > std::ssize(buffer)) return count;
  memmove(&buffer[zero + more], &buffer[zero], end - more - zero);
  memcpy(&buffer[zero], parent.text, more + 1);
  if (!is_status)
    last_growth = {descriptor, static_cast<uint16_t>(count), static_cast<uint8_t>(zero),
                   static_cast<uint8_t>(more)};
  return std::max(count, end);
}

int descriptor_of(void* cookie) { return static_cast<int>(reinterpret_cast<intptr_t>(cookie)); }

constexpr cookie_io_functions_t kStateStream{
    .read = [](void* cookie, char* text, size_t size) { return read(descriptor_of(cookie), text, size); },
    .seek =
        [](void* cookie, off64_t* offset, int whence) {
          *offset = lseek(descriptor_of(cookie), *offset, whence);
          return *offset < 0 ? -1 : 0;
        },
    .close = [](void* cookie) { return close(descriptor_of(cookie)); }};

}  // namespace

void review_state(int descriptor, std::span<char> text) {
  if (text.size() == 1 && text[0] == 'S') return review_letter(descriptor, text[0]);
  const auto shown = ShownAsleep::find(text);
  if (shown && is_in_proc(descriptor) && is_running(shown->tid)) shown->show_running(text);
}

long review_read(int descriptor, std::span<char> buffer, long count, Reading reading) {
  if (count > (reading == Reading::AtStart ? 1 : 0)) review_state(descriptor, buffer.first(count));
  const bool may_name_parent =
      count > 0 && programs::begins_like_state_file({buffer.data(), static_cast<size_t>(count)});
  return may_name_parent ? show_parent(descriptor, buffer, count) : count;
}

long step_back_in_state(int descriptor, long step) {
  const Growth last = last_growth;
  const bool crosses = last.descriptor == descriptor && step <= last.place - last.size - last.more &&
                       raw(SYS_lseek, descriptor, 0, SEEK_CUR) == last.size && is_in_proc(descriptor);
  return crosses ? step + last.more : step;
}

bool suits_state_stream(const char* mode, const void* caller) {
  constexpr const char* kWideReaders[] = {"fwide",
                                          "fgetwc",
                                          "fgetwc_unlocked",
                                          "getwc",
                                          "getwc_unlocked",
                                          "fgetws",
                                          "fgetws_unlocked",
                                          "__fgetws_chk",
                                          "__fgetws_unlocked_chk",
                                          "fwscanf",
                                          "__isoc99_fwscanf",
                                          "__isoc23_fwscanf",
                                          "vfwscanf",
                                          "__isoc99_vfwscanf",
                                          "__isoc23_vfwscanf"};
  // Finding the caller takes a lock, which another thread may have held at a fork.
  return mode[0] == 'r' && strpbrk(mode, "+,") == nullptr &&
         !(may_have_threads() && executable ? *executable : LoadedObject::around(caller))
              .imports_any(kWideReaders);
}

FILE* open_state_file(const char* path, const char* mode) {
  const long descriptor = to_libc(marked(SYS_open, path, strchr(mode, 'e') != nullptr ? O_CLOEXEC : 0));
  if (descriptor < 0) return nullptr;
  FILE* file = fopencookie(reinterpret_cast<void*>(descriptor), "r", kStateStream);
  if (file == nullptr) {
    raw(SYS_close, descriptor);
    return nullptr;
  }
  // So that fileno and freopen work, as they do on any other file.
  file->_fileno = static_cast<int>(descriptor);
  file->_wide_data = nullptr;
  return file;
}

}  // namespace keyspan::shim
