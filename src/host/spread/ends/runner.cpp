// A guest's parent on the node that runs it. It enters the node as `keyspan run` does, but stays root, out of
// its user's reach, and kills all that is left of the guest once the agent hangs up.

#include <fmt/format.h>
#include <grp.h>
#include <linux/sched.h>
#include <sched.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <climits>
#include <filesystem>
#include <fstream>
#include <iterator>

#include "abi/spread_marks.h"
#include "os/packet.h"
#include "os/pidfd.h"
#include "os/proc.h"
#include "os/spare_pids.h"
#include "shim/runtime/questions.h"
#include "spread/ends/clocks.h"
#include "spread/ends/death_signal.h"
#include "spread/ends/likeness.h"
#include "spread/ends/parts.h"
#include "spread/ends/poller.h"
#include "spread/ends/remote_files.h"
#include "spread/ends/restorer.h"
#include "tracer/guest.h"
#include "warden/cgroup_killer.h"

namespace keyspan::spread {
namespace {

namespace fs = std::filesystem;

// packaging/slurm/prolog leaves a note for each job of this machine, which starts with the job's key space.
// Only the job's owner and their guests can enter that.
void check_allocation(const Rights& rights) {
  std::error_code none;
  for (const fs::directory_entry& note : fs::directory_iterator("/run/keyspan-slurm", none)) {
    if (std::string space;
        note.is_regular_file(none) && std::ifstream(note.path()) >> space && space == rights.space)
      return;
  }
  throw std::runtime_error("it is not in the key space of a Slurm job that has this node");
}

// The agent judges a runner by its real user and its groups.
enter::Admission enter_as(const Rights& rights, const char* run_dir) {
  constexpr char kFailure[] = "cannot take its user and groups";
  os::must(setgroups(rights.groups.size(), rights.groups.data()), kFailure);
  os::must(setresgid(rights.gid, rights.gid, rights.gid), kFailure);
  os::must(setresuid(rights.uid, 0, 0), kFailure);
  enter::Admission admission = enter::ask_to_enter(run_dir, rights.space);
  os::must(setresuid(0, 0, 0), kFailure);
  return admission;
}

// A Slurm that was built for several daemons on a machine, as Debian's is, puts the node's name into the
// path.
fs::path on_this_node(const fs::path& cgroup) {
  const auto names_node = [](const std::string& name) {
    return name.ends_with("_slurmstepd.scope") || name.starts_with("slurm_");
  };
  std::error_code none;
  if (exists(cgroup, none)) return cgroup;
  for (fs::path tree = cgroup; tree.has_relative_path(); tree = tree.parent_path()) {
    if (!names_node(tree.filename())) continue;
    for (const fs::directory_entry& other : fs::directory_iterator(tree.parent_path(), none)) {
      fs::path found = other.path() / cgroup.lexically_relative(tree);
      if (names_node(other.path().filename()) && exists(found, none)) return found;
    }
  }
  return cgroup;
}

// The worker's own cgroup will be a child of the runner's.
void join(const fs::path& cgroup) {
  const os::Fd members(open((on_this_node(cgroup) / "cgroup.procs").c_str(), O_WRONLY | O_CLOEXEC));
  os::must(members ? write(members.get(), "0", 1) : -1,
           cgroup.native().find("/step_extern") != std::string::npos
               ? "cannot join its Slurm job's cgroup, which needs PrologFlags=Contain"
               : "cannot join its caller's cgroup for devices");
}

// A process group that neither the runner nor the worker leads. Its leader stays a zombie, which keeps the
// id.
pid_t make_group() {
  const pid_t leader = os::must(fork(), "cannot start a process");
  if (leader == 0) _exit(setpgid(0, 0));
  setpgid(leader, leader);
  return leader;
}

// Has a relay send it, so that it names its sender; see abi/relay_mark.h. The relay can name `group` only by
// joining it. Gives nothing if the pid is in use on this node.
std::optional<int> send_as(pid_t sender, uid_t user, pid_t group, pid_t target, int signal) {
  const os::Fd go(eventfd(0, EFD_CLOEXEC));
  const long relay = os::clone_with_pid(
      {}, sender, [](clone_args& child) { return shim::raw(SYS_clone3, &child, sizeof child); });
  if (relay < 0) return std::nullopt;
  if (eventfd_t count = 0; relay == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    const bool is_sent = eventfd_read(go.get(), &count) == 0 && act_as(user) && kill(target, signal) == 0;
    _exit(is_sent ? 0 : errno);
  }
  target > 0 || setpgid(relay, group) == 0 ? eventfd_write(go.get(), 1) : kill(relay, SIGKILL);
  int status = 0;
  while (waitpid(relay, &status, __WALL | WUNTRACED) > 0 && WIFSTOPPED(status)) kill(relay, SIGCONT);
  return WIFEXITED(status) ? std::optional(WEXITSTATUS(status)) : std::nullopt;
}

// A process's group, as the process itself numbers it.
pid_t group_in_node(pid_t process) {
  const std::string status = os::read_proc(process, "status");
  const size_t line = status.find("\nNSpgid:");
  return line == std::string::npos ? 0 : atoi(&status[status.rfind('\t', status.find('\n', line + 1))]);
}

void make_mark(const fs::path& mark) {
  os::must(os::Fd(creat(mark.c_str(), 0444)).get(), "cannot write in the run directory");
}

class Runner {
 public:
  Runner(Channel& channel, Launch& launch, Stage& stage)
      : channel_(channel), launch_(launch), stage_(stage) {}
  Runner(const Runner&) = delete;
  ~Runner();

