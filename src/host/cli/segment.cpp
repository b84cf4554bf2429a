// keyspan dump, and keyspan recover clear-pages and restore-pages. Each starts itself again as a program on a
// node and attaches the segment, so it may do just what the caller's own programs may.

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/shm.h>

#include <span>

#include "abi/pager_protocol.h"
#include "cli/commands.h"
#include "cli/files.h"
#include "cli/lost_pages.h"
#include "cli/target.h"
#include "os/fd.h"

namespace keyspan::cli {
namespace {

using pages::kPageSize;

struct SegmentOptions {
  int shmid = 0;
  std::string file;
  bool saved = false;
  bool inexact = false;
  bool on_node = false;

  void add_to(CLI::App& command) {
    command.add_option("shmid", shmid, "The segment's id, as ipcs shows it")
        ->required()
        ->check(CLI::Range(0, INT_MAX));
    add_space_option(command);
    command.add_flag("--on-node", on_node)->group("");
  }
};

void restart_on_node(Target target, std::vector<std::string> arguments) {
  target = {.own_run_dir = target.run_dir()};  // any node of a local cluster will do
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

// The lost pages of a dump.
struct Gaps {
  PageList saved;
  PageList zeros;
};

// What stands in a dump for the lost page at `offset`, and perhaps for more after it.
std::string fill_gap(std::span<char> segment, size_t offset, bool wants_saved, Gaps& gaps) {
  std::string bytes;
  if (wants_saved) bytes = std::string(ask_pager(&segment[offset], pager::kAdviceReadSaved).saved_copy);
  PageList& list = bytes.empty() ? gaps.zeros : gaps.saved;
  if (bytes.empty()) bytes.resize(kPageSize);
  list.add({offset / kPageSize, bytes.size() / kPageSize});
  return bytes.substr(0, segment.size() - offset);
}

// Only the kernel's EFAULT shows a lost page, and a file such as /dev/null reads nothing. So the pages pass
// through a pipe of our own, which also keeps a stalled file from holding any.
Gaps write_segment(std::span<char> segment, int file, bool wants_saved) {
  Gaps gaps;
  std::string bytes;
  for (size_t done = 0; done < segment.size(); done += bytes.size()) {
    // A new one each time: on Linux 6.12 each write that fails uses up one of its 16 buffers.
    std::array<int, 2> ends{};
    os::must(pipe2(ends.data(), O_NONBLOCK), "cannot make a pipe");
    const os::Fd out(ends[0]);
    const os::Fd in(ends[1]);
    const size_t left = segment.size() - done;
    ssize_t size = write(in.get(), &segment[done], left);
    // A long write may fail for a later page than its first.
    if (size < 0 && errno == EFAULT)
      size = write(in.get(), &segment[done], std::min(left, kPageSize - done % kPageSize));
    if (size < 0 && errno == EFAULT) {
      bytes = fill_gap(segment, done - done % kPageSize, wants_saved, gaps).substr(done % kPageSize);
    } else {
      bytes.resize(os::must(size, "cannot read the segment"));
      os::must(read(out.get(), bytes.data(), bytes.size()), "cannot read the segment");
    }
    for (std::string_view rest = bytes; !rest.empty();)
      rest.remove_prefix(os::must(write(file, rest.data(), rest.size()), "cannot write the dump"));
  }
  return gaps;
}

void dump(const SegmentOptions& options) {
  const std::span<char> segment = attach(options.shmid, SHM_RDONLY);
  const std::string failure = "cannot create " + options.file;
  os::Fd file(os::must(options.file == "-" ? dup(STDOUT_FILENO)
                                           : open(options.file.c_str(), O_WRONLY | O_CREAT | O_EXCL, 0600),
                       failure));
  const Gaps gaps = write_segment(segment, file.get(), options.saved);
  // A network file system reports a full disk only now. A pipe or a terminal has nothing to sync.
  if (fsync(file.get()) != 0 && errno != EINVAL) os::must(-1, "cannot write the dump");
  os::must(close(file.release()), "cannot write the dump");
  gaps.saved.print(stderr, "have their last saved contents in the dump");
  gaps.zeros.print(stderr, "are zeros in the dump");
  if (gaps.zeros.count() != 0) {
    throw std::runtime_error(fmt::format("the dump is whole but for {} lost pages. {}", gaps.zeros.count(),
                                         options.saved ? "Their saved copies were lost with their shard"
                                                       : "With --saved, it has their last saved contents"));
  }
}

const char* describe(pages::Doubt doubt) {
  switch (doubt) {
    case pages::Doubt::LaterEffects:
      return "the dead node's later stores or calls may have survived, while its stores to the lost pages "
             "have not";
    case pages::Doubt::MayReturn:
      return "the dead node may yet return with later stores to another segment, unless root runs `keyspan "
             "recover forget`";
    case pages::Doubt::Lazy:
      return "the segment is lazy, so the dead node's calls did not wait for all its stores";
    case pages::Doubt::Destroyed:
      return "a hardware error destroyed some of the pages, and their writer went on";
    case pages::Doubt::LostShard:
      return "a shard was lost, and with it the record of what the dead node stored later";
    case pages::Doubt::SilentShard:
    case pages::Doubt::None:
      break;
  }
  return "some shards did not say what the dead node stored later (see `keyspan status`)";
}

void recover_pages(int shmid, int advice) {
  const bool clears = advice == pager::kAdviceClearLost;
  const pages::Report report = ask_pager(attach(shmid, 0).data(), advice);
  if (report.doubt != pages::Doubt::None && report.lost_pages == 0) {
    throw std::runtime_error(
        fmt::format("nothing was restored, since that could leave what no kill could have left: {}. Start "
                    "the job again from a "
                    "checkpoint, or add --inexact if it can check or redo all that the dead node was doing",
                    describe(report.doubt)));
  }
  const bool is_exact = advice == pager::kAdviceRestoreIfExact && report.doubt == pages::Doubt::None;
  PageList::replaced_by(report).print(stdout,
                                      clears ? "are zeros now" : "have their last saved contents now");
  if (report.doubt != pages::Doubt::None) {
    throw std::runtime_error(fmt::format(
        "the restore was exact when it began, but may now have left what no kill could have left: {}",
        describe(report.doubt)));
  }
  if (is_exact && report.lost_pages != 0) {
    fmt::print(
        "That is what a kill of the dead node's processes could have left in segments, sets and queues. "
        "Their files may be further on.\n");
  }
  if (report.lost_shards != 0) {
    throw std::runtime_error(
        "some pages were lost with their shard, and have no saved copy. Once root has run `keyspan recover "
        "accept-loss`, `keyspan recover clear-pages` zeroes them");
  }
  if (report.later_losses != 0) {
    throw std::runtime_error(
        fmt::format("{} more pages were lost after this command began, and are still lost: see `keyspan top`",
                    report.later_losses));
  }
  fmt::print("Segment {} has no lost pages now.\n", shmid);
}

}  // namespace

void add_dump(CLI::App& keyspan) {
  auto options = std::make_shared<SegmentOptions>();
  auto target = std::make_shared<Target>();
  CLI::App* command = keyspan.add_subcommand("dump", "Write a shared memory segment to a file");
  target->add_options(*command);
  options->add_to(*command);
  command->add_option("file", options->file, "A new file, or - for standard output")->required();
  command->add_flag("--saved", options->saved, "Write lost pages' last saved contents, not zeros");
  command->callback([options, target] {
    if (options->on_node) return dump(*options);
    restart_on_node(*target, {"dump", "--on-node", fmt::format("--saved={}", options->saved), "--",
                              std::to_string(options->shmid), options->file});
  });
}

void add_page_recovery(CLI::App& recover, const Target& target) {
  auto options = std::make_shared<SegmentOptions>();
  const auto add = [&](const char* name, int advice, const char* description) {
    CLI::App* command = recover.add_subcommand(name, description)->fallthrough();
    options->add_to(*command);
    return command->callback([=, &target] {
      if (options->on_node)
        return recover_pages(options->shmid, options->inexact ? pager::kAdviceRestoreLost : advice);
      std::vector<std::string> words{"recover", name, "--on-node", std::to_string(options->shmid)};
      if (options->inexact) words.emplace_back("--inexact");
      restart_on_node(target, std::move(words));
    });
  };
  add("restore-pages", pager::kAdviceRestoreIfExact,
      "Give a segment's lost pages their last saved contents, for good. Needs only the right to write it")
      ->add_flag("--inexact", options->inexact,
                 "Even if later stores have survived, which no kill could cause");
  add("clear-pages", pager::kAdviceClearLost,
      "Turn a segment's lost pages into zeros, for good. Needs only the right to write it");
}

}  // namespace keyspan::cli
