// keyspan dump, and keyspan recover clear-pages. Each starts itself again as a program on a node and attaches
// the segment, so it may do just what the caller's own programs may.

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/shm.h>

#include <span>

#include "abi/pager_protocol.h"
#include "cli/commands.h"
#include "cli/files.h"
#include "cli/target.h"
#include "os/fd.h"

namespace keyspan::cli {
namespace {

constexpr size_t kPageBytes = 4096;

struct Options {
  int shmid = 0;
  std::string file;
  bool on_node = false;

  void add_to(CLI::App& command) {
    command.add_option("shmid", shmid, "The segment's id, as ipcs shows it")
        ->required()
        ->check(CLI::Range(0, INT_MAX));
    add_space_option(command);
    command.add_flag("--on-node", on_node)->group("");
  }
};

void restart_on_node(const Target& target, std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), sibling_program("keyspan"));
  run_on_node(target, std::move(arguments));
}

std::span<char> attach(int shmid, int flags) {
  shmid_ds status{};
  void* start = shmctl(shmid, IPC_STAT, &status) == 0 ? shmat(shmid, nullptr, flags) : MAP_FAILED;
  if (start == MAP_FAILED && (errno == EINVAL || errno == EIDRM))
    throw std::runtime_error(fmt::format("no segment has the id {}: see `ipcs -m`", shmid));
  if (start == MAP_FAILED)
    throw std::system_error(errno, std::generic_category(), fmt::format("cannot attach segment {}", shmid));
  return {static_cast<char*>(start), status.shm_segsz};
}

// Returns the number of lost pages, which become zeros.
uint64_t write_segment(std::span<const char> segment, int file) {
  static constexpr std::array<char, kPageBytes> kZeros{};
  uint64_t lost = 0;
  for (size_t done = 0; done < segment.size();) {
    const size_t left = segment.size() - done;
    ssize_t written = write(file, &segment[done], left);
    if (written < 0 && errno == EFAULT) {
      // A long write may fail for a later page than its first.
      const size_t in_page = std::min(left, kPageBytes - done % kPageBytes);
      written = write(file, &segment[done], in_page);
      if (written < 0 && errno == EFAULT) {
        ++lost;
        written = write(file, kZeros.data(), in_page);
      }
    }
    done += os::must(written, "cannot write the dump");
  }
  return lost;
}

void dump(const Options& options) {
  const std::span<char> segment = attach(options.shmid, SHM_RDONLY);
  const std::string failure = "cannot create " + options.file;
  os::Fd file(os::must(options.file == "-" ? dup(STDOUT_FILENO)
                                           : open(options.file.c_str(), O_WRONLY | O_CREAT | O_EXCL, 0600),
                       failure));
  const uint64_t lost = write_segment(segment, file.get());
  // A network file system reports a full disk only now. A pipe or a terminal has nothing to sync.
  if (fsync(file.get()) != 0 && errno != EINVAL) os::must(-1, "cannot write the dump");
  os::must(close(file.release()), "cannot write the dump");
  if (lost != 0)
    throw std::runtime_error(
        fmt::format("the dump is whole but for {} lost pages, which are zeros in it", lost));
}

void clear_pages(int shmid) {
  if (madvise(attach(shmid, 0).data(), kPageBytes, pager::kAdviceClearLost) != 0) {
    if (errno != EIO) throw std::system_error(errno, std::generic_category(), "cannot clear the lost pages");
    throw std::runtime_error(
        "some pages are at a lost shard: root must run `keyspan recover accept-loss` first");
  }
  fmt::print("Segment {} has no lost pages now. Any that it had read as zeros.\n", shmid);
}

}  // namespace

void add_dump(CLI::App& keyspan) {
  auto options = std::make_shared<Options>();
  auto target = std::make_shared<Target>();
  CLI::App* command = keyspan.add_subcommand("dump", "Write a shared memory segment to a file");
  target->add_options(*command);
  options->add_to(*command);
  command->add_option("file", options->file, "A new file, or - for standard output")->required();
  command->callback([options, target] {
    if (options->on_node) return dump(*options);
    restart_on_node(*target, {"dump", "--on-node", "--", std::to_string(options->shmid), options->file});
  });
}

void add_clear_pages(CLI::App& recover, const Target& target) {
  auto options = std::make_shared<Options>();
  CLI::App* command =
      recover
          .add_subcommand(
              "clear-pages",
              "Turn a segment's lost pages into zeros, for good. Needs only the right to write it")
          ->fallthrough();
  options->add_to(*command);
  command->callback([options, &target] {
    if (options->on_node) return clear_pages(options->shmid);
    restart_on_node(target, {"recover", "clear-pages", "--on-node", std::to_string(options->shmid)});
  });
}

}  // namespace keyspan::cli
