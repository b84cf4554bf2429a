#pragma once

#include <array>
#include <filesystem>
#include <string_view>

namespace keyspan::transport {

using Secret = std::array<unsigned char, 32>;

// The secret that all nodes of a cluster share. Holding it is what makes a peer a member.
class ClusterKey {
 public:
  explicit ClusterKey(const Secret& secret) : secret_(secret) {}

  // Throws, with the remedy, if the file is missing, malformed or open to other users.
  static ClusterKey read(const std::filesystem::path& file);

  // An independent secret for each purpose.
  Secret derive(std::string_view purpose) const;

 private:
  Secret secret_;
};

}  // namespace keyspan::transport
