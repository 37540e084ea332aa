// The store's memory: one reserved range of addresses, handed out as pages of one size.
//
// A spare page is used before a fresh one. The lower half of the range has huge pages, which are
// quicker to use. The upper half has small ones, because the first touch of a huge page cannot be
// cut short, and on a virtual machine can take over 5 ms.
//
// Memory goes back to the kernel in blocks, so that no huge page is split. A block that is being
// vacated hands out no page, and each arena moves what it has there. Only a server at its bound
// gives back single pages, which are then cold: spare, but no longer resident.
#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "base/mapping.hpp"
#include "server/store/slot.hpp"

namespace farheap::server {

class Arena;

/// Kept apart from the page's bytes, where all descriptors would share a few cache sets.
struct Page {
  Arena* arena;  // Null unless it is taken. The pool's lock guards changes to it.
  Page* previous;
  Page* next;
  std::uint16_t used;    // Slots handed out, plus one if being emptied. Or a whole page's users.
  std::uint16_t carved;  // Slots that have ever been handed out. The rest have no label.
  std::uint16_t first_free;  // A slot's number plus one, or zero.
  std::uint8_t size_class;
  bool emptying : 1;
  bool spare : 1;
  bool cold : 1;
  bool immovable : 1;
};

class PagePool {
 public:
  using BlockNumber = std::size_t;
  static constexpr std::size_t kBlockPages = kHugePageBytes / kPageBytes;

  explicit PagePool(std::uint64_t reserved_bytes);
  PagePool(const PagePool&) = delete;
  PagePool& operator=(const PagePool&) = delete;
  ~PagePool() = default;

  /// Touches the first huge pages now, on several threads.
  void preallocate(std::uint64_t bytes, std::size_t threads);

  /// A spare page, or else one that nobody has touched, with its arena and size class set. Throws
  /// `std::bad_alloc` when the range is used up.
  Page& take(Arena* arena = nullptr, std::uint8_t size_class = 0, bool immovable = false);
  void give_back(Page& page);

  /// The next two calls take no resident memory beyond this. `take` ignores it.
  void set_ceiling(std::uint64_t bytes) { ceiling_bytes_.store(bytes, std::memory_order_relaxed); }
  /// Touches one more huge page, and makes it spare. False if there is none left.
  bool add_huge_page();
  /// A page that nobody has touched, in small pages, or null. Touch it, and give it back.
  Page* take_untouched();

  /// Stops handing out the pages of a block that is cheap to empty, if it finds one.
  void start_vacating_block();
  /// Changes whenever another block starts to be vacated.
  std::uint64_t vacatings_begun() const { return vacatings_begun_.load(std::memory_order_relaxed); }
  std::size_t vacating_count() const { return vacating_count_.load(std::memory_order_relaxed); }
  /// One of the arena's pages that it should empty, or null. The caller holds the arena's lock.
  Page* page_to_vacate(const Arena* arena);
  /// Returns some memory of a vacated block to the kernel, if there is one. One caller only.
  bool release_some();
  /// Returns a spare page to the kernel at once, or its block if all of that is spare.
  bool release_spare();

  char* base() const { return memory_.data(); }
  std::uint64_t reserved_bytes() const { return memory_.size(); }
  char* bytes_of(const Page& page) const { return base() + ((&page - pages_) * kPageBytes); }
  Page& page_of(const void* slot) const {
    return pages_[static_cast<std::size_t>(static_cast<const char*>(slot) - base()) / kPageBytes];
  }

  std::uint64_t taken_bytes() const { return taken_.load(std::memory_order_relaxed) * kPageBytes; }
  std::uint64_t spare_bytes() const { return spare_.load(std::memory_order_relaxed) * kPageBytes; }
  std::uint64_t touched_bytes() const { return taken_bytes() + spare_bytes(); }
  /// That, and the spare pages of blocks that are being vacated.
  std::uint64_t resident_bytes() const {
    return resident_.load(std::memory_order_relaxed) * kPageBytes;
  }
  /// The spare bytes that nobody has needed since the last call.
  std::uint64_t take_idle_bytes();

 private:
  /// The pages that share one huge page, or could.
  struct Block {
    enum class State : std::uint8_t { kUntouched, kInUse, kVacating };

    State state;
    std::uint8_t spare;
    std::uint8_t cold;  // These count as spare too.
    std::uint8_t immovable;
    std::uint8_t released;
    bool split;  // Its huge page has been broken up.
  };

  /// The untouched blocks of half of the range.
  struct Half {
    std::optional<BlockNumber> take();

    BlockNumber next;
    BlockNumber end;
    std::vector<BlockNumber> released;
  };

  Block& block_of(const Page& page) const { return blocks_[(&page - pages_) / kBlockPages]; }
  std::span<Page> pages_of(BlockNumber block) const {
    return {pages_ + (block * kBlockPages), kBlockPages};
  }
  bool is_below_ceiling(std::size_t more_bytes) const {
    return resident_bytes() + more_bytes <= ceiling_bytes_.load(std::memory_order_relaxed);
  }
  bool touch_huge_page();
  Page* next_untouched();
  void release_block(std::unique_lock<SpinLock>& hold, BlockNumber number);
  void add_spare(Page& page, bool cold = false);
  void remove_spare(Page& page);

  Half huge_;
  Half small_;
  Mapping memory_;
  Mapping descriptors_;
  Page* pages_;
  Block* blocks_;
  std::atomic<std::uint64_t> vacatings_begun_{0};
  std::atomic<std::size_t> vacating_count_{0};
  std::atomic<std::uint64_t> ceiling_bytes_{UINT64_MAX};

  alignas(kCacheLineBytes) SpinLock lock_;
  std::atomic<std::uint64_t> taken_{0};
  std::atomic<std::uint64_t> spare_{0};
  std::atomic<std::uint64_t> resident_{0};
  std::uint64_t least_spare_ = 0;
  Page* first_spare_ = nullptr;
  Page* first_cold_ = nullptr;
  std::span<Page> untouched_;  // What is left of a block of small pages.
  std::vector<BlockNumber> vacating_;
  BlockNumber last_sample_ = 0;
};

/// Faults a byte's page in. Unlike MADV_POPULATE_WRITE it does not hold the process's lock on its
/// mappings meanwhile, for which another thread's `malloc` may have to wait.
inline void touch(void* byte) { *static_cast<volatile char*>(byte) = 0; }

/// The least that one touch faults in.
inline constexpr std::size_t kTouchBytes = 4096;

}  // namespace farheap::server
