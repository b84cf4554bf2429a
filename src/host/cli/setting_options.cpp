#include "cli/setting_options.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

namespace keyspan::cli {
namespace {

// A whole number, perhaps with K, M, G or T for powers of 1,024.
uint64_t amount_in(const std::string& text) {
  const size_t unit =
      text.empty() ? std::string_view::npos : std::string_view("KMGT").find(absl::ascii_toupper(text.back()));
  const unsigned shift = unit == std::string_view::npos ? 0 : 10 * (unit + 1);
  uint64_t count = 0;
  if (!absl::SimpleAtoi(text.substr(0, text.size() - (shift != 0 ? 1 : 0)), &count) ||
      count > UINT64_MAX >> shift)
    throw std::runtime_error(
        fmt::format("{:?} is no amount: give a whole number, perhaps with K, M, G or T", text));
  return count << shift;
}

}  // namespace

void SettingOptions::add_to(CLI::App& command, const char* memory_help) {
  command.add_option("--memory", memory_, memory_help)->type_name("SIZE");
  command.add_option("--limit", limits_, "A System V limit, such as msgmnb=1M; may be repeated")
      ->type_name("NAME=VALUE")
      ->delimiter(',')
      ->allow_extra_args(false);
}

sysv::Overrides SettingOptions::parse() const {
  sysv::Overrides settings;
  for (const std::string& limit : limits_) {
    const size_t sign = limit.find('=');
    if (sign == std::string::npos || limit.substr(0, sign) == sysv::kMemory)
      throw std::runtime_error(fmt::format("{:?} sets no limit: write it like msgmnb=1M", limit));
    settings[limit.substr(0, sign)] = amount_in(limit.substr(sign + 1));
  }
  if (memory_ == "none") {
    settings[sysv::kMemory] = 0;
  } else if (memory_) {
    settings[sysv::kMemory] = amount_in(*memory_);
    if (sysv::quota_of(settings) == 0)
      throw std::runtime_error("a quota cannot be 0; `--memory none` ends one");
  }
  if (const std::string flaw = sysv::flaw_of(settings); !flaw.empty()) throw std::runtime_error(flaw);
  return settings;
}

}  // namespace keyspan::cli
