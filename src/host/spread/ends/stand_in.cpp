// The process that a worker's parent knows. It keeps the worker's pid, group and files on the node that
// started it, passes signals and bytes on, and ends as the worker did.
//
// Its own signals go straight to the kernel: through the shim they would wait for this very process.

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <cstring>
#include <set>

#include "abi/entry_protocol.h"
#include "os/capabilities.h"
#include "os/pidfd.h"
#include "os/standard_error.h"
#include "os/unix_socket.h"
#include "shim/runtime/kernel.h"
#include "shim/runtime/questions.h"
#include "spread/ends/guard.h"
#include "spread/ends/parts.h"
#include "spread/ends/poller.h"
#include "spread/ends/real_files.h"
#include "spread/ends/real_locks.h"

namespace keyspan::spread {
namespace {

using shim::marked;
using shim::raw;
using shim::SignalSet;

constexpr SignalSet kAllSignals = ~SignalSet{0};

SignalSet set_blocked(SignalSet blocked) {
  SignalSet before = 0;
  raw(SYS_rt_sigprocmask, SIG_SETMASK, &blocked, &before, sizeof blocked);
  return before;
}

bool is_pending(int signal) {
  SignalSet pending = 0;
  raw(SYS_rt_sigpending, &pending, sizeof pending);
  return (pending & shim::signal_bit(signal)) != 0;
}

os::Fd connect_to_spreader() {
  return os::connect_unix(std::filesystem::path(warden::kNodeDirectory) / kSpreadSocket, SOCK_STREAM);
}

[[noreturn]] void end_as(int status) {
  if (WIFSIGNALED(status)) {
    prctl(PR_SET_DUMPABLE, 0);  // our core would overwrite the worker's
    std::signal(WTERMSIG(status), SIG_DFL);
    marked(SYS_kill, getpid(), WTERMSIG(status));
    set_blocked(~shim::signal_bit(WTERMSIG(status)));
  }
  _exit(WEXITSTATUS(status));
}

bool is_for_own_write(const signalfd_siginfo& info) {
  return (info.ssi_signo == SIGPIPE || info.ssi_signo == SIGXFSZ) && std::cmp_equal(info.ssi_pid, getpid());
}

// A helper with the worker's arguments would get the signals of `pidof` and `pkill -f`, as if for the group.
void rename_self(const char* name, char** arguments) {
  prctl(PR_SET_NAME, name);
  char** last = arguments;
  while (last[1] != nullptr) ++last;
  strncpy(arguments[0], name, *last + strlen(*last) - arguments[0]);
}

// A child in the same process group, which blocks everything. Nothing in a signal says whether it was for the
// group, but the kernel signals a group's newest members first, so the witness has such a one by the time
// that we do.
class Witness {
 public:
  explicit Witness(char** arguments) {
    std::array<int, 2> ends{};
    os::must(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()), "cannot make a socket");
    socket_ = os::Fd(ends[0]);
    const os::Fd theirs(ends[1]);
    // With no SIGCHLD, which a worker that stays would find pending.
    pid_ = os::must(shim::to_libc(raw(SYS_clone, 0)), "cannot start a helper process");
    if (pid_ != 0) return;
    rename_self(kWitnessName, arguments);
    serve(theirs.get());
  }
  Witness(const Witness&) = delete;
  ~Witness() {
    marked(SYS_kill, pid_, SIGKILL);
    shim::persist(SYS_wait4, pid_, nullptr, __WALL, nullptr);
  }

  pid_t pid() const { return pid_; }

  bool take(int signal) const {
    // The kernel signals a group's members one by one, and may have yet to reach the witness. It holds a lock
    // meanwhile, which this call takes before it fails.
    marked(SYS_setpgid, INT32_MAX, 0);
    bool had_it = false;
    send(socket_.get(), &signal, sizeof signal, MSG_NOSIGNAL);
    // SIGSTOP for the group, then SIGCONT for us alone, leaves it stopped.
    for (pollfd answer{socket_.get(), POLLIN}; poll(&answer, 1, kPatienceMs) == 0;)
      marked(SYS_tgkill, pid_, pid_, SIGCONT);
    return recv(socket_.get(), &had_it, sizeof had_it, 0) > 0 && had_it;
  }

