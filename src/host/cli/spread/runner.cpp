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

#include "abi/spread_marks.h"
#include "cli/spread/clocks.h"
#include "cli/spread/death_signal.h"
#include "cli/spread/held_calls.h"
#include "cli/spread/parts.h"
#include "cli/spread/poller.h"
#include "cli/spread/remote_files.h"
#include "os/pidfd.h"
#include "os/proc.h"
#include "os/spare_pids.h"
#include "shim/runtime/kernel.h"
#include "tracer/guest.h"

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

void make_mark(const fs::path& mark) {
  os::must(os::Fd(creat(mark.c_str(), 0444)).get(), "cannot write in the run directory");
}

class Runner {
 public:
  Runner(Channel& channel, Launch& launch) : channel_(channel), launch_(launch) {}
  Runner(const Runner&) = delete;
  ~Runner();

  // Throws only if the worker has not run.
  void start(const char* run_dir);
  void serve();

 private:
  void start_copier();
  void note_parent(pid_t parent);
  std::vector<os::Fd> forward_files();
  os::Fd open_in_cgroup(const char* name, int flags) const;
  bool follow_start();
  std::string obstacle_at(int status) const;
  void on_end(int status);
  void serve_process(const HeldCall& call);
  bool stand_in_may_follow(const HeldCall& call) const;
  std::vector<pid_t> members_of(pid_t group) const;
  void on_message(Message& message);
  int send_signal(Signal signal) const;
  int look();
  void kill_all();
  void reap();
  bool has_processes() const;

  Channel& channel_;
  Launch& launch_;
  Poller poller_;
  LocalPipes pipes_{channel_};
  tracer::Guest& guest_ = tracer::make_guest();
  OriginCalls origin_{channel_};
  Copier copier_;
  PipeCalls pipe_calls_{launch_, origin_, pipes_, copier_};
  FileCalls file_calls_{origin_, copier_};
  std::optional<RemoteFiles> files_;
  HeldCalls held_calls_{launch_,     guest_,      origin_,
                        file_calls_, pipe_calls_, pipes_,
                        copier_,     files_,      std::bind_front(&Runner::serve_process, this)};
  DeathSignal death_signal_{origin_};
  bool has_tracer_ = true;
  enter::Admission admission_;
  enter::Helper tracer_;
  os::Fd events_;
  os::Fd report_;
  os::Fd signals_;
  fs::path mark_;
  fs::path group_mark_;
  bool has_started_ = false;
  bool has_left_group_ = false;  // so the stand-in's group stands for the worker's new one
  pid_t worker_ = 0;
  std::optional<int> status_;
  std::optional<Sync> sync_due_;
};

Runner::~Runner() {
  kill_all();
  if (!status_) unlink(mark_.c_str());
  unlink(group_mark_.c_str());
  while (wait(nullptr) > 0) continue;
}

// In this order, so that no process sees its files fail.
void Runner::kill_all() {
  if (worker_ != 0) std::ignore = write(open_in_cgroup("cgroup.kill", O_WRONLY).get(), "1", 1);
  if (files_) files_->disconnect();
}

