#include "differential/compare.h"

#include <fmt/format.h>

#include <algorithm>

namespace differential {
namespace {

std::string describe(const Results& results, int actor) {
  std::string text = results.contains(actor) ? results.at(actor) : "sleeps";
  for (const auto& [other, result] : results) {
    if (other != actor) text += fmt::format("; p{} wakes: {}", other, result);
  }
  return text;
}

}  // namespace

Run compare(const Script& script, World& kernel, World& subject) {
  Run run;
  for (const Step& wish : script) {
    std::optional<Step> step = kernel.make_deterministic(wish);
    if (!step) continue;
    if (step->action == Action::kSend) step->number = static_cast<int>(run.steps.size());
    kernel.begin(*step);
    subject.begin(*step);
    run.steps.push_back(*step);
    run.expected.push_back(kernel.observe());
    Results actual = subject.follow(run.expected.back());
    if (actual == run.expected.back()) continue;
    run.mismatch = std::move(actual);
    break;
  }
  kernel.reset();
  subject.reset();
  return run;
}

Run shrink(Run run, World& kernel, World& subject, Duration limit) {
  const auto deadline = std::chrono::steady_clock::now() + limit;
  const auto try_without = [&](size_t start, size_t count) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    Script shorter = run.steps;
    shorter.erase(shorter.begin() + start, shorter.begin() + std::min(start + count, shorter.size()));
    Run attempt = compare(shorter, kernel, subject);
    if (!attempt.mismatch) return false;
    run = std::move(attempt);
    return true;
  };
  for (size_t before = 0; before != run.steps.size();) {
    before = run.steps.size();
    for (size_t count = before; count > 0; count = count > 4 ? count / 2 : count - 1) {
      for (size_t start = 0; start < run.steps.size();) {
        if (!try_without(start, count)) start += count > 4 ? count : 1;
      }
    }
  }
  return run;
}

std::string describe(const Run& run) {
  std::string text;
  for (size_t i = 0; i < run.steps.size(); i++) {
    text += fmt::format("  {:<62} -> {}\n", describe(run.steps[i]),
                        describe(run.expected[i], run.steps[i].actor));
  }
  if (run.mismatch) {
    text +=
        fmt::format("  {:>62} -> {}\n", "but the subject", describe(*run.mismatch, run.steps.back().actor));
  }
  return text;
}

}  // namespace differential