  // Throws only if the worker has not run.
  void start(const char* run_dir);
  void serve();

 private:
  void note_parent(pid_t parent);
  void forward_files();
  void hear_tracer();
  bool follow_start();
  bool is_rebuilt(int status) const;
  void let_worker_run();
  std::string obstacle_at(int status) const;
  void on_end(int status);
  void serve_held(const HeldCall& call);
  void review_output(const HeldCall& call);
  void serve_process(const HeldCall& call);
  bool leaves_group(const HeldCall& call) const;
  std::vector<pid_t> members() const;
  std::vector<pid_t> members_of(pid_t group) const;
  void on_message(Message& message);
  int send_signal(Signal signal) const;
  int look();
  void kill_all();
  void reap();

  Channel& channel_;
  Launch& launch_;
  Stage& stage_;
  Poller poller_;
  tracer::Guest& guest_ = tracer::make_guest();
  OriginCalls origin_{channel_, launch_.clocks.since_boot};
  Catches catches_{guest_};
  std::optional<RemoteFiles> files_;
  os::Fd listener_;
  DeathSignal death_signal_{origin_};
  bool has_tracer_ = true;
  enter::Admission admission_;
  enter::Helper tracer_;
  warden::CgroupKiller killer_;
  os::Fd events_;
  os::Fd report_;
  os::Fd signals_;
  fs::path mark_;
  fs::path group_mark_;
  bool has_started_ = false;
  bool has_left_group_ = false;  // so the stand-in's group stands for the worker's new one
  pid_t worker_ = 0;
  std::optional<int> status_;
};

Runner::~Runner() {
  kill_all();
  if (!status_) unlink(mark_.c_str());
  unlink(group_mark_.c_str());
  killer_.finish();
  while (wait(nullptr) > 0) continue;
}

// In this order, so that no process sees its files fail.
void Runner::kill_all() {
  if (worker_ != 0) killer_.begin(admission_.cgroup);
  if (files_) files_->disconnect();
}

void Runner::start(const char* run_dir) {
  const Rights& rights = launch_.rights;
  sigset_t all;
  sigfillset(&all);
  sigprocmask(SIG_SETMASK, &all, nullptr);
  signals_ = os::Fd(os::must(signalfd(-1, &all, SFD_CLOEXEC | SFD_NONBLOCK), "cannot watch signals"));
  if (rights.network_of != 0)
    os::must(setns(os::open_proc(rights.network_of, "ns/net").get(), CLONE_NEWNET),
             "cannot join its network");
  guest_.pid = rights.pid;
  guest_.parent = launch_.parent;
  guest_.session.here = setsid();
  guest_.session.at_origin = launch_.session;
  guest_.group.here = make_group();
  guest_.group.at_origin = launch_.group;
  for (const std::string& cgroup : rights.cgroups) join(cgroup);
  carry_clocks(launch_.clocks);
  admission_ = enter_as(rights, run_dir);
  guest_.is_roots = rights.uid == 0;
  forward_files();
  if (launch_.has_strict_saves) enter::choose_strict_saves();
  tracer_ = enter::fork_tracer(admission_);
  events_ = os::Fd(openat(admission_.cgroup.get(), "cgroup.events", O_RDONLY | O_CLOEXEC));
  os::must(setns(admission_.init.get(), CLONE_NEWPID | CLONE_NEWIPC), "cannot enter the node");
  if (admission_.time_namespace)
    os::must(setns(admission_.time_namespace.get(), CLONE_NEWTIME), "cannot enter the key space");

  std::array<int, 2> ends{};
  os::must(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()), "cannot make a socket");
  report_ = os::Fd(ends[0]);
  os::Fd report(ends[1]);
  clone_args arguments{.flags = CLONE_INTO_CGROUP,
                       .exit_signal = SIGCHLD,
                       .set_tid = reinterpret_cast<uintptr_t>(&rights.pid),
                       .set_tid_size = 1,
                       .cgroup = static_cast<uint64_t>(admission_.cgroup.get())};
  stage_.set_inherited(true);
  worker_ =
      os::must(syscall(SYS_clone3, &arguments, sizeof arguments), "cannot start a process with its pid");
  if (worker_ == 0) {
    report_ = {};
    close(kSpareDevice);  // or our copies of the device would keep our own exit waiting
    if (files_) files_->close_device();
    become_worker(launch_, admission_, tracer_.socket, files_ ? files_->folder() : -1, stage_,
                  std::move(report));
  }
  stage_.clear();
  guest_.host_pid = worker_;
  os::must(ptrace(PTRACE_SEIZE, worker_, 0, PTRACE_O_TRACEEXEC | PTRACE_O_EXITKILL), "cannot hold its start");
  mark_ = fs::path(run_dir) / kGuestMarks / std::to_string(rights.pid);
  group_mark_ = mark_.native() + kGroupMark;
  if (launch_.is_move()) mark_ += kArrivalMark;
  make_mark(mark_);
  note_parent(launch_.parent);
  if (launch_.group == rights.pid) {
    guest_.group.here = worker_;
    make_mark(group_mark_);
  }
  if (launch_.session != rights.pid)
    os::must(setpgid(worker_, guest_.group.here), "cannot set its process group");
  channel_.send(Entered{os::read_proc(worker_, "cgroup")});
  send(report_.get(), "", 1, MSG_NOSIGNAL);
}

void Runner::note_parent(pid_t parent) {
  const timespec times[] = {{.tv_nsec = UTIME_OMIT}, {.tv_sec = parent}};
  if (!status_) utimensat(AT_FDCWD, mark_.c_str(), times, 0);
  guest_.parent = parent;
}

void Runner::forward_files() {
  if (launch_.files.size() > kMostFiles) throw std::runtime_error("it has too many files open");
  for (const OpenFile& file : launch_.files) {
    guest_.has_forwarded_files |= file.way != OpenFile::Way::Reopen;
    guest_.has_regular_files |= file.is_regular();
  }
  if (guest_.has_forwarded_files) files_.emplace(launch_, origin_, catches_);
}

void Runner::hear_tracer() {
  tracer::Guest::Note note{};
  os::Fd listener;
  const long size = os::receive_packet(tracer_.socket.get(), &note, sizeof note, {&listener, 1});
  has_tracer_ = size > 0 || size == -EAGAIN;
  if (!has_tracer_) catches_.end();
  if (size <= 0) return;
  if (!listener_) listener_ = std::move(listener);
  note.kind == tracer::Guest::Note::Kind::Held ? serve_held({listener_.get(), note.notice})
                                               : catches_.hear(note);
}

void Runner::serve() {
  for (int timeout_ms = -1; !channel_.is_broken(); timeout_ms = look()) {
    std::array<pollfd, 6> watched{{{channel_.socket(), channel_.events()},
                                   {has_tracer_ ? tracer_.socket.get() : -1, catches_.events()},
                                   {files_ ? files_->device() : -1, POLLIN},
                                   {signals_.get(), POLLIN},
                                   {killer_.timer(), POLLIN},
                                   {status_ ? events_.get() : -1, POLLPRI}}};
    poller_.wait(watched, channel_.has_message() ? 0 : timeout_ms);
    channel_.flush();
    catches_.flush();
    const auto& [agent, tracer, requests, news, killer, cgroup] = watched;
    for (signalfd_siginfo info{}; news.revents != 0 && read(news.fd, &info, sizeof info) > 0;) continue;
    if (!has_started_ && news.revents != 0 && !follow_start()) return;
    if (killer.revents != 0) killer_.repeat();
    if (tracer.revents != 0) hear_tracer();
    if (requests.revents != 0) files_->serve();
    while (std::optional<Message> message = channel_.receive()) on_message(*message);
    if (!has_started_) continue;
    const bool had_ended = status_.has_value();
    if (news.revents != 0) reap();
    if (!status_) continue;
    const bool is_last = !warden::is_populated(events_);
    if (had_ended && !is_last) continue;
    if (files_) files_->when_closed([] {});
    channel_.send(Ended{*status_, is_last});
    if (is_last) return;
  }
}

// False if the worker is refused. After its exec it stays in our stop until Started comes back.
bool Runner::follow_start() {
  for (int status = 0; !has_started_ && waitpid(worker_, &status, WNOHANG) > 0;) {
    if (const int event = status >> 16;
        WIFSTOPPED(status) && event != PTRACE_EVENT_EXEC && !is_rebuilt(status)) {
      ptrace(PTRACE_CONT, worker_, 0, event == 0 ? WSTOPSIG(status) : 0);
      continue;
    }
    if (!WIFSTOPPED(status)) on_end(status);
    if (const std::string why = obstacle_at(status); !why.empty()) {
      kill_all();
      if (!status_) waitpid(worker_, nullptr, 0);  // its pid is about to be used on the origin
      channel_.send(Refused{why});
      return false;
    }
    has_started_ = true;
    death_signal_.begin(worker_);
    catches_.begin(tracer_);
    channel_.send(Started{});
  }
  return true;
}

// A forked child's copy makes no exec. It closes its report and stops itself instead.
bool Runner::is_rebuilt(int status) const {
  char next = 0;
  return launch_.is_move() && status >> 8 == SIGSTOP &&
         recv(report_.get(), &next, 1, MSG_PEEK | MSG_DONTWAIT) == 0;
}

void Runner::let_worker_run() {
  if (std::error_code none; launch_.is_move() && !status_) {
    const fs::path arriving = mark_;
    fs::rename(arriving, mark_.replace_extension(), none);
  }
  ptrace(PTRACE_DETACH, worker_, 0, 0);
}

// The path may have changed between the worker's look and its exec.
std::string Runner::obstacle_at(int status) const try {
  if (WIFSTOPPED(status) && !launch_.is_script)
    check_program(os::open_proc(worker_, "exe", O_PATH).get(), launch_.program_id);
  std::string why(PATH_MAX, '\0');
  why.resize(std::max<ssize_t>(recv(report_.get(), why.data(), why.size(), MSG_DONTWAIT), 0));
  return why.empty() && launch_.is_move() && !WIFSTOPPED(status) ? Restorer::failure_of(status) : why;
} catch (const std::runtime_error& error) {
  return error.what();
}

void Runner::on_message(Message& message) {
  poller_.note(message);
  if (std::holds_alternative<Started>(message)) let_worker_run();
  if (const auto* ready = std::get_if<Ready>(&message); ready != nullptr && files_) files_->on_ready(*ready);
  if (const auto* sync = std::get_if<Sync>(&message); sync != nullptr && files_)
    files_->when_closed([this, back = *sync] { channel_.send(back); });
  if (const auto* adopted = std::get_if<Adopted>(&message)) note_parent(adopted->parent);
  if (const auto* answer = std::get_if<FileAnswer>(&message)) origin_.on_answer(*answer);
  if (const auto* signal = std::get_if<Signal>(&message)) {
    const int error = signal->is_death_signal && !death_signal_.is_wanted(worker_) ? 0 : send_signal(*signal);
    if (signal->is_last) kill_all();
    origin_.look(worker_, true);
    channel_.send(Done{error});
  }
}

// Gives the soonest time-out for poll, in which -1 is never. Each may give the later ones work.
int Runner::look() {
  const std::array timeouts{catches_.look(), files_ ? files_->look() : -1, origin_.look(worker_)};
  return std::ranges::min(timeouts, std::less<unsigned>());
}

// With the user's rights, except that no worker survives its stand-in.
int Runner::send_signal(Signal signal) const {
  pid_t new_group = worker_;
  if (has_left_group_ && !signal.for_old_group && std::exchange(signal.for_group, false)) {
    if (!status_) new_group = getpgid(worker_);
    signal.for_new_group = new_group != guest_.group.here;  // its call may have yet to go on
    signal.sender = 0;
  }
  const pid_t target = signal.for_new_group ? -new_group : signal.for_group ? -guest_.group.here : worker_;
  if (signal.number == SIGKILL && !status_ && !signal.for_new_group && !signal.for_old_group)
    kill(worker_, SIGKILL);
  // Once the worker has ended, its id may come to be a stranger's.
  if (status_ && !signal.for_group && (!signal.for_new_group || members_of(worker_).empty())) return ESRCH;
  if (signal.sender > 0 && !status_ && !signal.queued) {
    const pid_t in_node = signal.for_group ? 0 : launch_.rights.pid;
    if (const auto error =
            send_as(signal.sender, launch_.rights.uid, guest_.group.here, in_node, signal.number))
      return *error;
  }
  if (!act_as(launch_.rights.uid)) return errno;
  const sigval value{.sival_ptr = reinterpret_cast<void*>(signal.value)};
  const int result =
      signal.queued && target > 0 ? sigqueue(target, signal.number, value) : kill(target, signal.number);
  const int error = result == 0 ? 0 : errno;
  act_as(0);
  return error;
}

// The kernel holds the worker's exit until its pages are saved and its undo is committed.
void Runner::reap() {
  for (int status = 0; !status_ && waitpid(worker_, &status, WNOHANG | WUNTRACED | WCONTINUED) > 0;) {
    if (WIFEXITED(status) || WIFSIGNALED(status)) {
      on_end(status);
    } else {
      channel_.send(Stopped{WIFSTOPPED(status) ? WSTOPSIG(status) : 0});
    }
  }
}

// A group that the worker has made can outlast it.
void Runner::on_end(int status) {
  status_ = status;
  std::error_code none;
  fs::rename(mark_, group_mark_, none);
}

// A question finds no waiter, and so gives 0 if it goes on.
void Runner::serve_held(const HeldCall& call) {
  if (call.number != SYS_futex && call.number != SYS_arch_prctl) return serve_process(call);
  if (call.number == SYS_futex &&
      static_cast<shim::Question>(call.arguments[3]) == shim::Question::WillWriteFile)
    return review_output(call);
  files_ ? files_->when_closed([call] { call.answer(); }) : call.answer();
}

// The nodes of a local cluster share all but /dev/shm.
void Runner::review_output(const HeldCall& call) {
  std::error_code error;
  const std::string path = fs::read_symlink(
      fmt::format("/proc/{}/fd/{}", call.thread(), static_cast<int>(call.arguments[4])), error);
  if (error || (launch_.clocks.boot == boot_id() && !path.starts_with("/dev/shm/"))) return call.answer(1);
  if (files_) {
    files_->say(
        fmt::format("writes {:?}, which only its own machine has. If another process needs that file, put "
                    "it on a shared file system",
                    path),
        FileCall::kOnceInJob);
  }
  call.answer(0);
}

void Runner::serve_process(const HeldCall& call) {
  if (!has_started_) return call.answer();
  if (call.number != SYS_setsid && call.number != SYS_setpgid) return death_signal_.serve(call, worker_);
  if (has_left_group_ || !leaves_group(call)) return call.answer();
  origin_.ask(call.thread(),
              LeaveGroupCall{.leaves_session = call.number == SYS_setsid,
                             .needs_deputy = members_of(guest_.group.here) != std::vector{worker_}},
              [=, this](const FileAnswer& got) {
                has_left_group_ |= got.result == 0;
                call.answer();
              });
}

// Whether the worker is about to make a group of its own, or to join a descendant's.
bool Runner::leaves_group(const HeldCall& call) const {
  const auto is_own = [&](pid_t pid) { return pid == 0 || pid == launch_.rights.pid; };
  if (tgkill(worker_, call.thread(), 0) != 0 || getpgid(worker_) != guest_.group.here) return false;
  if (call.number == SYS_setpgid && !is_own(call.arguments[0])) return false;
  if (call.number == SYS_setsid || is_own(call.arguments[1])) return guest_.group.here != worker_;
  return std::ranges::any_of(members(), [&](pid_t each) {
    return getpgid(each) != guest_.group.here && getsid(each) == getsid(worker_) &&
           group_in_node(each) == static_cast<pid_t>(call.arguments[1]);
  });
}

std::vector<pid_t> Runner::members() const {
  std::ifstream all(fmt::format("/proc/self/fd/{}/cgroup.procs", admission_.cgroup.get()));
  return {std::istream_iterator<pid_t>(all), {}};
}

std::vector<pid_t> Runner::members_of(pid_t group) const {
  std::vector<pid_t> found = members();
  std::erase_if(found, [&](pid_t each) { return getpgid(each) != group; });
  return found;
}

}  // namespace

