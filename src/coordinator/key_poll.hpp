// Decides when a coordinator believes a step of the keys that servers have only from their own
// files. One or two of those files may be another pool's, with the same secret. Most cannot be.
#pragma once

#include <algorithm>
#include <cstddef>
#include <map>

#include "coordinator/actions.hpp"
#include "transport/key_news.hpp"

namespace farheap::coordinator {

class KeyPoll {
 public:
  void note(LinkId link, const transport::KeyStep& step) { steps_[link] = step; }
  void forget(LinkId link) { steps_.erase(link); }

  /// Null unless at least two servers, and more than half of so many, have told of this very step.
  const transport::KeyStep* winner(std::size_t servers) const {
    std::map<std::string_view, std::size_t> votes;
    for (const auto& [link, step] : steps_) {
      if (2 * ++votes[step.file] > std::max<std::size_t>(servers, 2)) return &step;
    }
    return nullptr;
  }

 private:
  std::map<LinkId, transport::KeyStep> steps_;
};

}  // namespace farheap::coordinator
