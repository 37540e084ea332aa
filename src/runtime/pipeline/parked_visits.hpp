// The visits of one pipeline whose objects are being fetched.
//
// A visit's first fetch is the pipeline's own. Any later one is shared, and so cannot be displaced.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "runtime/heap/fetcher.hpp"
#include "runtime/heap/own_fetches.hpp"
#include "runtime/partitions/turn.hpp"
#include "runtime/pipeline/errand.hpp"
#include "runtime/tasks/watch.hpp"

namespace farheap::runtime {

class CoreSpace;

class ParkedVisits {
 public:
  /// A claimed visit that only reads, and its value, which never becomes an entry.
  struct Reading {
    Errand errand;
    std::string_view key;
    char* value;
    std::size_t value_bytes;
  };

  explicit ParkedVisits(CoreSpace& space);

  /// One with a long key must be claimed, and stays so until `start_fetches`. False if it has
  /// missed so often that it needs the ordinary call, which knows what to wait for or to throw.
  bool try_park(const Errand& errand);
  void start_fetches(const Turn& turn);
  /// A stage of a turn: takes in replies, and sends reads. It moves those visits to `ready` whose
  /// objects are worth looking for again. True if a reply came.
  bool exchange(const Turn& turn, std::vector<Errand>& ready);
  /// The same for replies that are due, with no sending.
  bool take_due_replies(std::vector<Errand>& ready);

  bool has_readings() const { return !own_.at_hand().empty(); }
  void for_each_reading(auto each) const {
    for (const OwnFetches::AtHand& answer : own_.at_hand()) each(by_place_[answer.place]);
  }
  /// Null after the last. One that must look in the index after all goes to `put_off`.
  Reading* begin_reading(std::vector<Errand>& put_off);
  /// The one that has begun and not ended, if any.
  Reading* reading() { return is_reading_ ? &reading_ : nullptr; }
  void end_reading();

 private:
  /// A lone keeper with many servers shares all its fetches, so that the background thread can
  /// make their system calls.
  bool is_relieved(const Turn& turn) const { return turn.now < relieved_until_; }
  client::LaneIndex lane_for(const Turn& turn) const {
    return is_relieved(turn) ? client::kept_lane_of(turn.thread_number) : client::kCommonLane;
  }
  void collect_ended(std::vector<Errand>& ready);
  void collect_watched(std::vector<Errand>& ready);

  CoreSpace& space_;
  const Index& index_;
  OwnFetches own_{space_};
  std::vector<Errand> unstarted_;
  /// Those with fetches of their own.
  std::vector<Errand> by_place_;
  /// The rest, each with its watch.
  std::vector<Errand> watching_;
  std::vector<Watch> watches_;
  std::vector<const Errand*> for_fetcher_;
  std::vector<Fetcher::Wanted> wanted_;
  Instant relieved_until_;
  Reading reading_{};
  bool is_reading_ = false;
  std::uint8_t turns_ = 0;
};

}  // namespace farheap::runtime
