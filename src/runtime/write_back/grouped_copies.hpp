// The copies that atomic groups have made in one shard under one ticket: the latest of each object.
//
// A copy replaces the one before it, so an object that many groups change is held and sent once.
// The lane's lock guards it.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <string_view>
#include <vector>

#include "client/record_run.hpp"
#include "protocol/write_record.hpp"
#include "runtime/memory/entry.hpp"

namespace farheap::runtime {

class GroupedCopies {
 public:
  /// Where a table's memory was, for those who hold no lock. It may be gone, so only to prefetch.
  class Hint {
   public:
    void follow(const GroupedCopies& table);
    void prefetch(std::uint64_t hash) const;

   private:
    std::atomic<std::uintptr_t> slots_{0};
    std::atomic<std::uintptr_t> end_{0};
    std::atomic<std::uint32_t> slot_mask_{0};
  };
  struct Size {
    std::uint32_t objects = 0;
    std::uint32_t bytes = 0;
  };

  /// It starts with room for what is `expected`.
  GroupedCopies(Ticket ticket, Size expected);

  Ticket ticket() const { return ticket_; }
  Size size() const { return {objects_, static_cast<std::uint32_t>(bytes_used_)}; }
  bool contains(std::uint64_t hash, const protocol::WriteRecord& record) const {
    return slots_[find(hash, record)].word != kNone;
  }
  bool is_outgrown_by(std::uint64_t hash, const protocol::WriteRecord& record) const {
    const std::uint32_t word = slots_[find(hash, record)].word;
    return word != kNone && header_at(word).room_bytes < record.value.size();
  }
  /// It ignores the record's checksum. Returns by how much `counted_bytes` has risen.
  std::size_t put(std::uint64_t hash, const protocol::WriteRecord& record,
                  std::uint64_t charged_bytes);
  /// What it holds, rounded up so that it seldom changes.
  std::size_t counted_bytes() const {
    return (bytes_used_ + kCountingStepBytes - 1) & ~(kCountingStepBytes - 1);
  }
  std::vector<client::RecordRun> to_runs(protocol::ShardIndex shard) const;

 private:
  static constexpr std::uint32_t kNone = UINT32_MAX;
  static constexpr std::size_t kCountingStepBytes = 512;

  struct Slot {
    std::uint32_t word = kNone;
    /// From the hash, so that neither a search nor growth need look at other objects.
    std::uint32_t tag = 0;
  };
  /// In `words_`, each is followed by its key and by room for its value.
  struct Header {
    std::uint64_t hash;
    protocol::ContainerId container;
    std::uint32_t charged_bytes;
    std::uint32_t room_bytes;
    std::uint32_t value_bytes;
    std::uint16_t key_bytes;
    bool erased;
  };

  const Header& header_at(std::uint32_t word) const {
    return *reinterpret_cast<const Header*>(&words_[word]);
  }
  static std::string_view key_of(const Header& header) {
    return {reinterpret_cast<const char*>(&header + 1), header.key_bytes};
  }
  /// The object's slot, or the empty one where it belongs.
  std::size_t find(std::uint64_t hash, const protocol::WriteRecord& record) const;
  std::uint32_t add(std::uint64_t hash, const protocol::WriteRecord& record,
                    std::size_t room_bytes);
  void grow_slots();

  Ticket ticket_;
  std::uint32_t objects_ = 0;
  std::size_t bytes_used_ = 0;
  /// An open-addressed table of places in `words_`.
  std::vector<Slot> slots_;
  std::vector<std::uint64_t> words_;
};

}  // namespace farheap::runtime
