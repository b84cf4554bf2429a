#include "cli/weather.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <fstream>
#include <map>
#include <random>
#include <thread>

#include "os/fd.h"

namespace keyspan::cli {
namespace {

constexpr int kCarriers = 4;  // the kernel keeps each flow on one
constexpr size_t kMostHeld = 100'000;

// What a node sends leaves by the device. What comes back in by it is delivered.
constexpr char kRoutes[] = R"(
link set weather mtu {} txqueuelen 10000 up
route add default dev weather table 7 src 127.0.0.1
rule add priority 2 lookup local
rule add priority 1 from {} iif lo lookup 7
rule delete priority 0
)";

int open_queue() {
  const int device =
      os::must(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC), "cannot open /dev/net/tun");
  ifreq request{};
  fmt::format_to(request.ifr_name, "weather");
  request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_MULTI_QUEUE;
  os::must(ioctl(device, TUNSETIFF, &request), "cannot make a TUN device");
  return device;
}

void route_through_device(const Weather& weather) {
  for (const auto& [name, value] : {std::pair{"weather/route_localnet", 1},
                                    {"weather/accept_local", 1},
                                    {"weather/rp_filter", 0},
                                    {"all/rp_filter", 0}}) {
    const std::string file = fmt::format("/proc/sys/net/ipv4/conf/{}", name);
    if (!(std::ofstream(file) << value << std::flush)) throw std::runtime_error("cannot write " + file);
  }
  FILE* ip = popen("PATH=$PATH:/usr/sbin exec ip -batch -", "we");
  if (ip != nullptr) fmt::print(ip, kRoutes, weather.mtu, weather.source);
  if (ip == nullptr || pclose(ip) != 0)
    throw std::runtime_error("cannot change the cluster's routes; install iproute2");
}

[[noreturn]] void carry(int device, const Weather& weather, WeatherCounts& counts) {
  using Steady = std::chrono::steady_clock;
  std::mt19937_64 random{std::random_device()()};
  const auto draw = [&](double most) { return std::uniform_real_distribution<>(0, most)(random); };
  const auto happens = [&](double percent, std::atomic<uint64_t>& count) {
    return draw(100) < percent && ++count > 0;
  };
  std::multimap<Steady::time_point, std::string> held;
  std::array<char, 1 << 16> packet{};
  for (;;) {
    const ssize_t size = read(device, packet.data(), packet.size());
    const Steady::time_point now = Steady::now();
    if (size > 0 && held.size() < kMostHeld && !happens(weather.loss, counts.lost)) {
      for (int copies = happens(weather.repeats, counts.repeated) ? 2 : 1; copies > 0; --copies) {
        const std::chrono::duration<double, std::milli> wait(
            weather.delay_ms + (happens(weather.late, counts.late) ? draw(weather.late_ms) : 0));
        held.emplace(now + duration_cast<Steady::duration>(wait), std::string(packet.data(), size));
      }
    }
    for (; !held.empty() && held.begin()->first <= now; held.erase(held.begin())) {
      const std::string& due = held.begin()->second;
      if (write(device, due.data(), due.size()) < 0) ++counts.lost;
    }
    if (size > 0) continue;
    const std::chrono::nanoseconds idle = held.empty() ? std::chrono::seconds(1) : held.begin()->first - now;
    const timespec patience{idle.count() / 1'000'000'000, idle.count() % 1'000'000'000};
    pollfd input{device, POLLIN, 0};
    ppoll(&input, 1, &patience, nullptr);
  }
}

}  // namespace

const WeatherCounts& start_weather(const Weather& weather) {
  static WeatherCounts counts;
  for (int i = 0; i < kCarriers; ++i) std::thread(carry, open_queue(), weather, std::ref(counts)).detach();
  route_through_device(weather);
  return counts;
}

}  // namespace keyspan::cli
