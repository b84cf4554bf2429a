#include "warden/cgroups.h"

#include <fmt/format.h>
#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>

#include "warden/lines.h"

namespace keyspan::warden {
namespace {

namespace fs = std::filesystem;

constexpr char kRecords[] = "cgroups";

fs::path cgroup_of(pid_t pid) {
  std::string path;
  for_each_line(AT_FDCWD, fmt::format("/proc/{}/cgroup", pid).c_str(), [&](std::string_view line) {
    if (line.starts_with("0::")) path = line.substr(3);
  });
  if (!path.starts_with('/') || path.starts_with("/..")) {
    throw std::runtime_error(
        "the agent cannot see the caller's cgroup; start keyspand outside any container");
  }
  return path.substr(1);
}

bool remove_cgroup(const fs::path& path) { return rmdir(path.c_str()) == 0 || errno == ENOENT; }

}  // namespace

fs::path cgroup_root() {
  for (const char* path : {"/sys/fs/cgroup", "/sys/fs/cgroup/unified"}) {
    struct statfs system{};
    if (statfs(path, &system) == 0 && system.f_type == CGROUP2_SUPER_MAGIC) return path;
  }
  throw std::runtime_error(
      "cgroup v2 is not mounted, so programs cannot be frozen; boot with systemd.unified_cgroup_hierarchy=1");
}

bool remove_old_groups(const fs::path& run_dir) {
  std::map<fs::path, fs::path, std::greater<>> children_first;
  std::error_code none_made;
  for (const auto& record : fs::directory_iterator(run_dir / kRecords, none_made)) {
    children_first[fs::read_symlink(record)] = record;
  }
  bool all = true;
  for (const auto& [cgroup, record] : children_first) all &= remove_cgroup(cgroup) && fs::remove(record);
  return all;
}

Cgroups::Cgroups(os::EventLoop& loop, Control& control, const fs::path& run_dir)
    : loop_(loop), control_(control), root_(cgroup_root()), records_(run_dir / kRecords) {
  killer_watch_ = loop_.watch(killer_.timer(), EPOLLIN, [this](uint32_t) { killer_.repeat(); });
  remove_old_groups(run_dir);
  fs::create_directory(records_);
}

Cgroups::~Cgroups() {
  try {
    remove_old_groups(records_.parent_path());
  } catch (const std::system_error& error) {
    spdlog::warn("old cgroups are left for the next warden: {}", error.what());
  }
}

Cgroups::Hold Cgroups::hold_for(pid_t runner, bool runs_guest, std::shared_ptr<const SpaceTags::Tag> tag) {
  fs::path path = root_ / cgroup_of(runner) / control_.group_name.data();
  if (tag) path += fmt::format("-{}", tag->space.id);
  // Each guest must be able to end by itself.
  if (runs_guest) path += fmt::format("-guest{}", runner);
  auto found = groups_.find(path);
  if (found == groups_.end()) found = groups_.emplace(path, make(path)).first;
  Group& group = *found->second;
  killer_.end(group.directory);
  ++group.holders;
  group.tag = std::move(tag);
  return {new int(group.directory.get()), [this, &group, path](const int* directory) {
            delete directory;
            --group.holders;
            remove_if_unused(path);
          }};
}

os::Fd Cgroups::make_lifeline(const Hold& hold) {
  const auto is_held = [&](const auto& entry) { return entry.second->directory.get() == *hold; };
  Group& group = *std::ranges::find_if(groups_, is_held)->second;
  std::array<int, 2> ends{};
  os::must(pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK), "cannot make a pipe");
  os::Fd theirs(ends[1]);
  Lifeline lifeline{.pipe = os::Fd(ends[0])};
  lifeline.watch =
      loop_.watch(ends[0], EPOLLHUP, [this, &group, pipe = ends[0]](uint32_t) { end_lifeline(group, pipe); });
  group.lifelines.emplace(ends[0], std::move(lifeline));
  return theirs;
}

void Cgroups::end_lifeline(Group& group, int pipe) {
  std::array<char, 2> greeting_and_farewell;  // neither, if the run ended before it had a tracer
  group.lost_tracer |= read(pipe, greeting_and_farewell.data(), greeting_and_farewell.size()) == 1;
  group.lifelines.erase(pipe);
  if (!group.lifelines.empty() || !std::exchange(group.lost_tracer, false)) return;
  if (!killer_.begin(group.directory))
    spdlog::error("cannot kill an ended job's programs: {}", strerror(errno));
}

bool Cgroups::kill_all() const {
  return std::ranges::all_of(groups_, [](const auto& entry) {
    return kill_members(entry.second->directory) || errno == ENOENT /* it was removed */;
  });
}

bool Cgroups::any_populated() const {
  return std::ranges::any_of(groups_, [](const auto& entry) { return has_members(entry.second->directory); });
}

std::unique_ptr<Cgroups::Group> Cgroups::make(const fs::path& path) {
  auto* slot =
      std::ranges::find_if(control_.groups, [](const GroupSlot& slot) { return slot.freeze_file < 0; });
  if (slot == control_.groups.end()) {
    throw std::runtime_error(
        fmt::format("the node already runs programs in {} cgroups; wait for a job to end", kMaxGroups));
  }
  auto group = std::make_unique<Group>();
  group->slot = slot - control_.groups.begin();
  fs::remove(record(*group));
  fs::create_symlink(path, record(*group));

  const std::string failure = fmt::format("cannot make the cgroup {:?}", path.string());
  os::must(mkdir(path.c_str(), 0755), failure);
  try {
    const auto open_file = [&](const char* name, int flags) {
      return os::Fd(os::must(open((path / name).c_str(), flags | O_CLOEXEC), failure));
    };
    group->directory = open_file(".", O_RDONLY | O_DIRECTORY);
    group->freeze_file = open_file("cgroup.freeze", O_WRONLY);
    group->events_file = open_file("cgroup.events", O_RDONLY);
  } catch (const std::system_error&) {
    remove_cgroup(path);
    throw;
  }
  group->watch =
      loop_.watch(group->events_file.get(), EPOLLPRI, [this, path](uint32_t) { remove_if_unused(path); });
  slot->directory = group->directory.get();
  slot->freeze_file = group->freeze_file.get();
  return group;
}

// Goes on to the parent, which is one of these too if `keyspan run` was called from inside the node.
void Cgroups::remove_if_unused(fs::path path) {
  for (auto found = groups_.find(path); found != groups_.end();
       found = groups_.find(path = path.parent_path())) {
    Group& group = *found->second;
    if (is_populated(group.events_file) || group.holders > 0 || !remove_cgroup(path)) break;
    unlink(record(group).c_str());
    control_.groups[group.slot].freeze_file = -1;
    group.watch = {};
    group.lifelines.clear();
    retired_.push_back(std::move(found->second));
    groups_.erase(found);
  }
  close_retired();
}

fs::path Cgroups::record(const Group& group) const {
  return records_ / fmt::format("{}.{}", control_.group_name.data(), group.slot);
}

}  // namespace keyspan::warden
