#include "warden/entry_server.h"

#include <fmt/format.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include "os/descriptors.h"
#include "os/pidfd.h"
#include "os/unix_socket.h"
#include "warden/entry_packet.h"
#include "warden/processes.h"
#include "warden/warden.h"

namespace keyspan::warden {

namespace {

namespace fs = std::filesystem;

constexpr char kStraysKilled[] =
    "processes that had been moved out of the node's cgroups could not be frozen when its lease ran out";

}  // namespace

EntryServer::EntryServer(os::EventLoop& loop, const fs::path& run_dir, Control& control, Cgroups& groups,
                         SpaceTags& tags, FindSpace find_space, AwaitLimits await_limits,
                         RunsGuest runs_guest, ListUnstarted list_unstarted, Settle settle)
    : loop_(loop),
      control_(control),
      groups_(groups),
      tags_(tags),
      find_space_(std::move(find_space)),
      await_limits_(std::move(await_limits)),
      runs_guest_(std::move(runs_guest)),
      list_unstarted_(std::move(list_unstarted)),
      settle_(std::move(settle)),
      socket_path_(run_dir / kEntrySocket),
      shim_(shim_path()),
      findings_(os::must(memfd_create("keyspan-findings", MFD_CLOEXEC), "cannot make a file in memory")) {
  // Inside the node the shim is mounted over this link. Outside, it brings in a program that was handed an
  // insider's environment, as a batch system's tasks are.
  const fs::path preloaded = run_dir / fs::path(kShimPath).filename();
  fs::remove(preloaded);
  fs::create_symlink(shim_path().replace_filename("libkeyspan-login.so"), preloaded);

  const fs::path mirror = run_dir / kMirrorSource;
  fs::create_directories(mirror);
  fs::permissions(mirror.parent_path(), fs::perms::owner_all);
  fs::permissions(mirror, fs::perms{0755});
  for (const char* folder : {kMirrorDirectory, kCopiesDirectory}) fs::create_directory(run_dir / folder);
  for (const char* folder : {kProcListings, kProcLimits}) fs::create_directories(run_dir / kIpcView / folder);

  listener_ = os::listen_unix(socket_path_, SOCK_SEQPACKET, 0600);
  // Edge-triggered, so that running out of descriptors does not make the loop spin.
  listener_watch_ = loop.watch(listener_.get(), EPOLLIN | EPOLLET, [this](uint32_t) { accept_runner(); });
}

EntryServer::~EntryServer() { dismiss("the agent is stopping"); }

void EntryServer::welcome_waiting() {
  for (const auto& [socket, runner] : runners_) welcome(*runner);
}

void EntryServer::close(std::string_view why) {
  if (!listener_) return;
  unlink(socket_path_.c_str());
  listener_watch_ = {};
  listener_ = {};
  for (const auto& [socket, runner] : std::map(runners_)) {
    if (!runner->welcomed) refuse(*runner, why);
  }
}

void EntryServer::dismiss(std::string_view why) {
  close(why);
  for (const auto& [socket, runner] : runners_) send_packet(socket, EntryPacket::Refused, why);
  runners_.clear();
}

void EntryServer::accept_runner() {
  os::Fd socket(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!socket) return;
  listener_watch_.set_events(EPOLLIN | EPOLLET);  // comes back on the next turn if more are waiting

  const int key = socket.get();
  auto runner = std::make_shared<Runner>();
  try {
    if (refusal_) throw std::runtime_error(*refusal_);
    if (runners_.size() >= control_.pids.count / 2) {
      throw std::runtime_error("the node has no pids to spare; raise pids_per_node, or use more nodes");
    }
    if (!os::has_descriptors_for(os::DescriptorUse::Program))
      throw std::runtime_error("the agent is short of descriptors; raise its limit, or use more nodes");
    ucred peer{};
    socklen_t size = sizeof peer;
    os::must(getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size), "cannot identify the caller");
    runner->pid = peer.pid;
    runner->watch =
        loop_.watch(key, EPOLLIN, [this, key](uint32_t) { on_readable(std::shared_ptr(runners_.at(key))); });
  } catch (const std::exception& error) {
    send_packet(socket.get(), EntryPacket::Refused, error.what());
    return;
  }
  runner->socket = std::move(socket);
  runners_[key] = runner;
  if (control_.runs++ == 0) os::send_signal(control_.reaper, kWakeInit);
}

