// Which chunks of a sequence exist, and the header that says which positions a restart sees.
//
// Any dirty object may be saved at any moment, so three rules keep every saved state valid:
// 1. A header is written only after the chunks of its new positions, which are saved first.
// 2. A chunk is erased only after a header that leaves it out has been saved.
// 3. An erased chunk is made again only after that header has been saved. Otherwise an older header
//    could show the new chunk's empty slots.
// Not thread-safe.
#pragma once

#include <cstdint>
#include <string_view>

#include "farheap/detail/chunked_sequence.hpp"

namespace farheap::containers {

class ChunkLedger {
 public:
  static constexpr std::string_view kHeaderKey = "h";

  ChunkLedger(ObjectSpace space, detail::Packing packing, std::uint64_t origin, ChunkTurns& turns);
  /// Frees whatever a crash left outside the header, and makes a header if there is none.
  void finish_opening() const;

  ItemRange published() const { return published_; }
  bool holds(std::uint64_t chunk) const { return held_.contains(chunk); }
  /// Chunks that exist, but that these positions do not need.
  std::uint64_t dead_chunks(ItemRange positions) const;

  /// Gives a chunk its whole value. A new one must be next to those that exist.
  void put(std::uint64_t chunk, std::string_view bytes, Deposit* deposit);
  /// Makes those of `positions` that are also in `saved` what a restart sees once the header is
  /// saved, and frees the dead chunks. `saved` have been saved first, and not refilled since.
  void publish(ItemRange saved, ItemRange positions);
  /// Frees the dead chunks. It publishes removals only, so it sends no new element to the pool.
  void trim(ItemRange positions);
  void wait_for_header();
  /// If that many more elements take several chunks, a later one may be refused. So it first makes
  /// sure that no header from before a cut shows the earlier ones.
  void prepare_to_add(ItemRange positions, std::uint64_t count);
  /// These two save the positions' chunks before any later write, the second leaving out those in
  /// `saved`. Unlike the rest, they are thread-safe.
  void save_first(ItemRange positions) const;
  void save_new(ItemRange positions, ItemRange saved) const;
  /// The same, but it extends `saved` as it goes. It waits for no chunk's holder.
  bool try_save_new(ItemRange positions, ItemRange& saved) const;

 private:
  ItemRange chunks_of(ItemRange positions) const;
  bool free_strays_near_the_ends(std::uint64_t expected_objects) const;
  void write_header(ItemRange header, ItemRange positions);
  void free_all_but(ItemRange chunks, ItemRange covered);

  ObjectSpace space_;
  detail::Packing packing_;
  ChunkTurns& turns_;
  ItemRange published_;
  ItemRange held_;
  bool had_header_ = false;
  /// Of all the headers that the pool may have.
  std::uint64_t furthest_end_ = 0;
  // Whether a header in the pool may still cover an erased chunk on that side.
  bool erased_below_ = false;
  bool erased_above_ = false;
};

}  // namespace farheap::containers
