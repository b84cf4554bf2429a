#pragma once

#include "spread/protocol.h"

namespace keyspan::spread {

// The stand-in's side of the forwarded regular files: it makes each of the worker's calls on the real one.
class RealFiles {
 public:
  FileAnswer serve(FileCall& call);

 private:
  int64_t run(FileCall& call, std::string& bytes);

  std::string collected_;  // a write's pieces go to the file in one call, so that nothing lands between them
};

}  // namespace keyspan::spread