 private:
  static constexpr int kPatienceMs = 20;

  [[noreturn]] static void serve(int socket) {
    if (socket > 0) close_range(0, socket - 1, 0);
    close_range(socket + 1, ~0U, 0);
    for (int signal = 0; recv(socket, &signal, sizeof signal, 0) > 0;) {
      const SignalSet only = shim::signal_bit(signal);
      const timespec no_wait{};
      siginfo_t info{};
      bool has_it = false;
      while (!has_it && raw(SYS_rt_sigtimedwait, &only, &info, &no_wait, sizeof only) > 0)
        has_it = info.si_code != SI_TKILL;
      raw(SYS_write, socket, &has_it, sizeof has_it);
    }
    _exit(0);
  }

  os::Fd socket_;
  pid_t pid_ = 0;
};

class StandIn {
 public:
  StandIn(const Program& program, Launch& launch, os::Fd socket = connect_to_spreader())
      : program_(program), launch_(launch), socket_(std::move(socket)) {}

  // Returns only if the worker is to run here, with what to tell its user.
  std::string run();

  // For a forked child that has moved. Returns only if its copy can never run.
  void take_over();

 private:
  void survey();
  pid_t start_witness();
  void on_launch(Launch& launch);
  std::string serve();
  pid_t start_deputy(os::Fd& latch);
  void deputize(pid_t worker, int latch);
  void on_message(Message& message);
  void on_started();
  void tell(Message news);
  bool take_signal(signalfd_siginfo& info) const;
  bool is_for_group(const signalfd_siginfo& info) const;
  void pass_signals_on(pid_t deputy = 0);
  void watch_parent();
  void report_parent();
  void serve(const CloseCall& call);
  void serve(const DeathSignalCall& call);
  void serve(const LeaveGroupCall& call);
  int mark_of_parents_end() const;
  int send_for_worker(const Kill& kill);
  bool turn_back(const FileCall& call);
  void stop_if_due();
  void end_if_due();
  void leave_heir();

