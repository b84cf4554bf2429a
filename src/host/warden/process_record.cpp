#include "warden/process_record.h"

#include <fmt/format.h>

#include <fstream>
#include <sstream>

#include "os/pidfd.h"

namespace keyspan::warden {
namespace {

std::string first_line(const std::filesystem::path& file) {
  std::string line;
  std::getline(std::ifstream(file), line);
  return line;
}

// The pid, the process's start time, and the boot.
std::string identity(pid_t pid) {
  constexpr int kFieldsFromNameToStart = 20;
  const std::string stat = first_line(fmt::format("/proc/{}/stat", pid));
  std::istringstream fields(stat.substr(stat.rfind(')') + 1));
  std::string start;
  for (int i = 0; i < kFieldsFromNameToStart; ++i) fields >> start;
  return fmt::format("{} {} {}", pid, start, first_line("/proc/sys/kernel/random/boot_id"));
}

}  // namespace

void record_process(const std::filesystem::path& file, pid_t pid) {
  if (!(std::ofstream(file) << identity(pid) << '\n' << std::flush)) {
    throw std::system_error(errno, std::generic_category(), fmt::format("cannot write {:?}", file.string()));
  }
}

LiveProcess find_process(const std::filesystem::path& file) {
  const std::string recorded = first_line(file);
  pid_t pid = 0;
  std::istringstream(recorded) >> pid;
  os::Fd pidfd(os::open_pidfd(pid));
  if (!pidfd || identity(pid) != recorded || os::has_ended(pidfd.get())) return {};
  return {pid, std::move(pidfd)};
}

}  // namespace keyspan::warden
