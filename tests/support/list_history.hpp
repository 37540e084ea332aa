// Random changes to a list of distinct numbers, and what a walk past losses may then show.
#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <iterator>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "farheap/list.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {

class ListHistory {
 public:
  using Records = std::map<std::uint64_t, std::string>;
  static constexpr std::size_t kLinkBytes = 16;
  static constexpr std::uint64_t kFirstMiddleId = std::uint64_t{1} << 62;

  /// The seed also decides which kinds of change occur.
  explicit ListHistory(std::uint64_t seed) : dice_(seed), kinds_(dice_.below(8)) {}

  void step(List<int>& list) {
    const std::uint64_t roll = dice_.below(100);
    const auto place = static_cast<std::ptrdiff_t>(dice_.below(list.size() + 1));
    const auto at = [&] { return std::next(list.begin(), place); };
    if (roll < 2 && has(kClears)) {
      list.clear();
    } else if (roll < 10) {
      list.pop_front();
    } else if (roll < 18) {
      list.pop_back();
    } else if (roll < 26 && at() != list.end()) {
      list.erase(at());
    } else if (roll < 40 && has(kInsertions)) {
      list.insert(at(), next_++);
    } else if (roll < 70 && has(kFrontPushes)) {
      list.push_front(next_++);
    } else {
      list.push_back(next_++);
    }
    elements_.assign(list.begin(), list.end());
    for (const int element : elements_) {
      if (!lasting_.contains(element)) possible_.insert(element);
    }
    const std::set present(elements_.begin(), elements_.end());
    std::erase_if(lasting_, [&](int element) { return !present.contains(element); });
  }
  /// After a flush, of a list that may have been reopened.
  void confirm(const List<int>& list) {
    elements_.assign(list.begin(), list.end());
    possible_ = lasting_ = {elements_.begin(), elements_.end()};
  }

  static Records nodes_of(const List<int>& list) {
    Records nodes;
    for (ObjectScan scan = list.space().scan(); scan.next();) {
      if (scan.key().size() != 1) nodes[Stored<std::uint64_t>::load(scan.key())] = scan.value();
    }
    return nodes;
  }
  static int element_of(std::string_view node) {
    return Stored<int>::load(node.substr(kLinkBytes));
  }

  /// `sound` are the surviving nodes.
  void check(const std::vector<int>& found, const Records& sound) const {
    const std::set shown(found.begin(), found.end());
    ASSERT_EQ(shown.size(), found.size()) << "an element came twice";
    for (const int element : found) ASSERT_TRUE(possible_.contains(element)) << element;
    std::vector<int> in_order;
    std::vector<int> as_found;
    const auto counts = [&](int element) {
      return lasting_.contains(element) && shown.contains(element);
    };
    std::ranges::copy_if(elements_, std::back_inserter(in_order), counts);
    std::ranges::copy_if(found, std::back_inserter(as_found), counts);
    ASSERT_EQ(as_found, in_order);

    std::set<int> sound_elements;
    for (const auto& [id, node] : sound) {
      if (id == 0 || !lasting_.contains(element_of(node))) continue;
      sound_elements.insert(element_of(node));
      ASSERT_TRUE(id >= kFirstMiddleId || shown.contains(element_of(node))) << element_of(node);
    }
    if (possible_ != lasting_) return;
    // An inserted element is found through a neighbour, or through the end.
    for (std::size_t i = 0; i < elements_.size(); ++i) {
      const bool is_linked = i == 0 || i + 1 == elements_.size() ||
                             shown.contains(elements_[i - 1]) || shown.contains(elements_[i + 1]);
      ASSERT_TRUE(!is_linked || !sound_elements.contains(elements_[i]) ||
                  shown.contains(elements_[i]))
          << elements_[i];
    }
  }

 private:
  enum Kind : std::uint8_t { kFrontPushes = 1, kInsertions = 2, kClears = 4 };

  bool has(Kind kind) const { return (kinds_ & kind) != 0; }

  Dice dice_;
  std::uint64_t kinds_;
  int next_ = 0;
  std::vector<int> elements_;
  /// Those that have been in the list ever since the last flush, and at any time since.
  std::set<int> lasting_;
  std::set<int> possible_;
};

}  // namespace farheap::testing
