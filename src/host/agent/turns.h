#pragma once

#include <map>
#include <memory>

namespace keyspan::agent {

// Limits the requests that each user has under way. A request holds its turn itself, since it outlives an
// asker that gives up.
class Turns {
 public:
  using Turn = std::shared_ptr<bool>;

  explicit Turns(long most) : most_(most) {}

  // Null if the user holds too many.
  Turn take(uint32_t user) {
    const Turn& turns = users_.try_emplace(user, std::make_shared<bool>()).first->second;
    return turns.use_count() > most_ ? nullptr : turns;
  }

 private:
  long most_;
  std::map<uint32_t, Turn> users_;
};

}  // namespace keyspan::agent
