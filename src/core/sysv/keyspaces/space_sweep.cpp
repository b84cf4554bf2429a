#include "sysv/keyspaces/space_sweep.h"

#include <sys/ipc.h>

#include <memory>

#include "sysv/address.h"

namespace keyspan::sysv {

void sweep_spaces(SpaceRange spaces, const Settings& settings, Gatherer& gatherer, CallId& last_id,
                  std::function<void()> done) {
  const auto remove = [&](const Listing& part, const std::function<void()>& next) {
    if (part.objects.empty()) return next();
    const auto left = std::make_shared<size_t>(part.objects.size());
    for (const ObjectStatus& object : part.objects) {
      const Invoke removal{.id = ++last_id,
                           .subject = {.credentials = {.cap_sys_admin = true, .space = object.header.space}},
                           .request = Control{object.kind(), object.header.id, IPC_RMID}};
      gatherer.gather(removal.id, removal, {shard_of_id(settings, object.header.id)},
                      [left, next](const auto&) {
                        if (--*left == 0) next();
                      });
    }
  };
  gatherer.inspect_in_parts({++last_id, spaces, {Scope::View::Outlines}}, remove, std::move(done));
}

void remind_of_removals(ShardId shard, ShardPort& port, Gatherer& gatherer, CallId id) {
  gatherer.gather(id, AskRemoved{id}, {kSpacesShard}, [&port, shard](std::vector<Notice::Body> answers) {
    Reminder reminder;
    if (!answers.empty()) reminder = std::get<Reminder>(std::move(answers.front()));
    port.submit(shard, encode_command(reminder));
  });
}

}  // namespace keyspan::sysv
