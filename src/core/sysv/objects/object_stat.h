#pragma once

#include <cerrno>
#include <cstring>

#include "sysv/objects/permissions.h"
#include "sysv/objects/step_context.h"
#include "sysv/rules.h"

namespace keyspan::sysv {

// IPC_STAT and its variants, for any kind of object.
template <class Object>
void answer_stat(Object& object, const Call& call, StatBySlot by_slot, const StepContext& context) {
  if (by_slot != StatBySlot::Unchecked && !permits(object.header, call.subject.credentials, kRead)) {
    return context.reply(call, -EACCES);
  }
  typename Object::Description description;
  std::memset(&description, 0, sizeof(description));  // padding too: it leaves this process
  object.describe(description);
  const int32_t value = by_slot == StatBySlot::No ? 0 : object.header.id;
  if constexpr (Object::kKind == Kind::Segment) return object.answer(call, value, description, context);
  context.reply(call, value, bytes_of(description));
}

}  // namespace keyspan::sysv