void set_oom_score(const std::string& score) {
  std::ignore = write(os::open_proc(getpid(), "oom_score_adj", O_WRONLY).get(), score.data(), score.size());
}

std::optional<Launch> accept_guest(Channel& agent, Stage& stage, bool needs_allocation) try {
  std::optional<Message> first = agent.await();
  if (!first) return std::nullopt;
  auto& launch = std::get<Launch>(*first);
  if (needs_allocation && launch.rights.uid != 0) check_allocation(launch.rights);
  if (!launch.is_move()) return std::move(launch);
  if (launch.image.machine != describe_machine()) {
    agent.send(Refused{"the processor or the kernel is of another kind", true});
    return std::nullopt;
  }
  // The pages are the user's to pay for.
  for (const std::string& cgroup : launch.rights.cgroups) join(cgroup);
  set_oom_score(launch.rights.oom_score);
  stage.fill(launch.image, agent);
  return std::move(launch);
} catch (const std::exception& error) {
  agent.send(Refused{error.what()});
  return std::nullopt;
}

void run_guest(Channel& channel, Launch& launch, Stage& stage, const char* run_dir) {
  Runner runner(channel, launch, stage);
  try {
    runner.start(run_dir);
  } catch (const std::exception& error) {
    return channel.send(Refused{error.what()});
  }
  runner.serve();
  channel.drain();
}

}  // namespace keyspan::spread
