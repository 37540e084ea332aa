// What the promises allow a read of one heap to return. It knows nothing of servers or shards.
//
// Writes to a key are ordered by owner, then by call. A read may return any write from the newest
// that was saved when the read began. A crash leaves a choice among the unsaved writes, but the
// first read by a later owner makes that choice for good.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "protocol/heap_record.hpp"
#include "sim/world/world.hpp"

namespace farheap::sim {

using Key = std::uint32_t;
/// Empty for a key that is absent.
using Value = std::optional<std::string>;

class Model {
 public:
  struct Moment {
    std::uint64_t owner = 0;
    std::uint64_t call = 0;
    auto operator<=>(const Moment&) const = default;
  };

  explicit Model(World& world) : world_(world) {}

  /// A value that no other write has.
  std::string fresh_value(Key key, std::size_t bytes);
  Moment wrote(std::uint64_t owner, Key key, const Value& value);
  void saved(Key key, Moment write);

  /// Call it as a read begins, and give the result to `observed`.
  Moment oldest_allowed(std::uint64_t owner, Key key);
  void observed(std::uint64_t owner, Key key, Moment oldest, const Value& value);
  /// Whether it is that of the newest saved write, or of a later one.
  bool is_current(Key key, const Value& value);
  /// A crash at some one time in that span must have been able to leave just these keys and values.
  void observed_at_one_instant(const std::map<Key, std::string>& found, Instant from,
                               Instant until);

  /// The next owner may find the key as if nothing had been saved after that time.
  void take_back_saves(Key key, Instant since);
  /// Says that a fault may really have destroyed the key.
  void excuse_loss(Key key) { excused_.insert(key); }
  /// The same, but only until a write that was made after `struck_at` is saved.
  void excuse_until_overwritten(Key key, Instant struck_at);
  /// For a read by that owner, which began then.
  bool excused(Key key, Instant began = Instant::max(), std::uint64_t owner = UINT64_MAX) const;
  /// Whether that owner or an earlier one made a write after `since`, and had it saved `by` then.
  bool is_overwritten(Key key, Instant since, Instant by = Instant::max(),
                      std::uint64_t owner = UINT64_MAX) const;
  /// Says whether an owner with that record cannot be told that the shard's copies are whole.
  using DoubtTest = std::function<bool(const protocol::HeapRecord&, protocol::ShardIndex)>;
  void doubt(DoubtTest is_in_doubt) { is_in_doubt_ = std::move(is_in_doubt); }
  /// `keys` are those that the call had to read, which all lie in `shard`.
  void reported_lost(const protocol::HeapRecord& record, protocol::ShardIndex shard,
                     const std::vector<Key>& keys, Instant began);

  std::vector<Key> keys() const;
  std::uint64_t reads_checked() const { return reads_checked_; }

 private:
  struct Entry {
    std::uint64_t digest = 0;  // Zero for an erasure.
    bool saved = false;
    Instant written_at;
    Instant saved_at;
  };
  /// A moment with call 0 is what an owner found on arrival.
  using History = std::map<Moment, Entry>;

  History& history(Key key);
  static bool holds(const History& history, Moment first, Moment end, std::uint64_t digest);

  World& world_;
  std::map<Key, History> histories_;
  std::uint64_t last_call_ = 0;
  std::uint64_t reads_checked_ = 0;
  std::set<Key> excused_;
  std::map<Key, Instant> ruined_at_;
  DoubtTest is_in_doubt_;
};

}  // namespace farheap::sim
