#pragma once

#include "cli/spread/real_pipes.h"

namespace keyspan::spread {

// The stand-in's side of the forwarded regular files: it makes each of the worker's calls on the real one.
class RealFiles {
 public:
  explicit RealFiles(const RealPipes& pipes) : pipes_(pipes) {}

  FileAnswer serve(FileCall& call);

 private:
  int64_t run(FileCall& call, std::string& bytes);

  const RealPipes& pipes_;
  std::string collected_;  // a write's pieces go to the file in one call, so that nothing lands between them
  // Likewise for a read, so that no other takes a part from its middle.
  std::unique_ptr<char[]> whole_read_;
  std::string_view untaken_;
};

}  // namespace keyspan::spread
