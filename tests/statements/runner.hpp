// Runs the entries that table.py has generated, and prints what each shows and leaves behind.
#pragma once

#include "elements.hpp"
// The order matters.
#include <any>
#include <cstring>
#include <deque>
#include <functional>
#include <iostream>
#include <list>
#include <map>
#include <numeric>
#include <random>
#include <ranges>
#include <span>
#include <sstream>
#include <string_view>

#ifdef FAR
#include <farheap/hash_map.hpp>
#include <farheap/heap.hpp>
#include <farheap/list.hpp>
#include <farheap/ordered_map.hpp>
#include <farheap/queue.hpp>
#include <farheap/vector.hpp>

#define EITHER(far, standard) far
inline farheap::Heap& heap() {
  static farheap::Heap opened = farheap::Heap::open("table");
  return opened;
}
template <class Container>
Container make_empty() {
  return heap().temporary<Container>();
}
#else
#define EITHER(far, standard) standard
template <class Container>
Container make_empty() {
  return {};
}
#endif

#define REARRANGE(...) \
  EITHER(c.rearrange([&](auto all) { __VA_ARGS__; }), [&](auto& all) { __VA_ARGS__; }(c))

template <class T>
using Vector = EITHER(farheap::Vector, std::vector)<T>;
template <class T>
using Queue = EITHER(farheap::Queue, std::deque)<T>;
template <class T>
using List = EITHER(farheap::List, std::list)<T>;
template <class T>
using HashMap = EITHER(farheap::HashMap, std::map)<int, T>;
template <class T>
using OrderedMap = EITHER(farheap::OrderedMap, std::map)<int, T>;

/// What a statement may use, beside its container `c`.
using T = ELEMENT;
inline std::ostringstream out;
inline bool yes = true;
inline T other;
inline void show(const T& value) { out << value << ' '; }

/// A sequence of pairs, each with an element of `c` twice.
inline Vector<std::pair<T, T>> pairs_of(const auto& c) {
  auto pairs = make_empty<Vector<std::pair<T, T>>>();
  for (const T& element : c) pairs.push_back({element, element});
  return pairs;
}

template <class Container>
void run(int entry, void (*statement)(Container&)) {
  constexpr bool kIsMap = requires { typename Container::mapped_type; };
  std::cout << entry << '\t' << std::flush;
  auto c = make_empty<Container>();
  for (int key = 0; const int n : {3, 1, 2}) {
    if constexpr (kIsMap) {
      c.emplace(key++, make<T>(n));
    } else {
      c.push_back(make<T>(n));
    }
  }
  out.str("");
  other = make<T>(4);
  try {
    statement(c);
  } catch (const std::exception& error) {
    out << "threw: " << error.what();
  }
  out << " | ";
  if constexpr (kIsMap) {
    for (int key = 0; key < 8; ++key) c.contains(key) ? show(c.at(key)) : void(out << "- ");
  } else {
    for (const T& element : std::as_const(c)) show(element);
  }
  show(other);
  std::cout << out.str() << '\n';
}
