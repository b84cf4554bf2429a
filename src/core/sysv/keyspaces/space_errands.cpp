#include "sysv/keyspaces/space_errands.h"

#include "base/codec.h"
#include "sysv/address.h"

namespace keyspan::sysv {

void spread_config(const SpaceConfig& config, ShardPort& port, Gatherer& gatherer, CallId id) {
  gatherer.gather(id, Configure{id, config}, gatherer.all_shards(),
                  [&port, config](const std::vector<Notice::Body>& answers) {
                    Configured result{config.space, config.version};
                    for (const Notice::Body& answer : answers) {
                      const auto part =
                          decode<Configured>(std::get<Done>(answer).data).value_or(Configured());
                      result.used = std::min(result.used + part.used, kLargestQuota + 1);
                      result.least = std::min(result.least + part.least, kLargestQuota + 1);
                      if (part.newest && (!result.newest || part.newest->version > result.newest->version))
                        result.newest = part.newest;
                    }
                    port.submit(kSpacesShard, encode_command(result));
                  });
}

void borrow_memory(const Borrow& borrow, ShardId home, ShardPort& port, Gatherer& gatherer,
                   std::function<void(bool refused)> done) {
  const auto deliver = [=, &port, &gatherer,
                        done = std::move(done)](const std::vector<Notice::Body>& answers) {
    if (answers.empty()) return done(true);
    const auto& loan = std::get<MemoryLoan>(answers.front());
    if (loan.bytes != 0) {
      gatherer.gather(borrow.call, Lend{borrow.call, borrow.space, loan}, {home},
                      [&port, borrow](const auto&) {
                        port.submit(kSpacesShard, encode_command(Delivered{borrow.call, borrow.space}));
                      });
    }
    done(loan.refused);
  };
  gatherer.gather(borrow.call, borrow, {kSpacesShard}, deliver);
}

}  // namespace keyspan::sysv
