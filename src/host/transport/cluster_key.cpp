#include "transport/cluster_key.h"

#include <fmt/format.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>

#include "base/check.h"

namespace keyspan::transport {

ClusterKey ClusterKey::read(const std::filesystem::path& file) {
  using std::filesystem::perms;
  std::ifstream in(file);
  if (!in) {
    throw std::runtime_error(fmt::format(
        "cannot read the cluster key {}: make one with `keyspan keygen` and copy it to every node",
        file.string()));
  }
  if ((std::filesystem::status(file).permissions() & (perms::group_all | perms::others_all)) != perms::none) {
    throw std::runtime_error(
        fmt::format("other users can open the cluster key {}: chmod 600 it", file.string()));
  }
  if (struct stat status{};
      stat(file.c_str(), &status) != 0 || (status.st_uid != 0 && status.st_uid != geteuid()))
    throw std::runtime_error(
        fmt::format("another user owns the cluster key {}: chown root it", file.string()));
  std::string digits;
  in.width(128);
  in >> digits;
  Secret secret;
  size_t size = 0;
  if (OPENSSL_hexstr2buf_ex(secret.data(), secret.size(), &size, digits.c_str(), '\0') != 1 ||
      size != secret.size()) {
    throw std::runtime_error(fmt::format(
        "{} is not a cluster key (64 hex digits): make one with `keyspan keygen`", file.string()));
  }
  return ClusterKey(secret);
}

Secret ClusterKey::derive(std::string_view purpose) const {
  Secret derived;
  KS_CHECK(HMAC(EVP_sha256(), secret_.data(), secret_.size(),
                reinterpret_cast<const unsigned char*>(purpose.data()), purpose.size(), derived.data(),
                nullptr) != nullptr);
  return derived;
}

}  // namespace keyspan::transport
