// keyspan space snapshot: has the cluster copy a key space, and writes the copy to a folder.

#include "cli/snapshot.h"

#include <grp.h>

#include <iostream>

#include "admin/part_order.h"
#include "cli/commands.h"
#include "cli/progress.h"
#include "cli/snapshot_folder.h"

namespace keyspan::cli {
namespace {

namespace fs = std::filesystem;
using Scope = sysv::Copy::Scope;

constexpr uint32_t kUsualPatience = SnapshotLink::kUsualPatience;

// A node with less than this is not worth a process and a file.
constexpr uint64_t kLeastToDelegate = 4 << 20;

// When no part has grown for so long, the command fetches the unfinished ones itself.
constexpr std::chrono::seconds kWritersPatience(15);

// What is to go into one file.
struct Job {
  SnapshotId id = 0;
  admin::Pieces pieces;
  uint64_t page_bytes = 0;

  void add(const Job& other) {
    pieces.insert(pieces.end(), other.pieces.begin(), other.pieces.end());
    page_bytes += other.page_bytes;
  }
};

void copy_pieces(SnapshotLink& link, const Job& job, SnapshotFile& file,
                 const std::function<void()>& meanwhile) {
  for (const auto& [shard, count] : job.pieces) {
    for (uint64_t piece = 0; piece < count; ++piece) {
      link.send(admin::ReadPiece{job.id, shard, piece}, [&](const admin::SnapshotReply& reply) {
        for (const snapshot::Record& record : reply.records) file.write(record);
        meanwhile();
      });
    }
  }
  link.finish(meanwhile);
}

// Each node writes the pages that it holds. What it cannot, because the folder is not shared or the node
// fails, comes through this one.
void write_pages(SnapshotLink& link, NewSnapshot& saved, const admin::SnapshotReply& copied,
                 std::map<NodeId, Job> jobs, const std::function<void()>& meanwhile) {
  admin::Delegate delegate{saved.folder(), saved.ownership().owner, saved.ownership().mode};
  for (const auto& [node, job] : jobs) {
    if (job.page_bytes < kLeastToDelegate) continue;
    saved.add_part(admin::part_of(node, copied.part_seed));
    delegate.jobs[node] = job.pieces;
  }
  link.send(delegate, [&](const admin::SnapshotReply& reply) {
    for (const NodeId node : reply.writers) {
      saved.main_file().write(snapshot::Part{admin::part_of(node, copied.part_seed)});
      jobs.erase(node);
    }
  });
  uint64_t written = 0;
  auto grew_at = std::chrono::steady_clock::now();
  bool has_recalled = false;
  link.finish([&] {
    const auto now = std::chrono::steady_clock::now();
    if (const uint64_t bytes = saved.bytes_in_parts(); std::exchange(written, bytes) != bytes) grew_at = now;
    if (now > grew_at + kWritersPatience && !std::exchange(has_recalled, true)) link.send(admin::Recall());
    meanwhile();
  });
  if (jobs.empty()) return;

  Job rest{copied.id};
  for (const auto& [node, job] : jobs) {
    if (delegate.jobs.contains(node)) saved.remove_part(admin::part_of(node, copied.part_seed));
    rest.add(job);
  }
  const uint64_t part = admin::part_of(kNoNode, copied.part_seed);
  SnapshotFile file(saved.add_part(part), saved.folder(), part);
  copy_pieces(link, rest, file, meanwhile);
  file.finish();
  saved.main_file().write(snapshot::Part{part});
}

struct SavedSpace {
  SnapshotId copy = 0;
  std::string report;  // a line
};

SavedSpace save_space(SnapshotLink& link, NewSnapshot& saved, const admin::CopySpace& request) {
  const admin::SnapshotReply copied = link.ask(request);
  Job objects{copied.id};
  std::map<NodeId, Job> pages;
  uint64_t bytes = 0;
  for (const admin::SnapshotReply::Share& share : copied.shares) {
    (share.page_bytes == 0 ? objects : pages[share.tail])
        .add({0, {{share.shard, share.pieces}}, share.page_bytes});
    bytes += share.page_bytes;
  }
  Progress progress;
  const auto show = [&, before = saved.bytes_in_parts()] {
    if (progress.is_due())
      progress.show(fmt::format("{}: {} of {} MB written", request.name,
                                (saved.bytes_in_parts() - before) >> 20, bytes >> 20));
  };
  if (request.scope != Scope::Cluster) {
    for (const snapshot::Record& record : copied.records) saved.main_file().write(record);
  }
  copy_pieces(link, objects, saved.main_file(), show);
  write_pages(link, saved, copied, std::move(pages), show);
  return {copied.id,
          fmt::format(
              "saved {}, with {:.1f} MB of pages{}\n", request.name, static_cast<double>(bytes) / (1 << 20),
              request.keeps_still ? "" : fmt::format("; it paused for at most {} ms", copied.pause_ms))};
}

// An agent starts it, as root.
void write_part(const fs::path& run_dir) {
  const nlohmann::json order = nlohmann::json::parse(std::cin);
  const std::vector<gid_t> groups = order.at("groups");
  os::must(setgroups(groups.size(), groups.data()), "cannot take the user's groups");
  os::must(setgid(order.at("group")), "cannot take the user's group");
  os::must(setuid(order.at("user")), "cannot become the user");
  const admin::PartOrder job = order.at("job");
  const fs::path folder = std::string(job.folder.begin(), job.folder.end());
  SnapshotFile file(open_part(folder, job.part, {job.owner, job.mode}), folder, job.part);
  SnapshotLink link(run_dir);
  copy_pieces(link, {job.id, job.pieces}, file, [] {});
  file.finish();
}

}  // namespace

SnapshotId save_cluster(SnapshotLink& link, const fs::path& run_dir, const fs::path& folder) {
  const auto ask = [&](const Json& request) {
    return ask_agent(run_dir, request, std::chrono::seconds(kUsualPatience), admin::kUsersSocket);
  };
  NewSnapshot saved(folder);
  link.ask(admin::FreezeSpaces());
  const Json policy = ask({{"command", "set-defaults"}, {"name", ""}});
  snapshot::Policy record;
  policy.at("defaults").get_to(record.defaults);
  policy.at("caps").get_to(record.caps);
  saved.main_file().write(record);
  std::string report;
  for (const Json listed = ask({{"command", "list-spaces"}}); const Json& space : listed.at("spaces"))
    report += save_space(link, saved, {space.at("name"), false, true, kUsualPatience, Scope::Space}).report;
  // Last, so that every key of the spaces has its record.
  const SavedSpace last = save_space(
      link, saved, {std::string(sysv::kDefaultSpaceName), false, true, kUsualPatience, Scope::Cluster});
  saved.commit();
  fmt::print("{}", report);
  return last.copy;
}

void add_snapshot(CLI::App& space, const std::shared_ptr<const Target>& target) {
  struct Options {
    admin::CopySpace request{.patience_s = kUsualPatience};
    fs::path folder;
  };
  const auto options = std::make_shared<Options>();
  CLI::App* command =
      space.add_subcommand("snapshot", "Save a space as it is at one instant, while its job goes on")
          ->fallthrough();
  command->add_option("name", options->request.name, "The space")->required()->check(space_name());
  command->add_option("folder", options->folder, "Where to; a snapshot that is there is replaced")
      ->required();
  command->add_flag("--unlocked", options->request.unlocked,
                    "Wait for an instant when no SEM_UNDO lock is held");
  command->add_option("--wait", options->request.patience_s, "Seconds to wait for the instant (default: 120)")
      ->check(CLI::Range(1, 86'400));
  command->callback([target, options] {
    SnapshotLink link(target->run_dir(), options->request.patience_s);
    NewSnapshot saved(options->folder);
    const std::string report = save_space(link, saved, options->request).report;
    saved.commit();
    fmt::print("{}", report);
  });
  space.add_subcommand(admin::kWritePartCommand)->group("")->fallthrough()->callback([target] {
    write_part(target->run_dir());
  });
}

}  // namespace keyspan::cli
