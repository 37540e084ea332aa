// Keeps one thread's visits and writes of each key in the order in which they were started. A
// pipeline has its own lines, or else its loop's.
//
// A call is in its key's line from its start to its end. Only the first of a line may begin
// anywhere. A visit may also be sent right behind the one before it, since their keeper then keeps
// the order (see `Dispatcher`). Any other call waits here, and is woken when it has become the
// first.
//
// A line is known by a 64-bit hash. Two keys that share one only wait for each other.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "farheap/detail/pipeline_core.hpp"

namespace farheap::runtime {

class Space;

/// Whose call a place in line is.
class LineStarter {
 public:
  virtual ~LineStarter() = default;
  /// The call's turn has come. This must not use the lines.
  virtual void start_in_turn(detail::PlaceInLine& place) = 0;
};

class KeyLines {
 public:
  using Place = detail::PlaceInLine;

  /// Each is the other's inverse. Containers of two heaps may hash alike.
  static std::uint64_t line_of(const Space& space, std::uint64_t hash) {
    return hash ^ reinterpret_cast<std::uintptr_t>(&space);
  }
  static std::uint64_t hash_of(const Space& space, const Place& place) {
    return line_of(space, place.line);
  }

  /// Before this many `enter`, which then cannot fail.
  void reserve(std::size_t calls) {
    if ((places_ + calls) * kBucketsPerPlace > buckets_.size()) [[unlikely]]
      grow(places_ + calls);
  }
  void enter(Place& place, std::uint64_t line, LineStarter& starter) {
    Place*& link = link_to(line);
    Place* const last = link;
    place.line = line;
    place.earlier = last;
    place.later = nullptr;
    place.next_line = nullptr;
    place.starter = &starter;
    place.stage = Place::Stage::kFree;
    if (last != nullptr) {
      last->later = &place;
      place.next_line = last->next_line;
    }
    link = &place;
    ++places_;
  }
  void leave(Place& place) {
    --places_;
    if (place.stage == Place::Stage::kWaiting) [[unlikely]]
      stop_waiting(place);
    Place* const earlier = place.earlier;
    if (earlier != nullptr) earlier->later = place.later;
    if (place.later != nullptr) {
      place.later->earlier = earlier;
      if (earlier == nullptr && place.later->stage == Place::Stage::kWaiting) wake(*place.later);
    } else if (earlier != nullptr) {
      earlier->next_line = place.next_line;
      link_to(place.line) = earlier;
    } else {
      link_to(place.line) = place.next_line;
    }
  }
  bool has_line(std::uint64_t line) { return link_to(line) != nullptr; }

  /// For a call that is not the first.
  void wait(Place& place);
  /// For one that its starter takes up before it is woken.
  void stop_waiting(Place& place) {
    place.stage = Place::Stage::kFree;
    --waiting_;
  }

  /// These two go from the end of each line, so if all of the result leave, none of it is woken.
  std::vector<Place*> all_of(const LineStarter& starter) const;
  std::vector<Place*> waiting_of(const LineStarter& starter) const;

 private:
  /// So that a lookup seldom meets another line.
  static constexpr std::size_t kBucketsPerPlace = 4;

  /// What points to the line's last place, or is null.
  Place*& link_to(std::uint64_t line) {
    Place** link = &buckets_[line & (buckets_.size() - 1)];
    while (*link != nullptr && (*link)->line != line) link = &(*link)->next_line;
    return *link;
  }
  void grow(std::size_t places);
  void wake(Place& place);

  std::vector<Place*> buckets_ = std::vector<Place*>(64);
  std::size_t places_ = 0;
  std::size_t waiting_ = 0;
};

}  // namespace farheap::runtime
