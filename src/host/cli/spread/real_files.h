#pragma once

#include "cli/spread/real_pipes.h"

namespace keyspan::spread {

// The stand-in's side of the forwarded regular files: it makes each of the worker's calls on the real one.
class RealFiles {
 public:
  explicit RealFiles(const RealPipes& pipes) : pipes_(pipes) {}

  FileAnswer serve(FileCall& call);

 private:
  bool make_room(size_t size);
  int64_t run(FileCall& call, std::string& bytes);

  const RealPipes& pipes_;
  std::string collected_;  // a write's pieces go to the file in one call, so that nothing lands between them
};

}  // namespace keyspan::spread
