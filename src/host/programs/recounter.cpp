#include "programs/recounter.h"

namespace keyspan::programs {
namespace {

constexpr Duration kLongestRecount = 100ms;
constexpr Duration kTryAgain = 200us;

}  // namespace

Recounter::Recounter(const Clock& clock, sysv::Caller& caller, Lives& lives)
    : caller_(caller), lives_(lives) {
  caller.set_recounter([this, &clock](sysv::KeySpaceId space, std::function<void()> answer) {
    lives_.after_early_leavers(space, [this, &clock, answer = std::move(answer)] {
      questions_.push_back({answer, clock.now() + kLongestRecount});
      next_try_ = Time::min();
    });
  });
}

bool Recounter::poll(Time now) {
  if (now < next_try_) return false;
  std::vector<Question> questions = std::exchange(questions_, {});
  lives_.notice_deaths();
  const bool counted = lives_.recount();
  for (Question& question : questions)
    counted || now >= question.limit ? question.answer() : questions_.push_back(std::move(question));
  next_try_ = questions_.empty() ? kNever : now + kTryAgain;
  return true;
}

}  // namespace keyspan::programs
