// A *template* keeps the pages of the first child that a master has sent to this node, and forks the runners
// of all its children here. So they share those pages, as they did at home, and each later one brings only
// what differs. It is root's, and lasts until the agent hangs up.
//
// The pages are anonymous memory. A privately mapped file would give old bytes in place of zeros, after
// MADV_DONTNEED or growth by mremap.

#include <fmt/format.h>
#include <poll.h>
#include <sys/wait.h>

#include <cstring>

#include "os/packet.h"
#include "os/proc.h"
#include "spread/ends/parts.h"

namespace keyspan::spread {
namespace {

// The kernel leaves any stack so much room.
constexpr rlim_t kLeastStackGap = 128 << 20;

// A guest's later mappings go where the kernel chose at this process's exec, by its limit on the stack.
void make_room_for_stack(char** arguments) {
  rlimit limit{};
  getrlimit(RLIMIT_STACK, &limit);
  const rlim_t wanted = std::stoull(arguments[3]);
  const rlimit raised{wanted, std::max(wanted, limit.rlim_max)};
  if (wanted > std::max(limit.rlim_cur, kLeastStackGap) && setrlimit(RLIMIT_STACK, &raised) == 0)
    os::must(execv(arguments[0], arguments), "cannot start again");
}

class Template {
 public:
  Template(const char* run_dir, bool needs_allocation)
      : run_dir_(run_dir), needs_allocation_(needs_allocation) {}

  void serve();

 private:
  bool take_descriptors();
  void drop_descriptors() const;
  void start_runner();
  void be_runner(Channel& channel, std::optional<Launch>& launch);

  const char* const run_dir_;
  const bool needs_allocation_;
  os::Fd requests_{
      os::must(fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, kSpareDevice + 1), "cannot copy a descriptor")};
  const std::string own_oom_score_ = os::read_proc(getpid(), "oom_score_adj");
  Stage stage_;
};

// False once the agent has hung up.
bool Template::take_descriptors() {
  std::array<os::Fd, kRunnersDescriptors.size()> given;
  long size = -EAGAIN;
  for (char unused = 0; size == -EAGAIN; size = os::receive_packet(requests_.get(), &unused, 1, given)) {
    pollfd request{requests_.get(), POLLIN};
    poll(&request, 1, -1);
  }
  for (size_t i = 0; i < given.size() && size > 0; ++i)
    os::must(dup2(given[i].get(), kRunnersDescriptors[i]), "cannot copy a descriptor");
  return size > 0;
}

// Their numbers stay taken, so that nothing else gets one.
void Template::drop_descriptors() const {
  for (const int number : kRunnersDescriptors) dup2(requests_.get(), number);
}

void Template::serve() {
  std::signal(SIGCHLD, SIG_IGN);
  for (drop_descriptors(); take_descriptors(); drop_descriptors()) start_runner();
}

// If the first child is refused, the next takes its place.
void Template::start_runner() {
  Channel channel(STDIN_FILENO);
  std::optional<Launch> launch;
  if (!stage_.is_template()) launch = accept_guest(channel, stage_, needs_allocation_);
  if (!stage_.is_template()) return stage_.clear();
  const pid_t runner = fork();
  if (runner < 0) channel.send(Refused{fmt::format("cannot start a process: {}", strerror(errno))});
  if (runner != 0) return;
  be_runner(channel, launch);
  _exit(0);
}

// The agent lets a runner into a key space by its pid.
void Template::be_runner(Channel& channel, std::optional<Launch>& launch) {
  requests_ = {};
  std::signal(SIGCHLD, SIG_DFL);
  if (!launch) launch = accept_guest(channel, stage_, needs_allocation_);
  if (!launch) return;
  stage_.set_inherited(false);
  set_oom_score(own_oom_score_);
  channel.send(Forked{getpid()});
  if (const std::optional<Message> answer = channel.await();
      !answer || !std::holds_alternative<Forked>(*answer))
    return channel.send(Refused{"its move was given up"});
  run_guest(channel, *launch, stage_, run_dir_);
}

}  // namespace

void serve_template(char** arguments, bool needs_allocation) {
  make_room_for_stack(arguments);
  Template(arguments[1], needs_allocation).serve();
}

}  // namespace keyspan::spread
