// Moves the values of one copy between memory and flash, a few at a time, while the copy serves.
//
// One walk does all three jobs: it spills values, promotes them back to memory, and cleans sparse
// blocks by writing their records again. So records lie in the order of every other walk, and
// nothing on flash need say whose it is. It ends with the tables that snapshots keep. It changes no
// key, version or footprint, and logs nothing.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "server/replica/heap_copy.hpp"

namespace farheap::server {

class FlashPass {
 public:
  struct Orders {
    /// A table spills if that frees so many bytes for each object that it takes a look at.
    std::optional<std::uint64_t> spills_from_bytes;
    bool promotes = false;
    /// Even in a table that is walked for no other reason.
    bool cleans = false;
    /// Values of any size spill. An overwrite that shrinks a stub's value needs no credit, so only
    /// this keeps such values within the memory.
    bool spills_small = false;
  };
  struct Totals {
    std::uint64_t spilled_bytes = 0;
    std::uint64_t promoted_bytes = 0;
    std::uint64_t stubs = 0;  // In the tables that it has come to.
    bool has_failed_writes = false;
  };

  /// Only one at a time may use a lane.
  explicit FlashPass(Lane& lane) : lane_(lane), flash_(*lane.flash()) {}

  void begin(std::shared_ptr<HeapCopy> heap, protocol::ShardIndex shard);
  bool is_walking() const { return source_ != nullptr; }
  /// Returns whether it could do anything.
  bool walk(Orders orders);
  /// Puts stubs in the place of a few values that have been written. Returns whether any waited.
  bool publish();
  bool has_unpublished() const { return !moves_.empty(); }
  Totals take_totals() { return std::exchange(totals_, {}); }

  /// The whole pass at once, for a server that does not serve yet.
  void run_to_end(const Orders& orders);

 private:
  struct Source {
    std::shared_ptr<HeapCopy> heap;
    ShardCopy* copy = nullptr;
    std::uint64_t generation = 0;
    protocol::ContainerId container = 0;
    std::optional<ShardSnapshots::TableName> kept;  // If set, it names the table instead.

    Table* find_table() const;
  };
  struct Move {
    std::shared_ptr<const Source> source;
    std::uint64_t hash = 0;
    std::string key;
    RecordName to;
    std::uint32_t checksum = 0;
    std::optional<FlashSpace::Place> from;  // Empty if it comes from memory.
  };
  enum class Outcome : std::uint8_t { kDone, kLater };

  void go_to(std::optional<protocol::ContainerId> container);
  void go_to_kept(const ShardSnapshots::TableName& from);
  void leave_table();
  static bool is_worth_a_walk(const Table& table, const Table::Residence& residence,
                              const Orders& orders);
  Outcome spill(const HashedObject& found);
  Outcome move_stub(Table& table, const HashedObject& found, bool promotes);
  Outcome write(const HashedObject& found, std::uint32_t checksum,
                std::optional<FlashSpace::Place> from, absl::FunctionRef<bool(char*)> copy);
  void publish(Table& table, const Move& move);

  Lane& lane_;
  LaneFlash& flash_;
  std::shared_ptr<const Source> source_;
  std::optional<std::uint64_t> next_hash_;  // Empty at a table that is yet to be weighed.
  std::vector<HashedObject> picked_;
  std::deque<Move> moves_;
  std::size_t published_of_batch_ = 0;
  Totals totals_;
};

}  // namespace farheap::server
