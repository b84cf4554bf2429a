#pragma once

#include <map>

#include "spread/protocol.h"

namespace keyspan::spread {

// The stand-in's side of the forwarded regular files: it makes each of the worker's calls on the real one.
class RealFiles {
 public:
  FileAnswer serve(FileCall& call);

  // Writes what has come of writes that were cut short. Returns why output was lost unreported, or 0.
  int finish();

 private:
  struct Write {
    int64_t offset = 0;
    bool appends = false;
    std::string bytes;
    size_t promised = 0;  // of those: the worker's kernel takes them for written
  };

  int64_t run(FileCall& call, std::string& bytes);
  int64_t add_to_write(FileCall& call);
  int64_t end_write(int descriptor);

  std::map<int, Write> writes_;  // by descriptor
  int lost_ = 0;
};

}  // namespace keyspan::spread
