// A handle of every kind, with its data resident, for tests of what must refuse them all.
#pragma once

#include <gtest/gtest.h>

#include <iostream>

#include "farheap/farheap.hpp"

namespace farheap::testing {

struct OneOfEach {
  explicit OneOfEach(Heap& open) : heap(open) {
    map.put(1, 1);
    temporary.put(1, 1);
    cache.put(1, 1);
    list.push_back(1);
    queue.push_back(1);
    vector.resize(10'000, 1);
    heap.flush();
    // Often enough that each read takes its fastest path.
    for (int i = 0; i < 50; ++i) {
      EXPECT_EQ(*map.get(1) + *cache.get(1) + pointer.load() + vector.at(i), 4);
    }
  }

  /// Whether every call throws `Refusal`. It prints those that do not, and so works in a child.
  template <class Refusal>
  bool all_throw() {
    bool all = true;
    const auto expect = [&](const char* name, FunctionRef<void()> call) {
      try {
        call();
        std::cerr << name << " returned\n";
      } catch (const Refusal&) {
        return;
      } catch (const std::exception& error) {
        std::cerr << name << " threw: " << error.what() << '\n';
      }
      all = false;
    };
    expect("Vector::at", [&] { vector.at(1); });
    expect("Vector::size", [&] { vector.size(); });
    expect("Vector::push_back", [&] { vector.push_back(2); });
    expect("Vector::operator[]", [&] { vector[1] = 2; });
    expect("Vector::clear", [&] { vector.clear(); });
    expect("Vector::sort", [&] { vector.sort(); });
    expect("Queue::pop_front", [&] { queue.pop_front(); });
    expect("HashMap::get", [&] { map.get(1); });
    expect("HashMap::get of an absent key", [&] { map.get(2); });
    expect("HashMap::put", [&] { map.put(1, 2); });
    expect("HashMap::update", [&] { map.update(1, [](int& value) { ++value; }); });
    expect("HashMap::size", [&] { map.size(); });
    expect("HashMap::begin", [&] { map.begin(); });
    expect("a temporary's get", [&] { temporary.get(1); });
    expect("Cache::get", [&] { cache.get(1); });
    expect("Cache::put", [&] { cache.put(2, 2); });
    expect("Cache::size", [&] { cache.size(); });
    expect("List::size", [&] { list.size(); });
    expect("List::push_back", [&] { list.push_back(2); });
    expect("List::pop_front", [&] { list.pop_front(); });
    expect("Ptr::load", [&] { pointer.load(); });
    expect("Ptr::store", [&] { pointer.store(2); });
    expect("Ptr::free", [&] { pointer.free(); });
    expect("Heap::make", [&] { heap.make<int>(1); });
    expect("Heap::root", [&] { heap.root<HashMap<int, int>>("map"); });
    expect("Heap::temporary", [&] { heap.temporary<Vector<int>>(); });
    expect("Heap::remove_root", [&] { heap.remove_root("map"); });
    expect("Heap::flush", [&] { heap.flush(); });
    return all;
  }

  Heap& heap;
  HashMap<int, int> map = heap.root<HashMap<int, int>>("map");
  HashMap<int, int> temporary = heap.temporary<HashMap<int, int>>();
  Cache<int, int> cache = heap.root<Cache<int, int>>("cache", 1U << 20);
  List<int> list = heap.root<List<int>>("list");
  Queue<int> queue = heap.root<Queue<int>>("queue");
  Vector<int> vector = heap.root<Vector<int>>("vector");
  Ptr<int> pointer = heap.make<int>(1);
};

}  // namespace farheap::testing
