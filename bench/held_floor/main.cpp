// held-floor: the least that the customer's calls can cost on one machine. Its agents use Keyspan's event
// loop, FUSE hold and sealed datagrams to send a call's packets, and keep no state.
#include <absl/container/flat_hash_set.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>

#include "bench/traffic.h"
#include "fuse/mount.h"
#include "os/scheduling.h"
#include "transport/datagrams.h"

namespace keyspan::bench {
namespace {

struct Load {
  uint32_t nodes = 150;
  uint32_t callers = 900;
  double calls_per_s = 140'000;
  double sleeping = 2.0 / 7;
  double seconds = 3;
  bool polls = false;
};

struct Results {
  std::atomic<uint32_t> ready;
  std::atomic<int64_t> start;
  std::atomic<int64_t> cpu_ns;
  std::atomic<size_t> calls;
  std::array<float, 1 << 24> latencies_us;

  Time start_time() const { return Time(Duration(start)); }
};

// A call takes the first three steps. One that sleeps takes the others, as a blocked msgrcv does.
enum class Step : uint8_t { Command, Forward, Result, Sleep, Offer, Claim, Deposit, Receipt, Silent };

struct Packet {
  Step step;
  uint32_t caller, head, tail;
  fuse::RequestId request;
  std::array<char, 100> body;
};

Address address_of(uint32_t node) { return {INADDR_LOOPBACK + node, 7000}; }

template <typename Work>
pid_t start_process(Work work) {
  if (const pid_t child = os::must(fork(), "fork")) return child;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  work();
  _exit(0);
}

class Agent final : fuse::Mount, fuse::File, public os::Task {
 public:
  Agent(os::EventLoop& loop, const Load& load, uint32_t self)
      : Mount(loop),
        File(*this, "calls", FOPEN_NOFLUSH),
        load_(load),
        self_(self),
        random_(std::random_device()()),
        datagrams_(loop, address_of(self), transport::ClusterKey(transport::Secret{}),
                   {std::bind_front(&Agent::on_datagram, this), [](const Address&) {}}) {}

  using Mount::device;
  os::Fd open_calls() { return open("calls", O_RDONLY); }

  // Each answers with a data packet, so that both ends derive their keys before the run.
  void meet_earlier_nodes() {
    for (uint32_t node = 0; node < self_; ++node) datagrams_.send(address_of(node), Topic::Council, {});
  }

  bool poll() override { return datagrams_.flush(); }
  keyspan::Time prepare_to_sleep() override { return kNever; }

 private:
  void on_ioctl(fuse::Request request, const fuse_ioctl_in&) override {
    const uint32_t head = (self_ + 1 + random_() % (load_.nodes - 2)) % load_.nodes;
    const bool sleeps = std::bernoulli_distribution(load_.sleeping)(random_);
    send({.caller = self_, .head = head, .tail = (head + 1) % load_.nodes, .request = request.id},
         sleeps ? Step::Sleep : Step::Command, head);
  }

  void on_datagram(const Address& from, Topic topic, const Bytes& datagram) {
    if (topic == Topic::Council) return datagrams_.send(from, Topic::Links, {});
    if (topic == Topic::Links) return datagrams_.send(from, Topic::DataPackets, {});
    if (datagram.size() != sizeof(Packet)) return;
    Packet packet;
    copy_out(datagram, &packet);
    switch (packet.step) {
      case Step::Command:
        return send(packet, Step::Forward, packet.tail);
      case Step::Forward:
        return send(packet, Step::Result, packet.caller);
      case Step::Sleep:
        send(packet, Step::Offer, packet.caller);
        return send(packet, Step::Silent, packet.tail);
      case Step::Offer:
        send(packet, Step::Claim, packet.head);
        return send(packet, Step::Deposit, packet.tail);
      case Step::Claim:
        send(packet, Step::Receipt, packet.caller);
        return send(packet, Step::Silent, packet.tail);
      case Step::Deposit:
        return send(packet, Step::Receipt, packet.caller);
      case Step::Receipt:
        if (receipted_.insert(packet.request).second) return;
        receipted_.erase(packet.request);
        [[fallthrough]];
      case Step::Result:
        return answer_ioctl(packet.request, 0);
      case Step::Silent:
        return;
    }
  }

  void send(Packet packet, Step step, uint32_t to) {
    packet.step = step;
    datagrams_.send(address_of(to), Topic::DataPackets, copy_bytes(&packet, sizeof(packet)));
  }

