// All that one container may hold now, and may have held, given its calls and their answers.
//
// A call takes effect at one instant between its beginning and its end. The history keeps every
// order of the calls that fits the answers so far, so an answer is wrong when no order is left.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "program_sim/model/values.hpp"

namespace farheap::sim {

/// A map's tags by key, or a sequence's in order.
using State = std::vector<Tag>;
using States = std::set<State>;
using Answer = std::uint64_t;
/// What a call does, and what it must answer.
using Effect = std::function<Answer(State&)>;
/// Orders the beginnings and ends of all calls.
using Moment = std::uint64_t;

Moment next_moment();

class History {
 public:
  explicit History(const State& initial) { reset(initial); }
  /// Starts again from a state that is saved.
  void reset(const State& state);

  /// The result names the call.
  Moment begin(Effect effect);
  /// With no answer, any is taken as right. False if no order fits, and `allowed` then says what
  /// would have.
  bool end(Moment call, std::optional<Answer> answer, std::set<Answer>& allowed);
  /// The call has had its effect by now, if it is still running.
  void note_applied(Moment call);
  /// The call may have had its effect, or none.
  void end_in_doubt(Moment call);
  /// The call threw, so it must have changed nothing. False if its effect has been seen.
  bool cancel(Moment call);
  /// All of it has been read, while no call ran. False if no state fits.
  bool narrow(const std::function<bool(const State&)>& fits);

  /// Every state that it may have been in since then, with calls that have not ended.
  States since(Moment moment) const;
  std::size_t running_calls() const { return running_.size(); }
  /// Whether more calls at once would make too many orders to follow.
  bool is_crowded() const;

  /// What had ended by then is saved, in all of the container or in one slot.
  void note_saved(Moment moment) { saved_at_ = std::max(saved_at_, quiet_before(moment)); }
  void note_saved(Moment moment, std::size_t slot);
  /// Every call that has ended is saved, however long others have been running.
  void note_ended_calls_saved();
  /// For a state that a failed call may leave to a restart, though it is not seen before.
  void allow_at_restart(State state) { unseen_.emplace_back(next_moment(), std::move(state)); }
  /// A crash in a sort leaves every element, in any order.
  void note_sorting(bool is_sorting) { is_sorting_ = is_sorting; }
  bool is_sorting() const { return is_sorting_; }
  /// The states that a restart draws on.
  States since_saved() const;
  States since_saved(std::size_t slot) const;

 private:
  struct Past {
    State state;
    Moment left_at = 0;
    std::set<std::size_t> earlier;  // Indices into `pasts_`.
  };
  /// Where an order has got to, with the answers of the running calls that it has applied.
  using Order = std::pair<State, std::map<Moment, Answer>>;
  /// Each with the states that it has just left.
  using Orders = std::map<Order, std::set<std::size_t>>;

  /// Applies the running calls in every order. An order that has reached `last` goes no further.
  Orders extend(std::optional<Moment> last) const;
  /// That moment, or else when the oldest of the calls that were then running began.
  Moment quiet_before(Moment moment) const;

  std::map<Moment, Effect> running_;
  std::map<Moment, Moment> ends_;  // By call. It is `UINT64_MAX` for one that is running.
  Orders orders_;
  mutable std::deque<Past> pasts_;
  Moment saved_at_ = 0;
  std::map<std::size_t, Moment> slots_saved_at_;
  std::vector<std::pair<Moment, State>> unseen_;
  bool is_sorting_ = false;
};

}  // namespace farheap::sim
