// Whatever a user can put in a slot, taken through the node's Caller to a table and back. No check may fail,
// every result must fit the slot, and a stranger must not change root's objects.

#include <sys/ipc.h>

#include <deque>

#include "input.h"
#include "programs/request.h"
#include "sysv/client/caller.h"
#include "sysv/home/table.h"
#include "sysv/testing/stopped_clock.h"

namespace keyspan::fuzz {
namespace {

using programs::Frame;
using programs::Op;

constexpr Origin kOrigin{1, 1};
const Settings kSettings{.object_shards = 1,
                         .limits = {.semmsl = 100, .semopm = 20, .msgmax = 150, .msgmnb = 300}};
const programs::CallLimits kLimits = programs::call_limits(kSettings.limits);

class Node final : ShardPort, sysv::PageHooks, sysv::Waiter, Step {
 public:
  // The result, unless the call sleeps.
  std::optional<sysv::Result> call(const sysv::Subject& subject, sysv::Request request) {
    result_.reset();
    last_ = caller.call(subject, std::move(request), *this);
    settle();
    return std::move(result_);
  }

  void settle() {
    while (!commands_.empty() || !notices_.empty()) {
      for (const Bytes& command : std::exchange(commands_, {})) table_->apply(kOrigin, command, *this);
      for (const Bytes& notice : std::exchange(notices_, {})) caller.on_notice(0, notice);
    }
  }

  const sysv::StoppedClock clock;
  sysv::Caller caller{kSettings, kOrigin, clock, *this, *this};

 private:
  void submit(ShardId, Bytes command) override { commands_.push_back(std::move(command)); }
  void notify(const Origin&, Bytes notice) override { notices_.push_back(std::move(notice)); }
  void free_segment(const SegmentInfo&, std::function<void()>) override {}
  bool can_claim(sysv::CallId) override { return true; }
  void on_result(sysv::CallId call, sysv::Result result) override {
    KS_CHECK(result.data.size() <= kLimits.capacity);
    if (call == last_) result_ = std::move(result);
  }

  std::unique_ptr<Machine> table_ = sysv::make_table({.settings = kSettings, .epoch = 1});
  std::deque<Bytes> commands_;
  std::deque<Bytes> notices_;
  sysv::CallId last_ = 0;
  std::optional<sysv::Result> result_;
};

// One object of each kind, as ids in the order of sysv::Kind.
std::array<int32_t, 3> make_objects(Node& node, const sysv::Subject& owner) {
  std::array<int32_t, 3> ids{};
  for (size_t kind = 0; kind < ids.size(); ++kind) {
    const auto made = node.call(owner, sysv::Get{static_cast<sysv::Kind>(kind), IPC_PRIVATE, 4, 0600});
    KS_CHECK(made && made->value >= 0);
    ids.at(kind) = static_cast<int32_t>(made->value);
  }
  return ids;
}

Bytes describe(Node& node, const sysv::Subject& owner, const std::array<int32_t, 3>& ids) {
  Bytes all;
  for (size_t kind = 0; kind < ids.size(); ++kind) {
    const auto status =
        node.call(owner, sysv::Control{static_cast<sysv::Kind>(kind), ids.at(kind), IPC_STAT});
    KS_CHECK(status && status->value == 0);
    all.Append(status->data);
  }
  return all;
}

// Small values most of the time, since those reach furthest.
template <class T>
T number(Input& input) {
  const auto small = input.value<int8_t>();
  return small == INT8_MIN ? input.value<T>() : static_cast<T>(small);
}

}  // namespace

void run(Input input) {
  Node node;
  const sysv::Subject root{.pid = 1, .tid = 1, .undo = 1};
  sysv::Subject user{.pid = 2, .tid = 2, .undo = 2, .credentials = {.uid = 1000, .gid = 1000}};
  const std::array ids{make_objects(node, root), make_objects(node, user)};
  const Bytes before = describe(node, root, ids[0]);

  while (!input.empty()) {
    const auto choice = input.value<uint8_t>();
    if (choice == 0) {
      node.caller.interrupt(input.value<uint8_t>(), EINTR);
    } else if (choice == 1) {
      node.caller.end_undo_list(user.undo++, user.pid);
    } else {
      const Frame frame{
          .op = static_cast<Op>(choice % 16),
          .id = choice < 128 ? ids.at(choice / 16 % 2).at(choice / 32 % 3) : number<int32_t>(input),
          .flags = number<int32_t>(input),
          .number = number<int32_t>(input),
          .value = number<int64_t>(input),
          .size = number<uint64_t>(input),
          .length = input.value<uint8_t>()};
      std::vector<std::byte> data(kLimits.capacity);
      input.piece().copy(reinterpret_cast<char*>(data.data()), data.size());
      ++user.tid;
      if (auto request = programs::to_request(frame, data, kLimits)) node.call(user, *std::move(request));
    }
    node.settle();
  }
  KS_CHECK(describe(node, root, ids[0]) == before);
}

}  // namespace keyspan::fuzz
