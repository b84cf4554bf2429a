#pragma once

#include <functional>
#include <vector>

#include "base/bytes.h"

namespace keyspan::council {

// A list of records that outlives the agent. It is read only to recover a council whose majority has
// restarted, and may turn out empty or old.
class Storage {
 public:
  enum class Mode : uint8_t { Append, Replace };

  virtual ~Storage() = default;

  // What earlier agents left. Called once, before any write.
  virtual std::vector<Bytes> load() = 0;

  // Whether those records are known to be a copy, as from a backup, and not where the last Replace put them.
  virtual bool is_copy() const { return false; }

  // One write at a time; `done` is called later, never from within. A crash leaves a prefix of an Append,
  // and all or none of a Replace. After a failure the list is empty, and the next write is a Replace.
  // The storage must not call `done` once its Participant is destroyed.
  virtual void write(Mode mode, std::vector<Bytes> records, std::function<void(bool durable)> done) = 0;
};

}  // namespace keyspan::council
