#include "cli/commands.h"
#include "cli/local_cluster.h"

namespace keyspan::cli {
namespace {

struct DownOptions {
  std::filesystem::path dir;
  bool keep_files = false;
};

void down(const DownOptions& options) {
  if (!LocalCluster::exists(options.dir)) {
    std::cerr << "keyspan: there is no cluster in " << options.dir << ", so there is nothing to stop\n";
    return;
  }
  const LocalCluster cluster = LocalCluster::open(options.dir);
  cluster.stop();
  if (!options.keep_files) cluster.remove_files();
}

}  // namespace

void add_down(CLI::App& keyspan) {
  auto options = std::make_shared<DownOptions>();
  CLI::App* command =
      keyspan.add_subcommand("down", "End a local cluster and its programs, and remove its files");
  command->add_option("--dir", options->dir, "The cluster's folder")->required();
  command->add_flag("--keep-files", options->keep_files, "Leave the logs and other files")
      ->envname("KEYSPAN_KEEP_DIR");
  command->callback([options] { down(*options); });
}

}  // namespace keyspan::cli
