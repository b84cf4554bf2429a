#include "listings/walk.h"

#include <sys/msg.h>
#include <sys/sem.h>
#include <sys/shm.h>

#include "base/codec.h"
#include "listings/text.h"

namespace keyspan::listings {
namespace {

using sysv::Kind;

// A segment's status can take a word from every node that maps it, and its pages one from every page shard.
size_t most_open_calls(Kind kind) { return kind == Kind::Segment ? 64 : 1024; }

}  // namespace

void Walk::start(sysv::KeySpaceId space, std::function<void(const Findings&)> done) {
  subject_.credentials.space = space;
  done_ = std::move(done);
  caller_.ask(sysv::ListSlots{0, kind_, space}, std::nullopt, [this](const std::vector<sysv::Done>& answers) {
    if (answers.size() < caller_.object_shards()) findings_.error = EIO;
    for (const sysv::Done& answer : answers)
      std::ranges::copy(decode<std::vector<uint32_t>>(answer.data).value(), std::back_inserter(slots_));
    go_on();
  });
}

void Walk::go_on() {
  const int stat_any = kind_ == Kind::Set ? SEM_STAT_ANY : kind_ == Kind::Queue ? MSG_STAT_ANY : SHM_STAT_ANY;
  for (; !slots_.empty() && calls_.size() < most_open_calls(kind_); slots_.pop_back()) {
    const auto slot = static_cast<int32_t>(slots_.back());
    ask(Question::Status, slot, sysv::Control{.kind = kind_, .id = slot, .command = stat_any});
  }
  if (calls_.empty()) std::exchange(done_, {})(std::exchange(findings_, {}));
}

void Walk::ask(Question question, int32_t slot, sysv::Request request) {
  calls_[caller_.call(subject_, std::move(request), *this)] = {question, slot};
}

void Walk::take(Question question, int32_t slot, sysv::Result result) {
  const auto value = static_cast<int32_t>(result.value);
  if (result.value < 0) {
    if (value != -EINVAL && value != -EIDRM) findings_.error = -value;
  } else if (question == Question::Pages) {
    findings_.objects[slot].resident_pages = result.value;
  } else {
    if (kind_ == Kind::Segment && was_attached(result.data))
      ask(Question::Pages, slot, sysv::CountResident{value});
    findings_.objects[slot] = {value, std::move(result.data)};
  }
}

void Walk::on_result(sysv::CallId call, sysv::Result result) {
  const auto [question, slot] = calls_.extract(call).mapped();
  take(question, slot, std::move(result));
  go_on();
}

}  // namespace keyspan::listings
