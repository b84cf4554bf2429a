#pragma once

#include "spread/agent/spreader.h"

namespace keyspan::agent {

// This node's answers to `keyspan ps`: the user's processes, or everyone's for root, without Keyspan's own.
// There may be tens of thousands, so it reads them a slice at a time.
class ProcessLister final : os::Task {
 public:
  ProcessLister(os::EventLoop& loop, const warden::Warden& warden, const Spreader& spreader)
      : loop_(loop), warden_(warden), spreader_(spreader) {
    loop.add(*this);
  }
  ~ProcessLister() override { loop_.remove(*this); }

  void list(uint32_t user, Broadcast::Reply reply) { requests_.push_back({user, std::move(reply)}); }

  // Only the pids of one key space, whoever's they are.
  void list_pids(sysv::KeySpaceId space, Broadcast::Reply reply) {
    requests_.push_back({0, std::move(reply), space});
  }

 private:
  struct Request {
    uint32_t user = 0;
    Broadcast::Reply reply;
    std::optional<sysv::KeySpaceId> space;
  };

  // One walk serves all who asked before it began, so no backlog can grow.
  struct Walk {
    std::vector<Request> requests;
    std::vector<pid_t> pids;
    size_t next = 0;
    Broadcast::Json found = Broadcast::Json::array();
    std::map<sysv::KeySpaceId, std::vector<pid_t>> by_space;  // with the stand-ins
  };

  bool poll() override;
  Time prepare_to_sleep() override { return walk_ || !requests_.empty() ? Time::min() : kNever; }
  void add(pid_t pid, const std::map<int32_t, int32_t>& guests_parents);
  void answer(const Request& request) const;

  os::EventLoop& loop_;
  const warden::Warden& warden_;
  const Spreader& spreader_;
  std::vector<Request> requests_;
  std::unique_ptr<Walk> walk_;
};

}  // namespace keyspan::agent
