// A few of one shard's records, encoded once for all of its copies, and the writer that makes them.
//
// Records lie end to end in pages from a process-wide pool, and are sent from where they lie. A
// writer goes on filling its page after a run has ended, so little of a page is left empty.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string_view>

#include "base/clock.hpp"
#include "protocol/write_record.hpp"
#include "transport/shared_bytes.hpp"

namespace farheap::client {

struct RecordRun {
  /// Only a run of one record is larger.
  static constexpr std::size_t kMostBytes = std::size_t{48} << 10;

  protocol::ShardIndex shard = 0;
  std::uint32_t record_count = 0;
  std::size_t bytes = 0;
  /// The credit that was spent on these objects since each was last in a run.
  std::uint64_t charged_bytes = 0;
  absl::InlinedVector<transport::SharedBytes, 3> pieces;
  /// Other shards get the same, or it has none of the program's writes. So it does not count among
  /// `runs_to_lost_shards`.
  bool is_redundant = false;
};

/// Gives the kernel some pages that no writer of the process has needed for a while. False if there
/// were none.
bool release_idle_pages(Instant now);

/// One thread at a time may use it.
class RunWriter {
 public:
  /// Each new page costs its writer several lines of another core's cache.
  enum class Pages : std::uint8_t { kSmall, kLargeOnceBusy };
  static constexpr std::size_t kLargePageBytes = std::size_t{32} << 10;

  void use(Pages pages) { pages_ = pages; }
  bool is_empty() const { return record_count_ == 0; }
  /// If not, the run must be finished first.
  bool has_room_for(std::size_t record_bytes) const {
    return bytes_ + record_bytes <= RecordRun::kMostBytes || is_empty();
  }
  /// The key and the value must be within the limits in object.hpp.
  void add(const protocol::WriteRecord& record, std::uint64_t charged_bytes);
  /// Adds a record that the caller will encode at the place returned. Null, with nothing added, if
  /// it would not lie within one page.
  char* try_reserve(std::size_t record_bytes, std::uint64_t charged_bytes) {
    if (record_bytes > page_room_ && !try_skip_to_next_page(record_bytes)) [[unlikely]]
      return nullptr;
    char* const place = cursor_;
    advance(record_bytes);
    count(record_bytes, charged_bytes);
    return place;
  }
  /// Where the next record will start.
  const char* cursor() const { return cursor_; }

  /// Ends the run, and starts the next.
  RecordRun finish(protocol::ShardIndex shard);
  /// For an empty writer that may stay so for long.
  void release_page();

 private:
  void count(std::size_t record_bytes, std::uint64_t charged_bytes) {
    ++record_count_;
    bytes_ += static_cast<std::uint32_t>(record_bytes);
    charged_bytes_ += static_cast<std::uint32_t>(charged_bytes);
  }
  bool try_skip_to_next_page(std::size_t record_bytes);
  void add_across_pages(const protocol::WriteRecord& record);
  void append(std::string_view bytes);
  void advance(std::size_t bytes) {
    cursor_ += bytes;
    page_room_ -= static_cast<std::uint32_t>(bytes);
  }
  void end_piece();
  void turn_page(std::size_t wanted_bytes);

  // What `add` uses comes first.
  char* cursor_ = nullptr;
  std::uint32_t page_room_ = 0;
  std::uint32_t record_count_ = 0;
  std::uint32_t bytes_ = 0;
  std::uint32_t charged_bytes_ = 0;

  std::uint32_t page_bytes_ = 0;
  Pages pages_ = Pages::kSmall;
  const char* piece_start_ = nullptr;
  std::shared_ptr<char> page_;
  decltype(RecordRun::pieces) pieces_;
};

}  // namespace farheap::client
