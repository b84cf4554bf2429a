#include "cli/local_network.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include <csignal>
#include <cstdio>

#include "os/fd.h"

namespace keyspan::cli {
namespace {

// Made at the first drill, so that an undisturbed cluster pays nothing for it. May be applied again.
constexpr char kTable[] = R"(
add table ip drill
add set ip drill unplugged { type ipv4_addr; }
add set ip drill itself { type ipv4_addr . ipv4_addr; }
add chain ip drill cuts
add chain ip drill arrivals { type filter hook input priority 0; }
flush chain ip drill arrivals
add rule ip drill arrivals ip saddr @unplugged drop
add rule ip drill arrivals ip daddr @unplugged drop
add rule ip drill arrivals ip saddr . ip daddr @itself accept
add rule ip drill arrivals jump cuts
)";

// One transaction.
void apply(const std::string& rules) {
  std::signal(SIGPIPE, SIG_IGN);
  FILE* nft = popen("PATH=$PATH:/usr/sbin exec nft -f -", "we");
  if (nft != nullptr) fputs((kTable + rules).c_str(), nft);
  if (nft == nullptr || pclose(nft) != 0) {
    throw std::runtime_error(
        "cannot change the cluster's packet filter; install nftables, on a kernel with CONFIG_NF_TABLES");
  }
}

void become_daemon(const char* name) {
  setsid();
  prctl(PR_SET_NAME, name);
  if (chdir("/") != 0) _exit(1);
}

}  // namespace

pid_t make_network() {
  os::must(unshare(CLONE_NEWNET), "cannot make a network namespace");
  const os::Fd any_socket(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq loopback{};
  fmt::format_to(loopback.ifr_name, "lo");
  loopback.ifr_flags = IFF_UP;
  os::must(ioctl(any_socket.get(), SIOCSIFFLAGS, &loopback), "cannot bring loopback up");

  const pid_t holder = os::must(fork(), "cannot start a process");
  if (holder != 0) return holder;
  become_daemon("keyspan-network");
  close_range(0, ~0U, 0);
  for (;;) pause();
}

pid_t make_weather(const Weather& weather) {
  int ends[2];
  os::must(pipe2(ends, O_CLOEXEC), "cannot make a pipe");
  const os::Fd failures(ends[0]);
  const pid_t carrier = os::must(fork(), "cannot start a process");
  if (carrier == 0) {
    become_daemon("keyspan-weather");
    dup2(ends[1], STDERR_FILENO);
    close_range(STDERR_FILENO + 1, ~0U, 0);
    try {
      start_weather(weather);
    } catch (const std::exception& error) {
      fmt::print(stderr, "{}", error.what());
      _exit(1);
    }
    close_range(0, STDERR_FILENO, 0);
    for (;;) pause();
  }
  close(ends[1]);
  std::string failure;
  for (char letter = 0; read(failures.get(), &letter, 1) == 1;) failure += letter;
  if (!failure.empty()) throw std::runtime_error(failure);
  return carrier;
}

void set_unplugged(const std::string& address, bool unplugged) {
  const auto element = [&](const char* verb) {
    return fmt::format("{} element ip drill unplugged {{ {} }}\n", verb, address);
  };
  apply(unplugged ? element("add")
                  : element("add") + element("delete"));  // deleting an absent one is an error
}

void cut(const std::vector<std::string>& senders, const std::vector<std::string>& receivers, bool both_ways) {
  const auto drop = [](const auto& from, const auto& to) {
    return fmt::format("add rule ip drill cuts ip saddr {{ {} }} ip daddr {{ {} }} drop\n",
                       fmt::join(from, ","), fmt::join(to, ","));
  };
  std::string rules = drop(senders, receivers);
  if (both_ways) rules += drop(receivers, senders);
  for (const std::string& address : senders)
    rules += fmt::format("add element ip drill itself {{ {0} . {0} }}\n", address);
  apply(rules);
}

void heal_cuts() { apply("flush chain ip drill cuts\n"); }

}  // namespace keyspan::cli
