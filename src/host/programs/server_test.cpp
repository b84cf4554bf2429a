// The server against a client that speaks the slot protocol by hand, well and badly. The shim's side is
// covered by tests/conformance.

#include "programs/server.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/sem.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <cstring>
#include <random>
#include <thread>

#include "abi/slot.h"
#include "os/packet.h"
#include "os/unix_socket.h"
#include "sysv/home/table.h"
#include "sysv/testing/stopped_clock.h"

namespace keyspan::programs {
namespace {

constexpr Origin kSelf{1, 1};
constexpr uint32_t kNobody = 65534;
constexpr Ticket kTicket = 1;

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
  const sysv::StoppedClock clock;
  sysv::Caller caller{settings, kSelf, clock, *this, *this};
  std::vector<Bytes> commands, notices;
};

struct Client {
  Welcome welcome;
  os::Fd file;
  Slot* slot = nullptr;
};

class ServerTest : public testing::Test, os::Task {
 protected:
  void SetUp() override {
    os::must(unshare(CLONE_NEWIPC), "make an IPC namespace (run as root)");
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
    home_.run();
    throw TurnIsOver();
  }
  Time prepare_to_sleep() override { return Time::min(); }
  void turn() { EXPECT_THROW(loop_->run(*this), TurnIsOver); }

  os::Fd knock() { return os::connect_unix(folder_ / kSocketName, SOCK_SEQPACKET); }

  Client greet(const os::Fd& socket, Hello hello = {.tid = gettid(), .image = 1}) {
    send(socket.get(), &hello, sizeof(hello), 0);
    Client client;
    while (os::receive_packet(socket.get(), &client.welcome, sizeof(Welcome), {&client.file, 1}) < 0) turn();
    if (client.welcome.error != 0 || hello.image == 0) return client;
    client.slot = static_cast<Slot*>(mmap(nullptr, sizeof(Slot) + client.welcome.limits.capacity, PROT_WRITE,
                                          MAP_SHARED, client.file.get(), 0));
    return client;
  }

  int64_t call(const Client& client, const Frame& frame, Ticket ticket = kTicket) {
    if (!call_file_) call_file_ = greet(knock(), {}).file;
    client.slot->ticket = ticket;
    client.slot->frame = frame;
    const std::jthread serving([this](const std::stop_token& end) {
      for (; !end.stop_requested(); sched_yield()) turn();
    });
    Outcome outcome;
    const long returned = ioctl(call_file_.get(), ioctl_command(kTicket, sizeof(outcome)), &outcome);
    EXPECT_NE(returned, -1);
    const int64_t result = from_answer(returned);
    return result == 0 && gives_outcome(frame.op) ? outcome.value : result;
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
  os::Fd call_file_;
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
  EXPECT_EQ(ftruncate(client.file.get(), 0), -1);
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
    call(client, {.op = static_cast<Op>(word()),
                  .id = static_cast<int32_t>(word() / 8),
                  .flags = static_cast<int32_t>(word()),
                  .number = static_cast<int32_t>(word()),
                  .value = word(),
                  .size = static_cast<uint64_t>(word()),
                  .timeout = word(),
                  .length = static_cast<uint64_t>(random() % 2 * word()),
                  .handled = 1});
  }
  EXPECT_GE(call(client, {.op = Op::Msgget, .flags = 0600}), 0);
}

TEST_F(ServerTest, SeesAnExitThatWasNotHeld) {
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

TEST_F(ServerTest, AFrameThatAHandlerHasReplacedHasNoEffect) {
  const Client client = greet(knock());
  const int32_t set = call(client, {.op = Op::Semget, .flags = 0600, .size = 1});
  EXPECT_EQ(call(client, {.op = Op::Semctl, .id = set, .flags = SETVAL, .value = 7}, kTicket + 1), kResubmit);
  EXPECT_EQ(call(client, {.op = Op::Semctl, .id = set, .flags = GETVAL}), 0);
}

TEST_F(ServerTest, AThreadCannotSubmitAnothersSlot) {
  const Client client = greet(knock());
  std::jthread([&] { EXPECT_EQ(call(client, {.op = Op::Msgget, .flags = 0600}), kNoSlot); }).join();
}

}  // namespace
}  // namespace keyspan::programs
