// keyspan space restore: reads a snapshot to an agent, which judges each record.

#include "cli/commands.h"
#include "cli/progress.h"
#include "cli/setting_options.h"
#include "cli/snapshot.h"
#include "cli/snapshot_folder.h"

namespace keyspan::cli {
namespace {

struct RestoreOptions {
  std::filesystem::path folder;
  std::optional<std::string> only;
  std::optional<std::string> as;
  SettingOptions settings;
  bool renumber = false;
  bool trust = false;
  uint32_t patience_s = SnapshotLink::kUsualPatience;
};

struct Contents {
  std::vector<std::string> names;  // of the spaces to restore
  std::vector<uint64_t> parts;     // theirs
};

// Calls `take` with the chosen spaces' records, and the cluster's that follow the first of them.
Contents read_main_file(const RestoreOptions& options,
                        const std::function<void(const snapshot::Record&)>& take) {
  Contents contents;
  bool is_chosen = true;
  read_snapshot_file(options.folder, kMainFile, options.trust, [&](snapshot::Record record) {
    if (auto* space = std::get_if<snapshot::Space>(&record)) {
      is_chosen = options.only.value_or(space->name) == space->name;
      space->name = options.as.value_or(space->name);
      space->settings = sysv::changed(space->settings, options.settings.parse());
      if (is_chosen) contents.names.push_back(space->name);
    }
    if (std::holds_alternative<snapshot::Policy>(record)) {
      if (geteuid() == 0 && !options.only) take(record);
    } else if (std::holds_alternative<snapshot::File>(record) ||
               std::holds_alternative<snapshot::Device>(record)) {
      if (geteuid() == 0 && !contents.names.empty()) take(record);
    } else if (!is_chosen) {
      return;
    } else if (const auto* part = std::get_if<snapshot::Part>(&record)) {
      contents.parts.push_back(part->number);
    } else {
      take(record);
    }
  });
  return contents;
}

void restore(const std::filesystem::path& run_dir, const RestoreOptions& options) {
  std::vector<snapshot::Record> spaces;
  read_main_file(options, [&](const snapshot::Record& record) {
    if (std::holds_alternative<snapshot::Space>(record)) spaces.push_back(record);
  });
  if (spaces.empty()) throw std::runtime_error("the snapshot has no such space");
  if (options.as && spaces.size() > 1)
    throw std::runtime_error("the snapshot has several spaces; choose one with --only");

  const bool has_new_quota = options.settings.parse().contains(sysv::kMemory);
  SnapshotLink link(run_dir, options.patience_s);
  // Every quota is granted first, since it needs room on all nodes, and a long queue can fill a few.
  for (const snapshot::Record& space : spaces)
    link.ask(admin::Restore{space, options.renumber, has_new_quota});
  const Contents contents = read_main_file(options, [&](const snapshot::Record& record) {
    const admin::Restore request{record, options.renumber, has_new_quota};
    std::holds_alternative<snapshot::Space>(record) ? static_cast<void>(link.ask(request))
                                                    : link.send(request);
  });
  link.finish();
  uint64_t bytes = 0;
  for (Progress progress; const uint64_t part : contents.parts) {
    read_snapshot_file(options.folder, part, options.trust, [&](const snapshot::Record& record) {
      const auto* pages = std::get_if<snapshot::Pages>(&record);
      if (pages == nullptr)
        throw std::runtime_error("the snapshot is not genuine: it has a record out of place");
      link.send(admin::Restore{record});
      bytes += pages->bytes.size();
      if (progress.is_due()) progress.show(fmt::format("{} MB read", bytes >> 20));
    });
  }
  const uint64_t renumbered = link.ask(admin::Commit()).renumbered;
  fmt::print("restored {}, with {:.1f} MB of pages\n", fmt::join(contents.names, ", "),
             static_cast<double>(bytes) / (1 << 20));
  if (renumbered != 0) fmt::print("objects with new ids: {}\n", renumbered);
}

}  // namespace

void add_restore(CLI::App& space, const std::shared_ptr<const Target>& target) {
  const auto options = std::make_shared<RestoreOptions>();
  CLI::App* command =
      space.add_subcommand("restore", "Bring back the spaces of a snapshot, all or none")->fallthrough();
  command->add_option("folder", options->folder, "The snapshot")->required();
  command->add_option("--only", options->only, "Just this space")->check(space_name());
  command->add_option("--as", options->as, "Under this name")->check(space_name());
  options->settings.add_to(*command, "A quota in place of each saved one; or none");
  command->add_flag("--renumber", options->renumber, "Give an object a new id if another has its old one");
  command->add_flag("--trust", options->trust, "For root: accept files that another user could have written");
  command->add_option("--wait", options->patience_s, "Seconds to wait if this node is cut off (default: 120)")
      ->check(CLI::Range(1, 86'400));
  command->callback([target, options] { restore(target->run_dir(), *options); });
}

}  // namespace keyspan::cli
