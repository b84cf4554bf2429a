#pragma once

// What the shards report, as JSON for the admin socket.

#include <nlohmann/json.hpp>

#include "model/cluster_map.h"
#include "pages/report.h"
#include "sysv/listing/listing.h"

namespace keyspan::agent {

nlohmann::json describe(const sysv::Listing& listing, const std::map<sysv::KeySpaceId, std::string>& spaces,
                        const ClusterMap& map);
nlohmann::json describe(const pages::Report& report, const ClusterMap& map);

}  // namespace keyspan::agent
