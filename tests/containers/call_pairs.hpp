// Makes two calls at once, and tells whether some order of their steps in a model ends the same.
// It also makes one call fail at a chosen step.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <thread>
#include <utility>
#include <vector>

#include "base/pause_point.hpp"
#include "base/spin_lock.hpp"
#include "farheap/function_ref.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::call_pairs {

using Answer = std::int64_t;
using Answers = std::array<std::optional<Answer>, 2>;
using Numbers = std::vector<std::int64_t>;

inline constexpr Answer kDone = 0;
inline constexpr Answer kNoElement = -1;

/// One atomic step of a call, which gives the answer if it is the last. A call that takes several
/// keeps its place in `cursor`.
template <class Model>
using Step = std::function<std::optional<Answer>(Model&, std::int64_t& cursor)>;
inline constexpr std::int64_t kNotStarted = INT64_MIN;

/// A call of one step needs no cursor.
template <class Model, class Modelled>
Step<Model> as_step(Modelled modelled) {
  if constexpr (std::is_invocable_v<Modelled, Model&>) {
    return [modelled](Model& model, std::int64_t&) { return modelled(model); };
  } else {
    return modelled;
  }
}

/// A call that returns nothing gives `kDone`.
template <class Real>
std::function<Answer()> as_call(Real real) {
  if constexpr (std::is_void_v<std::invoke_result_t<Real>>) {
    return [real] { return real(), kDone; };
  } else {
    return real;
  }
}

struct Outcome {
  Answers answers;
  Numbers numbers;

  bool operator==(const Outcome&) const = default;
};

/// `Model::numbers()` gives what the container holds.
template <class Model>
struct Progress {
  Model model;
  Answers answers;
  std::array<std::int64_t, 2> cursors{kNotStarted, kNotStarted};
};

template <class Model>
bool can_reach(const Outcome& outcome, const std::array<const Step<Model>*, 2>& steps,
               Progress<Model> start) {
  for (std::vector<Progress<Model>> open{std::move(start)}; !open.empty();) {
    const Progress<Model> now = std::move(open.back());
    open.pop_back();
    if (Outcome{now.answers, now.model.numbers()} == outcome) return true;
    for (const std::size_t i : {0, 1}) {
      if (now.answers[i]) continue;
      Progress<Model>& next = open.emplace_back(now);
      next.answers[i] = (*steps[i])(next.model, next.cursors[i]);
    }
  }
  return false;
}

/// A second thread, which spins so that it starts its call with the first.
class Partner {
 public:
  /// Gives `call(0)` from the caller and `call(1)` from the partner, each after a random delay.
  Answers call_both(Dice& dice, FunctionRef<Answer(std::size_t)> call) {
    call_ = &call;
    delays_ = {dice.scaled(6), dice.scaled(6)};
    for (turn_ = Turn::kOffered; turn_ == Turn::kOffered;) std::this_thread::yield();
    make_call(0);
    while (turn_ != Turn::kOver) std::this_thread::yield();
    return answers_;
  }

 private:
  enum class Turn : std::uint8_t { kOffered, kTaken, kOver };

  void make_call(std::size_t i) {
    for (std::uint64_t pauses = delays_[i]; pauses != 0; --pauses) cpu_relax();
    answers_[i] = (*call_)(i);
  }
  void serve(const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      if (turn_ != Turn::kOffered) {
        std::this_thread::yield();
        continue;
      }
      turn_ = Turn::kTaken;
      make_call(1);
      turn_ = Turn::kOver;
    }
  }

  std::atomic<Turn> turn_{Turn::kOver};
  const FunctionRef<Answer(std::size_t)>* call_ = nullptr;
  std::array<std::uint64_t, 2> delays_{};
  Answers answers_;
  std::jthread thread_{[this](const std::stop_token& stop) { serve(stop); }};
};

/// Says, while it lasts, whether this thread's steps may fail.
class MayFail {
 public:
  explicit MayFail(bool may) : before_(std::exchange(now, may)) {}
  MayFail(const MayFail&) = delete;
  MayFail& operator=(const MayFail&) = delete;
  ~MayFail() { now = before_; }

  static inline thread_local bool now = false;

 private:
  const bool before_;
};

struct FailedCall {
  /// Nothing if it threw.
  std::optional<Answer> answer;
  bool has_reached_step = false;
};

/// Makes the call, and throws a `Failure` in it when it has passed `point` for `step` times.
template <class Failure>
FailedCall fail_at(const char* point, int step, FunctionRef<Answer()> call) {
  const auto left = std::make_shared<int>(step);
  const PauseAction fail(point, [left] {
    if (MayFail::now && (*left)-- == 0) throw Failure("injected");
  });
  const MayFail armed(true);
  try {
    return {call(), *left < 0};
  } catch (const PartlyDone&) {  // What an `Unavailable` becomes after a call's first step.
    if constexpr (!std::is_same_v<Failure, Unavailable>) throw;
    return {std::nullopt, *left < 0};
  } catch (const Failure&) {
    return {std::nullopt, *left < 0};
  }
}

template <class Model>
Answer run_to_end(const Step<Model>& step, Model& model) {
  for (std::int64_t cursor = kNotStarted;;) {
    if (const std::optional<Answer> answer = step(model, cursor)) return *answer;
  }
}

/// Calls `check(a, b)` for every pair, round after round for a second.
template <class Call, class Check>
void for_each_pair(const std::vector<Call>& calls, Check check) {
  using ::testing::Test;
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(1);
  do {
    for (std::size_t a = 0; a < calls.size(); ++a) {
      for (std::size_t b = 0; b <= a && !Test::HasFailure(); ++b) check(calls[a], calls[b]);
    }
  } while (!Test::HasFailure() && std::chrono::steady_clock::now() < deadline);
}

}  // namespace farheap::testing::call_pairs
