// Follows a thread that uses objects which were placed near others, in the order of their making or
// its reverse. Their IDs have no stride. But they stay in one page for long, and each band's come
// in order, which random accesses seldom do.
//
// It fetches the thread's page and the next one whole, a block at a time, and never more than two
// IDs for each object used. Not thread-safe.
#pragma once

#include <array>
#include <cstdint>

#include "farheap/prefetcher.hpp"
#include "runtime/formats/near_order.hpp"

namespace farheap::runtime {

class PageStream {
 public:
  static constexpr std::uint64_t kBlockIds = 64;

  /// Call it for each first use that no other walk explains, with whether that had to wait. It
  /// returns what to fetch. The blocks of a page may be taken as positions in any order of it.
  ItemRange visit(const NearOrder& order, std::uint64_t id, bool missed);

 private:
  bool is_beside(std::uint64_t page) const { return page + 1 >= page_ && page <= page_ + 1; }
  void weigh_step(const NearOrder& order, std::uint64_t id);
  void doubt(int amount);
  void move_to(std::uint64_t page);
  std::uint64_t next_page() const { return evidence_ < 0 ? page_ - 1 : page_ + 1; }

  std::uint64_t page_ = 0;
  /// Counted from the start of that page, and on through the next.
  std::uint64_t fetched_ids_ = 0;
  std::uint64_t credit_ids_ = 0;
  std::uint64_t uses_since_block_ = 0;
  /// Its sign is the direction.
  int evidence_ = 0;
  /// Since it came to the page.
  std::uint64_t uses_beside_page_ = 0;
  /// Uses of those pages again, since the last use in or beside its own.
  int strays_ = 0;
  std::array<std::uint64_t, 17> stray_pages_{};
  std::uint64_t last_id_ = 0;
  std::uint32_t last_band_ = 0;
  std::array<std::uint64_t, NearOrder::kMostBands> last_id_in_band_{};
};

}  // namespace farheap::runtime
