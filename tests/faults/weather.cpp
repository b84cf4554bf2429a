// A bad network: takes each packet from a TUN device and puts it back late, twice or never.
// It stands in for netem, which many kernels lack. tools/weather.py routes a local cluster through it.

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <array>
#include <atomic>
#include <chrono>
#include <cstring>
#include <iostream>
#include <map>
#include <random>
#include <thread>

namespace {

using Clock = std::chrono::steady_clock;
using Milliseconds = std::chrono::duration<double, std::milli>;

constexpr int kThreads = 4;  // the kernel keeps each flow on one
constexpr size_t kMostHeld = 100'000;

struct Weather {
  double delay_ms = 0;
  double late_ms = 20;
  double loss = 0;
  double repeats = 0;
  double late = 0;
};

std::atomic<uint64_t> lost = 0;
std::atomic<uint64_t> repeated = 0;
std::atomic<uint64_t> delayed = 0;

int open_queue() {
  const int device = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  ifreq request{};
  std::strcpy(request.ifr_name, "weather");
  request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_MULTI_QUEUE;
  if (device < 0 || ioctl(device, TUNSETIFF, &request) != 0) {
    throw std::system_error(errno, std::generic_category(), "/dev/net/tun");
  }
  return device;
}

[[noreturn]] void carry(int device, const Weather& weather) {
  std::mt19937_64 random{std::random_device()()};
  const auto draw = [&](double most) { return std::uniform_real_distribution<>(0, most)(random); };
  const auto happens = [&](double percent, std::atomic<uint64_t>& count) {
    return draw(100) < percent && ++count > 0;
  };
  std::multimap<Clock::time_point, std::string> held;
  std::array<char, 1 << 16> packet{};
  for (;;) {
    const ssize_t size = read(device, packet.data(), packet.size());
    const Clock::time_point now = Clock::now();
    if (size > 0 && held.size() < kMostHeld && !happens(weather.loss, lost)) {
      for (int copies = happens(weather.repeats, repeated) ? 2 : 1; copies > 0; --copies) {
        const Milliseconds wait(weather.delay_ms +
                                (happens(weather.late, delayed) ? draw(weather.late_ms) : 0));
        held.emplace(now + duration_cast<Clock::duration>(wait), std::string(packet.data(), size));
      }
    }
    for (; !held.empty() && held.begin()->first <= now; held.erase(held.begin())) {
      const std::string& due = held.begin()->second;
      if (write(device, due.data(), due.size()) < 0) ++lost;
    }
    if (size > 0) continue;
    const std::chrono::nanoseconds idle = held.empty() ? std::chrono::seconds(1) : held.begin()->first - now;
    const timespec patience{idle.count() / 1'000'000'000, idle.count() % 1'000'000'000};
    pollfd input{device, POLLIN, 0};
    ppoll(&input, 1, &patience, nullptr);
  }
}

int run(int argc, char** argv) {
  Weather weather;
  CLI::App app(
      "Makes the device `weather`. For each line of input, prints the packets lost, repeated and late.");
  app.add_option("--delay-ms", weather.delay_ms, "Of every packet");
  app.add_option("--loss", weather.loss, "Percent of the packets");
  app.add_option("--repeats", weather.repeats, "Percent of the packets");
  app.add_option("--late", weather.late, "Percent of the packets, which others overtake");
  app.add_option("--late-ms", weather.late_ms, "At most");
  CLI11_PARSE(app, argc, argv);
  for (int i = 0; i < kThreads; ++i) std::thread(carry, open_queue(), weather).detach();
  for (std::string line; std::getline(std::cin, line);) {
    std::cout << lost << ' ' << repeated << ' ' << delayed << '\n' << std::flush;
  }
  _exit(0);
}

}  // namespace

int main(int argc, char** argv) try { return run(argc, argv); } catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
