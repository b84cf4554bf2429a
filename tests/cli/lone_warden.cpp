// lone_warden RUN_DIR LEASE_MS: a Warden whose lease and settling are played by the test.
// Reads one command a line, and prints one event a line.

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <iostream>

#include "warden/warden.h"

namespace keyspan {
namespace {

constexpr PidRange kPids{.first = 100'000, .count = 4000};

void report(std::string_view event) { std::cout << event << '\n' << std::flush; }

class LoneWarden final : public os::Task {
 public:
  LoneWarden(os::EventLoop& loop, const char* run_dir, Duration lease)
      : loop_(loop),
        lease_(lease),
        warden_(loop, run_dir, kPids, {.lease = lease}, loop.clock().now() + lease, hooks()) {
    report(fmt::format("{} {}", warden_.warden_pid(), warden_.init_pid()));
  }

  bool poll() override {
    if (renewing_) warden_.extend_lease(loop_.clock().now() + lease_);
    return false;
  }

  Time prepare_to_sleep() override { return loop_.clock().now() + lease_ / 10; }

 private:
  warden::Hooks hooks() {
    return {.on_freeze = [](bool frozen) { report(frozen ? "frozen" : "thawed"); },
            .on_programs_gone = [](const std::string&) { report("gone"); },
            .settle =
                [this](KeySpaceId, std::function<void()> done) {
                  if (!holding_) return done();
                  held_ = std::move(done);
                  report("settling");
                }};
  }

  // Keeps the loop from turning until two more lines have come, and renews the lease between them.
  void stall() {
    std::string line;
    report("ok");
    std::getline(std::cin, line);
    warden_.extend_lease(loop_.clock().now() + 100 * lease_);
    report("ok");
    std::getline(std::cin, line);
    report(warden_.frozen() ? "still frozen" : "running");
  }

  void obey() {
    std::string command;
    if (!std::getline(std::cin, command)) return loop_.stop();
    if (command == "withhold-lease") renewing_ = false;
    if (command == "renew-lease") renewing_ = true;
    if (command == "stall") stall();
    if (command == "hold-settling") holding_ = true;
    if (command == "settle") held_();
    if (command == "expel") warden_.kill_programs("the node was expelled");
    if (command == "drain") warden_.refuse_new_programs("the node is draining");
    if (command == "census") report(warden_.has_programs() ? "occupied" : "empty");
    report("ok");
  }

  os::EventLoop& loop_;
  Duration lease_;
  bool renewing_ = true;
  bool holding_ = false;
  std::function<void()> held_;
  warden::Warden warden_;
  os::EventLoop::Watch commands_ = loop_.watch(STDIN_FILENO, EPOLLIN, [this](uint32_t) { obey(); });
};

}  // namespace
}  // namespace keyspan

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  spdlog::set_level(spdlog::level::off);
  keyspan::warden::load_bpf_programs();  // before the lease begins
  keyspan::os::EventLoop loop;
  keyspan::LoneWarden warden(loop, argv[1], std::chrono::milliseconds(std::stoi(argv[2])));
  loop.run(warden);
}
