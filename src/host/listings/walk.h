#pragma once

#include <functional>
#include <map>

#include "sysv/client/caller.h"

namespace keyspan::listings {

// Reads the status of each object of one kind in a key space. It asks all shards which slots are in use, and
// then makes the call that a program would for each, so every status is as exact as an IPC_STAT.
class Walk final : private sysv::Waiter {
 public:
  struct Object {
    int32_t id = 0;
    Bytes status;
    uint64_t resident_pages = 0;
  };

  struct Findings {
    std::map<int32_t, Object> objects;  // by slot
    int error = 0;                      // why some may be missing
  };

  // The Caller must not deliver a result once this is destroyed.
  Walk(sysv::Caller& caller, sysv::Kind kind) : caller_(caller), kind_(kind) {}

  bool is_under_way() const { return done_ != nullptr; }

  // `done` may start the next.
  void start(sysv::KeySpaceId space, std::function<void(const Findings&)> done);

 private:
  enum class Question : uint8_t { Status, Pages };

  void go_on();
  void ask(Question question, int32_t slot, sysv::Request request);
  void take(Question question, int32_t slot, sysv::Result result);

  void on_result(sysv::CallId call, sysv::Result result) override;
  bool can_claim(sysv::CallId) override { return true; }

  sysv::Caller& caller_;
  const sysv::Kind kind_;
  sysv::Subject subject_;
  std::function<void(const Findings&)> done_;
  std::map<sysv::CallId, std::pair<Question, int32_t>> calls_;
  std::vector<uint32_t> slots_;  // yet to be read
  Findings findings_;
};

}  // namespace keyspan::listings
