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
#include <utility>
#include <vector>

#include "base/branch_free.hpp"
#include "base/spin_lock.hpp"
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
  /// A hint before `enter`. Calls of that wait for each other, so their cache misses would add up.
  void expect(std::uint64_t line) { prefetch_for_read(static_cast<void*>(&bucket_of(line))); }
  // Whether a key has another call in line cannot be predicted. So in these two a place stands in
  // for its missing neighbour.
  void enter(Place& place, std::uint64_t line, LineStarter& starter) {
    place.line = line;
    place.next_line = nullptr;
    Place** link = &bucket_of(line);
    if (or_else(*link, place).line != line) [[unlikely]]
      link = &link_to(line);
    place.earlier = *link;
    Place& last = or_else(std::exchange(*link, &place), place);
    last.later = &place;
    place.later = nullptr;
    place.next_line = last.next_line;
    place.starter = &starter;
    place.stage = Place::Stage::kFree;
    ++places_;
  }
  void leave(Place& place) {
    --places_;
    Place*& link = bucket_of(place.line);
    if (place.earlier != nullptr || any_waits() || link->line != place.line) [[unlikely]]
      return leave_from_anywhere(place);
    or_else(place.later, place).earlier = nullptr;
    link = choose(place.later != nullptr, link, place.next_line);
  }
  bool any_waits() const { return waiting_ != 0; }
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

  Place*& bucket_of(std::uint64_t line) { return buckets_[line & (buckets_.size() - 1)]; }
  /// What points to the line's last place, or is null.
  Place*& link_to(std::uint64_t line) {
    Place** link = &bucket_of(line);
    while (*link != nullptr && (*link)->line != line) link = &(*link)->next_line;
    return *link;
  }
  void leave_from_anywhere(Place& place);
  void grow(std::size_t places);
  void wake(Place& place);

  std::vector<Place*> buckets_ = std::vector<Place*>(64);
  std::size_t places_ = 0;
  std::size_t waiting_ = 0;
};

}  // namespace farheap::runtime
