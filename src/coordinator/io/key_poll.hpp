// Decides when a coordinator believes a step of the keys that servers have only from their own
// files. One or two of those files may be another pool's, with the same secret, so most must agree.
#pragma once

#include <algorithm>
#include <cstddef>
#include <map>

#include "base/clock.hpp"
#include "coordinator/state/actions.hpp"
#include "transport/key_news.hpp"

namespace farheap::coordinator {

class KeyPoll {
 public:
  void note(LinkId link, const transport::KeyStep& step, Instant now) {
    if (steps_.empty()) opened_at_ = now;
    steps_[link] = step;
  }
  void forget(LinkId link) { steps_.erase(link); }

  /// The step that more than half of the pool's servers have told of, or null. Those that are down,
  /// or of 0.5, never tell. So after a moment only those that have told count.
  const transport::KeyStep* winner(std::size_t servers, Instant now) const {
    const std::size_t voters =
        now - opened_at_ >= kTimeToVote ? steps_.size() : std::max<std::size_t>(servers, 2);
    std::map<std::string_view, std::size_t> votes;
    for (const auto& [link, step] : steps_) {
      if (2 * ++votes[step.file] > voters) return &step;
    }
    return nullptr;
  }

 private:
  /// A running server dials several times in that.
  static constexpr Duration kTimeToVote = std::chrono::seconds(1);

  Instant opened_at_;
  std::map<LinkId, transport::KeyStep> steps_;
};

}  // namespace farheap::coordinator
