#include "sysv/space_sweep.h"

#include <sys/ipc.h>

#include <memory>

#include "sysv/address.h"

namespace keyspan::sysv {

void sweep_spaces(SpaceRange spaces, const Settings& settings, Gatherer& gatherer, CallId& last_id,
                  std::function<void()> done) {
  gatherer.inspect({++last_id, spaces}, [&, done = std::move(done)](const Listing& listing) {
    if (listing.objects.empty()) return done();
    const auto left = std::make_shared<size_t>(listing.objects.size());
    for (const ObjectStatus& object : listing.objects) {
      const Invoke removal{.id = ++last_id,
                           .subject = {.credentials = {.cap_sys_admin = true, .space = object.header.space}},
                           .request = Control{object.kind(), object.header.id, IPC_RMID}};
      gatherer.gather(removal.id, removal, {shard_of_id(settings, object.header.id)},
                      [left, done](const auto&) {
                        if (--*left == 0) done();
                      });
    }
  });
}

void remind_of_removals(ShardId shard, ShardPort& port, Gatherer& gatherer, CallId id) {
  gatherer.gather(id, AskRemoved{id}, {kSpacesShard}, [&port, shard](std::vector<Notice::Body> answers) {
    Reminder reminder;
    if (!answers.empty()) reminder.removed = std::get<std::vector<SpaceRange>>(std::move(answers.front()));
    port.submit(shard, encode_command(reminder));
  });
}

}  // namespace keyspan::sysv
