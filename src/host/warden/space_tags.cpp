#include "warden/space_tags.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/stat.h>

#include <future>

#include "os/proc.h"
#include "os/start_thread.h"

namespace keyspan::warden {
namespace {

// In a thread of its own, so that the agent's children stay out of it.
os::Fd make_time_namespace() {
  constexpr char kFailure[] = "cannot make a time namespace, which a key space needs (CONFIG_TIME_NS)";
  const auto make = [&] {
    os::must(unshare(CLONE_NEWTIME), kFailure);
    return os::Fd(os::must(open("/proc/thread-self/ns/time_for_children", O_RDONLY | O_CLOEXEC), kFailure));
  };
  return os::start_thread([&] { return std::async(std::launch::async, make); }).get();
}

// 0 if the thread has ended.
ino_t inode_at(int folder, const std::string& path) {
  struct stat status{};
  return fstatat(folder, path.c_str(), &status, 0) == 0 ? status.st_ino : 0;
}

ino_t time_namespace_of(pid_t thread) { return inode_at(AT_FDCWD, fmt::format("/proc/{}/ns/time", thread)); }

}  // namespace

std::shared_ptr<const SpaceTags::Tag> SpaceTags::tag_for(const KeySpace& space) {
  if (space.id == sysv::kDefaultSpace) return nullptr;
  for (const auto& [inode, held] : tags_) {
    if (auto tag = held.lock(); tag && tag->space.id == space.id && !tag->has_other_clocks) return tag;
  }
  return add({space, make_time_namespace()});
}

std::shared_ptr<const SpaceTags::Tag> SpaceTags::tag_for_guest(const KeySpace& space, pid_t runner) {
  if (inode_at(AT_FDCWD, fmt::format("/proc/{}/ns/time_for_children", runner)) == time_namespace_of(runner))
    return tag_for(space);
  return add({space, os::open_proc(runner, "ns/time_for_children"), true});
}

std::shared_ptr<const SpaceTags::Tag> SpaceTags::add(Tag made) {
  auto tag = std::make_shared<const Tag>(std::move(made));
  struct stat status{};
  os::must(fstat(tag->time_namespace.get(), &status), "cannot identify a time namespace");
  std::erase_if(tags_, [](const auto& entry) { return entry.second.expired(); });
  tags_[status.st_ino] = tag;
  return tag;
}

absl::StatusOr<KeySpace> SpaceTags::space_of(pid_t thread) const {
  return tags_.empty() ? KeySpace() : space_with(time_namespace_of(thread));
}

absl::StatusOr<KeySpace> SpaceTags::space_of(int proc, pid_t process) const {
  if (tags_.empty()) return KeySpace();
  if (const ino_t inode = inode_at(proc, fmt::format("{}/ns/time", process))) return space_with(inode);
  // The first thread may have ended before the others.
  for (const pid_t thread : os::ids_in(proc, fmt::format("{}/task", process).c_str())) {
    if (const ino_t inode = inode_at(proc, fmt::format("{}/ns/time", thread))) return space_with(inode);
  }
  return space_with(0);
}

absl::StatusOr<KeySpace> SpaceTags::space_with(ino_t inode) const {
  static const ino_t machines = time_namespace_of(getpid());
  if (inode == 0) return absl::NotFoundError("the process has ended");
  if (inode == machines) return KeySpace();
  if (const auto found = tags_.find(inode); found != tags_.end()) {
    if (const auto tag = found->second.lock()) return tag->space;
  }
  return absl::FailedPreconditionError(
      "this process is in a time namespace that is no key space's, so its keys have no meaning; start it "
      "with "
      "`keyspan run`, and leave it in that time namespace and cgroup");
}

std::string SpaceTags::name_of(sysv::KeySpaceId space) const {
  if (space == sysv::kDefaultSpace) return std::string(sysv::kDefaultSpaceName);
  for (const auto& [inode, kept] : tags_) {
    if (const auto tag = kept.lock(); tag && tag->space.id == space) return tag->space.name;
  }
  return {};
}

}  // namespace keyspan::warden
