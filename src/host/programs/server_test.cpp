// The server against a client that speaks the slot protocol by hand, well and badly. The shim's side is
// covered by tests/conformance.

#include "programs/server.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/ptrace.h>
#include <sys/sem.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <cstring>
#include <random>

#include "abi/slot.h"
#include "os/packet.h"
#include "os/unix_socket.h"
#include "sysv/home/table.h"

namespace keyspan::programs {
namespace {

constexpr Origin kSelf{1, 1};
constexpr uint32_t kNobody = 65534;

// One unreplicated shard, and no pages.
struct LoneHome final : ShardPort, Step, sysv::PageHooks {
  void submit(ShardId, Bytes command) override { commands.push_back(std::move(command)); }
  void notify(const Origin&, Bytes notice) override { notices.push_back(std::move(notice)); }
  void free_segment(const SegmentInfo&, std::function<void()>) override {}

  void run() {
    keeper = kSelf;
    while (!commands.empty()) {
      for (const Bytes& command : std::exchange(commands, {})) table->apply(kSelf, command, *this);
      for (const Bytes& notice : std::exchange(notices, {})) caller.on_notice(0, notice);
    }
  }

  const Settings settings{.object_shards = 1};
  std::unique_ptr<Machine> table = sysv::make_table({.settings = settings});
  sysv::Caller caller{settings, kSelf, *this, *this};
  std::vector<Bytes> commands, notices;
};

struct Client {
  Welcome welcome;
  std::array<os::Fd, 2> files;
  Slot* slot = nullptr;
  Bell* bell = nullptr;

  void submit(const Frame& frame) const {
    slot->frame = frame;
    slot->progress = Progress::Polling;
    ++slot->submitted;
    bell->mark(welcome.slot);
  }
  bool done() const { return slot->progress == Progress::Done; }
};

class ServerTest : public testing::Test, os::Task {
 protected:
  void SetUp() override {
    os::must(unshare(CLONE_NEWIPC), "make an IPC namespace (run as root)");
    ASSERT_EQ(semget(IPC_PRIVATE, 4, 0666), kExitBellId);
    std::string name = testing::TempDir() + "programs-XXXXXX";
    folder_ = mkdtemp(name.data());
    std::filesystem::permissions(folder_, std::filesystem::perms::all);
    serve({2, 1 << 22});
  }
  void TearDown() override { std::filesystem::remove_all(folder_); }

  void serve(PidRange pids) {
    server_.reset();
    loop_.emplace();
    server_.emplace(*loop_, home_.caller, home_.settings, folder_, pids, Namespaces{pid_namespace_.get()});
  }

  struct TurnIsOver {};  // a loop that is stopped cannot run again
  bool poll() override {
    if (!home_is_slow_) home_.run();
    throw TurnIsOver();
  }
  Time prepare_to_sleep() override { return Time::min(); }
  void turn() { EXPECT_THROW(loop_->run(*this), TurnIsOver); }

  os::Fd knock() { return os::connect_unix(folder_ / kSocketName, SOCK_SEQPACKET); }

  Client greet(const os::Fd& socket, Hello hello = {.tid = gettid(), .image = 1}) {
    send(socket.get(), &hello, sizeof(hello), 0);
    Client client;
    std::array<os::Fd, 2> files;
    while (os::receive_packet(socket.get(), &client.welcome, sizeof(Welcome), files) < 0) {
      if (!is_child_) turn();
    }
    if (client.welcome.error != 0) return client;
    const auto map = [](int file, size_t size) {
      return mmap(nullptr, size, PROT_WRITE, MAP_SHARED, file, 0);
    };
    client.slot = static_cast<Slot*>(map(files[0].get(), sizeof(Slot) + client.welcome.limits.capacity));
    client.bell = static_cast<Bell*>(map(files[1].get(), sizeof(Bell)));
    client.files = std::move(files);
    return client;
  }

  int64_t call(const Client& client, const Frame& frame) {
    client.submit(frame);
    while (!client.done()) turn();
    return client.slot->frame.result;
  }

  // A process that does nothing until it is killed.
  static pid_t start_idler() {
    const pid_t child = fork();
    if (child == 0) _exit(pause());
    return child;
  }