  const Load& load_;
  const uint32_t self_;
  Random random_;
  transport::Datagrams datagrams_;
  absl::flat_hash_set<fuse::RequestId> receipted_;
};

void make_calls(const Load& load, Results& results, int file) {
  prctl(PR_SET_TIMERSLACK, 1);
  while (results.start == 0) std::this_thread::sleep_for(100ms);
  const Time start = results.start_time();
  const Time end = start + from_seconds(load.seconds);
  const auto call = [&](Time due) {
    os::must(ioctl(file, _IO('k', 0), 0), "call");
    results.latencies_us.at(results.calls++) = static_cast<float>(1e6 * to_seconds(Clock::now() - due));
  };
  std::this_thread::sleep_until(start);
  const Duration used = cpu_time();
  if (load.calls_per_s == 0) {
    closed_loop(end, call);
  } else {
    const Duration interval = from_seconds(load.callers / load.calls_per_s);
    open_loop(start + Duration(std::random_device()() % interval.count()), interval, end, end, call);
  }
  results.cpu_ns += (cpu_time() - used).count();
}

void run_node(const Load& load, Results& results, uint32_t self) {
  os::EventLoop loop;
  Agent agent(loop, load, self);
  const os::Fd file = agent.open_calls();
  for (uint32_t caller = self; caller < load.callers; caller += load.nodes) {
    start_process([&] {
      close(agent.device());
      make_calls(load, results, file.get());
    });
  }
  os::must(os::Scheduling::of_agent().apply(), "raise an agent's priority");
  if (load.polls) loop.poll_until(kNever);
  agent.meet_earlier_nodes();
  ++results.ready;
  loop.run(agent);
}

void enter_own_network() {
  os::must(unshare(CLONE_NEWNET), "make a network namespace (run as root)");
  const os::Fd any(socket(AF_INET, SOCK_DGRAM, 0));
  ifreq loopback{{"lo"}, {.ifru_flags = IFF_UP}};
  os::must(ioctl(any.get(), SIOCSIFFLAGS, &loopback), "bring up the loopback interface");
}

void measure(const Load& load) {
  alarm(static_cast<unsigned>(load.seconds) + 120);
  enter_own_network();
  auto& results = *static_cast<Results*>(
      mmap(nullptr, sizeof(Results), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  std::vector<clockid_t> agents(load.nodes);
  for (uint32_t node = 0; node < load.nodes; ++node) {
    clock_getcpuclockid(start_process([&] { run_node(load, results, node); }), &agents[node]);
    while (results.ready == node) std::this_thread::sleep_for(1ms);
  }
  results.start = (Clock::now() + 1s).time_since_epoch().count();
  std::this_thread::sleep_until(results.start_time());
  for (const clockid_t agent : agents) results.cpu_ns -= cpu_time(agent).count();
  std::this_thread::sleep_until(results.start_time() + from_seconds(load.seconds));
  for (const clockid_t agent : agents) results.cpu_ns += cpu_time(agent).count();
  std::this_thread::sleep_for(300ms);  // for the callers to add their own time

  const std::span latencies(results.latencies_us.data(), std::max<size_t>(results.calls, 1));
  std::ranges::sort(latencies);
  const auto calls = static_cast<double>(latencies.size());
  fmt::print("calls_per_s={:.0f} call_cpu_us={:.0f} p50_us={:.0f} p99_us={:.0f}\n", calls / load.seconds,
             static_cast<double>(results.cpu_ns) / 1000 / calls, latencies[latencies.size() / 2],
             latencies[latencies.size() * 99 / 100]);
}

}  // namespace
}  // namespace keyspan::bench

int main(int argc, char** argv) try {
  keyspan::bench::Load load;
  CLI::App app("Times held calls whose agents only seal and pass on their packets. Needs root.");
  app.option_defaults()->always_capture_default();
  app.add_option("--nodes", load.nodes, "Number of agents")->check(CLI::Range(3, 1000));
  app.add_option("--callers", load.callers, "Processes on all nodes together")->check(CLI::Range(1, 10000));
  app.add_option("--rate", load.calls_per_s, "Calls a second; 0 is flat out")->check(CLI::Range(0.0, 1e7));
  app.add_option("--sleeping", load.sleeping, "Share of the calls that sleep")->check(CLI::Range(0.0, 1.0));
  app.add_option("--seconds", load.seconds, "Length of the run")->check(CLI::Range(0.1, 20.0));
  app.add_flag("--polls", load.polls, "Agents poll while there is a core to spare");
  CLI11_PARSE(app, argc, argv);
  keyspan::bench::measure(load);
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "held-floor: {}\n", error.what());
  return 1;
}
