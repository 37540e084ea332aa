#include "runtime/pipeline/key_lines.hpp"

#include <algorithm>
#include <tuple>

#include "base/check.hpp"

namespace farheap::runtime {

bool KeyLines::Line::try_begin(bool writes) {
  if (running != 0 && (writes || is_written)) return false;
  ++running;
  is_written = writes;
  return true;
}

bool KeyLines::enter(Target target, const Waiter& waiter) {
  Line& line = lines_
                   .lazy_emplace(target,
                                 [&](const auto& make) {
                                   make(std::piecewise_construct, std::forward_as_tuple(target),
                                        std::tuple());
                                 })
                   ->second;
  if (line.waiting.empty() && line.try_begin(waiter.writes)) return true;
  line.waiting.emplace_back(waiter).since = Clock::now();
  return false;
}

void KeyLines::leave(Target target) {
  const auto found = lines_.find(target);
  FARHEAP_CHECK(found != lines_.end());
  Line& line = found->second;
  --line.running;
  for (; !line.waiting.empty() && line.try_begin(line.waiting.front().writes);
       line.waiting.pop_front()) {
    line.waiting.front().starter->start_in_turn(line.waiting.front().call);
  }
  if (line.running == 0) lines_.erase(found);
}

void KeyLines::withdraw(Target target, const void* call) {
  std::list<Waiter>& waiting = lines_.at(target).waiting;
  waiting.erase(std::ranges::find(waiting, call, &Waiter::call));
}

void KeyLines::withdraw_if(const Starter& starter, FunctionRef<bool(const Waiter&)> test) {
  for (auto& [target, line] : lines_) {
    line.waiting.remove_if(
        [&](const Waiter& each) { return each.starter == &starter && test(each); });
  }
}

}  // namespace farheap::runtime
