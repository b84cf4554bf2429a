#include "differential/actor.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/msg.h>
#include <sys/shm.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <system_error>
#include <utility>

namespace differential {
namespace {

constexpr size_t kPage = 4096;

Reply outcome(int64_t value) { return {.value = value, .error = value < 0 ? errno : 0}; }

template <typename... Arguments>
void add_details(Reply& reply, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  const size_t used = strlen(reply.details.data());
  fmt::format_to_n(&reply.details[used], reply.details.size() - used - 1, format,
                   std::forward<Arguments>(arguments)...);
}

template <typename T>
T* pointer(const Step& step, T* object) {
  return step.null_pointer ? nullptr : object;
}

union Status {
  ipc_perm owners;
  semid_ds set;
  msqid_ds queue;
  shmid_ds segment;
};

int control(const Request& request, int command, Status* status) {
  if (request.step.kind == Kind::kSet) return semctl(request.id, 0, command, status);
  if (request.step.kind == Kind::kQueue)
    return msgctl(request.id, command, reinterpret_cast<msqid_ds*>(status));
  return shmctl(request.id, command, reinterpret_cast<shmid_ds*>(status));
}

Reply get(const Request& request) {
  const Step& step = request.step;
  const key_t key = step.key == 0 ? IPC_PRIVATE : request.key_base + step.key;
  if (step.kind == Kind::kSet) return outcome(semget(key, step.size, step.flags));
  return outcome(step.kind == Kind::kQueue ? msgget(key, step.flags) : shmget(key, step.size, step.flags));
}

// Times are reduced to whether they are set.
Reply stat(const Request& request) {
  Status status{.queue = {}};
  Reply reply = outcome(control(request, IPC_STAT, pointer(request.step, &status)));
  if (reply.error) return reply;
  const ipc_perm& owners = status.owners;
  add_details(reply, " key={} owner={}:{} creator={}:{} mode={:#o}",
              owners.__key ? int64_t{owners.__key} - request.key_base : 0, owners.uid, owners.gid,
              owners.cuid, owners.cgid, owners.mode);
  if (request.step.kind == Kind::kSet) {
    const semid_ds& set = status.set;
    add_details(reply, " nsems={} otime={} ctime={}", set.sem_nsems, set.sem_otime != 0, set.sem_ctime != 0);
  } else if (request.step.kind == Kind::kQueue) {
    const msqid_ds& queue = status.queue;
    add_details(reply, " qnum={} cbytes={} qbytes={} stime={} rtime={} ctime={} lspid,lrpid:", queue.msg_qnum,
                queue.__msg_cbytes, queue.msg_qbytes, queue.msg_stime != 0, queue.msg_rtime != 0,
                queue.msg_ctime != 0);
    reply.pids = {queue.msg_lspid, queue.msg_lrpid};
  } else {
    const shmid_ds& segment = status.segment;
    add_details(reply, " segsz={} nattch={} atime={} dtime={} ctime={} cpid,lpid:", segment.shm_segsz,
                segment.shm_nattch, segment.shm_atime != 0, segment.shm_dtime != 0, segment.shm_ctime != 0);
    reply.pids = {segment.shm_cpid, segment.shm_lpid};
  }
  return reply;
}

Reply set_owner(const Request& request) {
  const Step& step = request.step;
  Status status{.queue = {}};
  status.owners.uid = step.user;
  status.owners.gid = step.group;
  status.owners.mode = step.flags;
  if (step.kind == Kind::kQueue) status.queue.msg_qbytes = step.size;
  return outcome(control(request, IPC_SET, pointer(step, &status)));
}

Reply control_with_number(const Request& request) {
  const Step& step = request.step;
  if (step.kind != Kind::kSet) return outcome(control(request, step.command, nullptr));
  Reply reply = outcome(semctl(request.id, step.number, step.command, static_cast<int>(step.value)));
  if (step.command == GETPID && !reply.error) reply = {.pids = {static_cast<pid_t>(reply.value), 0}};
  return reply;
}

Reply operate(Request request) {
  Step& step = request.step;
  sembuf* operations = pointer(step, step.operations.data());
  if (step.timeout == Timeout::kAbsent) return outcome(semop(request.id, operations, step.size));
  timespec limit{};
  if (step.timeout == Timeout::kLong) limit.tv_sec = 3600;
  if (step.timeout == Timeout::kShort) limit.tv_nsec = 100'000;
  if (step.timeout == Timeout::kInvalid) limit.tv_nsec = -1;
  return outcome(
      semtimedop(request.id, operations, step.size, step.timeout == Timeout::kNull ? nullptr : &limit));
}

Reply transfer_all(Request request) {
  Step& step = request.step;
  const bool reading = step.action == Action::kGetAll;
  Reply reply = outcome(semctl(request.id, 0, reading ? GETALL : SETALL, pointer(step, step.values.data())));
  if (reading && !reply.error) add_details(reply, " values={}", fmt::join(step.values, ","));
  return reply;
}

struct Message {
  long type;
  std::array<char, 8193> text;
};

// The step's number, which the tester sets, tells messages apart.
Reply send_message(const Request& request) {
  const Step& step = request.step;
  Message message{.type = step.value};
  for (size_t i = 0; i < message.text.size(); i++) message.text[i] = static_cast<char>(step.number + i % 251);
  return outcome(msgsnd(request.id, pointer(step, &message), step.size, step.flags));
}

// Hashes the whole buffer, so that writing too much shows too.
Reply receive_message(const Request& request) {
  const Step& step = request.step;
  Message message{};
  Reply reply = outcome(msgrcv(request.id, pointer(step, &message), step.size, step.value, step.flags));
  const size_t hash = std::hash<std::string_view>{}({message.text.data(), message.text.size()});
  if (!reply.error) add_details(reply, " type={} text={:08x}", message.type, hash & 0xffffffff);
  return reply;
}

void become(uid_t user, gid_t group) {
  checked(seteuid(0), "seteuid");
  checked(setegid(group), "setegid");
  checked(seteuid(user), "seteuid");
}

class Actor {
 public:
  Actor(std::string socket_path, int connection)
      : socket_path_(std::move(socket_path)), connection_(connection) {}

