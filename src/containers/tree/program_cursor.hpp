// The program's own walk through a tree. In a group's body it can only look up one key.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "containers/tree/leaf_walk.hpp"
#include "farheap/detail/plain_reads.hpp"
#include "farheap/detail/tree.hpp"

namespace farheap::containers {

class ProgramCursor final : public detail::TreeCursor {
 public:
  using Entry = std::pair<std::string, std::string>;

  /// It gives `found` first, if there is one. `rest` may be null.
  ProgramCursor(const ObjectSpace& space, std::optional<Entry> found,
                std::unique_ptr<LeafWalk> rest)
      : space_(space), found_(std::move(found)), rest_(std::move(rest)) {}

  bool next(std::string_view& key, std::string_view& value) override {
    if (found_ && !std::exchange(has_begun_, true)) {
      key = found_->first;
      value = found_->second;
      return true;
    }
    if (!rest_) return false;
    if (detail::may_be_in_group()) detail::check_may_read_whole(space_);
    return rest_->next(key, value);
  }

 private:
  const ObjectSpace& space_;
  const std::optional<Entry> found_;
  const std::unique_ptr<LeafWalk> rest_;
  bool has_begun_ = false;
};

}  // namespace farheap::containers
