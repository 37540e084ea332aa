// Copies of one of a heap's settings, each in another shard, so that the setting outlasts its own.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/object.hpp"

namespace farheap::runtime {

class OpenHeap;
class Space;

class SpareCopies {
 public:
  /// Their keys suit one heap's shards, so an import makes them afresh.
  static constexpr protocol::ContainerId kContainer = 8;

  SpareCopies(OpenHeap& heap, std::string_view name, std::uint32_t most_copies);

  /// Those that exist and are not lost.
  std::vector<std::string> read_all() const;
  /// The same for those that an import has brought, whose keys suit another heap.
  std::vector<std::string> read_imported() const;
  /// Whether each sound shard has its copy.
  bool are_complete() const { return read_all().size() == keys_.size(); }
  /// Saves them before any later write. It spends no credit.
  void write(std::string_view value) const;

 private:
  Space& space_;
  std::string name_;
  /// They leave out the shards that were lost when this was made.
  std::vector<std::string> keys_;
};

}  // namespace farheap::runtime
