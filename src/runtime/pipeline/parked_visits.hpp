// The visits of one pipeline whose objects are being fetched.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "runtime/heap/fetcher.hpp"
#include "runtime/heap/passing_reads.hpp"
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
  ParkedVisits(const ParkedVisits&) = delete;
  ParkedVisits& operator=(const ParkedVisits&) = delete;
  ~ParkedVisits();

  /// One with a long key must be claimed, and stays so until `start_fetches`. False if it has
  /// missed so often that it needs the ordinary call, which knows what to wait for or to throw.
  bool try_park(Errand& errand);
  void start_fetches(const Turn& turn);
  /// Moves those to `ready` whose objects are worth looking for again.
  void collect_arrivals(std::vector<Errand>& ready);

  bool has_readings() const { return !at_trays_.empty(); }
  void for_each_reading(auto each) const {
    for (const Parked& parked : at_trays_) each(parked.errand);
  }
  /// Null after the last. One that must look in the index after all goes to `put_off`.
  Reading* begin_reading(std::vector<Errand>& put_off);
  /// The one that has begun and not ended, if any.
  Reading* reading() { return being_read_ != nullptr ? &reading_ : nullptr; }
  void end_reading();

 private:
  struct Parked {
    Errand errand;
    Fetch* passing;
  };

  CoreSpace& space_;
  const Index& index_;
  PassingReads passing_{space_};
  std::vector<Parked> parked_;
  /// One of these two for each that is parked, in order.
  std::vector<Watch> watches_;
  std::vector<Fetcher::Wanted> wanted_;
  /// Those whose values are in their trays.
  std::vector<Parked> at_trays_;
  std::size_t next_tray_ = 0;
  Reading reading_{};
  Fetch* being_read_ = nullptr;
  std::uint8_t turns_ = 0;
};

}  // namespace farheap::runtime