  const Program& program_;
  Launch& launch_;
  const os::Fd socket_;
  const os::Fd signals_{
      static_cast<int>(raw(SYS_signalfd4, -1, &kAllSignals, sizeof kAllSignals, SFD_CLOEXEC | SFD_NONBLOCK))};
  Channel channel_{socket_.get()};
  Poller poller_;
  Edges edges_{std::bind_front(&StandIn::tell, this)};
  RealFiles files_{edges_};
  RealLocks locks_{std::bind_front(&StandIn::tell, this)};
  std::optional<Witness> witness_;
  os::Fd parent_;
  bool started_ = false;        // until then signals stay pending, since the worker may yet run here
  bool was_stopped_ = false;    // since the socket was last empty
  bool may_be_ending_ = false;  // by a signal since then
  std::set<std::pair<uint64_t, bool>> turned_back_;  // calls' numbers, each with may_be_ending_ as it was
  int flushes_due_ = 0;
  uint64_t continues_ = 0;
  int stop_due_ = 0;
  bool is_stop_for_group_ = false;
  int death_signal_ = 0;
  std::optional<int> status_;
  bool is_over_ = false;  // nothing of the worker's runs any more
  bool is_heir_ = false;
  bool worker_left_session_ = false;
};

std::string StandIn::run() {
  if (!socket_ || !signals_ || edges_.descriptor() < 0) return "it cannot reach the agent";
  survey();
  channel_.send(launch_);
  return serve();
}

std::string StandIn::serve() {
  for (;;) {
    std::vector<pollfd> watched{{socket_.get(), channel_.events()},
                                {started_ ? signals_.get() : -1, POLLIN},
                                {started_ ? parent_.get() : -1, POLLIN},
                                {edges_.descriptor(), POLLIN}};
    if (channel_.is_broken()) watched[0].fd = -1;
    poller_.wait(watched, started_ && flushes_due_ > 0 ? 0 : locks_.retry());
    channel_.flush();
    if (watched[3].revents != 0) edges_.report();
    while (std::optional<Message> message = channel_.receive()) {
      if (const auto* refusal = std::get_if<Refused>(&*message)) return refusal->why;
      on_message(*message);
    }
    was_stopped_ = may_be_ending_ = false;
    if (channel_.is_broken() && !is_over_) end_as(SIGKILL);
    if (watched[2].revents != 0) report_parent();
    if (started_) pass_signals_on();
    stop_if_due();
    end_if_due();
  }
}

void StandIn::survey() {
  try {
    program_.describe(launch_);
    watch_parent();
    survey_process(launch_);
    launch_.files = survey_files(Plan::parse(launch_.plan).value_or(Plan{}), program_);
    if (to_bytes(launch_).size() > Channel::kLargestMessage * 3 / 4)
      throw std::runtime_error("it has too many files open");
    launch_.witness = start_witness();
  } catch (const std::exception& error) {
    launch_ = {.plan = launch_.plan, .obstacle = error.what(), .program = launch_.program};
  }
}

pid_t StandIn::start_witness() {
  const pid_t witness = witness_.emplace(program_.arguments).pid();
  kill(witness, 0);  // gets an exit word, so that an exit that waits for the worker holds up no other
  return witness;
}

void StandIn::take_over() {
  if (!signals_ || edges_.descriptor() < 0) return;
  watch_parent();
  channel_.send(Moved{start_witness()});
  serve();
}

void StandIn::on_launch(Launch& launch) {
  launch_ = std::move(launch);
  prctl(PR_SET_NAME, launch_.image.name.c_str());
  if (getppid() != launch_.parent) report_parent();
}

void StandIn::watch_parent() {
  for (pid_t watched = -1; watched != marked(SYS_getppid);) {
    watched = marked(SYS_getppid);
    parent_ = os::Fd(marked(SYS_pidfd_open, watched, 0));
  }
}

void StandIn::report_parent() {
  watch_parent();
  tell(Adopted{getppid()});
}

// A worker that could not start closes its files, and will need them here.
void StandIn::serve(const CloseCall& call) {
  for (const int descriptor : started_ ? call.descriptors : std::vector<int32_t>()) {
    edges_.forget(descriptor);
    close(descriptor);
  }
  edges_.report();
  tell(FileAnswer{call.number});
}

// A worker next looks whether its parent had ended already.
void StandIn::serve(const DeathSignalCall& call) {
  if (call.sets && call.signal >= NSIG) return tell(FileAnswer{call.number, -EINVAL});
  if (call.sets) {
    pass_signals_on();
    death_signal_ = static_cast<int>(call.signal);
    prctl(PR_SET_PDEATHSIG, mark_of_parents_end());
  }
  report_parent();
  tell(FileAnswer{call.number, call.sets ? 0 : death_signal_});
}

// For the witness's group. If we led one, the signals for the worker's new group would come by way of us, and
// a SIGKILL would end all its descendants. As it is, they find no group here, and pass us by.
void StandIn::serve(const LeaveGroupCall& call) {
  const pid_t group = witness_->pid();
  os::Fd latch;
  const pid_t deputy = call.needs_deputy ? start_deputy(latch) : 0;
  if (call.needs_deputy && deputy == 0) return tell(FileAnswer{call.number, -EAGAIN});
  worker_left_session_ = call.leaves_session;
  // Job control no longer applies to the worker, so it must not stop us as we use its terminal.
  if (call.leaves_session)
    raw(SYS_ioctl, os::Fd(open("/dev/tty", O_RDONLY | O_NONBLOCK | O_CLOEXEC)).get(), TIOCNOTTY);
  marked(SYS_setpgid, group, group);
  const long result = marked(SYS_setpgid, 0, group);
  pass_signals_on(deputy);
  tell(FileAnswer{call.number, result});
}

// Returns its pid once the agent knows it, or 0. It is a grandchild, so that we get no SIGCHLD for it. It
// passes nothing on until `latch` is closed.
pid_t StandIn::start_deputy(os::Fd& latch) {
  const pid_t worker = getpid();
  std::array<int, 2> ends{};
  if (marked(SYS_getsid, 0) == worker ||
      socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0)
    return 0;
  latch = os::Fd(ends[0]);
  pass_signals_on();
  const long child = raw(SYS_clone, 0);
  if (child == 0 && fork() == 0) {
    rename_self("keyspan-deputy", program_.arguments);
    dup2(ends[1], 0);
    close_range(1, ~0U, 0);
    StandIn(program_, launch_).deputize(worker, 0);
  }
  if (child == 0) _exit(0);
  close(ends[1]);
  if (child > 0) shim::persist(SYS_wait4, child, nullptr, __WALL, nullptr);
  pid_t deputy = 0;
  shim::persist(SYS_read, latch.get(), &deputy, sizeof deputy);
  return deputy;
}

// To the agent a deputy is like an heir, but for the old group.
void StandIn::deputize(pid_t worker, int latch) {
  if (!socket_ || !signals_) return;
  channel_.send(Deputy{worker});
  const std::optional<Message> answer = channel_.await();
  if (!answer || !std::holds_alternative<Done>(*answer)) return;
  pid_t self = getpid();
  send(latch, &self, sizeof self, MSG_NOSIGNAL);
  shim::persist(SYS_read, latch, &self, sizeof self);
  started_ = is_heir_ = true;
  while (std::optional<Message> early = channel_.receive()) on_message(*early);
  end_if_due();
  serve();
}

int StandIn::mark_of_parents_end() const {
  return death_signal_ == 0 ? 0 : death_signal_ == SIGKILL ? kParentEndedFatally : kParentEnded;
}

// Whatever has been seen here may be the effect of a signal, or of a later step of its sender's.
void StandIn::tell(Message news) {
  if (started_) pass_signals_on();
  if (auto* answer = std::get_if<FileAnswer>(&news))
    answer->time = os::SystemClock().now().time_since_epoch().count();
  channel_.send(news);
}

// A read or write that has waited through our stop may be a killed thread's by now, or one whose handler
// comes first. Its runner looks. Each goes back at most twice, so that no signals can starve it. One of those
// turns is saved for a SIGCONT that comes with a sign of the worker's end. For a later stop, see Guard.
bool StandIn::turn_back(const FileCall& call) {
  if (!call.moves_data() || !started_) return false;
  if (is_pending(SIGCONT)) pass_signals_on();
  if (was_stopped_ && turned_back_.emplace(call.number, may_be_ending_).second) return true;
  for (const bool either : {false, true}) turned_back_.erase({call.number, either});
  return false;
}

void StandIn::on_message(Message& message) {
  poller_.note(message);
  if (auto* call = std::get_if<FileCall>(&message))
    tell(turn_back(*call) ? FileAnswer{call->number, kAskAgain} : files_.serve(*call));
  if (const auto* call = std::get_if<CloseCall>(&message)) serve(*call);
  if (const auto* call = std::get_if<DeathSignalCall>(&message)) serve(*call);
  if (const auto* call = std::get_if<LeaveGroupCall>(&message)) serve(*call);
  if (auto* launch = std::get_if<Launch>(&message)) on_launch(*launch);
  if (std::holds_alternative<Started>(message)) on_started();
  if (std::holds_alternative<Flush>(message)) ++flushes_due_;
  if (const auto* lock = std::get_if<LockCall>(&message)) locks_.serve(*lock);
  if (const auto* kill = std::get_if<Kill>(&message)) channel_.send(Done{send_for_worker(*kill)});
  if (const auto* stop = std::get_if<Stopped>(&message))
    stop_due_ = stop->continues == continues_ ? stop->signal : 0;
  if (const auto* end = std::get_if<Ended>(&message)) {
    status_ = status_.value_or(end->status);
    is_over_ = end->is_last;
  }
}

// One descriptor of each is enough, and the worker's close must close them all.
void StandIn::on_started() {
  started_ = true;
  for (const OpenFile& file : launch_.files) {
    if (file.way == OpenFile::Way::Reopen) continue;
    for (const int copy : std::span(file.descriptors).subspan(1)) close(copy);
  }
  const rlimit none{RLIM_INFINITY, RLIM_INFINITY};
  setrlimit(RLIMIT_CPU, &none);
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;  // as the worker's may come to be
  setrlimit(RLIMIT_NOFILE, &files);
  prctl(PR_GET_PDEATHSIG, &death_signal_);
  prctl(PR_SET_PDEATHSIG, mark_of_parents_end());
  tell(Started{});
}

// No one knows the heir's pid.
bool StandIn::is_for_group(const signalfd_siginfo& info) const {
  if (is_heir_) return !is_for_own_write(info);
  return (info.ssi_code == SI_USER || info.ssi_code == SI_KERNEL) &&
         witness_->take(static_cast<int>(info.ssi_signo));
}

bool StandIn::take_signal(signalfd_siginfo& info) const {
  return Guard::take_continue(info) || read(signals_.get(), &info, sizeof info) > 0;
}

// A new deputy is given those for the group, each of which is one with any copy that it has had itself.
void StandIn::pass_signals_on(pid_t deputy) {
  for (signalfd_siginfo info{}; take_signal(info);) {
    was_stopped_ |= info.ssi_signo == SIGCONT;
    const bool queued = info.ssi_code == SI_QUEUE;
    const bool for_group = is_for_group(info);
    const bool is_death_signal =
        !for_group && !queued && std::cmp_equal(info.ssi_signo, mark_of_parents_end());
    const int number = is_death_signal ? death_signal_ : static_cast<int>(info.ssi_signo);
    const bool is_own = is_for_own_write(info) && !for_group;
    const bool is_agents = number == SIGCONT && queued && info.ssi_int == kOwnContinue;
    may_be_ending_ |= is_agents || number != SIGCONT;
    if (is_own || is_agents) continue;
    // Our group has been orphaned, which is nothing to a worker in another session. The SIGCONT that comes
    // with this may have merged with a real one.
    if (worker_left_session_ && info.ssi_code == SI_KERNEL && number == SIGHUP) continue;
    if (number == SIGCONT) {
      ++continues_;
      stop_due_ = 0;
    }
    if (number == SIGTSTP || number == SIGTTIN || number == SIGTTOU) is_stop_for_group_ = for_group;
    if (for_group && deputy != 0 && marked(SYS_kill, deputy, number) == 0) continue;
    channel_.send(Signal{.number = number,
                         .for_group = for_group,
                         .sender = static_cast<int32_t>(info.ssi_pid),
                         .queued = queued,
                         .value = info.ssi_ptr,
                         .is_death_signal = is_death_signal});
  }
  for (; flushes_due_ > 0; --flushes_due_) channel_.send(Flush{});
}

// A worker of root's may have given up rights since it started. A change of user clears our death signal.
int StandIn::send_for_worker(const Kill& kill) {
  const os::CapabilitiesLowered lowered(
      kill.is_privileged ? 0 : CAP_TO_MASK(CAP_KILL) | CAP_TO_MASK(CAP_SYS_NICE));
  const bool is_root = getuid() == 0;
  const bool loses_mark = is_root && kill.effective_uid != 0 && death_signal_ != 0;
  const pid_t parent = marked(SYS_getppid);
  if (is_root && !lowered) return EAGAIN;
  if (const long error = is_root ? raw(SYS_setresuid, kill.real_uid, kill.effective_uid, 0) : 0)
    return -error;
  siginfo_t info{.si_signo = kill.number, .si_code = SI_QUEUE};
  info.si_pid = getpid();
  info.si_uid = getuid();
  info.si_value.sival_ptr = reinterpret_cast<void*>(kill.value);
  const long result =
      kill.nice ? marked(SYS_setpriority, PRIO_PROCESS, kill.target, *kill.nice)
                : marked(kill.queued ? SYS_rt_sigqueueinfo : SYS_kill, kill.target, kill.number, &info);
  if (is_root) raw(SYS_setresuid, 0, 0, 0);
  if (loses_mark) {
    prctl(PR_SET_PDEATHSIG, mark_of_parents_end());
    if (marked(SYS_getppid) != parent && !is_pending(mark_of_parents_end()))
      marked(SYS_kill, getpid(), mark_of_parents_end());
  }
  return -result;
}

// The agent says that the worker runs again, and then sends SIGCONT. So either the message is here, or that
// signal will cancel the stop.
void StandIn::stop_if_due() {
  while (stop_due_ != 0 && !status_) {
    const SignalSet only = shim::signal_bit(stop_due_);
    std::signal(stop_due_, SIG_DFL);
    marked(SYS_tgkill, getpid(), getpid(), stop_due_);
    if (std::optional<Message> message = channel_.receive()) {
      const timespec no_wait{};
      marked(SYS_rt_sigtimedwait, &only, nullptr, &no_wait, sizeof only);
      on_message(*message);
      pass_signals_on();
    } else {
      stop_due_ = 0;
      set_blocked(~only);
      set_blocked(kAllSignals);
      if (is_pending(SIGCONT)) continue;
      ++continues_;  // the kernel has dropped the stop, since our group is orphaned
      channel_.send(Signal{SIGCONT, is_stop_for_group_});
    }
  }
}

// A child, the heir, takes over for the worker's descendants.
void StandIn::end_if_due() {
  if (!status_) return;
  if (is_heir_ && is_over_) _exit(0);
  if (!is_heir_ && !is_over_) leave_heir();
  if (is_heir_) return;
  witness_.reset();
  end_as(*status_);
}

// A fork passes on no pending signal. So the heir waits until it has been given those for the group, each of
// which is one with any copy that it has had itself.
void StandIn::leave_heir() {
  channel_.drain();
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return;
  const os::Fd latch(ends[0]);
  os::Fd holder(ends[1]);
  const pid_t heir = fork();
  if (heir < 0) return;
  if (heir == 0) {
    rename_self("keyspan-heir", program_.arguments);
    is_heir_ = true;
    parent_ = {};
    holder = {};
    for (pollfd opened{latch.get()}; poll(&opened, 1, -1) <= 0;) continue;
    return;
  }
  for (signalfd_siginfo info{}; read(signals_.get(), &info, sizeof info) > 0;) {
    if (is_for_group(info)) marked(SYS_kill, heir, info.ssi_signo);
  }
  channel_.send(Heir{heir});
  channel_.drain();
}

}  // namespace

