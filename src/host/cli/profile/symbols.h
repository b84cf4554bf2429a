#pragma once

#include <map>
#include <memory>

#include "profile/window.h"

namespace keyspan::cli {

struct Frame {
  std::string function;  // or the address in the module's file
  std::string module;
  std::string file;  // empty without debugging information
  int line = 0;

  auto operator<=>(const Frame&) const = default;
};

// Unwinds sampled stacks and names their frames. It opens programs' files on this machine, as whoever runs
// it, and only those that match what the process had mapped.
class Symbols {
 public:
  Symbols();
  ~Symbols();

  // The innermost few, inlined ones included, and the shim's left out.
  std::vector<Frame> frames(const std::vector<profile::Module>& modules, const profile::Stack& stack);

 private:
  class Image;
  std::map<std::vector<profile::Module>, std::unique_ptr<Image>> images_;
};

}  // namespace keyspan::cli