os::Fd Runner::open_in_cgroup(const char* name, int flags) const {
  return os::Fd(openat(admission_.cgroup.get(), name, flags | O_CLOEXEC));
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
  std::vector<os::Fd> pipes = forward_files();
  if (launch_.has_strict_saves) enter::choose_strict_saves();
  tracer_ = enter::fork_tracer(admission_);
  events_ = open_in_cgroup("cgroup.events", O_RDONLY);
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
  worker_ =
      os::must(syscall(SYS_clone3, &arguments, sizeof arguments), "cannot start a process with its pid");
  if (worker_ == 0) {
    report_ = {};
    if (files_) files_->disconnect();  // or our copy of the device would keep our own exit waiting
    become_worker(launch_, admission_, tracer_.socket, std::move(pipes), files_ ? files_->folder() : -1,
                  std::move(report));
  }
  guest_.host_pid = worker_;
  os::must(ptrace(PTRACE_SEIZE, worker_, 0, PTRACE_O_TRACEEXEC | PTRACE_O_EXITKILL), "cannot hold its start");
  start_copier();
  mark_ = fs::path(run_dir) / kGuestMarks / std::to_string(rights.pid);
  group_mark_ = mark_.native() + kGroupMark;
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

// Only now, since a process with threads can enter no time namespace.
void Runner::start_copier() {
  os::must(setns(os::open_proc(getpid(), "ns/pid").get(), CLONE_NEWPID), "cannot start a thread");
  copier_.start();
  os::must(setns(admission_.init.get(), CLONE_NEWPID), "cannot enter the node");
}

// Gives the worker's end of each pipe.
std::vector<os::Fd> Runner::forward_files() {
  if (launch_.files.size() > kMostFiles) throw std::runtime_error("it has too many files open");
  std::vector<os::Fd> workers_ends(launch_.files.size());
  for (uint32_t stream = 0; stream < launch_.files.size(); ++stream) {
    const OpenFile& file = launch_.files[stream];
    if (file.way == OpenFile::Way::Reopen) continue;
    if (file.is_regular()) {
      if (!files_) files_.emplace(launch_, origin_, file_calls_, copier_);
      held_calls_.add(stream, files_->identity_of(stream));
      continue;
    }
    const int end = (workers_ends[stream] = pipes_.add(stream, file.is_input())).get();
    fcntl(end, F_SETFL, file.flags & (O_NONBLOCK | O_APPEND));
    // Or else the worker could not open /dev/stdout.
    os::must(fchown(end, launch_.rights.uid, launch_.rights.gid), "cannot give a pipe to its user");
    held_calls_.add(stream, tracer::identity_of(getpid(), end));
  }
  return workers_ends;
}

void Runner::serve() {
  for (int timeout_ms = -1; !channel_.is_broken(); timeout_ms = look()) {
    std::vector<pollfd> watched{{channel_.socket(), channel_.events()},
                                {has_tracer_ ? tracer_.socket.get() : -1, POLLIN},
                                {files_ ? files_->device() : -1, POLLIN},
                                {signals_.get(), POLLIN},
                                {copier_.finished(), POLLIN},
                                {status_ ? events_.get() : -1, POLLPRI}};
    held_calls_.watch(watched);
    const size_t own = watched.size();
    if (has_started_) pipes_.watch(watched);
    poller_.wait(watched, channel_.has_message() ? 0 : timeout_ms);
    channel_.flush();
    const auto [held_call, file_call, news, copy] = std::tie(watched[1], watched[2], watched[3], watched[4]);
    if (has_started_) pipes_.serve(std::span(watched).subspan(own));
    for (signalfd_siginfo info{}; news.revents != 0 && read(news.fd, &info, sizeof info) > 0;) continue;
    if (!has_started_ && news.revents != 0 && !follow_start()) return;
    if (copy.revents != 0) copier_.finish();
    if (held_call.revents != 0) has_tracer_ = held_calls_.serve(held_call.fd);
    if (file_call.revents != 0) files_->serve();
    while (std::optional<Message> message = channel_.receive()) on_message(*message);
    if (!has_started_) continue;
    if (sync_due_) {
      if (files_) files_->catch_up();
      pipes_.catch_up(false);
      channel_.send(*std::exchange(sync_due_, std::nullopt));
    }
    const bool had_ended = status_.has_value();
    if (news.revents != 0) reap();
    if (!status_) continue;
    const bool is_last = !has_processes();
    if (had_ended && !is_last) continue;
    pipe_calls_.look(true);
    pipes_.catch_up(true);
    channel_.send(Ended{*status_, is_last});
    if (is_last) return;
  }
}

// False if the worker is refused. After its exec it stays in our stop until Started comes back.
bool Runner::follow_start() {
  for (int status = 0; !has_started_ && waitpid(worker_, &status, WNOHANG) > 0;) {
    if (const int event = status >> 16; WIFSTOPPED(status) && event != PTRACE_EVENT_EXEC) {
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
    channel_.send(Started{});
  }
  return true;
}

// The path may have changed between the worker's look and its exec.
std::string Runner::obstacle_at(int status) const try {
  if (WIFSTOPPED(status) && !launch_.is_script)
    check_program(os::open_proc(worker_, "exe", O_PATH).get(), launch_.program_id);
  std::string why(PATH_MAX, '\0');
  why.resize(std::max<ssize_t>(recv(report_.get(), why.data(), why.size(), MSG_DONTWAIT), 0));
  return why;
} catch (const std::runtime_error& error) {
  return error.what();
}

void Runner::on_message(Message& message) {
  poller_.note(message);
  if (std::holds_alternative<Started>(message)) ptrace(PTRACE_DETACH, worker_, 0, 0);
  if (const auto* flow = std::get_if<Flow>(&message)) pipes_.on_flow(*flow);
  if (const auto* sync = std::get_if<Sync>(&message)) sync_due_ = *sync;
  if (const auto* adopted = std::get_if<Adopted>(&message)) note_parent(adopted->parent);
  if (const auto* answer = std::get_if<FileAnswer>(&message)) origin_.on_answer(*answer);
  if (const auto* signal = std::get_if<Signal>(&message)) {
    const int error = signal->is_death_signal && !death_signal_.is_wanted(worker_) ? 0 : send_signal(*signal);
    if (signal->is_last) kill_all();
    origin_.look(true);
    channel_.send(Done{error});
  }
}

// Gives the soonest time-out for poll, in which -1 is never. Each may give the later ones work.
int Runner::look() {
  const std::array timeouts{held_calls_.look(), pipe_calls_.look(), files_ ? files_->finish_closes() : -1,
                            origin_.look()};
  return std::ranges::min(timeouts, std::less<unsigned>());
}

// With the user's rights, except that no worker survives its stand-in.
int Runner::send_signal(Signal signal) const {
  if (has_left_group_ && std::exchange(signal.for_group, false)) {
    signal.for_new_group = status_ || getpgid(worker_) == worker_;  // its call may have yet to go on
    signal.sender = 0;
  }
  const pid_t target = signal.for_new_group ? -worker_ : signal.for_group ? -guest_.group.here : worker_;
  if (signal.number == SIGKILL && !status_ && !signal.for_new_group) kill(worker_, SIGKILL);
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

void Runner::serve_process(const HeldCall& call) {
  if (!has_started_) return call.answer();
  if (call.number != SYS_setsid && call.number != SYS_setpgid) return death_signal_.serve(call, worker_);
  if (!stand_in_may_follow(call)) return call.answer();
  origin_.ask(call.thread(), LeaveGroupCall{.leaves_session = call.number == SYS_setsid},
              [=, this](const FileAnswer& got) {
                has_left_group_ |= got.result == 0;
                call.answer();
              });
}

// It must stay in the old group to pass signals on to children there, or to use a terminal for a worker that
// is no longer subject to job control.
bool Runner::stand_in_may_follow(const HeldCall& call) const {
  const auto is_own = [&](pid_t pid) { return pid == 0 || pid == launch_.rights.pid; };
  const bool suits = call.number == SYS_setsid ? std::ranges::none_of(launch_.files, &OpenFile::is_terminal)
                                               : is_own(call.arguments[0]) && is_own(call.arguments[1]);
  return suits && guest_.group.here != worker_ && members_of(guest_.group.here) == std::vector{worker_};
}

std::vector<pid_t> Runner::members_of(pid_t group) const {
  std::ifstream all(fmt::format("/proc/self/fd/{}/cgroup.procs", admission_.cgroup.get()));
  std::vector<pid_t> members;
  for (pid_t each = 0; all >> each;) {
    if (getpgid(each) == group) members.push_back(each);
  }
  return members;
}

bool Runner::has_processes() const {
  std::array<char, 128> text{};
  return pread(events_.get(), text.data(), text.size() - 1, 0) > 0 &&
         std::string_view(text.data()).starts_with("populated 1");
}

}  // namespace

void run_guest(const char* run_dir, bool needs_allocation) {
  Channel channel(STDIN_FILENO);
  std::optional<Message> first;
  for (pollfd agent{STDIN_FILENO, POLLIN}; !first && !channel.is_broken(); first = channel.receive())
    poll(&agent, 1, -1);
  if (!first) return;
  auto& launch = std::get<Launch>(*first);
  Runner runner(channel, launch);
  try {
    if (needs_allocation && launch.rights.uid != 0) check_allocation(launch.rights);
    runner.start(run_dir);
  } catch (const std::exception& error) {
    return channel.send(Refused{error.what()});
  }
  runner.serve();
  channel.drain();
}

}  // namespace keyspan::spread
