#pragma once

#include "base/time.h"
#include "spread/ends/edges.h"

namespace keyspan::spread {

// The stand-in's side of the forwarded files: it makes each of the worker's calls on the real one.
class RealFiles {
 public:
  explicit RealFiles(Edges& edges) : edges_(edges) {}

  FileAnswer serve(FileCall& call);

 private:
  // A call that comes in pieces is one call on the real file, so that no other lands in its middle.
  struct Whole {
    std::unique_ptr<char[]> bytes;
    size_t size = 0;
    size_t used = 0;
  };

  int64_t run(FileCall& call, FileAnswer& answer);
  int64_t run_piece(FileCall& call, std::string& bytes);
  int64_t move(FileCall& call, FileAnswer& answer);

  Edges& edges_;
  std::map<int32_t, Whole> wholes_;  // by thread
};

}  // namespace keyspan::spread
