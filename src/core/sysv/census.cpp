#include "sysv/census.h"

#include <algorithm>

#include "base/probe.h"

namespace keyspan::sysv {

Verdict Census::admit(const Admit& admit, const Usage& allowance) {
  for (const Tally& tally : admit.tallies) learn(tally);
  if (admit.recounted) ignorant_ = false;

  const bool room = total_.objects < allowance.objects && total_.units <= allowance.units &&
                    admit.units <= allowance.units - total_.units;
  if (ignorant_ || !room) {
    KS_PROBE("sysv: the census is at a limit");
    return admit.recounted ? Verdict::Refused : Verdict::Recount;
  }
  if (accounts_[admit.tallies.front().shard].admitted.emplace(admit.ticket, admit.units).second) {
    total_.objects += 1;
    total_.units += admit.units;
  }
  return Verdict::Granted;
}

void Census::learn(const Tally& tally) {
  Account& account = accounts_[tally.shard];
  if (std::pair(tally.birth, tally.version) < std::pair(account.birth, account.version)) return;

  for (auto at = account.admitted.begin(); at != account.admitted.end();) {
    const bool open = at->first > tally.version || std::ranges::binary_search(tally.pending, at->first);
    if (open && tally.birth == account.birth) {
      ++at;
      continue;
    }
    total_.objects -= 1;
    total_.units -= at->second;
    at = account.admitted.erase(at);
  }
  total_.objects += tally.usage.objects - account.usage.objects;
  total_.units += tally.usage.units - account.usage.units;
  account.birth = tally.birth;
  account.version = tally.version;
  account.usage = tally.usage;
}

}  // namespace keyspan::sysv
