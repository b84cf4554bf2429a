#include "listings/walk.h"

#include <sys/msg.h>
#include <sys/sem.h>
#include <sys/shm.h>

#include "listings/text.h"

namespace keyspan::listings {

using sysv::Kind;

void Walk::start(sysv::KeySpaceId space, std::function<void(const Findings&)> done) {
  subject_.credentials.space = space;
  done_ = std::move(done);
  next_slot_ = 0;
  last_slot_ = -1;
  ask(Question::LastSlot, 0, sysv::Control{.kind = kind_, .command = IPC_INFO});
}

void Walk::ask(Question question, int32_t slot, sysv::Request request) {
  calls_[caller_.call(subject_, std::move(request), *this)] = {question, slot};
}

void Walk::take(Question question, int32_t slot, sysv::Result result) {
  const auto value = static_cast<int32_t>(result.value);
  if (result.value < 0) {
    if (value != -EINVAL && value != -EIDRM) findings_.error = -value;
  } else if (question == Question::LastSlot) {
    last_slot_ = value;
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
  const int stat_any = kind_ == Kind::Set ? SEM_STAT_ANY : kind_ == Kind::Queue ? MSG_STAT_ANY : SHM_STAT_ANY;
  for (; next_slot_ <= last_slot_ && calls_.size() < kMaxOpenCalls; ++next_slot_)
    ask(Question::Status, next_slot_, sysv::Control{.kind = kind_, .id = next_slot_, .command = stat_any});
  if (!is_under_way()) std::exchange(done_, {})(std::exchange(findings_, {}));
}

}  // namespace keyspan::listings