  [[noreturn]] void serve() {
    hold_lifeline();
    Reply reply = connection_ < 0 ? join() : warm_up();
    Request request;
    while (send(connection_, &reply, sizeof reply, MSG_NOSIGNAL) > 0 &&
           TEMP_FAILURE_RETRY(recv(connection_, &request, sizeof request, 0)) == sizeof request) {
      reply = perform(request);
    }
    _exit(0);
  }

 private:
  struct View {
    char* base = nullptr;
    size_t size = 0;
    bool writable = false;
  };

  static constexpr int kLifeline = 100;

  // Makes this process the only writer of a new pipe.
  static void hold_lifeline() {
    std::array<int, 2> ends{};
    checked(pipe(ends.data()), "pipe");
    checked(dup3(ends[1], kLifeline, O_CLOEXEC), "dup3");
    for (int end : ends) close(end);
  }

  // Gets any set-up of a first call done, so that a later sleep belongs to the call itself.
  static Reply warm_up() {
    semctl(0, 0, GETVAL);
    return {};
  }

  Reply join() {
    const uid_t user = geteuid();
    const sockaddr_un address = socket_address(socket_path_);
    connection_ = checked(socket(AF_UNIX, SOCK_SEQPACKET, 0), "socket");
    checked(seteuid(0), "seteuid");
    checked(connect(connection_, reinterpret_cast<const sockaddr*>(&address), sizeof address), "connect");
    checked(seteuid(user), "seteuid");
    warm_up();
    return {.value = getpid()};
  }

  Reply fork_actor() {
    if (checked(fork(), "fork") > 0) return {};
    close(connection_);
    hold_lifeline();
    return join();
  }

  Reply exec_self() const {
    become(0, 0);
    const std::string connection = std::to_string(connection_);
    std::array<char, 4096> path{};
    checked(readlink("/proc/self/exe", path.data(), path.size() - 1), "readlink");
    return outcome(
        execl(path.data(), path.data(), "--actor", socket_path_.c_str(), connection.c_str(), nullptr));
  }

  static Reply attach(const Request& request, View& view) {
    alignas(kPage) static std::array<char, kPage> taken;
    void* base = shmat(request.id, request.step.number != 0 ? taken.data() : nullptr, request.step.flags);
    if (base == reinterpret_cast<void*>(-1)) return outcome(-1);
    shmid_ds status{};
    const Reply reply = outcome(shmctl(request.id, IPC_STAT, &status));
    view = {static_cast<char*>(base), (status.shm_segsz + kPage - 1) / kPage * kPage,
            !(request.step.flags & SHM_RDONLY)};
    return reply;
  }

  static Reply access(const Step& step, const View& view) {
    if (view.size == 0) return {};
    volatile char* byte = view.base + step.size % view.size;
    if (step.action == Action::kStore && view.writable) *byte = static_cast<char>(step.value);
    return {.value = static_cast<unsigned char>(*byte)};
  }

  Reply perform(const Request& request) {
    const Step& step = request.step;
    View& view = views_.at(step.view);
    switch (step.action) {
      case Action::kGet:
        return get(request);
      case Action::kStat:
        return stat(request);
      case Action::kSetOwner:
        return set_owner(request);
      case Action::kRemove:
        return outcome(control(request, IPC_RMID, nullptr));
      case Action::kControl:
        return control_with_number(request);
      case Action::kSemop:
        return operate(request);
      case Action::kGetAll:
      case Action::kSetAll:
        return transfer_all(request);
      case Action::kSend:
        return send_message(request);
      case Action::kReceive:
        return receive_message(request);
      case Action::kAttach:
        return attach(request, view);
      case Action::kDetach:
        return outcome(shmdt(std::exchange(view, {}).base));
      case Action::kLoad:
      case Action::kStore:
        return access(step, view);
      case Action::kBecome:
        become(step.user, step.group);
        return warm_up();
      case Action::kExec:
        return exec_self();
      case Action::kFork:
        return fork_actor();
      case Action::kWatch:
        return outcome(watched_ = open(fmt::format("/proc/{}/fd/{}", request.id, kLifeline).c_str(),
                                       O_RDONLY | O_CLOEXEC));
      case Action::kAwaitEnd: {
        char byte = 0;
        const Reply reply = outcome(read(watched_, &byte, 1));
        close(watched_);
        return reply;
      }
      default:
        _exit(0);
    }
  }

  std::string socket_path_;
  int connection_;
  int watched_ = -1;
  std::array<View, kViews> views_;
};

}  // namespace

void run_actor(const std::string& socket_path, int connection) {
  signal(SIGCHLD, SIG_IGN);
  signal(SIGUSR1, [](int) {});
  Actor(socket_path, connection).serve();
}

sockaddr_un socket_address(const std::string& path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  path.copy(address.sun_path, sizeof address.sun_path - 1);
  return address;
}

long checked(long result, const char* what) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), what);
  return result;
}

}  // namespace differential
