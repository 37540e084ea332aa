// Every call made on one heap, in one order, in a file that all of the heap's owners map.
//
// Appending takes a position with one atomic add and stores the outcome last, so it never waits for
// another process, and `kill -9` can leave an unwritten event but never half of one.
#pragma once

#include <filesystem>
#include <span>

#include "history/event.hpp"

namespace farheap::chaos {

class History {
 public:
  /// Makes the file if there is none. It is sparse, so it takes only the room that it uses.
  explicit History(const std::filesystem::path& path);
  History(const History&) = delete;
  History& operator=(const History&) = delete;
  ~History();

  static std::filesystem::path path_for(const std::filesystem::path& folder, std::string_view heap);

  /// Thread-safe. Throws `Error` when the file is full.
  Position append(const Event& event);
  /// The first position that nobody has taken.
  Position end() const;
  /// Safe beside writers.
  Event at(Position position) const;
  /// Indexed by position; the event at zero is unwritten. Only for a history with no writers.
  std::span<const Event> events() const { return {events_, end()}; }

 private:
  Event* events_;
};

}  // namespace farheap::chaos
