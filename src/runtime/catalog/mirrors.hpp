// Reads a mirrored record from its mirrors when its own shard is lost, and keeps them in agreement.
//
// The outbox writes them with the record, but a crash may keep any of those writes. So an owner
// *mends* a record before it relies on it. Mirrors count only in a heap that is marked as having
// them all: then a record that has none is absent. The mark is in every shard, and says which
// shards have the mirrors. It is void once an owner of an earlier release has opened the heap.
// Thread-safe once started.
#pragma once

#include <atomic>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "client/heap_session.hpp"
#include "client/write_batch.hpp"
#include "farheap/function_ref.hpp"
#include "farheap/pin.hpp"
#include "runtime/formats/mirror_format.hpp"
#include "runtime/formats/mirrored_keys.hpp"

namespace farheap::runtime {

class OpenHeap;
class Space;

class Mirrors {
 public:
  static const MirroredKeys kOfSettings;
  static const MirroredKeys kOfRoots;
  /// Those of a container whose type is unknown.
  static const MirroredKeys kOfAnyContainer;
  /// Null if a container of this type has none.
  static const MirroredKeys* of_container(std::string_view type_name);
  /// By shard.
  static std::vector<std::string> mark_keys(protocol::HeapId heap, std::uint32_t shard_count);
  static bool is_mark(std::string_view key);
  /// Where the mirrors lie, by the marks of the sound shards. Empty if they do not count.
  static std::vector<protocol::ShardIndex> marked_shards(
      const std::vector<std::optional<std::string>>& marks, const client::Succession& succession);

  /// `settings` is the heap's container of that name.
  Mirrors(OpenHeap& heap, Space& settings);

  /// Looks for the mark, or else chooses shards. Call it before any record is read or written.
  void start();
  bool are_complete() const { return are_complete_; }
  /// Whether they are complete, and one of their shards is sound.
  bool serve() const;
  /// Every mirrored record must have been written with its mirrors, and saved.
  void mark_complete();
  const MirrorFormat& format() const { return format_; }
  /// Whether a key of the mirrors' container is that of a mirror in one of their present shards.
  bool is_current(std::string_view key) const;
  /// Erases the mirrors that lie in other shards.
  void erase_former() const;

  /// What the mirrors say of a record. Nothing if they cannot tell.
  std::optional<std::optional<std::string>> recover(const Space& space, std::string_view key) const;
  struct Cost {
    std::uint64_t hash = 0;
    std::uint64_t bytes = 0;
  };
  /// Keep it until the record is written. It then becomes a deposit, which any saving may settle.
  class [[nodiscard]] Payment {
   public:
    explicit Payment(OpenHeap& heap) : heap_(heap) {}
    Payment(Payment&&) = default;
    ~Payment();
    void add(Cost cost) { paid_.push_back(cost); }

   private:
    OpenHeap& heap_;
    std::vector<Cost> paid_;
  };
  /// The outbox spends no credit on mirrors. So whoever is about to write a record that may be
  /// large calls this with its new size, given the old. Throws `PoolFull`.
  Payment pay(Space& space, std::string_view key,
              FunctionRef<std::size_t(std::size_t)> new_size) const;
  /// For a caller that pays by itself, to `space()`, and notes the deposits once it has written.
  std::vector<Cost> costs_of_growth(const Space& space, std::string_view key, std::size_t old_bytes,
                                    std::size_t new_bytes) const;
  Space& space() const { return space_; }
  /// Reads a record, and mends it unless it was resident. Nobody may write it meanwhile.
  ReadPin read(Space& space, std::string_view key) const;
  /// Makes the record and its mirrors agree with what the caller reads, before any later write.
  void mend(Space& space, std::string_view key) const;

 private:
  struct Answers {
    /// Nothing for a mirror that is absent.
    std::vector<std::optional<std::string>> mirrors;
    /// Some mirror was lost or silent.
    bool are_partial = false;
  };

  Answers ask(const std::vector<std::string>& keys) const;
  bool should_move(const std::vector<protocol::ShardIndex>& shards) const;

  OpenHeap& heap_;
  Space& space_;
  MirrorFormat format_;
  std::atomic<bool> are_complete_{false};
};

}  // namespace farheap::runtime
