#pragma once

#include "cli/snapshot_link.h"
#include "cli/target.h"

namespace keyspan::cli {

// Subcommands of `keyspan space`.
void add_snapshot(CLI::App& space, const std::shared_ptr<const Target>& target);
void add_restore(CLI::App& space, const std::shared_ptr<const Target>& target);

// Saves every space, and root's defaults and caps. The spaces stay as they were saved while the link is open.
// Gives the last copy's id.
SnapshotId save_cluster(SnapshotLink& link, const std::filesystem::path& run_dir,
                        const std::filesystem::path& folder);

}  // namespace keyspan::cli
