// A copy of a sequence's elements that takes their place if a rearrangement is cut short.
//
// A part is one chunk's worth of packed elements, or one element of any other kind. The copy is in
// blocks: a packed part is a block, and the others form one stream, each behind its length, that is
// cut into blocks. There are two areas of blocks, so that a sort can merge from one into the other.
//
// A record that names an area is saved after its blocks and before any element changes, and is
// erased after every change is saved. Whoever finds the record writes the copy back.
//
// The blocks of that area have twins on other servers, if the pool has room. So the copy outlasts a
// lost shard, which then takes only the elements of its own chunks. If a block is lost all the
// same, the rest is written back and the copy stays armed, since the shard may return. For that, a
// stream's record lists places where a part starts.
// Not thread-safe.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "farheap/detail/chunked_sequence.hpp"

namespace farheap::containers {
class RewriteCredit;
}

namespace farheap::detail {

class UndoCopy {
 public:
  using Take = ChunkedSequence::Take;
  using Area = std::uint8_t;
  static constexpr std::string_view kRecordKey = "u";

  /// Fills an area from its first block on.
  class Writer {
   public:
    Writer(UndoCopy& copy, Area area) : copy_(copy), area_(area) {
      copy.blocks_in_[area] = copy.footprint_of_[area] = 0;
      copy.starts_[area].clear();
    }

    void add(std::string_view part);
    /// The blocks that hold the parts that were added since the last call.
    ItemRange end_run();

   private:
    void note_start();
    void stream(std::string_view bytes);

    UndoCopy& copy_;
    Area area_;
    std::uint64_t run_begin_ = 0;
    std::uint64_t parts_ = 0;
    std::uint64_t blocks_per_start_ = 1;
    std::string block_;
  };

  /// Gives the parts of one run, or of several that lie end to end.
  class Reader {
   public:
    Reader(const UndoCopy& copy, Area area, ItemRange blocks, std::size_t blocks_ahead);

    /// Lends the next part, or returns false at the end. It then keeps about a block at most.
    bool next(Take visit);
    void skip(std::size_t bytes) { take(bytes); }
    std::uint64_t next_block() const { return unread_.begin; }

   private:
    void append_block();
    std::string_view take(std::size_t bytes);

    const UndoCopy* copy_;
    Area area_;
    ItemRange unread_;
    std::size_t blocks_ahead_;
    std::uint64_t prefetched_end_;
    std::string buffer_;
    std::size_t taken_bytes_ = 0;
  };

  /// Of elements that are saved as they stand, or will be before any later write.
  UndoCopy(ChunkedSequence& sequence, ItemRange positions);
  UndoCopy(const UndoCopy&) = delete;
  UndoCopy& operator=(const UndoCopy&) = delete;
  ~UndoCopy();
  /// The copy that a crash left in force, if any.
  static std::unique_ptr<UndoCopy> left_in(ChunkedSequence& sequence);

  std::uint64_t parts() const;
  /// In each but the last.
  std::uint64_t part_elements() const;
  /// These two reach the sequence itself.
  void read_elements(std::uint64_t part, Take take);
  /// Of an armed copy. `give` passes on all its parts, in their new order, and may be called twice.
  /// A full pool does not stop it.
  void write_all(FunctionRef<void(Take)> give);

  void erase(Area area, ItemRange blocks) const;

  /// Copies the elements in their present order, and arms that copy.
  void arm_as_they_stand();
  /// The area has all the elements, in any order. Only after this may the sequence change.
  void arm(Area area);
  /// Saves the new order, and only then disarms the copy. If it throws, the copy is still armed,
  /// though after `OutcomeUnknown` a restart may not find it so.
  void commit();
  bool is_armed() const { return armed_; }
  /// Of an armed copy. Once this returns, a restart is sure to write it back.
  void secure_record();
  /// Disarms it by putting the copy in the sequence. If it throws, call it again before any use.
  void write_back();
  /// Disarms it unread. Only for a sequence that is saved as empty.
  void give_up();
  /// Throws `DataLost` if a block that the last `write_back` lacked is still lost.
  void check_lost_block() const;
  /// If that threw only for lost blocks, the chunks' positions that it could not restore, in order.
  const std::vector<ItemRange>& gaps() const { return gaps_; }
  /// Once disarmed, saves the sequence and frees the copy. If it throws, call it again before any
  /// write.
  void finish();

 private:
  struct Record {
    ItemRange positions;
    std::uint64_t area : 8 = 0;
    /// Tells this copy's twins from any that a crash left. Zero if it has none.
    std::uint64_t twin_serial : 56 = 0;
    /// Zero, and not stored, if each part is a block.
    std::uint64_t stream_blocks = 0;
  };

  /// Where a part starts. Those of a stream follow its record.
  struct Start {
    std::uint64_t part = 0;
    std::uint64_t block : 48 = 0;
    std::uint64_t offset : 16 = 0;
  };
  using VisitPart = FunctionRef<void(std::uint64_t part, std::string_view bytes)>;

  ItemRange positions_of(std::uint64_t part) const;
  Start first_start_after(std::uint64_t block) const;
  ItemRange gap_of(ItemRange parts) const;
  void require_sound_shards(Area area) const;
  std::string record_bytes() const;
  void save_record();
  void erase_record();
  void put(Area area, std::string_view block);
  std::string twin_key(std::uint64_t block, std::uint32_t shard) const;
  void make_twins();
  void erase_twins();
  ReadPin read_block(Area area, std::uint64_t block) const;
  void prefetch(Area area, ItemRange blocks) const;
  void for_each_part(VisitPart visit);
  void write_back_packed();
  void write_elements(std::uint64_t part, std::string_view bytes);
  std::uint64_t footprint_of_elements();
  void write_parts(FunctionRef<void(VisitPart)> give);
  void write_parts_to_full_pool(FunctionRef<void(VisitPart)> give);

  ChunkedSequence& sequence_;
  const ObjectSpace& space_;
  Record record_;
  bool armed_ = false;
  bool recorded_ = false;
  /// The record's erasure has been sent, and may or may not have been saved.
  bool record_in_doubt_ = false;
  /// Its record has come and gone, so its blocks are in the pool.
  bool was_saved_ = false;
  bool streamed_;
  /// For each area: the blocks that its last writer made, and the most that any has made.
  std::array<std::uint64_t, 2> blocks_in_{};
  std::array<std::uint64_t, 2> blocks_made_{};
  /// Of the parts in each area, were they elements. Zero for a copy that a crash left.
  std::array<std::uint64_t, 2> footprint_of_{};
  std::array<std::vector<Start>, 2> starts_;
  /// From the first write of elements that are not packed, until they are all saved.
  std::unique_ptr<containers::RewriteCredit> credit_;
  /// The shard of each block's twin.
  std::vector<std::uint32_t> twin_shards_;
  std::vector<ItemRange> gaps_;
  std::uint64_t lost_block_ = 0;
  std::string buffer_;
};

}  // namespace farheap::detail