void EntryServer::on_knock(const std::shared_ptr<Runner>& runner, const std::string& name) {
  const absl::StatusOr<KeySpace> own = tags_.space_of(runner->pid);
  if (!own.ok()) return refuse(*runner, std::string(own.status().message()));
  const bool is_named = own->id != sysv::kDefaultSpace;
  if (name.empty() || name == (is_named ? own->name : sysv::kDefaultSpaceName)) return admit(*runner, *own);
  if (is_named) {
    return refuse(*runner, fmt::format("a program cannot leave its space, {:?}, for {:?}", own->name, name));
  }
  find_space_(runner->pid, name, [this, weak = std::weak_ptr(runner)](const absl::StatusOr<KeySpace>& space) {
    if (const std::shared_ptr<Runner> waiting = weak.lock())
      space.ok() ? admit(*waiting, *space) : refuse(*waiting, std::string(space.status().message()));
  });
}

void EntryServer::admit(Runner& runner, const KeySpace& space) {
  try {
    const bool runs_guest = runs_guest_(runner.pid);
    runner.tag = runs_guest ? tags_.tag_for_guest(space, runner.pid) : tags_.tag_for(space);
    runner.group = groups_.hold_for(runner.pid, runs_guest, runner.tag);
    runner.lifeline = groups_.make_lifeline(runner.group);
  } catch (const std::exception& error) {
    return refuse(runner, error.what());
  }
  welcome(runner);
}

void EntryServer::refuse(const Runner& runner, std::string_view why) {
  send_packet(runner.socket.get(), EntryPacket::Refused, why);
  drop(runner);
}

void EntryServer::welcome(Runner& runner) {
  if (!runner.lifeline || control_.frozen) return;
  runner.welcomed = true;
  runner.strays_before = control_.strays_killed;
  const os::Fd lifeline = std::move(runner.lifeline);
  std::vector descriptors{control_.reaper, *runner.group, lifeline.get(), findings_.get()};
  if (runner.tag) descriptors.push_back(runner.tag->time_namespace.get());
  const std::string text = fmt::format("{} {}", runner.tag ? runner.tag->space.name : "", shim_);
  if (!send_packet(runner.socket.get(), EntryPacket::Welcome, text, descriptors)) {
    shutdown(runner.socket.get(), SHUT_RDWR);
  }
}

void EntryServer::on_readable(const std::shared_ptr<Runner>& runner) {
  const std::optional<Packet> packet = receive_packet(runner->socket.get());
  if (packet && packet->kind == EntryPacket::Knock && !std::exchange(runner->knocked, true)) {
    return await_limits_([this, weak = std::weak_ptr(runner), name = packet->text] {
      if (const std::shared_ptr<Runner> waiting = weak.lock()) on_knock(waiting, name);
    });
  }
  if (packet && packet->kind == EntryPacket::Trace && runner->welcomed)
    return start_tracer(packet->descriptors[0]);
  if (!packet || packet->kind != EntryPacket::Ended || !runner->welcomed ||
      std::exchange(runner->ended, true)) {
    drop(*runner);
    return;
  }
  if (const std::string names = list_unstarted_(packet->text); !names.empty())
    send_packet(runner->socket.get(), EntryPacket::Unstarted, names);
  runner->group.reset();
  settle_(runner->tag ? runner->tag->space.id : sysv::kDefaultSpace, [this, weak = std::weak_ptr(runner)] {
    const std::shared_ptr<Runner> waiting = weak.lock();
    if (!waiting || !listener_) return;
    const bool strays = control_.strays_killed != waiting->strays_before;
    send_packet(waiting->socket.get(), EntryPacket::Settled, strays ? kStraysKilled : "");
    drop(*waiting);
  });
}

// If this fails, the runner finds the socket closed.
void EntryServer::start_tracer(const os::Fd& socket) {
  std::string program = fs::path(shim_).parent_path().parent_path() / "bin/keyspan-enter";
  std::string mode = kTracerMode;
  const std::array<char*, 3> words{program.data(), mode.data()};
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, socket.get(), STDIN_FILENO);
  pid_t pid = 0;
  const int error = posix_spawn(&pid, words[0], &actions, nullptr, words.data(), &words.back());
  posix_spawn_file_actions_destroy(&actions);
  try {
    if (error != 0) throw std::system_error(error, std::generic_category(), program);
    Starter starter{os::Fd(os::must(os::open_pidfd(pid), "cannot open a pidfd"))};
    starter.watch = loop_.watch(starter.pidfd.get(), EPOLLIN, [this, pid](uint32_t) {
      waitpid(pid, nullptr, WNOHANG);
      starters_.erase(pid_t{pid});
    });
    starters_[pid] = std::move(starter);
  } catch (const std::exception& failure) {
    spdlog::error("cannot start a tracer: {}", failure.what());
  }
}

void EntryServer::drop(const Runner& runner) { control_.runs -= runners_.erase(runner.socket.get()); }

}  // namespace keyspan::warden
