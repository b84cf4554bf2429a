// What any user may send to an agent's socket for snapshots. The agent passes parts of it on as JSON.

#include "admin/part_order.h"
#include "base/codec.h"
#include "input.h"

namespace keyspan::fuzz {

void run(Input input) {
  const auto request = decode<admin::SnapshotRequest>(to_bytes(input.rest()));
  if (!request) return;
  KS_CHECK(decode<admin::SnapshotRequest>(encode(*request)));
  const auto* delegate = std::get_if<admin::Delegate>(&*request);
  if (delegate == nullptr) return;
  for (const auto& [node, pieces] : delegate->jobs) {
    const std::optional<admin::PartOrder> order = admin::order_for(node, *delegate, 1, 2, 100);
    if (!order) continue;
    const admin::PartOrder heard = nlohmann::json::parse(nlohmann::json(*order).dump());
    const std::string folder(heard.folder.begin(), heard.folder.end());
    KS_CHECK(heard.pieces == pieces && std::strlen(folder.c_str()) == delegate->folder.size());
  }
}

}  // namespace keyspan::fuzz
