// A merge sort whose sorted runs are also the sequence's undo copy.
//
// It reads the elements once to make the runs, and merges those into place. Only when there are too
// many to merge at once does it first merge them into longer ones.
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
        std::clamp<std::size_t>(memory_bytes_ / largest_block_bytes_, 2, kMostRuns);
    UndoCopy::Area area = 0;
    for (; runs.size() > most; area ^= 1) runs = merge_groups(area, runs, most);
    copy_.arm(area);
    merge(area, runs,
          [&](std::uint64_t block, std::string_view bytes) { copy_.write_elements(block, bytes); });
  }

 private:
  static constexpr std::size_t kBlockItems = kPackingOf<T>.chunk_elements();
  static constexpr std::size_t kMostRuns = 256;
  static constexpr std::size_t kMostBlocksAtOnce = Packed<T> ? 2 : 64;
  static constexpr std::size_t kReserveStepBytes = std::size_t{256} << 10;

  /// Keeps `std::vector<bool>` away.
  struct Item {
    T value;
  };
  struct Cursor {
    ItemRange unread;
    std::vector<Item> items;
  };
  using Write = FunctionRef<void(std::uint64_t block, std::string_view bytes)>;

  // Returns about how much memory the new items take.
  static std::size_t decode(std::string_view block, std::vector<Item>& items) {
    if constexpr (Packed<T>) {
      for (std::size_t at = 0; at < block.size(); at += sizeof(T)) {
        items.push_back({Stored<T>::load({&block[at], sizeof(T)})});
      }
      return block.size();
    } else {
      items.push_back({Stored<T>::load(block)});
      return block.size() + 2 * sizeof(Item);
    }
  }
  std::string_view encode(std::span<const Item> block) {
    if constexpr (Packed<T>) {
      return as_chars(block);
    } else {
      return Stored<T>::bytes(block.front().value, scratch_);
    }
  }

  std::vector<ItemRange> make_runs() {
    std::vector<ItemRange> runs;
    std::vector<Item> items;
    if constexpr (Packed<T>) {
      items.reserve(
          std::min(memory_bytes_ / sizeof(T) + kBlockItems, copy_.blocks() * kBlockItems));
    }
    for (ItemRange run; run.end < copy_.blocks(); run.begin = run.end) {
      items.clear();
      for (std::size_t held = 0; held < memory_bytes_ && run.end < copy_.blocks(); ++run.end) {
        copy_.read_elements(run.end, [&](std::string_view block) {
          const std::size_t bytes = decode(block, items);
          largest_block_bytes_ = std::max(largest_block_bytes_, bytes);
          held += bytes;
        });
        while ((room_.size() + 1) * kReserveStepBytes <= std::min(held, memory_bytes_)) {
          room_.push_back(space_.reserve_local(kReserveStepBytes));
        }
      }
      std::sort(items.begin(), items.end(),
                [this](const Item& a, const Item& b) { return less_(a.value, b.value); });
      for (std::size_t at = 0; at < items.size(); at += kBlockItems) {
        copy_.put(0, run.begin + at / kBlockItems,
                  encode({&items[at], std::min(kBlockItems, items.size() - at)}));
      }
      runs.push_back(run);
    }
    return runs;
  }

  std::vector<ItemRange> merge_groups(UndoCopy::Area from, std::span<const ItemRange> runs,
                                      std::size_t group_runs) {
    std::vector<ItemRange> longer;
    while (!runs.empty()) {
      const auto group = runs.first(std::min(group_runs, runs.size()));
      runs = runs.subspan(group.size());
      merge(from, group, [&](std::uint64_t block, std::string_view bytes) {
        copy_.put(from ^ 1, block, bytes);
      });
      const ItemRange merged =
          longer.emplace_back(ItemRange{group.front().begin, group.back().end});
      for (std::uint64_t block = merged.begin; block < merged.end; ++block)
        copy_.erase(from, block);
    }
    return longer;
  }

  // A tree of losers, so that each element costs one comparison a level.
  void merge(UndoCopy::Area from, std::span<const ItemRange> runs, Write write) {
    const std::size_t count = runs.size();
    const std::size_t at_once =
        std::clamp<std::size_t>(memory_bytes_ / count / largest_block_bytes_, 1, kMostBlocksAtOnce);
    std::vector<Cursor> cursors(count);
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
      cursors[run].unread = runs[run];
      heads[run] = refill(from, cursors[run], at_once);
      winner = play(run);
    }
    std::vector<Item> output;
    for (std::uint64_t block = runs.front().begin; heads[winner] != nullptr; ++block) {
      output.clear();
      for (; output.size() < kBlockItems && heads[winner] != nullptr; winner = play(winner)) {
        Item*& head = heads[winner];
        output.push_back(std::move(*head));
        head = head != &cursors[winner].items.back() ? head + 1
                                                     : refill(from, cursors[winner], at_once);
      }
      write(block, encode(output));
    }
  }

  Item* refill(UndoCopy::Area from, Cursor& cursor, std::size_t blocks) {
    ItemRange& unread = cursor.unread;
    const std::uint64_t end = std::min(unread.begin + blocks, unread.end);
    copy_.prefetch(from, {unread.begin, std::min(end + blocks, unread.end)});
    cursor.items.clear();
    for (; unread.begin < end; ++unread.begin) {
      copy_.read(from, unread.begin, [&](std::string_view block) { decode(block, cursor.items); });
    }
    return cursor.items.empty() ? nullptr : cursor.items.data();
  }

  UndoCopy& copy_;
  const ObjectSpace& space_;
  Compare less_;
  const std::size_t memory_bytes_ = space_.local_budget_bytes() / 8;
  std::vector<std::shared_ptr<void>> room_;
  std::size_t largest_block_bytes_ = 1;
  std::string scratch_;
};

}  // namespace farheap::detail
