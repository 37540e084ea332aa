// A merge sort whose sorted runs are also the sequence's undo copy.
//
// It reads the elements once to make the runs, merges those into one, and copies that into place.
// Loops wait only during that last step, which compares nothing, so they may hold a guard that the
// comparison needs.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "farheap/detail/chunk_scan.hpp"
#include "farheap/detail/held_bytes.hpp"
#include "farheap/detail/owning_writes.hpp"
#include "farheap/detail/sort_share.hpp"
#include "farheap/detail/undo_copy.hpp"

namespace farheap::detail {

template <class T, class Compare>
class MergeSort {
 public:
  MergeSort(UndoCopy& copy, const ObjectSpace& space, Compare less)
      : copy_(copy), space_(space), less_(std::move(less)) {}

  void sort() {
    std::vector<ItemRange> runs = make_runs();
    const std::size_t most =
        std::clamp<std::size_t>(memory_bytes_ / bytes_per_cursor(), 2, kMostRuns);
    UndoCopy::Area area = 0;
    for (; runs.size() > 1; area ^= 1) runs = merge_groups(area, runs, most);
    copy_.arm(area);
    copy_.write_all([&](Write write) { merge(area, runs, write); });
  }

 private:
  static constexpr std::size_t kMostRuns = 256;
  static constexpr std::size_t kMostBlocksAhead = 16;
  static constexpr std::size_t kReserveStepBytes = std::size_t{256} << 10;

  /// Keeps `std::vector<bool>` away.
  struct Item {
    T value;
  };
  struct Cursor {
    UndoCopy::Reader reader;
    std::vector<Item> items;
  };
  using Write = FunctionRef<void(std::string_view part)>;

  // A decoded part, and what else came in its block.
  std::size_t bytes_per_cursor() const {
    return largest_part_bytes_ + (Packed<T> ? 0 : kMaxChunkBytes);
  }

  // Returns about how much memory the new items take.
  static std::size_t decode(std::string_view part, std::vector<Item>& items) {
    if constexpr (Packed<T>) {
      for (std::size_t at = 0; at < part.size(); at += sizeof(T)) {
        items.push_back({load_unnamed<T>({&part[at], sizeof(T)})});
      }
      return part.size();
    } else {
      items.push_back({load_unnamed<T>(part)});
      return decoded_bytes(items.back().value, part.size()) + 2 * sizeof(Item);
    }
  }
  std::string_view encode(std::span<const Item> part) {
    if constexpr (HoldsClaims<T>) {
      for (const Item& item : part) leave_claims(item.value);  // It may move by copying.
    }
    if constexpr (Packed<T>) {
      return as_chars(part);
    } else {
      return Stored<T>::bytes(part.front().value, scratch_);
    }
  }

  std::vector<ItemRange> make_runs() {
    std::vector<ItemRange> runs;
    std::vector<Item> items;
    if constexpr (Packed<T>) {
      items.reserve(std::min(memory_bytes_ / sizeof(T) + part_items_, copy_.parts() * part_items_));
    }
    UndoCopy::Writer writer(copy_, 0);
    for (std::uint64_t part = 0; part < copy_.parts();) {
      items.clear();
      for (std::size_t held = 0; held < memory_bytes_ && part < copy_.parts(); ++part) {
        copy_.read_elements(part, [&](std::string_view stored) {
          const std::size_t bytes = decode(stored, items);
          largest_part_bytes_ = std::max(largest_part_bytes_, bytes);
          held += bytes;
        });
        while ((room_.size() + 1) * kReserveStepBytes <= std::min(held, memory_bytes_)) {
          room_.push_back(space_.reserve_local(kReserveStepBytes));
        }
      }
      std::sort(items.begin(), items.end(),
                [this](const Item& a, const Item& b) { return less_(a.value, b.value); });
      for (std::size_t at = 0; at < items.size(); at += part_items_) {
        writer.add(encode({&items[at], std::min(part_items_, items.size() - at)}));
      }
      runs.push_back(writer.end_run());
    }
    return runs;
  }

  std::vector<ItemRange> merge_groups(UndoCopy::Area from, std::span<const ItemRange> runs,
                                      std::size_t group_runs) {
    std::vector<ItemRange> longer;
    UndoCopy::Writer writer(copy_, from ^ 1);
    while (!runs.empty()) {
      const auto group = runs.first(std::min(group_runs, runs.size()));
      runs = runs.subspan(group.size());
      merge(from, group, [&](std::string_view part) { writer.add(part); });
      longer.push_back(writer.end_run());
    }
    return longer;
  }

  // A tree of losers, so that each element costs one comparison a level.
  void merge(UndoCopy::Area from, std::span<const ItemRange> runs, Write write) {
    const std::size_t count = runs.size();
    const std::size_t blocks_ahead =
        std::clamp<std::size_t>(memory_bytes_ / count / kMaxChunkBytes / 2, 1, kMostBlocksAhead);
    std::vector<Cursor> cursors;
    cursors.reserve(count);
    std::vector<Item*> heads(count);  // Null once the run has ended.
    std::vector<std::size_t> losers(count, count);
    // Takes a run's head up the tree. While that is being filled, it stops at the first gap.
    const auto play = [&](std::size_t winner) {
      for (std::size_t node = (count + winner) / 2; node != 0; node /= 2) {
        if (losers[node] == count) return std::exchange(losers[node], winner);
        const Item* const rival = heads[losers[node]];
        const bool lost = rival != nullptr &&
                          (heads[winner] == nullptr || less_(rival->value, heads[winner]->value));
        // A swap with no branch, which would be mispredicted half the time.
        const std::size_t difference = (winner ^ losers[node]) & -static_cast<std::size_t>(lost);
        winner ^= difference;
        losers[node] ^= difference;
      }
      return winner;
    };
    std::size_t winner = 0;
    for (std::size_t run = 0; run < count; ++run) {
      cursors.push_back({UndoCopy::Reader(copy_, from, runs[run], blocks_ahead), {}});
      heads[run] = refill(from, cursors.back());
      winner = play(run);
    }
    std::vector<Item> output;
    while (heads[winner] != nullptr) {
      output.clear();
      for (; output.size() < part_items_ && heads[winner] != nullptr; winner = play(winner)) {
        Item*& head = heads[winner];
        output.push_back(std::move(*head));
        head = head != &cursors[winner].items.back() ? head + 1 : refill(from, cursors[winner]);
      }
      write(encode(output));
    }
  }

  // A run that is not the armed copy is freed as it is read, so merging takes little more room.
  Item* refill(UndoCopy::Area from, Cursor& cursor) {
    cursor.items.clear();
    const std::uint64_t first = cursor.reader.next_block();
    cursor.reader.next([&](std::string_view part) { decode(part, cursor.items); });
    if (!copy_.is_armed()) copy_.erase(from, {first, cursor.reader.next_block()});
    return cursor.items.empty() ? nullptr : cursor.items.data();
  }

  UndoCopy& copy_;
  const ObjectSpace& space_;
  Compare less_;
  const std::size_t part_items_ = copy_.part_elements();
  const SortShare share_{space_.local_budget_bytes()};
  const std::size_t memory_bytes_ = share_.bytes();
  std::vector<std::shared_ptr<void>> room_;
  std::size_t largest_part_bytes_ = 1;
  std::string scratch_;
};

}  // namespace farheap::detail
