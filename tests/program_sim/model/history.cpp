#include "program_sim/model/history.hpp"

#include <algorithm>
#include <utility>

namespace farheap::sim {

Moment next_moment() {
  static Moment last = 0;
  return ++last;
}

void History::reset(const State& state) {
  running_.clear();
  ends_.clear();
  pasts_.clear();
  unseen_.clear();
  is_sorting_ = false;
  orders_ = {{{state, {}}, {}}};
}

Moment History::begin(Effect effect) {
  const Moment call = next_moment();
  running_[call] = std::move(effect);
  ends_[call] = UINT64_MAX;
  return call;
}

Moment History::quiet_before(Moment moment) const {
  const auto oldest =
      std::ranges::find_if(ends_, [&](const auto& call) { return call.second > moment; });
  return oldest == ends_.end() ? moment : std::min(moment, oldest->first);
}

History::Orders History::extend(std::optional<Moment> last) const {
  const Moment now = next_moment();
  // By how many calls they have applied, so that each has all its pasts before it is extended.
  std::vector<Orders> levels(running_.size() + 1);
  for (const auto& entry : orders_) levels[entry.first.second.size()].insert(entry);
  Orders all;
  for (Orders& level : levels) {
    for (const auto& [order, earlier] : level) {
      if (last && order.second.contains(*last)) continue;
      for (const auto& [call, effect] : running_) {
        if (order.second.contains(call)) continue;
        Order next = order;
        next.second[call] = effect(next.first);
        std::set<std::size_t>& pasts = levels[next.second.size()][next];
        if (next.first == order.first) {
          pasts.insert(earlier.begin(), earlier.end());
        } else {
          pasts.insert(pasts_.size());
          pasts_.push_back({order.first, now, earlier});
        }
      }
    }
    all.merge(level);
  }
  return all;
}

bool History::end(Moment call, std::optional<Answer> answer, std::set<Answer>& allowed) {
  Orders kept;
  for (const auto& [order, earlier] : extend(call)) {
    Order rest = order;
    const auto applied = rest.second.extract(call);
    if (!applied) continue;
    allowed.insert(applied.mapped());
    if (!answer || answer == applied.mapped()) kept[rest].insert(earlier.begin(), earlier.end());
  }
  running_.erase(call);
  ends_[call] = next_moment();
  orders_ = std::move(kept);
  return !orders_.empty();
}

void History::note_applied(Moment call) {
  if (!running_.contains(call)) return;
  orders_ = extend(call);
  std::erase_if(orders_, [&](const auto& entry) { return !entry.first.second.contains(call); });
}

void History::end_in_doubt(Moment call) {
  const Orders before = orders_;
  std::set<Answer> any;
  end(call, std::nullopt, any);
  for (const auto& [order, earlier] : before) {
    if (!order.second.contains(call)) orders_[order].insert(earlier.begin(), earlier.end());
  }
}

bool History::cancel(Moment call) {
  running_.erase(call);
  ends_[call] = next_moment();
  std::erase_if(orders_, [&](const auto& entry) { return entry.first.second.contains(call); });
  return !orders_.empty();
}

bool History::narrow(const std::function<bool(const State&)>& fits) {
  const auto is_ruled_out = [&](const auto& entry) { return !fits(entry.first.first); };
  if (std::ranges::all_of(orders_, is_ruled_out)) return false;
  std::erase_if(orders_, is_ruled_out);
  return true;
}

States History::since(Moment moment) const {
  States states;
  std::set<std::size_t> unvisited;
  for (const auto& [order, earlier] : extend(std::nullopt)) {
    states.insert(order.first);
    unvisited.insert(earlier.begin(), earlier.end());
  }
  // Newest first, and a past names only older ones, so none is visited twice.
  while (!unvisited.empty()) {
    const Past& past = pasts_[unvisited.extract(std::prev(unvisited.end())).value()];
    if (past.left_at < moment) continue;
    states.insert(past.state);
    unvisited.insert(past.earlier.begin(), past.earlier.end());
  }
  return states;
}

bool History::is_crowded() const {
  constexpr std::size_t kMostCalls = 4;
  constexpr std::size_t kMostOrders = 24;
  return running_.size() >= kMostCalls || (!running_.empty() && orders_.size() > kMostOrders);
}

void History::note_saved(Moment moment, std::size_t slot) {
  slots_saved_at_[slot] = std::max(slots_saved_at_[slot], quiet_before(moment));
}

void History::note_ended_calls_saved() {
  // A running call's effect may have been seen, and yet be lost.
  const auto has_only_ended = [](const auto& entry) { return entry.first.second.empty(); };
  if (std::ranges::none_of(orders_, has_only_ended)) return note_saved(next_moment());
  saved_at_ = next_moment();
}

States History::since_saved() const {
  States states = since(saved_at_);
  for (const auto& [moment, state] : unseen_) {
    if (moment > saved_at_) states.insert(state);
  }
  return states;
}

States History::since_saved(std::size_t slot) const {
  const auto found = slots_saved_at_.find(slot);
  return found == slots_saved_at_.end() ? since_saved() : since(std::max(saved_at_, found->second));
}

}  // namespace farheap::sim