  std::filesystem::path folder_;
  const os::Fd pid_namespace_{open("/proc/self/ns/pid", O_RDONLY)};
  LoneHome home_;
  bool home_is_slow_ = false;
  bool is_child_ = false;  // and so must leave the loop to its parent
  std::optional<os::EventLoop> loop_;
  std::optional<Server> server_;
};

struct MockObserver : ProcessObserver {
  MOCK_METHOD(void, on_exec, (ProcessId), (override));
  MOCK_METHOD(void, on_exit, (ProcessId), (override));
};

TEST_F(ServerTest, ServesCallsAndCountsThem) {
  const Client client = greet(knock());
  const int32_t set = call(client, {.op = Op::Semget, .flags = 0600, .size = 1});
  EXPECT_EQ(call(client, {.op = Op::Semctl, .id = set, .flags = SETVAL, .value = 7}), 0);
  EXPECT_EQ(call(client, {.op = Op::Semctl, .id = set, .flags = GETVAL}), 7);
  EXPECT_EQ(server_->stats()[static_cast<size_t>(Op::Semctl)].count, 2);
}

TEST_F(ServerTest, RefusesAPidOutsideTheRange) {
  serve({1 << 23, 100});
  EXPECT_THAT(greet(knock()).welcome.refusal, testing::HasSubstr("outside this node's range"));
}

TEST_F(ServerTest, RefusesAnotherProtocol) {
  EXPECT_EQ(greet(knock(), {.protocol = kSlotProtocol + 1}).welcome.error, EPROTO);
}

TEST_F(ServerTest, RefusesAThreadOfAnotherProcess) {
  const pid_t other = start_idler();
  EXPECT_EQ(greet(knock(), {.tid = other, .image = 1}).welcome.error, EPERM);
  kill(other, SIGKILL);
  waitpid(other, nullptr, 0);
}

TEST_F(ServerTest, RightsGainedAfterConnectingDoNotCount) {
  ASSERT_EQ(seteuid(kNobody), 0);
  const os::Fd socket = knock();
  ASSERT_EQ(seteuid(0), 0);
  EXPECT_EQ(greet(socket).welcome.error, EPERM);
}

TEST_F(ServerTest, SharedMemoryCannotShrink) {
  const Client client = greet(knock());
  for (const os::Fd& file : client.files) EXPECT_EQ(ftruncate(file.get(), 0), -1);
}

TEST_F(ServerTest, SilentConnectionsHoldNobodyUp) {
  std::vector<os::Fd> silent(100);
  for (os::Fd& socket : silent) socket = knock();
  EXPECT_GE(call(greet(knock()), {.op = Op::Msgget, .flags = 0600}), 0);
}

TEST_F(ServerTest, SurvivesJunkInASlot) {
  const Client client = greet(knock());
  for (const Op op : {Op::Semget, Op::Msgget, Op::Shmget}) call(client, {.op = op, .flags = 0600, .size = 2});
  std::mt19937_64 random(1);
  const auto word = [&]() -> int64_t { return random() % 4 == 0 ? random() : random() % 20; };
  for (int i = 0; i < 20000; ++i) {
    std::generate_n(reinterpret_cast<int16_t*>(client.slot->data()), 64, word);
    std::memset(static_cast<void*>(client.bell), static_cast<int>(random()), sizeof(Bell));
    client.submit({.op = static_cast<Op>(word()),
                   .id = static_cast<int32_t>(word() / 8),
                   .flags = static_cast<int32_t>(word()),
                   .number = static_cast<int32_t>(word()),
                   .value = word(),
                   .size = static_cast<uint64_t>(word()),
                   .timeout = word(),
                   .length = static_cast<uint64_t>(random() % 2 * word())});
    client.slot->attention = kSignalled;
    while (!client.done()) turn();
  }
  EXPECT_GE(call(client, {.op = Op::Msgget, .flags = 0600}), 0);
}

TEST_F(ServerTest, AFalseRingOfTheExitBellEndsNobody) {
  testing::StrictMock<MockObserver> observer;
  server_->add_observer(observer);
  ASSERT_TRUE(server_->identify_thread(gettid()).ok());
  for (int semaphore = 0; semaphore < 4; ++semaphore) semctl(kExitBellId, semaphore, SETVAL, 1);
  server_->notice_deaths();
  EXPECT_EQ(server_->process_count(), 1);
}

TEST_F(ServerTest, SeesAnExitThatRingsNoBell) {
  testing::StrictMock<MockObserver> observer;
  server_->add_observer(observer);
  const pid_t child = start_idler();
  EXPECT_CALL(observer, on_exit(server_->identify_thread(child)->process));
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
  turn();
}

TEST_F(ServerTest, ANewImageEndsTheOldOnesSlots) {
  testing::StrictMock<MockObserver> observer;
  server_->add_observer(observer);
  const Client old = greet(knock());
  EXPECT_CALL(observer, on_exec);
  greet(knock(), {.tid = gettid(), .image = 2});
  EXPECT_EQ(old.slot->closed, 1);
}

// The home would take it for a call that was made after the claim.
class HaltedCaller : public ServerTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(ByASignalOrADebugger, HaltedCaller, testing::Bool());

TEST_P(HaltedCaller, ItsCallDoesNotFollowAnothersClaim) {
  const bool is_traced = GetParam();
  const Client client = greet(knock());
  const auto set = static_cast<int32_t>(call(client, {.op = Op::Semget, .flags = 0600, .size = 1}));
  const auto queue = static_cast<int32_t>(call(client, {.op = Op::Msgget, .flags = 0600}));
  ASSERT_EQ(call(client, {.op = Op::Msgsnd, .id = queue, .value = 1}), 0);
  const pid_t child = fork();
  if (child == 0) {
    is_child_ = true;
    const Client own = greet(knock());
    if (is_traced && ptrace(PTRACE_TRACEME, 0, 0, 0) != 0) _exit(1);
    raise(SIGSTOP);
    own.slot->began = Intent::now(set).began;
    own.submit({.op = Op::Semctl, .id = set, .flags = SETVAL, .value = 1});
    _exit(raise(SIGSTOP));
  }
  while (waitpid(child, nullptr, WUNTRACED | WNOHANG) == 0) turn();
  home_is_slow_ = true;
  client.submit({.op = Op::Msgrcv, .id = queue});
  while (home_.commands.empty()) turn();
  ASSERT_EQ(is_traced ? ptrace(PTRACE_CONT, child, 0, 0) : kill(child, SIGCONT), 0);
  waitpid(child, nullptr, WUNTRACED);
  home_.run();
  home_is_slow_ = false;
  EXPECT_TRUE(client.done());
  turn();
  EXPECT_EQ(call(client, {.op = Op::Semctl, .id = set, .flags = GETVAL}), 0);
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
}

}  // namespace
}  // namespace keyspan::programs