void say(std::string_view line) {
  const std::string whole = fmt::format("keyspan: {}\n", line);
  if (os::is_standard_error(STDERR_FILENO, syscall))
    std::ignore = write(STDERR_FILENO, whole.data(), whole.size());
}

// The child's memory has gone, so it can only look killed if anything fails now.
void stand_in_for_moved(os::Fd agent, char** arguments) {
  try {
    Launch launch;
    StandIn({.arguments = arguments}, launch, std::move(agent)).take_over();
  } catch (const std::exception& error) {
    say(fmt::format("a child is killed as it moves: {}", error.what()));
  }
  end_as(SIGKILL);
}

void stand_in(const char* plan, const Program& program) {
  const SignalSet blocked = set_blocked(kAllSignals);
  prctl(PR_SET_NAME, basename(program.path));
  Launch launch{.plan = plan,
                .program = program.path,
                .blocked = blocked,
                .has_strict_saves = shim::ask_tracer(shim::Question::InheritsStrictSaves) != 0};
  if (const std::string why = StandIn(program, launch).run(); !why.empty())
    say(fmt::format("{:?} {}{}", program.path, kStays, why));
  set_blocked(blocked);
  program.run_here();
  say(fmt::format("{:?} cannot be run: {}", program.path, strerror(errno)));
  _exit(enter::kExitCannotExecute);
}

}  // namespace keyspan::spread
