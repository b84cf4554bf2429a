#include "agent/proc_mirror.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <climits>
#include <memory>

#include "abi/entry_protocol.h"
#include "abi/spread_marks.h"
#include "os/proc_stat.h"

namespace keyspan::agent {
namespace {

namespace fs = std::filesystem;
using warden::kMirroredFiles;
using warden::kMirroredLinks;

constexpr size_t kReaders = 4;
constexpr size_t kMaxUnfinished = 4096;
constexpr size_t kMaxFile = 32 << 10;
constexpr char kFailure[] = "cannot mirror a process";

constexpr size_t kFieldOfName = 2;
constexpr size_t kFieldOfBirth = 22;

// From the name's end on.
std::vector<std::string> fields_of(const std::string& stat) {
  return absl::StrSplit(stat.substr(stat.rfind(')')), absl::ByAnyChar(" \n"), absl::SkipEmpty());
}

std::string with_fields(const std::string& stat, const std::vector<std::string>& fields) {
  return stat.substr(0, stat.rfind(')')) + absl::StrJoin(fields, " ") + '\n';
}

// A pause between two readings could only make it later.
int64_t time_of_boot() {
  const auto read = [](clockid_t clock) {
    timespec now{};
    clock_gettime(clock, &now);
    return now.tv_sec * std::nano::den + now.tv_nsec;
  };
  const auto estimate = [&] {
    const int64_t uptime = read(CLOCK_BOOTTIME);
    return read(CLOCK_REALTIME) - uptime;
  };
  return std::min({estimate(), estimate(), estimate()});
}

// Readers count a birth from their own machine's boot. The field has no sign.
std::string with_own_birth(const std::string& stat, int64_t booted) {
  std::vector<std::string> fields = fields_of(stat);
  std::string& birth = fields.at(kFieldOfBirth - kFieldOfName);
  const int64_t tick = std::nano::den / sysconf(_SC_CLK_TCK);
  const int64_t since_boot = std::stoll(birth) * tick + booted - time_of_boot();
  birth = std::to_string(std::max<int64_t>(since_boot + tick / 2, 0) / tick);
  return with_fields(stat, fields);
}

// Linux shows these fields of `stat` only to those who may trace the process.
std::string without_addresses(const std::string& stat) {
  std::vector<std::string> fields = fields_of(stat);
  for (const size_t field : {26, 27, 28, 29, 30, 45, 46, 47, 48, 49, 50, 51, 52}) {
    if (field - kFieldOfName < fields.size()) fields[field - kFieldOfName] = "0";
  }
  return with_fields(stat, fields);
}

ProcessSnapshot read_snapshot(int process) {
  struct stat folder{};
  struct stat link{};
  os::must(fstat(process, &folder), kFailure);
  os::must(fstatat(process, kMirroredLinks[0], &link, AT_SYMLINK_NOFOLLOW), kFailure);
  ProcessSnapshot snapshot{
      .uid = folder.st_uid, .gid = folder.st_gid, .links_uid = link.st_uid, .booted = time_of_boot()};
  for (const char* name : kMirroredLinks) {
    std::string& target = snapshot.links.emplace_back(PATH_MAX, '\0');
    target.resize(std::max<ssize_t>(readlinkat(process, name, target.data(), target.size()), 0));
  }
  for (const char* name : kMirroredFiles) {
    const os::Fd file(os::must(openat(process, name, O_RDONLY | O_CLOEXEC), kFailure));
    std::string& text = snapshot.files.emplace_back(kMaxFile, '\0');
    text.resize(os::must(read(file.get(), text.data(), text.size()), kFailure));
    if (name != std::string_view("stat")) continue;
    snapshot.birth = std::stoull(fields_of(text).at(kFieldOfBirth - kFieldOfName)) % INT32_MAX;
    text = without_addresses(text);
  }
  return snapshot;
}

std::vector<int32_t> find_children(int proc, int32_t parent) {
  std::vector<int32_t> children;
  for (const pid_t pid : os::ids_in(proc, ".")) {
    const os::Fd file(openat(proc, (std::to_string(pid) + "/stat").c_str(), O_RDONLY | O_CLOEXEC));
    if (!file && (errno == ENOENT || errno == ESRCH)) continue;
    char text[256] = {};
    if (read(os::must(file.get(), kFailure), text, sizeof text - 1) <= 0) continue;
    const os::ProcStat stat{std::string(text)};
    if (std::cmp_equal(stat.number(os::ProcStat::Parent), parent) && stat.name() != spread::kWitnessName)
      children.push_back(pid);
  }
  return children;
}

os::Fd write_draft(const fs::path& draft, std::string_view text) {
  fs::remove(draft);
  os::Fd file(os::must(open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0), kFailure));
  if (os::must(write(file.get(), text.data(), text.size()), kFailure) != std::ssize(text))
    throw std::system_error(ENOSPC, std::generic_category());
  os::must(fchmod(file.get(), 0444), kFailure);
  return file;
}

// Calls `done` on the loop, with 0 or the errno that `work` has thrown.
void attempt(os::Workers& workers, std::function<void()> work, std::function<void(int)> done) {
  if (workers.unfinished() >= kMaxUnfinished) return done(EAGAIN);
  const auto error = std::make_shared<int>(0);
  workers.run(
      [error, work = std::move(work)] {
        try {
          work();
        } catch (const std::system_error& failure) {
          *error = failure.code().value();
        }
      },
      [error, done = std::move(done)] { done(*error); });
}

}  // namespace

