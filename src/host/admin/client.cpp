#include "admin/client.h"

#include <fmt/format.h>
#include <poll.h>
#include <sys/socket.h>

#include "os/unix_socket.h"

namespace keyspan::admin {

Json ask_agent(const std::filesystem::path& run_dir, const Json& request, std::chrono::milliseconds patience,
               const char* socket) {
  const os::Fd agent = os::connect_unix(run_dir / socket, SOCK_STREAM);
  if (!agent && errno == EACCES) throw std::runtime_error("only root may ask an agent; use sudo");
  if (!agent) {
    throw std::runtime_error(fmt::format(
        "no agent is running at {:?}; start keyspand, or name a local cluster with --dir", run_dir.string()));
  }
  const std::string line = request.dump() + '\n';
  os::must(send(agent.get(), line.data(), line.size(), MSG_NOSIGNAL), "cannot ask the agent");

  std::string text;
  std::array<char, 65536> chunk;
  while (!text.ends_with('\n')) {
    pollfd readable{.fd = agent.get(), .events = POLLIN};
    const ssize_t size =
        poll(&readable, 1, patience.count()) > 0 ? recv(agent.get(), chunk.data(), chunk.size(), 0) : 0;
    if (size <= 0) {
      throw std::runtime_error(
          fmt::format("the agent at {:?} did not answer; see its log", run_dir.string()));
    }
    text.append(chunk.data(), size);
  }
  Json answer = Json::parse(text);
  if (answer.contains("error")) throw std::runtime_error(answer["error"].get<std::string>());
  return answer;
}

}  // namespace keyspan::admin
