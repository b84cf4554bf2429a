// A forked child's helper, which does a stand-in's work until the child's copy is whole; see abi/move.h.

#include <fmt/format.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include <filesystem>

#include "os/proc_stat.h"
#include "spread/channel.h"
#include "spread/ends/child_memory.h"
#include "spread/ends/parts.h"

namespace keyspan::spread {
namespace {

// On their way at once. They share their path with calls, and the agent may hold as many for each child.
constexpr int kMostPieces = 4;

class Mover {
 public:
  Mover(const Departure& departure, int child) : departure_(departure), child_(child) {}

  // Nothing if the copy is whole, and otherwise what to tell the user.
  std::optional<std::string> run();

 private:
  void survey(Launch& launch);
  void refuse_what_only_the_child_has(const Launch& launch) const;
  std::optional<Message> await();
  void send_pages();

  const Departure& departure_;
  const int child_;
  Channel channel_{departure_.agent};
  std::optional<ChildMemory> memory_;
  Fetch fetch_;  // what is left of it
  int on_their_way_ = 0;
};

// This process has the child's files, folder and limits, but another place in its family.
void Mover::survey(Launch& launch) {
  if (departure_.obstacle[0] != 0) throw std::runtime_error(departure_.obstacle);
  launch.program = std::filesystem::read_symlink(fmt::format("/proc/{}/exe", departure_.pid));
  std::array<char*, 2> words{launch.program.data()};
  const Program program{words[0], os::open_proc(departure_.pid, "exe", O_PATH), words.data(), &words[1]};
  program.describe(launch);
  survey_process(launch);
  launch.parent = departure_.parent;
  launch.group = departure_.group;
  launch.session = departure_.session;
  launch.blocked = ~uint64_t{0};
  launch.has_strict_saves = departure_.has_strict_saves;
  launch.files = survey_files(Plan::parse(launch.plan).value_or(Plan{}), program);
  refuse_what_only_the_child_has(launch);
  launch.image = memory_.emplace(departure_).image();
  if (to_bytes(launch).size() > Channel::kLargestMessage * 3 / 4)
    throw std::runtime_error("it has too many files open or mapped");
}

void Mover::refuse_what_only_the_child_has(const Launch& launch) const {
  const auto read = [&](const std::string& name) { return os::read_proc(departure_.pid, name); };
  if (!read("timers").empty()) throw std::runtime_error("it has a POSIX timer");
  if (read("status").find("\nSigPnd:\t0000000000000000") == std::string::npos)
    throw std::runtime_error("it has blocked a signal that is pending for its thread");
  for (const OpenFile& file : launch.files) {
    if (read(fmt::format("fdinfo/{}", file.descriptors[0])).find("\nlock:") != std::string::npos)
      throw std::runtime_error(fmt::format("its descriptor {} is a locked file", file.descriptors[0]));
  }
}

// Nothing if the agent has hung up. A killed child's files must not stay open here.
std::optional<Message> Mover::await() {
  for (;; channel_.flush()) {
    if (std::optional<Message> message = channel_.receive(); message || channel_.is_broken()) return message;
    std::array<pollfd, 2> watched{{{channel_.socket(), channel_.events()}, {child_}}};
    poll(watched.data(), watched.size(), -1);
    if (watched[1].revents != 0) _exit(0);
  }
}

void Mover::send_pages() {
  for (; memory_ && fetch_.from < fetch_.until && on_their_way_ < kMostPieces; ++on_their_way_) {
    const Pages pages = memory_->read(fetch_);
    fetch_.from = pages.next;
    channel_.send(pages);
  }
}

std::optional<std::string> Mover::run() {
  const char* plan = getenv(kPlanVariable);
  const Launch bare{.plan = plan != nullptr ? plan : "", .master = departure_.master};
  Launch launch = bare;
  try {
    survey(launch);
  } catch (const std::exception& error) {
    launch = bare;
    launch.obstacle = error.what();
  }
  channel_.send(launch);
  while (const std::optional<Message> message = await()) {
    if (const auto* refusal = std::get_if<Refused>(&*message)) return refusal->why;
    // The stand-in could not get what this channel has read.
    if (std::holds_alternative<Started>(*message) && channel_.is_idle()) return std::nullopt;
    if (std::holds_alternative<CloseCall>(*message)) continue;  // by a copy that has failed
    if (const auto* fetch = std::get_if<Fetch>(&*message)) {
      fetch_ = *fetch;
    } else if (std::holds_alternative<Stored>(*message)) {
      --on_their_way_;
    } else {
      return "its copy on another node was killed";
    }
    send_pages();
  }
  return "it cannot reach the agent";
}

}  // namespace

void move_child(os::Fd child) {
  prctl(PR_SET_NAME, "keyspan-mover");
  Departure departure{};
  if (recv(child.get(), &departure, sizeof departure, 0) != sizeof departure)
    _exit(enter::kExitKeyspanFailed);
  for (const int own : {child.get(), departure.agent, departure.memory}) fcntl(own, F_SETFD, FD_CLOEXEC);
  std::optional<std::string> why;
  try {
    why = Mover(departure, child.get()).run();
  } catch (const std::exception& error) {
    why = error.what();
  }
  if (why && !why->empty() && !os::ProcStat(departure.pid).is_dying())
    say(fmt::format("a child of {:?} {}{}", std::string_view(departure.master), kStays, *why));
  if (child.get() > 0) close_range(0, child.get() - 1, 0);
  close_range(child.get() + 1, ~0U, 0);
  const Verdict verdict = why ? Verdict::Stay : Verdict::Move;
  send(child.get(), &verdict, sizeof verdict, MSG_NOSIGNAL);
  _exit(0);
}

}  // namespace keyspan::spread