ProcMirror::ProcMirror(os::EventLoop& loop, const fs::path& run_dir)
    : folder_(run_dir / warden::kMirrorSource), readers_(loop, kReaders), writer_(loop, 1) {
  fs::remove_all(folder_);
}

void ProcMirror::take(int node_proc, int32_t pid, std::function<void(int, ProcessSnapshot)> done) {
  const auto snapshot = std::make_shared<ProcessSnapshot>();
  const auto finish = [snapshot, done = std::move(done)](int error) {
    done(error == ENOENT ? ESRCH : error, error == 0 ? std::move(*snapshot) : ProcessSnapshot{});
  };
  os::Fd process(openat(node_proc, std::to_string(pid).c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!process) return finish(errno);
  attempt(
      readers_,
      [snapshot, folder = std::make_shared<os::Fd>(std::move(process))] {
        *snapshot = read_snapshot(folder->get());
      },
      finish);
}

void ProcMirror::show(int32_t pid, ProcessSnapshot snapshot, const std::function<void(int)>& done) {
  if (snapshot.files.size() != std::size(kMirroredFiles) ||
      snapshot.links.size() != std::size(kMirroredLinks))
    return done(EIO);
  static_assert(kMirroredFiles[0] == std::string_view("stat"));
  snapshot.files[0] = with_own_birth(snapshot.files[0], snapshot.booted);
  snapshots_[pid] = std::move(snapshot);
  std::erase(shown_, pid);
  for (shown_.push_back(pid); shown_.size() > kMaxShown; shown_.pop_front()) snapshots_.erase(shown_.front());
  done(0);
}

const ProcessSnapshot* ProcMirror::find(int32_t pid) const {
  const auto found = snapshots_.find(pid);
  return found != snapshots_.end() ? &found->second : nullptr;
}

void ProcMirror::take_children(int node_proc, int32_t pid,
                               std::function<void(int, std::vector<int32_t>)> done) {
  const auto children = std::make_shared<std::vector<int32_t>>();
  const auto proc = std::make_shared<os::Fd>(fcntl(node_proc, F_DUPFD_CLOEXEC, 0));
  if (!*proc) return done(EAGAIN, {});
  attempt(
      readers_, [=] { *children = find_children(proc->get(), pid); },
      [children, done = std::move(done)](int error) { done(error, std::move(*children)); });
}

void ProcMirror::show_pids(int32_t pid, const char* ending, std::vector<int32_t> pids,
                           std::function<void(int)> done) {
  auto work = [this, pid, ending, pids = std::move(pids)] {
    make_room_for(pid);
    const fs::path draft = folder_.parent_path() / "draft";
    write_draft(draft, {reinterpret_cast<const char*>(pids.data()), pids.size() * sizeof(int32_t)});
    fs::rename(draft, folder_ / (std::to_string(pid) + ending));
  };
  attempt(writer_, std::move(work), std::move(done));
}

void ProcMirror::make_room_for(int32_t pid) {
  std::erase(parents_, pid);
  for (parents_.push_back(pid); parents_.size() > kMaxShown; parents_.pop_front()) {
    for (const char* ending : {warden::kChildrenEnding, warden::kKeySpaceEnding})
      fs::remove(folder_ / (std::to_string(parents_.front()) + ending));
  }
}

}  // namespace keyspan::agent
